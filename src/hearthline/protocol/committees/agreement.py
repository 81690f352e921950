"""A committee's agreement on one row per update. `decide_lock` says when it is reached."""

import functools
import itertools
import math
from abc import abstractmethod
from collections.abc import Iterable, Set

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.disputes import Conflict, Disputes
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.lock import Lock, compute_quorum, decide_lock
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid, decode_rows
from hearthline.protocol.committees.records import Answers
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.reviews import (
    apply_review,
    get_tolerance,
    list_inexact_conflicts,
)
from hearthline.protocol.committees.votes import Row, VoteResult, build_comparator
from hearthline.protocol.crypto import Digest, Signed

Rows = NDArray[np.int64]


def compute_medians(reports: Iterable[Rows]) -> Rows:
    """Return the lower median of each value of `reports`."""
    values = np.array(list(reports))
    values.sort(axis=0)
    medians: Rows = values[(len(values) - 1) // 2]
    return medians


class Agreement(OpenTask):
    """Compares measurements, or the row checks under the seeds of validator `checker`."""

    column_count: int  # of a report; the leading ones, which have a tolerance, are compared

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        progress: Progress,
        *,
        leaf_index: int,
        committee_index: int,
        checker: int | None,
    ) -> None:
        super().__init__(context.registry, context.draws.iterate_committee(committee_index))
        self.leaf_index = leaf_index
        self.committee_index = committee_index
        self.members = context.draws.committees[committee_index]
        self.checker = checker
        self.progress = progress
        self.updates: list[RevealedUpdate] = []
        self.reports: dict[int, Rows] = {}
        self.due_ms: dict[int, int] = {}  # when each assignee should have finished its work
        self.counted: list[int] = []  # set by `lock_rows`
        self._context = context
        self._disputes = disputes
        self._review_tolerance = tolerance = get_tolerance(context.rules, checker)
        if checker is None:  # only exact values are disputed
            tolerance = tuple(limit and np.iinfo(np.int64).max for limit in tolerance)
        self._tolerance = np.array(tolerance, np.int64)
        self._range_limits = np.array(self._review_tolerance, np.int64)
        self._bounds: tuple[Rows, Rows] | None = None  # the least and greatest reported values
        self._has_difference = False  # between any two reports, beyond `_review_tolerance`
        self._reviewed_state: object = None
        self._inexact_conflicts: dict[tuple[int, ...], list[int]] = {}  # row indexes by reporters
        self._is_close = build_comparator(tolerance)
        self._messages: dict[int, Signed[Report]] = {}
        self._conflicts: list[Conflict] = []
        self._overrides: dict[int, tuple[int, Row]] = {}  # row index -> (dispute index, its row)

    @property
    def update_indexes(self) -> tuple[int, ...]:
        """The index of each row's update."""
        return tuple(update.update_index for update in self.updates)

    @property
    def backups(self) -> list[int]:
        """The assignees after the members, in the order of their draw."""
        if self.draw_count <= len(self.members):
            return []
        return [validator for validator in self.assigned_ms if validator not in self.members]

    @property
    def has_quorum(self) -> bool:
        """Whether enough unsuspended assignees have reported."""
        return self._is_quorum(self.reports.keys())

    @abstractmethod
    def get_input_digest(self, validator: int) -> Digest | None:
        """Return the input digest of `validator`'s report, or None while none is due."""

    def count_missing(self, absent: Set[int]) -> int:
        """Return the backups that complete the quorum, which grows with their number."""
        if self._is_quorum(self.assigned_ms.keys() - absent):
            return 0
        parameters = self.registry.parameters
        assignee_count = len(self.assigned_ms.keys() - self.registry.suspended)
        count, report_count = 0, assignee_count - len(absent)
        while report_count + count < compute_quorum(parameters, assignee_count + count):
            count += 1
        return count

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a report of one row per update."""
        return (
            isinstance(answer, Report)
            and answer.input_digest == self.get_input_digest(validator)
            and are_rows_valid(answer.values, (len(self.updates), self.column_count))
        )

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Keep the signed report, and compare its rows with the earlier ones."""
        assert isinstance(entry, ReportEntry)
        rows = decode_rows(entry.message.body.values, (len(self.updates), self.column_count))
        assert rows is not None
        self._messages[validator] = entry.message
        self.add_rows(validator, rows)

    def add_rows(self, validator: int, rows: Rows) -> None:
        """Record `rows`, and a conflict with each earlier report that they contradict."""
        self.reports[validator] = rows
        self._context.changed_leaf_indexes.add(self.leaf_index)
        values = rows[:, : len(self._tolerance)].copy()  # contiguous operands are much faster
        if self._bounds is None:
            self._bounds = values, values
            return
        low, high = self._bounds
        self._bounds = low, high = np.minimum(low, values), np.maximum(high, values)
        if np.count_nonzero(high - low > self._range_limits):
            self._find_conflicts(validator, list(self.reports)[:-1])

    def find_lock(self) -> Lock | None:
        """Return when the task locks, or None while it lacks a quorum or has dissent."""
        suspended = self.registry.suspended
        if len(self.reports) < self.registry.parameters.quorum_size:
            return None
        return decide_lock(
            self.registry.opening,
            self.members,
            self.backups,
            reporters=self.reports.keys() - suspended,
            suspended=suspended,
            has_dissent=not self._is_undisputed() or None in self._get_reviewed_rows().values(),
            compute_grace_end_ms=self._compute_grace_end_ms,
        )

    def compute_lock_ms(self) -> float:
        """Return the time of `find_lock`, or infinity."""
        lock = self.find_lock()
        return lock.clock_ms if lock else math.inf

    def request_reviews(self) -> None:
        """Request a review of the conflicts that no dispute removes."""
        if not self._has_difference:
            return
        registry = self.registry
        state = (len(self.reports), len(self._overrides), registry.suspended, registry.penalized)
        if state != self._reviewed_state and self._is_undisputed():
            self._reviewed_state = state
            updates = {index: self.updates[index] for index in self._get_reviewed_rows()}
            checker_rows = {
                update.update_index: self._get_row(self.checker, index)
                for index, update in updates.items()
                if self.checker is not None
            }
            self._context.reviewed_leaf_indexes.add(self.leaf_index)
            self._disputes.reviews.request_review([*updates.values()], self.checker, checker_rows)

    def lock_rows(self) -> Rows:
        """Close the task and return the agreed rows."""
        registry, width = self.registry, len(self._tolerance)
        self.close_task()
        self.counted = [item for item in self.reports if item not in registry.suspended]
        medians = compute_medians(self.reports[item][:, :width] for item in self.counted)
        for row_index, reviewed in self._get_reviewed_rows().items():
            assert reviewed is not None
            medians[row_index] = apply_review(medians[row_index], reviewed, self._review_tolerance)
        for row_index, (_, row) in self._overrides.items():
            medians[row_index] = row
        return medians

    def build_answers(self) -> Answers:
        """Return the counted reports."""
        reports = tuple(self._messages[item] for item in self.counted if item in self._messages)
        overrides = tuple((index, override[0]) for index, override in self._overrides.items())
        return Answers(self.draw_count, reports, overrides)

    def _is_undisputed(self) -> bool:
        return all(map(self._disputes.list_penalized_parties, self._conflicts))

    def _get_reviewed_rows(self) -> dict[int, Row | None]:
        """Return the review's result, once there is one, for each row index that needs it."""
        if not self._has_difference:
            return {}
        suspended, reviews = self.registry.suspended, self._disputes.reviews
        reporters = tuple(validator for validator in self.reports if validator not in suspended)
        if (indexes := self._inexact_conflicts.get(reporters)) is None:
            reports = [self.reports[validator] for validator in reporters]
            indexes = list_inexact_conflicts(reports, self._review_tolerance)
            self._inexact_conflicts = {reporters: indexes}
        return {
            index: reviews.get_row(self.checker, self.updates[index].update_index)
            for index in indexes
        }

    def _is_quorum(self, validators: Set[int]) -> bool:
        registry, suspended = self.registry, self.registry.suspended
        if len(validators) < registry.parameters.quorum_size:
            return False
        lock = decide_lock(
            registry.opening,
            self.members,
            self.backups,
            reporters=validators - suspended,
            suspended=suspended,
        )
        return lock is not None

    def _compute_grace_end_ms(self, absent: list[int]) -> float:
        registry, progress = self.registry, self.progress
        if progress.end_ms is None:
            return math.inf
        # An unresponsive validator has already had a whole grace period in this round. An offline
        # one has not, and loses it only to a majority of the pool, which would win any dispute.
        skipped, suspended = registry.unresponsive, registry.suspended
        if registry.offline and 2 * len(self.reports.keys() - suspended) <= len(registry.keys):
            skipped = skipped - registry.offline
        due_ms = [self.due_ms[item] for item in absent if item not in skipped]
        if not due_ms:
            return 0
        grace_ms = registry.parameters.grace_ms * len(due_ms)
        return progress.compute_grace_start_ms(max(due_ms)) + grace_ms

    def _get_row(self, validator: int, row_index: int) -> Row:
        return tuple(self.reports[validator][row_index, : len(self._tolerance)].tolist())

    def _find_largest_difference(self, rows: Rows, other_rows: Rows) -> tuple[int, int]:
        """Return the index of the row that differs most, and by how many tolerances, rounded up."""
        width = len(self._tolerance)
        differences = np.abs(rows[:, :width] - other_rows[:, :width])
        distances = -(-differences // np.maximum(1, self._tolerance))
        distances[(differences > 0) & (self._tolerance == 0)] = np.iinfo(np.int64).max
        distances[list(self._overrides)] = 0
        return int(distances.argmax()) // width, int(distances.max())

    def _find_conflicts(self, validator: int, others: list[int]) -> None:
        if not others:
            return
        rows, width = self.reports[validator], len(self._tolerance)
        differences = np.abs(np.array([self.reports[other] for other in others]) - rows)
        differs = (differences[..., :width] > self._range_limits).any(axis=(1, 2))
        for other in itertools.compress(others, np.ravel(differs)):
            self._has_difference = True
            row_index, distance = self._find_largest_difference(rows, self.reports[other])
            if distance <= 1:
                continue
            conflict = Conflict(
                self.leaf_index,
                self.updates[row_index],
                self.checker,
                {party: self._get_row(party, row_index) for party in (other, validator)},
                self._is_close,
                functools.partial(self._apply_result, row_index),
            )
            self._conflicts.append(conflict)
            self._disputes.add_conflict(conflict)

    def _apply_result(self, row_index: int, dispute_index: int, result: VoteResult) -> list[int]:
        validators = list(self.reports)
        if not result.is_conclusive and self.is_open:
            self._overrides[row_index] = (dispute_index, result.row)
            self._context.changed_leaf_indexes.add(self.leaf_index)
            while self._conflicts:
                self._conflicts.pop().is_obsolete = True
            for index, validator in enumerate(validators):
                self._find_conflicts(validator, validators[:index])
        return [
            item
            for item in validators
            if result.penalize_if_deviating(self.registry, item, self._get_row(item, row_index))
        ]
