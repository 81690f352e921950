"""Ingest and read rates of one storage node, beside the rate of its disk.

Run from the repository root: python -m benchmarks.storage_throughput DIRECTORY

To limit the link, run it in a network namespace of its own (`unshare -n`) after
`ip link set lo up && tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 50ms`.
"""

import argparse
import asyncio
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from hearthline.pool.files import write_atomically
from tests.support.storage_cluster import run_cluster


def measure_disk(directory, data, file_count, concurrency):
    """Return the MB/s at which threads write, fsync and rename `file_count` copies of `data`."""
    paths = [directory / "disk" / str(index) for index in range(file_count)]
    start = time.perf_counter()
    with ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(lambda path: write_atomically(path, data), paths))
    rate = file_count * len(data) / (time.perf_counter() - start) / 1e6
    for path in paths:
        path.unlink()
    return rate


def get_loopback_size():
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


async def measure_requests(send_request, submissions, concurrency, process):
    """Return a description of a closed-loop run of `send_request` over `submissions`."""
    remaining, latencies = iter(submissions), []

    async def send_requests():
        for submission in remaining:
            start = time.perf_counter()
            await send_request(submission)
            latencies.append(1000 * (time.perf_counter() - start))

    start, cpu_start = time.perf_counter(), sum(process.cpu_times()[:2])
    initial_loopback_size = get_loopback_size()
    await asyncio.gather(*(send_requests() for _ in range(concurrency)))
    elapsed_s, cpu_s = time.perf_counter() - start, sum(process.cpu_times()[:2]) - cpu_start
    megabytes = sum(len(submission.data) for submission in submissions) / 1e6
    return (
        f"{megabytes / elapsed_s:.0f} MB/s ({megabytes / cpu_s:.0f} per CPU second, "
        f"p50 {np.median(latencies):.0f} ms, p99 {np.percentile(latencies, 99):.0f} ms, "
        f"{(get_loopback_size() - initial_loopback_size) / 1e6 / megabytes:.2f}x on loopback)"
    )


async def run_once(directory, options):
    value_count, concurrency = int(options.update_mb * 500_000), options.concurrency
    async with run_cluster(directory, options.nodes, value_count) as cluster:
        data, count = cluster.build_update(), int(options.total_mb / options.update_mb)
        payload = np.frombuffer(data[1000:], np.uint8)
        updates = [data[:1000] + np.roll(payload, 2 * index).tobytes() for index in range(count)]
        submissions = await cluster.open_reveal_window(updates, commit_window_ms=1500)
        client, process = cluster.client, psutil.Process(cluster.processes.get_pid("storage-0"))
        get_client = cluster.create_client if options.separate_clients else lambda: client
        idle_memory = process.memory_info().rss
        disk_rate = await asyncio.to_thread(measure_disk, directory, data, count, concurrency)
        ingest = await measure_requests(
            lambda item: get_client().upload_reveal(item.reveal, item.data),
            submissions,
            concurrency,
            process,
        )
        read = await measure_requests(
            lambda item: client.fetch_blob(item.blob), submissions, concurrency, process
        )
        metric = "hearthline_storage_pulled_bytes"
        pulled_size = sum([await cluster.read_metric(name, metric) for name in cluster.names])
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak_memory = 1024 * int(status.split("VmHWM:")[1].split()[0])
        print(
            f"disk {disk_rate:.0f} MB/s; ingest {ingest}; read {read}; "
            f"{pulled_size / count / len(data):.2f} copies between nodes; "
            f"memory {idle_memory / 2**20:.0f} -> {peak_memory / 2**20:.0f} MiB"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory on the disk to measure")
    parser.add_argument("--update-mb", type=float, default=2.1)
    parser.add_argument("--total-mb", type=float, default=2000)
    parser.add_argument("--concurrency", type=int, default=16)
    parser.add_argument("--nodes", type=int, default=1, help="CPU and memory are of the first")
    parser.add_argument("--separate-clients", action="store_true", help="one client per upload")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            asyncio.run(run_once(Path(directory), options))


if __name__ == "__main__":
    main()
