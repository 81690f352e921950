"""Reads the bodies of reveals, and knows when their bytes arrived and when the rest will."""

import asyncio
import contextlib
import fcntl
import math
import socket
import sys
import termios
import time
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Hashable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakValueDictionary

from aiohttp import hdrs, web

from hearthline.service.admission import AdmissionQueue
from hearthline.service.connections import wait_for_accept_queues
from hearthline.service.http_protocol import BoundedHttpProtocol
from hearthline.storage import timing
from hearthline.storage.allowances import UploadKey
from hearthline.storage.bodies import read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.upload_queue import STEP_S, UploadQueue
from hearthline.timing import POLL_INTERVAL_S

_PRIORITY_TRANSFER_COUNT = 30  # copies may pause for as long as this many transfers of an update
_SLOWDOWN_BY_COPIES = 4  # a reveal shares the link with the concurrent copies of two peers
_ITERATIONS_TO_READ = 8  # of the event loop, from bytes in a new socket to their request's handler
# More than all other routes admit together, so that their floods cannot hold back a deadline.
_STAMPS_PER_ITERATION = 256
_RECEIVE_BUFFER_FACTOR = 2  # over the size of an update, for TLS and the overhead of packets
_COPY_BUFFER_S = 0.01  # of link time, for each of about 20 connections from peers
_FULL_BUFFER_SHARE = 0.25  # of `SO_RCVBUF`, half of which is for the overhead of packets
_LAST_DATA_RECV = slice(52, 56)  # of Linux's struct tcp_info
_MIN_ROUND_TRIP_US = slice(148, 152)  # likewise


class Chunk(NamedTuple):
    """A part of a body, and an upper bound of the pool time at which it arrived."""

    data: bytes
    arrival_ms: int


@dataclass(eq=False)
class _Body:
    """The body of a reveal that is being read."""

    request: web.Request
    remaining_size: int
    progress_s: float = field(default_factory=time.monotonic)
    is_awaiting_bytes: bool = True

    def is_being_read(self, since_s: float) -> bool:
        """Return whether the process has, or since `since_s` had, unprocessed bytes of it."""
        has_batch = _get_batched_size(self.request) > 0
        return has_batch or self.progress_s >= since_s or not self.is_awaiting_bytes


