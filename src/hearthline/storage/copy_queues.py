"""The copies of reveals that wait for each peer, and what their ages say about both nodes."""

import asyncio
import contextlib
import math
import statistics
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Hashable, Iterable, Iterator

from hearthline.client.failover import NodeRequest
from hearthline.timing import POLL_INTERVAL_S, STALL_TIMEOUT_S

MAX_CONCURRENT_COPIES = 10  # to one peer; each has a warm connection
MAX_HEDGE_COUNT = 2

_HEDGE_FACTOR = 3
_LAG_FACTOR = 2  # an overload that all nodes share moves no work
_MAX_NORMAL_AGE_S = 1.0
_PEER_SAMPLE_COUNT = 4
_RATE_MEMORY_S = 3.0  # of busy time
_MAX_DRAIN_RATIO = 3  # to the age; a node that had few reveals at once understates its rate


class Backlog:
    """Unfinished operations, roughly in the order of their start."""

    def __init__(self) -> None:
        self._starts_s: dict[Hashable, float] = {}

    def __contains__(self, key: Hashable) -> bool:
        return key in self._starts_s

    @property
    def age_s(self) -> float:
        """The time since the oldest operation started; 0 without any."""
        now_s = time.monotonic()
        return now_s - next(iter(self._starts_s.values()), now_s)

    @contextlib.contextmanager
    def track_operation(self, key: Hashable, age_s: float = 0.0) -> Iterator[None]:
        """Count the operation `key` until the end of the block, or until `finish_operation`."""
        self._starts_s[key] = time.monotonic() - age_s
        try:
            yield
        finally:
            self.finish_operation(key)

    def finish_operation(self, key: Hashable) -> None:
        """Stop counting the operation `key`."""
        self._starts_s.pop(key, None)


class NodeBacklog(Backlog):
    """The reveals that have reached a node, and no peer yet. It may not even have read them."""

    def __init__(self, get_read_lag_s: Callable[[], float]) -> None:
        super().__init__()
        self._get_read_lag_s = get_read_lag_s
        self.peer_ages_s = deque([0.0], _PEER_SAMPLE_COUNT)  # as the latest copies returned them
        self._finished_count = self._busy_s = self._sample_s = 0.0  # decaying sums

    @contextlib.contextmanager
    def track_operation(self, key: Hashable, age_s: float = 0.0) -> Iterator[None]:
        """Count the reveal `key` until the end of the block, or until `finish_operation`."""
        self._add_busy_time()
        with super().track_operation(key, age_s):
            yield

    def finish_operation(self, key: Hashable) -> None:
        """Stop counting the reveal `key`."""
        self._add_busy_time()
        self._finished_count += key in self
        super().finish_operation(key)

    def estimate_wait_s(self) -> float:
        """Return the time to drain the backlog. Ages alone grow alike on all overloaded nodes."""
        self._add_busy_time()
        drain_s = len(self._starts_s) * self._busy_s / max(1.0, self._finished_count)
        return max(age_s := self.age_s, min(drain_s, _MAX_DRAIN_RATIO * age_s))

    def _add_busy_time(self) -> None:
        previous_s, self._sample_s = self._sample_s, time.monotonic()
        if self._starts_s:
            decay = math.exp((previous_s - self._sample_s) / _RATE_MEMORY_S)
            self._busy_s = decay * self._busy_s + (1 - decay) * _RATE_MEMORY_S
            self._finished_count *= decay

    @property
    def age_s(self) -> float:
        """The time since the last byte of the oldest reveal arrived."""
        return max(super().age_s, self._get_read_lag_s())

    @property
    def is_shared(self) -> bool:
        """Whether peers lag too, so that moving a reveal would only send its bytes again."""
        return statistics.median_high(self.peer_ages_s) > _MAX_NORMAL_AGE_S


