"""A burst of reveals up to the deadline: how many are logged, how soon, and with how much traffic.

Run from the repository root: python -m benchmarks.storage_burst DIRECTORY

All traffic crosses the loopback interface. To limit it, use a network namespace (`unshare -n`) and
`ip link set lo up && tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 50ms`.
"""

import argparse
import asyncio
import contextlib
import os
import random
import resource
import signal
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
import psutil
from yarl import URL

from hearthline.client.coordinator import MAX_WAIT_MS, CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.pool.config import build_local_config
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase
from hearthline.service.application import raise_open_file_limit
from tests.support.storage_cluster import PARAMETERS, run_cluster

DOWNLOADS_PER_READER = 8  # as in a validator
WAITING_PROCESS_COUNT = 3


def get_loopback_size():
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


async def run_waiting_workers(urls, round_number, worker_count):
    """Wait for the round's end with the standard client, and the polls of a large pool."""
    raise_open_file_limit()

    async def wait_for_statement(client):
        client.choose_wait_ms = lambda polls_per_s: MAX_WAIT_MS
        await asyncio.sleep(random.random())
        await client.wait_for_statement(round_number, "0" * 64)

    async with create_session() as session:
        clients = [CoordinatorClient(urls, session=session) for _ in range(worker_count)]
        await asyncio.gather(*map(wait_for_statement, clients))


async def hold_idle_connections(urls, connection_count):
    """Keep `connection_count` silent connections to each URL; reopen one 0.5 s after its close."""
    raise_open_file_limit()

    async def hold_connection(url):
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(url.host, url.port)
                with contextlib.closing(writer):
                    await reader.read()
            await asyncio.sleep(0.5)

    await asyncio.gather(*map(hold_connection, [*map(URL, urls)] * connection_count))


def use_processor():
    while True:
        pass


def pin_nodes(cluster, names, cores):
    for name in names if cores else []:
        for thread in psutil.Process(cluster.processes.get_pid(name)).threads():
            os.sched_setaffinity(thread.id, cores)


def overload_coordinators(cluster, options):
    processes, module = cluster.processes, __spec__.name
    names = [node.name for node in cluster.pool.config.coordinators]
    pin_nodes(cluster, names, sorted(os.sched_getaffinity(0))[::-1][: options.coordinator_cores])
    for name in names if options.open_file_limit else []:
        limits = (options.open_file_limit, options.open_file_limit)
        resource.prlimit(processes.get_pid(name), resource.RLIMIT_NOFILE, limits)
    if options.idle_connections:
        arguments = {"urls": processes.urls, "connection_count": options.idle_connections}
        processes.start("idle", f"{module}:hold_idle_connections", arguments)
    for index in range(WAITING_PROCESS_COUNT if options.waiting_workers else 0):
        arguments = {"urls": processes.urls, "round_number": cluster.round_number}
        arguments["worker_count"] = options.waiting_workers // WAITING_PROCESS_COUNT
        processes.start(f"waiting-{index}", f"{module}:run_waiting_workers", arguments)


class Burst:
    """One round in which every worker has its own connections, and readers fetch every reveal."""

    def __init__(self, cluster, options):
        self.latencies_s = []
        self.refused_times_s = []  # of the first write of each refused reveal
        self._cluster = cluster
        self._options = options
        self._readers = [
            (cluster.create_client(), asyncio.Semaphore(DOWNLOADS_PER_READER))
            for _ in range(options.readers)
        ]

    async def send_reveal(self, submission, scheduled_s):
        await asyncio.sleep(scheduled_s - time.monotonic())
        write_times_s, trace = [], aiohttp.TraceConfig()

        async def record_write(*_):
            write_times_s.append(time.monotonic())

        trace.on_request_chunk_sent.append(record_write)
        trace.freeze()
        try:
            async with create_session() as session:
                session.trace_configs.append(trace)
                client = StorageClient(self._cluster.pool.config.storage_nodes, session=session)
                await client.upload_reveal(submission.reveal, submission.data)
        except RefusedError:
            self.refused_times_s.append(min(write_times_s, default=scheduled_s))
        else:
            self.latencies_s.append(time.monotonic() - scheduled_s)
            await asyncio.gather(*(self._read_blob(submission.blob, *r) for r in self._readers))

    async def _read_blob(self, blob, client, semaphore):
        async with semaphore:
            while True:
                with contextlib.suppress(RefusedError):
                    return await self._cluster.read_blob(blob, client)
                await asyncio.sleep(0.25)

    async def pause_nodes(self, scheduled_s):
        await asyncio.sleep(scheduled_s - time.monotonic())
        names = ["storage-0"] * ("storage" in self._options.pause)
        writer = (await self._cluster.coordinator.send_request("/healthz", dict))["writer"]
        followers = [c.name for c in self._cluster.pool.config.coordinators if c.name != writer]
        names += [writer] * ("writer" in self._options.pause)
        names += followers[: "follower" in self._options.pause]
        for name in names:
            self._cluster.processes.pause(name)

    async def stall_coordinators(self, scheduled_s):
        """Outlast the clients' timeouts, so that storage nodes need new connections afterwards."""
        await asyncio.sleep(scheduled_s - time.monotonic())
        coordinators = self._cluster.pool.config.coordinators if self._options.stall_s else []
        pids = [self._cluster.processes.get_pid(node.name) for node in coordinators]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(self._options.stall_s)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    async def wait_for_seal(self):
        while (status := await self._cluster.coordinator.get_status()).phase is Phase.REVEAL:
            await asyncio.sleep(0.1)
        return status, time.monotonic()


