"""A coordinator process with several times more clients than file descriptors."""

import asyncio
import contextlib
import resource
import select
import socket
from itertools import islice

import pytest
from aiohttp import web

from hearthline.client import coordinator as client_module
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import build_authorization_headers, create_session
from hearthline.coordinator.round_api import MAX_POLLS_PER_FEED
from hearthline.protocol.crypto import get_public_key
from hearthline.service import RetryAfterError, create_application, serve_application
from hearthline.service.application import raise_open_file_limit
from hearthline.service.connections import (
    ACCEPTS_PER_ITERATION,
    HIGH_WATER_FRACTION,
    Acceptor,
)
from tests.support.storage_cluster import read_raw_response

NAME = "coordinator-0"
OPEN_FILE_LIMIT = 256
CLIENT_COUNT = 800
LONG_POLL = b"GET /v1/rounds/9?wait_ms=30000 HTTP/1.1\r\nHost: test\r\n\r\n"
STALLED_COMMIT = b"POST /v1/commits HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\n\r\n"


def lower_open_file_limit(cluster):
    raise_open_file_limit()  # of the test process, which holds the client sockets
    limits = (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT)
    resource.prlimit(cluster.processes.get_pid(NAME), resource.RLIMIT_NOFILE, limits)


async def open_connections(cluster, stack, connection_count, data=b""):
    """Send `data` on each new connection, and return their streams."""
    host, _, port = cluster.pool.config.coordinators[0].listen.rpartition(":")
    connections = []
    for _ in range(connection_count):
        reader, writer = await asyncio.open_connection(host, port)
        stack.callback(writer.close)
        writer.write(data)
        connections.append((reader, writer))
    return connections


async def exceed_high_water_mark(cluster, stack):
    connections = await open_connections(cluster, stack, 170, LONG_POLL)
    reads = [asyncio.ensure_future(reader.readline()) for reader, _ in connections]
    for read in reads:
        stack.callback(read.cancel)
    excess_count = len(reads) - int(HIGH_WATER_FRACTION * OPEN_FILE_LIMIT)
    for read in islice(asyncio.as_completed(reads), excess_count):
        assert b" 429 " in await read


async def test_round_finishes_and_every_client_gets_its_statement(cluster):
    submissions, _ = await cluster.commit_round(10)
    number = submissions[0].commit.body.round_number
    keys = [submissions[index % 10].key for index in range(CLIENT_COUNT)]
    lower_open_file_limit(cluster)
    async with create_session() as session, asyncio.timeout(240), asyncio.TaskGroup() as group:
        clients = [CoordinatorClient(cluster.urls[NAME], session=session) for _ in keys]
        polls = []
        for client, key in zip(clients, keys, strict=True):
            client.choose_wait_ms = lambda polls_per_s: 30_000  # as in a large pool
            polls.append(group.create_task(client.wait_for_statement(number, key)))
        await asyncio.sleep(2)
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        header = await cluster.finish_round()
    expected = {key: await cluster.client.get_update_result(number, key) for key in set(keys)}
    for poll, key in zip(polls, keys, strict=True):
        assert (poll.result().header, poll.result().result) == (header, expected[key])
    assert "out of system resource" not in cluster.processes.get_log_path(NAME).read_text()
    labels = '{route="/v1/rounds/{round_number}/statements/{key}",status="429"}'
    assert await cluster.read_metric(f"hearthline_request_duration_seconds_count{labels}") > 0


async def test_only_public_long_polls_count_and_are_refused_at_the_high_water_mark(cluster):
    lower_open_file_limit(cluster)

    async def send_request(path, headers=None):
        async with session.get(cluster.urls[NAME] + path, headers=headers) as response:
            return response.status, response.headers.get("Retry-After")

    async with create_session() as session:
        with contextlib.ExitStack() as stack:
            await open_connections(cluster, stack, CLIENT_COUNT)
            assert await send_request("/v1/rounds/1?wait_ms=1") == (200, None)
            await exceed_high_water_mark(cluster, stack)
            assert await send_request("/v1/rounds/1?wait_ms=1") == (429, "1")
            headers = build_authorization_headers(cluster.pool.operator_token)
            assert await send_request("/v1/rounds/1?wait_ms=1", headers) == (200, None)
            assert await send_request("/v1/status?after_version=999&wait_ms=1") == (200, None)
            assert await send_request("/v1/rounds/1/challenge") == (404, None)


