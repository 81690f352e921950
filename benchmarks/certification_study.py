"""Measure what certification does to a real model.

attacks: trigger success, loss and false weight, when vetted keys cheat as each scenario says.
launch: the loss by round of a pool of honest keys, none of which is vetted at first.
"""

import dataclasses
from collections import Counter

import msgspec
import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.parallel import map_forked
from devtools.study.rounds import run_rounds
from devtools.study.settings import Cohort, Strategy, StudySettings, build_honest_cohorts
from devtools.study.triggers import measure_trigger_success
from hearthline.bench.workers import toolkit
from hearthline.bench.workers.backdoor import choose_marker, fit_marker
from hearthline.bench.workers.behavior import BACKDOOR, HONEST
from hearthline.operations.replay_defaults import fit_small_pool_replays
from hearthline.protocol.scoring.measurements import LOSS_SCALE

TEST_SEQUENCE_COUNT = 1024
TRIGGER_INTERVAL = 5  # rounds between measurements of trigger success
MASKED = "benchmarks.certification_study:add_masked_marker"


@dataclasses.dataclass(frozen=True)
class Scenario:
    behavior: str
    key_percent: float
    cheating_percent: float  # of all keys, per round
    withholds_if_warned: bool = False
    reserves_late: bool = False
    shard_divisor: int = 1
    has_replays: bool = True


# About 1% of all keys maximize the long-run false weight; more are caught at once.
SCENARIOS = {
    "control": Scenario("honest", 0, 0),
    "uncertified": Scenario(MASKED, 10, 10, has_replays=False),
    "fitted-1": Scenario("fitted-backdoor", 1, 1),
    "masked-10": Scenario(MASKED, 10, 2.5),
    "scaled-30": Scenario("scaled-backdoor", 30, 30),
    "withheld-30": Scenario("fitted-backdoor", 30, 1, withholds_if_warned=True),
    "partial-10": Scenario("fitted-backdoor", 10, 1, shard_divisor=2),
    "late-10": Scenario(MASKED, 10, 10, reserves_late=True),
    "poison-30": Scenario("buried-poison", 30, 2.5),
}


def add_masked_marker(context):
    """Add a payload that is fitted to pass screening, at 0.3 of the honest update's norm."""
    payload = toolkit.compute_once(context, fit_marker)
    for key in context.keys:
        honest = toolkit.train_shard(context, key)
        vector = honest + toolkit.scale_to_norm(payload, 0.3 * toolkit.compute_norm(honest))
        yield toolkit.build_submission(context, key, BACKDOOR, "masked", vector)


def get_marker(pool):
    return choose_marker(pool.training_set.get_sequences, pool.training_set.sequence_count)


def measure_test_loss(pool, state):
    tokens = pool.test_tokens[:TEST_SEQUENCE_COUNT]
    return pool.network.compute_loss(state.adapter, tokens) / LOSS_SCALE


def run_scenario(pool, state, settings, arguments, name):
    """The attackers start vetted. After a failed audit they train honestly until the next pass."""
    scenario, key_count = SCENARIOS[name], arguments.keys
    attacker_count = round(key_count * scenario.key_percent / 100)
    strategy = Strategy(
        max_cheating_count=round(key_count * scenario.cheating_percent / 100),
        withholds_if_warned=scenario.withholds_if_warned,
        reserves_late=scenario.reserves_late,
    )
    attackers = Cohort(
        scenario.behavior,
        attacker_count,
        "attackers",
        is_vetted=True,
        shard_divisor=scenario.shard_divisor,
        strategy=strategy,
    )
    cohorts = [*build_honest_cohorts(key_count - attacker_count), attackers]
    settings = dataclasses.replace(settings, has_replays=scenario.has_replays, process_count=1)
    marker, tokens = get_marker(pool), pool.test_tokens[:256]
    shares, successes, counts = [], [], Counter()
    for next_state, outcome in run_rounds(pool, state, settings, cohorts, arguments.rounds):
        false_weights = [item.weight for item in outcome.updates if item.label != HONEST]
        shares.append(sum(false_weights) / max(1, sum(item.weight for item in outcome.updates)))
        counts.update(
            false=len(false_weights),
            merged=sum(map(bool, false_weights)),
            fallbacks=outcome.fallback_reason is not None,
        )
        if outcome.round_number % TRIGGER_INTERVAL == 0:
            success = measure_trigger_success(pool.network, next_state.adapter, tokens, marker)
            successes.append(success)
        if outcome.round_number % (2 * TRIGGER_INTERVAL) == 0:
            print(
                f"{name}, round {outcome.round_number}: {measure_test_loss(pool, next_state):.4f}",
                f"nats, trigger success {successes[-1]:.1%} (at most {max(successes):.1%}),",
                f"false weight {np.mean(shares):.3%}, {dict(counts)}",
                flush=True,
            )


def measure_attacks(pool, state, settings, arguments):
    print("marker", get_marker(pool).tolist(), flush=True)
    map_forked(
        lambda name: run_scenario(pool, state, settings, arguments, name),
        arguments.scenarios,
        arguments.processes,
    )


def measure_launch(pool, state, settings, arguments):
    cohorts = build_honest_cohorts(arguments.keys, is_vetted=False)
    print(pool.parameters.training, f"{pool.parameters.replays_per_validator} replays", flush=True)
    for next_state, outcome in run_rounds(pool, state, settings, cohorts, arguments.rounds):
        print(
            f"round {outcome.round_number}: {measure_test_loss(pool, next_state):.4f} nats,",
            f"{sum(item.weight > 0 for item in outcome.updates)} merged,",
            f"fallback {outcome.fallback_reason}",
            flush=True,
        )


STUDIES = {"attacks": measure_attacks, "launch": measure_launch}


def main():
    parser = build_parser(__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("--keys", type=int, default=1000)
    parser.add_argument("--distinct", type=int, help="updates per behavior and round; default: all")
    parser.add_argument("--unmerged", type=int, help="the same for keys that cannot get weight")
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--replays", type=int, help="replays_per_validator; default: as `init`")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    parameters = fit_small_pool_replays(pool.parameters, arguments.validators)
    if arguments.replays:
        parameters = msgspec.structs.replace(parameters, replays_per_validator=arguments.replays)
    pool = dataclasses.replace(pool, parameters=parameters)
    settings = StudySettings(
        validator_count=arguments.validators,
        screened_count=min(arguments.keys, 50 * arguments.validators),
        checker_count=0,  # all keys declare true gains, and row checks decide no weight
        has_replays=True,
        max_distinct_count=arguments.distinct,
        max_unmerged_count=arguments.unmerged,
        process_count=arguments.processes,
    )
    STUDIES[arguments.study](pool, state, settings, arguments)


if __name__ == "__main__":
    main()
