"""Measure certification with 15% colluding and 5% paused validators. No model runs.

model: the best long-run false weight of vetted attackers, searched in a model of the sample rules.
weight: the false weight of such attacks in the real state machine.
fallback: the rounds that colluders alone make fall back.
work: evaluations and replays per validator, and the state machine's CPU time.
delay: the seconds that each strategy adds to a round, against the same round without colluders.
"""

import argparse
import functools
import itertools
import multiprocessing
import time
import typing

from msgspec.structs import replace

from benchmarks import simulate_rounds
from devtools.simulation import world
from devtools.simulation.attack_model import CertificationModel
from devtools.simulation.checks import find_violations
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.vetted_attacks import Attack, CertificationStudy, Padding
from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees.sample_rules import COLLUDING_PERCENT
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import decode_state

KEY_SHARES = (0.01, 0.1, 0.3)
CHEATING_SHARES = (0.001, 0.002, 0.003, 0.005, 0.007, 0.01, 0.015, 0.025, 0.05)
SAMPLE_STRATEGIES = ("contradict_samples", "refute_samples", "ignore_samples", "falsify_audits")
# Validators, workers and shard size. A round that its replays cover can wait for them, so it has
# shards as long as `init` chooses: a replay takes up to 29 s.
DELAY_SIZES = (
    (12, 8, 384),
    (12, 500, 64),
    (40, 20, 384),
    (40, 2000, 64),
    (400, 60, 384),
    (400, 20_000, 64),
)


def create_pool(options, validator_count, seed, **overrides):
    """Return a pool whose windows and evaluations are a tenth as long as the defaults."""
    defaults = {
        "commit_window_ms": 42_000,
        "early_close_ms": 0,
        "reveal_window_ms": 12_000,
        "evaluation_time_ms": 100,
        "min_ticket_bits": 0,
        "plateau_rounds": 0,
        "replays_per_validator": options.replays,
    }
    return SimulatedPool(validator_count, Parameters(**defaults | overrides), seed)


def search_attacks(options, validator_count, key_share):
    """Choose the attack on one seed, and measure it on another."""
    models = [
        CertificationModel(validator_count, options.workers, options.weight_ratio, seed)
        for seed in (options.seed, options.seed + 1)
    ]
    lines = []
    for padding in typing.get_args(Padding):
        attacks = [
            Attack(key_share, share, padding, seat_count)
            for share, seat_count in itertools.product(CHEATING_SHARES, (2, 3, 4))
            if share <= key_share
        ]
        attack = max(attacks, key=lambda item: models[0].estimate_false_weight(item, 20_000)[0])
        weight, fallback_share = models[1].estimate_false_weight(attack, 200_000)
        lines.append(
            f"{validator_count} validators, {key_share:.0%} of the keys, {padding}: "
            f"{attack.cheating_share:.1%} cheat, and samples with {attack.captured_seat_count} "
            f"colluders; false weight {weight:.3%}, fallback {fallback_share:.0%}"
        )
    return "\n".join(lines)


def describe_result(result):
    share = result.fallback_counts.total() / result.round_count
    reasons = ", ".join(f"{count} {name}" for name, count in result.fallback_counts.items())
    weight = result.false_weight / result.round_count
    return (
        f"{result.round_count} rounds, false weight {weight:.3%}, fallback {share:.1%} "
        f"({reasons or 'none'}); {'; '.join(result.violations) or 'no violation'}"
    )


def measure_weight(options, validator_count, key_share, padding):
    attack = Attack(key_share, options.cheating_share, padding)
    seed = options.seed + round(100 * key_share) + 100 * typing.get_args(Padding).index(padding)
    pool = create_pool(options, validator_count, seed)
    study = CertificationStudy(pool, options.workers, attack, "confirm_allies", seed)
    for _ in range(options.rounds):
        study.run_round()
    case = f"{validator_count} validators, {key_share:.0%} of the keys, {padding}"
    return f"{case}: {describe_result(study.result)}"


def measure_fallback(options, validator_count, strategy, has_new_keys):
    pool = create_pool(options, validator_count, options.seed, stake_delay_rounds=0)
    study = CertificationStudy(pool, options.workers, Attack(), strategy, options.seed)
    for _ in range(options.rounds):
        study.run_round()
        if has_new_keys:
            study.replace_excluded_colluders()
    case = f"{validator_count} validators, {strategy}{', new keys' * has_new_keys}"
    excluded_count = len(pool.machine.pool.fallback.excluded_auditors)
    return f"{case}: {describe_result(study.result)}; {excluded_count} excluded"


