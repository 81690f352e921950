"""The black-box check. `run` does all steps on this machine; the other commands do one each."""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import sys
import time
from pathlib import Path

from benchmarks.independent.client import record_history
from benchmarks.independent.episodes import EPISODE_NAMES
from benchmarks.independent.faults import run_nodes
from benchmarks.independent.history import History
from benchmarks.independent.hosts import open_virtual_hosts
from benchmarks.independent.nodes import create_pool, read_dishonest_keys
from benchmarks.independent.report import check_history

# `create` saves these options as the defaults of the later commands.
SAVED_OPTIONS = ("seed", "short", "large", "virtual_hosts", "round_count", "flood_count")
SAVED_OPTIONS += ("schedule", "fault_count", "first_fault_index", "fault_interval_s", "timeout_s")


def parse_arguments():
    """Return the options, and the unknown arguments, which go to `hearthline init`."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("command", choices=["run", "create", "nodes", "record", "check"])
    parser.add_argument("directory", type=Path, help="holds pool/, history/ and report.json")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=Path, help="a directory of *.txt files")
    parser.add_argument("--short", action="store_true", help="a small pool, for 2 cores")
    parser.add_argument("--large", action="store_true", help="a small pool with 40 MB updates")
    parser.add_argument("--hosts", nargs="+", help="for `create`: five machines; enables TLS")
    parser.add_argument("--virtual-hosts", action="store_true", help="for `run`; needs root")
    parser.add_argument("--base-port", type=int, default=7400, help="the first port of each host")
    parser.add_argument("--round-count", type=int, default=16, help="rounds that train")
    parser.add_argument("--flood-count", type=int, default=500, help="extra keys in a flood round")
    parser.add_argument(
        "--schedule", choices=["periodic", "deadlines", "matrix"], default="periodic"
    )
    parser.add_argument(
        "--episodes", nargs="+", choices=EPISODE_NAMES, default=EPISODE_NAMES, help="of `matrix`"
    )
    parser.add_argument("--fault-count", type=int, default=22)
    parser.add_argument("--first-fault-index", type=int, default=0, help="of `deadlines`")
    parser.add_argument("--fault-interval-s", type=float, default=20, help="of `periodic`")
    parser.add_argument("--timeout-s", type=float, default=1800)
    parser.add_argument("--thread-count", type=int, default=1, help="of each validator")
    parser.add_argument("--host-index", type=int, help="for `nodes`: this machine among --hosts")
    parser.add_argument("--data-directory", type=Path, help="for `nodes`: holds the servers' data")
    parser.add_argument(
        "--start-time",
        type=float,
        default=time.time() + 60,
        help="for `nodes`: Unix time at which the periodic schedule starts",
    )
    options = parser.parse_known_args()[0]
    if options.short:
        parser.set_defaults(round_count=3, flood_count=30, fault_interval_s=6, timeout_s=700)
    if options.large:
        parser.set_defaults(round_count=5, flood_count=10)
    if options.command not in ("run", "create"):
        parser.set_defaults(**json.loads((options.directory / "options.json").read_text()))
    options, init_arguments = parser.parse_known_args()
    if init_arguments and options.command not in ("run", "create"):
        parser.error(f"unrecognized arguments: {' '.join(init_arguments)}")
    if options.schedule == "matrix" and not options.virtual_hosts:
        parser.error("--schedule matrix needs --virtual-hosts")
    options.directory = options.directory.absolute()
    options.pool_directory = options.directory / "pool"
    options.output_directory = options.directory / "history"
    return options, init_arguments


async def run_processes(options, virtual_hosts):
    """Run the nodes. For `run`, record in another process, and return its exit code."""
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    async with asyncio.TaskGroup() as tasks:
        nodes = tasks.create_task(run_nodes(options, virtual_hosts))
        if options.command == "nodes":
            return await nodes
        command = [sys.executable, "-m", __package__, "record", options.directory]
        recorder = await asyncio.create_subprocess_exec(*command)
        try:
            return await recorder.wait()
        finally:
            nodes.cancel()
            if recorder.returncode is None:
                recorder.kill()


def run_command(options, init_arguments, virtual_hosts):
    if options.command in ("run", "create"):
        create_pool(options, init_arguments)
        saved_options = {name: getattr(options, name) for name in SAVED_OPTIONS}
        (options.directory / "options.json").write_text(json.dumps(saved_options))
    ca_file = options.pool_directory / "tls" / "ca.pem"
    if ca_file.exists() and os.environ.get("SSL_CERT_FILE") != str(ca_file):
        os.environ["SSL_CERT_FILE"] = str(ca_file)
        if options.command == "record":  # aiohttp has read the variable on import
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
    if options.command in ("run", "nodes"):
        sys.exit(asyncio.run(run_processes(options, virtual_hosts)))
    if options.command == "record":
        asyncio.run(record_history(options))
    if options.command in ("record", "check"):
        dishonest_keys = read_dishonest_keys(options.pool_directory).values()
        report = check_history(History(options.output_directory, dishonest_keys))
        (options.directory / "report.json").write_text(json.dumps(report, indent=1))
        print(json.dumps(report, indent=1))
        sys.exit(bool(report["violation_counts"]))


def main():
    options, init_arguments = parse_arguments()
    os.environ["OMP_NUM_THREADS"] = "1"
    with contextlib.ExitStack() as stack:
        virtual_hosts = None
        if options.command == "run" and options.virtual_hosts:
            virtual_hosts = stack.enter_context(open_virtual_hosts(options.directory / "hosts"))
            options.hosts = virtual_hosts.addresses
        run_command(options, init_arguments, virtual_hosts)


if __name__ == "__main__":
    main()
