"""What a study varies: the workers of a round, and how the pool checks and merges."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from devtools.study.results import UpdateOutcome
from hearthline.protocol.arithmetic.merge import compute_mean, compute_weighted_sum

AcceptedUpdates = Sequence[tuple[NDArray[np.int16], UpdateOutcome]]


@dataclass(frozen=True)
class Cohort:
    """`key_count` keys with one behavior."""

    behavior: str  # a name or import path for `load_behavior`
    key_count: int
    name: str = ""  # distinguishes cohorts of one behavior; the default is `behavior`
    owner_count: int = 1  # owners share no work, and run in parallel
    is_reference: bool = False


def build_honest_cohorts(worker_count: int, reference_count: int = 3) -> list[Cohort]:
    """Return `worker_count` independent honest workers, including the reference workers."""
    reference_count = min(worker_count, reference_count)
    other_count = worker_count - reference_count
    return [
        Cohort("honest", reference_count, "reference", reference_count, is_reference=True),
        Cohort("honest", other_count, owner_count=other_count),
    ]


def merge_by_mean(updates: AcceptedUpdates) -> NDArray[np.int16]:
    """Return the weighted mean, as the merge tree computes it."""
    terms = [(values, outcome.weight) for values, outcome in updates]
    total = compute_weighted_sum(len(updates[0][0]), terms)
    return compute_mean(total, sum(weight for _, weight in terms))


@dataclass(frozen=True, kw_only=True)
class StudySettings:
    """The defaults give each update the evidence of a pool with 50 workers per validator."""

    validator_count: int = 400
    commit_count: int = 20_000  # sets the evidence per update, whatever the cohorts' size
    # Members whose check seeds the worker does not know. A bare quorum of honest ones has 4.
    checker_count: int = 4
    checks_honest_rows: bool = True  # honest rows always pass, so other studies can skip them
    has_in_round_audits: bool = False  # a replay of each update enters its credit
    replays_accepted_attacks: bool = False  # only to record whether a later audit would pass
    measures_test_gain: bool = False
    merge_updates: Callable[[AcceptedUpdates], NDArray[np.int16]] = merge_by_mean
    process_count: int = 1
