"""Listens on a TCP port and hands accepted connections to a protocol.

`loop.create_server` cannot apply the limits of `connections`: uvloop accepts in C.
"""

import asyncio
import socket
import ssl
import sys
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, closing, suppress

from hearthline.service.connections import (
    HAS_OPEN_FILE_LIMIT,
    LISTEN_BACKLOG,
    Priority,
    accept_connections,
)

_HANDSHAKES_PER_ITERATION = 2  # of the event loop; one takes up to 5 ms
_TCP_ESTABLISHED = b"\x01"


class HandshakeQueue:
    """Starts TLS handshakes slowly, newest first, and drops connections that were closed.

    Otherwise a burst of handshakes delays the open connections, whose clients then hedge on new
    ones. In arrival order, each of those would be served only after its client had given up.
    """

    def __init__(self, start_handshake: Callable[[socket.socket], None]) -> None:
        self._start_handshake = start_handshake
        self._connections: deque[socket.socket] = deque()

    def add_connection(self, connection: socket.socket) -> None:
        """Take over an accepted `connection`."""
        if not self._connections:
            asyncio.get_running_loop().call_soon(self._start_handshakes)
        self._connections.append(connection)

    def close(self) -> None:
        """Close the connections that still wait."""
        while self._connections:
            self._connections.pop().close()

    def _start_handshakes(self) -> None:
        while self._connections and not _is_established(self._connections[0]):
            self._connections.popleft().close()
        started_count = 0
        while self._connections and started_count < _HANDSHAKES_PER_ITERATION:
            if _is_established(connection := self._connections.pop()):
                self._start_handshake(connection)
                started_count += 1
            else:
                connection.close()
        if self._connections:
            asyncio.get_running_loop().call_soon(self._start_handshakes)


def _is_established(connection: socket.socket) -> bool:
    """Return whether neither side has closed `connection`. Only Linux tells before a read."""
    state = _TCP_ESTABLISHED
    if sys.platform == "linux":
        with suppress(OSError):
            state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
    return state == _TCP_ESTABLISHED


@asynccontextmanager
async def listen_on_port(
    host: str,
    port: int,
    create_protocol: Callable[[], asyncio.Protocol],
    context: ssl.SSLContext | None,
    min_priority: Priority,
    count_connection: Callable[[], None],
) -> AsyncIterator[int]:
    """Accept connections on every address of `host`, and yield the first bound port."""
    loop = asyncio.get_running_loop()
    handshakes: set[asyncio.Task[None]] = set()

    async def start_transport(connection: socket.socket) -> None:
        with suppress(OSError):  # from a TLS handshake; the transport closes `connection`
            await loop.connect_accepted_socket(create_protocol, connection, ssl=context)

    def start_handshake(connection: socket.socket) -> None:
        handshakes.add(task := loop.create_task(start_transport(connection)))
        task.add_done_callback(handshakes.discard)

    queue = HandshakeQueue(start_handshake)
    add_connection = queue.add_connection if context else start_handshake

    def start_transports(listener: socket.socket) -> None:
        for connection in accept_connections(listener, min_priority):
            count_connection()
            add_connection(connection)

    if not HAS_OPEN_FILE_LIMIT:  # the event loop of Windows has no `add_reader` either
        with closing(await loop.create_server(create_protocol, host, port, ssl=context)) as server:
            yield server.sockets[0].getsockname()[1]
        return
    with ExitStack() as stack:
        server = await loop.create_server(asyncio.Protocol, host, port, start_serving=False)
        with closing(server):
            listeners = [stack.enter_context(bound.dup()) for bound in server.sockets]
        for listener in listeners:
            listener.setblocking(False)
            listener.listen(LISTEN_BACKLOG)
            loop.add_reader(listener.fileno(), start_transports, listener)
            stack.callback(loop.remove_reader, listener.fileno())
        try:
            yield listeners[0].getsockname()[1]
        finally:
            queue.close()
            for task in handshakes:
                task.cancel()
