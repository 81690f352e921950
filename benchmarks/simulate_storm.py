"""Print the stages and costs of simulated rounds of the real state machine, by coalition strategy.

Stage times are means over the seeds, in seconds; the other columns are of the worst seed.
"""

import argparse
import dataclasses
import itertools
import multiprocessing
import statistics

from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.simulation.audit import count_wrong_scores, find_violations
from hearthline.bench.simulation.pool import SimulatedPool, start_hostile_round
from hearthline.bench.simulation.timing import STORM_TIMING
from hearthline.protocol.parameters import Parameters

MILESTONES = ("sealed", "majority_reported", "scored", "merged", "step_chosen", "final")
# name: (whether the colluders time their workers' reveals, evaluation_time_ms, speed range)
VARIANTS = {
    "storm": (False, 1600, STORM_TIMING.speed_range),
    "timed-reveals": (True, 1600, STORM_TIMING.speed_range),
    "padded": (False, 2000, (1.0, 1.15)),
}


def simulate_round(options, variant, strategy, seed):
    """Return the seconds of each stage, the round's costs, and its violations."""
    has_workers, evaluation_time_ms, speed_range = VARIANTS[variant]
    parameters = Parameters(
        commit_window_ms=1000,
        max_workers=2 * options.workers,
        committee_size=options.committee_size,
        evaluation_time_ms=evaluation_time_ms,
    )
    timing = dataclasses.replace(STORM_TIMING, speed_range=speed_range)
    pool = SimulatedPool(options.validators, parameters, seed, timing)
    is_calm = strategy == "calm"
    start_hostile_round(
        pool,
        "mixed" if is_calm else strategy,
        worker_count=options.workers,
        colluding_share=0 if is_calm else options.colluding,
        paused_share=0 if is_calm else options.paused,
        has_workers=has_workers,
        seed=seed,
    )
    record, colluders = pool.run_until_final(), pool.coalition.validator_keys
    times_ms = [record.header.timeline_ms[name] for name in ("reveal_deadline", *MILESTONES)]
    return (
        [(end_ms - start_ms) / 1000 for start_ms, end_ms in itertools.pairwise(times_ms)],
        max(pool.get_evaluation_count(key) for key in set(pool.validator_keys) - colluders),
        record.header.jury_count,
        count_wrong_scores(record),
        find_violations(record, colluders),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=20_000)
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--committee-size", type=int, default=Parameters().committee_size)
    parser.add_argument("--colluding", type=float, default=0.15)
    parser.add_argument("--paused", type=float, default=0.05)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(10, 16))
    parser.add_argument("--processes", type=int, default=None)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--strategies", nargs="+", default=["calm", *STRATEGIES])
    options = parser.parse_args()
    columns = ("Variant", "Strategy", *MILESTONES, "Mean", "Worst", "Evaluations")
    columns += ("Juries", "Wrong scores", "Violations")
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    with multiprocessing.Pool(options.processes) as processes:
        for case in itertools.product(options.variants, options.strategies):
            jobs = [(options, *case, seed) for seed in options.seeds]
            stages, evaluations, juries, wrong_counts, violations = zip(
                *processes.starmap(simulate_round, jobs), strict=True
            )
            totals = list(map(sum, stages))
            means = [*map(statistics.mean, zip(*stages, strict=True)), statistics.mean(totals)]
            numbers = [f"{value:.2f}" for value in (*means, max(totals), max(evaluations))]
            numbers += [str(max(juries)), str(max(wrong_counts))]
            found = "; ".join(sorted(set().union(*violations))) or "none"
            print(f"| {' | '.join((*case, *numbers, found))} |", flush=True)


if __name__ == "__main__":
    main()
