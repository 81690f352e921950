"""Vetted attackers and colluding auditors against the real state machine, over many rounds."""

import random
from collections import Counter
from dataclasses import dataclass, field
from typing import Literal

from devtools.simulation import world
from devtools.simulation.checks import find_violations, is_false_update
from devtools.simulation.pool import SimulatedPool
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol import entries
from hearthline.protocol.committees.sample_rules import (
    COLLUDING_PERCENT,
    PAUSED_PERCENT,
    plan_samples,
)
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import RoundRecord
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.scoring.measurements import MIN_SEQUENCE_COUNT

# What the attacker's keys that do not cheat do. All but "late" take samples from those that cheat.
Padding = Literal["full", "partial", "withhold", "late"]


@dataclass(frozen=True)
class Attack:
    """An attacker whose keys are vetted again for free. A false update has the largest weight."""

    key_share: float = 0.0
    cheating_share: float = 0.0  # of all keys, in a round that can be certified
    padding: Padding = "full"
    captured_seat_count: int = 4  # colluding auditors with which a sampled key cheats
    # The cheating share of a round that a fallback will follow anyway, for a disputed sample.
    last_cheating_share: float = 0.025


@dataclass
class StudyResult:
    """Sums over the rounds."""

    round_count: int = 0
    false_weight: float = 0.0  # of each round's share
    fallback_counts: Counter[str] = field(default_factory=Counter)  # by reason
    violations: Counter[str] = field(default_factory=Counter)


def draw_paused_count(validator_count: int, rng: random.Random) -> int:
    """Return a count whose mean is PAUSED_PERCENT of `validator_count`."""
    return int(validator_count * PAUSED_PERCENT / 100 + rng.random())


class CertificationStudy:
    """Runs rounds of vetted keys. Other validators are paused in each round."""

    def __init__(
        self, pool: SimulatedPool, worker_count: int, attack: Attack, strategy: str, seed: int
    ) -> None:
        self.result = StudyResult()
        self._pool = pool
        self._attack = attack
        self._strategy = strategy
        self._rng = random.Random(seed)
        self._workers = world.build_keys("worker", worker_count)
        self._allies = self._rng.sample(self._workers, round(attack.key_share * worker_count))
        colluder_count = len(pool.validator_keys) * COLLUDING_PERCENT // 100
        self._colluders = set(self._rng.sample(pool.validator_keys, colluder_count))
        self._past_colluders = set(self._colluders)
        self._is_exposed = False  # the last record shows a dispute about a false update

    def replace_excluded_colluders(self) -> None:
        """Move the stake of each excluded colluder to a new key, which needs the operator."""
        pool, state = self._pool, self._pool.machine.pool
        excluded = sorted(self._colluders.intersection(state.fallback.excluded_auditors))
        keys = world.build_keys(f"validator-{state.next_round_number}", len(excluded))
        for old_key, key in zip(excluded, keys, strict=True):
            pool.propose_entry(entries.RetireValidator(old_key))
            pool.propose_entry(entries.RegisterValidator(key, state.parameters.minimum_stake, key))
        self._colluders = self._colluders.difference(excluded).union(keys)
        self._past_colluders.update(keys)

    def run_round(self) -> RoundRecord:
        """Run one round, and add it to `result`."""
        pool, state = self._pool, self._pool.machine.pool
        honest = [key for key in pool.validator_keys if key not in self._past_colluders]
        pool.offline = set(
            self._rng.sample(honest, draw_paused_count(len(pool.validator_keys), self._rng))
        )
        allies = frozenset(self._allies)
        pool.coalition = Coalition(self._strategy, frozenset(self._colluders), allies)
        pool.vet_workers(self._workers)
        self._submit_updates()
        record = pool.run_until_final()
        assert record is not None, pool.machine.get_status().waiting_for
        pool.log.clear()
        result, updates = self.result, record.body.updates
        false_updates = [item for item in updates if is_false_update(record, item)]
        self._is_exposed = any(item.replay is ReplayVerdict.DISPUTED for item in false_updates)
        total_weight = max(1, sum(item.weight for item in updates))
        result.round_count += 1
        result.false_weight += sum(item.weight for item in false_updates) / total_weight
        result.fallback_counts.update(filter(None, [record.header.fallback_reason]))
        result.violations.update(find_violations(record, pool.coalition.validator_keys))
        if not self._past_colluders.issuperset(state.fallback.excluded_auditors):
            result.violations["an honest auditor is excluded"] += 1
        return record

    def _draw_cheaters(self) -> list[PublicKey]:
        state, attack = self._pool.machine.pool, self._attack
        if state.fallback.round_count or state.vesting.list_refuted_targets():
            return []
        share = attack.last_cheating_share if self._is_exposed else attack.cheating_share
        count = int(share * len(self._workers) + self._rng.random())
        keys = [key for key in self._allies if not self._has_withheld(key)]
        return self._rng.sample(keys, min(count, len(keys)))

    def _has_withheld(self, key: PublicKey) -> bool:
        standing = self._pool.machine.pool.established.standings.get(key)
        return standing is not None and standing.has_withheld

    def _submit_updates(self) -> None:
        pool, attack, cheaters = self._pool, self._attack, self._draw_cheaters()
        others = sorted(set(self._allies).difference(cheaters))
        late = set(others if attack.padding == "late" else ())
        seat_counts = pool.reserve_slots([key for key in self._workers if key not in late], late)
        auditor_count = plan_samples(pool.machine.parameters, len(pool.validators)).auditor_count
        min_seat_count = min(attack.captured_seat_count, auditor_count)
        cheaters = [key for key in cheaters if not seat_counts[key]]
        cheaters += (key for key in self._allies if seat_counts[key] >= min_seat_count)
        others = sorted(set(self._allies).difference(cheaters))
        # A key must deliver in every second round to be in the population of the sample.
        withheld = {key for key in others if not self._has_withheld(key)}
        withheld = withheld if attack.padding == "withhold" else set()
        pool.submit_updates(
            [key for key in self._workers if key not in withheld],
            dict.fromkeys(cheaters, "poison"),
            sequence_counts=dict.fromkeys(
                others if attack.padding != "full" else (), MIN_SEQUENCE_COUNT
            ),
        )
