"""Nodes whose disks fail, hang or change bytes."""

import asyncio
import contextlib

import aiohttp
import pytest

from hearthline.protocol.errors import RefusedError
from tests.support.disk_faults import inject_fault, start_faulty_storage
from tests.support.storage_cluster import run_cluster, wait_until

NAME = "storage-0"


@pytest.fixture
async def faulty_node(tmp_path):
    async with run_cluster(tmp_path, 1, 400_000, start_storage=start_faulty_storage) as cluster:
        yield cluster


async def run_round(cluster):
    """Return the update and the model of a final round whose candidates are collected."""
    (submission,) = await cluster.reveal_before_seal(1)
    model = (await cluster.finish_round()).model
    await wait_until(lambda: not cluster.find_files(NAME, model, "candidate-*"))
    return submission.blob, model


async def fetch_complete_body(cluster, blob):
    """Return the body of a complete, successful response, which a cache would keep."""
    with contextlib.suppress(aiohttp.ClientError, RefusedError):
        async with cluster.client.open_response(
            NAME, "GET", f"/v1/blobs/{blob.digest}"
        ) as response:
            return await response.read()


def count_corrupt_blobs(cluster):
    return cluster.read_metric(NAME, "hearthline_storage_corrupt_blobs")


async def restart_node(cluster):
    cluster.processes.restart_node(NAME)
    await cluster.wait_until_healthy(NAME)


async def test_read_errors_delete_nothing_and_count_as_pending_repairs(faulty_node):
    cluster, blobs = faulty_node, await run_round(faulty_node)
    fault = inject_fault(cluster, NAME, "fail-read", "blobs-v1")
    await restart_node(cluster)
    await wait_until(lambda: count_corrupt_blobs(cluster))
    assert await cluster.read_metric(NAME, "hearthline_storage_repairs")
    for blob in blobs:
        assert await fetch_complete_body(cluster, blob) is None

    async def are_all_reported():
        return await count_corrupt_blobs(cluster) >= 3  # with the velocity

    await wait_until(are_all_reported)
    fault.unlink()
    for blob in blobs:
        assert len(await cluster.client.fetch_blob(blob)) == blob.size


async def test_file_that_once_had_wrong_bytes_is_kept(faulty_node):
    cluster, (update, _) = faulty_node, await run_round(faulty_node)
    (path,) = cluster.find_files(NAME, update)
    with path.open("r+b", buffering=0) as file:
        data = file.read()
        file.seek(0)
        file.write(bytes(len(data)))
        await cluster.client.send_request(NAME, "POST", f"/v1/blobs/{path.name}/scrub", type(None))
        await wait_until(lambda: count_corrupt_blobs(cluster))
        file.seek(0)
        file.write(data)
    await restart_node(cluster)
    assert await cluster.client.fetch_blob(update) == data


async def test_unreadable_file_does_not_stop_the_repair_of_others(tmp_path):
    async with run_cluster(tmp_path, start_storage=start_faulty_storage) as cluster:
        update, model = await run_round(cluster)
        await wait_until(lambda: NAME in cluster.list_holders(update))
        await wait_until(lambda: NAME in cluster.list_holders(model, "permanent-0"))
        inject_fault(cluster, NAME, "deny-read", f"permanent-0/{model.digest}")
        cluster.find_files(NAME, update)[0].write_bytes(bytes(update.size))
        await restart_node(cluster)
        await wait_until(lambda: NAME in cluster.list_holders(update))
        assert NAME in cluster.list_holders(model, "permanent-0")
        assert f"{model.digest} is unreadable" in cluster.processes.get_log_path(NAME).read_text()


async def test_failed_fsync_keeps_a_model_that_was_fsynced_before(faulty_node):
    cluster = faulty_node
    fault = inject_fault(cluster, NAME, "fail-one-fsync", "permanent-0")
    _, model = await run_round(cluster)
    assert not fault.exists()
    assert cluster.list_holders(model, "permanent-0") == {NAME}

    data = bytes(await cluster.client.fetch_blob(model))
    await cluster.wait_until_healthy(NAME)
    inject_fault(cluster, NAME, "fail-fsync", "permanent-0")
    path = f"/v1/blobs/{model.digest}?round_number={cluster.round_number}"
    with contextlib.suppress(RefusedError):
        await cluster.client.send_request(NAME, "PUT", path, dict, data=data)
    assert cluster.list_holders(model, "permanent-0") == {NAME}
    assert await cluster.client.fetch_blob(model) == data


@pytest.mark.parametrize("fault", ["block-fsync", "fail-fsync"])
async def test_node_is_down_while_its_fsync_hangs_or_fails(faulty_node, fault):
    cluster, model = faulty_node, faulty_node.pool.genesis.initial_model
    control_path = inject_fault(cluster, NAME, fault)
    await cluster.wait_for_status(lambda status: status.down_storage_nodes)
    assert len(await cluster.client.fetch_blob(model)) == model.size
    control_path.unlink()
    await cluster.wait_until_healthy(NAME)


@pytest.mark.parametrize("fault", ["block-fsync", "fail-fsync"])
async def test_node_is_down_if_only_the_fsync_of_updates_hangs_or_fails(faulty_node, fault):
    cluster, submissions = faulty_node, await faulty_node.open_reveal_window()
    control_path = inject_fault(cluster, NAME, fault, "blobs-v1/update-")
    upload = asyncio.create_task(cluster.upload_reveals(submissions))
    await cluster.wait_for_status(lambda status: status.down_storage_nodes)
    assert not upload.done()
    control_path.unlink()
    await upload
    assert cluster.list_holders(submissions[0].blob) == {NAME}


@pytest.mark.parametrize("size", [0, 1000, None])
async def test_truncated_or_corrupt_file_is_never_served_completely(faulty_node, size):
    cluster, (update, _) = faulty_node, await run_round(faulty_node)
    (path,) = cluster.find_files(NAME, update)
    if size is None:
        path.write_bytes(b"?" + path.read_bytes()[1:])
    else:
        await cluster.open_reveal_window()  # in which no scrub runs
        cluster.processes.kill_node(NAME)
        path.write_bytes(path.read_bytes()[:size])
        await restart_node(cluster)
    assert await fetch_complete_body(cluster, update) is None
    await wait_until(lambda: count_corrupt_blobs(cluster))


async def test_only_a_whole_blob_may_be_cached(faulty_node):
    path = f"/v1/blobs/{faulty_node.pool.genesis.initial_model.digest}"
    for text, is_cacheable in (("bytes=0-", True), ("bytes=1-", False)):
        async with faulty_node.client.open_response(NAME, "GET", path, {"Range": text}) as response:
            assert ("public" in response.headers["Cache-Control"]) == is_cacheable


async def test_slow_reads_of_items_do_not_delay_an_fsync(faulty_node):
    cluster, model = faulty_node, faulty_node.pool.genesis.initial_model
    (submission,) = await cluster.open_reveal_window()
    fault = inject_fault(cluster, NAME, "block-pread", model.digest)
    path, items = f"/v1/blobs/{model.digest}/items", {"offset": 0, "item_size": 1, "indexes": [0]}

    async def read_item():
        async with cluster.session.post(cluster.client.urls[NAME] + path, json=items) as response:
            await response.read()

    reads = asyncio.gather(*(read_item() for _ in range(64)))
    await asyncio.sleep(1)  # without it, the reveal could overtake the reads
    try:
        (receipt,) = await asyncio.wait_for(cluster.upload_reveals([submission]), 60)
    finally:
        fault.unlink()
    await reads
    assert receipt.body.round_number == cluster.round_number
