"""Time from the end of a round until each of its reveals has its third copy.

Run from the repository root: python -m benchmarks.storage_repair DIRECTORY
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path

from tests.support.storage_cluster import run_cluster, wait_until


async def run_once(directory, options):
    async with run_cluster(directory, value_count=int(options.update_mb * 500_000)) as cluster:
        updates = cluster.build_distinct_updates(options.workers)
        submissions = await cluster.open_reveal_window(updates, commit_window_ms=4000)
        for start in range(0, len(submissions), 32):
            await cluster.upload_reveals(submissions[start : start + 32])

        async def is_repaired():
            await asyncio.sleep(0.1)
            counts = [
                await cluster.read_metric(n, "hearthline_storage_blobs") for n in cluster.names
            ]
            return min(counts) >= len(submissions)

        start_s = time.monotonic()
        await cluster.open_reveal_window(0, reveal_window_ms=100)  # an empty round ends it
        await wait_until(is_repaired)
        elapsed_s = time.monotonic() - start_s
        assert all(len(cluster.list_holders(item.blob)) == 3 for item in submissions)
        print(f"repaired {len(submissions)} reveals in {elapsed_s:.1f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="a directory for the nodes' data")
    parser.add_argument("--workers", type=int, default=1381)
    parser.add_argument("--update-mb", type=float, default=0.4)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            asyncio.run(run_once(Path(directory), options))


if __name__ == "__main__":
    main()
