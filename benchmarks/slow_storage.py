"""Times rounds in which the link of one storage node is far too slow.

Run as root from the repository root. Each case is one round: `none`, or DIRECTION:MBIT_S:START,
where DIRECTION is `up`, `down` or `both`, and START is `open` or the seconds before the deadline:

    python -m benchmarks.slow_storage DIRECTORY none up:1:open none both:8:2

Each storage node has its own network namespace, and all other roles share one.
"""

import argparse
import contextlib
import json
import subprocess
import time
import urllib.request
from pathlib import Path

from benchmarks.limited_links import BENCH, start_machines
from devtools.faults.namespaces import isolate_thread
from devtools.faults.network import VirtualNetwork

LINK_BYTES_PER_S = 100_000_000  # the default of `storage_bytes_per_s`
MAX_STALL_MS = 30_000  # after the first reveal deadline, the link recovers
SCENARIO = """
model = "tiny"
workers = 9
validators = 4
rounds = {round_count}
storage_nodes = {storage_count}
commit_window_s = 14
reveal_window_s = 8
audit_fraction = 0.01
tls = false

[init]
rank = {rank}
shard_sequence_count = 16
batch_sequence_count = 16

[parameters]
failover_ms = 4000

[placement]
dedicated_storage_nodes = {storage_count}
generators_per_machine = 2
"""


def wait_for_status(url, predicate):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        with contextlib.suppress(OSError), opener.open(f"{url}/v1/status", timeout=5) as response:
            if predicate(status := json.load(response)):
                return status
        time.sleep(0.05)


def inject_fault(network, url, number, case):
    """Limit the first machine's link in round `number`, until that round is over."""
    direction, mbit_s, start = case.split(":")
    status = wait_for_status(url, lambda item: item["round_number"] >= number)
    if start != "open":
        status = wait_for_status(url, lambda item: item["phase"] == "reveal")
        time.sleep(max(0, (status["reveal_deadline_ms"] - status["now_ms"]) / 1000 - float(start)))
    directions = ["up", "down"] if direction == "both" else [direction]
    for item in directions:
        network.limit_link("machine-0", item, int(float(mbit_s) * 125_000))
    end_ms = status["reveal_deadline_ms"] + MAX_STALL_MS
    status = wait_for_status(
        url,
        lambda item: (
            (item["round_number"], item["phase"] == "final") > (number, False)
            or item["now_ms"] > end_ms
        ),
    )
    print(f"round {number}: slow nodes {status.get('slow_storage_nodes')}", flush=True)
    time.sleep(5)  # for the workers' downloads
    for item in directions:
        network.limit_link("machine-0", item, LINK_BYTES_PER_S)


def print_report(report, cases):
    for case, item in zip(cases, report["rounds"], strict=False):
        times_ms = {name: item["timeline_ms"].get(name) for name in ("sealed", "merged", "final")}
        print(
            f"{case:12} {times_ms} model {item['deadline_to_model_s']} "
            f"accepted {item['accepted_count']} of {item['commit_count']}, "
            f"missed commits {item['missed_commit_count']}, extension {item['extension_ms']} ms"
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--rank", type=int, default=512, help="the default gives updates of 2.2 MB")
    parser.add_argument("directory", type=Path, help="a new directory for the data and report.json")
    parser.add_argument("cases", nargs="+")
    options = parser.parse_args()
    directory, count = options.directory.absolute(), options.storage_nodes
    directory.mkdir(parents=True)
    scenario = SCENARIO.format(
        round_count=len(options.cases), storage_count=count, rank=options.rank
    )
    (scenario_path := directory / "scenario.toml").write_text(scenario)
    with isolate_thread():
        names = [f"machine-{index}" for index in range(count + 1)]
        network = VirtualNetwork(directory, names)
        for name in names[:count]:
            for direction in ("up", "down"):
                network.limit_link(name, direction, LINK_BYTES_PER_S)
        processes = start_machines(directory, network, ["--scenario", scenario_path])
        url = f"http://{network.get_address(names[-1])}:12000"
        for number, case in enumerate(options.cases, 1):
            if case != "none":
                inject_fault(network, url, number, case)
        for process in processes:
            process.wait()
    report_path = directory / "report.json"
    result = subprocess.run([*BENCH, "merge", directory / "out", "--report", report_path])
    print_report(json.loads(report_path.read_text()), options.cases)
    raise SystemExit(result.returncode)


if __name__ == "__main__":
    main()
