"""Run a scenario while floods of unrevealed commits and mismatched uploads start in round 2.

Run it from the repository root. The report gets each round's `flood` and `newcomer` outcomes.
"""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from hearthline.bench.plan import MachineContext
from hearthline.bench.runner import run_benchmark
from hearthline.bench.scenario import read_scenario
from hearthline.local.processes import ProcessGroup

TARGETS = "devtools.faults.floods"


def run_flooded_benchmark(scenario, directory, core_count, upload_count):
    context = MachineContext(directory / "run", 0, directory / "data", 0.0)
    with ProcessGroup(directory / "floods") as group:

        def start_floods(progress):
            if progress.status is None or group.names:
                return
            group.start_node("newcomer", f"{TARGETS}:run_newcomer", {"context": context})
            for index in range(core_count):
                arguments = {"context": context, "upload_count": upload_count // core_count}
                group.start_node(f"flood-{index}", f"{TARGETS}:run_flood", arguments)

        report = run_benchmark(scenario, start_floods, directory)
        group.check_exit_codes()
    for name in group.names:
        for line in group.get_log_path(name).read_text().splitlines():
            if line.startswith('{"round_number"'):
                counts = json.loads(line)
                summary = report["rounds"][counts.pop("round_number") - 1]
                summary.setdefault(name.partition("-")[0], Counter()).update(counts)
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path, help="a new directory for the data and report.json")
    parser.add_argument("--cores", type=int, default=10, help="flooding processes")
    parser.add_argument("--uploads", type=int, default=0, help="concurrent mismatched uploads")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction)
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    scenario = read_scenario(options.scenario, {"tls": options.tls, "seed": options.seed})
    directory = options.directory.absolute()
    report = run_flooded_benchmark(scenario, directory, options.cores, options.uploads)
    (directory / "report.json").write_text(json.dumps(report, indent=2))
    print(*report["violations"] or ["No violations."], sep="\n")
    sys.exit(bool(report["violations"]))


if __name__ == "__main__":
    main()
