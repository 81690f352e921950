"""The choice of a home and the relay of publications, against scripted nodes."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from devtools.simulation import world
from hearthline import service
from hearthline.client import home as home_module
from hearthline.client import home_transport
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.client.wire import Publication
from hearthline.protocol.crypto import derive_signing_key, get_public_key, sign_message
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.service.relay import PublicationRelay
from tests.support.simulation import open_machine
from tests.support.storage_cluster import wait_until

POOL_ID, SIGNING_KEY = "0" * 64, derive_signing_key(world.SECRET)
NOW_MS = 10**9  # after all deadlines


class ScriptedCoordinator:
    """The client of a relay. Its only publication has `version`, and was delayed in transit."""

    def __init__(self, version, signing_key=SIGNING_KEY, is_connected=True):
        self.is_connected = is_connected
        status = replace(open_machine().get_status(), version=version, now_ms=NOW_MS - 60_000)
        self._message = sign_message(signing_key, POOL_ID, Publication(status, None, None, None))

    def get_pool_time_ms(self):
        return NOW_MS

    async def wait_for_publication(self, after_version):
        await asyncio.sleep(0 if after_version is None else 600)
        return self._message.body, msgspec.Raw(msgspec.json.encode(self._message))


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


async def start_node(stack, coordinator, delay_s=0):
    @web.middleware
    async def delay_response(request, handler):
        await asyncio.sleep(delay_s)
        is_node_list = request.path == "/v1/storage-nodes"
        return service.encode_response([]) if is_node_list else await handler(request)

    application = service.create_application("test")
    application.middlewares.append(delay_response)
    PublicationRelay(coordinator).add_routes(application)
    port = await stack.enter_async_context(service.serve_application(application, "127.0.0.1:0"))
    return f"http://127.0.0.1:{port}"


async def send_mean(delay_s, request):
    await asyncio.sleep(delay_s)
    return web.Response(body=b"mean")


async def create_home(stack, nodes):
    genesis = SimpleNamespace(pool_key=get_public_key(SIGNING_KEY))
    pool = SimpleNamespace(pool_id=POOL_ID, genesis=genesis, storage_nodes=nodes)
    return HomeClient(pool, None, await stack.enter_async_context(create_session()))


async def connect_to_first_relay(stack, *coordinators):
    urls = [await start_node(stack, coordinator) for coordinator in coordinators]
    nodes = [StorageNode(str(index), url) for index, url in enumerate(urls + urls[-1:] * 20)]
    home = await create_home(stack, nodes)
    home.set_home("0")
    return home


async def test_homes_are_spread_over_the_near_site_and_their_successors_fail_independently(stack):
    urls = {"near": await start_node(stack, None), "far": await start_node(stack, None, 600)}
    nodes = [
        StorageNode(f"{site}-{index}", url, host=f"{site}-{index // 2}", site=site)
        for site, url in urls.items()
        for index in range(4)
    ]
    names = set()
    for _ in range(60):
        home = await create_home(stack, nodes)
        await home.choose_home()
        first, second, third, *_ = home.list_nodes()
        assert (first.site, second.site, third.site) == ("near", "far", "near")
        assert first.host != third.host
        names.add(first.name)
    assert len(names) == 4
    await home.choose_home()
    assert home.list_nodes()[0] == first
    home.set_home(second.name)
    await home.choose_home()
    await wait_until(lambda: home.list_nodes()[0] == first)


async def test_delayed_publication_does_not_set_the_clock_back(stack):
    home = await connect_to_first_relay(stack, ScriptedCoordinator(1))
    await home.get_status()
    assert home.get_pool_time_ms() >= NOW_MS - 1


async def test_publication_that_the_pool_did_not_sign_is_ignored(stack):
    forger = ScriptedCoordinator(7, derive_signing_key(b"another secret"))
    home = await connect_to_first_relay(stack, forger, ScriptedCoordinator(1))
    assert (await home.get_status()).version == 1


async def test_worker_leaves_a_home_that_is_cut_off_from_the_coordinators(stack, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.2)
    cut_off = ScriptedCoordinator(1, is_connected=False)
    home = await connect_to_first_relay(stack, cut_off, ScriptedCoordinator(2))
    assert (await home.get_status(after_version=1)).version == 2


async def test_poll_at_a_silent_home_moves_to_another_site(stack, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 1)
    urls = [await start_node(stack, ScriptedCoordinator(1), 600)]
    urls += [await start_node(stack, ScriptedCoordinator(version)) for version in (2, 3)]
    nodes = [
        StorageNode(str(index), urls[min(index, 2)], site="ab"[index > 1]) for index in range(9)
    ]
    home = await create_home(stack, nodes)
    home._order.nodes = nodes
    assert (await home.get_status(after_version=1)).version == 3


@pytest.mark.parametrize(("overtime_s", "expected_home"), [(0, "1"), (30, "0")])
async def test_poll_for_the_mean_of_a_late_round_waits_for_a_busy_home(
    stack, monkeypatch, overtime_s, expected_home
):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.1)
    monkeypatch.setattr(home_module, "PUBLICATION_WAIT_MS", 1)
    nodes, delays_s = [], (1 if overtime_s else 600, 0)
    for index, delay_s in enumerate(delays_s):
        application = service.create_application("test")
        application.router.add_get("/v1/means/1", partial(send_mean, delay_s))
        server = service.serve_application(application, "127.0.0.1:0")
        port = await stack.enter_async_context(server)
        nodes.append(StorageNode(str(index), f"http://127.0.0.1:{port}"))
    home = await create_home(stack, nodes)
    home.set_home("0")
    home.latest_status = replace(open_machine().get_status(), phase=Phase.REVEAL)
    home.opening = SimpleNamespace(parameters=Parameters())
    home.get_pool_time_ms = lambda: home.latest_status.reveal_deadline_ms + 1000 * overtime_s
    assert await home.wait_for_mean(1) == b"mean"
    assert home.list_nodes()[0].name == expected_home


async def test_poll_stays_open_at_its_home_during_an_outage(stack, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 60)
    monkeypatch.setattr(home_module, "PUBLICATION_WAIT_MS", 1)
    coordinator = ScriptedCoordinator(1, is_connected=False)
    home = await connect_to_first_relay(stack, coordinator)
    poll = asyncio.create_task(home.get_status(after_version=1))
    assert not (await asyncio.wait([poll], timeout=0.3))[0]
    coordinator.is_connected = True
    assert (await poll).version == 1
    assert home.list_nodes()[0].name == "0"


async def test_successors_of_any_home_are_on_distinct_hosts_and_reach_the_other_site(stack):
    nodes = [
        StorageNode(str(index), "http://127.0.0.1:1", host=str(index // 4), site=str(index // 12))
        for index in range(20)
    ]
    home = await create_home(stack, nodes)
    for node in nodes:
        home.set_home(node.name)
        order = home.list_nodes()
        assert order[0] == node and set(order) == set(nodes)
        assert len({item.host for item in order[:5]}) == 5
        assert len({item.site for item in order[:3]}) == 2


async def test_repeated_long_poll_does_not_wait_again(stack, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.2)
    waits_ms = []

    async def ignore_first_poll(request):
        waits_ms.append(int(request.query.get("wait_ms", 0)))
        await asyncio.sleep(600 if len(waits_ms) == 1 else 0)
        return web.Response(body=b"mean")

    application = service.create_application("test")
    application.router.add_get("/v1/means/1", ignore_first_poll)
    port = await stack.enter_async_context(service.serve_application(application, "127.0.0.1:0"))
    nodes = [StorageNode(str(index), f"http://127.0.0.1:{port}") for index in range(8)]
    assert await (await create_home(stack, nodes)).wait_for_mean(1) == b"mean"
    assert waits_ms[-1] == 0


async def test_stalled_body_is_requested_again_without_the_wait_of_its_long_poll(
    stack, monkeypatch
):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.2)
    delays_s = [600]

    async def stall_first_body(request):
        await (response := web.StreamResponse()).prepare(request)
        await response.write(b"me")
        await asyncio.sleep(delays_s.pop() if delays_s else 0)
        await response.write(b"an")
        return response

    application = service.create_application("test")
    application.router.add_get("/v1/means/1", stall_first_body)
    port = await stack.enter_async_context(service.serve_application(application, "127.0.0.1:0"))
    nodes = [StorageNode(str(index), f"http://127.0.0.1:{port}") for index in range(8)]
    request = (await create_home(stack, nodes)).send_request("/v1/means/1", bytes, wait_ms=600_000)
    assert await asyncio.wait_for(request, 30) == b"mean"


@pytest.mark.parametrize("scheme", ["http", "https"])
async def test_hedged_request_is_repeated_only_until_a_node_accepts_its_connection(
    stack, monkeypatch, scheme
):
    """The first node never answers, which with https also blocks the handshake."""
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 0.05)
    monkeypatch.setattr(home_transport, "RESEND_TIMEOUT_S", 0.5)
    monkeypatch.setattr(home_transport, "ABANDON_TIMEOUT_S", 600, raising=False)
    writers, refusal_counts = [], iter(range(30, -1, -1))

    async def refuse_first_requests(request):
        return web.Response(body=b"receipt", status=503 if next(refusal_counts) else 200)

    def accept_connection(reader, writer):
        writers.append(stack.enter_context(contextlib.closing(writer)))

    server = await asyncio.start_server(accept_connection, "127.0.0.1")
    stack.callback(server.close)
    application = service.create_application("test")
    application.router.add_post("/v1/commits", refuse_first_requests)
    port = await stack.enter_async_context(service.serve_application(application, "127.0.0.1:0"))
    nodes = [
        StorageNode("silent", f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"),
        StorageNode("refusing", f"http://127.0.0.1:{port}"),
    ]
    (home := await create_home(stack, nodes)).set_home("silent")
    assert await home.send_hedged_request("/v1/commits", bytes, {}, 600, 0, 0) == b"receipt"
    assert len(writers) == 2 if scheme == "http" else len(writers) > 2
