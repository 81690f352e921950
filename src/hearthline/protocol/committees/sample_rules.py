"""The rules of certification, for the state machine, `verify` and `plan`.

Each eligible key is sampled with the same probability, and learns of it only from a colluding
auditor. Of the samples, `certification_size` are expected to have only honest, present auditors. So
false updates with a share f of the eligible ones escape them all with probability
(1 - f) ** certification_size. journal/certification.md derives the bound that follows.
"""

import heapq
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from fractions import Fraction
from typing import NamedTuple

from hearthline.protocol.committees.audits import build_replay_comparator, is_replay_matching
from hearthline.protocol.committees.draws import BalancedDraw
from hearthline.protocol.committees.votes import MATCH_DISTANCE, Row
from hearthline.protocol.crypto import PublicKey, Seed, expand_seed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.decisions import ReplayVerdict

COLLUDING_PERCENT = 15
PAUSED_PERCENT = 5
_AUDITOR_COUNT_RANGE = (2, 4)  # one auditor could void a round, and nothing would expose a lazy one
_MIN_CONFIRMED_PERCENT = 40  # colluders that contradict every sample of theirs leave 52%


class SamplePlan(NamedTuple):
    """The size of a round's sample."""

    sample_count: int
    auditor_count: int  # per sample

    @property
    def min_confirmed_count(self) -> int:
        """The confirmed samples without which a round falls back."""
        return -(-self.sample_count * _MIN_CONFIRMED_PERCENT // 100)


def plan_samples(parameters: Parameters, validator_count: int) -> SamplePlan:
    """Give a sample more auditors than there are colluders, up to four."""
    validator_count = max(1, validator_count)
    colluder_count = validator_count * COLLUDING_PERCENT // 100
    low, high = _AUDITOR_COUNT_RANGE
    auditor_count = min(validator_count, high, max(low, colluder_count + 1))
    honest_share = 1 - Fraction(colluder_count, validator_count) - Fraction(PAUSED_PERCENT, 100)
    sample_count = math.ceil(parameters.certification_size / honest_share**auditor_count)
    return SamplePlan(sample_count, auditor_count)


def compute_rank(seed: Seed, purpose: str, key: PublicKey) -> bytes:
    """Return the secret rank of `key` in the draw for `purpose`. The lowest ones are drawn."""
    return expand_seed(seed, 16, purpose, key)


def draw_keys(seed: Seed, purpose: str, keys: Iterable[PublicKey], count: int) -> list[PublicKey]:
    """Return the `count` of `keys` with the lowest ranks, in that order."""
    return heapq.nsmallest(count, keys, key=lambda key: compute_rank(seed, purpose, key))


def iterate_sample_auditors(seed: Seed, opening: RoundOpening) -> Iterator[tuple[int, ...]]:
    """Yield the auditors of each sample. Validators that are not excluded get equal shares."""
    validator_count = len(opening.validators)
    auditor_count = plan_samples(opening.parameters, validator_count).auditor_count
    candidates = sorted(set(range(validator_count)).difference(opening.excluded_auditors))
    if len(candidates) < auditor_count:
        candidates = list(range(validator_count))
    draw = BalancedDraw(seed, len(candidates), "sample-auditors")
    while True:
        yield tuple(candidates[i] for i in itertools.islice(draw.iterate_distinct(), auditor_count))


def find_agreeing_rows(audit_tolerance: float, rows: Sequence[Row]) -> list[int]:
    """Return the indexes of the most `rows` that match one of them in both sketches."""
    is_close = build_replay_comparator(audit_tolerance)
    groups = (
        [index for index, other in enumerate(rows) if is_close(other, row, MATCH_DISTANCE)]
        for row in rows
    )
    return max(groups, key=len, default=[])


def find_confirming_rows(
    audit_tolerance: float, auditor_count: int, rows: Sequence[Row], sketch: bytes
) -> list[int]:
    """Return the indexes of the `rows` that confirm a vetted key's update without a vote's result.

    They must be two thirds of the vote's first `auditor_count` draws. Colluders have 6 of 9 about
    as rarely as all 4 seats of a sample, and can block one vote in 11 with the paused validators.
    """
    matching = [i for i, row in enumerate(rows) if is_replay_matching(audit_tolerance, row, sketch)]
    agreeing = find_agreeing_rows(audit_tolerance, [rows[index] for index in matching])
    return [matching[index] for index in agreeing] if 3 * len(agreeing) >= 2 * auditor_count else []


def judge_sample(
    audit_tolerance: float, auditor_count: int, rows: Sequence[Row], sketch: bytes
) -> ReplayVerdict:
    """Return the verdict of the auditors' `rows` on the update with `sketch`."""
    match_count = sum(is_replay_matching(audit_tolerance, row, sketch) for row in rows)
    agreeing_count = len(find_agreeing_rows(audit_tolerance, rows))
    if match_count < len(rows):
        is_unanimous = not match_count and agreeing_count == auditor_count
        return ReplayVerdict.REFUTED if is_unanimous else ReplayVerdict.DISPUTED
    is_confirmed = 2 * agreeing_count > auditor_count
    return ReplayVerdict.CONFIRMED if is_confirmed else ReplayVerdict.UNDECIDED
