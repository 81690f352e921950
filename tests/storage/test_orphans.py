"""A reveal whose receiver fails between sending a copy and logging it."""

import asyncio

import pytest

from tests.support.disk_faults import inject_fault, start_faulty_storage
from tests.support.storage_cluster import run_cluster, wait_until

RECEIVER = "storage-0"


@pytest.mark.parametrize("action", ["kill_node", "pause_node"])
async def test_replica_logs_the_reveal_of_a_failed_receiver(tmp_path, action):
    async with run_cluster(tmp_path, start_storage=start_faulty_storage) as cluster:
        (submission,) = await cluster.open_reveal_window()
        faults = [inject_fault(cluster, name, "block-fsync", "update-") for name in cluster.names]
        upload = asyncio.create_task(
            cluster.put_message(RECEIVER, "/v1/reveals", submission.reveal, submission.data)
        )
        await wait_until(lambda: len(cluster.list_holders(submission.blob)) == 3)
        getattr(cluster.processes, action)(RECEIVER)
        upload.cancel()
        await asyncio.gather(upload, return_exceptions=True)
        assert (await cluster.coordinator.get_status()).reveal_count == 0
        for fault in faults:
            fault.unlink()
        await cluster.wait_for_status(lambda status: status.reveal_count == 1)
        receipt = await cluster.put_message(
            "storage-1", "/v1/reveals", submission.reveal, submission.data
        )
        assert receipt
        cluster.processes.kill_node(RECEIVER)
