"""What a locked leaf's failed row checks show.

Under replayed training, a false row only defers pay, so nothing waits long for a repetition.
Each member checks other rows, and a worker decides how many of the checks fail. Colluders can
report any check as failed.
"""

from collections.abc import Mapping, Sequence, Set

from hearthline.protocol.committees.agreement import Rows
from hearthline.protocol.committees.context import (
    AttemptContext,
    RevealedUpdate,
    build_update_event,
)
from hearthline.protocol.committees.disputes import Conflict, Disputes
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid, decode_rows
from hearthline.protocol.committees.records import Answers, RepeatEvidence
from hearthline.protocol.committees.registry import OpenTask
from hearthline.protocol.committees.tasks import RowTask
from hearthline.protocol.committees.votes import build_comparator
from hearthline.protocol.crypto import Signed
from hearthline.protocol.scoring.measurements import RowCheck

ROW_CHECK_WIDTH = len(RowCheck._fields)
ERROR_COLUMN = RowCheck._fields.index("error")
MIN_ACCUSER_COUNT = 2  # whose failed checks count without a repetition


def decide_repeat(failure_count: int, pass_count: int, scorer_count: int) -> bool | None:
    """Return whether most scorers, with its checker, fail a repeated check; None if undecided."""
    if 2 * (failure_count + 1) > scorer_count:
        return True
    return False if 2 * pass_count >= scorer_count else None


def is_row_false(is_confirmed: bool, accuser_count: int, scorer_count: int) -> bool:
    """`accuser_count` omits the scorers that are penalized, or whose repeated check has passed."""
    return is_confirmed or accuser_count >= min(MIN_ACCUSER_COUNT, scorer_count)


class RowRepeat(OpenTask):
    """The leaf's other scorers repeat the checks of `updates` that `checker` reported as failed."""

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        leaf_index: int,
        updates: Sequence[RevealedUpdate],
        checker: int,
        checker_rows: Rows,
        scorers: Sequence[int],
    ) -> None:
        super().__init__(context.registry, (item for item in scorers if item != checker))
        self.checker = checker
        self.updates = updates
        self.verdicts: list[bool | None] = [None] * len(updates)
        self.failures: list[dict[int, bool]] = [{} for _ in updates]  # by scorer
        self.conflicts: list[Conflict] = []
        self.grace_end_ms: dict[int, int] = {}  # by scorer
        events = tuple(build_update_event(context.draws, item, checker) for item in updates)
        self._context = context
        self._disputes = disputes
        self._leaf_index = leaf_index
        self._checker_rows = checker_rows
        self._scorer_count = len(scorers)
        self._reports: list[Signed[Report]] = []
        self._task = RowTask(self.task_id, events)
        self._input_digest = context.compute_input_digest(RowTask, events)
        self.extend_draws(len(scorers) - 1)

    def build_evidence(self) -> RepeatEvidence:
        """Return the answers so far."""
        indexes = tuple(update.update_index for update in self.updates)
        return RepeatEvidence(indexes, self.checker, Answers(self.draw_count, tuple(self._reports)))

    def count_missing(self, absent: Set[int]) -> int:
        """Return 0, since only the scorers have the updates."""
        return 0

    def publish_assignment(self, validator: int) -> None:
        """Publish the task, which follows the open repetitions of `validator`."""
        context, registry = self._context, self.registry
        context.repeated_row_counts[validator] += len(self.updates)
        work_ms = context.repeated_row_counts[validator] * context.measure_ms
        self.grace_end_ms[validator] = registry.clock_ms + work_ms + registry.parameters.grace_ms
        registry.publish_event((validator,), self._task)

    def close_task(self) -> None:
        """Also remove the unanswered rows from the scorers' work."""
        for validator in self.assigned_ms.keys() - self.answered_ms.keys():
            self._context.repeated_row_counts[validator] -= len(self.updates) * self.is_open
        super().close_task()

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a report of one row check per update."""
        return (
            isinstance(answer, Report)
            and answer.input_digest == self._input_digest
            and are_rows_valid(answer.values, self._checker_rows.shape)
        )

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Count the answer, and have a dispute penalize a party if it contradicts the checker."""
        assert isinstance(entry, ReportEntry)
        rows = decode_rows(entry.message.body.values, self._checker_rows.shape)
        assert rows is not None
        self._reports.append(entry.message)
        rules = self._context.rules
        self._context.repeated_row_counts[validator] -= len(self.updates)
        for failures, error in zip(self.failures, rows[:, ERROR_COLUMN].tolist(), strict=True):
            failures[validator] = error > rules.max_row_error
        self.verdicts = [
            decide_repeat(count, len(self._reports) - count, self._scorer_count)
            for count in (sum(failures.values()) for failures in self.failures)
        ]
        self._context.repeated_leaf_indexes.add(self._leaf_index)
        if None not in self.verdicts and not rules.is_training_open:
            self.close_task()
        is_close = build_comparator(rules.row_tolerance)
        pairs = zip(map(tuple, self._checker_rows.tolist()), map(tuple, rows.tolist()), strict=True)
        for update, (claimed, row) in zip(self.updates, pairs, strict=True):
            if not is_close(row, claimed, 1):
                parties = {self.checker: claimed, validator: row}
                conflict = Conflict(self._leaf_index, update, self.checker, parties, is_close)
                self.conflicts.append(conflict)
                self._disputes.add_conflict(conflict)
                break


