"""Transfers with scripted nodes whose bytes never stop, but would take hours."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web

from hearthline.client import failover, transfer_rates
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.protocol.crypto import Signed, compute_digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Reveal
from hearthline.service import create_application, serve_application

DATA = np.random.default_rng(0).bytes(2**18)
BLOB = BlobRef(compute_digest(DATA), len(DATA))
DOWNLOADS = {
    "mean": lambda home: home.wait_for_mean(1),
    "rows": lambda home: home.fetch_items(BLOB, 0, len(DATA), [0]),
    "model": lambda home: home.fetch_relayed_blob(BLOB),
    "velocity": lambda home: home.fetch_relayed_blob(BLOB, is_optional=True),
    "blob": lambda home: home.storage.fetch_blob(BLOB),
    "items": lambda home: home.storage.fetch_items(BLOB, 0, len(DATA), [0]),
}


@contextlib.asynccontextmanager
async def connect_to_nodes(is_slow):
    """Yield a client of three nodes. Request `index` trickles while `is_slow(index)`."""
    ports = []

    async def send_data(request):
        index, offset = len(ports), 0
        ports.append(request.url.port)
        response = web.StreamResponse()
        response.content_length = len(DATA)
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            while is_slow(index):
                await response.write(DATA[offset : (offset := offset + 1)])
                await asyncio.sleep(0.02)
            await response.write(DATA[offset:])
        return response

    async with contextlib.AsyncExitStack() as stack:
        nodes = []
        for _ in range(3):
            application = create_application("storage")
            application.router.add_route("*", "/v1/{path:.*}", send_data)
            port = await stack.enter_async_context(serve_application(application, "127.0.0.1:0"))
            nodes.append(StorageNode(str(port), f"http://127.0.0.1:{port}"))
        session = await stack.enter_async_context(create_session())
        yield HomeClient(SimpleNamespace(storage_nodes=nodes), None, session), ports


@pytest.mark.parametrize("kind", DOWNLOADS)
async def test_download_from_a_slow_node_continues_from_another(kind):
    async with connect_to_nodes(lambda index: index == 0) as (home, ports):
        assert await asyncio.wait_for(DOWNLOADS[kind](home), 60) == DATA
        assert ports[0] != ports[-1]
        if kind in ("mean", "rows"):
            assert home.list_nodes()[0].name == str(ports[-1])


async def test_home_follows_a_reveal_that_moves_but_gets_no_receipt():
    async def refuse_reveal(name, method, *arguments, **options):
        is_home = name == names[0]
        raise RefusedError(ErrorCode.OVERLOADED if is_home else ErrorCode.REVEAL_LATE, "scripted")

    async with connect_to_nodes(bool) as (home, _):
        names = [node.name for node in home.list_nodes()]
        home.storage.send_request = refuse_reveal
        home.latest_status = SimpleNamespace(send_by_ms=0, reveal_deadline_ms=0)
        message = Signed(Reveal(1, BLOB.digest, BLOB.size, "0" * 64), "0" * 64, "0" * 128)
        with pytest.raises(RefusedError, match="reveal_late"):
            await home.run_upload(home.create_upload(message, DATA))
        assert home.list_nodes()[0].name == names[1]


class SharedLink:
    """Attempts that each move one byte per step, as on a client's own slow link."""

    def __init__(self, size):
        self.health = failover.NodeHealth()
        self.started, self.cancelled = [], []
        self.is_released = asyncio.Event()
        self._size = size

    async def run_attempt(self, attempt):
        self.started.append(attempt.name)
        try:
            while not self.is_released.is_set():
                attempt.record_bytes(1, self._size)
                await asyncio.sleep(0.001)
        except asyncio.CancelledError:
            self.cancelled.append(attempt.name)
            raise
        return attempt.name

    def start_operation(self, names):
        policy = failover.FailoverPolicy(0.05, abandon_timeout_s=600)
        operation = failover.FailoverOperation(names, self.run_attempt, policy, self.health)
        return asyncio.create_task(operation.collect_results("the item"))


async def test_client_with_a_slow_link_keeps_its_first_transfer(monkeypatch):
    monkeypatch.setattr(transfer_rates, "COMPARISON_S", 0.05)
    link = SharedLink(10**6)
    operation = link.start_operation("abc")
    async with asyncio.timeout(60):
        while not link.cancelled:
            await asyncio.sleep(0.01)
    link.is_released.set()
    assert await operation == ["a"]
    assert link.cancelled[0] == "b"
    assert link.health.rates.compute_min_rate("a") < 1000  # so the next transfer is not hedged


@pytest.mark.parametrize(("hedge_size", "expected"), [(10**6, [("a", "b")]), (10**5, [])])
@pytest.mark.parametrize("times_out", [False, True])
async def test_client_reports_a_node_only_if_another_was_far_faster(
    hedge_size, expected, times_out
):
    health, reports = failover.NodeHealth(), []
    health.report_slow_node = lambda *names: reports.append(names)

    async def run_attempt(attempt):
        attempt.start_s -= 10**6  # so that the machine's load does not change the rates
        attempt.record_bytes(1 if attempt.name == "a" else hedge_size, 10**6)
        if attempt.name == "a":
            await asyncio.wait_for(asyncio.Event().wait(), 0.06 if times_out else None)

    policy = failover.FailoverPolicy(0.05, abandon_timeout_s=600)
    await failover.FailoverOperation("ab", run_attempt, policy, health).collect_results("the item")
    assert reports == expected


@pytest.mark.parametrize(("size", "is_reported"), [(2**24, True), (2**10, False)])
async def test_timed_out_poll_is_reported_if_another_node_sends_much_data(size, is_reported):
    async def fetch_body(node, *arguments):
        if not (response := responses.pop(0)) and responses[1:]:
            raise TimeoutError
        return response

    async with connect_to_nodes(bool) as (home, _):
        slow_name, responses, reports = home.list_nodes()[0].name, [b"", b"", bytes(size)], []
        home._fetch_body = fetch_body
        home._reporter.report_node = lambda *names: reports.append(names)
        assert len(await home.wait_for_mean(1)) == size
        assert reports == [(slow_name, home.list_nodes()[0].name)] * is_reported


async def test_busy_nodes_get_only_the_budget_of_hedges():
    link = SharedLink(10**6)
    operations = [link.start_operation(f"{index % 5}{(index + 1) % 5}") for index in range(100)]
    async with asyncio.timeout(60):
        while len(link.cancelled) < 8:
            await asyncio.sleep(0.01)
    link.is_released.set()
    await asyncio.gather(*operations)
    assert len(link.started) == 108
