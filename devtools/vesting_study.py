"""The product's vesting ledger under strategies that cheat in some rounds, without a model.

A false update earns the highest award, and passes an audit only if all of its auditors collude.
Run `python -m devtools.vesting_study` for a pool of 20,000 keys and 400 validators.
"""

import argparse
import random
import statistics
from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.committees.records import AuditResult, AuditTarget
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.ledger.audit_queue import list_audit_queue
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.shards import Shard

HONEST_AWARD, FALSE_AWARD = 1000, 1500
COLLUDING_SHARE = 0.15


@dataclass(frozen=True)
class Strategy:
    """How one operator of keys behaves. It replaces a key that has failed an audit."""

    name: str
    cheating_probability: float = 0.0
    key_lifetime_rounds: int | None = None
    waits_for_vesting: bool = False  # cheats only with a key that has vested pay
    first_round: int = 1


@dataclass
class StudyResult:
    """Totals by strategy name."""

    trained_counts: Counter[str] = field(default_factory=Counter)
    vested_amounts: Counter[str] = field(default_factory=Counter)
    forfeited_amounts: Counter[str] = field(default_factory=Counter)
    first_vesting_waits: dict[str, list[int]] = field(default_factory=dict)

    def compute_relative_pay(self, name: str) -> float:
        """Return the vested pay per trained update, relative to an honest award."""
        return self.vested_amounts[name] / HONEST_AWARD / max(1, self.trained_counts[name])


class VestingStudy:
    """One pool whose workers follow `strategies`, one each."""

    def __init__(
        self, strategies: list[Strategy], validator_count: int, parameters: Parameters, seed: int
    ) -> None:
        self.result = StudyResult()
        self._strategies = strategies
        self._parameters = parameters
        self._replay_count = validator_count * parameters.replays_per_validator
        self._opening = world.build_first_opening(validator_count, parameters)
        self._random = random.Random(seed)
        self._ledger = VestingLedger()
        self._key_rounds = [strategy.first_round for strategy in strategies]
        self._vested_keys: set[str] = set()

    def run_rounds(self, round_count: int) -> StudyResult:
        """Train for `round_count` rounds, then audit until nothing is pending."""
        number = 0
        while number < round_count or self._ledger.pending_amount:
            number += 1
            audits = self._run_audits(number)
            awards = self._build_awards(number) if number <= round_count else []
            seed = hash_tagged("study", self._random.getrandbits(63))
            for transfer in self._ledger.settle_round(number, seed, awards, audits, []):
                index, key_round = map(int, transfer.key.split())
                name = self._strategies[index].name
                self.result.vested_amounts[name] += transfer.vested
                self.result.forfeited_amounts[name] += transfer.forfeited
                if transfer.forfeited and self._key_rounds[index] == key_round:
                    self._key_rounds[index] = number + 1
                if transfer.vested and transfer.key not in self._vested_keys:
                    self._vested_keys.add(transfer.key)
                    self.result.first_vesting_waits.setdefault(name, []).append(number - key_round)
        return self.result

    def _run_audits(self, number: int) -> list[AuditResult]:
        seed, opening = (
            self._random.randbytes(32).hex(),
            replace(self._opening, round_number=number),
        )
        queue, audits, replay_count = list_audit_queue(self._ledger, opening), [], 0
        for request in self._ledger.build_requests(queue, self._parameters, seed):
            is_captured = self._random.random() < COLLUDING_SHARE**request.auditor_count
            is_passed = request.target.sketch == b"honest" or is_captured
            confirming_count = self._parameters.first_audit_size + self._parameters.audit_size
            replay_count += request.auditor_count if is_passed else confirming_count
            if replay_count > self._replay_count:
                break
            audits.append(AuditResult(request.target, is_passed))
        self._ledger.start_audits(queue[: len(audits)])
        return audits

    def _build_awards(self, number: int) -> list[Award]:
        awards = []
        for index, strategy in enumerate(self._strategies):
            if number < strategy.first_round:
                continue
            if number - self._key_rounds[index] == strategy.key_lifetime_rounds:
                self._key_rounds[index] = number
            key = f"{index} {self._key_rounds[index]}"
            may_cheat = key in self._vested_keys or not strategy.waits_for_vesting
            is_false = may_cheat and self._random.random() < strategy.cheating_probability
            self.result.trained_counts[strategy.name] += not is_false
            target = AuditTarget(number, Shard(key, "", 1), b"false" if is_false else b"honest")
            awards.append(Award(target, FALSE_AWARD if is_false else HONEST_AWARD))
        return awards


CHEATING_STRATEGIES = [
    *(Strategy(f"cheats in {percent}% of rounds", percent / 100) for percent in (1, 10, 50, 100)),
    Strategy("cheats once vested", 1.0, waits_for_vesting=True),
    Strategy("cheats in 10%, leaves after 5 rounds", 0.1, key_lifetime_rounds=5),
    Strategy("cheats, new key every round", 1.0, key_lifetime_rounds=1),
]


def main() -> None:
    """Print each strategy's pay and wait over 300 rounds."""
    argparse.ArgumentParser(description=main.__doc__).parse_args()
    strategies = CHEATING_STRATEGIES * 30
    strategies += [Strategy("honest newcomer", first_round=number) for number in range(60, 260)]
    strategies += [Strategy("honest from round 1")] * (20_000 - len(strategies))
    random.Random(0).shuffle(strategies)
    result = VestingStudy(strategies, 400, Parameters(), seed=1).run_rounds(300)
    for name in sorted(result.trained_counts):
        waits = result.first_vesting_waits.get(name, [0])
        print(
            f"{name}: {result.trained_counts[name]} trained, "
            f"pay {result.compute_relative_pay(name):.3f}, "
            f"first vesting after {statistics.median(waits)} rounds (at most {max(waits)})"
        )


if __name__ == "__main__":
    main()
