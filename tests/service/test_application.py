import asyncio
import gzip
import json
import logging
import sys
import time

import pytest
from aiohttp import web

from hearthline.protocol.errors import HearthlineError
from hearthline.service import (
    connections,
    create_application,
    encode_response,
    read_message,
    requests,
    serve_application,
)
from hearthline.service.logs import JsonFormatter


@pytest.fixture
async def port():
    async def sum_numbers(request):
        return encode_response({"sum": sum(await read_message(request, list[int], max_size=100))})

    application = create_application("test")
    application.router.add_post("/sum", sum_numbers)
    async with serve_application(application, "127.0.0.1:0") as bound_port:
        yield bound_port


async def exchange_bytes(port, request_line, headers="", *chunks):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(f"{request_line} HTTP/1.1\r\nHost: test\r\n{headers}\r\n".encode())
    for chunk in chunks:
        await asyncio.sleep(0.01)
        writer.write(chunk)
    head = await reader.readuntil(b"\r\n\r\n")
    body = await reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
    writer.close()
    return int(head.split()[1]), body.decode()


@pytest.mark.parametrize(
    ("headers", "chunks", "expected_status", "expected_text"),
    [
        ("Content-Length: 5\r\n", [b"[1,", b"2]"], 200, '"sum":3'),
        ("Content-Length: 999999999999\r\n", [], 413, "too_large"),
        ("Content-Length: 3\r\n", [b"[1,"], 400, "malformed"),
        ("Transfer-Encoding: chunked\r\n", [b"ffffff\r\n" + b" " * 200], 413, "too_large"),
        (
            "Content-Length: 23\r\nContent-Encoding: gzip\r\n",
            [gzip.compress(b"[1]")],
            400,
            "malformed",
        ),
    ],
)
async def test_body_is_bounded_and_parsed(port, headers, chunks, expected_status, expected_text):
    status, body = await exchange_bytes(port, "POST /sum", headers, *chunks)
    assert status == expected_status
    assert expected_text in body


async def test_body_shorter_than_its_declared_length_times_out(port, monkeypatch):
    monkeypatch.setattr(requests, "BODY_TIMEOUT_S", 0.2)
    status, body = await exchange_bytes(port, "POST /sum", "Content-Length: 50\r\n", b"[1")
    assert (status, json.loads(body)["code"]) == (408, "request_timeout")


async def test_malformed_http_is_refused_without_a_logged_traceback(port, caplog):
    status, _ = await exchange_bytes(port, "POST /sum", "Content-Length: -1\r\n")
    assert status == 400
    assert not caplog.records


async def test_unknown_paths_are_refused_and_share_one_metric_label(port):
    for path in ("/first", "/second"):
        status, body = await exchange_bytes(port, f"GET {path}")
        assert (status, json.loads(body)["code"]) == (404, "not_found")
    _, metrics = await exchange_bytes(port, "GET /metrics")
    assert 'duration_seconds_count{route="unmatched",status="404"} 2.0' in metrics


async def test_metrics_count_connections_and_the_cpu_time_of_the_loop(port):
    await exchange_bytes(port, "GET /healthz")
    start_s = time.thread_time()
    _, metrics = await exchange_bytes(port, "GET /metrics")
    values = dict(line.rsplit(" ", 1) for line in metrics.splitlines())
    assert values['hearthline_accepted_connections_total{port="public"}'] == "2.0"
    assert values['hearthline_first_requests_total{route="/healthz"}'] == "1.0"
    assert start_s <= float(values["hearthline_loop_cpu_seconds_total"]) <= time.thread_time()


async def test_unusable_listen_address_is_named(port):
    for listen in (f"127.0.0.1:{port}", "localhost"):
        with pytest.raises(HearthlineError, match=listen):
            async with serve_application(create_application("test"), listen):
                pass


def test_log_record_is_one_json_line():
    record = logging.makeLogRecord({"msg": "key %s", "args": ('a\n"b',), "round_number": 3})
    (line,) = JsonFormatter("worker").format(record).splitlines()
    fields = json.loads(line)
    assert (fields["message"], fields["round_number"], fields["role"]) == ('key a\n"b', 3, "worker")


async def test_incomplete_bodies_share_a_memory_limit(port, monkeypatch):
    monkeypatch.setattr(requests, "SMALL_BODY_SIZE", 10)
    monkeypatch.setattr(requests, "MAX_BUFFERED_SIZE", 100)
    monkeypatch.setattr(requests, "BODY_TIMEOUT_S", 2)
    incomplete = [
        exchange_bytes(port, "POST /sum", "Content-Length: 90\r\n", b" " * 60) for _ in range(2)
    ]
    assert sorted(status for status, _ in await asyncio.gather(*incomplete)) == [408, 429]
    status, _ = await exchange_bytes(port, "POST /sum", "Content-Length: 63\r\n", b" " * 60, b"[1]")
    assert status == 200


@pytest.mark.parametrize("data", [b"", b"GET /healthz HTTP/1.1\r\nHost:"])
async def test_connection_without_a_complete_first_request_is_closed(monkeypatch, data):
    monkeypatch.setattr("hearthline.service.application.IDLE_CONNECTION_TIMEOUT_S", 0.5)
    async with serve_application(create_application("test"), "127.0.0.1:0") as port:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(data)
        assert await asyncio.wait_for(reader.read(), 15) == b""
        writer.close()


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_USER_TIMEOUT")
async def test_client_that_stops_reading_is_disconnected_quietly(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(connections, "SILENCE_TIMEOUT_S", 0.2)
    with (tmp_path / "large").open("wb") as file:
        file.truncate(2**28)
    connection_task = asyncio.get_running_loop().create_future()

    async def send_file(request):
        connection_task.set_result(request.task)
        return web.FileResponse(tmp_path / "large")

    application = create_application("test")
    application.router.add_get("/large", send_file)
    async with serve_application(application, "127.0.0.1:0") as port:
        _, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(b"GET /large HTTP/1.1\r\nHost: test\r\n\r\n")
        assert (await asyncio.wait([await connection_task], timeout=60))[0]
        writer.close()
    assert not caplog.records
