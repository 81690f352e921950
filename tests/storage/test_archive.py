"""Final rounds in a real S3 server."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from hearthline.operations.verify import RoundVerifier
from hearthline.pool.config import build_local_config
from hearthline.pool.files import compute_blob_ref
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.bucket import Bucket
from tests.support.object_store import CREDENTIALS, run_seaweedfs
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until


@pytest.fixture
async def object_store(tmp_path, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with run_seaweedfs(tmp_path / "seaweedfs") as (_, config):
        yield config


def build_config(object_store):
    return replace(build_local_config(1, 3, PARAMETERS), object_store=object_store)


async def run_archived_round(cluster, updates, **overrides):
    submissions = await cluster.reveal_before_seal(updates, **overrides)
    header = await cluster.finish_round()
    await wait_until(lambda: not any(cluster.list_holders(item.blob) for item in submissions))
    return submissions, header


async def test_final_rounds_move_to_the_bucket_outlive_all_disks_and_expire(tmp_path, object_store):
    # A model of 6 MB needs a multipart upload.
    async with run_cluster(
        tmp_path, value_count=1_500_000, config=build_config(object_store)
    ) as cluster:
        bucket, client = Bucket(object_store, cluster.pool.pool_id), cluster.client
        (expired, repeated), header = await run_archived_round(cluster, 2)
        for blob in (header.model, header.velocity):
            await wait_until(lambda blob=blob: bucket.has_blob(blob, 0))
        for name in cluster.names:
            cluster.processes.kill_node(name)
            shutil.rmtree(cluster.pool.get_node_directory(name))
        for name in cluster.names:
            cluster.processes.restart_node(name)
        await cluster.wait_until_healthy(*cluster.names)
        verifier = RoundVerifier(await cluster.coordinator.get_pool(), cluster.coordinator, client)
        result = await verifier.verify_round(header.round_number)
        assert (result.problems, result.is_model_checked, result.accepted_count) == ([], True, 2)
        url = f"{client.urls['storage-0']}/v1/blobs/{expired.blob.digest}"
        async with cluster.session.get(url, headers={"Range": "bytes=7-99"}) as response:
            assert await response.read() == expired.data[7:100]

        await run_archived_round(cluster, [repeated.data], retention_rounds=1)

        async def is_deleted():
            return not await bucket.has_blob(expired.blob, header.round_number)

        await wait_until(is_deleted)
        await asyncio.gather(client.fetch_blob(repeated.blob), client.fetch_blob(header.model))
        with pytest.raises(RefusedError, match="not_found"):
            await client.fetch_blob(expired.blob)


async def test_nodes_keep_and_repair_updates_that_the_bucket_refuses(
    tmp_path, object_store, monkeypatch
):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    async with run_cluster(tmp_path, config=build_config(object_store)) as cluster:
        (submission,) = await cluster.reveal_before_seal(1)
        await cluster.finish_round()
        cluster.processes.kill_node("storage-0")
        shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
        cluster.processes.restart_node("storage-0")
        await wait_until(
            lambda: cluster.read_metric("storage-1", "hearthline_storage_archive_failures")
        )
        await wait_until(lambda: len(cluster.list_holders(submission.blob)) == 3)
        assert "403" in cluster.processes.get_log_path("storage-1").read_text()
        async with cluster.session.get(f"{cluster.client.urls['storage-1']}/metrics") as response:
            assert "\nhearthline_storage_log_archive_failures " in await response.text()


def test_missing_credentials_are_named(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY", raising=False)
    with pytest.raises(HearthlineError, match="needs AWS_SECRET_ACCESS_KEY"):
        Bucket(ObjectStoreConfig("pool"), "0" * 64)


async def test_items_of_a_file_that_only_the_bucket_holds_are_served(tmp_path, object_store):
    (path := tmp_path / "rows").write_bytes(data := bytes(range(256)) * 4096)
    async with run_cluster(tmp_path, config=build_config(object_store)) as cluster:
        bucket, blob = Bucket(object_store, cluster.pool.pool_id), compute_blob_ref(path)
        with pytest.raises(RefusedError, match="not_found"):
            await cluster.client.fetch_items(blob, 0, 10, [3, 1])
        (corrupt_path := tmp_path / "corrupt").write_bytes(data[::-1])
        await bucket.upload_blob(corrupt_path, blob.digest, 0)
        with pytest.raises(RefusedError, match="is corrupt"):
            await cluster.client.fetch_items(blob, 0, 10, [3, 1])
        await bucket.upload_blob(path, blob.digest, 0)
        reads = [cluster.client.fetch_items(blob, 0, 10, [3, 1]) for _ in range(8)]
        assert set(await asyncio.gather(*reads)) == {data[30:40] + data[10:20]}
        await wait_until(lambda: len(cluster.list_holders(blob, "permanent-0")) == 3)
