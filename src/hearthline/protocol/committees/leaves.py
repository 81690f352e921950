"""A leaf: the updates that one committee scores in one wave, with their row checks."""

import itertools
import math
from collections.abc import Collection

import msgspec

from hearthline.protocol.committees.agreement import Agreement, Rows, agree_on_measurements
from hearthline.protocol.committees.context import (
    AttemptContext,
    RevealedUpdate,
    build_checker_events,
    build_update_event,
)
from hearthline.protocol.committees.disputes import Conflict, Disputes
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.input_digests import compute_updates_digest
from hearthline.protocol.committees.records import LeafEvidence
from hearthline.protocol.committees.row_confirmations import RowConfirmations
from hearthline.protocol.committees.row_repeats import ROW_CHECK_WIDTH, FailedRowChecks
from hearthline.protocol.committees.tasks import ScoreTask, UpdateRevealed
from hearthline.protocol.committees.votes import build_comparator
from hearthline.protocol.crypto import Digest
from hearthline.protocol.scoring.measurements import DIVERGENCE_COLUMN, Measurement

MEASUREMENT_WIDTH = len(Measurement._fields)


class MeasuredUpdate(msgspec.Struct, frozen=True, gc=False):
    """What a leaf agreed on for one update."""

    update: RevealedUpdate
    measurement: Measurement