async def run_once(directory, options, seed):
    cores, rng = sorted(os.sched_getaffinity(0)), random.Random(seed)
    config = build_local_config(options.coordinators, options.nodes, PARAMETERS)
    value_count = int(options.update_mb * 500_000)
    async with run_cluster(directory, value_count=value_count, config=config) as cluster:
        busy_names = [f"busy-{index}" for index in range(options.busy_processes)]
        for name in busy_names:
            cluster.processes.start(name, f"{__spec__.name}:use_processor")
        pin_nodes(cluster, cluster.names + busy_names, cores[: options.storage_cores])
        updates = await asyncio.to_thread(cluster.build_distinct_updates, options.workers)
        submissions = await cluster.open_reveal_window(
            updates, commit_window_ms=3000, reveal_window_ms=int(1000 * options.burst_s) + 1000
        )
        status = await cluster.coordinator.get_status()
        first_deadline_ms = status.reveal_deadline_ms
        deadline_s = time.monotonic() + (first_deadline_ms - status.now_ms) / 1000
        overload_coordinators(cluster, options)
        burst, initial_size = Burst(cluster, options), get_loopback_size()
        # The arrival rate rises linearly until `margin_s` before the deadline.
        leads_s = [
            rng.triangular(options.margin_s, options.burst_s, options.margin_s) for _ in updates
        ]
        (status, seal_s), *_ = await asyncio.gather(
            burst.wait_for_seal(),
            burst.pause_nodes(deadline_s - options.burst_s / 4),
            burst.stall_coordinators(deadline_s - options.burst_s * 3 / 4),
            *map(burst.send_reveal, submissions, [deadline_s - lead_s for lead_s in leads_s]),
        )
        copy_count = min(options.nodes, 2) + options.readers
        traffic = (get_loopback_size() - initial_size) / (copy_count * sum(map(len, updates)))
        p50, p99 = np.percentile(burst.latencies_s or [np.nan], [50, 99])
        refused_lead_s = deadline_s - min(burst.refused_times_s, default=deadline_s)
        extended_s = deadline_s + (status.reveal_deadline_ms - first_deadline_ms) / 1000
        late_count = sum(time_s > extended_s for time_s in burst.refused_times_s)
        print(
            f"logged {status.reveal_count} of {options.workers} "
            f"(the others were sent in the last {refused_lead_s:.1f} s, "
            f"{late_count} of them after the extended deadline); "
            f"acknowledged after p50 {p50:.2f} s, p99 {p99:.2f} s; traffic {traffic:.2f}x; "
            f"extension {status.extension_ms / 1000:.1f} s; after the first deadline: "
            f"seal {seal_s - deadline_s:.1f} s, last read {time.monotonic() - deadline_s:.1f} s",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--workers", type=int, default=650)
    parser.add_argument("--update-mb", type=float, default=2.2)
    parser.add_argument("--burst-s", type=float, default=8, help="first reveal to deadline")
    parser.add_argument("--margin-s", type=float, default=0.5, help="last reveal to deadline")
    parser.add_argument("--readers", type=int, default=0, help="each reads every logged reveal")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--storage-cores", type=int, default=0, help="shared by all storage nodes")
    parser.add_argument("--busy-processes", type=int, default=0, help="on the storage cores")
    parser.add_argument("--coordinator-cores", type=int, default=0, help="shared, without etcd")
    parser.add_argument("--open-file-limit", type=int, help="of each coordinator")
    parser.add_argument("--waiting-workers", type=int, default=0, help="that poll for statements")
    parser.add_argument("--idle-connections", type=int, default=0, help="to each coordinator")
    parser.add_argument(
        "--pause",
        nargs="*",
        default=[],
        choices=["storage", "writer", "follower"],
        help="stopped at the peak",
    )
    parser.add_argument("--stall-s", type=float, default=0, help="of all coordinators, once")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0, help="of the first run's schedule")
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    for seed in range(options.seed, options.seed + options.repeats):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            asyncio.run(run_once(Path(directory), options, seed))


if __name__ == "__main__":
    main()
