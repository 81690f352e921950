"""Goodput and drain time of tiny reveals that arrive faster than the storage nodes can serve them.

Run from the repository root: python -m benchmarks.reveal_overload DIRECTORY

The storage nodes share one core, and all other processes the rest. Each key has its own TLS
connections. After its receipt, it polls for the mean, and a validator's client reads its update.
"""

import argparse
import asyncio
import contextlib
import os
import pickle
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.storage_burst import build_update, discard_chunks
from devtools.simulation import world
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.service.connections import raise_open_file_limit
from tests.support.storage_cluster import VALIDATOR, run_cluster, wait_until

_SETUP_S_PER_KEY = 0.006
_REPORT_PERIOD_S = 5


def run_client_process(result_path, **arguments):
    raise_open_file_limit()
    asyncio.run(run_clients(result_path, **arguments))


async def run_clients(result_path, pool, template, reveals, end_s, reader_count):
    """Write the time of each receipt to `result_path`: NaN if refused, and none after `end_s`."""
    config, receipts_s, round_number = pool.config, [], reveals[0][1].body.round_number
    session = create_session(config.ca_file)
    coordinator = CoordinatorClient(config.coordinator_urls, session=session, role="validator")
    await coordinator.get_feed(round_number, world.get_signing_key(VALIDATOR), 0)
    reader = StorageClient(config.storage_nodes, session=session, timeout_s=None)
    await reader.follow_status(await coordinator.get_status(), coordinator)
    await reader.warm_connections()
    lags_s = []
    info, setup_slots = await coordinator.get_pool(), asyncio.Semaphore(8)

    async def run_worker(index, message, start_s):
        async with setup_slots:
            home = HomeClient(info, coordinator, create_session(config.ca_file))
            await home.wait_for_commit_close(round_number)
        await asyncio.sleep(start_s - time.monotonic())
        lags_s.append(time.monotonic() - start_s)
        upload = home.create_upload(message, build_update(template, index))
        try:
            await home.run_upload(upload)
        except RefusedError:
            receipts_s.append(np.nan)
            return
        receipts_s.append(time.monotonic())
        holders = reader.placement.copysets[upload.receipt_node]
        blob = BlobRef(message.body.digest, message.body.size, holders)
        reads = (reader.read_blob(blob, discard_chunks) for _ in range(reader_count))
        await asyncio.gather(home.wait_for_mean(round_number), *reads)

    workers = asyncio.gather(*(run_worker(*item) for item in reveals), return_exceptions=True)
    while len(receipts_s) < len(reveals) and time.monotonic() < end_s:
        await asyncio.sleep(0.1)
    result_path.with_suffix(".partial").write_bytes(pickle.dumps((receipts_s, lags_s)))
    result_path.with_suffix(".partial").rename(result_path)
    await workers


async def count_connections(cluster):
    """Return how many connections the storage nodes and the coordinator have accepted."""
    metric = "hearthline_accepted_connections_total"
    async with cluster.session.get(f"{cluster.processes.urls[0]}/metrics") as response:
        lines = (await response.text()).splitlines()
    coordinator_count = sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
    storage_counts = [await cluster.read_metric(name, metric) for name in cluster.names]
    return np.array([sum(storage_counts), coordinator_count], int)


def measure_storage_cpu_s(cluster):
    processes = (psutil.Process(cluster.processes.get_pid(name)) for name in cluster.names)
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def run_round(cluster, options, seed):
    template, count = build_update(cluster.build_update(), 0), options.workers
    burst_s = count / options.rate
    submissions = await cluster.open_reveal_window(
        [BlobRef(compute_digest(build_update(template, i)), len(template)) for i in range(count)],
        commit_window_ms=3000 + 4 * count,
        reveal_window_ms=int(1000 * (burst_s + 12 + _SETUP_S_PER_KEY * count)),
    )
    status = await cluster.coordinator.get_status()
    deadline_s = time.monotonic() + (status.reveal_deadline_ms - status.now_ms) / 1000
    start_s = deadline_s - 2 - burst_s
    starts_s = start_s + np.random.default_rng(seed).uniform(0, burst_s, count)
    reveals = [(i, item.reveal, starts_s[i]) for i, item in enumerate(submissions)]
    paths = [cluster.pool.path / f"clients-{index}" for index in range(options.processes)]
    first_core, *other_cores = sorted(os.sched_getaffinity(0))
    for index, path in enumerate(paths):
        arguments = {
            "result_path": path,
            "pool": cluster.pool,
            "template": template,
            "reveals": reveals[index :: options.processes],
            "end_s": deadline_s + options.timeout_s,
            "reader_count": options.readers,
        }
        cluster.processes.start_node(path.name, f"{__spec__.name}:run_client_process", arguments)
    await asyncio.sleep(start_s - 1 - time.monotonic())
    for name in cluster.processes.names:
        cores = [first_core] if name in cluster.names else other_cores
        for thread in psutil.Process(cluster.processes.get_pid(name)).threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cores)
    initial_counts, initial_cpu_s = await count_connections(cluster), measure_storage_cpu_s(cluster)
    await wait_until(lambda: all(map(Path.exists, paths)), burst_s + options.timeout_s + 120)
    cpu_s = measure_storage_cpu_s(cluster) - initial_cpu_s
    for path in paths:
        cluster.processes.kill_node(path.name)
    storage_count, coordinator_count = await count_connections(cluster) - initial_counts
    results = [pickle.loads(path.read_bytes()) for path in paths]
    times_s, lags_s = map(np.concatenate, zip(*results, strict=True))
    receipts_s = times_s[np.isfinite(times_s)]
    rates = (
        np.bincount(((receipts_s - start_s) // _REPORT_PERIOD_S).astype(int)) // _REPORT_PERIOD_S
    )
    extension_ms = (await cluster.coordinator.get_status()).extension_ms
    print(
        f"{len(receipts_s)} of {count} acknowledged, {len(times_s) - len(receipts_s)} refused; "
        f"workers started up to {lags_s.max():.1f} s late; "
        f"{1000 * cpu_s / len(receipts_s):.1f} ms of storage CPU per receipt; "
        f"last receipt {receipts_s.max() - deadline_s:+.1f} s from the deadline "
        f"(extended by {extension_ms} ms); new connections: {storage_count} to storage, "
        f"{coordinator_count} to the coordinator; receipts per second: {rates.tolist()}",
        flush=True,
    )


async def run_once(directory, options, seed):
    async with run_cluster(directory, options.nodes, value_count=35_000, uses_tls=True) as cluster:
        await run_round(cluster, options, seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--rate", type=float, default=400, help="of reveals per second")
    parser.add_argument("--readers", type=int, default=3, help="of each logged reveal")
    parser.add_argument("--processes", type=int, default=2, help="for workers and readers")
    parser.add_argument("--timeout-s", type=float, default=30, help="after the deadline")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    raise_open_file_limit()
    for seed in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            asyncio.run(run_once(Path(directory), options, seed))


if __name__ == "__main__":
    main()
