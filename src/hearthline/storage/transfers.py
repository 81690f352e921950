"""The order in which a node's transfers get its processor and its link.

Reveals have a deadline, so they never wait. Every other transfer waits here for a slot per chunk.
Under overload, transfers therefore finish one after the other instead of all slowing down, and a
client that is slow to read delays nobody, because it asks for its next slot only afterwards.
A response never waits for another one's client: while all buffers are in use, its chunks are small.
"""

import asyncio
import contextlib
import fcntl
import heapq
import itertools
import sys
import termios
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple, TypeVar

from aiohttp import web

from hearthline.client.storage_transport import CHUNK_SIZE
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.genesis import BlobRef
from hearthline.service.http_protocol import SMALL_WRITE_SIZE
from hearthline.service.timing import BODY_TIMEOUT_S
from hearthline.storage import timing
from hearthline.storage.bodies import read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.ingress import Ingress

ChunkT = TypeVar("ChunkT", bound=Buffer)
RangeReader = Callable[[int, int], AsyncGenerator[Buffer, None]]  # takes offset and end

MAX_ACTIVE_RESPONSES = 256  # each holds a chunk in memory until its socket has taken it

_SLOTS_PER_ITERATION = 4  # of the event loop
_MAX_SKIPPED_ITERATIONS = 3  # while reveals are read; then one slot follows
_SLOT_INTERVAL_S = 0.02  # adds a slot, since a starved process has only a few iterations a second
_MAX_TIMED_SLOTS = 16
_FAIR_BYTES_PER_S = 10_000_000  # a transfer that is faster falls behind newer ones
_RELAY_TRANSFER_COUNT = 4  # for the two children of a large mean, at half of the declared rate
_PREFETCH_LINK_SHARE = 0.9  # the remainder keeps queues short for the messages that end the round


class TransferKind(Enum):
    """The value is for how many seconds newer copies may overtake the transfer."""

    COPY = 0.0  # between nodes, or a sum
    READ = 1.0
    PREFETCH = 4.0  # a worker's mean; until finality, it yields to whatever the round awaits


@dataclass(eq=False)
class PacedResponse:
    """A response whose client may stop reading at any time."""

    abort_connection: Callable[[], None]
    has_buffer: bool = False  # in its current slot, it is one of the `MAX_ACTIVE_RESPONSES`

    async def read_chunks(
        self, read_range: RangeReader, offset: int, end: int
    ) -> AsyncGenerator[Buffer, None]:
        """Yield the bytes from `offset` to `end`; without a buffer, in small chunks."""

        def record_chunk(chunk: Buffer) -> Buffer:
            nonlocal offset
            offset += len(chunk)
            return chunk

        with contextlib.suppress(StopAsyncIteration):
            while offset < end:
                had_buffer = self.has_buffer
                range_end = end if had_buffer else min(end, offset + SMALL_WRITE_SIZE)
                async with contextlib.aclosing(read_range(offset, range_end)) as chunks:
                    while offset < range_end and self.has_buffer == had_buffer:
                        yield record_chunk(await anext(chunks))  # no variable keeps it in memory


class _Slot(NamedTuple):
    """A transfer's request to move its next chunk. The least is granted first."""

    start_s: float
    number: int
    grant: asyncio.Future[None]
    response: PacedResponse | None


