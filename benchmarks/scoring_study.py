"""Measure the pending, vested and weighted share of honest and of always cheating keys.

A pool runs from its launch with a real model, and then audits until nothing is pending. Attackers
take part in --attack-rounds. Their keys never train honestly, so no colluder can get them vetted.
"""

import dataclasses
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.scoring_setup import build_parser, load_pool, start_study
from devtools.study.rounds import StudyRound, run_remaining_audits
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.bench.workers.behavior import DEFAULT_ATTACKER_MIX, HONEST
from hearthline.pool.training_set import TrainingSet

BEHAVIORS = [name for name in DEFAULT_ATTACKER_MIX if name not in ("part-time", "key-rotation")]
PARTIAL_DIVISORS = (2, 8)


def add_data(pool, added_pool, percent):
    """Return `pool` after an addition that makes up `percent` of its text."""

    def mix_rows(rows, added_rows):
        count = min(len(rows) * 100 // (100 - percent), len(added_rows) * 100 // percent)
        added_count = count * percent // 100
        return np.concatenate([rows[: count - added_count], added_rows[:added_count]])

    sets = (pool.training_set, added_pool.training_set)
    training_rows = mix_rows(*(item.get_sequences(range(item.sequence_count)) for item in sets))
    return dataclasses.replace(
        pool,
        training_set=TrainingSet([training_rows]),
        held_out_tokens=mix_rows(pool.held_out_tokens, added_pool.held_out_tokens),
        added_segment_count=pool.added_segment_count + 1,
    )


def build_attackers(arguments):
    cohorts = [Cohort(name, arguments.attempts) for name in arguments.behaviors]
    return cohorts + [
        Cohort(name, arguments.attempts, f"{name} 1/{divisor}", shard_divisor=divisor)
        for name in arguments.partial_behaviors
        for divisor in PARTIAL_DIVISORS
    ]


def print_round(outcome):
    honest = [item for item in outcome.updates if item.label == HONEST]
    reasons = Counter(str(item.zero_reason or item.deferral_reason or "pending") for item in honest)
    paid = Counter(item.cohort for item in outcome.updates if item.label != HONEST and item.reward)
    print(
        f"round {outcome.round_number}: min_excess {outcome.rules.min_excess},",
        f"fallback {outcome.fallback_reason}, honest {dict(reasons)}, pending {dict(paid)}",
        flush=True,
    )


def print_totals(updates, transfers):
    """A key's updates count as paid only if everything that it was awarded has vested."""
    vested, awarded, groups = Counter(), Counter(), defaultdict(list)
    for transfer in transfers:
        vested[transfer.key] += transfer.vested
    for item in updates:
        awarded[item.key] += item.reward + item.deferred_reward
        groups[HONEST if item.label == HONEST else item.cohort].append(item)
    print("cohort: updates, pending, deferred, paid in the end, weighted, vested / awarded amount")
    for name, group in groups.items():
        keys = {item.key for item in group}
        awarded_updates = [item for item in group if item.reward or item.deferred_reward]
        print(
            f"{name}: {len(group)}, {sum(item.reward > 0 for item in group)},",
            f"{sum(item.deferred_reward > 0 for item in group)},",
            f"{sum(vested[item.key] == awarded[item.key] for item in awarded_updates)},",
            f"{sum(item.weight > 0 for item in group)},",
            f"{sum(vested[key] for key in keys)} / {sum(awarded[key] for key in keys)}",
        )


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--keys", type=int, default=480, help="honest ones")
    parser.add_argument("--distinct", type=int, default=16, help="updates per behavior and round")
    parser.add_argument("--validators", type=int, default=40)
    parser.add_argument("--workers-per-validator", type=int, default=50, help="sets the evidence")
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--attack-rounds", type=int, nargs="*", default=[1, 2, 4, 8, 16])
    parser.add_argument("--attempts", type=int, default=8, help="per behavior and attack round")
    parser.add_argument("--behaviors", nargs="*", default=BEHAVIORS)
    parser.add_argument("--partial-behaviors", nargs="*", default=["noise", "clone"])
    parser.add_argument("--added-data", type=Path, nargs="+")
    parser.add_argument("--added-percent", type=int, default=28)
    parser.add_argument("--addition-round", type=int, default=4, help="the first with added data")
    parser.add_argument("--outcomes", type=Path, help="write each round here as a line of JSON")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    settings = StudySettings(
        validator_count=arguments.validators,
        screened_count=arguments.validators * arguments.workers_per_validator,
        checks_honest_rows=False,
        has_replays=arguments.mode == "replayed",
        max_distinct_count=arguments.distinct,
        process_count=arguments.processes,
    )
    honest_cohorts = build_honest_cohorts(arguments.keys, is_vetted=False)
    updates, transfers = [], []
    for number in range(state.round_number, arguments.rounds + 1):
        if arguments.added_data and number == arguments.addition_round:
            added_pool, _ = load_pool(arguments, arguments.added_data)
            pool = add_data(pool, added_pool, arguments.added_percent)
        attackers = build_attackers(arguments) if number in arguments.attack_rounds else []
        state, outcome = StudyRound(pool, state, settings).run_cohorts(honest_cohorts + attackers)
        updates += outcome.updates
        transfers += outcome.transfers
        print_round(outcome)
        if arguments.outcomes:
            with arguments.outcomes.open("ab") as file:
                file.write(msgspec.json.encode(outcome) + b"\n")
    print_totals(updates, transfers + run_remaining_audits(pool, state, settings, outcome))


if __name__ == "__main__":
    main()