class FailedRowChecks:
    """Repeats one failed check of each update of a leaf, unless most of its checks have failed."""

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        leaf_index: int,
        updates: Sequence[RevealedUpdate],
        checks: Mapping[int, Rows],
    ) -> None:
        """`checks` has the row checks of each scorer, in the order of the draw."""
        self._registry = context.registry
        self._scorer_count = len(checks)
        self._accusers: dict[int, list[int]] = {}  # by update index
        repeated_rows: dict[int, list[int]] = {}  # row indexes by checker
        self.row_indexes: list[int] = []  # of the updates that were accused
        for index, accusers in list_accusers(context, updates, checks).items():
            self.row_indexes.append(index)
            self._accusers[updates[index].update_index] = accusers
            if 2 * len(accusers) <= len(checks):
                repeated_rows.setdefault(accusers[0], []).append(index)
        self.repeats = [
            RowRepeat(
                context,
                disputes,
                leaf_index,
                [updates[index] for index in indexes],
                checker,
                checks[checker][indexes],
                list(checks),
            )
            for checker, indexes in repeated_rows.items()
        ]

    @property
    def has_failures(self) -> bool:
        """Whether an unpenalized scorer had reported a failed check when the leaf locked."""
        return bool(self._accusers)

    @property
    def is_open(self) -> bool:
        """Whether a repetition is undecided."""
        return any(repeat.is_open for repeat in self.repeats)

    def close_repeats(self, checkers: Set[int] | None = None) -> None:
        """Accept no further answers to the repetitions of `checkers`, by default of all."""
        for repeat in self.repeats:
            if checkers is None or repeat.checker in checkers:
                repeat.close_task()

    def list_accused_rows(self) -> dict[int, bool]:
        """Return whether the row is false, by the index of each update that is still accused."""
        verdicts = {
            update.update_index: verdict
            for repeat in self.repeats
            for update, verdict in zip(repeat.updates, repeat.verdicts, strict=True)
        }
        rows = {}
        for index, accusers in self._accusers.items():
            remaining = accusers[1:] if verdicts.get(index) is False else accusers
            count = sum(item not in self._registry.penalized for item in remaining)
            if count or verdicts.get(index):
                rows[index] = is_row_false(bool(verdicts.get(index)), count, self._scorer_count)
        return rows


def list_accusers(
    context: AttemptContext, updates: Sequence[RevealedUpdate], checks: Mapping[int, Rows]
) -> dict[int, list[int]]:
    """Return the unpenalized scorers whose check failed, by the row index of a screened update."""
    accusers: dict[int, list[int]] = {}
    for scorer, rows in checks.items():
        if scorer not in context.registry.penalized:
            failed = (rows[:, ERROR_COLUMN] > context.rules.max_row_error).nonzero()[0]
            for index in failed.tolist():
                if updates[index].is_screened:
                    accusers.setdefault(index, []).append(scorer)
    return accusers
