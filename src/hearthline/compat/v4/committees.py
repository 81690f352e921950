"""The draws of committees and auditors, and the rules by which they decide."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.compat.v4.genesis import ModelSpec
from hearthline.compat.v4.parameters import (
    GRADIENT_PASS_COST,
    Measurement,
    Parameters,
    RowCheck,
    ScoringRules,
)
from hearthline.compat.v4.records import RoundOpening
from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT, is_sketch_close
from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.sampling import compute_shuffle, draw_integers

# Updates per committee on which a member shares its check seed with another member, at most.
SHARED_SEED_COUNT = 12
PENALTY_DISTANCE = 1 / 2
Row = tuple[int, ...]
# Whether a row is within a number of tolerances of an expected row.
Comparator = Callable[[Row, Row, float], bool]
Rows = NDArray[np.int64]
MEASUREMENT_WIDTH = len(Measurement._fields)
ROW_CHECK_WIDTH = len(RowCheck._fields)
ROW_ERROR_COLUMN = MEASUREMENT_WIDTH + RowCheck._fields.index("error")
# Colluders are a majority of that many draws as rarely as they reach the margin.
_DRAWS_PER_MARGIN = 4
AUDIT_VALUE_COUNT = 2 * SKETCH_VALUE_COUNT  # the update's sketch, then the optimizer state's
FAILURE_EXTRA_LEAD = 3  # beyond `first_audit_size`: 180 times less likely for 15% colluders
MAX_STEP_PART_COUNT = 4  # smaller parts have larger rounding errors
EVALUATION_VOTE_INDEX = -1
MAX_LEAF_UPDATE_COUNT = 6000  # with values of 8 bytes, a report has 448 kB; a request has 512 KiB


def compute_committee_count(parameters: Parameters, validator_count: int) -> int:
    """Return the number of committees, which does not depend on the number of workers."""
    if validator_count <= parameters.committee_size:
        return 1
    return validator_count * parameters.seats_per_validator // parameters.committee_size


def iterate_rotation(order: list[int], offset: int) -> Iterator[int]:
    """Yield all of `order`, cyclically from `offset`."""
    return (order[(offset + index) % len(order)] for index in range(len(order)))


class BalancedDraw:
    """Draws from consecutive shuffles, so that all validators are drawn equally often."""

    def __init__(self, seed: Seed, validator_count: int, label: str) -> None:
        self._shuffles = (
            compute_shuffle(seed, validator_count, label, index) for index in itertools.count()
        )
        self._remaining: list[int] = []
        self._validator_count = validator_count

    def iterate_distinct(self, excluded: Iterable[int] = ()) -> Iterator[int]:
        """Yield each validator outside `excluded` once. Skipped ones are left for the next task."""
        drawn = set(excluded)
        while len(drawn) < self._validator_count:
            validator = next((item for item in self._remaining if item not in drawn), None)
            if validator is None:
                self._remaining += next(self._shuffles)
                continue
            self._remaining.remove(validator)
            drawn.add(validator)
            yield validator


class Draws:
    """The committees of one round's commitments, and the orders of its votes."""

    def __init__(
        self, seed: Seed, parameters: Parameters, validator_count: int, commit_count: int
    ) -> None:
        self.committee_size = size = min(parameters.committee_size, validator_count)
        self._seed = seed
        self._jury_size = parameters.jury_size
        self._validator_count = validator_count
        count = compute_committee_count(parameters, validator_count)
        draw = BalancedDraw(seed, validator_count, "committees")
        self.committees = [
            list(itertools.islice(draw.iterate_distinct(), size)) for _ in range(count)
        ]
        shuffle = compute_shuffle(seed, commit_count, "updates")
        self.committee_indexes = [index % count for index in shuffle]  # by update index
        bound = max(size, (size - 1) * commit_count // (count * SHARED_SEED_COUNT))
        self._sharing_members = draw_integers(seed, commit_count, bound, "sharing").tolist()
        self._owning_members = draw_integers(seed, commit_count, size, "owning").tolist()
        self._check_seeds: dict[int, dict[int, Seed]] = defaultdict(dict)  # filled before the burst
        self.sum_order = compute_shuffle(seed, validator_count, "sums")
        self._orders = {
            label: compute_shuffle(seed, validator_count, label)
            for label in ("gradients", "losses", "disputes")
        }

    def iterate_committee(self, committee_index: int) -> Iterator[int]:
        """Yield a committee's members, then its backups."""
        members = self.committees[committee_index]
        yield from members
        shuffle = compute_shuffle(self._seed, self._validator_count, "backups", committee_index)
        yield from (validator for validator in shuffle if validator not in members)

    def iterate_gradient_voters(self, batch_index: int, batch_count: int) -> Iterator[int]:
        """Yield the validators for the gradient of one of `batch_count` batches."""
        offset = batch_index * self._validator_count // batch_count
        return iterate_rotation(self._orders["gradients"], offset)

    def iterate_loss_voters(self, vote_index: int) -> Iterator[int]:
        """Yield the validators of a step vote, or of the evaluation if `vote_index` is -1."""
        return iterate_rotation(self._orders["losses"], vote_index * self._jury_size)

    def iterate_dispute_voters(self, dispute_index: int) -> Iterator[int]:
        """Yield the validators of a dispute."""
        return iterate_rotation(self._orders["disputes"], dispute_index * self._jury_size)

    def find_shared_seed(self, update_index: int) -> tuple[int, int] | None:
        """Return the member that uses another one's check seed for an update, and that other one.

        No member knows which of its seeds are shared, so a row check that it did not compute
        risks a conflict, at no cost to honest members.
        """
        members = self.committees[self.committee_indexes[update_index]]
        sharing, owning = self._sharing_members[update_index], self._owning_members[update_index]
        return (members[sharing], members[owning]) if owning != sharing < len(members) else None

    def derive_check_seed(self, update_index: int, validator: int) -> Seed:
        """Return the seed that selects the rows which `validator` checks in an update."""
        seeds = self._check_seeds[update_index]
        if validator not in seeds:
            pair = self.find_shared_seed(update_index)
            owner = pair[1] if pair and pair[0] == validator else validator
            seeds[validator] = hash_tagged("check-seed", self._seed, update_index, owner)
        return seeds[validator]


@functools.lru_cache(maxsize=8)
def _shuffle_auditors(seed: Seed, validator_count: int) -> list[int]:
    return compute_shuffle(seed, validator_count, "auditors")


def list_auditor_order(seed: Seed, validators: Sequence[PublicKey], offset: int) -> list[PublicKey]:
    """Return the order of an audit that starts in the round with `seed` and `validators`."""
    indexes = iterate_rotation(_shuffle_auditors(seed, len(validators)), offset)
    return [validators[index] for index in indexes]


def convert_auditor_order(
    order: Iterable[PublicKey], indexes: Mapping[PublicKey, int]
) -> list[int]:
    """Return `order` as the validator `indexes` of a later round, with its newcomers last."""
    return [indexes[key] for key in dict.fromkeys((*order, *indexes)) if key in indexes]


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


def split_sketches(row: Row) -> list[bytes]:
    """Return the sketches whose values form `row`."""
    return [values.tobytes() for values in np.array(row, "<i8").reshape(-1, SKETCH_VALUE_COUNT)]


def compute_penalty_margin(jury_size: int) -> int:
    """Return the margin that 15% colluders reach about as rarely as a majority of `jury_size`."""
    return jury_size // 4 + 1


def compute_medians(reports: Iterable[Rows]) -> Rows:
    """Return the lower median of each value of `reports`."""
    values = np.array(list(reports))
    values.sort(axis=0)
    medians: Rows = values[(len(values) - 1) // 2]
    return medians


class Lock(msgspec.Struct, frozen=True):
    """A committee locks at `clock_ms` without the reports of `absent`, unless its state changes."""

    clock_ms: float
    absent: list[int]


def compute_quorum(parameters: Parameters, assignee_count: int) -> int:
    """Return the reports that `assignee_count` unsuspended assignees need.

    It grows with every second backup, or else enough draws would reach any validators at all.
    """
    return parameters.quorum_size + max(0, assignee_count - parameters.committee_size) // 2


def decide_lock(
    opening: RoundOpening,
    members: Sequence[int],
    backups: Sequence[int],
    *,
    reporters: Container[int],
    suspended: Container[int],
    has_dissent: bool = False,
    compute_grace_end_ms: Callable[[list[int]], float] = lambda absent: 0,
) -> Lock | None:
    """Return when a committee locks, or None if it needs a further report or a dispute's result.

    `backups` are in the order of their draw. A record has no times, so `verify` passes no grace.
    """
    if has_dissent:
        return None
    min_count = len(members) + (0 if opening.protocol_rules.locks_on_prefix else len(backups))
    absent: list[int] = []
    assignee_count = report_count = 0
    for count, validator in enumerate((*members, *backups), 1):
        assignee_count += validator not in suspended
        if validator in reporters:
            report_count += 1
        elif validator not in suspended:
            absent.append(validator)
        if count >= min_count and report_count >= compute_quorum(
            opening.parameters, assignee_count
        ):
            return Lock(compute_grace_end_ms(absent) if absent else 0, absent)
    return None


def get_tolerance(rules: ScoringRules, checker: int | None) -> Row:
    """Return the tolerance of a row check if there is a `checker`, else that of a measurement."""
    return rules.tolerance if checker is None else rules.row_tolerance


def compute_review_margin(parameters: Parameters, draw_count: int = 0) -> int:
    """Return the margin that decides a row of a review with `draw_count` draws."""
    margin = max(parameters.committee_size, compute_penalty_margin(parameters.jury_size))
    return margin if draw_count < _DRAWS_PER_MARGIN * margin else 1


def list_inexact_conflicts(reports: Sequence[NDArray[np.int64]], tolerance: Row) -> list[int]:
    """Return the indexes of the rows in which floating-point values of `reports` conflict."""
    if len(reports) < 2:
        return []
    limits = np.array(tolerance)
    ranges = np.ptp(np.array(reports)[..., : len(limits)], axis=0)
    indexes: list[int] = np.flatnonzero(((ranges > limits) & (limits > 0)).any(axis=1)).tolist()
    return indexes


def apply_review(median: Sequence[int], reviewed: Sequence[int], tolerance: Row) -> list[int]:
    """Return the exact values of a committee's `median`, and the other values of `reviewed`."""
    columns = zip(median, reviewed, tolerance, strict=True)
    return [reviewed_value if limit else value for value, reviewed_value, limit in columns]


def compute_failure_margin(parameters: Parameters) -> int:
    """Return the margin of matching replays that a failure needs."""
    return max(parameters.first_audit_size, parameters.audit_size) + FAILURE_EXTRA_LEAD


def compute_audits_per_round(parameters: Parameters, validator_count: int, margin: int) -> int:
    """Return how many audits that need `margin` a round ends, if every auditor answers."""
    budget = parameters.replays_per_validator * validator_count
    return max(1, budget // min(margin, validator_count // 2 + 1))


@functools.lru_cache(maxsize=4096)  # finality repeats the comparison that ended each audit
def is_replay_matching(audit_tolerance: float, row: Row, sketch: bytes) -> bool:
    """Return whether the update with `sketch` is the result of the replay that `row` describes."""
    return is_sketch_close(sketch, split_sketches(row)[0], audit_tolerance)


def compute_max_suspended_count(validator_count: int) -> int:
    """Return the most suspensions that stand. More indicate a bug or mixed versions."""
    return min(validator_count - 1, max(1, validator_count // 3))


def count_replay_tokens(spec: ModelSpec, sequence_count: int) -> int:
    """Return the tokens of training on `sequence_count` sequences."""
    return GRADIENT_PASS_COST * sequence_count * spec.sequence_length


def count_gradient_tokens(spec: ModelSpec) -> int:
    """Return the tokens of the gradient of one held-out batch."""
    return GRADIENT_PASS_COST * spec.batch_token_count


def list_steps(opening: RoundOpening) -> list[int]:
    """Return step 0 and the candidates, in the order of their votes."""
    return sorted({0, *opening.procedure.step_candidates})


def compute_step_part_count(spec: ModelSpec, opening: RoundOpening) -> int:
    """Return the most equal parts of the step batch for which no validator is in two votes."""
    candidate_count = max(1, len(opening.procedure.step_candidates))
    limit = len(opening.validators) // (candidate_count * opening.parameters.jury_size)
    counts = range(2, min(limit, MAX_STEP_PART_COUNT) + 1)
    return max((count for count in counts if spec.batch_sequence_count % count == 0), default=1)


def compute_step_losses(steps: list[int], part_losses: list[int]) -> tuple[tuple[int, int], ...]:
    """Return (step, loss) from the losses of all votes, which are ordered by step."""
    count = len(part_losses) // len(steps)
    return tuple(
        (step, sum(part_losses[index * count : (index + 1) * count]) // count)
        for index, step in enumerate(steps)
    )
