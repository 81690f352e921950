"""The numbers of connections and requests that clients add to busy nodes."""

import asyncio
import contextlib
import itertools
import random
import socket
import ssl
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline import service
from hearthline.client import connector, home_transport
from hearthline.client.failover import NodeHealth
from hearthline.client.reveal_sender import REPORTS_CONTENT_TYPE, UploadReport, UploadState
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import RevealUpload
from hearthline.coordinator import relay_api
from hearthline.coordinator.concurrency import TaskCache
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.event_loop import create_server_loop
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.storage import orphans
from hearthline.storage.closing import HeartbeatPlanner
from hearthline.storage.progress import ProgressReporter
from tests.storage.test_reveal_client import RECEIPT, REVEAL, SIZE
from tests.support.storage_cluster import wait_until

REQUEST_COUNT = 20


@pytest.fixture(autouse=True)
def long_timeouts(monkeypatch):
    monkeypatch.setattr(connector, "ABANDON_TIMEOUT_S", 600)
    monkeypatch.setattr(relay_api, "RESEND_TIMEOUT_S", 600)


@contextlib.asynccontextmanager
async def serve_node(*routes):
    """Yield a client of the nodes "a" and "b", which share `routes`."""
    application = service.create_application("test")
    application.add_routes(routes)
    async with service.serve_application(application, "127.0.0.1:0") as port:
        nodes = [StorageNode(name, f"http://127.0.0.1:{port}/{name}") for name in "ab"]
        async with StorageClient(nodes) as client:
            yield client


async def cancel_request(request, is_ready):
    task = asyncio.create_task(request)
    await asyncio.sleep(0)
    await wait_until(is_ready)
    task.cancel()
    await asyncio.wait([task])


@pytest.mark.parametrize(
    ("size", "connection_count"), [(70_000, 1), (connector.MAX_DISCARDED_SIZE + 1, REQUEST_COUNT)]
)
async def test_cancelled_requests_keep_their_connection_if_the_response_is_small(
    size, connection_count
):
    transports, responses = [], asyncio.Queue()

    async def answer_request(request):
        transports.append(request.transport)
        return await responses.get()

    async with serve_node(web.post("/a/item", answer_request)) as client:
        for count in range(REQUEST_COUNT):
            request = client.send_request("a", "POST", "/item", int)
            await cancel_request(request, lambda count=count: len(transports) > count)
            responses.put_nowait(web.Response(body=bytes(size)))
            await wait_until(lambda: not client._session.connector._acquired)
        assert len(set(transports)) == connection_count
        responses.put_nowait(web.json_response(7))
        assert await client.send_request("a", "POST", "/item", int) == 7


@pytest.mark.parametrize("loop_factory", [asyncio.new_event_loop, create_server_loop])
@pytest.mark.parametrize("is_idle", [False, True], ids=["awaited", "pooled"])
def test_cancelled_requests_share_one_tls_handshake(tmp_path, loop_factory, is_idle):
    files = write_credentials(bytes(32), {"127.0.0.1"}, tmp_path)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(files.certificate_file, files.key_file)

    def answer_request(listener):
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7")

    async def send_requests(listener):
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        async with create_session(files.authority_file) as session:
            client = StorageClient([StorageNode("a", url)], session=session)
            for _ in range(REQUEST_COUNT):
                request = client.send_request("a", "GET", "/item", int)
                await cancel_request(request, lambda: session.connector.is_waiting_for_tls(url))
            server = asyncio.create_task(asyncio.to_thread(answer_request, listener))
            await wait_until(lambda: not is_idle or session.connector._conns)
            assert await client.send_request("a", "GET", "/item", int) == 7
            await server

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        with asyncio.Runner(loop_factory=loop_factory) as runner:
            runner.run(send_requests(listener))
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()


