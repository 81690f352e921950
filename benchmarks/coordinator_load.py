"""Rehearse full-size rounds against real coordinators, without a model or update bytes.

One machine: python -m benchmarks.coordinator_load run --output report.json
Several: run that on each with `--hosts A,B,... --machine-index N` and otherwise equal options, then
`python -m benchmarks.coordinator_load merge REPORT...`. The first hosts run only coordinators.
The pool's secret is a public constant, so use a private network.
"""

import argparse
import asyncio
import json
import os
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp
import numpy as np
from msgspec.structs import replace

from benchmarks.coordinator_interfaces import time_interfaces
from hearthline.bench.addresses import build_config
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.processes import ProcessGroup
from hearthline.pool.config import write_config
from hearthline.pool.log_archive import CHECKPOINT_SLOT, LOG_ARCHIVE_DIRECTORY, STATE_SLOT
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from tests.support import synthetic_pool as synthetic

ROLES = "benchmarks.coordinator_load_roles"
SAMPLE_INTERVAL_S = 0.5
LOOP_WINDOW_MS = 5000
PEAK_LEAD_MS = 10_000  # new connections count from this long before the reveal deadline


def create_pool(directory, options):
    """Return the same pool on every machine, with certificates of one authority."""
    hosts, count = options.hosts, options.coordinators
    node_hosts = hosts[count:] or hosts
    config = build_config(
        [hosts[index % len(hosts)] for index in range(count)],
        [(node_hosts[index % len(node_hosts)], "") for index in range(options.storage_nodes)],
        options.base_port if len(hosts) > 1 else None,
        directory if options.tls else None,
    )
    write_credentials(synthetic.SECRET, set(hosts), directory / "tls")
    parameters = Parameters(
        early_close_ms=0,
        commit_window_ms=1000 * options.commit_window_s,
        reveal_window_ms=1000 * options.reveal_window_s,
        max_workers=options.workers * 5 // 4,
        min_ticket_bits=0,
        draw_percent=0 if options.hosted_workers else Parameters().draw_percent,
        plateau_rounds=0,
    )
    pool = synthetic.create_synthetic_pool(directory / "pool", parameters=parameters)
    config = replace(config, parameters=parameters, disable_log_archive=not options.log_archive)
    write_config(pool.config_path, config)
    return pool


