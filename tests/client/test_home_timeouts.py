"""No wait of a worker outlasts the next moment at which it may have to act."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from hearthline import service
from hearthline.client import home as home_module
from hearthline.client import home_transport
from hearthline.client.wire import Publication, PublicationResponse
from hearthline.protocol.crypto import Signed, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.messages import Reveal
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.timing import NODE_TIMEOUT_S
from tests.client.test_home import (
    NOW_MS,
    POOL_ID,
    SIGNING_KEY,
    ScriptedCoordinator,
    connect_to_first_relay,
    create_home,
)
from tests.support.simulation import open_machine
from tests.support.storage_cluster import wait_until

NODES = [StorageNode(site, f"http://{site}.invalid", site=site) for site in "ab"]
REVEAL = Signed(Reveal(1, "0" * 64, 4, "0" * 64), "0" * 64, "0" * 128)


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


async def open_scripted_round(stack, nodes=NODES, **overrides):
    """Return a client at the opening of round 1, whose home is the first of `nodes`."""
    home, machine = await create_home(stack, nodes), open_machine(**overrides)
    home.latest_status, home.opening = machine.get_status(), machine.get_opening()
    home._storage_version, home._coordinator = home.latest_status.storage_version, AsyncMock()
    home.set_home(nodes[0].name)
    return home


def build_response(home, **changes):
    status = replace(home.latest_status, version=home.latest_status.version + 1, **changes)
    message = sign_message(SIGNING_KEY, POOL_ID, Publication(status, None, None, None))
    return PublicationResponse(0, message, None)


@pytest.mark.parametrize("window_ms", [30_000, 420_000])
@pytest.mark.parametrize("method", ["wait_for_mean", "get_status", "submit_reservation"])
async def test_silent_home_is_left_before_the_next_cutoff(stack, window_ms, method):
    home = await open_scripted_round(stack, commit_window_ms=window_ms, early_close_ms=20_000)
    home.send_request = AsyncMock(side_effect=RefusedError(ErrorCode.MALFORMED, "scripted"))
    with pytest.raises(RefusedError):
        await getattr(home, method)(1)
    options = home.send_request.call_args.kwargs
    silence_s = options.get("wait_ms", 0) / 1000 + options["queue_delay_s"] + NODE_TIMEOUT_S
    assert 1000 * silence_s <= max(2500, compute_cutoff_ms(home.opening.parameters) / 2)


@pytest.mark.parametrize("offset_ms", [-100, 500])
async def test_two_silent_nodes_delay_a_reveal_by_less_than_its_margin(stack, offset_ms):
    nodes = [StorageNode(name, f"http://{name}.invalid") for name in "abcde"]
    home = await open_scripted_round(stack, nodes, reveal_window_ms=30_000, failover_ms=5000)
    now_ms = home.latest_status.commit_deadline_ms + offset_ms
    home.get_pool_time_ms = lambda: now_ms
    response = msgspec.json.encode(build_response(home, phase=Phase.REVEAL))
    home._fetch_body = AsyncMock(side_effect=[TimeoutError, TimeoutError, response])
    await home.wait_for_commit_close(1)
    first, second, _ = (call.args for call in home._fetch_body.call_args_list)
    assert offset_ms / 1000 + first[3] + first[4] + second[4] <= 4.5  # the wait and two timeouts


async def test_committed_worker_keeps_polling_storage_while_no_coordinator_answers(stack):
    home = await open_scripted_round(stack, NODES[:1])
    response = msgspec.json.encode(build_response(home, phase=Phase.REVEAL))
    home._fetch_body = AsyncMock(side_effect=[TimeoutError, TimeoutError, response])
    home._coordinator.get_pool = home._coordinator.get_status = asyncio.Event().wait
    await asyncio.wait_for(home.wait_for_commit_close(1), 60)
    assert home.latest_status.phase is Phase.REVEAL


async def test_worker_adopts_the_status_of_a_coordinator_while_no_node_answers(stack):
    home = await open_scripted_round(stack)
    home._fetch_body = AsyncMock(side_effect=ConnectionRefusedError)
    home._coordinator.get_pool.return_value.storage_nodes = NODES
    response = build_response(home, phase=Phase.REVEAL, down_storage_nodes=("a",))
    home._coordinator.send_request.return_value = response
    await asyncio.wait_for(home.wait_for_commit_close(1), 60)
    assert home.latest_status.phase is Phase.REVEAL and home.list_nodes()[0].name == "b"


@pytest.mark.parametrize("new_name", ["a", "new"])
async def test_upload_finds_a_moved_or_replaced_node(stack, new_name):
    async def send_request(name, *arguments, **options):
        if home.storage.urls.get(name) != "http://new.invalid":
            raise ConnectionRefusedError
        return "receipt"

    home = await open_scripted_round(stack, NODES[:1])
    nodes = [StorageNode(new_name, "http://new.invalid")]
    home._coordinator.get_pool.return_value.storage_nodes = nodes
    home._coordinator.send_request.side_effect = TimeoutError
    home.storage.send_request = send_request
    upload = home.create_upload(REVEAL, bytes(4))
    assert await asyncio.wait_for(home.run_upload(upload), 60) == "receipt"


async def test_upload_after_send_by_learns_at_once_that_its_node_is_down(stack):
    async def send_request(name, *arguments, **options):
        return "receipt" if name == "b" else await asyncio.Event().wait()

    home = await open_scripted_round(stack)
    home.get_pool_time_ms = lambda: home.latest_status.send_by_ms + 1
    response = build_response(home, down_storage_nodes=("a",))
    home._fetch_body = AsyncMock(return_value=msgspec.json.encode(response))
    home.storage.send_request = send_request
    upload = home.create_upload(REVEAL, bytes(4))
    upload._wait_for_fault = asyncio.Event().wait
    assert await asyncio.wait_for(home.run_upload(upload), 60) == "receipt"


async def test_current_status_bypasses_a_cache_that_predates_an_outage(stack):
    coordinator = ScriptedCoordinator(1)
    home = await connect_to_first_relay(stack, coordinator)
    await home.get_status()
    coordinator._message = ScriptedCoordinator(2)._message
    assert (await home.get_status()).version == 1
    assert (await home.get_current_status()).version == 2
    assert home.get_pool_time_ms() >= NOW_MS - 1


async def test_polls_at_busy_nodes_open_one_connection_to_each(stack, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.05)
    polls, nodes = {"a": [], "b": []}, []

    async def answer_poll(request):
        """Both nodes answer only once both have been asked."""
        (own_polls := polls[request.match_info["name"]]).append(request.transport)
        count = len(own_polls)
        await wait_until(lambda: min(map(len, polls.values())) >= count)
        return web.Response(body=b"late")

    for name in polls:
        application = service.create_application("test")
        application.router.add_get("/{name}/poll", answer_poll)
        server = service.serve_application(application, "127.0.0.1:0")
        port = await stack.enter_async_context(server)
        nodes.append(StorageNode(name, f"http://127.0.0.1:{port}/{name}", site=name))
    home = await create_home(stack, nodes)
    home._coordinator = SimpleNamespace(get_pool=asyncio.Event().wait)
    attempts = home_transport.NodeAttempts
    monkeypatch.setattr(attempts, "count_timeouts", lambda self, node: 20 * self.failure_count)
    monkeypatch.setattr(home_transport, "_MAX_DOUBLING_COUNT", 20)  # only the first poll times out
    monkeypatch.setattr(home_transport, "ABANDON_TIMEOUT_S", 600)
    for _ in range(3):
        home.overload_delay_s = 0
        assert await home.send_request("/poll", bytes, wait_ms=1) == b"late"
        await wait_until(lambda: not home._session.connector._acquired)
    assert [len(set(transports)) for transports in polls.values()] == [1, 1]


async def test_three_silent_nodes_delay_a_reveal_by_less_than_its_margin(stack):
    nodes = [StorageNode(name, f"http://{name}.invalid") for name in "abcdefg"]
    home = await open_scripted_round(stack, nodes, reveal_window_ms=30_000, failover_ms=5000)
    deadline_ms = home.latest_status.commit_deadline_ms
    home.get_pool_time_ms = lambda: deadline_ms
    response = msgspec.json.encode(build_response(home, phase=Phase.REVEAL))
    home._fetch_body = AsyncMock(side_effect=[*[TimeoutError] * 3, response])
    await home.wait_for_commit_close(1)
    calls = [call.args for call in home._fetch_body.call_args_list[:3]]
    assert calls[0][3] + sum(arguments[4] for arguments in calls) < 5  # the wait and the timeouts


@pytest.mark.parametrize(
    ("was_down", "lead_ms", "expected_name", "expected_count"),
    [(True, 60_000, "a", 2), (True, 6000, "b", 0), (False, 60_000, "a", 0)],
)
async def test_commit_with_time_to_spare_returns_to_a_recovered_site(
    stack, monkeypatch, was_down, lead_ms, expected_name, expected_count
):
    async def fetch_body(node, path, *arguments):
        return msgspec.json.encode(build_response(home))

    monkeypatch.setattr(home_module, "STALL_TIMEOUT_S", 600)
    monkeypatch.setattr(home_transport, "LOG_CYCLE_S", 600)
    home = await open_scripted_round(stack, commit_window_ms=420_000, failover_ms=5000)
    home.get_pool_time_ms = lambda: home.latest_status.commit_deadline_ms - lead_ms
    for node, latency_s in zip(NODES, (0.01, 0.2), strict=True):
        home._order.record_probe(node, latency_s)
    home.storage.health.down_names = frozenset(["a"] * was_down)
    home.set_home("b" if was_down else "a")
    home._fetch_body, home.send_hedged_request = AsyncMock(side_effect=fetch_body), AsyncMock()
    await home.choose_home()
    await home.submit_commit(None)
    assert (home.list_nodes()[0].name, home._fetch_body.call_count) == (
        expected_name,
        expected_count,
    )
