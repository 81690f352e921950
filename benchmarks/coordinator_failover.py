"""Measure the longest commit acknowledgement while the writing coordinator is killed or paused.

Commits are open-loop at 100 a second. Run: python -m benchmarks.coordinator_failover
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from tests.support import synthetic_pool as synthetic

COMMITS_PER_TRIAL = 400
COMMITS_BEFORE_FAULT = 100


async def run_trial(cluster, commits, inject_fault):
    async def measure_commit(commit):
        start_time = time.monotonic()
        await cluster.create_client(*cluster.urls).submit_commit(commit)
        return time.monotonic() - start_time

    writer, requests = (await cluster.client.send_request("/healthz", dict))["writer"], []
    for index, commit in enumerate(commits):
        if index == COMMITS_BEFORE_FAULT:
            inject_fault(writer)
        requests.append(asyncio.create_task(measure_commit(commit)))
        await asyncio.sleep(0.01)
    latencies = await asyncio.gather(*requests)
    cluster.processes.restart(writer)
    await cluster.wait_for_health(writer)
    median_ms = statistics.median(latencies[:COMMITS_BEFORE_FAULT]) * 1000
    print(
        f"{inject_fault.__name__}: median before {median_ms:.0f} ms, worst {max(latencies):.2f} s"
    )


async def run_benchmark(arguments, directory):
    pool = synthetic.create_synthetic_pool(directory, arguments.coordinators)
    async with synthetic.start_cluster(pool) as cluster:
        opening, commit_count = await cluster.open_round(), 0
        for inject_fault in arguments.trials * [cluster.processes.kill, cluster.processes.pause]:
            indexes = range(commit_count, commit_count := commit_count + COMMITS_PER_TRIAL)
            commits = [synthetic.build_submission(pool.pool_id, opening, i).commit for i in indexes]
            await run_trial(cluster, commits, inject_fault)
            assert (await cluster.client.get_status()).commit_count == commit_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--coordinators", type=int, default=5)
    parser.add_argument("--trials", type=int, default=5)
    with tempfile.TemporaryDirectory() as pool_directory:
        asyncio.run(run_benchmark(parser.parse_args(), Path(pool_directory)))
