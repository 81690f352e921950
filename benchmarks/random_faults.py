"""Run seeded random fault scenarios and check each history. Needs Linux and root.

Each run appends one line to OUTPUT/results.jsonl. A failed run keeps its logs in OUTPUT/SEED.
"""

import argparse
import json
import multiprocessing
import shutil
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

from devtools.faults.scenarios import (
    FIRST_SETTINGS_SEED,
    check_copy_coverage,
    check_early_commits,
    check_early_reveals,
    check_round_progress,
    draw_scenario,
    is_commit_early,
    is_sent_by_send_by,
)
from hearthline.bench.events import CommitAttempt, FaultInjected, RevealAttempt
from hearthline.bench.history import read_history
from hearthline.bench.runner import run_benchmark


def describe_attempt(attempt, is_early: bool) -> str:
    return f"{'by' if is_early else 'after'} send-by: {attempt.outcome}"


def run_seed(output_directory: Path, seed: int) -> dict:
    scenario, directory = draw_scenario(seed), output_directory / str(seed)
    result = {"seed": seed, "coordinators": scenario.coordinators, "faults": {}, "reveals": {}}
    start_s = time.monotonic()
    try:
        result["violations"] = run_benchmark(scenario, work_directory=directory)["violations"]
        history = read_history([directory / "output"])
    except Exception as error:
        result["violations"] = [f"run/failure: {error!r}"]
    else:
        headers = [final.header for final in history.final_rounds.values()]
        result["violations"] += check_round_progress(history) + check_early_reveals(history)
        result["violations"] += check_early_commits(history) + check_copy_coverage(history)
        result["accepted_counts"] = [header.accepted_count for header in headers]
        result["extensions"] = Counter(item.cause for one in headers for item in one.extensions)
        result["early_close_count"] = sum(
            final.header.deadlines.commit_deadline_ms < final.opening_commit_deadline_ms
            for final in history.final_rounds.values()
        )
        faults = history.select_events(FaultInjected)
        result["faults"] = Counter(f"{item.node.split('-')[0]} {item.action}" for item in faults)
        result["commits"] = Counter(
            describe_attempt(commit, is_commit_early(history, commit))
            for commit in history.select_events(CommitAttempt)
            if commit.worker_index < history.plan.honest_worker_count
        )
        result["reveals"] = Counter(
            describe_attempt(reveal, is_sent_by_send_by(history, reveal))
            for reveal in history.select_events(RevealAttempt)
            if reveal.worker_index < history.plan.honest_worker_count
        )
    disposable_directory = directory / "data" / "hosts" if result["violations"] else directory
    shutil.rmtree(disposable_directory, ignore_errors=True)
    return result | {"duration_s": round(time.monotonic() - start_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--first-seed", type=int, default=FIRST_SETTINGS_SEED)
    parser.add_argument("--runs", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=2, help="concurrent runs")
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    seeds = range(options.first_seed, options.first_seed + options.runs)
    faults, commits, reveals, failed_seeds = Counter(), Counter(), Counter(), []
    with multiprocessing.get_context("fork").Pool(options.jobs) as pool:
        for result in pool.imap_unordered(partial(run_seed, options.output), seeds):
            with (options.output / "results.jsonl").open("a") as file:
                print(json.dumps(result), file=file)
            print(f"seed {result['seed']}: {result['violations'] or 'passed'}", flush=True)
            faults.update(result["faults"])
            commits.update(result.get("commits"))
            reveals.update(result["reveals"])
            failed_seeds += [result["seed"]] if result["violations"] else []
    summary = {
        "failed_seeds": failed_seeds,
        "faults": faults,
        "honest_commits": commits,
        "honest_reveals": reveals,
    }
    print(json.dumps(summary, indent=2, sort_keys=True))
    sys.exit(bool(failed_seeds))


if __name__ == "__main__":
    main()
