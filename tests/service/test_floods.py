"""Anonymous requests cannot make one iteration of the event loop long."""

import asyncio
from collections import Counter

import pytest
from aiohttp import web

from hearthline.service import admission, create_application, serve_application
from hearthline.service.application import ADMISSION_QUEUES
from hearthline.service.requests import SMALL_BODY_SIZE

CONNECTION_COUNT = 200


@pytest.mark.parametrize("size", [0, SMALL_BODY_SIZE + 1, "chunked"])
async def test_flood_is_spread_over_iterations_and_delays_no_other_route(size):
    iteration_index, handled = 0, []

    async def count_iterations():
        nonlocal iteration_index
        while True:
            iteration_index += 1
            await asyncio.sleep(0)

    async def handle_request(request):
        handled.append((request.path, iteration_index))
        return web.Response()

    application = create_application("test")
    application.add_routes([web.put("/flooded", handle_request), web.put("/other", handle_request)])
    if size == "chunked":  # a route's higher rate must not apply
        application[ADMISSION_QUEUES]["/flooded"] = admission.AdmissionQueue(256)
    paths = ["/flooded"] * CONNECTION_COUNT + ["/other"]
    async with serve_application(application, "127.0.0.1:0") as port:
        connections = [await asyncio.open_connection("127.0.0.1", port) for _ in paths]
        counter = asyncio.create_task(count_iterations())
        for path, (_, writer) in zip(paths, connections, strict=True):
            if size != "chunked":
                rest = b"Content-Length: %d\r\n\r\n" % size + bytes(size)
            else:
                rest = b"Transfer-Encoding: chunked\r\n\r\n0\r\n" * (path == "/flooded") + b"\r\n"
            writer.write(f"PUT {path} HTTP/1.1\r\nHost: test\r\n".encode() + rest)
        for reader, writer in connections:
            assert b" 200 " in await reader.readline()
            writer.close()
        counter.cancel()
    assert max(Counter(handled).values()) <= 8
    assert [path for path, _ in handled].index("/other") < CONNECTION_COUNT / 2


async def test_bodies_of_queued_requests_stay_in_their_sockets():
    buffered_sizes, has_started, body = [], asyncio.Event(), bytes(4 * SMALL_BODY_SIZE)

    async def read_body(request):
        buffered_sizes.append(request.content.total_bytes)
        has_started.set()
        return web.Response(status=200 if await request.read() == body else 400)

    application = create_application("test")
    application.router.add_put("/", read_body)
    async with serve_application(application, "127.0.0.1:0") as port:
        connections = [
            await asyncio.open_connection("127.0.0.1", port) for _ in range(CONNECTION_COUNT)
        ]
        for _, writer in connections:
            writer.write(b"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n" % len(body))
        await has_started.wait()
        for _, writer in connections:
            writer.write(body)
        for reader, writer in connections:
            assert b" 200 " in await reader.readline()
            writer.close()
    assert sum(buffered_sizes) < CONNECTION_COUNT * SMALL_BODY_SIZE


async def test_large_bodies_beyond_the_queue_limit_are_refused_and_disconnected(monkeypatch):
    monkeypatch.setattr(admission, "_QUEUED_SIZE_PER_ADMISSION", SMALL_BODY_SIZE)
    size = SMALL_BODY_SIZE + 1
    request = b"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n" % size + bytes(size)
    async with serve_application(create_application("test"), "127.0.0.1:0") as port:
        connections = [await asyncio.open_connection("127.0.0.1", port) for _ in range(100)]
        for _, writer in connections:
            writer.write(request)
        heads = [await reader.readuntil(b"\r\n\r\n") for reader, _ in connections]
        for _, writer in connections:
            writer.close()
    outcomes = {(head.split()[1], b"Connection: close" in head) for head in heads}
    assert outcomes == {(b"404", False), (b"429", True)}
