"""A coordinator process with several times more clients than file descriptors."""

import asyncio
import contextlib
import resource
import socket

import pytest

from hearthline.client.coordinator import CoordinatorClient
from hearthline.service.connections import (
    ACCEPTS_PER_ITERATION,
    Priority,
    accept_connections,
    raise_open_file_limit,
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
    [b"", b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n", STALLED_COMMIT, LONG_POLL],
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