class PeerQueue:
    """Sends `slot_count` copies to one peer at once. A slow peer thus delays no other's copies."""

    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self.backlog = Backlog()  # of the copies of complete reveals, waiting or not
        self.early_tasks: set[asyncio.Task[None]] = set()  # copies that began with their upload
        self._slots = asyncio.Semaphore(slot_count)
        self._waiting_requests: set[NodeRequest] = set()
        self._progress_s = 0.0

    @property
    def admits_early_copy(self) -> bool:
        """Whether a slot is free for a copy that its worker can stall."""
        return not self._slots.locked() and len(self.early_tasks) < self.slot_count // 2

    def is_lagging(self, others: Iterable["PeerQueue"], margin_s: float) -> bool:
        """Return whether this peer is over `margin_s` further behind than one of `others`."""
        ages_s = [other.backlog.age_s for other in others if other is not self]
        return self.backlog.age_s > margin_s + _LAG_FACTOR * min(ages_s, default=0.0)

    @contextlib.asynccontextmanager
    async def acquire_slot(self, request: NodeRequest) -> AsyncIterator[None]:
        """Wait for a slot. Meanwhile, `request` stalls only if the running copies do."""
        self._waiting_requests.add(request)
        try:
            await self._slots.acquire()
        finally:
            self._waiting_requests.remove(request)
        try:
            request.record_progress()
            yield
        finally:
            self._slots.release()

    @contextlib.contextmanager
    def excuse_wait(self, request: NodeRequest) -> Iterator[None]:
        """Count the block as progress: `request` waits for this node, and not for the peer."""

        def record_progress() -> None:
            request.record_progress(STALL_TIMEOUT_S)
            self.record_progress(STALL_TIMEOUT_S)
            timers[0] = loop.call_later(STALL_TIMEOUT_S / 2, record_progress)

        loop = asyncio.get_running_loop()
        timers = [loop.call_later(STALL_TIMEOUT_S / 2, record_progress)]
        try:
            yield
        finally:
            timers[0].cancel()

    def record_progress(self, grace_s: float = 0.0) -> None:
        """Note that a running copy has advanced."""
        if (now_s := time.monotonic()) > self._progress_s + POLL_INTERVAL_S:
            self._progress_s = now_s
            for request in self._waiting_requests:
                request.record_progress(grace_s)


class HedgeTimer:
    """Marks a copy as stalled once it takes much longer than another copy of the same bytes did.

    The general rule needs recent successes for a comparison, and after the last reveal has none.
    """

    def __init__(self, min_timeout_s: float, confirm_hedge: Callable[[str], bool]) -> None:
        self._min_timeout_s = min_timeout_s
        self._confirm_hedge = confirm_hedge  # takes the name of the stalled peer
        self._starts_s: dict[NodeRequest, float] = {}
        self._fastest_s: float | None = None
        self._hedge_count = 0

    @contextlib.contextmanager
    def time_copy(self, request: NodeRequest) -> Iterator[None]:
        """Run the copy `request` in the block."""
        self._starts_s[request] = start_s = time.monotonic()
        self._start_timer(request)
        try:
            yield
        finally:
            del self._starts_s[request]
        if self._fastest_s is None:
            self._fastest_s = time.monotonic() - start_s
            for other in self._starts_s:
                self._start_timer(other)

    def _start_timer(self, request: NodeRequest) -> None:
        if self._fastest_s is not None:  # a substitute gets longer: its connection may be new
            timeout_s = (1 + self._hedge_count) * self._min_timeout_s
            end_s = self._starts_s[request] + max(timeout_s, _HEDGE_FACTOR * self._fastest_s)
            asyncio.get_running_loop().call_later(end_s - time.monotonic(), self._hedge, request)

    def _hedge(self, request: NodeRequest) -> None:
        if request not in self._starts_s or self._hedge_count >= MAX_HEDGE_COUNT:
            return
        if self._confirm_hedge(request.name):
            request.is_stalled = True
            self._hedge_count += 1
        else:  # the deadline comes closer, and a backlog may end
            asyncio.get_running_loop().call_later(self._min_timeout_s, self._hedge, request)
