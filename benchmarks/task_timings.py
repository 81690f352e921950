"""Print where the last seconds of each round went, from the output directories of `bench`.

Times are seconds after the reveal deadline. Capitalized kinds are tasks as the log saw them, with
their assignees as "index:assigned-answered" in ms after the opening. The other kinds are the
nodes' own stages.
"""

import argparse
import json
import lzma
from collections import defaultdict
from pathlib import Path

import numpy as np

from hearthline.bench.history import read_history
from hearthline.bench.outputs import TIMINGS_FILE

OMITTED_FIELDS = ("time", "level", "logger", "message", "round_number", "times_ms")


def read_groups(directories, start_s):
    """Return the timings that ended after `start_s`, by round number and kind."""
    finals, groups = read_history(directories).final_rounds, defaultdict(list)
    for path in (path for directory in directories for path in directory.rglob(TIMINGS_FILE)):
        for line in map(json.loads, lzma.decompress(path.read_bytes()).splitlines()):
            if final := finals.get(line["round_number"]):
                times_s = {
                    name: (time_ms - final.published_deadline_ms) / 1000
                    for name, time_ms in line["times_ms"].items()
                }
                details = {name: line[name] for name in line if name not in OMITTED_FIELDS}
                if max(times_s.values()) >= start_s:
                    groups[line["round_number"], line["message"]].append((times_s, details))
    return groups


def print_group(timings, slowest_count):
    """Print the percentiles of each stage's time and duration, and the timings that ended last."""
    ends_s, durations_s = defaultdict(list), defaultdict(list)
    for times_s, _ in timings:
        previous_s = min(times_s.values())
        for name, time_s in times_s.items():
            ends_s[name].append(time_s)
            durations_s[name].append(time_s - previous_s)
            previous_s = time_s
    for name in ends_s:
        columns = [
            " ".join(f"{value:6.2f}" for value in np.percentile(values, (0, 50, 90, 99, 100)))
            for values in (ends_s[name], durations_s[name])
        ]
        print(f"  {name:13} at {columns[0]}   took {columns[1]}")
    for times_s, details in sorted(timings, key=lambda t: -max(t[0].values()))[:slowest_count]:
        print("   ", *(f"{name}={value}" for name, value in (times_s | details).items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--start-s", type=float, default=0, help="omit what ended earlier")
    parser.add_argument("--slowest", type=int, default=3)
    options = parser.parse_args()
    groups = read_groups(options.directories, options.start_s)
    print("percentiles: 0, 50, 90, 99, 100")
    for key in sorted(groups, key=lambda k: (k[0], max(max(t.values()) for t, _ in groups[k]))):
        print(f"round {key[0]}: {len(groups[key])} x {key[1]}")
        print_group(groups[key], options.slowest)


if __name__ == "__main__":
    main()
