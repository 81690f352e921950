"""Measure how long commits wait when the leading coordinator is killed or paused.

The clients of 20 storage nodes send 50 commits per second on their streams to real coordinators.
Run: python -m benchmarks.failover
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from hearthline.client.coordinator import CoordinatorClient
from tests.support import synthetic_pool as synthetic

SEND_INTERVAL_S = 0.02
COMMITS_BEFORE_FAULT = 25
COMMITS_PER_TRIAL = 150
CLIENT_COUNT = 20
VALIDATOR_COUNT = 200  # for enough slots


async def run_trial(cluster, clients, opening, fault, worker_indexes):
    """Return the time from the fault to the first new receipt, and the highest latency."""

    async def time_commit(index):
        commit = synthetic.build_submission(cluster.pool.pool_id, opening, index).commit
        start_s = time.monotonic()
        await clients[index % CLIENT_COUNT].submit_commit(commit)
        return start_s, time.monotonic()

    await asyncio.gather(*(cluster.reserve_slot(opening, index) for index in worker_indexes))
    for name in cluster.urls:
        leader = (await cluster.wait_for_health(name))["writer"]
    tasks = []
    for index in worker_indexes:
        if len(tasks) == COMMITS_BEFORE_FAULT:
            fault_s = time.monotonic()
            getattr(cluster.processes, f"{fault}_node")(leader)
        tasks.append(asyncio.create_task(time_commit(index)))
        await asyncio.sleep(SEND_INTERVAL_S)
    spans = await asyncio.gather(*tasks)
    (cluster.processes.restart_node if fault == "kill" else cluster.processes.resume_node)(leader)
    recovery_s = min(end_s for _, end_s in spans[COMMITS_BEFORE_FAULT:]) - fault_s
    return recovery_s, max(end_s - start_s for start_s, end_s in spans)


async def measure_failover(pool, trial_count):
    async with synthetic.start_cluster(pool, VALIDATOR_COUNT) as cluster:
        options = {"operator_token": pool.get_storage_token("storage-0"), "role": "storage"}
        clients = [
            CoordinatorClient(cluster.urls.values(), session=cluster.session, **options)
            for _ in range(CLIENT_COUNT)
        ]
        await asyncio.gather(*(client.get_pool() for client in clients))
        opening, first_index = await cluster.open_round(), 0
        for fault in ("kill", "pause"):
            trials = []
            for _ in range(trial_count):
                indexes = range(first_index, first_index := first_index + COMMITS_PER_TRIAL)
                trials.append(await run_trial(cluster, clients, opening, fault, indexes))
            recoveries_s, latencies_s = zip(*trials, strict=True)
            print(
                f"{fault}: recovery median {statistics.median(recoveries_s):.2f} s, "
                f"max {max(recoveries_s):.2f} s; slowest commit {max(latencies_s):.2f} s",
                flush=True,
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--trials", type=int, default=10, help="per fault")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        pool = synthetic.create_synthetic_pool(Path(directory), options.coordinators)
        asyncio.run(measure_failover(pool, options.trials))


if __name__ == "__main__":
    main()
