"""Keeps inbound connections from exhausting the file descriptors of the process."""

import asyncio
import contextlib
import os
import socket
import sys
from collections import OrderedDict
from collections.abc import Iterator
from enum import IntEnum

from hearthline.timing import SILENCE_TIMEOUT_S

try:
    import resource
except ImportError:  # Windows
    HAS_OPEN_FILE_LIMIT = False
else:
    HAS_OPEN_FILE_LIMIT = True

ACCEPT_LIMIT_FRACTION = 0.9  # of RLIMIT_NOFILE; the rest is for files and outbound connections
INTERNAL_LIMIT_FRACTION = 0.95  # so that the internal port never waits for an eviction
RESERVED_FRACTION = 0.15  # per priority; a new connection is idle until its request is parsed
LISTEN_BACKLOG = 8192
ACCEPTS_PER_ITERATION = 32  # of the event loop, so that a burst cannot stall open connections

_MAX_OPEN_FILES = 2**16
_DESCRIPTORS_PER_EVICTION = 128  # a low limit evicts fewer connections per iteration


class Priority(IntEnum):
    """At the accept limit, connections of a lower priority are evicted first."""

    IDLE = 0  # without a request in progress
    PUBLIC = 1
    ROUND = 2  # the round's result or its latency depends on the request
    VALIDATOR = 3  # a staked key has signed the request
    OPERATOR = 4  # has shown a token; the only priority that outlasts its request


class AcceptedSocket(socket.socket):
    """An accepted socket that can be evicted."""

    priority: Priority | None = None  # None once it is evicted or closed
    min_priority = Priority.IDLE
    is_new = True  # until its first request has ended

    def set_priority(self, priority: Priority) -> None:
        """Make this the newest connection of `priority`, or of `OPERATOR` if it has that."""
        if (previous := self.priority) is not None:
            del _queues[previous][self]
            is_pinned = previous is Priority.OPERATOR
            self.priority = previous if is_pinned else max(priority, self.min_priority)
            _queues[self.priority][self] = None

    def finish_request(self) -> None:
        """Note that no request is in progress."""
        self.is_new = False
        self.set_priority(Priority.IDLE)

    def evict_connection(self) -> None:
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


_connections: dict[int, AcceptedSocket] = {}  # by descriptor, of all listeners in this process
_queues: list[OrderedDict[AcceptedSocket, None]] = [OrderedDict() for _ in Priority]  # oldest first
_accepted_count = 0


async def wait_for_accept_queues() -> None:
    """Wait until this process has accepted the connections that are in its backlogs now."""
    limit = _accepted_count + LISTEN_BACKLOG
    while (count := _accepted_count) < limit:
        for _ in range(2):  # at least one of two iterations polls the listeners
            await asyncio.sleep(0)
        if _accepted_count - count < ACCEPTS_PER_ITERATION:
            return


def find_connection(transport: asyncio.BaseTransport | None) -> AcceptedSocket | None:
    """Return the connection of `transport`, unless it is closed."""
    transport_socket = transport and transport.get_extra_info("socket")
    return _connections.get(transport_socket.fileno()) if transport_socket else None


def get_open_file_limit() -> int:
    """Return the soft `RLIMIT_NOFILE`."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def raise_open_file_limit() -> None:
    """Every connection needs a descriptor, and the usual soft limit is 1,024."""
    if HAS_OPEN_FILE_LIMIT:
        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        limit = _MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else hard_limit
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, limit), hard_limit))


def _evict_connections(limit: int) -> bool:
    """Evict the oldest of the lowest priority that exceeds its reserve; return whether one does."""
    queue = next((queue for queue in _queues if len(queue) > RESERVED_FRACTION * limit), None)
    if queue is None:
        return False
    for _ in range(min(ACCEPTS_PER_ITERATION, 1 + limit // _DESCRIPTORS_PER_EVICTION)):
        next(iter(queue)).evict_connection()
    return True


def accept_connections(listener: socket.socket, min_priority: Priority) -> Iterator[socket.socket]:
    """Yield the connections that the non-blocking `listener` may accept in this iteration."""
    limit = get_open_file_limit()
    is_public = min_priority is Priority.IDLE
    accept_limit = int(limit * (ACCEPT_LIMIT_FRACTION if is_public else INTERNAL_LIMIT_FRACTION))
    with contextlib.suppress(OSError):  # the backlog is empty, or the next iteration tries again
        for _ in range(ACCEPTS_PER_ITERATION):
            if _has_free_descriptor(listener, accept_limit):
                yield _register_connection(listener.accept()[0], min_priority)
            elif _evict_connections(limit):
                return  # the backlog waits until the transports have closed the descriptors
            else:
                listener.accept()[0].close()


def _has_free_descriptor(listener: socket.socket, limit: int) -> bool:
    """POSIX allocates the lowest free descriptor, so every lower one is in use."""
    try:
        os.close(descriptor := os.dup(listener.fileno()))
    except OSError:
        return False
    return descriptor < limit


def _register_connection(accepted: socket.socket, priority: Priority) -> socket.socket:
    global _accepted_count
    _accepted_count += 1
    if sys.platform == "linux":  # aiohttp itself waits forever for a client that stops reading
        timeout_ms = round(1000 * SILENCE_TIMEOUT_S)
        accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
    connection = AcceptedSocket(accepted.family, accepted.type, accepted.proto, accepted.detach())
    connection.priority = connection.min_priority = priority
    _connections[connection.fileno()] = connection
    _queues[priority][connection] = None
    return connection
