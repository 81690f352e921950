"""Majority votes on one row of numbers: juries, step losses and the evaluation loss."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from hearthline.protocol.committees.grace import MAX_TIMEOUT_COUNT, compute_backoff_ms
from hearthline.protocol.committees.task_registry import OpenReportTask, Rows, TaskRegistry
from hearthline.protocol.committees.tasks import Event

# Votes agree within tolerance / 8, so hostile voters move a verdict by at most tolerance / 4.
# An honest report is within tolerance / 16 of every other, and conviction starts at tolerance / 2.
AGREEMENT_DIVISOR = 8
GROSS_ERROR_FACTOR = 8


def compute_median(rows: Rows) -> Rows:
    """Return the lower median along the first axis."""
    median: Rows = np.sort(rows, axis=0)[(len(rows) - 1) // 2]
    return median


@dataclass(frozen=True, slots=True)
class Verdict:
    """The result of a vote. An inconclusive verdict stands but convicts nobody."""

    subject: str
    row: Rows
    tolerance: Rows
    is_conclusive: bool

    def judge_report(self, registry: TaskRegistry, validator: int, row: Rows) -> bool:
        """Suspend `validator` if `row` is over half the tolerance away; return whether it is.

        Reports conflict when they differ by more than the tolerance, so one of them always is.
        """
        error = np.abs(row - self.row)
        if not self.is_conclusive or (2 * error <= self.tolerance).all():
            return False
        registry.suspend_validator(
            validator,
            f"reported {row.tolist()} for {self.subject}; the vote found {self.row.tolist()}",
            is_error_gross=bool((error > GROSS_ERROR_FACTOR * self.tolerance).any()),
        )
        return True


class Vote:
    """Decides once a majority of its seats agree closely.

    A timeout doubles the seats and the majority with them. Replacing silent seats under a fixed
    majority would let colluders collect that majority while honest validators are cut off.
    """

    def __init__(
        self,
        registry: TaskRegistry,
        subject: str,
        build_events: Callable[[int], list[Event]],
        *,
        tolerance: Rows,
        seat_count: int,
        timeout_ms: int,
    ) -> None:
        self.verdict: Verdict | None = None
        self._registry = registry
        self._subject = subject
        self._build_events = build_events
        self._tolerance = tolerance
        self._seats: set[int] = set()
        self._votes: dict[int, Rows] = {}
        self._timeout_ms = timeout_ms
        self._timeout_count = 0
        self._deadline_ms = registry.clock_ms + timeout_ms
        self._counted_state = (0, 0)
        self._task_id = registry.open_task(OpenReportTask((1, len(tolerance)), self._add_vote))
        self._add_seats(seat_count)

    def advance(self, *, can_widen: bool = True) -> Verdict | None:
        """Count the votes, widen the vote after a timeout, and return the verdict if any."""
        registry = self._registry
        is_timed_out = can_widen and registry.clock_ms >= self._deadline_ms
        state = (len(self._votes), len(registry.suspended))
        if self.verdict is None and (is_timed_out or state != self._counted_state):
            self._counted_state = state
            self._count_votes()
        if self.verdict is None and is_timed_out:
            self._add_seats(len(self._seats))
            self._timeout_count += 1
            timeout_ms = compute_backoff_ms(self._timeout_ms, self._timeout_count)
            self._deadline_ms = registry.clock_ms + timeout_ms
        return self.verdict

    def republish_task(self) -> None:
        """Send the task again to the seats that have not voted, after its inputs moved."""
        self._assign_seats(sorted(self._seats - self._votes.keys()))

    def close(self) -> None:
        """Stop accepting votes."""
        self._registry.close_task(self._task_id)

    def describe_progress(self) -> str:
        """Return what the vote is waiting for."""
        return (
            f"a majority of validators to agree on {self._subject} "
            f"({len(self._votes)} of {len(self._seats)} have voted)"
        )

    def _add_vote(self, validator: int, rows: Rows) -> None:
        self._votes[validator] = rows[0]

    def _add_seats(self, count: int) -> None:
        added = self._registry.draw_validators(count, self._seats)
        self._seats.update(added)
        self._assign_seats(added)

    def _assign_seats(self, validators: list[int]) -> None:
        self._registry.assign_task(self._task_id, validators, *self._build_events(self._task_id))

    def _count_votes(self) -> None:
        suspended = self._registry.suspended
        seat_count = len(self._seats - suspended)
        votes = [row for validator, row in self._votes.items() if validator not in suspended]
        if 2 * len(votes) <= seat_count:
            return
        rows = np.array(votes)
        distances = np.abs(rows[:, None] - rows[None])
        agreements = (distances <= self._tolerance // AGREEMENT_DIVISOR).all(axis=2)
        cluster = rows[agreements[agreements.sum(axis=1).argmax()]]
        if 2 * len(cluster) > seat_count:
            self._set_verdict(cluster, is_conclusive=True)
            return
        can_conclude = 2 * (len(cluster) + seat_count - len(votes)) > seat_count
        is_expired = self._timeout_count >= MAX_TIMEOUT_COUNT and 4 * len(votes) >= 3 * seat_count
        if is_expired or not can_conclude:
            self._set_verdict(rows, is_conclusive=False)

    def _set_verdict(self, rows: Rows, *, is_conclusive: bool) -> None:
        self.verdict = Verdict(self._subject, compute_median(rows), self._tolerance, is_conclusive)
        self.close()
        for validator, row in self._votes.items():
            if not self.verdict.judge_report(self._registry, validator, row):
                self._registry.credit_report(validator)
