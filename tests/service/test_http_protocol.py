"""What one connection can make a node keep in memory, or write to its log."""

import asyncio
import contextlib
import gc
import socket
from types import SimpleNamespace

import psutil
import pytest
from aiohttp import web
from aiohttp.http import HttpProcessingError

from hearthline.service import create_application, serve_application
from tests.support.storage_cluster import read_raw_response, wait_until

RESPONSE_SIZE = 2**25
MAX_UNREAD_COUNT = 4  # of such responses in 128 MiB
LARGE_REQUEST = b"PUT /wait HTTP/1.1\r\nHost: test\r\nContent-Length: 65536\r\n\r\n" + bytes(2**16)


@pytest.fixture
async def server():
    state = SimpleNamespace(running=[], transports=[], is_released=asyncio.Event())

    async def wait_for_release(request):
        state.running.append(request.method)
        state.transports.append(request.transport)
        try:
            await state.is_released.wait()
            return web.json_response(len(await request.read()))
        finally:
            state.running.remove(request.method)

    async def send_body(request):
        state.transports.append(request.transport)
        return web.Response(body=b"x" * RESPONSE_SIZE)

    async def stream_body(request):
        state.transports.append(request.transport)
        response = web.StreamResponse(headers={"Content-Length": str(RESPONSE_SIZE)})
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await response.write(b"x" * RESPONSE_SIZE)
        return response

    async def wait_after_response(request):
        response = web.StreamResponse(headers={"Content-Length": "1"})
        await response.prepare(request)
        await response.write(b"1")
        state.transports.append(request.transport)
        await state.is_released.wait()
        return response

    application = create_application("test")
    application.router.add_get("/linger", wait_after_response)
    application.router.add_route("*", "/wait", wait_for_release)
    application.add_routes([web.get("/body", send_body), web.get("/stream", stream_body)])
    async with serve_application(application, "127.0.0.1:0") as port:
        with contextlib.ExitStack() as stack:

            async def send_request(line, headers=b"", body=b""):
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                writer.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17
                )
                stack.callback(writer.close)
                writer.write(b"%s HTTP/1.1\r\nHost: test\r\n%s\r\n%s" % (line, headers, body))
                return reader, writer

            state.send_request = send_request
            yield state


def build_headers(count, size):
    return b"".join(b"X-%d: %s\r\n" % (index, b"a" * size) for index in range(count))


@pytest.mark.parametrize(
    ("headers", "expected_code"),
    [
        (build_headers(20, 1000), "too_large"),
        (b"Content-Length: 1000000\r\n", "too_large"),
        (b"Transfer-Encoding: chunked\r\n", "too_large"),
        (b"Expect: \xff\r\n", "malformed"),
        (b"Content-Length: \xff\r\n", "malformed"),
    ],
    ids=["headers", "body", "chunked", "expect", "syntax"],
)
async def test_invalid_head_is_refused_without_a_log_line(server, caplog, headers, expected_code):
    reader, _ = await server.send_request(b"GET /unknown", headers)
    assert (await read_raw_response(reader))["code"] == expected_code
    assert not caplog.records


async def test_head_limit_counts_neither_bodies_nor_earlier_requests(server):
    server.is_released.set()
    headers, body = build_headers(15, 1000) + b"Content-Length: 900000\r\n", bytes(900_000)
    reader, writer = await server.send_request(b"PUT /wait", headers, body)
    for _ in range(5):
        assert await read_raw_response(reader) == len(body)
        writer.write(b"PUT /wait HTTP/1.1\r\nHost: test\r\n%s\r\n%s" % (headers, body))
    assert await read_raw_response(reader) == len(body)


@pytest.mark.parametrize(
    "suffix",
    [build_headers(5, 1000) + b"\r\n", b"Content-Length: 5000\r\n\r\n" + bytes(5000)],
    ids=["headers", "bodies"],
)
async def test_pipelined_requests_share_the_head_limit(server, suffix):
    _, writer = await server.send_request(b"GET /wait")
    await wait_until(lambda: server.running)
    writer.write(10 * (b"PUT /wait HTTP/1.1\r\nHost: test\r\n" + suffix))
    assert await wait_until(server.transports[0].is_closing, 30)


@pytest.mark.parametrize("path", [b"/wait", b"/body", b"/stream"])
async def test_body_behind_an_unfinished_response_counts_toward_the_head_limit(server, path):
    _, writer = await server.send_request(b"GET " + path)
    await wait_until(lambda: server.transports)
    writer.write(LARGE_REQUEST)
    assert await wait_until(server.transports[0].is_closing, 30)