async def upload_to_busy_node(decide_reveal, state, report_count=8):
    """Return the nodes that got the reveal. No node answers a probe, and only "a" is busy.

    It reports `state` for `report_count` times, and then awaits `decide_reveal`.
    """
    names, counts, is_due = [], itertools.count(1), asyncio.Event()

    def get_state():
        if next(counts) == report_count:
            is_due.set()
        return state

    async def wait_for_decision(request):
        await request.read()
        await is_due.wait()
        return await decide_reveal(request)

    async def receive_reveal(request):
        names.append(request.match_info["name"])
        if names[-1] == "b":
            return service.encode_response(RECEIPT)
        reporter = ProgressReporter(request, get_state, int(request.query["report_ms"]) / 1000)
        return await reporter.send_result(wait_for_decision(request))

    async def ignore_probe(request):
        await asyncio.Event().wait()

    routes = (web.put("/{name}/v1/reveals", receive_reveal), web.get("/{path:.*}", ignore_probe))
    async with serve_node(*routes) as client, asyncio.timeout(120):
        times_s = (time.monotonic() + 0.1, time.monotonic() + 600)
        upload = RevealUpload(client, REVEAL, bytes(SIZE), "ab", *times_s)
        assert await upload.obtain_receipt() == RECEIPT
    return names


COPIED_STATE = UploadState(SIZE, True, True, 1, is_copied=True)


async def test_worker_waits_for_a_node_that_reports_but_accepts_no_connection():
    async def acknowledge_reveal(request):
        return RECEIPT

    assert await upload_to_busy_node(acknowledge_reveal, COPIED_STATE) == ["a"]


async def test_refusal_after_a_report_reaches_the_worker():
    async def refuse_reveal(request):
        raise RefusedError(ErrorCode.REVEAL_LATE, "scripted")

    with pytest.raises(RefusedError, match="scripted"):
        await upload_to_busy_node(refuse_reveal, COPIED_STATE, 1)


async def test_worker_leaves_a_node_whose_reports_stop():
    async def drop_writes(request):
        request.writer.write = lambda data: asyncio.sleep(0)
        await wait_until(lambda: request.transport is None)
        return RECEIPT

    assert await upload_to_busy_node(drop_writes, COPIED_STATE, 2) == ["a", "b"]


def test_search_among_silent_nodes_backs_off():
    request_count, names = 0, list(map(str, range(100)))

    async def send_request(*arguments, **options):
        nonlocal request_count
        request_count += 1
        await asyncio.Event().wait()

    async def upload_for_one_minute():
        placement = SimpleNamespace(sites={})
        transport = SimpleNamespace(send_request=send_request, placement=placement)
        upload = RevealUpload(transport, REVEAL, bytes(SIZE), names, 0, 5)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(upload.obtain_receipt(), 60)

    run_in_virtual_time(upload_for_one_minute(), random.Random(0))
    assert 10 < request_count < 40


@pytest.mark.parametrize("report_count", [1, 2, 3, 4, 9])
def test_next_node_gets_the_reveal_within_2_s_of_the_last_report(report_count):
    times_s, line = [], msgspec.json.encode(UploadReport(COPIED_STATE, 0, 500))

    async def read_line():
        await asyncio.sleep(0.5 if len(times_s) < report_count else 600)
        times_s.append(asyncio.get_running_loop().time())
        return line

    async def send_request(name, method, *arguments, read_body, **options):
        if name == "b":
            return asyncio.get_running_loop().time() - times_s[-1]
        content = SimpleNamespace(readline=read_line)
        return await read_body(SimpleNamespace(content_type=REPORTS_CONTENT_TYPE, content=content))

    transport = SimpleNamespace(send_request=send_request, placement=SimpleNamespace(sites={}))

    async def upload_reveal():
        return await RevealUpload(transport, REVEAL, bytes(SIZE), "ab", 0, 600).obtain_receipt()

    assert 1.5 < run_in_virtual_time(upload_reveal(), random.Random(0)) <= 2.01


@pytest.mark.parametrize(
    ("is_overloaded", "is_open", "is_adopted"),
    [(True, True, False), (True, False, True), (False, True, True)],
)
def test_overloaded_replica_adopts_only_from_a_receiver_without_an_open_port(
    monkeypatch, is_overloaded, is_open, is_adopted
):
    monkeypatch.setattr(orphans, "is_port_open", lambda url: asyncio.sleep(0, is_open))
    peers = SimpleNamespace(
        urls={"a": ""}, health=NodeHealth(), send_request=lambda *_: asyncio.sleep(600)
    )
    context, entries = SimpleNamespace(peers=peers, start_task=asyncio.create_task), []

    async def adopt_reveal(entry):
        entries.append(entry)

    async def watch_receiver():
        heartbeats = SimpleNamespace(is_connected=True, planner=HeartbeatPlanner("b"))
        monitor = orphans.OrphanMonitor(
            context, heartbeats, None, adopt_reveal, lambda: is_overloaded
        )
        monitor.record_copies(SimpleNamespace(receiver="a", entries=["entry"]))
        await asyncio.sleep(10)

    run_in_virtual_time(watch_receiver(), random.Random(0))
    assert bool(entries) is is_adopted


