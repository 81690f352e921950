"""A restore replays the archived log, so it keeps every round that a client has seen as final."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from hearthline.client.log_archive import ArchiveClient
from hearthline.local.pool import LocalPool
from hearthline.operations.administration import apply_storage_nodes
from hearthline.operations.connection import connect_operator
from hearthline.pool.config import build_local_config
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    STATE_SLOT,
    LogVersion,
    ObjectName,
    Requirements,
)
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.log_bucket import LogBucket
from hearthline.timing import RESEND_TIMEOUT_S
from tests.operations.test_log_archive import (
    KEY,
    check_refusal,
    create_short_timeout_client,
    is_bucket_current,
    is_waiting_for_archive,
    kill_nodes,
    list_versions,
    read_restored_pool,
    restore_copy,
    run_paid_round,
    set_address,
)
from tests.support.object_store import CREDENTIALS, run_seaweedfs
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until


def restart_coordinator(cluster, function_name):
    cluster.processes.kill_node("coordinator-0")
    target = f"tests.support.node_targets:{function_name}"
    arguments = {"pool": cluster.pool, "name": "coordinator-0"}
    cluster.processes.start_node(function_name, target, arguments)


def read_checkpoint_version(cluster):
    return LogVersion.from_text(list_versions(cluster, "storage-0")[CHECKPOINT_SLOT])


async def read_round(client, number):
    return await client.get_record(number), await client.get_balances()


async def test_restore_repeats_the_published_record_of_each_round_after_the_checkpoint(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        restart_coordinator(cluster, name := "run_coordinator_with_only_required_uploads")
        await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        number = (await run_paid_round(cluster)).round_number
        expected = await read_round(cluster.coordinator, number)
        kill_nodes(cluster, name)
        head = LogVersion.from_text(list_versions(cluster, "storage-0")[STATE_SLOT])
        assert head.final_round_number < number
        assert read_checkpoint_version(cluster).final_round_number == 0

        path, urls = tmp_path / "new", tuple(cluster.client.urls.values())
        result = await restore_copy(cluster, path, storage_urls=urls)
        assert result.is_complete and result.final_round_number == number

        async def read_ledger(client):
            account = await client.get_account(get_public_key(KEY))
            return await read_round(client, number), account.payout_address.address

        assert await read_restored_pool(path, read_ledger) == (expected, "address")


async def test_checkpoint_replaces_the_log_of_a_final_round(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        await cluster.reveal_before_seal(40)
        number = (await cluster.finish_round()).round_number
        await wait_until(lambda: read_checkpoint_version(cluster).final_round_number == number)

        client = ArchiveClient(cluster.client, cluster.pool.secret)
        slots = (await client.list_objects("storage-0")).versions
        listing = await client.list_objects("storage-0", omits_rounds=True)
        omitted_slots = {slot for slot in slots if slot.startswith("round-")}
        assert omitted_slots and omitted_slots.isdisjoint(listing.versions)
        assert {STATE_SLOT, CHECKPOINT_SLOT} < listing.versions.keys()

        def list_replaced_segments():
            version = list_versions(cluster, "storage-0")[CHECKPOINT_SLOT]
            paths = tmp_path.glob("nodes/storage-0/log-archive/log-*")
            return [path for path in paths if path.suffix[1:] <= version]

        await wait_until(lambda: not list_replaced_segments())


async def test_command_uploads_only_the_end_of_the_log(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        keys = tuple(f"{index:064x}" for index in range(10_000))
        parameters = replace(PARAMETERS, reference_workers=keys)
        await cluster.coordinator.append_entries([entries.SetParameters(parameters)])
        checkpoint = read_checkpoint_version(cluster)
        await cluster.coordinator.append_entries([entries.SetPaused(True)])
        client = ArchiveClient(cluster.client, cluster.pool.secret)
        name = ObjectName(STATE_SLOT, list_versions(cluster, "storage-0")[STATE_SLOT])
        content = client.cipher.decrypt_object(name, await client.read_object("storage-0", name))
        assert keys[-1].encode() not in content
        assert read_checkpoint_version(cluster) == checkpoint


async def test_round_is_not_final_until_replaced_storage_nodes_have_its_log(tmp_path):
    async with run_cluster(tmp_path / "pool", value_count=1000) as cluster:
        await cluster.open_reveal_window(commit_window_ms=500, task_timeout_ms=600_000)
        number, client = cluster.round_number, create_short_timeout_client(cluster)
        parameters = replace(PARAMETERS, reveal_window_ms=100, task_timeout_ms=100)
        await cluster.coordinator.append_entries([entries.SetParameters(parameters)])
        await cluster.wait_for_status(lambda status: status.is_overdue)
        kill_nodes(cluster, "storage-0", "storage-1")
        await check_refusal(lambda: client.append_entries([entries.AbandonRound(number, "test")]))
        await wait_until(lambda: is_waiting_for_archive(cluster))
        with pytest.raises(RefusedError) as caught:
            await cluster.coordinator.get_header(number)
        assert caught.value.code is ErrorCode.NOT_FOUND

        for first_index in (1, 2):
            async with connect_operator(cluster.pool, 240) as connection:
                nodes = cluster.pool.config.storage_nodes[first_index:]
                await apply_storage_nodes(connection, nodes)
        header = await cluster.coordinator.get_header(number, wait=True)
        kill_nodes(cluster, "coordinator-0")
        path, urls = tmp_path / "new", (cluster.client.urls["storage-2"],)
        await restore_copy(cluster, path, storage_urls=urls)
        assert await read_restored_pool(path, lambda item: item.get_header(number)) == header


async def test_writer_without_storage_ends_rounds_through_a_slow_peer(tmp_path):
    parameters = replace(PARAMETERS, commit_window_ms=300, reveal_window_ms=300)
    config = build_local_config(3, 1, parameters)
    async with run_cluster(tmp_path, value_count=1000, config=config) as cluster:
        await cluster.coordinator.append_entries([entries.SetPaused(False)])
        kill_nodes(cluster, *(node.name for node in config.coordinators))
        for node in config.coordinators:
            target = "tests.support.node_targets:run_coordinator_with_slow_archive"
            arguments = {"pool": cluster.pool, "name": node.name, "delay_s": RESEND_TIMEOUT_S + 1}
            cluster.processes.start_node(f"slow-{node.name}", target, arguments)
        number = (await cluster.coordinator.get_status()).final_round_number
        await cluster.wait_for_status(lambda status: status.final_round_number >= number + 2)


@pytest.fixture
async def bucket_config(tmp_path, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with run_seaweedfs(tmp_path / "seaweedfs") as (_, object_store):
        yield replace(build_local_config(1, 1, PARAMETERS), object_store=object_store)


async def test_bucket_gets_no_head_before_the_objects_that_it_requires(tmp_path, bucket_config):
    async with run_cluster(tmp_path / "pool", value_count=1000, config=bucket_config) as cluster:
        bucket = LogBucket(bucket_config.object_store, cluster.pool.pool_id)
        kill_nodes(cluster, "coordinator-0")
        await wait_until(lambda: is_bucket_current(cluster, bucket))
        client = ArchiveClient(cluster.client, cluster.pool.secret)
        head = ObjectName(STATE_SLOT, list_versions(cluster, "storage-0")[STATE_SLOT] + "-1")
        file = ObjectName("file-on-another-node")
        data = client.cipher.encrypt_object(head, b"", Requirements([file.slot]))
        await client.write_object("storage-0", head, data)
        metric = "hearthline_storage_log_archive_failures"

        async def has_tried_copy():
            names = await bucket.list_archive_objects()
            return head in names or await cluster.read_metric("storage-0", metric)

        await wait_until(has_tried_copy)
        assert head not in await bucket.list_archive_objects()
        await bucket.write_archive_object(file, b"")
        await wait_until(lambda: is_bucket_current(cluster, bucket))


async def test_pool_with_empty_disks_keeps_the_archive_in_its_bucket(tmp_path, bucket_config):
    async with run_cluster(tmp_path / "pool", value_count=1000, config=bucket_config) as cluster:
        pool, bucket = cluster.pool, LogBucket(bucket_config.object_store, cluster.pool.pool_id)
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0")
        await wait_until(lambda: is_bucket_current(cluster, bucket))
        kill_nodes(cluster, "storage-0")
        names = await bucket.list_archive_objects()
        shutil.rmtree(pool.path / "nodes")
        with LocalPool(pool, tmp_path / "logs") as nodes:
            nodes.start_servers()
            client = create_short_timeout_client(cluster)

            async def is_refused():
                request = client.append_entries([entries.SetPaused(False)])
                (result,) = await asyncio.gather(request, return_exceptions=True)
                assert isinstance(result, RefusedError)
                return "the archive in the bucket" in str(result)

            await wait_until(is_refused)
            assert await bucket.list_archive_objects() == names


async def test_request_for_one_storage_process_is_valid_at_no_other(tmp_path):
    async with run_cluster(tmp_path, storage_count=2, value_count=1000) as cluster:
        client, name = ArchiveClient(cluster.client, cluster.pool.secret), ObjectName("object")
        await client.write_object("storage-0", name, b"data")
        client._process_ids["storage-1"] = client._process_ids["storage-0"]
        cluster.processes.restart_node("storage-0")
        await cluster.wait_until_healthy("storage-0")
        for node_name in cluster.names:
            with pytest.raises(RefusedError, match="not signed"):
                await client.write_object(node_name, name, b"data")


async def test_only_copy_of_each_kind_of_object_is_replaced_in_a_paused_pool(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        number = (await run_paid_round(cluster)).round_number
        await wait_until(lambda: read_checkpoint_version(cluster).final_round_number == number)
        parameters = replace(PARAMETERS, reference_workers=tuple(f"{n:064x}" for n in range(2000)))
        await cluster.coordinator.append_entries(
            [entries.SetParameters(parameters), entries.RecordSettlement(1, number)]
        )
        directory = cluster.pool.get_node_directory("storage-0") / "log-archive"
        patterns = ("round-*", "settlement-*", "log-*", "file-held-out-*")
        for pattern in patterns:
            paths = list(directory.glob(pattern))
            assert paths
            for path in paths:
                path.unlink()
        await wait_until(lambda: all(any(directory.glob(pattern)) for pattern in patterns))
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0")
        urls = tuple(cluster.client.urls.values())
        result = await restore_copy(cluster, tmp_path / "new", storage_urls=urls)
        assert result.is_complete and result.final_round_number == number
