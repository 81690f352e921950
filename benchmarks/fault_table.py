"""Times a round after each kind of minority fault, against a control. Needs Linux and root.

    python -m benchmarks.fault_table DIRECTORY [CASE ...]

Each run of a case is a new pool of scenarios/three-sites.toml. Its fault begins 2 s before the
reveal deadline of round 2, and lasts through round 3. Each run appends a line to
DIRECTORY/results.jsonl, and keeps its report, history and logs in DIRECTORY/CASE-SEED.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import statistics
import sys
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from devtools.faults.minority_checks import check_minority_promises
from hearthline.bench.events import ACKNOWLEDGED, FaultInjected, RevealAttempt, RoundFetch
from hearthline.bench.history import read_history
from hearthline.bench.load_report import compute_percentiles_s
from hearthline.bench.runner import run_benchmark
from hearthline.bench.scenario import Fault, read_scenario

SCENARIO_PATH = Path(__file__).parent / "scenarios" / "three-sites.toml"
FAULT_ROUND_NUMBER = 2
FAULT_OFFSET_S = -2.0
FAULT_OVERTIME_S = 12.0  # beyond the windows of round 3, for the ends of both rounds
CONTROL = "control"
NODE = "storage-4"
# Name: (the most seconds that the fault may add, its actions and their targets and options)
CASES = {
    CONTROL: (None, []),
    "silent-node": (2.5, [("isolate", NODE, {})]),
    "silent-node-and-leader": (2.5, [("isolate", NODE, {}), ("isolate", "leader", {})]),
    "lost-site": (5, [("isolate_site", "leader", {})]),
    "slow-uplink": (3, [("slow_uplink", NODE, {})]),
    "slow-downlink": (3, [("slow_downlink", NODE, {})]),
    "slow-disk-writes": (3, [("throttle_writes", NODE, {})]),
    "slow-disk-reads": (3, [("throttle_reads", NODE, {})]),
    "slow-leader": (5, [("slow_uplink", "leader", {"rate_mbit_s": 0.1})]),
    "leader-drops-packets": (5, [("drop_large_packets", "leader", {})]),
    "two-sites-cut": (10, [("cut_site_pair", NODE, {})]),
    "site-cut-from-both": (10, [("cut_site", NODE, {})]),
    "slow-home": (None, [("slow_to_clients", NODE, {"rate_mbit_s": 0.08})]),
    "rolling-restart": (None, [("rolling_restart", "leader", {})]),
}


def build_scenario(base, case, seed):
    duration_s = base.commit_window_s + base.reveal_window_s + FAULT_OVERTIME_S - FAULT_OFFSET_S
    moment = {"round_number": FAULT_ROUND_NUMBER, "offset_s": FAULT_OFFSET_S}
    faults = [
        Fault(action=action, target=target, duration_s=duration_s, **moment, **options)
        for action, target, options in CASES[case][1]
    ]
    return replace(base, faults=tuple(faults), seed=seed)


def describe_slowest_fetch(history):
    """Return the stages of the honest key that was the last to hold a faulty round's model."""
    fetch = max(
        (
            fetch
            for fetch in history.select_events(RoundFetch)
            if fetch.round_number >= FAULT_ROUND_NUMBER
            and fetch.worker_index in range(history.plan.honest_worker_count)
        ),
        key=lambda fetch: fetch.model_ms or 0,
    )
    final = history.final_rounds[fetch.round_number]
    sealed_ms, final_ms = (
        final.timeline_ms[name] - final.timeline_ms["reveal_deadline"]
        for name in ("sealed", "final")
    )
    return (
        f"round {fetch.round_number}, ms: sealed {sealed_ms}, final {final_ms}, "
        f"answered {fetch.start_ms}, mean {fetch.mean_ms}, result {fetch.result_ms}; "
        f"{fetch.first_home} to {fetch.last_home}"
    )


