"""Keeps inbound connections from exhausting the file descriptors of the process."""

import asyncio
import contextlib
import hmac
import math
import os
import resource
import socket
import sys
import time
from collections import OrderedDict
from collections.abc import Iterator
from enum import IntEnum

from hearthline.service.socket_times import TimedSocket

HIGH_WATER_FRACTION = 0.6  # of RLIMIT_NOFILE
ACCEPT_LIMIT_FRACTION = 0.9  # the remainder is reserved for files and outbound connections
RESERVED_FRACTION = 0.15  # per priority; a new connection is idle until its request is parsed
SEND_TIMEOUT_MS = 60_000  # aiohttp itself waits forever for a client that has stopped reading
LISTEN_BACKLOG = 8192
MAX_BACKLOG_DELAY_S = 0.25  # below the clients' hedge delay
ACCEPTS_PER_ITERATION = 32  # of the event loop, so that a burst cannot stall open connections

_DESCRIPTORS_PER_EVICTION = 128  # a low limit evicts fewer connections per iteration


class Priority(IntEnum):
    """At the accept limit, connections of a lower priority are evicted first."""

    IDLE = 0  # without a request in progress
    PUBLIC = 1
    ROUND = 2  # the round's result or its latency depends on the request
    OPERATOR = 3  # has shown the operator token; the only priority that outlasts its request


class Connection(TimedSocket):
    """An accepted socket that can be evicted."""

    priority: Priority | None = None  # None once it is evicted or closed

    def set_priority(self, priority: Priority) -> None:
        """Make this the newest connection of `priority`, or of `OPERATOR` if it has that."""
        if (previous := self.priority) is not None:
            del _queues[previous][self]
            self.priority = previous if previous is Priority.OPERATOR else priority
            _queues[self.priority][self] = None

    def finish_request(self) -> None:
        """Note that no request is in progress."""
        self.blocked_since_s = None
        self.set_priority(Priority.IDLE)

    def evict(self) -> None:
        """End both directions. The transport then closes the descriptor, which it owns."""
        self._leave_queue()
        with contextlib.suppress(OSError):
            self.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        """Unregister and close the socket."""
        self._unregister()
        super().close()

    def detach(self) -> int:
        """Unregister the socket. uvloop calls this after it has closed the descriptor itself."""
        self._unregister()
        return super().detach()

    def _unregister(self) -> None:
        self._leave_queue()
        _connections.pop(self.fileno(), None)

    def _leave_queue(self) -> None:
        if self.priority is not None:
            del _queues[self.priority][self]
            self.priority = None


_connections: dict[int, Connection] = {}  # by descriptor, of all listeners in this process
_queues: list[OrderedDict[Connection, None]] = [OrderedDict() for _ in Priority]  # oldest first


def find_connection(transport: asyncio.BaseTransport | None) -> Connection | None:
    """Return the connection of `transport`, unless it is closed."""
    transport_socket = transport and transport.get_extra_info("socket")
    return _connections.get(transport_socket.fileno()) if transport_socket else None


def get_open_file_limit() -> int:
    """Return the soft `RLIMIT_NOFILE`."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def is_above_high_water_mark() -> bool:
    """Return whether connections that are not idle exceed `HIGH_WATER_FRACTION` of the limit."""
    busy_count = len(_connections) - len(_queues[Priority.IDLE])
    return busy_count > HIGH_WATER_FRACTION * get_open_file_limit()


def _evict_connections(limit: int) -> bool:
    """Evict the oldest of the lowest priority that exceeds its reserve; return whether one does."""
    queue = next((queue for queue in _queues if len(queue) > RESERVED_FRACTION * limit), None)
    if queue is None:
        return False
    for _ in range(min(ACCEPTS_PER_ITERATION, 1 + limit // _DESCRIPTORS_PER_EVICTION)):
        next(iter(queue)).evict()
    return True


class Acceptor:
    """Accepts the connections of the non-blocking `listener`.

    With `priority_token`, it closes a backlog that has not been empty for `MAX_BACKLOG_DELAY_S` at
    the accept limit, except for plain HTTP requests with that token. Long polls then back off, and
    the operator's nodes do not wait behind them.
    """

    def __init__(self, listener: socket.socket, priority_token: str | None) -> None:
        self._listener = listener
        self._token = (priority_token or "").encode()
        self._backlog_start_s = math.inf

    def accept_connections(self) -> Iterator[socket.socket]:
        """Yield the connections that may be accepted in this iteration."""
        limit, now_s = get_open_file_limit(), time.monotonic()
        self._backlog_start_s = min(self._backlog_start_s, now_s)
        try:
            for _ in range(ACCEPTS_PER_ITERATION):
                if not _has_free_descriptor(self._listener, limit):
                    break
                yield _register_connection(self._listener.accept()[0])
            else:
                return
            # After an eviction, the backlog waits until the transports have closed the descriptors.
            is_overloaded = self._token and now_s - self._backlog_start_s >= MAX_BACKLOG_DELAY_S
            if not _evict_connections(limit) or is_overloaded:
                self._backlog_start_s = math.inf
                for _ in range(LISTEN_BACKLOG):
                    with self._listener.accept()[0] as accepted:
                        if self._token and _has_token(accepted, self._token):
                            yield _register_connection(accepted)
        except OSError:  # the backlog is empty, or the next iteration tries again
            self._backlog_start_s = math.inf


def _has_token(accepted: socket.socket, token: bytes) -> bool:
    try:
        head = accepted.recv(1024, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return False
    return hmac.compare_digest(head.partition(b"Bearer ")[2][: len(token)], token)


def _has_free_descriptor(listener: socket.socket, limit: int) -> bool:
    """POSIX allocates the lowest free descriptor, so every lower one is in use."""
    try:
        os.close(descriptor := os.dup(listener.fileno()))
    except OSError:
        return False
    return descriptor < ACCEPT_LIMIT_FRACTION * limit


def _register_connection(accepted: socket.socket) -> socket.socket:
    connection = Connection(accepted.family, accepted.type, accepted.proto, accepted.detach())
    if sys.platform == "linux":
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SEND_TIMEOUT_MS)
    connection.priority = Priority.IDLE
    _connections[connection.fileno()] = connection
    _queues[Priority.IDLE][connection] = None
    return connection
