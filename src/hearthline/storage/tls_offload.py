"""Terminates inbound TLS in child processes, since one core cannot encrypt a node's peak traffic.

The node accepts each connection and passes it to a child, with one end of a socket pair. It then
serves plain HTTP on the other end. Children keep no state beyond their connections, and exit when
the node does.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import sys
from collections import deque
from collections.abc import AsyncIterator
from typing import Any, NoReturn, cast

import uvloop

MAX_PROCESS_COUNT = 3  # with more, the node's own event loop is the limit

_MIN_PROCESS_COUNT = 2  # a child needs two descriptors per connection, under the same limit
_PAIR_BUFFER_SIZE = 2**19


class TlsOffload:
    """Distributes connections over the child `processes`, through their `channels`."""

    def __init__(
        self, processes: list[asyncio.subprocess.Process], channels: list[socket.socket]
    ) -> None:
        self._processes = processes
        self._channels = deque(channels)

    def terminate_tls(self, accepted: socket.socket) -> socket.socket:
        """Take over `accepted`, and return a socket that carries its plain text."""
        with accepted:
            own_end, child_end = socket.socketpair()
            self._channels.rotate()
            # If the child is too far behind to take the connection, `own_end` is simply at its end.
            with child_end, contextlib.suppress(OSError):
                for end in (own_end, child_end):
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _PAIR_BUFFER_SIZE)
                socket.send_fds(self._channels[0], [b"c"], [accepted.fileno(), child_end.fileno()])
        return own_end

    async def monitor_processes(self) -> NoReturn:
        """Raise when a child exits, so that the node is restarted as a whole."""
        exit_code = await next(asyncio.as_completed([item.wait() for item in self._processes]))
        raise ChildProcessError(f"a TLS process of the node exited with code {exit_code}")


@contextlib.asynccontextmanager
async def start_tls_offload(
    certificate_file: str, key_file: str
) -> AsyncIterator[TlsOffload | None]:
    """Run one child per core beyond the first; yield None on a machine with too few cores."""
    count = min(_count_cores() - 1, MAX_PROCESS_COUNT)
    processes, channels = [], []
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(count if count >= _MIN_PROCESS_COUNT else 0):
            channel, child_channel = socket.socketpair()
            command = (sys.executable, "-P", __file__, certificate_file, key_file)
            with child_channel:
                process = await asyncio.create_subprocess_exec(
                    *command, stdin=child_channel.fileno(), start_new_session=True
                )
            stack.push_async_callback(process.wait)
            stack.enter_context(channel).setblocking(False)
            processes.append(process)
            channels.append(channel)
        yield TlsOffload(processes, channels) if processes else None


def _count_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


class _Forwarder(asyncio.Protocol):
    """Writes what it receives to the transport of `peer`, with flow control."""

    peer: "_Forwarder | None" = None
    transport: asyncio.Transport | None = None

    def __init__(self) -> None:
        self.is_closed = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if transport := self._get_peer_transport():
            transport.write(data)

    def pause_writing(self) -> None:
        if transport := self._get_peer_transport():
            transport.pause_reading()

    def resume_writing(self) -> None:
        if transport := self._get_peer_transport():
            transport.resume_reading()

    def connection_lost(self, error: Exception | None) -> None:
        if transport := self._get_peer_transport():
            transport.close()
        self.peer = self.transport = None
        self.is_closed.set()

    def _get_peer_transport(self) -> asyncio.Transport | None:
        transport = self.peer and self.peer.transport
        return transport if transport and not transport.is_closing() else None


async def _forward_connection(
    context: ssl.SSLContext, encrypted: socket.socket, plain: socket.socket
) -> None:
    loop, node, client = asyncio.get_running_loop(), _Forwarder(), _Forwarder()
    node.peer, client.peer = client, node
    transport, _ = await loop.connect_accepted_socket(lambda: node, plain)

    async def perform_handshake() -> None:
        try:
            await loop.connect_accepted_socket(lambda: client, encrypted, ssl=context)
        except OSError:
            transport.close()

    handshake = asyncio.create_task(perform_handshake())
    await node.is_closed.wait()
    handshake.cancel()  # the node may evict a connection at any time


def _log_unexpected_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if "transport" not in context:  # any client can make its own connection fail
        loop.default_exception_handler(context)


async def _serve_channel(channel: socket.socket, certificate_file: str, key_file: str) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # no client resumes a session
    context.load_cert_chain(certificate_file, key_file)
    loop, tasks = asyncio.get_running_loop(), set[asyncio.Task[None]]()

    def receive_connections() -> None:
        with contextlib.suppress(BlockingIOError):
            while (message := socket.recv_fds(channel, 1, 2))[0]:
                sockets = [socket.socket(fileno=descriptor) for descriptor in message[1]]
                if len(sockets) == 2:  # fewer at the limit of open files
                    tasks.add(task := loop.create_task(_forward_connection(context, *sockets)))
                    task.add_done_callback(tasks.discard)
            os._exit(0)

    channel.setblocking(False)
    loop.set_exception_handler(_log_unexpected_error)
    loop.add_reader(channel, receive_connections)
    await asyncio.Event().wait()


if __name__ == "__main__":
    uvloop.run(_serve_channel(socket.socket(fileno=sys.stdin.fileno()), *sys.argv[1:]))
