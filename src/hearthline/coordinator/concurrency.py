"""Event-loop primitives for long polls, shared work and rate limits."""

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine, Hashable
from contextlib import asynccontextmanager
from typing import Any, Generic, TypeVar

from hearthline.coordinator.timing import DISK_TIMEOUT_S, TIMER_MARGIN_S
from hearthline.protocol.errors import ErrorCode, RefusedError

T = TypeVar("T")


class Waiters:
    """Tasks that wait for a topic.

    At most `wakeups_per_iteration` of them resume per event-loop iteration, so that thousands of
    long polls cannot delay the log's own I/O.
    """

    def __init__(self, wakeups_per_iteration: int = 2**30) -> None:
        self.waiter_count = 0
        self._wakeups_per_iteration = wakeups_per_iteration
        self._futures: dict[Hashable, dict[asyncio.Future[None], None]] = {}
        self._notified: deque[asyncio.Future[None]] = deque()

    async def wait_for_topic(self, topic: Hashable, timeout_s: float | None = None) -> None:
        """Return after the next notification of `topic`, or after `timeout_s`."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        futures = self._futures.setdefault(topic, {})
        futures[future] = None
        timer = None
        if timeout_s is not None:
            timer = loop.call_later(timeout_s + TIMER_MARGIN_S, _resolve_future, future)
        self.waiter_count += 1
        try:
            await future
        finally:
            self.waiter_count -= 1
            if timer is not None:
                timer.cancel()
            del futures[future]
            if not futures and self._futures.get(topic) is futures:
                del self._futures[topic]

    def count_waiters(self, topic: Hashable) -> int:
        """Return the number of tasks that wait for `topic`."""
        return len(self._futures.get(topic, ()))

    def notify_topic(self, topic: Hashable) -> None:
        """Resume the tasks that wait for `topic`."""
        if futures := self._futures.pop(topic, None):
            is_scheduled = bool(self._notified)
            self._notified.extend(futures)
            if not is_scheduled:
                self._resume_notified()

    def notify_all(self) -> None:
        """Resume the tasks of every topic."""
        for topic in list(self._futures):
            self.notify_topic(topic)

    def _resume_notified(self) -> None:
        for _ in range(min(self._wakeups_per_iteration, len(self._notified))):
            _resolve_future(self._notified.popleft())
        if self._notified:
            asyncio.get_running_loop().call_soon(self._resume_notified)


def _resolve_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)


class WeightedSemaphore:
    """Admits callers in order while the held weight is below `capacity`.

    A caller always gets its whole weight, so the last one may exceed `capacity`.
    """

    def __init__(self, capacity: int) -> None:
        self._free_weight = capacity
        self._queue: deque[tuple[asyncio.Future[None], int]] = deque()

    @property
    def is_locked(self) -> bool:
        """Whether `hold_weight` would suspend."""
        return self._free_weight <= 0

    @asynccontextmanager
    async def hold_weight(self, weight: int) -> AsyncIterator[None]:
        """Hold `weight` for the duration of the block."""
        admission: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._queue.append((admission, weight))
        self._admit_callers()
        try:
            await admission
            yield
        finally:
            if not admission.cancelled():
                self._free_weight += weight
                self._admit_callers()

    def _admit_callers(self) -> None:
        while self._queue and not self.is_locked:
            admission, weight = self._queue.popleft()
            if not admission.cancelled():
                self._free_weight -= weight
                admission.set_result(None)


class TaskCache(Generic[T]):
    """An LRU cache in which concurrent misses share one computation. Failures are not cached."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._values: dict[Hashable, T] = {}
        self._tasks: dict[Hashable, asyncio.Task[T]] = {}

    async def get_value(self, key: Hashable, compute: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Return the cached value of `key`, calling `compute` if there is none."""
        if key in self._values:
            value = self._values.pop(key)
        else:
            if key not in self._tasks:
                self._tasks[key] = asyncio.create_task(compute())
                self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
            value = await asyncio.shield(self._tasks[key])
        self._values[key] = value
        if len(self._values) > self._capacity:
            del self._values[next(iter(self._values))]
        return value


class SharedComputation(Generic[T]):
    """Runs one computation at a time, whose result serves every call that preceded its start."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._call_count = 0
        self._result: tuple[int, T] | None = None  # with the `_call_count` at its start

    async def get_value(self, compute: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Return the result of a `compute` that has started after this call."""
        number = self._call_count = self._call_count + 1
        async with self._lock:
            if self._result is None or self._result[0] < number:
                self._result = (self._call_count, await compute())
            return self._result[1]


class StallDetector:
    """Notices blocking calls that do not return. `description` names one of them."""

    def __init__(self, description: str) -> None:
        self._description = description
        self._start_times: list[float] = []

    def run_call(self, call: Callable[[], T]) -> T:
        """Return `call()`, on any thread."""
        self._start_times.append(start_time := time.monotonic())
        try:
            return call()
        finally:
            self._start_times.remove(start_time)

    def describe_stall(self) -> str | None:
        """Return a message while a call has run for over `DISK_TIMEOUT_S`, else None."""
        if time.monotonic() - min(self._start_times, default=math.inf) > DISK_TIMEOUT_S:
            return f"{self._description} has not returned for {DISK_TIMEOUT_S:g} s"
        return None


class Pacer:
    """Spaces events so that at most `rate_per_s` happen in a second."""

    def __init__(self, rate_per_s: float) -> None:
        self._interval_s = 1 / rate_per_s
        self._next_time = -math.inf

    def reserve_delay_s(self, max_delay_s: float) -> float:
        """Return how long the caller's event must wait, up to `max_delay_s`."""
        now = time.monotonic()
        delay_s = min(max(0.0, self._next_time - now), max_delay_s)
        self._next_time = now + delay_s + self._interval_s
        return delay_s


class RateLimiter:
    """A token bucket that holds `burst_size` tokens and gains `rate_per_s` a second."""

    def __init__(self, description: str, rate_per_s: float, burst_size: int) -> None:
        self._description = description
        self._rate_per_s = rate_per_s
        self._burst_size = burst_size
        self._token_count = float(burst_size)
        self._refill_time = time.monotonic()

    def take_token(self) -> None:
        """Take one token, or refuse with `overloaded`."""
        now = time.monotonic()
        refill_count = (now - self._refill_time) * self._rate_per_s
        self._token_count = min(self._burst_size, self._token_count + refill_count)
        self._refill_time = now
        if self._token_count < 1:
            raise RefusedError(
                ErrorCode.OVERLOADED,
                f"{self._description} are limited to {self._rate_per_s:g} per second; retry later",
            )
        self._token_count -= 1
