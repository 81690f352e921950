import shutil

import pytest
from msgspec.structs import replace

from hearthline.pool.files import write_to_store
from hearthline.protocol.entries import SetStorageNodes
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import Phase
from hearthline.storage.node import run_storage
from tests.support.storage_cluster import DURABLE, run_cluster, wait_until


async def run_round(cluster, update_count, **overrides):
    """Return the submissions and the model of a final round."""
    submissions = await cluster.reveal_before_seal(update_count, **overrides)
    return submissions, (await cluster.finish_round()).model


async def wait_for_placement(cluster, submissions, model, excluded=frozenset()):
    """Wait until each update is on exactly, and the model on at least, its first three nodes."""
    placement = cluster.client.placement

    def list_targets(blob):
        ranking = cluster.rank_nodes(blob)
        for name in cluster.names:
            for path in cluster.find_files(name, blob, "update-*-*"):
                _, round_number, copyset = path.parent.name.split("-", 2)
                ranking = placement.rank_copyset(copyset.split(","), int(round_number))
        return set([name for name in ranking if name not in excluded][:3])

    def is_placed():
        return cluster.list_holders(model, DURABLE) >= list_targets(model) and all(
            cluster.list_holders(item.blob) - excluded == list_targets(item.blob)
            for item in submissions
        )

    await wait_until(is_placed)


async def test_destroyed_node_is_substituted_and_its_replacement_is_refilled(tmp_path):
    async with run_cluster(tmp_path, storage_count=4) as cluster:
        submissions, model = await run_round(cluster, 16)
        await wait_for_placement(cluster, submissions, model)
        cluster.processes.kill_node("storage-0")
        shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
        await wait_for_placement(cluster, submissions, model, {"storage-0"})
        cluster.processes.restart_node("storage-0")
        await wait_for_placement(cluster, submissions, model)


async def test_second_fault_repairs_the_open_round_at_once(tmp_path):
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        submissions = await cluster.open_reveal_window(10, early_close_ms=0)
        await cluster.upload_reveals(submissions)
        for name in cluster.names[:2]:
            cluster.processes.kill_node(name)
            shutil.rmtree(cluster.pool.get_node_directory(name))
        await wait_until(
            lambda: all(len(cluster.list_holders(item.blob)) == 3 for item in submissions)
        )
        assert (await cluster.coordinator.get_status()).phase is Phase.REVEAL


async def test_node_removed_from_the_pool_hands_over_its_only_copies(cluster):
    submissions, model = await run_round(cluster, 16, replica_count=1)
    remaining_nodes = cluster.pool.config.storage_nodes[1:]
    await cluster.coordinator.append_entries([SetStorageNodes(remaining_nodes)])
    blobs = [model, *(item.blob for item in submissions)]
    await wait_until(
        lambda: all(cluster.list_holders(blob, DURABLE) - {"storage-0"} for blob in blobs)
    )
    cluster.processes.kill_node("storage-0")
    for blob in blobs:
        assert len(await cluster.client.fetch_blob(blob)) == blob.size


@pytest.mark.parametrize("trigger", ["read", "restart"])
async def test_corrupt_truncated_and_missing_copies_are_repaired(cluster, trigger):
    submissions, model = await run_round(cluster, 3)
    await wait_for_placement(cluster, submissions, model)
    names = [cluster.rank_nodes(item.blob)[0] for item in submissions]
    corrupt, truncated, missing = (
        cluster.find_files(name, item.blob)[0]
        for name, item in zip(names, submissions, strict=True)
    )
    corrupt.write_bytes(submissions[1].data)
    truncated.write_bytes(b"")
    missing.unlink()
    if trigger == "read":
        for name, submission in zip(names, submissions, strict=True):
            blob = replace(submission.blob, holders=(name,))
            assert await cluster.create_client().fetch_blob(blob) == submission.data
    else:
        for name in set(names):
            cluster.processes.restart_node(name)
    await wait_for_placement(cluster, submissions, model)


async def test_anyone_restores_a_lost_blob_but_nothing_else(cluster, tmp_path):
    (submission,), model = await run_round(cluster, 1)
    await wait_for_placement(cluster, [submission], model)
    number, worker, client = cluster.round_number, submission.reveal.key, cluster.client
    for blob in (model, submission.blob):
        await client.download_blob(blob, tmp_path / blob.digest)
    for name in cluster.names:
        cluster.processes.kill_node(name)
        shutil.rmtree(cluster.pool.get_node_directory(name))
    for name in cluster.names:
        cluster.processes.restart_node(name)
    await cluster.wait_until_healthy(*cluster.names)
    with pytest.raises(RefusedError, match="not_found: no node has blob"):
        await client.fetch_blob(submission.blob)

    (tmp_path / "other").write_bytes(other_data := cluster.build_update())
    with pytest.raises(RefusedError, match="not_found"):
        await client.restore_blob(tmp_path / "other", number, worker)
    with pytest.raises(RefusedError, match="unauthorized"):
        await client.upload_public_file(tmp_path / "other")
    path = f"/v1/blobs/{submission.blob.digest}?round_number={number}&worker={worker}"
    with pytest.raises(RefusedError, match="malformed: the body has digest"):
        await client.send_request("storage-0", "PUT", path, dict, data=other_data)

    await client.restore_blob(tmp_path / submission.blob.digest, number, worker)
    await client.restore_blob(tmp_path / model.digest, number)
    await wait_for_placement(cluster, [submission], model)


async def test_retention_deletes_updates_but_keeps_models_and_replayed_updates(cluster):
    (expired, replayed), model = await run_round(cluster, 2, retention_rounds=1)
    await wait_for_placement(cluster, [expired, replayed], model)
    replays = await cluster.open_reveal_window(
        [replayed.data], retention_rounds=1, reveal_window_ms=3000
    )
    await cluster.upload_reveals(replays)
    await cluster.finish_round()
    await wait_until(lambda: not cluster.list_holders(expired.blob))
    await wait_for_placement(cluster, replays, model)


async def test_blob_without_holders_is_found_on_the_last_node(tmp_path):
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        (submission,) = await cluster.open_reveal_window(replica_count=1)
        last_name = cluster.rank_nodes(submission.blob)[-1]
        await cluster.upload_reveals([submission], cluster.create_client(last_name))
        assert await cluster.client.fetch_blob(submission.blob) == submission.data


async def test_unknown_name_and_occupied_directory_are_reported(single_node_cluster):
    with pytest.raises(HearthlineError, match="no storage node 'x'; it has storage-0"):
        await run_storage(single_node_cluster.pool, "x")
    with pytest.raises(HearthlineError, match="another node is running"):
        await run_storage(single_node_cluster.pool, "storage-0")


async def test_public_file_of_one_node_is_copied_to_the_others(cluster):
    blob = write_to_store(b"tokens", cluster.pool.public_directory)
    cluster.processes.restart_node("storage-0")  # only this node scans the directory again
    await wait_until(lambda: cluster.list_holders(blob) == {"storage-1", "storage-2"})

    async def are_repairs_done():
        return await cluster.read_metric("storage-0", "hearthline_storage_repairs") == 0

    await wait_until(are_repairs_done)
    cluster.processes.kill_node("storage-0")
    assert await cluster.client.fetch_blob(blob) == b"tokens"
