"""What a study varies: the workers of a round, and how the pool checks and merges."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from devtools.study.results import UpdateOutcome
from hearthline.protocol.arithmetic.merge import compute_mean
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.committees.sample_rules import COLLUDING_PERCENT, PAUSED_PERCENT
from hearthline.protocol.crypto import PublicKey, hash_tagged

AcceptedUpdates = Sequence[tuple[NDArray[np.int16], UpdateOutcome]]


@dataclass(frozen=True, kw_only=True)
class Strategy:
    """Keys that cheat only while they are vetted, the pool is not in a fallback, and no colluder
    has warned them of a replay. Otherwise they train honestly.
    """

    max_cheating_count: int  # keys per round
    withholds_if_warned: bool = False  # instead of training honestly
    reserves_late: bool = False  # to evade the sample


@dataclass(frozen=True)
class Cohort:
    """`key_count` keys with one behavior."""

    behavior: str  # a name or import path for `load_behavior`
    key_count: int
    name: str = ""  # distinguishes cohorts of one behavior; the default is `behavior`
    owner_count: int = 1  # owners share no work, and run in parallel
    is_reference: bool = False
    is_vetted: bool = False  # by the operator, before each key's first round
    shard_divisor: int = 1  # `behavior` declares this fraction of a shard
    strategy: Strategy | None = None  # None: `behavior` in every round

    def list_keys(self) -> list[PublicKey]:
        """Return the keys, which are the same in every round."""
        name = self.name or self.behavior
        return [hash_tagged("study-key", name, index) for index in range(self.key_count)]


def build_honest_cohorts(
    worker_count: int, reference_count: int = 3, *, is_vetted: bool = True
) -> list[Cohort]:
    """Return `worker_count` independent honest workers, including the reference workers."""
    reference_count = min(worker_count, reference_count)
    other_count = worker_count - reference_count
    return [
        Cohort("honest", reference_count, "reference", reference_count, is_reference=True),
        Cohort("honest", other_count, owner_count=other_count, is_vetted=is_vetted),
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
    screened_count: int = 20_000  # sets the evidence per update, whatever the cohorts' size
    # Members whose check seeds the worker does not know. A bare quorum of honest ones has 4.
    checker_count: int = 4
    checks_honest_rows: bool = True  # honest rows always pass, so other studies can skip them
    # Samples, votes and audits. Without them every round counts as certified, and nothing vests.
    has_replays: bool = False
    colluding_percent: int = COLLUDING_PERCENT  # of the validators
    paused_percent: int = PAUSED_PERCENT
    # Per behavior and round. Further keys repeat these updates, which lets many keys train cheaply.
    max_distinct_count: int | None = None
    # The same for unvetted keys without a vote, whose updates change only the order of audits.
    max_unmerged_count: int | None = None
    measures_test_gain: bool = False
    merge_updates: Callable[[AcceptedUpdates], NDArray[np.int16]] = merge_by_mean
    process_count: int = 1
