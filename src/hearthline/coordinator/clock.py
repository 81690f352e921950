"""A coordinator's view of the pool time, which the timestamps of log batches define."""

import math
import time
from collections import deque

from hearthline.timing import LOG_CYCLE_S, LOG_TIMEOUT_S, REQUEST_TIMEOUT_S

SLEW_RATE = 0.05  # share of real time by which a clock that is ahead of the writer's slows down
MAX_SLEW_MS = 100  # per batch, since the first one after a pause is as old as the pause
MAX_APPENDS_IN_FLIGHT = 8  # of one writer


class PoolClock:
    """Monotonic time plus an offset that follows the clock of whichever coordinator appends."""

    def __init__(self) -> None:
        # Cleared after an outage: the next writer may have resumed the pool time later than this
        # coordinator did, so its clock may be far behind.
        self.is_synchronized = False
        self._observed_ms = time.monotonic() * 1000
        self._offset_ms = -self._observed_ms
        self._storage_offset_ms = -math.inf
        self._own_timestamps_ms: deque[int] = deque(maxlen=MAX_APPENDS_IN_FLIGHT)
        self._barrier_index, self._barrier_ms = 0, self._observed_ms  # after the latest outage

    def get_time_ms(self) -> int:
        """Return the pool time."""
        return int(time.monotonic() * 1000 + self._offset_ms)

    def create_timestamp(self) -> int:
        """Return the pool time for a batch that this coordinator appends.

        It follows the storage nodes only just after an outage, since one's clock may be faulty.
        """
        is_resuming = time.monotonic() < self._barrier_ms / 1000 + REQUEST_TIMEOUT_S
        if is_resuming and self._storage_offset_ms > self._offset_ms + 1000 * LOG_CYCLE_S:
            self._offset_ms = self._storage_offset_ms
        self._storage_offset_ms = -math.inf
        self._own_timestamps_ms.append(self.get_time_ms())
        return self._own_timestamps_ms[-1]

    def record_outage(self, barrier_index: int, barrier_time: float) -> None:
        """Note that a barrier, started at `barrier_time`, ended an outage at `barrier_index`."""
        self._barrier_index, self._barrier_ms = barrier_index, barrier_time * 1000
        self.is_synchronized, self._storage_offset_ms = False, -math.inf

    def observe_storage_time(self, time_ms: int) -> None:
        """Note a storage node's clock, which has run on even if all coordinators were down."""
        self._storage_offset_ms = max(self._storage_offset_ms, time_ms - time.monotonic() * 1000)

    def compute_max_age_ms(self, applied_index: int) -> float:
        """Return the greatest possible age of a batch whose writer had applied `applied_index`."""
        is_later = applied_index > self._barrier_index
        return time.monotonic() * 1000 - self._barrier_ms if is_later else math.inf

    def observe_timestamp(self, time_ms: int, max_age_ms: float = 0) -> None:
        """Adjust to an applied batch, so that the clock is neither behind it nor drifts ahead.

        After an outage, the clock steps back, but not by the time for which the batch was delayed.
        """
        now_ms = time.monotonic() * 1000
        offset_ms = self._offset_ms
        if time_ms in self._own_timestamps_ms:
            self.is_synchronized = True
        elif self.is_synchronized:
            offset_ms -= min(MAX_SLEW_MS, SLEW_RATE * (now_ms - self._observed_ms))
        else:
            age_ms = max_age_ms if max_age_ms > 1000 * LOG_TIMEOUT_S else 0
            offset_ms = min(offset_ms, time_ms + age_ms - now_ms)
            self.is_synchronized = math.isfinite(age_ms)
        self._offset_ms, self._observed_ms = max(offset_ms, time_ms - now_ms), now_ms
