"""The black-box check. `run` does all steps on this machine; the other commands do one each."""

import argparse
import asyncio
import json
import os
import signal
import sys
import time
from pathlib import Path

from benchmarks.independent.client import record_history
from benchmarks.independent.faults import run_nodes
from benchmarks.independent.history import History
from benchmarks.independent.nodes import create_pool, read_dishonest_keys
from benchmarks.independent.report import check_history


def parse_arguments():
    """Return the options, and the unknown arguments, which go to `hearthline init`."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("command", choices=["run", "create", "nodes", "record", "check"])
    parser.add_argument("directory", type=Path, help="holds pool/, history/ and report.json")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=Path, help="a directory of *.txt files")
    parser.add_argument("--short", action="store_true", help="a small pool, for 2 cores")
    parser.add_argument("--round-count", type=int, default=16, help="rounds that train")
    parser.add_argument("--flood-count", type=int, default=500, help="extra keys in a flood round")
    parser.add_argument("--fault-count", type=int, default=22)
    parser.add_argument("--fault-interval-s", type=float, default=20)
    parser.add_argument("--timeout-s", type=float, default=1800)
    parser.add_argument("--names", nargs="+", help="for `nodes`: the nodes of this machine")
    parser.add_argument(
        "--start-time",
        type=float,
        default=time.time() + 60,
        help="for `nodes`: Unix time at which the fault schedule starts",
    )
    if parser.parse_known_args()[0].short:
        parser.set_defaults(round_count=3, flood_count=30, fault_interval_s=6, timeout_s=700)
    options, init_arguments = parser.parse_known_args()
    if init_arguments and options.command not in ("run", "create"):
        parser.error(f"unrecognized arguments: {' '.join(init_arguments)}")
    options.pool_directory = options.directory / "pool"
    options.output_directory = options.directory / "history"
    return options, init_arguments


async def run_processes(options):
    async def wait_for_start():
        if options.command == "nodes":
            return options.start_time
        while not (options.output_directory / "base").exists():  # the pool has answered
            await asyncio.sleep(0.2)
        return time.time()

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    async with asyncio.TaskGroup() as tasks:
        nodes = tasks.create_task(run_nodes(options, wait_for_start))
        if options.command == "run":
            await record_history(options)
            nodes.cancel()


def main():
    options, init_arguments = parse_arguments()
    os.environ["OMP_NUM_THREADS"] = "1"
    if options.command in ("run", "create"):
        create_pool(options, init_arguments)
    if options.command in ("run", "nodes"):
        asyncio.run(run_processes(options))
    if options.command == "record":
        asyncio.run(record_history(options))
    if options.command in ("run", "record", "check"):
        dishonest_keys = read_dishonest_keys(options.pool_directory).values()
        report = check_history(History(options.output_directory, dishonest_keys))
        (options.directory / "report.json").write_text(json.dumps(report, indent=1))
        print(json.dumps(report, indent=1))
        sys.exit(bool(report["violation_counts"]))


if __name__ == "__main__":
    main()