def summarize_history(history):
    """Return the honest keys' p99 to the model by round, and how many a fault hit or refused."""
    honest_indexes = range(history.plan.honest_worker_count)
    faults = history.select_events(FaultInjected)
    faulty_nodes = {name for fault in faults for name in fault.affected_nodes}
    return {
        "faulty_home_count": sum(
            fetch.worker_index in honest_indexes and fetch.last_home in faulty_nodes
            for fetch in history.select_events(RoundFetch, FAULT_ROUND_NUMBER - 1)
        ),
        "p99_s": [
            compute_percentiles_s(
                fetch.model_ms
                for fetch in history.select_events(RoundFetch, number)
                if fetch.worker_index in honest_indexes
            )["p99"]
            for number in history.final_rounds
        ],
        "refused_count": sum(
            reveal.worker_index in honest_indexes and reveal.outcome != ACKNOWLEDGED
            for reveal in history.select_events(RevealAttempt)
        ),
        "slowest_fetch": describe_slowest_fetch(history),
    }


def run_case(output_directory, base, case_and_seed):
    case, seed = case_and_seed
    directory = output_directory / f"{case}-{seed}"
    result = {"case": case, "seed": seed, "p99_s": [], "refused_count": 0}
    try:
        report = run_benchmark(build_scenario(base, case, seed), work_directory=directory)
        (directory / "report.json").write_text(json.dumps(report, indent=1))
        history = read_history([directory / "output"])
    except Exception as error:
        result["violations"] = [f"run/failure: {error!r}"]
    else:
        result["violations"] = report["violations"] + check_minority_promises(history)
        result |= summarize_history(history)
    for path in [directory / "run", *directory.glob("data/*/")]:
        if path.name != "logs":
            shutil.rmtree(path, ignore_errors=True)
    return result


def format_table(results):
    """Return a line per case, and whether all goals are met. The slower faulty round counts."""
    first = FAULT_ROUND_NUMBER - 1
    times_s = {case: [] for case in CASES}
    for result in results:
        times_s[result["case"]].append(max(result["p99_s"][first:], default=np.inf))
    control_s = statistics.median(times_s[CONTROL] or [0])
    lines, is_met = (
        [f"{'case':23} goal  seconds added to {control_s:.1f}; refused; violations"],
        True,
    )
    for case, (goal_s, _) in CASES.items():
        if runs := [result for result in results if result["case"] == case]:
            added_s = [time_s - control_s for time_s in times_s[case]]
            rules = Counter(text.partition(":")[0] for run in runs for text in run["violations"])
            is_met &= not rules and max(added_s) <= (goal_s or np.inf)
            lines.append(
                f"{case:23} {goal_s or '':4}  {' '.join(f'{s:+.1f}' for s in added_s)}; "
                f"{sum(run['refused_count'] for run in runs)}; "
                + (", ".join(f"{count} {rule}" for rule, count in rules.items()) or "none")
            )
    return lines, is_met


def claim_cores(core_sets):
    os.sched_setaffinity(0, core_sets.get())


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="the table includes its earlier results")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)}")
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs, on separate cores")
    parser.add_argument("--workers", type=int, help="instead of the scenario's")
    options = parser.parse_intermixed_args()
    if unknown_cases := set(options.cases) - CASES.keys():
        parser.error(f"unknown case {min(unknown_cases)}; expected {', '.join(CASES)}")
    options.directory.mkdir(parents=True, exist_ok=True)
    base = read_scenario(SCENARIO_PATH, {"workers": options.workers})
    seeds = range(options.first_seed, options.first_seed + options.runs)
    runs = [(case, seed) for seed in seeds for case in options.cases or CASES]
    context, results_path = multiprocessing.get_context("fork"), options.directory / "results.jsonl"
    core_sets = context.SimpleQueue()
    for cores in np.array_split(sorted(os.sched_getaffinity(0)), options.jobs):
        core_sets.put(cores.tolist())
    results_path.touch()
    with context.Pool(options.jobs, claim_cores, [core_sets]) as pool:
        for result in pool.imap_unordered(partial(run_case, options.directory, base), runs):
            with results_path.open("a") as file:
                print(json.dumps(result), file=file)
            print(json.dumps(result), flush=True)
    lines, is_met = format_table(list(map(json.loads, results_path.read_text().splitlines())))
    print(*lines, sep="\n")
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
