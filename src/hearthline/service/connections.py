"""Keeps inbound connections from exhausting the file descriptors of the process."""

import asyncio
import os
import resource
import socket
import sys
from contextlib import closing
from typing import Any
from weakref import WeakSet

HIGH_WATER_FRACTION = 0.6  # of RLIMIT_NOFILE
ACCEPT_LIMIT_FRACTION = 0.9  # the remainder is reserved for files and outbound connections
SEND_TIMEOUT_MS = 60_000  # aiohttp itself waits forever for a client that has stopped reading
ACCEPTS_PER_ITERATION = 32  # of the event loop, so that a burst cannot stall open connections

_open_connections: WeakSet[socket.socket] = WeakSet()  # of all listeners in this process


def get_open_file_limit() -> int:
    """Return the soft `RLIMIT_NOFILE`."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def is_above_high_water_mark() -> bool:
    """Return whether inbound connections exceed `HIGH_WATER_FRACTION` of the open file limit."""
    return len(_open_connections) > HIGH_WATER_FRACTION * get_open_file_limit()


class _Connection(socket.socket):
    def close(self) -> None:
        _open_connections.discard(self)
        super().close()


class _Listener(socket.socket):
    """Checks the limits in `accept`: asyncio accepts a whole backlog before any protocol runs."""

    _accept_count = 0  # since the last error, which ends asyncio's loop for one iteration

    def accept(self) -> tuple[socket.socket, Any]:
        try:
            while self._accept_count < ACCEPTS_PER_ITERATION:
                self._accept_count += 1
                accepted, address = super().accept()
                # POSIX allocates the lowest free descriptor, so every lower one is in use.
                if accepted.fileno() < ACCEPT_LIMIT_FRACTION * get_open_file_limit():
                    return _register_connection(accepted), address
                accepted.close()
            raise BlockingIOError
        except OSError:
            self._accept_count = 0
            raise


def _register_connection(accepted: socket.socket) -> socket.socket:
    connection = _Connection(accepted.family, accepted.type, accepted.proto, accepted.detach())
    if sys.platform == "linux":
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SEND_TIMEOUT_MS)
    _open_connections.add(connection)
    return connection


async def bind_listeners(host: str, port: int) -> list[socket.socket]:
    """Return a socket for each address of `host` that counts and limits its connections."""
    loop = asyncio.get_running_loop()
    server = await loop.create_server(asyncio.Protocol, host, port, start_serving=False)
    with closing(server):
        return [
            _Listener(bound.family, bound.type, bound.proto, os.dup(bound.fileno()))
            for bound in server.sockets
        ]