class Machine:
    """Runs one machine's share of the nodes, injects its faults and samples its coordinators."""

    def __init__(self, pool, processes, session, options):
        self.pool, self.processes, self.session, self.options = pool, processes, session, options
        self.cluster = synthetic.Cluster(pool, processes, session, options.validators)
        self.client = CoordinatorClient(
            pool.config.coordinator_urls,
            operator_token=pool.operator_token,
            session=session,
            role="storage",  # for streams, so that this client adds no connection at the peak
        )
        self.coordinators = pool.config.coordinators[options.machine_index :: len(options.hosts)]
        self.samples = {config.name: [] for config in self.coordinators}
        dedicated_count = options.coordinators * (len(options.hosts) > options.coordinators)
        first = options.machine_index - dedicated_count
        step = len(options.hosts) - dedicated_count
        self.share = slice(first, None, step) if first >= 0 else slice(0)

    async def wait_until(self, predicate):
        while not predicate():
            self.processes.check_exit_codes()
            await self.client.get_status(self.client.latest_status.version)

    def start_nodes(self):
        """storage-0 has its own process, so that it can crash alone."""
        names = [node.name for node in self.pool.config.storage[self.share]]
        indexes, groups = range(self.options.validators)[self.share], {}
        if "storage-0" in names:
            groups["storage-0"] = ([names.pop(0)], [])
        count = min(self.options.processes, len(names))
        hosted_count = self.options.workers * self.options.hosted_workers
        groups |= {f"nodes-{i}": (names[i::count], indexes[i::count]) for i in range(count)}
        for name, (storage_names, validator_indexes) in groups.items():
            arguments = {"storage_names": storage_names, "validator_indexes": validator_indexes}
            arguments |= {"hosted_count": hosted_count, "round_count": self.options.rounds}
            self.processes.start_node(name, f"{ROLES}:run_nodes", {"pool": self.pool, **arguments})
        return [self.pool.path / f"workers-{name}.json" for name in names if hosted_count]

    def start_workers(self, info):
        indexes, count = range(self.options.workers)[self.share], self.options.processes
        paths = [self.pool.path / f"workers-{i}.json" for i in range(count if indexes else 0)]
        for first, path in enumerate(paths):
            arguments = {"pool": self.pool, "info": info, "indexes": indexes[first::count]}
            arguments |= {"round_count": self.options.rounds, "output_path": path}
            self.processes.start_node(path.stem, f"{ROLES}:run_workers", arguments)
        return paths

    async def join_first_round(self):
        """Stake this machine's validators. The pool starts once all machines have done so."""
        self.cluster.validator_keys = self.cluster.validator_keys[self.share]
        if self.share.start == 0:
            indexes = range(self.options.workers * self.options.vetted_percent // 100)
            keys = [get_public_key(synthetic.derive_key("worker", index)) for index in indexes]
            for entry in entries.build_vetting_entries(keys):
                await self.client.append_entries([entry])
        if self.cluster.validator_keys:
            await self.cluster.register_validators()
            if len(await self.client.get_stakes()) == self.options.validators:
                await self.client.append_entries([entries.SetPaused(False)])

    async def sample_coordinator(self, config):
        """Record the pool time, the loop's CPU seconds and the accepted connections."""
        names = ("hearthline_loop_cpu_seconds_total", "hearthline_accepted_connections_total")
        while True:
            with suppress(aiohttp.ClientError, OSError):
                async with self.session.get(f"{config.url}/metrics") as response:
                    rows = [line.rsplit(" ", 1) for line in (await response.text()).splitlines()]
                values = [sum(float(v) for k, v in rows if k.startswith(name)) for name in names]
                self.samples[config.name].append((self.client.get_pool_time_ms(), *values))
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def inject_faults(self):
        """Shortly before the last deadline, crash the writer and its successors, or pause."""
        options, client = self.options, self.client
        status = await synthetic.wait_for_status(
            client, lambda item: (item.round_number, item.phase) == (options.rounds, Phase.REVEAL)
        )
        if options.loop_cores:
            await asyncio.sleep(options.reveal_window_s / 4)
            for config in self.coordinators:
                os.sched_setaffinity(self.processes.get_pid(config.name), options.loop_cores)
        fault_ms = status.reveal_deadline_ms - 1000 * options.fault_lead_s
        await asyncio.sleep((fault_ms - client.get_pool_time_ms()) / 1000 - 2)
        names = list(self.cluster.urls)
        own_names = [config.name for config in self.coordinators]
        victims = ["storage-0"] * bool(options.crash_coordinators)
        if own_names:
            first = names.index((await self.cluster.wait_for_health(own_names[0]))["writer"])
            victims += (2 * names)[first : first + options.crash_coordinators]
        await asyncio.sleep((fault_ms - client.get_pool_time_ms()) / 1000)
        for name in set(victims) & set(self.processes.names):
            is_silent = options.silent_crash and name in own_names
            (self.processes.pause_node if is_silent else self.processes.kill_node)(name)
        if options.pause_s:
            for name in set(own_names) - set(victims):
                self.processes.pause_node(name)
                asyncio.get_running_loop().call_later(
                    options.pause_s, self.processes.resume_node, name
                )

    async def run_rounds(self):
        client, round_count = self.client, self.options.rounds
        for config in self.coordinators:
            arguments = {"pool": self.pool, "name": config.name}
            target = "hearthline.local.coordinator:run_coordinator_process"
            self.processes.start_node(config.name, target, arguments)
        info = await client.get_pool()
        await client.get_status()
        paths = self.start_nodes()
        paths += [] if self.options.hosted_workers else self.start_workers(info)
        await self.wait_until(lambda: all(path.exists() for path in paths))
        await self.join_first_round()
        await self.wait_until(lambda: client.latest_status.round_number)
        async with asyncio.TaskGroup() as group:
            samplers = [group.create_task(self.sample_coordinator(c)) for c in self.coordinators]
            group.create_task(self.inject_faults())
            await self.wait_until(lambda: client.latest_status.round_number > round_count)
            await self.wait_until(lambda: all(path.stat().st_size for path in paths))
            # Other machines need this one until their workers have reserved again.
            end_ms = client.latest_status.draw_deadline_ms + 3 * LOOP_WINDOW_MS
            rounds = [
                await client.send_request(f"/v1/rounds/{number}/summary", dict)
                for number in range(1, round_count + 1)
            ]
            await asyncio.sleep((end_ms - client.get_pool_time_ms()) / 1000)
            for sampler in samplers:
                sampler.cancel()
        if self.options.time_interfaces:
            print(json.dumps(await time_interfaces(self)), flush=True)
        await client.close()
        workers = [row for path in paths for row in json.loads(path.read_text())]
        report = {"rounds": rounds, "samples": self.samples, "workers": workers}
        return report | {"archive_sizes": self.read_archive_sizes()}

    def read_archive_sizes(self):
        """Return the bytes of each slot of the log archive on this machine's storage nodes."""
        paths = sorted(self.pool.path.glob(f"nodes/*/{LOG_ARCHIVE_DIRECTORY}/[!.]*"))
        return {path.stem: path.stat().st_size for path in paths}


async def run_machine(options, directory):
    pool = create_pool(directory, options)
    timeout_s = 900 + options.rounds * (options.commit_window_s + options.reveal_window_s + 120)
    with ProcessGroup(options.output.with_suffix(".logs").absolute()) as processes:
        async with create_session(pool.config.ca_file) as session, asyncio.timeout(timeout_s):
            return await Machine(pool, processes, session, options).run_rounds()


def summarize_round(summary, workers, samples):
    """The loop's load counts from the commit deadline until the next round's reservations."""
    header, timeline_ms = summary["header"], summary["diagnostics"]["timeline_ms"]
    deadline_ms = timeline_ms["reveal_deadline"] - header["extension_ms"]
    workers = [row for row in workers if row["round_number"] == header["round_number"]]
    connection_count, loop_percents, loop_cpu_s = 0, {}, {}
    for name, rows in sorted(samples.items()):
        times_ms, cpu_s, counts = np.array(rows).T
        bounds_ms = (deadline_ms - PEAK_LEAD_MS, timeline_ms["final"])
        connection_count += round(np.ptp(np.interp(bounds_ms, times_ms, counts)))
        starts_ms = np.arange(timeline_ms["commit_deadline"], bounds_ms[1] + LOOP_WINDOW_MS, 100)
        start_s, end_s = np.interp([starts_ms, starts_ms + LOOP_WINDOW_MS], times_ms, cpu_s)
        loop_percents[name] = round(100 * 1000 * max(end_s - start_s) / LOOP_WINDOW_MS)
        commit_ms = timeline_ms["commit_deadline"]
        ends_ms = (
            min(timeline_ms.values()),
            commit_ms,
            *bounds_ms[:1],
            deadline_ms,
            bounds_ms[1] + 1000,
        )
        loop_cpu_s[name] = np.diff(np.interp(ends_ms, times_ms, cpu_s)).round(2).tolist()

    def compute_percentiles(field, *percents):
        values = [row[field] for row in workers if field in row] or [np.nan]
        return {f"p{item}": round(float(np.percentile(values, item)), 2) for item in percents}

    return {
        "round_number": header["round_number"],
        "commit_count": header["commit_count"],
        "reveal_count": header["reveal_count"],
        "refusals": Counter(row["refusal"] for row in workers if "refusal" in row),
        "acknowledgement_s": compute_percentiles("acknowledgement_s", 50, 99, 100),
        "deadline_to_result_s": compute_percentiles("result_s", 0, 50, 100),
        "new_connection_count": connection_count,
        "max_loop_percent": loop_percents,
        "loop_cpu_s": loop_cpu_s,  # commit window, early reveals, last 10 s, after the deadline
        "timeline_ms": {k: v - deadline_ms for k, v in timeline_ms.items() if v > deadline_ms},
    }


def print_summary(reports):
    workers = [row for report in reports for row in report["workers"]]
    samples = {name: rows for report in reports for name, rows in report["samples"].items()}
    sizes = dict(item for report in reports for item in report["archive_sizes"].items())
    for summary in reports[0]["rounds"]:
        prefixes = (f"round-{summary['header']['round_number']}-", STATE_SLOT, CHECKPOINT_SLOT)
        archive_sizes = {slot: size for slot, size in sizes.items() if slot.startswith(prefixes)}
        result = summarize_round(summary, workers, samples) | {"archive_sizes": archive_sizes}
        print(json.dumps(result), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("merge").add_argument("reports", type=Path, nargs="+")
    run = commands.add_parser("run", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    run.add_argument("--output", type=Path, required=True, help="the logs are written beside it")
    run.add_argument("--hosts", type=lambda text: text.split(","), default=["127.0.0.1"])
    run.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True)
    run.add_argument("--log-archive", action=argparse.BooleanOptionalAction, default=True)
    run.add_argument("--hosted-workers", action="store_true", help="they need no connections")
    run.add_argument("--time-interfaces", action="store_true", help="at the end, on one machine")
    run.add_argument("--silent-crash", action="store_true", help="pause the crashing coordinators")
    run.add_argument(
        "--loop-cores",
        type=lambda text: list(map(int, text.split(","))),
        help="which all coordinators' event loops share in the last burst. On one "
        "machine, the scripted nodes otherwise saturate first, and send fewer calls than real ones",
    )
    for name, default, description in (
        ("machine-index", 0, "of this machine in --hosts"),
        ("base-port", 7400, "with several hosts, the first of consecutive ports"),
        ("processes", 8, "per machine for storage nodes and validators, and as many for workers"),
        ("coordinators", 5, "count"),
        ("storage-nodes", 201, "count"),
        ("validators", 400, "count"),
        ("workers", 20_000, "count"),
        ("vetted-percent", 0, "of the workers; 400 validators screen at most 26,000 others"),
        ("rounds", 2, "the faults are in the last"),
        ("commit-window-s", 60, "duration"),
        ("reveal-window-s", 120, "duration"),
        ("crash-coordinators", 1, "the writer is the first; storage-0 crashes with them"),
        ("pause-s", 0, "of all coordinators"),
        ("fault-lead-s", 2, "before the reveal deadline"),
    ):
        run.add_argument(f"--{name}", type=int, default=default, help=description)
    return parser.parse_args()


def main():
    options = parse_options()
    if options.command == "run":
        with tempfile.TemporaryDirectory() as directory:
            report = asyncio.run(run_machine(options, Path(directory)))
        options.output.write_text(json.dumps(report))
        options.reports = [options.output]
    print_summary([json.loads(path.read_text()) for path in options.reports])


if __name__ == "__main__":
    main()
