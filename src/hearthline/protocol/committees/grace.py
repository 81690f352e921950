"""The minimum time that honest members get, from each one's backlog and the pool's progress."""


class Backlog:
    """Simulates each validator's downloads and model passes from the logged assignments.

    No report affects it, and reveals timed to overload one validator lengthen its grace period.
    """

    def __init__(self, validator_count: int) -> None:
        self.end_ms = [0] * validator_count
        self._download_end_ms = [0] * validator_count
        self._total_compute_ms = [0] * validator_count

    def add_work(self, validator: int, clock_ms: int, transfer_ms: int, compute_ms: int) -> None:
        """Queue a download at `clock_ms`, and a model pass after it."""
        download_end_ms = max(self._download_end_ms[validator], clock_ms) + transfer_ms
        self._download_end_ms[validator] = download_end_ms
        self._total_compute_ms[validator] += compute_ms
        self.end_ms[validator] = max(self.end_ms[validator], download_end_ms) + compute_ms

    def delay_passes(self, start_ms: int) -> None:
        """Let no model pass start before `start_ms`."""
        self.end_ms = [
            max(end_ms, start_ms + compute_ms)
            for end_ms, compute_ms in zip(self.end_ms, self._total_compute_ms, strict=True)
        ]


class Progress:
    """Derives the time by which nearly every working member has reported on one wave.

    `end_ms` stays None until a majority of the assignments is answered, so colluders alone never
    start a grace period.
    """

    def __init__(self, min_reporter_count: int) -> None:
        self.missing_reporter_count = min_reporter_count
        self.start_ms: int | None = None  # when the wave closed
        self.end_ms: int | None = None
        self.assignment_count = 0
        self.report_count = 0
        self._reporters: set[int] = set()

    def add_report(self, validator: int, clock_ms: int) -> None:
        """Count one assignment of `validator`, which reported or was suspended at `clock_ms`."""
        assert self.start_ms is not None
        self.report_count += 1
        if self.missing_reporter_count and validator not in self._reporters:
            self._reporters.add(validator)
            self.missing_reporter_count -= 1
        if 2 * self.report_count > self.assignment_count:
            self.record_majority(clock_ms)
        if self.end_ms is not None and 10 * self.report_count >= 9 * self.assignment_count:
            self.end_ms = min(self.end_ms, clock_ms + (clock_ms - self.start_ms) // 4)

    def record_majority(self, clock_ms: int) -> None:
        """Give the remaining members as long again as the majority took."""
        if self.end_ms is None and self.start_ms is not None:
            self.end_ms = 2 * clock_ms - self.start_ms
