"""What a study varies: the workers of a round, and how the pool scores and merges."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.merge import compute_mean, compute_weighted_sum
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

WeightedUpdates = Sequence[tuple[NDArray[np.int16], int]]


@dataclass(frozen=True)
class Cohort:
    """`key_count` keys with one behavior."""

    behavior: str  # a name or import path for `load_behavior`
    key_count: int
    name: str = ""  # distinguishes cohorts of one behavior; the default is `behavior`
    owner_count: int = 1  # owners share no work, and run in parallel
    proof_sequence_count: int | None = None
    is_reference: bool = False
    has_new_keys: bool = False  # every round, as newcomers do


def build_honest_cohorts(worker_count: int, reference_count: int = 3) -> list[Cohort]:
    """Return `worker_count` independent honest workers, including the reference workers."""
    other_count = worker_count - reference_count
    return [
        Cohort("honest", reference_count, "reference", reference_count, is_reference=True),
        Cohort("honest", other_count, owner_count=other_count),
    ]


def merge_by_mean(updates: WeightedUpdates) -> NDArray[np.int16]:
    """Return the weighted mean, as the merge tree computes it."""
    total = compute_weighted_sum(len(updates[0][0]), updates)
    return compute_mean(total, sum(weight for _, weight in updates))


def merge_by_median(updates: WeightedUpdates) -> NDArray[np.int16]:
    """Return the coordinate-wise median: a backdoor defence that a merge tree cannot compute."""
    median: NDArray[np.float64] = np.median([values for values, _ in updates], axis=0)
    return median.astype(np.int16)


@dataclass(frozen=True, kw_only=True)
class StudySettings:
    """The defaults are the product's, at 50 workers per validator and committees of 7."""

    parameters: Parameters = field(
        default_factory=lambda: Parameters(scoring=ScoringConfig(mode="bounded"))
    )
    updates_per_validator: int = 350  # sets the evidence per update, whatever the cohorts' size
    merge_updates: Callable[[WeightedUpdates], NDArray[np.int16]] = merge_by_mean
    audited_labels: tuple[str, ...] = ()  # updates whose loss at the full step is measured too
    process_count: int = 1