class Ingress:
    """A reveal is timely if the kernel had its last byte by the deadline, whenever it is read.

    Timely bytes are used first, so a late copy of them changes nothing.
    """

    def __init__(self, context: NodeContext, heartbeats: HeartbeatLogger) -> None:
        self.reveal_size = 0  # bytes read since the start
        self.admission_queues = {
            route: AdmissionQueue(_STAMPS_PER_ITERATION) for route in ("/v1/commits", "/v1/reveals")
        }
        self._context = context
        self._heartbeats = heartbeats
        heartbeats.read_until_ms = 0
        self._queue = UploadQueue()
        self._bodies: set[_Body] = set()
        self._latest_bodies: dict[Hashable, _Body] = {}  # of those, by upload
        self._upload_locks = WeakValueDictionary[Hashable, asyncio.Lock]()
        self._bytes_per_s = self._updated_s = 0.0  # a moving average of all bodies
        self._clock_sample = (0, math.inf)  # a pool time, and the monotonic time of its reading
        self._read_start_s = math.inf  # since when `advance_read_time` waits

    @property
    def is_link_full(self) -> bool:
        """Whether reveals and copies fill the node's downlink."""
        return self._heartbeats.planner.allowances.is_link_full

    @property
    def priority_s(self) -> float:
        """The time to the deadline if copies may pause until then, else 0."""
        context, remaining_s = self._context, self.get_remaining_s()
        transfer_s = context.compute_transfer_s(self._context.update_size)
        limit_s = min(_PRIORITY_TRANSFER_COUNT * transfer_s, context.parameters.failover_ms / 1000)
        return remaining_s if 0 < remaining_s < limit_s else 0.0

    def get_remaining_s(self) -> float:
        """Return a lower bound of the time until the reveal deadline."""
        now_ms = self._context.coordinator.get_max_pool_time_ms()
        return 0.0 if now_ms is None else (self._context.status.reveal_deadline_ms - now_ms) / 1000

    def get_read_lag_s(self) -> float:
        """Return for how long the node has been reading bytes that had all arrived before."""
        return max(0.0, time.monotonic() - self._read_start_s)

    def needs_whole_link(self) -> bool:
        """Return whether reveals could be late unless copies pause.

        That includes one that has not begun: paused copies use the link until their socket buffers
        are full, and a connection that starts behind a queue stays slow.
        """
        if self._queue.has_waiters or not (remaining_s := self.priority_s):
            return False
        size = max(self._context.update_size, sum(body.remaining_size for body in self._bodies))
        return _SLOWDOWN_BY_COPIES * self._context.compute_transfer_s(size) > remaining_s

    def enlarge_receive_buffer(self, request: web.Request, *, is_copy: bool = False) -> None:
        """Let the kernel take a whole update on the connection of `request` before any is read.

        Otherwise a busy node holds the bytes back at their sender, and then stamps them as late.
        Linux grows the buffer to fit `SO_RCVLOWAT`, up to half the maximum of `tcp_rmem`.
        `SO_RCVBUF` would end its automatic tuning, and is limited by the much lower `rmem_max`.
        A distant copy needs the window to arrive in one round trip, but a slow link must be able
        to pause it, so `is_copy` limits the size by the link's rate.
        """
        context = self._context
        size = _RECEIVE_BUFFER_FACTOR * context.update_size
        if is_copy:
            size = min(size, round(_COPY_BUFFER_S * context.parameters.storage_bytes_per_s))
        connection = request.transport and request.transport.get_extra_info("socket")
        if sys.platform == "linux" and connection:
            with contextlib.suppress(OSError):  # the connection is closed
                for value in (min(size, 2**30), 1):
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, value)

    def record_bytes(self, size: int) -> None:
        """Note `size` bytes of a body other than a reveal's."""
        self._update_rate(size)
        self._heartbeats.planner.allowances.record_bytes(size)

    def _update_rate(self, size: int) -> None:
        self._bytes_per_s = self.get_rate() + size / timing.RATE_WINDOW_S
        self._updated_s = time.monotonic()
        self._heartbeats.planner.record_contact()

    async def wait_for_timely_bytes(self, arrival_ms: int) -> None:
        """If `arrival_ms` is late, wait for all timely bytes; their request may have no handler."""
        while (
            self._heartbeats.read_until_ms <= self._context.status.reveal_deadline_ms < arrival_ms
        ):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_earlier_bytes(self, request: web.Request, key: Hashable) -> None:
        """Wait until `request` would replace no unread bytes of the upload `key`.

        The next request waits for its body only if `read_reveal` follows without another await.
        """
        # `request` may itself be timely, so `advance_read_time` must wait for it.
        self._bodies.add(waiting_body := _Body(request, 0, is_awaiting_bytes=False))
        try:
            async with self._upload_locks.setdefault(key, asyncio.Lock()):
                if body := self._latest_bodies.get(key):
                    await self._wait_until_read([body], time.monotonic())
        finally:
            self._bodies.remove(waiting_body)

    async def read_reveal(
        self, request: web.Request, key: UploadKey, size: int, offset: int = 0
    ) -> AsyncGenerator[Chunk, None]:
        """Yield the `size` bytes of a body of the upload `key`, which start at `offset`."""
        self._bodies.add(body := _Body(request, size))
        self._latest_bodies[key], allowances = body, self._heartbeats.planner.allowances
        allowances.cancel_wait(key)  # that of a request which this one replaces
        try:
            async with self._admit_body(request, key):
                async for chunk in read_chunks(request, size):
                    if self._latest_bodies.get(key) is not body:
                        return
                    self._update_rate(len(chunk))
                    self.reveal_size += len(chunk)
                    body.remaining_size -= len(chunk)
                    self._heartbeats.record_worker_contact(key[1])
                    arrival_ms = self.get_arrival_ms(request)
                    was_blocked = is_buffer_full(request, len(chunk))
                    offset += len(chunk)
                    allowances.record_progress(key, offset, arrival_ms, was_blocked)
                    allowances.start_wait(key, arrival_ms)
                    await self.wait_for_timely_bytes(arrival_ms)
                    body.is_awaiting_bytes = False
                    yield Chunk(chunk, arrival_ms)
                    body.is_awaiting_bytes, body.progress_s = True, time.monotonic()
                    if not (body.remaining_size and is_buffer_full(request)):
                        allowances.cancel_wait(key)
        finally:
            self._bodies.remove(body)
            if self._latest_bodies.get(key) is body:
                del self._latest_bodies[key]
                allowances.cancel_wait(key)

    @contextlib.asynccontextmanager
    async def _admit_body(self, request: web.Request, key: UploadKey) -> AsyncIterator[None]:
        """A sender of `Expect: 100-continue` waits for its turn, and its clock stops meanwhile."""
        allowances = self._heartbeats.planner.allowances
        if not is_asking_for_turn(request):
            yield
            return
        self._update_rate(sum(len(value) for _, value in request.raw_headers))
        allowances.start_wait(key, self.get_arrival_ms(request), has_asked=True)
        async with self._queue.admit_body():
            allowances.finish_wait(key, self._heartbeats.read_clock_ms())
            if request.transport is not None:
                request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            yield

    async def adjust_queue(self) -> None:
        """Fit the number of concurrent bodies to the link, until cancelled."""
        context, link = self._context, self._heartbeats.planner.allowances.link
        while True:
            capacity = min(link.recent_capacity, context.parameters.storage_bytes_per_s)
            is_congested = link.is_full and self._heartbeats.is_congested
            load = 1.0 if is_congested else self.get_rate() / capacity
            self._queue.adjust_limit(load, context.update_size / capacity, context.has_peer_hosts)
            await asyncio.sleep(STEP_S)

    def get_arrival_ms(self, request: web.Request) -> int:
        """Return an upper bound of the pool time at which the last byte of `request` arrived."""
        now_ms, age_s = self._heartbeats.read_clock_ms(), _get_data_age_s(request)
        # The pool time may have stood still since then, so count from an earlier reading too.
        sample_ms, sample_s = self._clock_sample
        elapsed_s = max(0.0, time.monotonic() - age_s - sample_s)
        return min(now_ms, math.ceil(max(now_ms - 1000 * age_s, sample_ms + 1000 * elapsed_s)))

    @contextlib.contextmanager
    def stamp_request(self, request: web.Request) -> Iterator[int]:
        """Yield the arrival of the complete commit, and close no later deadline meanwhile."""
        arrivals_ms, key = self._heartbeats.planner.commit_arrivals_ms, object()
        arrivals_ms[key] = self.get_arrival_ms(request)
        try:
            yield arrivals_ms[key]
        finally:
            del arrivals_ms[key]

    async def advance_read_time(self) -> None:
        """Tell the heartbeats until when all bytes that arrived are read, until cancelled."""
        context, heartbeats = self._context, self._heartbeats
        while True:
            delay_s = timing.RATE_WINDOW_S
            if (time_ms := context.coordinator.get_max_pool_time_ms()) is not None:
                time_s = self._read_start_s = time.monotonic()
                await wait_for_accept_queues()
                await _wait_for_handlers()
                for queue in self.admission_queues.values():  # each admits in the order of arrival
                    await queue.wait_for_admission()
                await self._wait_until_read(self._bodies, time_s)
                if (remaining_ms := heartbeats.deadline_ms - time_ms) >= 0:
                    delay_s = min(delay_s, time_s + (remaining_ms + 1) / 1000 - time.monotonic())
                heartbeats.read_until_ms, self._clock_sample = time_ms, (time_ms, time_s)
                self._read_start_s = math.inf
            await asyncio.sleep(delay_s)

    async def _wait_until_read(self, bodies: Collection[_Body], time_s: float) -> None:
        """Wait for `bodies` that are still being read, although no byte came after `time_s`."""
        while True:
            start_s = time.monotonic()
            await _wait_for_handlers()
            age_s = time.monotonic() - time_s
            if not any(
                body.is_being_read(start_s)
                and _get_data_age_s(body.request) + 2 * timing.KERNEL_TICK_MS / 1000 >= age_s
                for body in self._bodies.intersection(bodies)
            ):
                return
            await asyncio.sleep(timing.TRANSFER_POLL_S)

    def get_rate(self) -> float:
        """Return the recent bytes per second of all bodies."""
        age_s = time.monotonic() - self._updated_s
        return self._bytes_per_s * math.exp(-age_s / timing.RATE_WINDOW_S)