def measure_work(options, worker_count, batch_size):
    """Measure round 2, which also audits. Every slot for a newcomer is taken if there are many."""
    spec = replace(world.SPEC, batch_sequence_count=batch_size)
    parameters = Parameters(min_ticket_bits=0, evaluation_time_ms=1000 * batch_size // 64)
    pool = SimulatedPool(400, parameters, options.seed, spec=spec)
    workers, keys = world.build_keys("worker", worker_count), pool.validator_keys
    newcomer_count = min(
        worker_count // 4, world.build_first_opening(400, parameters, spec).newcomer_capacity
    )
    pool.vet_workers(workers[newcomer_count:])
    pool.offline = set(keys[60:80])
    pool.start_round(workers)
    pool.run_until_final()
    machine = StateMachine(
        pool.genesis_json, pool.secret, decode_state(pool.machine.get_checkpoint())
    )
    pool.log.clear()
    pool.coalition = Coalition("mixed", frozenset(keys[:60]), frozenset())
    pool.start_round(workers)
    record = pool.run_until_final()
    start_s = time.process_time()
    for batch in pool.log:
        machine.apply_batch(batch)
    evaluations, replays = zip(*map(pool.split_work, keys[80:]), strict=True)
    problems = find_violations(record, pool.coalition.validator_keys)
    return (
        f"{record.header.reveal_count} of {worker_count} workers ({newcomer_count} new), "
        f"batches of {batch_size}: at most {max(evaluations):.1f} evaluations and "
        f"{max(replays):.1f} replays (mean {sum(replays) / len(replays):.1f}); "
        f"{record.header.accepted_count} merged; "
        f"{time.process_time() - start_s:.1f} s of CPU; {'; '.join(problems) or 'no violation'}"
    )


def measure_round(options, size, strategy, seed):
    """Return the seconds to finality, the slashed colluders, and the violations."""
    colluder_count = size[0] * COLLUDING_PERCENT // 100 if strategy else 0
    arguments = (
        f"--validators {size[0]} --workers {size[1]} --colluding {colluder_count / size[0]} "
        f"--election-ms 0 --storage-nodes {max(3, size[1] // 100)} "
        f"--shard-sequences {size[2]}"
    )
    round_options = simulate_rounds.build_parser().parse_args(arguments.split())
    pool, record = simulate_rounds.run_rounds(round_options, strategy or "mixed", seed)
    timeline_ms = record.diagnostics.timeline_ms
    slashed_count = sum(item.slashed > 0 for item in record.body.validators)
    problems = find_violations(record, pool.coalition.validator_keys)
    return (timeline_ms["final"] - timeline_ms["reveal_deadline"]) / 1000, slashed_count, problems


def print_delays(options, processes):
    names, seeds = ["", *options.strategies], range(options.seed, options.seed + options.repeats)
    for size in (item for item in DELAY_SIZES if item[0] in options.validators):
        cases = list(itertools.product(names, seeds))
        measure = functools.partial(measure_round, options, size)
        results = dict(zip(cases, processes.starmap(measure, cases, chunksize=1), strict=True))
        controls = " ".join(f"{results['', seed][0]:.2f}" for seed in seeds)
        print(f"{size[0]} validators, {size[1]} workers: {controls} s without colluders")
        for name in names[1:]:
            added = " ".join(f"{results[name, i][0] - results['', i][0]:+.2f}" for i in seeds)
            slashed = " ".join(str(results[name, seed][1]) for seed in seeds)
            problems = sorted({item for seed in seeds for item in results[name, seed][2]})
            print(f"  {name:22}{added} s; slashed {slashed}", *problems, sep="; ", flush=True)


def run_case(measure, options, case):
    return measure(options, *case)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "parts", nargs="*", default=["model", "weight", "fallback", "work", "delay"]
    )
    parser.add_argument("--validators", type=int, nargs="+", default=[12, 40, 400])
    parser.add_argument("--workers", type=int, default=1000, help="of model, weight and fallback")
    parser.add_argument("--rounds", type=int, default=200, help="of weight and fallback")
    parser.add_argument("--replays", type=int, default=2, help="as with default shards; of those")
    parser.add_argument("--key-shares", type=float, nargs="+", default=KEY_SHARES)
    parser.add_argument(
        "--paddings", nargs="+", default=["partial"], choices=typing.get_args(Padding)
    )
    parser.add_argument("--cheating-share", type=float, default=0.005, help="of weight")
    parser.add_argument("--weight-ratio", type=float, default=1.5, help="false to mean; of model")
    parser.add_argument("--strategies", nargs="+", default=list(STRATEGIES), choices=STRATEGIES)
    parser.add_argument("--repeats", type=int, default=3, help="of delay")
    parser.add_argument("--seed", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    strategies = [name for name in SAMPLE_STRATEGIES if name in options.strategies]
    fallback_cases = [(name, False) for name in strategies] + [
        (name, True) for name in strategies[:2]
    ]
    parts = {
        "model": (search_attacks, itertools.product(options.validators, options.key_shares)),
        "weight": (
            measure_weight,
            itertools.product(options.validators, options.key_shares, options.paddings),
        ),
        "fallback": (
            measure_fallback,
            ((count, *case) for count in options.validators for case in fallback_cases),
        ),
        "work": (measure_work, itertools.product((25_000, 100_000), (64, 16))),
    }
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as processes:
        for part in options.parts:
            print(part, flush=True)
            if part == "delay":
                print_delays(options, processes)
                continue
            measure, cases = parts[part]
            for line in processes.imap(functools.partial(run_case, measure, options), cases):
                print(line, flush=True)


if __name__ == "__main__":
    main()
