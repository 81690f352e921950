"""A burst of commits must not start more copies than peers can finish before they time out."""

import asyncio

import msgspec
import pytest

from hearthline.local.storage import run_storage_process
from hearthline.protocol.records import Phase
from hearthline.storage import home as home_module
from hearthline.storage.replication import Replicator
from tests.support.disk_faults import run_faulty_storage
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import run_cluster, wait_until

COMMIT_COUNT = 96
WRITE_COUNT = 64


def run_counting_storage(pool, name):
    """Block copies until the file `resume` exists. Record each copy and each check as a file."""
    run_copies, log_commit = Replicator.run_copies, home_module.HomeService._log_commit

    async def count_copies(self, blob, *arguments, **options):
        (pool.path / f"{blob.digest}.copy").touch()
        await wait_until((pool.path / "resume").exists)
        return await run_copies(self, blob, *arguments, **options)

    def count_commits(self, message, *arguments):
        (pool.path / f"{message.key}.checked").touch()
        return log_commit(self, message, *arguments)

    Replicator.run_copies, home_module.HomeService._log_commit = count_copies, count_commits
    home_module.MAX_FORWARDED_MESSAGES = COMMIT_COUNT
    run_storage_process(pool, name)


class Burst:
    """Commits that have passed their checks at a node whose copies are blocked."""

    def __init__(self, cluster, home):
        self.cluster, self.home, self.commits, self.requests = cluster, home, [], []

    def count_files(self, suffix):
        return len(list(self.cluster.pool.path.glob(f"*.{suffix}")))

    async def add_commit(self):
        messages, _ = await reserve_submission(self.cluster, self.home)
        body = msgspec.json.encode(messages.commit_request)
        post = self.cluster.client.send_request("storage-0", "POST", "/v1/commits", dict, data=body)
        self.commits.append(messages.commit)
        self.requests.append(request := asyncio.create_task(post))
        await wait_until(lambda: request.done() or self.count_files("checked") == len(self.commits))

    async def finish_commits(self):
        (self.cluster.pool.path / "resume").touch()
        await asyncio.gather(*self.requests)
        assert (await self.cluster.coordinator.get_status()).commit_count == len(self.commits)


@pytest.fixture
async def burst(tmp_path):
    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name}
        processes.start_node(name, f"{__name__}:run_counting_storage", arguments)

    async with run_cluster(tmp_path, storage_count=1, start_storage=start_storage) as cluster:
        burst = Burst(cluster, await cluster.create_home())
        await open_round(cluster, burst.home)
        for _ in range(COMMIT_COUNT):
            await burst.add_commit()
        yield burst


async def test_burst_of_commits_is_copied_a_part_at_a_time(burst):
    assert burst.count_files("copy") <= WRITE_COUNT
    await burst.finish_commits()
    assert burst.count_files("copy") == COMMIT_COUNT


async def test_queued_commits_do_not_cause_the_refusal_of_another(burst):
    await burst.add_commit()
    await burst.finish_commits()


async def test_queued_commit_that_another_node_has_logged_is_not_copied(burst):
    await asyncio.gather(*map(burst.cluster.coordinator.submit_commit, burst.commits))
    await burst.finish_commits()
    assert burst.count_files("copy") == WRITE_COUNT


def run_slow_storage(pool, name):
    run_copies = Replicator.run_copies

    async def delay_copies(*arguments, **options):
        await asyncio.sleep(3.5)
        return await run_copies(*arguments, **options)

    Replicator.run_copies = delay_copies
    run_faulty_storage(pool, name)


async def test_slow_copies_of_commits_move_no_deadline(tmp_path):
    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name}
        processes.start_node(name, f"{__name__}:run_slow_storage", arguments)

    async with run_cluster(tmp_path, storage_count=1, start_storage=start_storage) as cluster:
        home = await cluster.create_home()
        await open_round(cluster, home, commit_window_ms=12_000)
        messages, _ = await reserve_submission(cluster, home)
        await cluster.wait_for_status(lambda item: item.now_ms > item.commit_deadline_ms - 5000)
        body = msgspec.json.encode(messages.commit_request)
        await cluster.client.send_request("storage-0", "POST", "/v1/commits", dict, data=body)
        status = await cluster.wait_for_status(lambda item: item.phase is not Phase.COMMIT)
        assert status.extension_ms == 0
