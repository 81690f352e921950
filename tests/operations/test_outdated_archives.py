"""A restore must not take an outdated archive, pool.toml or coordinator for the current one."""

import asyncio
import contextlib
import shutil
from functools import partial

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.client.accounts import change_payout_address
from hearthline.client.log_archive import ArchiveClient
from hearthline.local.pool import LocalPool
from hearthline.local.supervisor import Supervisor
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.connection import connect_operator
from hearthline.operations.restore import RestoreOptions, restore_pool
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.log_archive import STATE_SLOT
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.records import Phase
from hearthline.storage.log_bucket import LogBucket
from tests.operations.test_log_archive import (
    KEY,
    can_list,
    check_refusal,
    create_short_timeout_client,
    destroy_coordinator,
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
from tests.support.operations import invoke_command
from tests.support.storage_cluster import PARAMETERS, VALIDATOR, run_cluster, wait_until

OPERATOR_FILE = "corpus/chat_template.jinja"


@contextlib.asynccontextmanager
async def run_until_bucket_outage(path, monkeypatch):
    """Yield a paused pool with one paid round, after which its node cannot reach the bucket."""
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with run_seaweedfs(path / "seaweedfs") as (_, object_store):
        config = replace(build_local_config(1, 1, PARAMETERS), object_store=object_store)
        async with run_cluster(path / "pool", value_count=1000, config=config) as cluster:
            await run_paid_round(cluster)
            await change_payout_address(cluster.coordinator, world.get_signing_key(VALIDATOR), "a")
            await cluster.coordinator.append_entries([entries.SetPaused(True)])
            bucket = LogBucket(object_store, cluster.pool.pool_id)
            await wait_until(lambda: is_bucket_current(cluster, bucket))
            kill_nodes(cluster, "storage-0")
            closed_store = replace(object_store, endpoint=build_local_config().storage[0].url)
            write_config(cluster.pool.config_path, replace(config, object_store=closed_store))
            cluster.processes.restart_node("storage-0")
            await cluster.wait_until_healthy("storage-0")
            write_config(cluster.pool.config_path, config)
            yield cluster, object_store


async def settle_rewards(pool, **options):
    async with connect_operator(pool, 240) as connection:
        return await settle_vested_rewards(connection, pool, 0, **options)


async def test_outdated_bucket_does_not_repeat_a_settlement(tmp_path, monkeypatch):
    async with run_until_bucket_outage(tmp_path, monkeypatch) as (cluster, object_store):
        assert (await settle_rewards(cluster.pool)).is_new
        kill_nodes(cluster, "coordinator-0", "storage-0")
        options = {"object_store": object_store, "is_archive_current": True}  # which is false
        await restore_copy(cluster, tmp_path / "new", **options)
        with LocalPool(pool := PoolDirectory(tmp_path / "new")) as nodes:
            nodes.start_servers()
            with pytest.raises(HearthlineError, match="confirm that with --last-settlement 0"):
                await settle_rewards(pool)


async def test_bucket_replaces_stopped_nodes_only_on_request(tmp_path, monkeypatch):
    async with run_until_bucket_outage(tmp_path, monkeypatch) as (cluster, object_store):
        await set_address(cluster, "replacement", 2)
        kill_nodes(cluster, "coordinator-0", "storage-0")
        (path := tmp_path / "new").mkdir()
        shutil.copy(cluster.pool.config_path, path)
        with pytest.raises(HearthlineError, match=r"stopped or empty may have had more.*s3://"):
            await restore_copy(cluster, path)
        number = cluster.round_number + 1  # as the manual asks for a bucket that has failed
        result = await restore_copy(
            cluster, path, object_store=object_store, last_opened_round=number
        )
        assert not result.is_complete and result.final_round_number == cluster.round_number


async def test_outdated_bucket_reissues_no_round(tmp_path, monkeypatch):
    async with run_until_bucket_outage(tmp_path, monkeypatch) as (cluster, object_store):
        expected = rf"had more.* of 20.* final round {cluster.round_number} and"
        for _ in range(2):
            await cluster.open_reveal_window()
        kill_nodes(cluster, "coordinator-0", "storage-0")
        with pytest.raises(HearthlineError, match=expected):
            await restore_copy(cluster, tmp_path / "new", object_store=object_store)
        assert not (tmp_path / "new").exists()
        options = {"object_store": object_store, "last_opened_round": cluster.round_number}
        result = await restore_copy(cluster, tmp_path / "new", **options)
        assert result.next_round_number > cluster.round_number


async def test_one_intact_copy_of_each_object_suffices_twice_in_a_row(tmp_path):
    async with run_cluster(tmp_path, value_count=1000) as cluster:
        header, key = await run_paid_round(cluster), get_public_key(KEY)
        await cluster.coordinator.append_entries([entries.VetWorkers((key,))])
        await set_address(cluster, "address", 1)
        await wait_until(
            lambda: len({str(list_versions(cluster, name)) for name in cluster.names}) == 1
        )
        kill_nodes(cluster, *cluster.names)
        for index, item in enumerate(list_versions(cluster, "storage-0").items()):
            names = [cluster.names[(index + offset) % 3] for offset in range(2)]
            missing_path, corrupt_path = (
                tmp_path / "nodes" / name / "log-archive" / ".".join(item) for name in names
            )
            missing_path.unlink()
            corrupt_path.write_bytes(corrupt_path.read_bytes()[:-1])
        for _ in range(2):
            destroy_coordinator(cluster)
            result = await restore_pool(tmp_path, RestoreOptions())
            assert result.is_complete and result.final_round_number == header.round_number
            cluster.processes.restart_node("coordinator-0")
            account = await cluster.coordinator.get_account(key)
            assert account.is_vetted and account.payout_address.address == "address"


async def restart_storage(cluster, *names):
    client = ArchiveClient(cluster.client, cluster.pool.secret)
    for name in names:
        cluster.processes.restart_node(name)
        await wait_until(partial(can_list, client, name))


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_rolled_back_disk_does_not_vouch(tmp_path, is_restarted):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        directory = cluster.pool.get_node_directory("storage-0") / "log-archive"
        await set_address(cluster, "compromised", 1)
        cluster.processes.pause_node("storage-0")
        shutil.copytree(directory, tmp_path / "snapshot")
        cluster.processes.resume_node("storage-0")
        await set_address(cluster, "replacement", 2)
        destroy_coordinator(cluster)
        kill_nodes(cluster, "storage-0")
        shutil.rmtree(directory)
        shutil.move(tmp_path / "snapshot", directory)
        if is_restarted:
            await restart_storage(cluster, "storage-0")
        with pytest.raises(HearthlineError, match=r"\(storage-0\) may have a rolled-back"):
            await restore_pool(cluster.pool.path, RestoreOptions())
        await restore_pool(cluster.pool.path, RestoreOptions(last_opened_round=1))
        key = get_public_key(KEY)
        account = await read_restored_pool(cluster.pool.path, lambda item: item.get_account(key))
        assert account.payout_address is None


async def test_supervisor_of_emptied_coordinators_names_the_restore(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        destroy_coordinator(cluster)
        cluster.processes.restart_node("coordinator-0")
        async with contextlib.aclosing(Supervisor(cluster.processes).watch_pool()) as reports:
            with pytest.raises(HearthlineError, match=r"coordinator-0 away, and run .*restore"):
                await wait_until(partial(is_exhausted, reports))


async def is_exhausted(iterator):
    return await anext(iterator, None) is None


async def test_new_disk_and_outdated_node_do_not_vouch_for_a_stopped_one(tmp_path):
    async with run_cluster(tmp_path / "pool", value_count=1000) as cluster:
        await run_paid_round(cluster)
        await set_address(cluster, "compromised", 1)
        await wait_until(lambda: STATE_SLOT in list_versions(cluster, "storage-0"))
        kill_nodes(cluster, "storage-0")
        await set_address(cluster, "replacement", 2)
        kill_nodes(cluster, "coordinator-0", "storage-1", "storage-2")
        directory = cluster.pool.get_node_directory("storage-1")
        shutil.rmtree(directory / "log-archive")
        (directory / "round-number").write_text("1")  # the new disk has seen a round
        await restart_storage(cluster, "storage-0", "storage-1")
        path, urls = tmp_path / "new", (cluster.client.urls["storage-0"],)
        with pytest.raises(HearthlineError, match=r"replaced disk.*stopped or empty: storage-2"):
            await restore_copy(cluster, path, storage_urls=urls)
        await restart_storage(cluster, "storage-2")
        assert (await restore_copy(cluster, path, storage_urls=urls)).is_complete
        account = await read_restored_pool(path, lambda item: item.get_account(get_public_key(KEY)))
        assert account.payout_address.address == "replacement"


async def test_node_that_was_stopped_during_its_removal_does_not_vouch(tmp_path):
    config = build_local_config(1, 2, PARAMETERS)
    old_node, new_node = config.storage_nodes
    async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
        await cluster.coordinator.append_entries([entries.SetStorageNodes((old_node,))])
        await set_address(cluster, "compromised", 1)
        kill_nodes(cluster, old_node.name)
        await cluster.coordinator.append_entries([entries.SetStorageNodes((new_node,))])
        await set_address(cluster, "replacement", 2)
        kill_nodes(cluster, "coordinator-0", new_node.name)
        await restart_storage(cluster, old_node.name)
        with pytest.raises(HearthlineError, match="no other holder rules that out"):
            await restore_copy(cluster, tmp_path / "new", storage_urls=(old_node.url,))


async def test_running_nodes_without_a_copy_vouch_beside_a_stopped_holder(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=4, value_count=1000) as cluster:
        for _ in range(2):
            await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        holder = max(
            cluster.names, key=lambda name: list_versions(cluster, name).get(STATE_SLOT, "")
        )
        kill_nodes(cluster, "coordinator-0", holder)
        urls = tuple(cluster.client.urls.values())
        assert (await restore_copy(cluster, tmp_path / "new", storage_urls=urls)).is_complete


async def test_former_holders_do_not_vouch_after_replica_count_falls(tmp_path):
    async with run_cluster(tmp_path / "pool", value_count=1000) as cluster:
        parameters = replace(PARAMETERS, replica_count=1)
        await cluster.coordinator.append_entries([entries.SetParameters(parameters)])
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0")
        kill_nodes(
            cluster, max(cluster.names, key=lambda name: list_versions(cluster, name)["state"])
        )
        urls = tuple(cluster.client.urls.values())
        with pytest.raises(HearthlineError, match="stopped or empty may have had more"):
            await restore_copy(cluster, tmp_path / "new", storage_urls=urls)


async def test_removed_node_does_not_vouch_for_its_successor(tmp_path):
    config = build_local_config(1, 2, PARAMETERS)
    old_node, new_node = config.storage_nodes
    async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
        for node in (old_node, new_node):
            await cluster.coordinator.append_entries([entries.SetStorageNodes((node,))])
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0", new_node.name)
        with pytest.raises(HearthlineError, match="stopped or empty may have had more"):
            await restore_copy(cluster, tmp_path / "new", storage_urls=(old_node.url,))


async def test_directory_that_a_moved_node_left_does_not_vouch_for_it(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        kill_nodes(cluster, "storage-0")
        config = replace(cluster.pool.config, storage=build_local_config().storage)
        write_config(cluster.pool.config_path, config)
        ignore = shutil.ignore_patterns("coordinator-0")
        path = shutil.copytree(cluster.pool.path, tmp_path / "moved", ignore=ignore)
        with LocalPool(PoolDirectory(path)) as nodes:
            nodes.start_storage("storage-0")
            entry = entries.SetStorageNodes(config.storage_nodes)
            await cluster.coordinator.append_entries([entry])
            await set_address(cluster, "address", 1)
            destroy_coordinator(cluster)
        with pytest.raises(HearthlineError, match="stopped or empty may have had more"):
            await restore_pool(cluster.pool.path, RestoreOptions())


async def test_outdated_config_does_not_undo_the_removal_of_a_storage_node(tmp_path):
    async with run_cluster(tmp_path, value_count=1000) as cluster:
        nodes = cluster.pool.config.storage_nodes[:2]
        await cluster.coordinator.append_entries([entries.SetStorageNodes(nodes)])
        await set_address(cluster, "address", 1)
        destroy_coordinator(cluster)
        with pytest.raises(HearthlineError, match=r"pool.toml .* storage-2"):
            await restore_pool(tmp_path, RestoreOptions())
        cluster.pool.config_path.unlink()
        assert (await restore_pool(tmp_path, RestoreOptions())).is_complete
        assert len(PoolDirectory(tmp_path).config.storage) == 2


async def test_returning_coordinator_does_not_overwrite_the_restored_state(tmp_path):
    config = build_local_config(1, 1, replace(PARAMETERS, reveal_window_ms=100))
    async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
        await cluster.wait_for_status(lambda status: status.phase is Phase.FINAL)
        await cluster.coordinator.append_entries([entries.SetPaused(True)])
        number = (await cluster.coordinator.get_status()).round_number + 1
        cluster.processes.pause_node("coordinator-0")
        (path := tmp_path / "new").mkdir()
        coordinators = build_local_config(1, 1).coordinators
        write_config(path / "pool.toml", replace(config, coordinators=coordinators))
        await restore_copy(cluster, path)
        await read_restored_pool(
            path, lambda client: change_payout_address(client, KEY, "acknowledged")
        )
        versions = list_versions(cluster, "storage-0")

        cluster.processes.resume_node("coordinator-0")
        client = create_short_timeout_client(cluster)
        await check_refusal(lambda: client.append_entries([entries.SetPaused(False)]))
        await wait_until(lambda: is_waiting_for_archive(cluster))
        await check_refusal(lambda: client.append_entries([entries.SetPaused(True)]))
        assert (await cluster.coordinator.get_status()).final_round_number < number
        assert list_versions(cluster, "storage-0")[STATE_SLOT] == versions[STATE_SLOT]


async def test_coordinator_that_returns_before_its_successor_acknowledges_nothing(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0")
        urls = tuple(cluster.client.urls.values())
        await restore_copy(cluster, tmp_path / "new", storage_urls=urls)
        cluster.processes.restart_node("coordinator-0")
        client = create_short_timeout_client(cluster)
        await check_refusal(lambda: set_address(cluster, "replacement", 2, client))
        await check_refusal(lambda: client.append_entries([entries.SetPaused(True)]))
        kill_nodes(cluster, "coordinator-0")
        await read_restored_pool(
            tmp_path / "new", lambda item: item.append_entries([entries.SetPaused(True)])
        )


async def test_change_that_is_acknowledged_during_a_restore_is_kept(tmp_path, monkeypatch):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        await set_address(cluster, "compromised", 1)
        kill_nodes(cluster, "coordinator-0")
        write_fence = ArchiveSearch.write_fence

        async def write_late_fence(search, progress):
            monkeypatch.undo()
            cluster.processes.restart_node("coordinator-0")
            await set_address(cluster, "replacement", 2)
            kill_nodes(cluster, "coordinator-0")
            return await write_fence(search, progress)

        monkeypatch.setattr(ArchiveSearch, "write_fence", write_late_fence)
        path = tmp_path / "new"
        await restore_copy(cluster, path, storage_urls=tuple(cluster.client.urls.values()))
        account = await read_restored_pool(path, lambda item: item.get_account(get_public_key(KEY)))
        assert account.payout_address.address == "replacement"


async def archive_operator_file(cluster, path, command):
    """Run `command` in the new directory `path`, which alone has the file `OPERATOR_FILE`."""
    shutil.copytree(cluster.pool.path, path, ignore=shutil.ignore_patterns("nodes", "logs"))
    write_atomically(path / OPERATOR_FILE, b"template")
    await asyncio.to_thread(invoke_command, "pool", command, path)


async def is_operator_file_restored(cluster, path):
    kill_nodes(cluster, "coordinator-0")
    await restore_copy(cluster, path, storage_urls=tuple(cluster.client.urls.values()))
    return (path / OPERATOR_FILE).exists()


@pytest.mark.parametrize("command", ["apply", "upgrade"])
async def test_command_archives_the_files_that_no_coordinator_has(tmp_path, command):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        await archive_operator_file(cluster, tmp_path / "admin", command)
        assert await is_operator_file_restored(cluster, tmp_path / "new")


async def test_operator_files_return_to_an_emptied_archive(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as cluster:
        await archive_operator_file(cluster, tmp_path / "admin", "apply")
        kill_nodes(cluster, "storage-0")
        shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
        cluster.processes.restart_node("storage-0")
        await cluster.coordinator.append_entries([entries.SetPaused(True)])
        assert await is_operator_file_restored(cluster, tmp_path / "new")
