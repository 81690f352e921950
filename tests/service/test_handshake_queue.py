"""The order and rate of TLS handshakes."""

import asyncio
import socket
import sys
from contextlib import ExitStack

import pytest

from hearthline.service.listening import HandshakeQueue


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_INFO")
async def test_handshakes_start_two_at_a_time_newest_first_and_skip_closed_connections():
    started = []
    queue = HandshakeQueue(started.append)
    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0)) as listener:
        accepted = []
        for index in range(6):
            client = stack.enter_context(socket.create_connection(listener.getsockname()))
            accepted.append(connection := stack.enter_context(listener.accept()[0]))
            if index in (0, 4):
                client.close()
                assert connection.recv(1) == b""
            queue.add_connection(connection)

        await asyncio.sleep(0)
        assert [accepted.index(connection) for connection in started] == [5, 3]
        assert accepted[0].fileno() == accepted[4].fileno() == -1
        await asyncio.sleep(0)
        assert [accepted.index(connection) for connection in started] == [5, 3, 2, 1]
