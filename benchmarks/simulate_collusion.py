"""Print each coalition strategy's cost in simulated rounds of the real state machine."""

import argparse
import multiprocessing

from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.simulation.audit import count_wrong_scores, find_violations
from hearthline.bench.simulation.pool import SimulatedPool, start_hostile_round
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring import ScoringConfig


def simulate_round(options, strategy, seed):
    parameters = Parameters(
        commit_window_ms=1000,
        max_workers=2 * options.workers,
        committee_size=options.committee_size,
        scoring=ScoringConfig(mode="bounded"),
    )
    pool = SimulatedPool(options.validators, parameters, seed)
    is_calm = strategy == "calm"
    start_hostile_round(
        pool,
        "mixed" if is_calm else strategy,
        worker_count=options.workers,
        colluding_share=0 if is_calm else options.colluding,
        paused_share=0 if is_calm else options.paused,
        seed=seed,
    )
    record = pool.run_until_final(timeout_ms=240_000)
    if record is None:
        return float("inf"), 0, 0, 0, [f"not final: {pool.machine.get_status().waiting_for}"]
    colluders, timeline = pool.coalition.validator_keys, record.header.timeline_ms
    return (
        (timeline["final"] - timeline["reveal_deadline"]) / 1000,
        record.header.jury_count,
        max(pool.get_evaluation_count(key) for key in set(pool.validator_keys) - colluders),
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
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--processes", type=int, default=None)
    parser.add_argument("--strategies", nargs="+", default=["calm", *STRATEGIES])
    options = parser.parse_args()
    print(
        "| Strategy | Worst time (s) | Most juries | Most evaluations | Wrong scores | Violations |"
    )
    print("|---|---|---|---|---|---|")
    seeds = range(options.seeds)
    with multiprocessing.Pool(options.processes) as processes:
        jobs = {
            name: [processes.apply_async(simulate_round, (options, name, seed)) for seed in seeds]
            for name in options.strategies
        }
        for name, results in jobs.items():
            times, juries, evaluations, wrong, violations = zip(
                *(result.get() for result in results), strict=True
            )
            found = "; ".join(sorted(set().union(*violations))) or "none"
            print(
                f"| {name} | {max(times):.1f} | {max(juries)} | {max(evaluations):.1f} "
                f"| {sum(wrong)} | {found} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
