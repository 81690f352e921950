"""Simulated time, and the resources that a simulated validator queues for."""

import functools
import heapq
import itertools
import math
from collections.abc import Callable


class EventQueue:
    """Runs callbacks in the order of their times. Inside one, `now_ms` is its time."""

    def __init__(self) -> None:
        self.now_ms = 0.0
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = itertools.count()

    def get_next_time_ms(self) -> float:
        """Return the time of the next callback, or infinity."""
        return self._events[0][0] if self._events else math.inf

    def schedule_call(self, delay_ms: float, callback: Callable[[], None]) -> None:
        """Call `callback` at `now_ms + delay_ms`."""
        heapq.heappush(self._events, (self.now_ms + delay_ms, next(self._sequence), callback))

    def run_until(self, end_ms: float) -> None:
        """Run the callbacks that are due by `end_ms`."""
        while self.get_next_time_ms() <= end_ms:
            self.now_ms, _, callback = heapq.heappop(self._events)
            callback()
        self.now_ms = end_ms


class Resource:
    """A link or a model thread. It serves one job at a time, the lowest priority value first."""

    def __init__(self, events: EventQueue, ms_per_unit: float) -> None:
        self.unit_count = 0  # bytes or tokens so far
        self._events = events
        self._ms_per_unit = ms_per_unit
        self._jobs: list[tuple[int, int, int, Callable[[], bool], Callable[[], None]]] = []
        self._sequence = itertools.count()
        self._is_busy = False

    def submit_job(
        self, priority: int, size: int, is_needed: Callable[[], bool], finish: Callable[[], None]
    ) -> None:
        """Queue a job of `size` units, which is skipped unless `is_needed` when its turn comes."""
        if not size:
            finish()
            return
        heapq.heappush(self._jobs, (priority, next(self._sequence), size, is_needed, finish))
        self._start_next_job()

    def _start_next_job(self) -> None:
        while self._jobs and not self._is_busy:
            _, _, size, is_needed, finish = heapq.heappop(self._jobs)
            if is_needed():
                self._is_busy = True
                self.unit_count += size
                callback = functools.partial(self._finish_job, finish)
                self._events.schedule_call(size * self._ms_per_unit, callback)

    def _finish_job(self, finish: Callable[[], None]) -> None:
        finish()
        self._is_busy = False
        self._start_next_job()
