"""Which answers to the writer's probe mark a storage node as stopped."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.sessions import create_session
from hearthline.coordinator import storage_probes
from hearthline.coordinator.storage_probes import has_node_stopped
from hearthline.protocol.entries import StorageStopped
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.storage_health import StorageHealth


async def probe_url(url):
    async with create_session() as session:
        return await has_node_stopped(session, url, asyncio.Semaphore(1))


@pytest.mark.parametrize(
    ("headers", "expected"),
    [({}, True), ({"Hearthline-Pool": "0" * 64}, False)],
    ids=["proxy", "node"],
)
async def test_node_that_reports_its_own_error_has_not_stopped(headers, expected):
    async def answer_probe(request):
        return web.Response(status=503, headers=headers)

    async with RawTestServer(answer_probe) as server:
        assert await probe_url(str(server.make_url("/"))) is expected


@pytest.mark.parametrize(
    ("state", "expected"), [("paused", False), ("killed", True), ("dropped", True)]
)
async def test_only_a_node_whose_kernel_accepts_connections_is_awaited(state, expected):
    with socket.socket() as listener, contextlib.ExitStack() as stack:
        listener.bind(("127.0.0.1", 0))
        if state != "killed":
            listener.listen(0 if state == "dropped" else 16)
        if state == "dropped":  # the kernel ignores a connection attempt while its backlog is full
            stack.enter_context(socket.create_connection(listener.getsockname()))
        assert await probe_url(f"https://127.0.0.1:{listener.getsockname()[1]}") is expected


async def test_probe_from_before_the_deadline_does_not_delay_the_one_after_it(monkeypatch):
    async def probe_node(*_):
        if status.now_ms < status.reveal_deadline_ms:
            status.now_ms = 1001
            await asyncio.Event().wait()
        return True

    monkeypatch.setattr(storage_probes, "has_node_stopped", probe_node)
    nodes, health, proposals = (StorageNode("silent", ""),), StorageHealth(), asyncio.Queue()
    health.set_nodes(nodes)
    health.add_elapsed_time(2000)
    status = SimpleNamespace(phase=Phase.REVEAL, now_ms=999, reveal_deadline_ms=1000)
    pool = SimpleNamespace(storage_nodes=nodes, storage_health=health)
    machine = SimpleNamespace(pool=pool, parameters=Parameters())
    coordinator = SimpleNamespace(
        name="writer",
        replica=SimpleNamespace(writer="writer", machine=machine, get_status=lambda: status),
        peers=SimpleNamespace(session=None),
        writer=SimpleNamespace(propose_entries=proposals.put),
    )
    task = asyncio.create_task(storage_probes.probe_silent_nodes(coordinator))
    try:
        assert await asyncio.wait_for(proposals.get(), 60) == [StorageStopped("silent", 1001)]
    finally:
        task.cancel()
