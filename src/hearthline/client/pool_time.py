"""A client's bounds on the pool time."""

import math
import time

from hearthline.timing import NEAR_LATENCY_MS

_MAX_DRIFT = 0.001  # between two monotonic clocks; NTP slews each by at most 0.0005


def get_monotonic_ms() -> float:
    """Return this machine's monotonic time."""
    return time.monotonic() * 1000


class PoolTimeEstimate:
    """Offsets between the monotonic clock and the pool time, from the times in responses."""

    def __init__(self) -> None:
        self._offset_ms = -math.inf
        self._upper_bound: tuple[int, float] | None = None  # a pool time at a monotonic time

    def get_time_ms(self) -> int:
        """Return an estimate that errs early; 0 before the first sample."""
        return int(max(0.0, get_monotonic_ms() + self._offset_ms))

    def get_max_time_ms(self) -> int | None:
        """Return a time that the writer's clock has not passed; None without a log timestamp."""
        bound = self._upper_bound
        return None if bound is None else _project_bound(*bound, get_monotonic_ms())

    def clear_upper_bound(self) -> None:
        """Forget the timestamps of a log that a restore has replaced."""
        self._upper_bound = None

    def observe_clock(self, time_ms: int, send_ms: float) -> None:
        """Adopt a node's clock reading `time_ms`, which it took after monotonic time `send_ms`."""
        # A previous offset within the bounds of this sample is the tighter estimate; one above
        # them has drifted or predates a restart.
        now_ms, max_offset_ms = get_monotonic_ms(), time_ms - send_ms + 1
        if self._offset_ms > max_offset_ms:
            # Not the lower bound: a delayed response would set the time back by its whole delay.
            self._offset_ms = max_offset_ms - NEAR_LATENCY_MS
        self._offset_ms = max(self._offset_ms, time_ms - now_ms)
        if (max_time_ms := self.get_max_time_ms()) is not None and max_time_ms < time_ms:
            self._upper_bound = (time_ms, now_ms)  # that node may replace the writer

    def observe_timestamp(self, time_ms: int, send_ms: float) -> None:
        """Adopt the log's timestamp `time_ms` of an entry that was first sent at `send_ms`."""
        # A long poll that spans a restart of the pool cannot show that the pool time stopped.
        self._offset_ms = min(self._offset_ms, time_ms - send_ms + 1)
        max_time_ms = self.get_max_time_ms()
        new_max_time_ms = _project_bound(time_ms, send_ms, get_monotonic_ms())
        if max_time_ms is None or not time_ms <= max_time_ms < new_max_time_ms:
            self._upper_bound = (time_ms, send_ms)


def _project_bound(time_ms: int, send_ms: float, now_ms: float) -> int:
    return time_ms + 1 + math.ceil((now_ms - send_ms) * (1 + _MAX_DRIFT))
