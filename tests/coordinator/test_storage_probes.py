"""Which answers to the writer's probe mark a storage node as stopped."""

import asyncio
import contextlib
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hearthline.client.sessions import create_session
from hearthline.coordinator.storage_probes import has_node_stopped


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
