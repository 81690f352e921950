"""Honest keys' vested pay beside Sybil keys, through the real state machine.

Amounts are in units of what one honest full shard vests without Sybils. Trained shards share a full
pool's budget whoever trains them, so each attack is also compared with a run in which the Sybils
submit only those. The attack's cost is its trained shards less its vested pay.
"""

import argparse

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

HONEST_KEYS = world.build_keys("honest", 10)
PARTIAL_KEY, NEW_KEY = world.build_keys("other", 2)
PARTIAL_WORK = Work(gain_ratio=0.4, shard_share=0.25)
# Attack: (whether each Sybil first passes an audit, its work, whether its keys change each round).
ATTACKS = {
    "never trains": (False, FALSE_WORK, False),
    "never trains, new keys": (False, FALSE_WORK, True),
    "passes an audit first": (True, FALSE_WORK, False),
    "passes, then lowers the median": (True, Work("copy", gain_ratio=0.1), False),
    "passes, then raises the median": (True, Work("copy", gain_ratio=3), False),
    "never trains, lowers the median": (False, Work("copy", gain_ratio=0.1), False),
}


def run_attack(arguments, sybil_count, passes_first=False, work=FALSE_WORK, has_new_keys=False):
    """Return the study, and the Sybils' pay and shard count. A `work` of None submits nothing."""
    parameters = Parameters(
        commit_window_ms=2000,
        reveal_window_ms=12_000,
        evaluation_time_ms=100,
        min_ticket_bits=0,
        plateau_rounds=0,
        replays_per_validator=arguments.replays,
        full_reward_worker_count=arguments.full_reward_workers,
        reference_workers=tuple(HONEST_KEYS[:3]),
        scoring=ScoringConfig(evaluation_budget=64),  # 1,164 slots
    )
    study = PayStudy(SimulatedPool(arguments.validators, parameters, arguments.seed))
    works = dict.fromkeys(HONEST_KEYS, HONEST_WORK) | {PARTIAL_KEY: PARTIAL_WORK}
    study.run_round(works)
    study.run_remaining_audits()
    study.vested_amounts.clear()
    sybils, trained_count = world.build_keys("sybil", sybil_count), 0
    works[NEW_KEY] = HONEST_WORK
    for index in range(arguments.rounds):
        sybils = world.build_keys(f"sybil-{index}", sybil_count) if has_new_keys else sybils
        attackers = [key for key in sybils if study.vested_amounts[key] or not passes_first]
        attack = dict.fromkeys(attackers, work) if work else {}
        if passes_first and not index:
            attack, trained_count = dict.fromkeys(sybils, HONEST_WORK), sybil_count
        study.pool.machine.pool.ticket_bits = 0
        study.run_round(works | attack)
    study.run_remaining_audits(max_round_count=10_000)
    return study, study.vested_amounts.total() - study.sum_vested(works), trained_count


def format_ratios(amounts, expected):
    """Return the relative pay of the worst audited key, the partial key and the new key."""
    groups = (HONEST_KEYS, [PARTIAL_KEY], [NEW_KEY])
    return " ".join(f"{min(amounts[key] / expected[key] for key in keys):.3f}" for keys in groups)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sybils", type=int, nargs="+", default=[100, 1000])
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument("--replays", type=int, default=8)
    parser.add_argument("--full-reward-workers", type=int, default=14)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    control, _, _ = run_attack(arguments, 0)
    expected = control.vested_amounts
    unit = expected[HONEST_KEYS[0]] / arguments.rounds
    print(
        "attack, Sybils: pay against no Sybils; against their trained shards alone;",
        "lost to trained shards; lost to false updates; Sybils' pay; cost; rounds",
    )
    for count in arguments.sybils:
        trained_control, _, _ = run_attack(arguments, count, passes_first=True, work=None)
        for name, attack in ATTACKS.items():
            study, sybil_pay, trained_count = run_attack(arguments, count, *attack)
            same_work = trained_control if trained_count else control
            totals = [item.sum_vested(expected) / unit for item in (control, same_work, study)]
            print(
                f"{name}, {count}: {format_ratios(study.vested_amounts, expected)};",
                f"{format_ratios(study.vested_amounts, same_work.vested_amounts)};",
                f"{totals[0] - totals[1]:.1f}; {totals[1] - totals[2]:.1f};",
                f"{sybil_pay / unit:.1f}; {trained_count - sybil_pay / unit:.1f};",
                len(study.records),
                flush=True,
            )


if __name__ == "__main__":
    main()
