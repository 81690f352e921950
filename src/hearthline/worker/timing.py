"""How a worker divides the commit window between training, its update file and the commit."""

import statistics
import time
from collections import deque
from collections.abc import Callable

from hearthline.client.timing import DEFAULT_PARAMETERS

# Building the update file takes about one more pass over the trained rows. A lower measured ratio
# means slow steps, as in a first round or under passing load, and does not predict the next round.
_MIN_FILE_TIME_RATIO = 1.0
_SAFETY_FACTOR = 1.2  # a late commit loses the whole round
_RECENT_ROUND_COUNT = 3


def compute_commit_margin_s(commit_window_ms: int) -> float:
    """Return the time reserved to commit: a default `failover_ms` or more, up to 1/4 window."""
    window_s = commit_window_ms / 1000
    return min(window_s / 4, max(DEFAULT_PARAMETERS.failover_ms / 1000, 2 + window_s / 50))


class StepTimer:
    """Decides from the longest step so far whether another one ends before `stop_time_s`."""

    def __init__(self, stop_time_s: float, clock: Callable[[], float] = time.monotonic) -> None:
        self._stop_time_s = stop_time_s
        self._clock = clock
        self._step_start_s = clock()
        self._longest_step_s = 0.0

    def finish_step(self) -> bool:
        """Record the end of a step and return whether there is time for another."""
        now_s = self._clock()
        self._longest_step_s = max(self._longest_step_s, now_s - self._step_start_s)
        self._step_start_s = now_s
        return now_s + self._longest_step_s < self._stop_time_s


class TimeBudget:
    """Reserves time for the update file in proportion to the time of the training steps."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._position_share = 1.0
        self._extra_pass_count = 0
        self._measured_ratios = deque[float](maxlen=_RECENT_ROUND_COUNT)
        self._steps_start_s = clock()

    def expect_shorter_steps(self, position_share: float) -> None:
        """Allow for steps that compute only `position_share` of the file's token positions."""
        self._position_share = position_share

    def expect_second_training(self) -> None:
        """Allow for a machine that repeats the training before it builds the file."""
        self._extra_pass_count = 1

    def estimate_work_s(self, setup_s: float, steps_s: float) -> float:
        """Return the time to reserve for the setup, steps that take `steps_s`, and their file."""
        return _SAFETY_FACTOR * setup_s + steps_s / self._compute_training_share()

    def start_round(self, time_left_s: float) -> float:
        """Return when training must stop if the commit is due in `time_left_s`."""
        self._steps_start_s = self._clock()
        return self._steps_start_s + time_left_s * self._compute_training_share()

    def start_steps(self, stop_time_s: float) -> StepTimer:
        """Return the timer of the steps that start now. The setup until now needs no file time."""
        previous_s, self._steps_start_s = self._steps_start_s, self._clock()
        delay_s = (self._steps_start_s - previous_s) * (1 - self._compute_training_share())
        return StepTimer(stop_time_s + delay_s, self._clock)

    def finish_file(self, file_start_s: float) -> None:
        """Plan the next round with the time of the file that was started at `file_start_s`."""
        ratio = (self._clock() - file_start_s) / max(1e-3, file_start_s - self._steps_start_s)
        self._measured_ratios.append(ratio)

    def _compute_training_share(self) -> float:
        """A higher ratio applies at once, and a lower one only once it has repeated."""
        ratio = _MIN_FILE_TIME_RATIO / self._position_share + self._extra_pass_count
        if ratios := self._measured_ratios:
            ratio = max(ratio, ratios[-1], statistics.median_high(ratios))
        return 1 / (1 + _SAFETY_FACTOR * ratio)
