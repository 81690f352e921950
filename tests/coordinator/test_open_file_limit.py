"""A coordinator process with several times more clients than file descriptors."""

import asyncio
import contextlib
import resource
import socket

import pytest

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.protocol.committees.messages import FeedRequest
from hearthline.protocol.crypto import sign_message
from hearthline.service.connections import (
    ACCEPTS_PER_ITERATION,
    Priority,
    accept_connections,
    raise_open_file_limit,
)
from tests.support.storage_cluster import read_raw_response
from tests.support.synthetic_pool import derive_key

NAME = "coordinator-0"
OPEN_FILE_LIMIT = 256
CLIENT_COUNT = 800
LONG_POLL = b"GET /v1/rounds/9?wait_ms=30000 HTTP/1.1\r\nHost: test\r\n\r\n"
STALLED_POST = b"POST /v1/reservations HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\n\r\n"


def lower_open_file_limit(cluster):
    raise_open_file_limit()  # of the test process, which holds the client sockets
    limits = (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT)
    resource.prlimit(cluster.processes.get_pid(NAME), resource.RLIMIT_NOFILE, limits)


async def open_connections(cluster, stack, connection_count, data=b"", is_internal=False):
    """Send `data` on each new connection, and return their streams."""
    config = cluster.pool.config.coordinators[0]
    host, _, port = (config.internal_listen if is_internal else config.listen).rpartition(":")
    connections = []
    for _ in range(connection_count):
        reader, writer = await asyncio.open_connection(host, port)
        stack.callback(writer.close)
        writer.write(data)
        connections.append((reader, writer))
    return connections


@pytest.mark.parametrize(
    "data",
    [b"", b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n", STALLED_POST, LONG_POLL],
    ids=["silent", "keep-alive", "stalled-body", "long-poll"],
)
async def test_flood_evicts_its_own_connections_and_locks_nobody_out(cluster, data):
    lower_open_file_limit(cluster)
    token = cluster.pool.operator_token
    request = f"GET /v1/status HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        ((reader, writer),) = await open_connections(cluster, stack, 1, request.encode())
        assert "phase" in await read_raw_response(reader)
        ((idle_reader, idle_writer),) = await open_connections(cluster, stack, 1, is_internal=True)
        flood = await open_connections(cluster, stack, CLIENT_COUNT, data)
        ((new_reader, _),) = await open_connections(cluster, stack, 1, request.encode())
        assert "phase" in await read_raw_response(new_reader)
        async with CoordinatorClient(cluster.urls[NAME], timeout_s=20) as client:
            await client.get_status()  # without a token, and before idle connections time out
        writer.write(request.encode())
        assert "phase" in await read_raw_response(reader)
        idle_writer.write(b"GET /v1/status HTTP/1.1\r\nHost: test\r\n\r\n")
        assert "phase" in await read_raw_response(idle_reader)
        assert b"request_timeout" not in await flood[0][0].read()
    assert "out of system resource" not in cluster.processes.get_log_path(NAME).read_text()


def test_burst_of_connections_is_accepted_over_several_iterations():
    listener = socket.create_server(("127.0.0.1", 0), backlog=100)
    listener.setblocking(False)
    accept_counts = []
    with listener, contextlib.ExitStack() as stack:
        for _ in range(2 * ACCEPTS_PER_ITERATION + 5):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        for _ in range(3):
            accepted = list(map(stack.enter_context, accept_connections(listener, Priority.IDLE)))
            accept_counts.append(len(accepted))
    assert accept_counts == [ACCEPTS_PER_ITERATION, ACCEPTS_PER_ITERATION, 5]


@pytest.mark.parametrize("is_staked", [False, True])
async def test_polls_of_another_feed_do_not_evict_a_validator(cluster, is_staked):
    def build_poll(key):
        message = sign_message(key, cluster.pool.pool_id, FeedRequest(1))
        return (
            f"GET /v1/rounds/1/feeds/{message.key}?wait_ms=30000 HTTP/1.1\r\nHost: test\r\n"
            f"Hearthline-Signature: {message.signature}\r\n\r\n"
        ).encode()

    lower_open_file_limit(cluster)
    other_key = cluster.validator_keys[1] if is_staked else derive_key("unstaked")
    with contextlib.ExitStack() as stack:
        ((reader, _),) = await open_connections(
            cluster, stack, 1, build_poll(cluster.validator_keys[0])
        )
        await cluster.client.get_status()
        for is_internal in (False, True):
            await open_connections(cluster, stack, CLIENT_COUNT, build_poll(other_key), is_internal)
        await cluster.commit_round(1)
        assert "events" in await read_raw_response(reader)


async def test_round_finishes_and_every_client_gets_its_statement(cluster):
    submissions, _ = await cluster.commit_round(10)
    number = submissions[0].commit.body.round_number
    keys = [submissions[index % 10].key for index in range(CLIENT_COUNT)]
    lower_open_file_limit(cluster)
    async with create_session() as session, asyncio.timeout(240), asyncio.TaskGroup() as group:
        clients = [CoordinatorClient(cluster.urls[NAME], session=session) for _ in keys]
        polls = []
        for client, key in zip(clients, keys, strict=True):
            client.choose_wait_ms = lambda: 30_000  # as in a large pool
            polls.append(group.create_task(client.wait_for_statement(number, key)))
        await asyncio.sleep(2)
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        header = await cluster.finish_round()
    expected = {key: await cluster.client.get_update_result(number, key) for key in set(keys)}
    for poll, key in zip(polls, keys, strict=True):
        assert (poll.result().header, poll.result().result) == (header, expected[key])
    assert "out of system resource" not in cluster.processes.get_log_path(NAME).read_text()