def list_transfers(start_s, has_allowance):
    """Return the nodes that get an upload in 30 s, while none of them copies it.

    The deadline is 5 s after send-by, which is at `-start_s`.
    """
    names, size = [], 2**20

    async def send_request(name, method, *arguments, **options):
        if method == "GET":
            is_active = name in names
            return UploadState(size * is_active, is_active, True, has_allowance=has_allowance)
        names.append(name)
        await asyncio.Event().wait()

    async def upload_reveal():
        transport = SimpleNamespace(send_request=send_request)
        upload = RevealUpload(transport, REVEAL, bytes(size), "abcdefgh", -start_s, 5 - start_s)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(upload.obtain_receipt(), 30)

    run_in_virtual_time(upload_reveal(), random.Random(0))
    return names


@pytest.mark.parametrize(
    ("start_s", "has_allowance", "expected"),
    [(-1, False, "ab"), (1, False, "a"), (-1, True, "a"), (1, True, "a")],
)
def test_at_most_two_lagging_nodes_get_a_reveal(start_s, has_allowance, expected):
    assert list_transfers(start_s, has_allowance) == list(expected)


@pytest.mark.parametrize(
    ("size", "lead_s", "expected"),
    [(70_000, 6, True), (70_000, 4, False), (2**20, 4, True), (2**20, 0.4, False)],
)
def test_upload_asks_for_its_turn_unless_that_could_make_it_late(size, lead_s, expected):
    async def send_request(*arguments, expect100, **options):
        return [expect100]

    async def upload_reveal():
        transport = SimpleNamespace(send_request=send_request)
        upload = RevealUpload(transport, REVEAL, bytes(size), "a", lead_s - 5, lead_s)
        return await upload.obtain_receipt()

    assert run_in_virtual_time(upload_reveal(), random.Random(0)) == [expected]


async def test_late_poll_keeps_the_home_while_no_other_node_answers(monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.05)
    monkeypatch.setattr(home_transport, "ABANDON_TIMEOUT_S", 600)
    names = []

    async def answer_poll(request):
        names.append(request.match_info["name"])
        is_first = names[-1] == "a" and names.count("a") == 1
        await wait_until(lambda: is_first and "b" in names)
        return web.Response(body=b"late")

    async with serve_node(web.get("/{name}/poll", answer_poll)) as client:
        pool = SimpleNamespace(storage_nodes=[StorageNode(*item) for item in client.urls.items()])
        coordinator = SimpleNamespace(get_pool=lambda: asyncio.sleep(0, pool))
        async with create_session() as session, asyncio.timeout(120):
            home = home_transport.HomeTransport(pool, coordinator, session)
            home.set_home("a")
            assert await home.send_request("/poll", bytes, wait_ms=1) == b"late"
            assert home.list_nodes()[0].name == "a"


async def test_callers_of_a_coordinator_share_its_probe_of_a_node(monkeypatch):
    requests = []

    async def answer_probe(request):
        requests.append(request)
        return web.json_response({})

    async with serve_node(web.get("/a/healthz/details", answer_probe)) as client:
        pool = SimpleNamespace(storage_nodes=[StorageNode("a", client.urls["a"])])
        async with create_session() as session:
            coordinator = SimpleNamespace(
                name="coordinator",
                peers=SimpleNamespace(session=session),
                replica=SimpleNamespace(machine=SimpleNamespace(pool=pool)),
                relay_probe_cache=TaskCache(8),
            )
            arguments = (coordinator, SimpleNamespace(name="a"), None, None, True)
            for period in (1, 2):
                monkeypatch.setattr(relay_api, "time", SimpleNamespace(monotonic=period.__float__))
                probes = (relay_api.probe_storage_node(*arguments) for _ in range(REQUEST_COUNT))
                assert all(await asyncio.gather(*probes))
                assert len(requests) == period
