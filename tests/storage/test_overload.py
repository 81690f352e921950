"""A node that is slow to read, copy or log a reveal still logs it if it arrived in time."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from hearthline import service
from hearthline.bench.simulation.world import SPEC
from hearthline.client import storage_reveals
from hearthline.client.hedging import HedgePolicy
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import UploadState
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.records import Phase
from hearthline.storage import reads
from hearthline.storage.arrivals import ArrivalClock
from hearthline.storage.reveals import MAX_CONCURRENT_COPIES, MAX_INCOMPLETE_UPLOADS, RevealReceiver
from hearthline.storage.upload_queue import MAX_ACTIVE_UPLOADS, UploadQueue
from hearthline.worker.connection import PoolConnection
from tests.support.storage_cluster import read_raw_response, run_cluster, wait_until

NODE = "storage-0"
REVEAL = Signed(key="0" * 64, signature="0" * 128, body=Reveal(1, "0" * 64, 1, "0" * 64))
RECEIPT = replace(REVEAL, body=Receipt("reveal", 1, REVEAL.key, "0" * 64, 0))


async def upload_to_two_nodes(receive_reveal, get_state):
    """Upload `REVEAL` to the nodes "a" and "b", which these handlers serve."""
    application = service.create_application("test")
    application.router.add_put("/{name}/v1/reveals", receive_reveal)
    application.router.add_get("/{name}/v1/reveals/{round_number}/{worker}", get_state)
    async with service.serve_application(application, "127.0.0.1:0") as port, asyncio.timeout(30):
        nodes = [StorageNode(name, f"http://127.0.0.1:{port}/{name}") for name in "ab"]
        async with StorageClient(nodes) as client:
            assert await client.upload_reveal(REVEAL, b"x") == RECEIPT


async def test_kernel_times_the_last_byte_while_the_node_does_not_run(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=5000) as cluster:
        started, unaccepted, disconnected, repeated, late = await cluster.open_reveal_window(
            5, reveal_window_ms=3000, storage_timeout_ms=60_000, failover_ms=1
        )
        connections = {item.data: await cluster.send_prefix(item, 1000) for item in (started, late)}
        cluster.processes.pause(NODE)
        connections[started.data][1].write(started.data[1000:])
        for item in (unaccepted, disconnected, repeated):
            connection = await cluster.open_upload(NODE, "/v1/reveals", item.reveal, len(item.data))
            connection[1].write(item.data)
            connections[item.data] = connection
        connections[disconnected.data][1].close()
        await cluster.wait_for_deadline(300)
        connections[late.data][1].write(late.data[1000:])
        repetition = asyncio.ensure_future(cluster.upload_reveals([repeated]))
        cluster.processes.resume(NODE)
        await repetition
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        assert status.reveal_count == 4
        assert (await read_raw_response(connections[late.data][0]))["code"] == "reveal_late"


async def test_clock_starts_when_a_large_first_request_filled_the_receive_window(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=500_000) as cluster:
        blocked, *late = await cluster.open_reveal_window(
            4, reveal_window_ms=2000, storage_timeout_ms=60_000, failover_ms=1
        )
        cluster.processes.pause(NODE)
        address = URL(cluster.client.urls[NODE])
        other_request = b"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 40000\r\n%b\r\n"
        # What each sender writes before the deadline, and the request that it then completes.
        prefixes = [b"", b"", other_request % b"", other_request % b"Expect: x\r\n"]
        streams = []
        for item, prefix in zip([blocked, *late], prefixes, strict=True):
            if prefix:
                reader, writer = await asyncio.open_connection(address.host, address.port)
                writer.write(prefix + bytes(40_000))
            else:
                size = len(item.data)
                reader, writer = await cluster.open_upload(NODE, "/v1/reveals", item.reveal, size)
                writer.write(item.data if item is blocked else item.data[:1000])
            streams.append((reader, writer))
        await cluster.wait_for_deadline(1000)
        cluster.processes.resume(NODE)
        for reader, _ in streams[2:]:
            assert await reader.readline()  # the node has read what was sent before the deadline
        streams[1][1].write(late[0].data[1000:])
        for item, (_, writer) in zip(late[1:], streams[2:], strict=True):
            writer.write(cluster.encode_upload_head("/v1/reveals", item.reveal, len(item.data)))
            writer.write(item.data)
        assert (await read_raw_response(streams[0][0]))["body"]["kind"] == "reveal"
        status = await cluster.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
        assert status.reveal_count == 1


async def test_seal_waits_past_the_drain_timeout_while_reveals_are_logged(proxied_cluster):
    cluster = proxied_cluster
    submissions = await cluster.open_reveal_window(2, reveal_window_ms=1500, drain_timeout_ms=3000)
    uploads = []
    for node, item in zip(cluster.pool.config.storage, submissions, strict=False):
        cluster.proxies[node.name].is_forwarding.clear()  # no peer can pull the second copy
        address = StorageNode(node.name, f"http://{node.listen}")
        client = StorageClient([address], session=cluster.session)
        uploads.append(asyncio.ensure_future(cluster.upload_reveals([item], client)))
    for name, upload, offset_ms in zip(cluster.names, uploads, (1500, 3300), strict=False):
        assert (await cluster.wait_for_deadline(offset_ms)).phase is Phase.REVEAL
        cluster.proxies[name].is_forwarding.set()
        await upload
    assert (await cluster.finish_round()).reveal_count == 2


async def test_outage_of_the_log_causes_no_second_upload(proxied_cluster):
    cluster = proxied_cluster
    (submission,) = await cluster.open_reveal_window(replica_count=1, storage_timeout_ms=1000)
    cluster.processes.pause("coordinator-0")
    upload = asyncio.ensure_future(cluster.upload_reveals([submission]))
    await asyncio.sleep(3.5)
    sizes = [proxy.received_size for proxy in cluster.proxies.values()]
    cluster.processes.resume("coordinator-0")
    await upload
    assert sum(size > 50_000 for size in sizes) == 1


async def test_client_keeps_its_request_to_a_node_that_waits_for_a_coordinator(monkeypatch):
    policy = HedgePolicy(stall_timeout_s=0.1, abandon_timeout_s=1.5, retries_nodes=True)
    monkeypatch.setattr(storage_reveals, "_POLICY", policy)
    monkeypatch.setattr(storage_reveals, "_PROBE_INTERVAL_S", 0.1)
    upload_names = []

    async def receive_reveal(request):
        upload_names.append(request.match_info["name"])
        delay_s = 2 if len(upload_names) == 1 else 600
        await wait_until(lambda: len(upload_names) > 1)
        await asyncio.sleep(delay_s)
        return service.encode_response(RECEIPT)

    async def get_state(request):
        is_connected = request.match_info["name"] != upload_names[0]
        return service.encode_response(UploadState(0, True, is_connected))

    await upload_to_two_nodes(receive_reveal, get_state)
    assert sorted(upload_names) == ["a", "b"]


async def test_client_neither_repeats_nor_floods_an_upload_while_all_nodes_are_slow(monkeypatch):
    monkeypatch.setattr(storage_reveals, "_MAX_CONGESTION_DELAY_S", 0)
    monkeypatch.setattr(storage_reveals, "_PROBE_GRACE_S", 0)
    monkeypatch.setattr(storage_reveals, "_PROBE_INTERVAL_S", 0.05)
    upload_names, probe_names = [], []

    async def receive_reveal(request):
        upload_names.append(request.match_info["name"])
        await asyncio.sleep(4)
        return service.encode_response(RECEIPT)

    async def get_state(request):
        probe_names.append(request.match_info["name"])
        await asyncio.sleep(0.7)
        return service.encode_response(UploadState(0, True, True))

    await upload_to_two_nodes(receive_reveal, get_state)
    assert len(upload_names) == 1
    assert probe_names.count(upload_names[0]) <= 5


async def test_worker_learns_of_the_reveal_phase_while_no_coordinator_answers(single_node_cluster):
    cluster = single_node_cluster
    await cluster.open_reveal_window()
    await wait_until(lambda: cluster.client.has_commit_phase_ended(cluster.round_number))
    cluster.processes.pause("coordinator-0")
    pool = cluster.pool
    connection = PoolConnection(pool.pool_id, pool.genesis, cluster.coordinator, cluster.client)
    await asyncio.wait_for(connection.wait_for_commit_close(cluster.round_number), 60)
    assert not await cluster.client.has_commit_phase_ended(cluster.round_number + 1)


def test_queued_uploads_do_not_count_toward_the_limit_of_incomplete_uploads():
    queue = SimpleNamespace(waiting_count=1)
    receiver = RevealReceiver(
        SimpleNamespace(genesis=SimpleNamespace(model=SPEC)), *[None] * 4, queue
    )
    upload = SimpleNamespace(created_s=time.monotonic())
    receiver._incomplete = dict.fromkeys(range(MAX_INCOMPLETE_UPLOADS), upload)
    receiver._check_capacity("0" * 64)
    queue.waiting_count = 0
    with pytest.raises(RefusedError, match="incomplete uploads"):
        receiver._check_capacity("0" * 64)


async def test_node_copies_a_bounded_number_of_reveals_at_once():
    copy_count = 0

    async def store_on_quorum(blob, location):
        nonlocal copy_count
        copy_count += 1
        await asyncio.Event().wait()

    store = SimpleNamespace(add_file=lambda *_: asyncio.sleep(0))
    context = SimpleNamespace(genesis=SimpleNamespace(model=SPEC), store=store)
    receiver = RevealReceiver(
        context, SimpleNamespace(store_on_quorum=store_on_quorum), *[None] * 4
    )
    upload = SimpleNamespace(message=REVEAL, file=contextlib.nullcontext())
    uploads = asyncio.gather(*map(receiver._store_upload, [upload] * 2 * MAX_CONCURRENT_COPIES))
    await wait_until(lambda: copy_count)
    uploads.cancel()
    await asyncio.wait([uploads])
    assert copy_count == MAX_CONCURRENT_COPIES


async def test_stalled_uploads_do_not_block_the_queue(single_node_cluster):
    cluster = single_node_cluster
    prompt, *stalled = await cluster.open_reveal_window(
        MAX_ACTIVE_UPLOADS + 3, drain_timeout_ms=600_000
    )
    connections = [await cluster.send_prefix(item, 1000) for item in stalled]
    await cluster.upload_reveals([prompt])
    for item, (reader, writer) in zip(stalled, connections, strict=True):
        writer.write(item.data[1000:])
        assert (await read_raw_response(reader))["body"]["kind"] == "reveal"


async def test_busy_node_admits_uploads_in_order_or_after_their_timeout():
    queue, admitted = UploadQueue(SimpleNamespace()), []

    async def hold_slot(index, timeout_s=600):
        async with queue.admit_upload(timeout_s):
            admitted.append(index - MAX_ACTIVE_UPLOADS)
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(hold_slot(index)) for index in range(MAX_ACTIVE_UPLOADS + 4)]
    tasks.append(asyncio.create_task(hold_slot(len(tasks), timeout_s=0.01)))
    await wait_until(lambda: 4 in admitted)
    for index in (MAX_ACTIVE_UPLOADS + 1, -1, 0, 1):
        tasks[index].cancel()
    await wait_until(lambda: 2 in admitted)
    assert (admitted[MAX_ACTIVE_UPLOADS:], queue.waiting_count) == ([4, 0, 2], 1)
    for task in tasks:
        task.cancel()


def test_arrival_clock_skips_the_nodes_delays_and_follows_a_pool_restart():
    times_ms = [1000]
    connection = SimpleNamespace(get_blocked_ms=lambda: 0, get_idle_ms=lambda: 0)
    clock = ArrivalClock(lambda: times_ms[-1], connection)
    times_ms.append(3000)
    clock.start()
    times_ms.append(3040)
    clock.stop()
    times_ms.append(9000)
    assert clock.read_ms() == 1040
    times_ms.append(500)
    assert clock.read_ms() == 500
    times_ms.append(9000)
    assert clock.read_ms() == 500


def test_outage_that_stops_the_pool_time_does_not_backdate_an_arrival():
    state = SimpleNamespace(pool_ms=20_000, idle_ms=30)
    connection = SimpleNamespace(
        get_blocked_ms=lambda: 0, get_idle_ms=lambda: state.idle_ms, has_whole_body=lambda: True
    )
    clock = ArrivalClock(lambda: state.pool_ms, connection)
    state.pool_ms, state.idle_ms = 20_100, 11_030
    assert clock.detect_arrival() and clock.read_ms() == 19_970


@pytest.fixture
async def blob_server(tmp_path):
    """Serves `path` through a `BlobSender`. The deadline is at 10 s, and updates have 5 MB."""
    server = SimpleNamespace(path=tmp_path / "blob", now_ms=0, has_upload_due=False, piece_count=0)
    coordinator = SimpleNamespace(
        latest_status=SimpleNamespace(phase=Phase.REVEAL, reveal_deadline_ms=10_000),
        get_pool_time_ms=lambda: server.now_ms,
    )
    genesis = SimpleNamespace(model=SimpleNamespace(value_count=2_500_000))
    sender = reads.BlobSender(
        SimpleNamespace(coordinator=coordinator, genesis=genesis),
        SimpleNamespace(has_upload_due=lambda *_: server.has_upload_due),
    )

    def count_piece():
        server.piece_count += 1

    async def send_blob(request):
        return await sender.send_file(request, server.path, count_piece)

    application = service.create_application("test")
    application.add_routes([web.get("/", send_blob)])
    async with (
        service.serve_application(application, "127.0.0.1:0") as port,
        aiohttp.ClientSession(f"http://127.0.0.1:{port}") as server.session,
    ):
        yield server


@pytest.mark.parametrize(
    ("min_backlog", "now_ms", "has_upload_due", "expected_piece_count"),
    [
        (1000, 8900, False, 1),
        (1000, 9100, False, 3),
        (10**6, 9100, False, 1),
        (1000, 10_100, True, 3),
        (1000, 10_100, False, 1),
    ],
)
async def test_backlog_of_reads_is_throttled_only_near_the_deadline(
    blob_server, monkeypatch, min_backlog, now_ms, has_upload_due, expected_piece_count
):
    monkeypatch.setattr(reads, "MIN_THROTTLED_BACKLOG", min_backlog)
    blob_server.now_ms, blob_server.has_upload_due = now_ms, has_upload_due
    blob_server.path.write_bytes(data := bytes(range(200)) * 100)
    async with blob_server.session.get("/") as response:
        assert await response.read() == data
    assert blob_server.piece_count == expected_piece_count