async def _wait_for_handlers() -> None:
    for _ in range(_ITERATIONS_TO_READ):
        await asyncio.sleep(0)


def is_buffer_full(request: web.Request, read_size: int = 0) -> bool:
    """Return whether unread bytes, with `read_size` more, hold back the sender of `request`."""
    connection = request.transport and request.transport.get_extra_info("socket")
    if connection:
        with contextlib.suppress(OSError, ValueError):  # the connection is closed
            unread_size = fcntl.ioctl(connection.fileno(), termios.FIONREAD, bytes(4))
            capacity: int = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
            size = read_size + int.from_bytes(unread_size, sys.byteorder)
            return size >= _FULL_BUFFER_SHARE * capacity
    return False


def is_asking_for_turn(request: web.Request) -> bool:
    """Return whether the sender of `request` waits for `100 Continue` before it sends the body."""
    return hdrs.EXPECT in request.headers and not request.content.total_bytes


def get_round_trip_s(request: web.Request) -> float:
    """Return the shortest round trip on the connection of `request`, or 0 if that is unknown."""
    return _read_tcp_info(request, _MIN_ROUND_TRIP_US) / 10**6


async def defer_continue(request: web.Request) -> None:
    """Handle `Expect: 100-continue` by leaving the answer to `Ingress.read_reveal`."""


def _get_batched_size(request: web.Request) -> int:
    protocol = request.protocol
    return protocol.batched_size if isinstance(protocol, BoundedHttpProtocol) else 0


def _get_data_age_s(request: web.Request) -> float:
    """Return a lower bound of the time since the connection of `request` last received data."""
    return max(0, _read_tcp_info(request, _LAST_DATA_RECV) - timing.KERNEL_TICK_MS) / 1000


def _read_tcp_info(request: web.Request, field_range: slice) -> int:
    connection = request.transport and request.transport.get_extra_info("socket")
    if sys.platform == "linux" and connection:
        with contextlib.suppress(OSError):  # the connection is closed
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field_range.stop)
            return int.from_bytes(info[field_range], sys.byteorder)
    return 0