async def test_large_body_may_follow_a_whole_response_whose_handler_still_runs(server):
    reader, writer = await server.send_request(b"GET /linger")
    assert await read_raw_response(reader) == 1
    writer.write(LARGE_REQUEST)
    protocol = server.transports[0].get_protocol()
    await wait_until(lambda: protocol._latest_body.total_bytes == 2**16)
    server.is_released.set()
    assert await read_raw_response(reader) == 2**16


async def test_bytes_after_an_unanswered_upgrade_count_toward_the_head_limit(server):
    headers = b"Connection: Upgrade\r\nUpgrade: websocket\r\n"
    _, writer = await server.send_request(b"GET /wait", headers)
    await wait_until(lambda: server.running)
    writer.write(bytes(2**16))
    assert await wait_until(server.transports[0].is_closing, 30)


async def test_invalid_request_is_freed_without_the_cycle_collector(server, request):
    def count_errors():
        return sum(issubclass(type(item), HttpProcessingError) for item in gc.get_objects())

    request.addfinalizer(gc.enable)
    gc.disable()
    initial_count = count_errors()
    reader, _ = await server.send_request(b"\xff" * 2**15)
    assert (await read_raw_response(reader))["code"] == "too_large"
    assert count_errors() == initial_count


async def test_closed_connection_ends_a_read_but_not_a_write(server):
    for count, line in enumerate((b"PUT /wait", b"GET /wait"), 1):
        _, writer = await server.send_request(line)
        await wait_until(lambda count=count: len(server.running) == count)
        writer.close()
        await wait_until(server.transports[-1].is_closing)
    assert await wait_until(lambda: server.running == ["PUT"], 30)


@pytest.mark.parametrize("line", [b"GET /body", b"GET /stream"])
async def test_oldest_unread_responses_are_aborted(server, line):
    for _ in range(count := MAX_UNREAD_COUNT + 3):
        reader, _ = await server.send_request(line)
        await reader.readuntil(b"\r\n\r\n")
    expected = [index < count - MAX_UNREAD_COUNT for index in range(count)]
    assert [transport.is_closing() for transport in server.transports] == expected
    assert await reader.readexactly(RESPONSE_SIZE) == b"x" * RESPONSE_SIZE


async def test_idle_connections_keep_no_response(server):
    initial_size = psutil.Process().memory_info().rss
    for _ in range(12):
        reader, _ = await server.send_request(b"GET /body")
        await reader.readuntil(b"\r\n\r\n")
        for _ in range(RESPONSE_SIZE // 2**16):
            await reader.readexactly(2**16)
    assert psutil.Process().memory_info().rss - initial_size < 6 * RESPONSE_SIZE


@pytest.mark.parametrize("next_header_count", [0, 40])
async def test_unparsed_chunks_do_not_count_as_a_head_but_the_next_head_does(
    server, next_header_count
):
    chunks = b"10000\r\n%s\r\n" % bytes(2**16) * 8 + b"0\r\n\r\n"
    next_head = b"GET /wait HTTP/1.1\r\n" + build_headers(next_header_count, 1000)
    reader, _ = await server.send_request(b"POST /wait", b"Transfer-Encoding: chunked\r\n")
    await wait_until(lambda: server.running)
    server.transports[0].get_protocol().data_received(chunks + next_head)  # as one read
    server.is_released.set()
    if next_header_count:
        await wait_until(server.transports[0].is_closing)
    else:
        assert b" 200 " in await reader.readline()


async def test_large_body_arrives_in_few_parts_and_completely_although_its_sender_pauses():
    sizes = []

    async def count_bytes(request):
        async for chunk in request.content.iter_any():
            sizes.append(len(chunk))
        return web.json_response(sum(sizes))

    async def get_protocol(request):
        protocols.append(request.protocol)
        return web.json_response(None)

    application, protocols = create_application("test"), []
    application.add_routes([web.put("/", count_bytes), web.get("/", get_protocol)])
    async with serve_application(application, "127.0.0.1:0") as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"GET / HTTP/1.1\r\nHost: test\r\n\r\n")
        await read_raw_response(reader)
        writer.write(b"PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 10003\r\n\r\n")
        for size in (1, 2):
            writer.write(b"x")
            await wait_until(lambda size=size: sum(sizes) == size)
        for _ in range(100):
            protocols[0].data_received(bytes(100))
        assert protocols[0].batched_size == 10_000
        await wait_until(lambda: sum(sizes) == 10_002)
        writer.write(b"xGET / HTTP/1.1\r\nHost: test\r\n\r\n")
        assert [await read_raw_response(reader) for _ in range(2)] == [10_003, None]
        writer.close()