async def test_feed_polls_are_bounded_and_the_validator_still_reads_its_feed(cluster):
    submissions, _ = await cluster.commit_round(10)
    number, key = submissions[0].commit.body.round_number, get_public_key(cluster.validator_keys[0])
    url = f"{cluster.urls[NAME]}/v1/rounds/{number + 1}/feeds/{key}?wait_ms=30000"
    lower_open_file_limit(cluster)
    with contextlib.ExitStack() as stack:
        await exceed_high_water_mark(cluster, stack)
        async with create_session() as session, CoordinatorClient(cluster.urls[NAME]) as client:
            polls = [asyncio.ensure_future(session.get(url)) for _ in range(20)]
            for poll in polls:
                stack.callback(poll.cancel)
            for poll in islice(asyncio.as_completed(polls), len(polls) - MAX_POLLS_PER_FEED):
                async with await poll as response:
                    assert response.status == 429
            feed = asyncio.create_task(client.get_feed(number, key, 0))
            await cluster.client.append_entries([item.build_entry() for item in submissions])
            assert (await feed).events
            feed = asyncio.create_task(client.get_feed(number, key, 10**6))
            await cluster.finish_round()
            assert (await feed).is_finished
            assert sum(not poll.done() for poll in polls) == MAX_POLLS_PER_FEED


@pytest.mark.parametrize(
    "data",
    [b"", b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n", STALLED_COMMIT],
    ids=["silent", "keep-alive", "stalled-body"],
)
async def test_flood_evicts_its_own_connections_and_locks_nobody_out(cluster, data):
    lower_open_file_limit(cluster)
    token = cluster.pool.operator_token
    request = f"GET /v1/status HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        ((reader, writer),) = await open_connections(cluster, stack, 1, request.encode())
        assert "phase" in await read_raw_response(reader)
        flood = await open_connections(cluster, stack, CLIENT_COUNT, data)
        ((new_reader, _),) = await open_connections(cluster, stack, 1, request.encode())
        assert "phase" in await read_raw_response(new_reader)
        async with CoordinatorClient(cluster.urls[NAME], timeout_s=20) as client:
            await client.get_status()  # without a token, and before idle connections time out
        writer.write(request.encode())
        assert "phase" in await read_raw_response(reader)
        assert b"request_timeout" not in await flood[0][0].read()
    assert "out of system resource" not in cluster.processes.get_log_path(NAME).read_text()


def test_burst_of_connections_is_accepted_over_several_iterations():
    listener = socket.create_server(("127.0.0.1", 0), backlog=100)
    listener.setblocking(False)
    acceptor, accept_counts = Acceptor(listener, None), []
    with listener, contextlib.ExitStack() as stack:
        for _ in range(2 * ACCEPTS_PER_ITERATION + 5):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        for _ in range(3):
            accepted = list(map(stack.enter_context, acceptor.accept_connections()))
            accept_counts.append(len(accepted))
    assert accept_counts == [ACCEPTS_PER_ITERATION, ACCEPTS_PER_ITERATION, 5]


@pytest.mark.parametrize(("token", "expected_heads"), [("right", [b"Bearer right"]), (None, [])])
def test_standing_backlog_is_closed_except_for_the_token(monkeypatch, token, expected_heads):
    monkeypatch.setattr("hearthline.service.connections.get_open_file_limit", lambda: 1)
    monkeypatch.setattr("hearthline.service.connections._evict_connections", lambda limit: True)
    monkeypatch.setattr("hearthline.service.connections.MAX_BACKLOG_DELAY_S", 0)
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        listener.setblocking(False)
        for head in (b"", b"Bearer wrong", b"Bearer right", b"GET"):
            stack.enter_context(socket.create_connection(listener.getsockname())).sendall(head)
        accepted = map(stack.enter_context, Acceptor(listener, token).accept_connections())
        assert [connection.recv(100) for connection in accepted] == expected_heads
        has_backlog = bool(select.select([listener], [], [], 0)[0])
        assert has_backlog == (token is None)


async def test_client_sleeps_for_retry_after_before_it_polls_again(monkeypatch):
    delays_s, sleep = [], asyncio.sleep

    async def record_sleep(delay_s):
        if delay_s:
            delays_s.append(delay_s)
        await sleep(0)

    async def handle_poll(request):
        if not delays_s:
            raise RetryAfterError("too many long polls", 100)
        return web.json_response(7)

    application = create_application("test")
    application.router.add_get("/poll", handle_poll)
    monkeypatch.setattr(client_module.asyncio, "sleep", record_sleep)
    async with (
        serve_application(application, "127.0.0.1:0") as port,
        CoordinatorClient(f"http://127.0.0.1:{port}") as client,
    ):
        assert await client.send_request("/poll", int, wait_ms=400) == 7
    assert len(delays_s) == 1
    assert 50 <= delays_s[0] <= 150
