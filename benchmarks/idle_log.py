"""Print the CPU use of an idle pool's coordinators and etcd members, in percent of a core.

Three scripted storage nodes send their heartbeats. Run: python -m benchmarks.idle_log
"""

import argparse
import asyncio
import tempfile
from pathlib import Path

import psutil

from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.rounds.storage_health import MAX_HEARTBEAT_INTERVAL_MS
from tests.support import synthetic_pool as synthetic

COORDINATOR_COUNT = 3
WARMUP_S, DURATION_S = 5, 15


async def send_heartbeats(cluster, index):
    name, interval_s = f"storage-{index}", MAX_HEARTBEAT_INTERVAL_MS / 1000
    options = {"operator_token": cluster.pool.get_storage_token(name), "role": "storage"}
    async with CoordinatorClient(cluster.urls.values(), **options) as client:
        await client.get_pool()
        await asyncio.sleep(index * interval_s / COORDINATOR_COUNT)
        while True:
            heartbeat = client.append_entries([HeartbeatEntry(name, 0)])
            await asyncio.gather(heartbeat, asyncio.sleep(interval_s))


async def measure_idle_pool(directory):
    pool = synthetic.create_synthetic_pool(directory, COORDINATOR_COUNT, COORDINATOR_COUNT)
    async with synthetic.start_cluster(pool) as cluster:
        tasks = [asyncio.create_task(send_heartbeats(cluster, i)) for i in range(COORDINATOR_COUNT)]
        await asyncio.sleep(WARMUP_S)
        parents = [psutil.Process(cluster.processes.get_pid(name)) for name in cluster.urls]
        groups = {"coordinators": parents, "etcd": [item.children()[0] for item in parents]}
        for duration_s in (0, DURATION_S):
            await asyncio.sleep(duration_s)
            percents = {name: [item.cpu_percent() for item in groups[name]] for name in groups}
        print(percents)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as path:
        asyncio.run(measure_idle_pool(Path(path)))