class TransferQueue:
    """Grants a few slots per iteration of the event loop, and fewer while reveals arrive."""

    def __init__(self, context: NodeContext, ingress: Ingress) -> None:
        self.ingress = ingress
        self._context = context
        self._slots: dict[TransferKind, list[_Slot]] = {kind: [] for kind in TransferKind}
        self._numbers = itertools.count()
        self._responses: dict[int, tuple[float, PacedResponse]] = {}  # oldest slot first
        self._link_free_s = 0.0  # when all chunks will have left at `storage_bytes_per_s`
        self._reveal_size = self._skipped_count = 0
        self._is_scheduled = False
        self._scheduled_s = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._relays: dict[asyncio.Transport | None, bool] = {}  # True until all is written
        self._relay_end: tuple[BlobRef | None, float] = (None, 0.0)  # of the wait for that mean's

    @contextlib.contextmanager
    def track_relay(self, transport: asyncio.Transport | None) -> Iterator[None]:
        """Hold prefetches back until the peer at `transport` has what the block writes.

        Its whole subtree waits for it, and among 200 prefetches it would get 1/200 of the link.
        """
        self._relays[transport] = True
        try:
            yield
        finally:
            self._relays[transport] = False
            self._remove_finished_relays()

    def read_chunks(self, request: web.Request, size: int) -> AsyncGenerator[bytes, None]:
        """Yield the `size` bytes of a body that is not a reveal."""
        return self.pace_chunks(read_chunks(request, size), size, is_outbound=False)

    async def pace_chunks(
        self,
        chunks: AsyncGenerator[ChunkT, None],
        size: int,
        kind: TransferKind = TransferKind.COPY,
        response: PacedResponse | None = None,
        is_outbound: bool = True,
    ) -> AsyncGenerator[ChunkT, None]:
        """Yield the `size` bytes of `chunks` in their slots.

        Each slot sets `response.has_buffer`.
        """
        number, start_s, granted_size = next(self._numbers), time.monotonic(), 0

        def record_chunk(chunk: ChunkT) -> ChunkT:
            nonlocal size, start_s, granted_size
            size, granted_size = size - len(chunk), granted_size - len(chunk)
            if kind is not TransferKind.PREFETCH:
                start_s = min(start_s + len(chunk) / _FAIR_BYTES_PER_S, time.monotonic())
            if is_outbound:
                self._occupy_link(len(chunk))
            else:
                self.ingress.record_bytes(len(chunk))
            return chunk

        try:
            with contextlib.suppress(StopAsyncIteration):
                while size > 0:
                    if granted_size <= 0:
                        await self._wait_for_slot(kind, start_s, number, response)
                        granted_size = CHUNK_SIZE
                    yield record_chunk(await anext(chunks))  # no variable keeps it in memory
        finally:
            self._responses.pop(number, None)
            await chunks.aclose()

    async def _wait_for_slot(
        self, kind: TransferKind, start_s: float, number: int, response: PacedResponse | None
    ) -> None:
        while kind is TransferKind.COPY and self.ingress.needs_whole_link():
            await asyncio.sleep(timing.TRANSFER_POLL_S)
        self._responses.pop(number, None)
        grant = asyncio.get_running_loop().create_future()
        heapq.heappush(self._slots[kind], _Slot(start_s, number, grant, response))
        self._schedule_grants()
        await grant

    def _occupy_link(self, size: int) -> None:
        """The link may be faster than configured, so it is never booked for long in advance."""
        now_s, transfer_s = time.monotonic(), self._context.compute_transfer_s(size)
        start_s = max(self._link_free_s, now_s - 2 * timing.TRANSFER_POLL_S)
        start_s = min(start_s, now_s + timing.RATE_WINDOW_S)
        self._link_free_s = start_s + transfer_s / _PREFETCH_LINK_SHARE

    def _schedule_grants(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled, self._scheduled_s = True, time.monotonic()
            asyncio.get_running_loop().call_soon(self._grant_slots)

    def _grant_slots(self) -> None:
        self._is_scheduled = False
        if self._timer is not None:
            self._timer.cancel()
        has_read_reveals = self.ingress.reveal_size > self._reveal_size
        self._reveal_size = self.ingress.reveal_size
        elapsed_s = time.monotonic() - self._scheduled_s
        count = min(int(elapsed_s / _SLOT_INTERVAL_S), _MAX_TIMED_SLOTS)
        if has_read_reveals and not count and self._skipped_count < _MAX_SKIPPED_ITERATIONS:
            self._skipped_count += 1
            return self._schedule_grants()
        self._skipped_count = 0
        count = max(count, has_read_reveals or _SLOTS_PER_ITERATION)
        is_limited = all(self._grant_slot() for _ in range(count))
        if not any(self._slots.values()):
            return None
        if is_limited:
            return self._schedule_grants()
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(timing.TRANSFER_POLL_S, self._schedule_grants)
        return None

    def _grant_slot(self) -> bool:
        """Grant the first slot that no limit holds back; return False if there is none."""
        for slots in self._slots.values():
            while slots and slots[0].grant.cancelled():
                heapq.heappop(slots)
        kinds = [kind for kind, slots in self._slots.items() if slots and self._may_start(kind)]
        if not kinds:
            return False
        slot = heapq.heappop(self._slots[min(kinds, key=self._compute_due_s)])
        slot.grant.set_result(None)
        if slot.response is not None:
            slot.response.has_buffer = self._acquire_buffer(slot.number, slot.response)
        return True

    def _compute_due_s(self, kind: TransferKind) -> float:
        """After finality, a mean is a read: repairs could otherwise outlast each of its polls."""
        is_read = kind is TransferKind.PREFETCH and not self._context.status.mean
        return self._slots[kind][0].start_s + (TransferKind.READ if is_read else kind).value

    def _may_start(self, kind: TransferKind) -> bool:
        if kind is not TransferKind.PREFETCH or not (mean := self._context.status.mean):
            return True
        now_s = time.monotonic()
        if mean != self._relay_end[0]:
            relay_s = estimate_relay_s(self._context, mean)
            self._relay_end = mean, now_s + timing.RELAY_PRIORITY_S + relay_s
        self._remove_finished_relays()
        is_relaying = self._relays and now_s < self._relay_end[1]
        return not (is_relaying or now_s < self._link_free_s or self._context.is_build_awaited)

    def _remove_finished_relays(self) -> None:
        for transport, is_writing in list(self._relays.items()):
            if not (is_writing or count_unacknowledged_bytes(transport)):
                del self._relays[transport]

    def _acquire_buffer(self, number: int, response: PacedResponse) -> bool:
        """Take a free buffer, or that of a response that has held it for `BODY_TIMEOUT_S`."""
        now_s = time.monotonic()
        if len(self._responses) >= MAX_ACTIVE_RESPONSES:
            oldest_number, (granted_s, oldest) = next(iter(self._responses.items()))
            if now_s - granted_s < BODY_TIMEOUT_S:
                return False
            del self._responses[oldest_number]
            oldest.abort_connection()
        self._responses[number] = (now_s, response)
        return True


def estimate_relay_s(context: NodeContext, mean: BlobRef) -> float:
    """Return the time for which relaying `mean` occupies a parent's link."""
    return _RELAY_TRANSFER_COUNT * context.compute_transfer_s(mean.size)


def count_unacknowledged_bytes(transport: asyncio.Transport | None) -> int | None:
    """Return None if `transport` is closed. A socket's buffer can hold a whole mean."""
    if transport is None or transport.is_closing():
        return None
    size = transport.get_write_buffer_size()
    with contextlib.suppress(OSError):  # only Linux has this count for sockets
        descriptor = transport.get_extra_info("socket").fileno()
        size += int.from_bytes(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    return size
