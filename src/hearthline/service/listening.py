"""Listens on a TCP port and hands accepted connections to a protocol.

`loop.create_server` cannot apply the limits of `connections`: uvloop accepts in C.
"""

import asyncio
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager, closing, suppress

from hearthline.service.connections import (
    HAS_OPEN_FILE_LIMIT,
    LISTEN_BACKLOG,
    Priority,
    TlsTerminator,
    accept_connections,
)


@asynccontextmanager
async def listen_on_port(
    host: str,
    port: int,
    create_protocol: Callable[[], asyncio.Protocol],
    context: ssl.SSLContext | None,
    min_priority: Priority,
    terminate_tls: TlsTerminator | None = None,
) -> AsyncIterator[int]:
    """Accept connections on every address of `host`, and yield the first bound port."""
    loop = asyncio.get_running_loop()
    handshakes: set[asyncio.Task[None]] = set()

    async def start_transport(connection: socket.socket) -> None:
        with suppress(OSError):  # from a TLS handshake; the transport closes `connection`
            await loop.connect_accepted_socket(
                create_protocol, connection, ssl=None if terminate_tls else context
            )

    def start_transports(listener: socket.socket) -> None:
        for connection in accept_connections(listener, min_priority, terminate_tls):
            handshakes.add(task := loop.create_task(start_transport(connection)))
            task.add_done_callback(handshakes.discard)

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
            for task in handshakes:
                task.cancel()
