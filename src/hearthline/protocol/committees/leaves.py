"""A leaf: the updates that one committee scores in one wave, with their row checks."""

import math
from collections.abc import Collection

import msgspec

from hearthline.protocol.committees.agreement import Agreement, Rows, compute_medians
from hearthline.protocol.committees.context import (
    AttemptContext,
    RevealedUpdate,
    build_update_event,
)
from hearthline.protocol.committees.disputes import Conflict, Disputes
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.committees.input_digests import compute_updates_digest
from hearthline.protocol.committees.records import LeafEvidence
from hearthline.protocol.committees.tasks import RowTask, ScoreTask, UpdateRevealed
from hearthline.protocol.committees.votes import build_comparator
from hearthline.protocol.crypto import Digest
from hearthline.protocol.scoring.measurements import Measurement, RowCheck

MEASUREMENT_WIDTH = len(Measurement._fields)
ROW_CHECK_WIDTH = len(RowCheck._fields)
ROW_ERROR_COLUMN = MEASUREMENT_WIDTH + RowCheck._fields.index("error")


class MeasuredUpdate(msgspec.Struct, frozen=True, gc=False):
    """What a leaf agreed on for one update."""

    update: RevealedUpdate
    measurement: Measurement
    has_false_row: bool


class Confirmation(Agreement):
    """The leaf's other assignees repeat the row checks that `checker` reported as failed.

    The checker's own rows take part, so a lock confirms them all, and a false accusation is a
    conflict. Workers control how many checks fail, so a true one must not cost a dispute.
    """

    column_count = ROW_CHECK_WIDTH

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        leaf: "Leaf",
        checker: int,
        row_indexes: list[int],
    ) -> None:
        super().__init__(
            context,
            disputes,
            leaf.progress,
            leaf_index=leaf.leaf_index,
            committee_index=leaf.committee_index,
            checker=checker,
        )
        self.row_indexes = row_indexes
        self.updates = [leaf.updates[index] for index in row_indexes]
        events = tuple(build_update_event(context.draws, item, checker) for item in self.updates)
        self._leaf = leaf
        self._task = RowTask(self.task_id, events)
        self._input_digest = context.compute_input_digest(RowTask, events)
        self.answered_ms[checker] = self.registry.clock_ms
        self.add_rows(checker, leaf.reports[checker][row_indexes, MEASUREMENT_WIDTH:])
        self.extend_draws(leaf.draw_count)

    def get_input_digest(self, validator: int) -> Digest:
        """Return the input digest, which all assignees share."""
        return self._input_digest

    def publish_assignment(self, validator: int) -> None:
        """Publish the task to everyone but the checker."""
        if validator != self.checker:
            self.due_ms[validator] = self.compute_due_ms(validator)
            self.registry.publish_event([validator], self._task)

    def compute_due_ms(self, validator: int) -> int:
        """Allow for the work, and for as long again as the checker's own report took.

        A validator that has reported on the leaf has its updates, and no backlog ahead of them.
        """
        context, leaf, clock_ms = self._context, self._leaf, self.registry.clock_ms
        work_ms = sum(map(context.estimate_measure_ms, self.updates))
        work_ms += 0 if validator in leaf.due_ms else len(self.updates) * context.read_ms
        assert self.checker is not None and self.progress.start_ms is not None
        latency_ms = leaf.answered_ms[self.checker] - self.progress.start_ms
        latency_ms = min(latency_ms, self.registry.parameters.task_timeout_ms)
        is_ready = validator in leaf.reports
        start_ms = max(clock_ms + latency_ms, 0 if is_ready else leaf.due_ms.get(validator, 0))
        return start_ms + work_ms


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
        super().__init__(
            context,
            disputes,
            progress,
            leaf_index=leaf_index,
            committee_index=committee_index,
            checker=None,
        )
        self.confirmations: list[Confirmation] = []
        self.results: list[MeasuredUpdate] = []
        self.evidence: LeafEvidence | None = None  # set with `results`
        self._events: dict[int, list[UpdateRevealed]] = {}  # by assignee
        self._task = ScoreTask(self.task_id, ())  # complete once the wave has closed
        self._updates_digest: Digest | None = None
        self._input_digests: dict[int, Digest] = {}
        self._uncounted_members = set(context.draws.committees[committee_index])
        self._failed_rows: dict[int, set[int]] = {}  # by reporter
        self._shared_rows: dict[tuple[int, int], list[int]] = {}  # by (member, seed owner)
        self.next_check_ms = 0.0  # before which only a change of state can lock the leaf
        self.absent: list[int] = []  # the assignees that missed their grace period
        self._estimated_counts: tuple[int, int] | None = None
        self._checked_counts: tuple[int, int] | None = None  # of reports and suspensions
        self.extend_draws(context.draws.committee_size)
        self.draw_missing(len(self.registry.keys))

    def add_update(self, update: RevealedUpdate) -> None:
        """Append `update`, and tell the assignees to fetch it."""
        draws = self._context.draws
        if pair := draws.find_shared_seed(update.update_index):
            self._shared_rows.setdefault(pair, []).append(len(self.updates))
        self.updates.append(update)
        self._publish_update(self.assigned_ms, update)

    def request_reports(self) -> None:
        """Publish the task, once the wave has closed."""
        self.progress.assignment_count += len(self._uncounted_members)
        self._task = ScoreTask(self.task_id, self.update_indexes)
        for validator in self.assigned_ms:
            self._publish_task(validator)

    def advance_leaf(self) -> bool:
        """Open the confirmations and backups that are needed; return whether the leaf locks."""
        registry, suspended = self.registry, self.registry.suspended
        self.request_reviews()
        counts = (len(self.reports), len(suspended) + len(registry.penalized))
        if counts != self._checked_counts:
            self._checked_counts = counts
            if not suspended.isdisjoint(self.assigned_ms.keys() | self._uncounted_members):
                for validator in sorted(self._uncounted_members & suspended):
                    self._count_progress(validator)
                self.draw_missing(len(registry.keys))
            self._open_confirmations()
        lock = self.find_lock()
        self.next_check_ms = lock.clock_ms if lock else math.inf
        if self.confirmations and not self.advance_confirmations():
            open_tasks = [item for item in self.confirmations if item.is_open]
            lock_ms = min(item.compute_lock_ms() for item in open_tasks)
            if any(item.checker not in suspended for item in open_tasks):
                self.next_check_ms = lock_ms
                return False
        if registry.clock_ms < self.next_check_ms:
            return False
        if self.confirmations:  # one of them may have suspended a reporter
            lock = self.find_lock()
        if lock is None or registry.clock_ms < lock.clock_ms:
            return False
        self.absent = lock.absent
        for validator in self.absent:
            registry.statistics[validator].missed_count += 1
            registry.unresponsive.add(validator)
        rows = self.lock_rows()
        self.results = self._build_results(rows, self._list_failed_rows())
        self.evidence = LeafEvidence(self._task.update_indexes, self.build_answers())
        return True

    def involves_any(self, validators: frozenset[int]) -> bool:
        """Return whether one of `validators` is a member, or assigned to a task of the leaf."""
        tasks = (self, *self.confirmations)
        return not all(map(validators.isdisjoint, (self.members, *(t.assigned_ms for t in tasks))))

    def pop_estimates(self) -> list[MeasuredUpdate]:
        """Return the probable results of an unlocked leaf with a quorum, if they may have changed.

        Further matching measurements rarely change a weight, but a further failed row does.
        """
        if self.results or not self.has_quorum:
            return []
        reporters = self.reports.keys() - self.registry.suspended
        failed_rows = self._list_failed_rows()
        counts = (len(failed_rows), len(self.reports) - len(reporters))
        if counts == self._estimated_counts:
            return []
        self._estimated_counts = counts
        medians = compute_medians(self.reports[item][:, :MEASUREMENT_WIDTH] for item in reporters)
        return self._build_results(medians, failed_rows)

    def advance_confirmations(self) -> bool:
        """Lock the finished confirmations, and return whether none is open."""
        registry = self.registry
        for confirmation in (item for item in self.confirmations if item.is_open):
            assert confirmation.checker is not None
            is_void = confirmation.checker in registry.penalized
            if is_void or registry.statistics[confirmation.checker].is_slashable:
                confirmation.close_task()
            elif self.registry.clock_ms >= confirmation.compute_lock_ms():
                confirmation.lock_rows()
            else:
                confirmation.request_reviews()
                if registry.suspended:
                    confirmation.draw_missing(len(registry.keys))
        return not any(item.is_open for item in self.confirmations)

    def get_input_digest(self, validator: int) -> Digest | None:
        """Return the input digest, which covers `validator`'s own check seeds."""
        if validator not in self._input_digests and validator in self.due_ms:
            events = self._events.pop(validator)
            self._updates_digest = self._updates_digest or compute_updates_digest(events)
            self._input_digests[validator] = self._context.compute_input_digest(
                ScoreTask, events, self._updates_digest
            )
        return self._input_digests.get(validator)

    def publish_assignment(self, validator: int) -> None:
        """Publish the updates so far, and the task if the wave has closed."""
        self._events[validator] = []
        for update in self.updates:
            self._publish_update((validator,), update)
        if self.progress.start_ms is not None:
            self._publish_task(validator)

    def add_rows(self, validator: int, rows: Rows) -> None:
        """Also note the failed row checks, and compare those that share a seed."""
        super().add_rows(validator, rows)
        for task in self.confirmations:
            if validator in task.due_ms:
                task.due_ms[validator] = min(task.due_ms[validator], task.compute_due_ms(validator))
        self._count_progress(validator)
        errors, limit = rows[:, ROW_ERROR_COLUMN].tolist(), self._context.rules.max_row_error
        self._failed_rows[validator] = {index for index, item in enumerate(errors) if item > limit}
        for pair, row_indexes in self._shared_rows.items():
            if validator in pair and pair[0] in self.reports and pair[1] in self.reports:
                self._compare_row_checks(pair, row_indexes)

    def _list_failed_rows(self) -> set[int]:
        checkers = self._failed_rows.keys() - self.registry.penalized
        return set().union(*(self._failed_rows[item] for item in checkers))

    def _build_results(self, rows: Rows, failed_rows: set[int]) -> list[MeasuredUpdate]:
        return [
            MeasuredUpdate(update, Measurement._make(row), index in failed_rows)
            for index, (update, row) in enumerate(zip(self.updates, rows.tolist(), strict=True))
        ]

    def _publish_update(self, validators: Collection[int], update: RevealedUpdate) -> None:
        draws = self._context.draws
        for validator in validators:
            event = build_update_event(draws, update, validator)
            self._events[validator].append(event)
            self.registry.publish_event((validator,), event)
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

    def _open_confirmations(self) -> None:
        """Confirm one failed check of each update, unless every reporter's own check failed."""
        if not any(self._failed_rows.values()):
            return
        suspended, penalized = self.registry.suspended, self.registry.penalized
        failed_rows = {
            item: rows for item, rows in self._failed_rows.items() if item not in suspended
        }
        if not any(failed_rows.values()):
            return
        covered = set.intersection(*failed_rows.values())
        for confirmation in self.confirmations:
            if confirmation.checker not in penalized:
                covered.update(confirmation.row_indexes)
        for checker, rows in failed_rows.items():
            if checker not in penalized and (row_indexes := sorted(rows - covered)):
                covered |= rows
                self.confirmations.append(
                    Confirmation(self._context, self._disputes, self, checker, row_indexes)
                )
