"""The minimum time that honest members get, from each one's backlog and the pool's progress."""

import heapq
import math
from collections.abc import Collection, Iterable

from hearthline.protocol.records import RoundOpening

MAX_GRACE_PERIOD_COUNT = 3  # silent colluders can add that many to a round


class Backlog:
    """Simulates each validator's downloads and model passes from the logged assignments.

    No report affects it, and reveals timed to overload one validator lengthen its grace period.
    """

    def __init__(self, validator_count: int) -> None:
        self.start_ms: int | None = None  # of the first model pass
        self.end_ms = [0] * validator_count
        self._download_end_ms = [0] * validator_count
        self.total_compute_ms = [0] * validator_count
        self._total_work_ms = 0
        # By validator, sorted: the precomputations that a reveal overtook.
        self.skipped_positions: list[list[int]] = [[] for _ in range(validator_count)]

    @property
    def mean_work_ms(self) -> int:
        """The time of one validator's downloads and model passes so far."""
        return self._total_work_ms // len(self.end_ms)

    def add_work(
        self, validators: Collection[int], clock_ms: int, transfer_ms: int, compute_ms: int
    ) -> None:
        """Queue a download at `clock_ms` for each of `validators`, and a model pass after it."""
        download_ends_ms, ends_ms = self._download_end_ms, self.end_ms
        self._total_work_ms += len(validators) * (transfer_ms + compute_ms)
        for validator in validators:  # in this loop, `max` would double the time
            start_ms, end_ms = download_ends_ms[validator], ends_ms[validator]
            ready_ms = (start_ms if start_ms > clock_ms else clock_ms) + transfer_ms
            download_ends_ms[validator] = ready_ms
            ends_ms[validator] = (end_ms if end_ms > ready_ms else ready_ms) + compute_ms
            self.total_compute_ms[validator] += compute_ms

    def delay_passes(self, start_ms: int) -> None:
        """Let no model pass start before `start_ms`."""
        self.start_ms = start_ms
        self.end_ms = [
            max(end_ms, start_ms + compute_ms)
            for end_ms, compute_ms in zip(self.end_ms, self.total_compute_ms, strict=True)
        ]


class Progress:
    """Derives the time by which nearly every working member has reported on one wave.

    `end_ms` stays None until a majority of the assignments is answered, so colluders alone never
    start a grace period.
    """

    def __init__(self, opening: RoundOpening) -> None:
        self.start_ms: int | None = None  # when the wave closed
        self.end_ms: int | None = None
        self.late_ms: int | None = None  # from when a leaf without a quorum should get backups
        self.report_ms = 0  # of the latest report
        self.work_ms = 0  # of one validator in this wave and the earlier ones
        self.active_ms = 0  # from the start to the latest report, without outages
        self.assignment_count = 0
        self.report_count = 0
        self._opening = opening
        jury_size = min(len(opening.validators), opening.parameters.jury_size)
        self._min_reporter_count = jury_size // 2 + 1
        self._reporters: set[int] = set()
        self._reference: Progress | None = None
        self._max_silence_ms = math.inf

    @property
    def missing_reporter_count(self) -> int:
        """The distinct reporters that the wave lacks for the majority of a dispute."""
        return max(0, self._min_reporter_count - len(self._reporters))

    @property
    def joint_end_ms(self) -> float:
        """The later `end_ms` of this wave and the one that it follows in the members' backlogs."""
        ends_ms = (self.end_ms, (self._reference or self).end_ms)
        return max(math.inf if end_ms is None else end_ms for end_ms in ends_ms)

    @property
    def short_grace_start_ms(self) -> float:
        """From when a leaf with a whole committee's number of reports has a short grace period.

        Three quarters of the assignments must be answered, so that few honest members are slower.
        """
        other = self._reference or self
        if self.late_ms is None or other.late_ms is None or not other.has_three_quarters:
            return math.inf
        return max(self.late_ms, other.late_ms) + self.extra_grace_ms

    @property
    def has_three_quarters(self) -> bool:
        """Whether three quarters of the assignments are answered."""
        return 4 * self.report_count >= 3 * self.assignment_count

    @property
    def extra_grace_ms(self) -> int:
        """The further grace of a wave with so few reporters that they may all collude."""
        if not self.missing_reporter_count:
            return 0
        timeout_ms, other = self._opening.parameters.task_timeout_ms, self._reference
        if other is None or other.start_ms is None or other.end_ms is None:
            return timeout_ms
        return min(timeout_ms, other.end_ms - other.start_ms + other.extra_grace_ms)

    def compute_grace_end_ms(self, due_times_ms: Iterable[int]) -> float:
        """Return when a leaf stops waiting for assignees whose work is due at `due_times_ms`.

        Each gets one `grace_ms` after the wave's end. After its due time, it gets one for itself
        and each that is due no earlier, up to MAX_GRACE_PERIOD_COUNT.
        With a reference, `extra_grace_ms` stands for the pace of honest reporters, so it is not
        added to the wave's own. Colluders, who can report at once, gain no time by that.
        """
        grace_ms = self._opening.parameters.grace_ms
        latest_ms = heapq.nlargest(MAX_GRACE_PERIOD_COUNT, due_times_ms)
        end_ms = max(due_ms + count * grace_ms for count, due_ms in enumerate(latest_ms, 1))
        if self._reference is None:
            return max(self.joint_end_ms + grace_ms, end_ms) + self.extra_grace_ms
        return max(self.joint_end_ms + grace_ms, end_ms + self.extra_grace_ms)

    def start_wave(self, clock_ms: int, work_ms: int, reference: "Progress | None") -> None:
        """Expect reports from `clock_ms` on. `reference` is the wave that its updates missed.

        A silence beyond `work_ms`, a validator's whole work, and a task timeout is an outage.
        """
        self.start_ms = self.report_ms = clock_ms
        self.work_ms, self._reference = work_ms, reference
        self._max_silence_ms = work_ms + self._opening.parameters.task_timeout_ms

    def add_report(self, validator: int, clock_ms: int) -> None:
        """Count one assignment of `validator`, which reported or was suspended at `clock_ms`."""
        self.report_count += 1
        self._reporters.add(validator)
        self._add_active_time(clock_ms)
        if 2 * self.report_count > self.assignment_count:
            self.record_majority(clock_ms)
        if self.late_ms is not None and self.has_three_quarters:
            self.late_ms = min(self.late_ms, clock_ms + self.active_ms // 8)
        if self.end_ms is not None and 10 * self.report_count >= 9 * self.assignment_count:
            self.end_ms = min(self.end_ms, clock_ms + self.active_ms // 4)

    def record_majority(self, clock_ms: int) -> None:
        """Give the remaining members as long again as the majority took."""
        if self.end_ms is None:
            self._add_active_time(clock_ms)
            self.end_ms = self.late_ms = clock_ms + self.active_ms

    def _add_active_time(self, clock_ms: int) -> None:
        self.active_ms += int(min(clock_ms - self.report_ms, self._max_silence_ms))
        self.report_ms = clock_ms
