"""Keeps the handshakes and connections of cancelled requests.

aiohttp closes both, so each timeout or lost hedge would cost a busy node another TLS handshake,
which causes further timeouts. See journal/retry-storm.md.
"""

import asyncio
import contextlib
import socket
import time
from collections import defaultdict
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey
from aiohttp.connector import Connection
from aiohttp.http import HttpProcessingError
from aiohttp.tracing import Trace
from yarl import URL

from hearthline.timing import ABANDON_TIMEOUT_S

MAX_DISCARDED_SIZE = 2**18  # of an unneeded response; a larger one costs more than a handshake


@dataclass(eq=False)
class _Handshake:
    """A connection that is being opened."""

    task: asyncio.Task[ResponseHandler] = field(init=False)
    start_s: float = field(default_factory=time.monotonic)
    sockets: list[socket.socket] = field(default_factory=list)  # one per address that was tried
    expiry: asyncio.TimerHandle | None = None  # set while no request waits for it

    @property
    def has_reached_peer(self) -> bool:
        """Whether the peer's kernel has accepted the TCP connection."""
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                return bool(connection.getpeername())
        return False


_keeps_connections = ContextVar("keeps_connections", default=False)
_current_handshake = ContextVar[_Handshake]("current_handshake")


@contextlib.contextmanager
def keep_connections() -> Iterator[None]:
    """Keep the connection of a request that is cancelled in the block, before its response."""
    token = _keeps_connections.set(True)
    try:
        yield
    finally:
        _keeps_connections.reset(token)


class PersistentConnector(aiohttp.TCPConnector):
    """Passes the handshake of a cancelled request on to the next request, or to the pool."""

    def __init__(self, socket_factory: aiohttp.SocketFactoryType, **options: Any) -> None:
        def create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
            connection = socket_factory(address)
            if handshake := _current_handshake.get(None):
                handshake.sockets.append(connection)
            return connection

        super().__init__(socket_factory=create_socket, **options)
        self._handshakes: dict[ConnectionKey, list[_Handshake]] = defaultdict(list)
        self._discarding_tasks: set[asyncio.Task[None]] = set()

    def is_waiting_for_tls(self, url: str) -> bool:
        """Return whether the host of `url` has accepted a direct connection, and owes its TLS."""
        origin = URL(url)
        return any(
            handshake.has_reached_peer
            for key, handshakes in self._handshakes.items()
            if (key.host, key.port, key.proxy) == (origin.raw_host, origin.port, None)
            for handshake in handshakes
        )

    def discard_response(self, connection: Connection) -> None:
        """Return `connection` to the pool after a small response, or else close it."""

        async def read_response() -> None:
            assert connection.protocol is not None
            with contextlib.suppress(aiohttp.ClientError, HttpProcessingError, OSError):
                async with asyncio.timeout(ABANDON_TIMEOUT_S):
                    head, body = await connection.protocol.read()
                    if int(head.headers.get("Content-Length", 2**62)) <= MAX_DISCARDED_SIZE:
                        await body.read()
                        connection.release()

        self._discarding_tasks.add(task := asyncio.create_task(read_response()))
        task.add_done_callback(self._discarding_tasks.remove)
        task.add_done_callback(lambda _: connection.close())  # no effect after a release

    async def close(self, *, abort_ssl: bool = False) -> None:
        """Close all connections, including those that no request waits for."""
        tasks: list[asyncio.Task[Any]] = [*self._discarding_tasks]
        tasks += [item.task for items in self._handshakes.values() for item in items if item.expiry]
        for task in tasks:
            task.cancel()
        await super().close(abort_ssl=abort_ssl)
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        create_connection, key = super()._create_connection, req.connection_key
        if not _keeps_connections.get():
            return await create_connection(req, traces, timeout)

        async def run_handshake(handshake: _Handshake) -> ResponseHandler:
            _current_handshake.set(handshake)
            return await create_connection(req, traces, timeout)

        items = (item for item in self._handshakes[key] if not item.task.cancelling())
        if (handshake := next((item for item in items if item.expiry), None)) and handshake.expiry:
            handshake.expiry.cancel()
            handshake.expiry = None
        else:
            self._handshakes[key].append(handshake := _Handshake())
            handshake.task = asyncio.create_task(run_handshake(handshake))
            handshake.task.add_done_callback(lambda _: self._finish_handshake(key, handshake))
        try:
            await asyncio.wait([handshake.task])
        except asyncio.CancelledError:
            self._abandon_handshake(key, handshake)
            raise
        return handshake.task.result()

    def _abandon_handshake(self, key: ConnectionKey, handshake: _Handshake) -> None:
        """Without a TCP connection it has made no progress, and a new one retransmits sooner."""
        remaining_s = handshake.start_s + ABANDON_TIMEOUT_S - time.monotonic()
        delay_s = max(0.0, remaining_s) if handshake.has_reached_peer and not self.closed else 0
        handshake.expiry = self._loop.call_later(delay_s, handshake.task.cancel)
        if handshake not in self._handshakes[key]:
            self._pool_connection(key, handshake)
        elif not delay_s:
            handshake.task.cancel()

    def _finish_handshake(self, key: ConnectionKey, handshake: _Handshake) -> None:
        self._handshakes[key].remove(handshake)
        self._pool_connection(key, handshake)

    def _pool_connection(self, key: ConnectionKey, handshake: _Handshake) -> None:
        """Pool the connection of the finished `handshake`, unless a request waits for it."""
        if handshake.expiry is None:
            return
        handshake.expiry.cancel()
        if not (handshake.task.cancelled() or handshake.task.exception()):
            if self.closed:
                handshake.task.result().close()
            self._release(key, handshake.task.result())


class PersistentResponse(aiohttp.ClientResponse):
    """Leaves the connection to its connector if the request is cancelled after its last byte."""

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        """Wait for the head of the response."""
        try:
            return await super().start(connection)
        except (asyncio.CancelledError, TimeoutError):
            connector, protocol = connection._connector, connection.protocol
            if (
                _keeps_connections.get()
                and isinstance(connector, PersistentConnector)
                and self._writer is None
                and protocol is not None
                and protocol.transport is not None
                and not protocol.transport.get_write_buffer_size()
            ):
                connection._protocol = None  # aiohttp closes `connection` next
                key, loop = connection._key, asyncio.get_running_loop()
                connector.discard_response(Connection(connector, key, protocol, loop))
            raise
