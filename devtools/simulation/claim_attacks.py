"""Random attacks on newcomers' deferred pay, with the promises that must hold after each.

python -m devtools.simulation.claim_attacks FIRST_SEED SEED_COUNT [FLOOD_FACTOR]
"""

import random
import sys
from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from devtools.simulation.histories import list_problems
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import SetParameters
from hearthline.protocol.ledger.suspects import FLOOD_THRESHOLD
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.training.procedure import TrainingConfig

_ROUND_REWARD = 10**6
_DIVERGED_WORK = Work(divergence_ratio=4.2)
_DIVERGED_COPY = _DIVERGED_WORK._replace(content="copy")
_FALSE_WORKS = (FALSE_WORK, _DIVERGED_COPY, _DIVERGED_COPY, _DIVERGED_COPY._replace(gain_ratio=3))


class ClaimAttack:
    """Honest keys that fail tests and leave, beside floods and keys that cheat at times."""

    def __init__(self, seed: int, flood_factor: int = 1) -> None:
        self._flood_factor = flood_factor
        self._rng = rng = random.Random(seed)
        self._vetted_keys = world.build_keys("vetted", rng.choice((3, 12)))
        parameters = Parameters(
            commit_window_ms=2000,
            reveal_window_ms=6000,
            evaluation_time_ms=100,
            min_ticket_bits=0,
            plateau_rounds=0,
            certification_size=2,
            round_reward=_ROUND_REWARD,
            total_budget=_ROUND_REWARD * rng.choice((0, 2, 4, 8)),
            reference_workers=(self._vetted_keys[0],),
            full_reward_worker_count=rng.choice((4, 30)),
            replays_per_validator=rng.choice((2, 8)),
            slot_retention_rounds=rng.choice((1, 3)),
            scoring=ScoringConfig(gradient_batch_count=2),
            training=TrainingConfig(shard_sequence_count=rng.choice((256, 2048))),
        )
        self.study = PayStudy(SimulatedPool(8, parameters, seed))
        self._honest_keys = set(self._vetted_keys)
        self._false_keys: set[PublicKey] = set()  # that never train

    def run_rounds(self) -> None:
        """Run the attack, end `total_budget` in half of the pools, and run all audits."""
        rng, pool = self._rng, self.study.pool
        state, flood_size = pool.machine.pool, self._flood_factor * rng.choice((0, 3, 12, 30))
        pool.vet_workers(self._vetted_keys)
        flood_round_count, round_count = rng.choice((1, 12)), rng.randrange(2, 13)
        for number in range(round_count):
            if state.get_stop_reason() and not state.vesting.needs_audits:
                break
            state.ticket_bits = 0
            pool.offline = set(rng.sample(pool.validator_keys, rng.choice((0, 0, 1))))
            works = self._draw_works(number, flood_size * (number < flood_round_count))
            self.study.run_round({} if state.get_stop_reason() else works)
        pool.offline = set()
        if rng.random() < 0.5:
            progress = state.progress
            budget = progress.spent_amount + progress.claimed_amount + progress.reserved_amount
            budget += _ROUND_REWARD // 10
            pool.propose_entry(SetParameters(replace(state.parameters, total_budget=budget)))
        self.study.run_remaining_audits()

    def _draw_works(self, number: int, flood_size: int) -> dict[PublicKey, Work]:
        rng = self._rng
        newcomers = world.build_keys(f"newcomer-{number // rng.choice((1, 4))}", 2)
        flood_keys = world.build_keys(f"flood-{number // rng.choice((1, 4))}", flood_size)
        self._honest_keys.update(newcomers)
        self._false_keys.update(flood_keys)
        works = {key: rng.choice((HONEST_WORK, _DIVERGED_WORK)) for key in self._vetted_keys}
        works[self._vetted_keys[0]] = HONEST_WORK
        works |= {key: rng.choice((HONEST_WORK, *[_DIVERGED_WORK] * 3)) for key in newcomers}
        works |= {key: rng.choice(_FALSE_WORKS) for key in flood_keys}
        mixed_keys = world.build_keys("mixed", 3)
        return works | {key: rng.choice((_DIVERGED_WORK, *_FALSE_WORKS)) for key in mixed_keys}

    def list_violations(self) -> Iterator[str]:
        """Yield each broken promise."""
        study, records = self.study, self.study.records
        yield from list_problems(study.pool.genesis_json, records)
        if amount := study.sum_vested(self._false_keys):
            yield f"{amount} has vested for keys that never trained"
        paid_amount = study.vested_amounts.total() + sum(x.header.validator_reward for x in records)
        state = study.pool.machine.pool
        if paid_amount != state.progress.spent_amount:
            yield f"{paid_amount} is paid, but {state.progress.spent_amount} is spent"
        if 0 < state.parameters.total_budget < paid_amount:
            yield f"{paid_amount} is paid, above total_budget"
        earned_amounts, excused_keys, failure_count = Counter[PublicKey](), set[PublicKey](), 0
        for body in (record.body for record in records):
            for update in body.updates:
                earned_amounts[update.commit.key] += update.reward + update.deferred_reward
            remaining_budget = body.opening.remaining_budget
            failure_count += sum(not audit.is_passed for audit in body.audits)
            if remaining_budget is None or remaining_budget >= _ROUND_REWARD:
                failure_count = 0
            if failure_count >= FLOOD_THRESHOLD:  # a flood fills `total_budget`
                excused_keys.update(body.refund_inputs.expired_keys)
        for key in sorted(self._honest_keys - excused_keys):
            if study.vested_amounts[key] < earned_amounts[key]:
                yield f"{key[:8]} vested {study.vested_amounts[key]} of {earned_amounts[key]}"


def main() -> int:
    """Print the violations of each attack."""
    first_seed, seed_count, *flood_factor = map(int, sys.argv[1:])
    failure_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        attack = ClaimAttack(seed, *flood_factor)
        attack.run_rounds()
        violations = list(attack.list_violations())
        print(f"seed {seed}: {len(attack.study.records)} rounds, {violations[:3]}", flush=True)
        failure_count += bool(violations)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
