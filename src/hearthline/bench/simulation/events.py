"""Simulated time, and the model thread of a simulated validator."""

import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field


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


@dataclass(eq=False)
class ModelPass:
    """Tokens to run through the model. A pass that has waiters, all obsolete, is skipped."""

    token_count: int
    is_done: bool = False
    # (whether the waiter is obsolete, its callback)
    waiters: list[tuple[Callable[[], bool], Callable[[], None]]] = field(default_factory=list)


class ModelThread:
    """Runs one pass at a time, in the order of submission, with urgent passes first."""

    def __init__(self, events: EventQueue, ms_per_token: float) -> None:
        self.token_count = 0
        self._events = events
        self._ms_per_token = ms_per_token
        self._passes: list[tuple[bool, int, ModelPass]] = []
        self._sequence = itertools.count()
        self._is_busy = False

    def submit_pass(self, model_pass: ModelPass, *, is_urgent: bool = False) -> None:
        """Queue `model_pass`. It runs once, however often it is queued."""
        heapq.heappush(self._passes, (not is_urgent, next(self._sequence), model_pass))
        self._start_next_pass()

    def _start_next_pass(self) -> None:
        while self._passes and not self._is_busy:
            model_pass = heapq.heappop(self._passes)[2]
            waiters = model_pass.waiters
            if not model_pass.is_done and not (waiters and all(check() for check, _ in waiters)):
                self._run_pass(model_pass)

    def _run_pass(self, model_pass: ModelPass) -> None:
        def finish_pass() -> None:
            model_pass.is_done, self._is_busy = True, False
            for _, callback in model_pass.waiters:
                callback()
            self._start_next_pass()

        self._is_busy = True
        self.token_count += model_pass.token_count
        self._events.schedule_call(model_pass.token_count * self._ms_per_token, finish_pass)
