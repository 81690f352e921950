"""When a client reads through a coordinator, with scripted probes."""

import asyncio
import contextlib

import pytest

from hearthline.client import routes
from hearthline.client.failover import NodeHealth
from tests.support.storage_cluster import wait_until


@pytest.fixture
async def table(monkeypatch):
    """Yield the routes to the node "a", which answers on those in `table.working_routes`."""

    async def send_probe(name, url):
        table.probe_urls.append(url)
        if url not in table.working_routes:
            await asyncio.Event().wait()
        if url is None:
            table.record_response(name)

    for name in ("CHECK_INTERVAL_S", "NODE_TIMEOUT_S", "RESEND_TIMEOUT_S", "STALL_TIMEOUT_S"):
        monkeypatch.setattr(routes, name, getattr(routes, name) / 20)
    monkeypatch.setattr(routes, "CONFIRMATION_GAP_S", 0.01)
    table = routes.RouteTable(NodeHealth(), send_probe, lambda name: ["a"])
    table.list_relay_urls, table.probe_urls = lambda: ["first", "second"], []
    with contextlib.closing(table), table.track_request("a", routes.RoutedRequest(lambda: None)):
        yield table


@pytest.mark.parametrize("working_routes", [[], [None, "first", "second"]])
async def test_dead_or_reachable_node_is_not_relayed(table, working_routes):
    table.working_routes = working_routes

    def has_enough_probes():
        assert not table.relay_urls
        return table.probe_urls.count(None) >= 8

    await wait_until(has_enough_probes)


async def test_route_follows_the_coordinator_that_reaches_the_node(table):
    for url in ("first", "second"):
        table.working_routes = [url]
        await wait_until(lambda: [*table.relay_urls.values()] == table.working_routes)
    table.working_routes, table.probe_urls = [], []
    await wait_until(lambda: table.probe_urls.count("first") >= 2)
    assert table.relay_urls == {"a": "second"}  # the coordinators may only be busy
    table.working_routes = [None]
    await wait_until(lambda: not table.relay_urls)
