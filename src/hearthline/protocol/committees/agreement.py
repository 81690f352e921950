"""A committee's agreement on one measurement per update. `decide_lock` says when it is reached."""

import functools
import math
from abc import abstractmethod
from collections.abc import Iterable, Iterator, Set

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.disputes import Conflict, Disputes
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.lock import Lock, compute_quorum, decide_lock
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid, view_rows
from hearthline.protocol.committees.records import Answers
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.votes import Row, VoteResult, build_comparator
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.scoring.measurements import DIVERGENCE_COLUMN, ScoringRules

Rows = NDArray[np.int64]


def compute_medians(reports: Iterable[Rows]) -> Rows:
    """Return the lower median of each value of `reports`."""
    values = np.array(list(reports), np.int64)
    values.sort(axis=0)
    medians: Rows = values[(len(values) - 1) // 2]
    return medians


def agree_on_measurements(rules: ScoringRules, reports: Iterable[Rows]) -> Rows:
    """Return the lower medians. An impossible divergence counts as the largest, not the least."""
    values = np.array(list(reports), np.int64)
    divergences = values[:, :, DIVERGENCE_COLUMN]
    divergences[divergences < -rules.tolerance.divergence] = rules.divergence_ceiling
    return compute_medians(values)


def build_exact_tolerance(rules: ScoringRules) -> Row:
    """Return the tolerance of a measurement under which only its exact values can conflict."""
    return tuple(limit and np.iinfo(np.int64).max for limit in rules.tolerance)


class Agreement(OpenTask):
    """Disputes the exact values of measurements. Of a divergence, the median counts."""

    column_count: int  # of a report, whose leading ones are a measurement

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        progress: Progress,
        leaf_index: int,
        committee_index: int,
    ) -> None:
        super().__init__(context.registry, context.draws.iterate_committee(committee_index))
        self.leaf_index = leaf_index
        self.committee_index = committee_index
        self.members = context.draws.committees[committee_index]
        self.progress = progress
        self.updates: list[RevealedUpdate] = []
        self.reports: dict[int, Rows] = {}  # from `view_rows`, so arithmetic could overflow
        self.due_ms: dict[int, int] = {}  # when each assignee should have finished its work
        self.counted: list[int] = []  # set by `lock_rows`
        self._context = context
        self._disputes = disputes
        tolerance = build_exact_tolerance(context.rules)
        self._width = len(tolerance)
        self._exact_columns = [index for index, limit in enumerate(tolerance) if not limit]
        self._is_close = build_comparator(tolerance)
        self._exact_groups: dict[bytes, list[int]] = {}  # the reporters of equal exact values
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

    def iterate_order(self) -> Iterator[int]:
        """Yield all validators in the order of their draw."""
        return self._context.draws.iterate_committee(self.committee_index)

    def count_missing_lead(self, reporters: Set[int]) -> int:
        """Return the further reporters with which `reporters` need not wait for a backlog.

        Colluders answer at once, and their workers can overload the honest assignees. So, as in a
        vote, the reporters must lead the rest of a prefix by `committee_size`, or be a majority of
        all validators. That bounds the risk whatever the timing.
        """
        size, suspended = self.registry.parameters.committee_size, self.registry.suspended
        lead = 0
        for validator in (item for item in self.assigned_ms if item not in suspended):
            if (lead := lead + (1 if validator in reporters else -1)) >= size:
                return 0
        majority = (len(self.registry.keys) - len(suspended)) // 2 + 1
        return max(0, min(size - lead, max(size, majority) - len(reporters - suspended)))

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
        rows = view_rows(entry.message.body.values, (len(self.updates), self.column_count))
        assert rows is not None
        self._messages[validator] = entry.message
        self.add_rows(validator, rows)

    def add_rows(self, validator: int, rows: Rows) -> None:
        """Record `rows`, and a conflict with each earlier report that they contradict."""
        self.reports[validator] = rows
        self._context.changed_leaf_indexes.add(self.leaf_index)
        values = rows.take(self._exact_columns, axis=1).astype(np.int64).tobytes()
        (group := self._exact_groups.setdefault(values, [])).append(validator)
        if len(group) < len(self.reports):
            self._find_conflicts(validator, [item for item in self.reports if item not in group])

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
            has_dissent=not self._is_undisputed(),
            compute_grace_end_ms=self._compute_grace_end_ms,
        )

    def lock_rows(self) -> Rows:
        """Close the task and return the agreed measurements."""
        self.close_task()
        self.counted = [item for item in self.reports if item not in self.registry.suspended]
        reports = (self.reports[item][:, : self._width] for item in self.counted)
        medians = agree_on_measurements(self._context.rules, reports)
        for row_index, (_, row) in self._overrides.items():
            medians[row_index] = row
        return medians

    def build_answers(self) -> Answers:
        """Return the counted reports."""
        reports = tuple(self._messages[item] for item in self.counted)
        overrides = tuple((index, override[0]) for index, override in self._overrides.items())
        return Answers(self.draw_count, reports, overrides)

    def _is_undisputed(self) -> bool:
        return all(map(self._disputes.list_penalized_parties, self._conflicts))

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
        """Backups can replace the wait for members that may be as slow as the parameters allow."""
        end_ms, parameters = self._compute_full_grace_end_ms(absent), self.registry.parameters
        if len(self.reports.keys() - self.registry.suspended) < parameters.committee_size:
            return end_ms
        start_ms = max(self.progress.short_grace_start_ms, *self.assigned_ms.values())
        if self.count_missing_lead(self.reports.keys()):
            start_ms = max(start_ms, *(self.due_ms[item] for item in absent))
        return min(end_ms, start_ms + parameters.grace_ms)

    def _compute_full_grace_end_ms(self, absent: list[int]) -> float:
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
        return progress.compute_grace_end_ms(due_ms)

    def _get_row(self, validator: int, row_index: int) -> Row:
        return tuple(self.reports[validator][row_index, : self._width].tolist())

    def _find_conflicts(self, validator: int, others: list[int]) -> None:
        for other in others:
            differs = (self.reports[validator] != self.reports[other])[:, self._exact_columns]
            differs[list(self._overrides)] = False
            if not differs.any():
                continue
            row_index = int(differs.any(axis=1).argmax())
            conflict = Conflict(
                self.leaf_index,
                self.updates[row_index],
                None,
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
