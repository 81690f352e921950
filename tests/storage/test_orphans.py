"""A reveal whose receiver fails between sending a copy and logging it."""

import asyncio

import pytest

from tests.support.disk_faults import inject_fault, start_faulty_storage
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import run_cluster, wait_until

RECEIVER = "storage-0"


@pytest.mark.parametrize("action", ["kill_node", "pause_node"])
@pytest.mark.parametrize("value_count", [10_000, 100_000], ids=["batched", "large"])
async def test_replica_logs_the_reveal_of_a_failed_receiver(tmp_path, action, value_count):
    async with run_cluster(tmp_path, 3, value_count, start_storage=start_faulty_storage) as cluster:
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


@pytest.mark.parametrize("is_named_by_worker", [False, True])
async def test_late_repetition_counts_with_the_stamp_of_a_slow_receiver(
    tmp_path, is_named_by_worker
):
    async with run_cluster(tmp_path, start_storage=start_faulty_storage) as cluster:

        def put_reveal(name, item):
            path = "/v1/reveals" + is_named_by_worker * f"?previous_node={RECEIVER}"
            return cluster.put_message(name, path, item.reveal, item.data)

        inject_fault(cluster, RECEIVER, "fail-read", "update-")  # so no copy leaves it
        if not is_named_by_worker:
            inject_fault(cluster, RECEIVER, "slow-fsync", "partial")
            await cluster.wait_for_status(lambda status: status.slow_storage_nodes == (RECEIVER,))
        window_ms, code = 1500, "reveal_late"
        while code == "reveal_late":  # the window is as short as the machine allows
            timely, late = await cluster.open_reveal_window(
                2,
                reveal_window_ms=(window_ms := 2 * window_ms),
                drain_timeout_ms=600_000,
                storage_timeout_ms=600_000,  # so no stall of the machine moves the deadline
            )
            code = await get_refusal_code(put_reveal(RECEIVER, timely))
        await cluster.wait_for_deadline(100)
        refusal = asyncio.create_task(get_refusal_code(put_reveal("storage-1", late)))
        assert await put_reveal("storage-1", timely)
        assert await refusal == "reveal_late"


async def test_reveals_overtake_one_whose_copies_are_stuck(tmp_path):
    async with run_cluster(tmp_path, 3, 10_000, start_storage=start_faulty_storage) as cluster:
        stuck, *others = await cluster.open_reveal_window(3, storage_timeout_ms=600_000)
        faults = [
            inject_fault(cluster, name, "block-fsync", stuck.blob.digest)
            for name in cluster.names[1:]
        ]
        client = cluster.create_client(RECEIVER)
        upload = asyncio.create_task(cluster.upload_reveals([stuck], client))
        await wait_until(lambda: len(cluster.list_holders(stuck.blob)) == 3)
        await cluster.upload_reveals(others, client)
        for fault in faults:
            fault.unlink()
        await upload
        await cluster.wait_for_status(lambda status: status.reveal_count == 3)


async def test_lagging_node_logs_an_abandoned_reveal_after_the_deadline(tmp_path):
    async with run_cluster(tmp_path, 3, 10_000, start_storage=start_faulty_storage) as cluster:
        (item,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, drain_timeout_ms=600_000, storage_timeout_ms=600_000
        )
        faults = [
            inject_fault(cluster, name, "block-fsync", item.blob.digest)
            for name in cluster.names[1:]
        ]
        _, writer = await cluster.send_prefix(item, len(item.data))
        await wait_until(lambda: len(cluster.list_holders(item.blob)) == 3)
        writer.close()
        await cluster.wait_for_deadline(100)
        assert (await cluster.coordinator.get_status()).reveal_count == 0
        for fault in faults:
            fault.unlink()
        assert (await cluster.finish_round()).reveal_count == 1
