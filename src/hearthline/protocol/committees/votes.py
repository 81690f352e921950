"""Votes on one row of numbers: disputes, losses, gradients and audits.

A vote is decided by matching answers that outnumber all its other assignees by a required margin,
or that are a majority of the pool. An assignee without an answer counts against them, so no
timing and no number of further draws helps colluders: with a share p of the validators, they ever
reach a margin of n with probability at most (p / (1 - p)) ** n.
docs/protocol.md calls the margin a lead.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass

import numpy as np

from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT, is_sketch_close
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid, decode_rows
from hearthline.protocol.committees.records import Answers
from hearthline.protocol.committees.registry import OpenTask, Penalty, TaskRegistry
from hearthline.protocol.committees.tasks import Task
from hearthline.protocol.crypto import Digest

# Distances in tolerances. Honest answers are within 1/16 of each other, and hostile ones move a
# result by at most twice MATCH_DISTANCE, so no honest answer is at PENALTY_DISTANCE from it.
MATCH_DISTANCE = 1 / 8
PENALTY_DISTANCE = 1 / 2
SLASHING_DISTANCE = 8
EXPIRY_TIMEOUT_COUNT = 10  # task timeouts after which three quarters of the pool end a split vote

Row = tuple[int, ...]
# Whether a row is within a number of tolerances of an expected row.
Comparator = Callable[[Row, Row, float], bool]


def compute_median(rows: Iterable[Row]) -> Row:
    """Return the lower median of each column."""
    return tuple(sorted(column)[(len(column) - 1) // 2] for column in zip(*rows, strict=True))


def build_comparator(tolerance: Sequence[int]) -> Comparator:
    """Return the comparator for rows whose columns have the absolute `tolerance`."""
    return lambda row, expected, distance: (
        row == expected
        or all(
            abs(value - expected_value) <= distance * limit
            for value, expected_value, limit in zip(row, expected, tolerance, strict=True)
        )
    )


def build_sketch_comparator(tolerance: float) -> Comparator:
    """Return the comparator for rows of consecutive sketches with the relative `tolerance`."""
    return lambda row, expected, distance: (
        row == expected
        or all(
            is_sketch_close(sketch, expected_sketch, distance * tolerance)
            for sketch, expected_sketch in zip(
                split_sketches(row), split_sketches(expected), strict=True
            )
        )
    )


def split_sketches(row: Row) -> list[bytes]:
    """Return the sketches whose values form `row`."""
    return [values.tobytes() for values in np.array(row, "<i8").reshape(-1, SKETCH_VALUE_COUNT)]


def join_sketches(*sketches: bytes) -> Row:
    """Return the values of `sketches` as one row."""
    return tuple(np.frombuffer(b"".join(sketches), "<i8").tolist())


@dataclass(frozen=True, slots=True)
class VoteResult:
    """The row that a vote or a committee agreed on. An inconclusive one penalizes nobody."""

    description: str
    row: Row
    is_close: Comparator
    penalty: Penalty
    is_conclusive: bool = True

    def penalize_if_deviating(self, registry: TaskRegistry, validator: int, row: Row) -> bool:
        """Penalize `validator` if `row` is beyond PENALTY_DISTANCE; return whether it is.

        Reports conflict when they differ by more than the tolerance, so one of them always is.
        """
        if not self.is_conclusive or self.is_close(row, self.row, PENALTY_DISTANCE):
            return False
        reason = (
            f"reported {list(row)} for {self.description}; the agreed values are {list(self.row)}"
        )
        if self.penalty is Penalty.STAKE:
            registry.suspend_validator(validator, reason, is_slashable=True)
        elif self.penalty is Penalty.PAY:
            registry.forfeit_pay(validator, reason)
        return True


@dataclass(frozen=True, slots=True, kw_only=True)
class VoteSpec:
    """What a vote asks, and how its answers are compared."""

    description: str
    build_task: Callable[[int], Task]  # from the task ID
    input_digest: Digest
    value_count: int
    is_close: Comparator
    work_ms: int  # of the slowest supported validator
    penalty: Penalty = Penalty.PAY


class Vote(OpenTask):
    """A vote that needs a margin of 1: a majority of its assignees."""

    def __init__(self, registry: TaskRegistry, order: Iterator[int], vote_spec: VoteSpec) -> None:
        super().__init__(registry, order)
        self.vote_spec = vote_spec
        self.result: VoteResult | None = None
        self.counted: list[int] = []  # the validators whose median is the result
        self.rows: dict[int, Row] = {}
        self.entries: dict[int, ReportEntry | SumEntry] = {}
        self._matches: dict[int, set[int]] = {}
        self._counted_state: object = None

    @property
    def excluded(self) -> Set[int]:
        """The validators that count neither for nor against any result."""
        return self.registry.suspended

    def advance_vote(self) -> VoteResult | None:
        """Count the answers if anything has changed, and return the result if there is one."""
        if not self.is_open:
            return self.result
        registry, is_expired = self.registry, self._is_expired()
        state = (
            len(self.rows),
            self.draw_count,
            registry.suspended,
            registry.penalized,
            is_expired,
        )
        if state == self._counted_state:
            return None
        self._counted_state = state
        voters = self._list_voters()
        if voters and not self.count_missing(self.awaited):
            self._set_result(self._find_cluster(), is_conclusive=True)
            return self.result
        self.draw_missing(self.get_max_draw_count())
        is_split = self._is_split(self._find_cluster())
        if (is_split or is_expired) and len(voters) > len(self.awaited):
            self._set_result(voters, is_conclusive=False)
        return self.result

    def count_missing(self, absent: Set[int]) -> int:
        """Assume that all other awaited assignees join the largest group of matching answers."""
        return self._count_missing_matches(self._find_cluster(), absent)

    def _count_missing_matches(self, cluster: list[int], absent: Set[int]) -> int:
        match_count, excluded = len(cluster) + len(self.awaited - absent), self.excluded
        margin = 2 * match_count - len(self.assigned_ms.keys() - excluded)
        majority = (len(self.registry.keys) - len(excluded)) // 2 + 1
        return max(0, min(self.get_required_margin(cluster) - margin, majority - match_count))

    def get_max_draw_count(self) -> int:
        """Return the draws after which a split vote is inconclusive."""
        return self.registry.parameters.jury_size

    def get_required_margin(self, cluster: list[int]) -> int:
        """Return the margin with which the matching answers of `cluster` decide the vote."""
        return 1

    def has_dissent(self, cluster: list[int]) -> bool:
        """Return whether the result of `cluster` would penalize a further validator."""
        others = self.rows.keys() - self.registry.penalized - set(cluster)
        if not others:
            return False
        median, is_close = (
            compute_median(self.rows[item] for item in cluster),
            self.vote_spec.is_close,
        )
        return any(not is_close(self.rows[item], median, PENALTY_DISTANCE) for item in others)

    def publish_assignment(self, validator: int) -> None:
        """Publish the task of `vote_spec`."""
        self.registry.publish_event([validator], self.vote_spec.build_task(self.task_id))

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a report of one row."""
        return (
            isinstance(answer, Report)
            and answer.input_digest == self.vote_spec.input_digest
            and are_rows_valid(answer.values, (1, self.vote_spec.value_count))
        )

    def decode_answer(self, entry: ReportEntry | SumEntry) -> Row:
        """Return the row of a valid answer."""
        assert isinstance(entry, ReportEntry)
        rows = decode_rows(entry.message.body.values, (1, self.vote_spec.value_count))
        assert rows is not None
        return tuple(rows[0].tolist())

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Record which earlier answers the new one matches."""
        row, matches = self.decode_answer(entry), {validator}
        for other, other_row in self.rows.items():
            if self.vote_spec.is_close(row, other_row, MATCH_DISTANCE):
                matches.add(other)
                self._matches[other].add(validator)
        self.rows[validator], self.entries[validator], self._matches[validator] = (
            row,
            entry,
            matches,
        )

    def describe_progress(self) -> str:
        """Return what the vote is waiting for."""
        return (
            f"a majority of validators to agree on {self.vote_spec.description} "
            f"({len(self.rows)} of {len(self.assigned_ms)} have answered)"
        )

    def build_answers(self) -> Answers:
        """Return the counted reports."""
        entries = (self.entries[validator] for validator in self.counted)
        reports = tuple(entry.message for entry in entries if isinstance(entry, ReportEntry))
        return Answers(self.draw_count, reports)

    def _list_voters(self) -> list[int]:
        excluded = self.excluded
        return [validator for validator in self.rows if validator not in excluded]

    def _is_split(self, cluster: list[int]) -> bool:
        """Return whether the draws are used up, and the awaited could not complete `cluster`."""
        is_drawn = self.draw_count >= min(self.get_max_draw_count(), len(self.registry.keys))
        return is_drawn and self._count_missing_matches(cluster, frozenset()) > 0

    def _find_cluster(self) -> list[int]:
        """Return the most counted validators whose answers match one of them."""
        excluded = self.excluded
        groups = (group - excluded for item, group in self._matches.items() if item not in excluded)
        return sorted(max(groups, key=len, default=()))

    def _is_expired(self) -> bool:
        registry = self.registry
        if 4 * len(self.rows) < 3 * (len(registry.keys) - len(registry.suspended)) or not self.rows:
            return False
        timeout_ms = EXPIRY_TIMEOUT_COUNT * registry.parameters.task_timeout_ms
        idle_ms = registry.clock_ms - max(self.answered_ms.values())
        return idle_ms >= timeout_ms + self.vote_spec.work_ms

    def _set_result(self, voters: list[int], *, is_conclusive: bool) -> None:
        vote_spec, median = self.vote_spec, compute_median(self.rows[item] for item in voters)
        self.counted = voters
        self.result = VoteResult(
            vote_spec.description, median, vote_spec.is_close, vote_spec.penalty, is_conclusive
        )
        self.close_task()
        for validator, row in self.rows.items():
            self.result.penalize_if_deviating(self.registry, validator, row)


def open_majority_vote(
    registry: TaskRegistry, order: Iterator[int], vote_spec: VoteSpec, vote_class: type[Vote] = Vote
) -> Vote:
    """Open a vote among `jury_size` validators."""
    vote = vote_class(registry, order, vote_spec)
    while len(vote.assigned_ms) < registry.parameters.jury_size:
        if vote.draw_count == len(registry.keys):
            break
        vote.extend_draws(vote.draw_count + 1)
    return vote


def compute_penalty_margin(jury_size: int) -> int:
    """Return the margin that 15% colluders reach about as rarely as a majority of `jury_size`."""
    return jury_size // 4 + 1
