"""When the last byte of a reveal arrived, independently of how busy the node is."""

import asyncio
import fcntl
import struct
import sys
import termios
import time
from collections.abc import Callable, Hashable

from aiohttp import web

from hearthline.service.connections import find_connection
from hearthline.service.socket_times import get_idle_ms

_DISPATCH_ITERATION_COUNT = 8  # of the event loop, from a new connection to its request's handler


class RequestSocket:
    """What the kernel has received of `request`, which may be more than the node has read."""

    def __init__(self, request: web.Request) -> None:
        self._request = request
        self._socket = request.get_extra_info("socket")

    def get_idle_ms(self) -> int:
        """Return the time since the latest bytes arrived, or 0 if the kernel does not tell."""
        return get_idle_ms(self._socket)

    def get_blocked_ms(self) -> int:
        """Return how long the sender has been held back before the node dispatched `request`."""
        connection = find_connection(self._request.transport)
        if connection is None or connection.blocked_since_s is None:
            return 0
        return int(1000 * (time.monotonic() - connection.blocked_since_s))

    def has_whole_body(self) -> bool:
        """Return whether no byte of the body is still in transit."""
        reader, unread_size = self._request.content, 0
        if reader.is_eof():
            return True
        # With TLS, the number of unread bytes says nothing certain about the body.
        if not self._request.secure and self._socket is not None and self._socket.fileno() >= 0:
            result = fcntl.ioctl(self._socket.fileno(), termios.FIONREAD, bytes(4))
            (unread_size,) = struct.unpack("i", result)
        return reader.total_bytes + unread_size >= (self._request.content_length or sys.maxsize)


class ArrivalClock:
    """Pool time, less the time for which the node itself kept one upload waiting.

    It is created stopped, and stops for good at the time when the last byte reached the kernel.
    """

    def __init__(self, get_pool_time_ms: Callable[[], int], connection: RequestSocket) -> None:
        self.has_arrived = False
        self._get_pool_time_ms = get_pool_time_ms
        self._connection = connection
        self._delay_ms = 0
        self._stopped_ms: int | None = max(0, get_pool_time_ms() - connection.get_blocked_ms())
        # The kernel's idle time keeps growing while an outage stops the pool time.
        self._min_last_byte_ms = max(0, self._get_last_byte_ms())

    @property
    def is_running(self) -> bool:
        """Whether the node is waiting for the sender."""
        return self._stopped_ms is None

    def read_ms(self) -> int:
        """Return the time. It steps back only with the pool time, or in `detect_arrival`."""
        if self._stopped_ms is None:
            return max(0, self._get_pool_time_ms() - self._delay_ms)
        self._stopped_ms = min(self._stopped_ms, self._get_pool_time_ms())
        return self._stopped_ms

    def start(self) -> None:
        """Run the clock, because the node is ready for more bytes."""
        if not self.has_arrived:
            self._delay_ms = max(0, self._get_pool_time_ms() - self.read_ms())
            self._stopped_ms = None

    def stop(self) -> None:
        """Stop the clock at its current time."""
        self._stopped_ms = self.read_ms()

    def detect_arrival(self) -> bool:
        """Return whether the whole body has arrived, and if so, fix the time of its last byte."""
        if not self.has_arrived and self._connection.has_whole_body():
            self.has_arrived = True
            last_byte_ms = max(self._min_last_byte_ms, self._get_last_byte_ms())
            self._stopped_ms = min(self.read_ms(), last_byte_ms)
        return self.has_arrived

    def _get_last_byte_ms(self) -> int:
        return self._get_pool_time_ms() - self._connection.get_idle_ms()


class UnloggedArrivals:
    """The clocks of all reveals that have started on this node and are not logged."""

    def __init__(self, get_pool_time_ms: Callable[[], int]) -> None:
        self._get_pool_time_ms = get_pool_time_ms
        self._clocks: dict[ArrivalClock, Hashable] = {}  # with their reveals, oldest first

    def add_request(self, request: web.Request, reveal: Hashable) -> ArrivalClock:
        """Return a new clock for the body of `request`, which belongs to `reveal`."""
        clock = ArrivalClock(self._get_pool_time_ms, RequestSocket(request))

        def process_end_of_body() -> None:
            clock.detect_arrival()

        request.content.on_eof(process_end_of_body)
        self._clocks[clock] = reveal
        return clock

    def remove_clock(self, clock: ArrivalClock) -> None:
        """Note that the reveal of `clock` is logged or has failed."""
        del self._clocks[clock]

    def has_earlier_arrival(self, clock: ArrivalClock) -> bool:
        """Return whether another request for the reveal of `clock` delivered its body first."""
        own_reveal = self._clocks[clock]
        return any(
            other.detect_arrival()
            and (not clock.detect_arrival() or other.read_ms() < clock.read_ms())
            for other, reveal in self._clocks.items()
            if reveal == own_reveal and other is not clock
        )

    def has_timely_reveal(self, deadline_ms: int) -> bool:
        """Return whether a known reveal has arrived, or still can arrive, by `deadline_ms`."""
        return any(clock.read_ms() <= deadline_ms for clock in self._clocks)

    def has_upload_due(self, start_ms: int, end_ms: int) -> bool:
        """Return whether a body is being read whose clock is between `start_ms` and `end_ms`."""
        return any(
            clock.is_running and start_ms <= clock.read_ms() <= end_ms for clock in self._clocks
        )

    async def compute_drained_ms(self, deadline_ms: int) -> int:
        """Return a time before every unlogged arrival.

        Past `deadline_ms`, that includes the requests and bytes that wait in the kernel's queues.
        """
        now_ms = self._get_pool_time_ms()
        if now_ms > deadline_ms and not self.has_timely_reveal(deadline_ms):
            for _ in range(_DISPATCH_ITERATION_COUNT):
                await asyncio.sleep(0)
            for clock in self._clocks:
                clock.detect_arrival()
        return min([now_ms, *(clock.read_ms() for clock in self._clocks)])
