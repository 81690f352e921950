"""A burst of commits must not start more copies than peers can finish before they time out."""

import asyncio

import msgspec
import pytest

from hearthline.local.storage import run_storage_process
from hearthline.storage.replication import Replicator
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import run_cluster

COMMIT_COUNT = 96


def run_counting_storage(pool, name):
    """Make copies slow, and record each number of concurrent ones as a file."""
    run_copies, running_count = Replicator._run_copies, 0

    async def count_copies(*arguments, **options):
        nonlocal running_count
        running_count += 1
        (pool.path / f"{running_count}.copies").touch()
        await asyncio.sleep(6)
        running_count -= 1
        return await run_copies(*arguments, **options)

    Replicator._run_copies = count_copies
    run_storage_process(pool, name)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all copies start at once")
async def test_burst_of_commits_is_copied_a_part_at_a_time(tmp_path):
    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name}
        processes.start_node(name, f"{__name__}:run_counting_storage", arguments)

    async with run_cluster(tmp_path, storage_count=1, start_storage=start_storage) as cluster:
        home = await cluster.create_home()
        await open_round(cluster, home)
        submissions = [await reserve_submission(cluster, home) for _ in range(COMMIT_COUNT)]
        bodies = (msgspec.json.encode(messages.commit_request) for messages, _ in submissions)
        await asyncio.gather(
            *(
                cluster.client.send_request("storage-0", "POST", "/v1/commits", dict, data=body)
                for body in bodies
            )
        )
        assert (await cluster.coordinator.get_status()).commit_count == COMMIT_COUNT
        assert max(int(path.stem) for path in cluster.pool.path.glob("*.copies")) <= 64
