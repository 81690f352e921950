"""The standing of a simulated round's keys, and what each of them submits."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from devtools.study.ledger import StudyLedger
from devtools.study.replays import StudyReplays
from devtools.study.settings import Cohort
from hearthline.protocol.committees.sample_rules import draw_keys
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.decisions import Standing


class Assignment(NamedTuple):
    """What `key` submits in one round."""

    key: PublicKey
    cohort: Cohort
    owner_index: int
    standing: Standing
    is_mergeable: bool
    behavior: str
    shard_divisor: int


def list_standings(cohorts: Sequence[Cohort], ledger: StudyLedger) -> dict[PublicKey, Standing]:
    """Add the new keys of `cohorts` to `ledger`, and return the standing of each key."""
    standings = {}
    for cohort in cohorts:
        keys = cohort.list_keys()
        if cohort.is_vetted:
            ledger.established.vet_workers(key for key in keys if key not in ledger.joined_keys)
        ledger.joined_keys.update(keys)
        is_late = cohort.strategy is not None and cohort.strategy.reserves_late
        for key in keys:
            standing = ledger.established.get_standing(key, is_late=is_late)
            standings[key] = Standing.REFERENCE if cohort.is_reference else standing
    return standings


def assign_work(
    seed: Seed,
    opening: RoundOpening,
    cohorts: Sequence[Cohort],
    standings: Mapping[PublicKey, Standing],
    replays: StudyReplays,
) -> Iterator[Assignment]:
    """Yield an assignment for each key that reveals an update."""
    for cohort in cohorts:
        keys, strategy = cohort.list_keys(), cohort.strategy
        cheating_keys, withholding_keys = set(keys), set()
        if strategy:
            vetted = [key for key in keys if standings[key] in (Standing.ELIGIBLE, Standing.LATE)]
            candidates = [] if opening.fallback_reason else vetted
            unwarned = (key for key in candidates if not replays.is_warned(key))
            cheating_keys = set(draw_keys(seed, "cheat", unwarned, strategy.max_cheating_count))
            if strategy.withholds_if_warned:
                withholding_keys = set(filter(replays.is_warned, candidates))
        for index, key in enumerate(keys):
            if key not in withholding_keys:
                is_cheating = key in cheating_keys
                work = (cohort.behavior, cohort.shard_divisor) if is_cheating else ("honest", 1)
                standing, owner_index = standings[key], index % cohort.owner_count
                is_mergeable = standing.is_vetted or replays.has_vote(key)
                yield Assignment(key, cohort, owner_index, standing, is_mergeable, *work)