class Leaf(Agreement):
    """Takes updates until its wave closes, and reports from then on."""

    column_count = MEASUREMENT_WIDTH + ROW_CHECK_WIDTH

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        progress: Progress,
        leaf_index: int,
        committee_index: int,
    ) -> None:
        super().__init__(context, disputes, progress, leaf_index, committee_index)
        # Set with `results`, if there are any.
        self.failed_checks: FailedRowChecks | RowConfirmations | None = None
        self.results: list[MeasuredUpdate] = []
        self.evidence: LeafEvidence | None = None  # set with `results`
        self._events: list[UpdateRevealed] = []  # without check seeds
        self._screened_events: dict[int, list[UpdateRevealed]] = {}  # by assignee
        self._task = ScoreTask(self.task_id, ())  # complete once the wave has closed
        self._updates_digest: Digest | None = None
        self._input_digests: dict[int, Digest] = {}
        self._uncounted_members = set(context.draws.committees[committee_index])
        self._shared_rows: dict[tuple[int, int], list[int]] = {}  # by (member, seed owner)
        self.next_check_ms = 0.0  # before which only a change of state can lock the leaf
        self.absent: list[int] = []  # the assignees that missed a full grace period
        self._estimated_count: int | None = None  # of the suspended reporters
        self._checked_counts: tuple[int, int] | None = None  # of reports and suspensions
        self.extend_draws(context.draws.committee_size)
        self.draw_missing(len(self.registry.keys))

    def add_update(self, update: RevealedUpdate) -> None:
        """Append `update`, and tell the assignees to fetch it."""
        draws = self._context.draws
        if update.is_screened and (pair := draws.find_shared_seed(update.update_index)):
            self._shared_rows.setdefault(pair, []).append(len(self.updates))
        self.updates.append(update)
        self._events.append(event := build_update_event(draws, update, None))
        self._publish_update(self.assigned_ms, update, event)

    def request_reports(self) -> None:
        """Publish the task, once the wave has closed."""
        self.progress.assignment_count += len(self._uncounted_members)
        self._task = ScoreTask(self.task_id, self.update_indexes)
        for validator in self.assigned_ms:
            self._publish_task(validator)

    def advance_leaf(self) -> bool:
        """Draw the backups that are needed, and return whether the leaf locks."""
        registry, suspended = self.registry, self.registry.suspended
        counts = (len(self.reports), len(suspended))
        if counts != self._checked_counts:
            self._checked_counts = counts
            if not suspended.isdisjoint(self.assigned_ms.keys() | self._uncounted_members):
                for validator in sorted(self._uncounted_members & suspended):
                    self._count_progress(validator)
                self.draw_missing(len(registry.keys))
        lock = self.find_lock()
        self.next_check_ms = lock.clock_ms if lock else math.inf
        if lock is None or registry.clock_ms < lock.clock_ms:
            return False
        for validator in lock.absent:
            registry.statistics[validator].missed_count += 1
        if registry.clock_ms >= self._compute_full_grace_end_ms(lock.absent):
            self.absent = lock.absent
            registry.unresponsive.update(self.absent)
        self.results = self._build_results(self.lock_rows())
        screened_count = sum(update.is_screened for update in self.updates)
        self.evidence = LeafEvidence(
            self._task.update_indexes, self.build_answers(), screened_count
        )
        scorers = (item for item in self.assigned_ms if item in self.counted)
        checks = {item: self.reports[item][:, MEASUREMENT_WIDTH:] for item in scorers}
        checks_type = RowConfirmations if self._context.rules.is_training_open else FailedRowChecks
        failed = checks_type(self._context, self._disputes, self.leaf_index, self.updates, checks)
        self.failed_checks = failed if failed.has_failures else None
        return True

    def involves_any(self, validators: frozenset[int]) -> bool:
        """Return whether one of `validators` is a member or an assignee."""
        return not (validators.isdisjoint(self.members) and validators.isdisjoint(self.assigned_ms))

    def pop_estimates(self) -> list[MeasuredUpdate]:
        """Return the probable results of an unlocked leaf, if they may have changed.

        That needs two reporters without a conflict, or a quorum. Only the suspension of a reporter
        can change an exact value.
        """
        reporters = self.reports.keys() - self.registry.suspended
        is_agreed = len(reporters) > 1 and self._is_undisputed()
        if self.results or not (is_agreed or self.has_quorum):
            return []
        if (count := len(self.reports) - len(reporters)) == self._estimated_count:
            return []
        self._estimated_count = count
        reports = (self.reports[item][:, :MEASUREMENT_WIDTH] for item in reporters)
        return self._build_results(agree_on_measurements(self._context.rules, reports))

    def get_input_digest(self, validator: int) -> Digest | None:
        """Return the input digest, which covers `validator`'s own check seeds."""
        if validator not in self._input_digests and validator in self.due_ms:
            self._updates_digest = self._updates_digest or compute_updates_digest(self._events)
            self._input_digests[validator] = self._context.compute_input_digest(
                ScoreTask, self._screened_events.pop(validator), self._updates_digest
            )
        return self._input_digests.get(validator)

    def publish_assignment(self, validator: int) -> None:
        """Publish the updates so far, and the task if the wave has closed."""
        self._screened_events[validator] = []
        for update, event in zip(self.updates, self._events, strict=True):
            self._publish_update((validator,), update, event)
        if self.progress.start_ms is not None:
            self._publish_task(validator)
            self._context.changed_leaf_indexes.add(self.leaf_index)

    def add_rows(self, validator: int, rows: Rows) -> None:
        """Also compare the row checks that share a seed."""
        super().add_rows(validator, rows)
        self._count_progress(validator)
        for pair, row_indexes in self._shared_rows.items():
            if validator in pair and pair[0] in self.reports and pair[1] in self.reports:
                self._compare_row_checks(pair, row_indexes)

    def _build_results(self, rows: Rows) -> list[MeasuredUpdate]:
        rows[:, DIVERGENCE_COLUMN] *= [update.is_screened for update in self.updates]
        measurements = map(tuple.__new__, itertools.repeat(Measurement), rows.tolist())
        return list(map(MeasuredUpdate, self.updates, measurements))

    def _publish_update(
        self, validators: Collection[int], update: RevealedUpdate, common_event: UpdateRevealed
    ) -> None:
        draws, registry = self._context.draws, self.registry
        if update.is_screened:
            feeds, events = registry.feeds, build_checker_events(draws, update, validators)
            for validator, event in zip(validators, events, strict=True):
                self._screened_events[validator].append(event)
                feeds[validator].append(event)
            registry.notified.update(validators)
        else:
            registry.publish_event(validators, common_event)
        self._context.add_arrival(validators, update)

    def _publish_task(self, validator: int) -> None:
        self.due_ms[validator] = self._context.estimate_report_ms(validator)
        self.registry.publish_event((validator,), self._task)

    def _count_progress(self, validator: int) -> None:
        if validator in self._uncounted_members:
            self._uncounted_members.remove(validator)
            self.progress.add_report(validator, self.registry.clock_ms)

    def _compare_row_checks(self, pair: tuple[int, int], row_indexes: list[int]) -> None:
        is_close = build_comparator(self._context.rules.row_tolerance)
        for index in row_indexes:
            rows = {
                item: tuple(self.reports[item][index, MEASUREMENT_WIDTH:].tolist()) for item in pair
            }
            if not is_close(rows[pair[0]], rows[pair[1]], 1):
                conflict = Conflict(self.leaf_index, self.updates[index], pair[1], rows, is_close)
                self._disputes.add_conflict(conflict)
