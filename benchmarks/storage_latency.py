"""Latency of reveals, reads and the seal with a paused node, and of a popular blob.

Run from the repository root: python -m benchmarks.storage_latency DIRECTORY
"""

import argparse
import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from hearthline.client import storage
from tests.support.storage_cluster import run_cluster, run_proxied_cluster

VALUE_COUNT = 1_050_000
LINK_BYTES_PER_S = 2_500_000  # 1/100 of a 250 MB/s link, for a blob 1/10 of the size of a mean


async def measure_open_loop(label, requests, interval_s=0.0):
    """Start `requests` at fixed intervals, and time each from its scheduled start."""
    start = time.perf_counter()

    async def time_request(index, request):
        await asyncio.sleep(start + index * interval_s - time.perf_counter())
        await request
        return 1000 * (time.perf_counter() - start - index * interval_s)

    latencies = await asyncio.gather(*map(time_request, range(len(requests)), requests))
    print(
        "{}: p50 {:.0f} ms, p90 {:.0f} ms, p99 {:.0f} ms, max {:.0f} ms".format(
            label, *np.percentile(latencies, [50, 90, 99, 100])
        )
    )


@contextlib.asynccontextmanager
async def pause_node(cluster):
    cluster.processes.pause("storage-0")
    yield
    cluster.processes.resume("storage-0")
    await cluster.wait_for_status(lambda status: not status.down_storage_nodes)
    await asyncio.sleep(4)


async def measure_reads(cluster, label, blobs):
    clients = [cluster.create_client() for _ in range(10)]
    reads = [clients[index % 10].fetch_blob(blob) for index, blob in enumerate(blobs)]
    await measure_open_loop(label, reads, 0.02)
    ratio = sum(client.byte_count for client in clients) / sum(blob.size for blob in blobs)
    print(f"  bytes downloaded / bytes needed: {ratio:.3f}")


async def measure_paused_node(directory):
    async with run_cluster(directory, storage_count=8, value_count=VALUE_COUNT) as cluster:
        submissions = await cluster.open_reveal_window(200, commit_window_ms=1000)
        uploads = [cluster.create_client().upload_reveal(i.reveal, i.data) for i in submissions]
        await measure_open_loop("reveals", uploads[:100], 0.03)
        async with pause_node(cluster):
            await measure_open_loop("reveals, 1 of 8 nodes paused", uploads[100:], 0.03)
        blobs = [item.blob for item in submissions[:100]] * 2
        blobs = [replace(blob, holders=tuple(cluster.rank_nodes(blob)[:2])) for blob in blobs]
        await measure_reads(cluster, "reads", blobs)
        async with pause_node(cluster):
            await measure_reads(cluster, "reads, 1 of 8 nodes paused", blobs)
            with mock.patch.object(storage, "_MAX_HEDGED_READS", 0):
                await measure_reads(cluster, "the same without hedging", blobs)
        for _ in range(3):
            await cluster.reveal_before_seal(4)
            timeline = (await cluster.finish_round()).timeline_ms
            offsets = {name: ms - timeline["reveal_deadline"] for name, ms in timeline.items()}
            print("ms after the deadline:", {name: ms for name, ms in offsets.items() if ms > 0})


async def measure_popular_blob(directory):
    async with run_proxied_cluster(directory, storage_count=24) as cluster:
        await cluster.open_reveal_window(replica_count=1)
        operator = cluster.create_client(operator_token=cluster.pool.operator_token)
        for proxy in cluster.proxies.values():
            proxy.bytes_per_s = LINK_BYTES_PER_S
        for is_popular in (False, True) * 3:
            (directory / "blob").write_bytes(os.urandom(210_000))
            blob = await operator.upload_public_file(directory / "blob")
            clients = [cluster.create_client() for _ in range(200)]
            reads = [client.fetch_blob(blob, is_popular=is_popular) for client in clients]
            await measure_open_loop(f"200 readers of one blob, is_popular={is_popular}", reads)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    for measure in (measure_paused_node, measure_popular_blob):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            asyncio.run(measure(Path(directory)))


if __name__ == "__main__":
    main()
