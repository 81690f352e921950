"""A coordinator's view of the pool time, which the timestamps of log batches define."""

import time
from collections import deque

SLEW_RATE = 0.05  # share of real time by which a clock that is ahead of the writer's slows down
MAX_APPENDS_IN_FLIGHT = 4  # of one writer


class PoolClock:
    """Monotonic time plus an offset that follows the clock of whichever coordinator appends."""

    def __init__(self) -> None:
        # Cleared after an outage: the next writer may have resumed the pool time later than this
        # coordinator did, so its clock may be far behind.
        self.is_synchronized = False
        self._observed_ms = time.monotonic() * 1000
        self._offset_ms = -self._observed_ms
        self._own_timestamps_ms: deque[int] = deque(maxlen=MAX_APPENDS_IN_FLIGHT)

    def get_time_ms(self) -> int:
        """Return the pool time."""
        return int(time.monotonic() * 1000 + self._offset_ms)

    def create_timestamp(self) -> int:
        """Return the pool time for a batch that this coordinator appends."""
        self._own_timestamps_ms.append(self.get_time_ms())
        return self._own_timestamps_ms[-1]

    def observe_timestamp(self, time_ms: int) -> None:
        """Adjust to an applied batch, so that the clock is neither behind it nor drifts ahead."""
        now_ms = time.monotonic() * 1000
        offset_ms = self._offset_ms
        if time_ms not in self._own_timestamps_ms:
            slew_ms = SLEW_RATE * (now_ms - self._observed_ms)
            offset_ms = offset_ms - slew_ms if self.is_synchronized else time_ms - now_ms
        self._offset_ms = max(offset_ms, time_ms - now_ms)
        self._observed_ms, self.is_synchronized = now_ms, True
