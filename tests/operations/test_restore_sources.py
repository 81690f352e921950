"""A restore takes the latest source, and checks it against what the operator's directory knows."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from devtools.simulation import world
from hearthline.client.accounts import change_payout_address, retire_validator
from hearthline.client.coordinator import CoordinatorClient
from hearthline.local.pool import LocalPool
from hearthline.operations import backup
from hearthline.operations.connection import connect_operator
from hearthline.operations.restore import restore_pool
from hearthline.operations.restore_source import RestoreOptions
from hearthline.pool.archived_versions import remove_archived_versions
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.log_archive import STATE_SLOT
from hearthline.pool.operator_record import OPERATOR_RECORD_FILE, OperatorRecord, RecordedDeposit
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.pool_state import build_initial_state
from tests.operations.test_log_archive import (
    KEY,
    destroy_coordinator,
    kill_nodes,
    list_versions,
    read_restored_pool,
    restore_copy,
    run_paid_round,
    set_address,
)
from tests.operations.test_outdated_archives import OPERATOR_FILE, restart_storage
from tests.operations.test_restored_directory import cluster, copy_directory, run_command
from tests.support.storage_cluster import PARAMETERS, VALIDATOR, run_cluster

__all__ = ["cluster"]


@pytest.fixture(autouse=True)
def skip_data_files(monkeypatch):
    """The cluster has no base model, training tokens or segment records."""

    async def list_no_files(*_):
        return []

    monkeypatch.setattr(backup, "fetch_missing_data", list_no_files)
    monkeypatch.setattr(backup, "read_segment_records", lambda *_: [])


async def take_snapshot(cluster, path):
    """Stop the storage node, move its directory to `path`, and let it continue on a copy.

    Moving the directory back then leaves the same inodes and times as a device's snapshot.
    """
    kill_nodes(cluster, "storage-0")
    (directory := cluster.pool.get_node_directory("storage-0")).rename(path)
    shutil.copytree(path, directory)
    await restart_storage(cluster, "storage-0")


def roll_back_disk(cluster, path):
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    shutil.rmtree(directory := cluster.pool.get_node_directory("storage-0"))
    path.rename(directory)


async def read_round_reward(path):
    return (await read_restored_pool(path, CoordinatorClient.get_parameters)).round_reward


@pytest.mark.parametrize("is_backup_later", [False, True])
async def test_later_source_wins_between_two_rounds(cluster, tmp_path, is_backup_later):
    path, backup_path = copy_directory(cluster, tmp_path / "admin"), tmp_path / "backup"
    number = (await run_paid_round(cluster)).round_number

    async def save_state(reward, is_backup):
        write_atomically(path / OPERATOR_FILE, b"%d" % reward)
        await run_command("pool", "set", path, f"round_reward={reward}")
        if is_backup:
            await run_command("pool", "backup", path, backup_path)
        else:
            await run_command("pool", "apply", path)
            await take_snapshot(cluster, tmp_path / "snapshot")

    await save_state(5, not is_backup_later)
    await save_state(6, is_backup_later)
    roll_back_disk(cluster, tmp_path / "snapshot")
    await restart_storage(cluster, "storage-0")
    if is_backup_later:
        with pytest.raises(HearthlineError, match="has seen a later state"):
            await restore_copy(
                cluster, tmp_path / "new", backup_path=backup_path, is_archive_current=True
            )
    options = {"backup_path": backup_path, "last_opened_round": number + 1}
    assert not (await restore_copy(cluster, tmp_path / "new", **options)).is_complete
    assert await read_round_reward(tmp_path / "new") == 6
    if is_backup_later:
        assert (tmp_path / "new" / OPERATOR_FILE).read_bytes() == b"6"


@pytest.mark.parametrize("lost_item", ["record", "storage"])
async def test_backup_of_a_lost_log_fails(cluster, tmp_path, lost_item):
    path = cluster.pool.path
    await run_paid_round(cluster)
    await run_command("pool", "set", path, "round_reward=5")
    await run_command("pool", "backup", path, tmp_path / "first")
    destroy_coordinator(cluster)
    if lost_item == "record":
        (path / OPERATOR_RECORD_FILE).unlink()
    if lost_item == "storage":
        kill_nodes(cluster, "storage-0")
    cluster.processes.restart_node("coordinator-0")
    await cluster.coordinator.get_status()
    with pytest.raises(HearthlineError, match=r"lost their log.*Keep your older backups"):
        await run_command("pool", "backup", path, tmp_path / "second")
    assert not (tmp_path / "second").exists()


async def test_pool_that_has_started_again_is_neither_backed_up_nor_restored(cluster, tmp_path):
    path, number = cluster.pool.path, (await run_paid_round(cluster)).round_number
    await run_command("pool", "pause", path)
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
    parameters = replace(PARAMETERS, reveal_window_ms=100)
    write_config(cluster.pool.config_path, replace(cluster.pool.config, parameters=parameters))
    with LocalPool(pool := PoolDirectory(path)) as nodes:
        nodes.start_servers()
        async with connect_operator(pool, 240) as connection:
            entry = entries.RegisterValidator(VALIDATOR, PARAMETERS.minimum_stake, "id")
            await connection.append_entry(entry)
            await connection.coordinator.get_header(number + 2, wait=True)
        await run_command("pool", "pause", path, "--wait")
        with pytest.raises(HearthlineError, match=f"has another round {number}"):
            await run_command("pool", "backup", path, tmp_path / "backup")
        nodes.kill_node("coordinator-0")
        shutil.rmtree(pool.get_node_directory("coordinator-0"))
        with pytest.raises(HearthlineError, match="has started again; use a backup"):
            await restore_pool(path, RestoreOptions())


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_stopped_pool_is_restored_without_an_option(cluster, is_restarted):
    header = await run_paid_round(cluster)
    await set_address(cluster, "address", 1)
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    if is_restarted:
        await restart_storage(cluster, "storage-0")
    for _ in range(2):
        result = await restore_pool(cluster.pool.path, RestoreOptions())
        assert result.is_complete and result.final_round_number == header.round_number
        assert f"final round {header.round_number} and" in result.unproven_state
        shutil.rmtree(cluster.pool.get_node_directory("coordinator-0"))


async def test_copy_of_the_whole_directory_does_not_vouch(cluster, tmp_path):
    await set_address(cluster, "address", 1)
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    path = shutil.copytree(cluster.pool.path, tmp_path / "copy")
    with pytest.raises(HearthlineError, match="may have a rolled-back or replaced disk"):
        await restore_pool(path, RestoreOptions())


@pytest.mark.parametrize("change", ["command", "settlement"])
async def test_directory_exposes_a_rolled_back_quorum(cluster, tmp_path, change):
    path = cluster.pool.path
    await change_payout_address(cluster.coordinator, world.get_signing_key(VALIDATOR), "address")
    await run_paid_round(cluster)
    await run_command("pool", "pause", path)
    await take_snapshot(cluster, tmp_path / "snapshot")
    if change == "command":
        await run_command("pool", "retire-validator", path, VALIDATOR)
    else:
        assert (await run_command("settle", path))["is_new"]
        (path / OPERATOR_RECORD_FILE).unlink()
    roll_back_disk(cluster, tmp_path / "snapshot")
    message = "has seen a later state" if change == "command" else "ends before settlement 1"
    with pytest.raises(HearthlineError, match=message):
        await restore_pool(path, RestoreOptions(is_archive_current=True))


async def test_directory_exposes_a_former_storage_node(tmp_path):
    config = build_local_config(1, 2, PARAMETERS)
    old_node, new_node = config.storage_nodes
    async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
        await cluster.coordinator.append_entries([entries.SetStorageNodes((old_node,))])
        await set_address(cluster, "compromised", 1)
        kill_nodes(cluster, old_node.name)
        await cluster.coordinator.append_entries([entries.SetStorageNodes((new_node,))])
        await run_command("pool", "pause", cluster.pool.path)
        destroy_coordinator(cluster)
        kill_nodes(cluster, new_node.name)
        shutil.rmtree(cluster.pool.get_node_directory(new_node.name))
        with pytest.raises(HearthlineError, match="has seen a later state"):
            await restore_pool(cluster.pool.path, RestoreOptions(is_archive_current=True))


async def test_snapshot_does_not_vouch_without_a_later_command(cluster, tmp_path):
    path = copy_directory(cluster, tmp_path / "admin")
    remove_archived_versions(path)
    await set_address(cluster, "compromised", 1)
    await take_snapshot(cluster, tmp_path / "snapshot")
    await set_address(cluster, "replacement", 2)
    roll_back_disk(cluster, tmp_path / "snapshot")
    for options in (RestoreOptions(), RestoreOptions(is_archive_current=True)):
        with pytest.raises(HearthlineError, match="rolled-back"):
            await restore_pool(cluster.pool.path, options)
    await restart_storage(cluster, "storage-0")
    with pytest.raises(HearthlineError, match="rolled-back"):  # where no coordinator has run
        await restore_pool(path, RestoreOptions())


async def test_lost_payout_address_cannot_be_replayed(cluster, tmp_path):
    pool, other_key = cluster.pool, world.get_signing_key(VALIDATOR)
    await change_payout_address(cluster.coordinator, KEY, "first")
    await run_command("pool", "backup", pool.path, tmp_path / "backup")
    messages = []
    for key in (KEY, other_key):
        for address in ("second", "compromised"):
            account = await change_payout_address(cluster.coordinator, key, address)
        messages.append(sign_message(key, pool.pool_id, account.payout_address))
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    shutil.rmtree(pool.get_node_directory("storage-0"))
    await restore_pool(pool.path, RestoreOptions(tmp_path / "backup", last_opened_round=5))
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        async with connect_operator(pool, 240) as connection:
            await change_payout_address(connection.coordinator, other_key, "replacement")
            for message in messages:
                with pytest.raises(RefusedError, match="stale_sequence_number"):
                    await connection.coordinator.submit_payout_address(message)


async def test_model_is_searched_if_a_write_quorum_of_hosts_is_lost(tmp_path):
    async with run_cluster(tmp_path / "pool", value_count=1000) as cluster:
        header = await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        destroy_coordinator(cluster)
        kill_nodes(cluster, *cluster.names)
        kept_name = max(
            cluster.names, key=lambda name: list_versions(cluster, name).get(STATE_SLOT, "")
        )
        for name in set(cluster.names) - {kept_name}:
            shutil.rmtree(cluster.pool.get_node_directory(name))
        for path in cluster.find_files(kept_name, header.model):  # the other two were its quorum
            path.unlink()
        result = await restore_pool(cluster.pool.path, RestoreOptions(is_archive_current=True))
    assert result.final_round_number == header.round_number
    assert any("training continues from the first" in note for note in result.notes)


async def test_no_step_after_a_restore_revives_a_returned_stake(cluster, tmp_path):
    pool, held_key = cluster.pool, get_public_key(SigningKey(b"1" * 32))
    left_key, amount = get_public_key(KEY), PARAMETERS.minimum_stake
    await run_command("pool", "backup", pool.path, tmp_path / "backup")

    async def record_deposit(key):
        return await run_command("pool", "register-validator", pool.path, key)

    for key in (held_key, left_key):
        await record_deposit(key)
    for signing_key in (KEY, world.get_signing_key(VALIDATOR)):
        await retire_validator(cluster.coordinator, signing_key, False)
    await run_command("pool", "validators", pool.path)  # which shows the stakes to return
    destroy_coordinator(cluster)
    kill_nodes(cluster, "storage-0")
    shutil.rmtree(pool.get_node_directory("storage-0"))
    options = RestoreOptions(tmp_path / "backup", last_opened_round=5)
    keys = (await restore_pool(pool.path, options)).unconfirmed_keys
    assert keys == sorted([held_key, left_key, VALIDATOR])
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        async with connect_operator(pool, 240) as connection:
            await asyncio.wait_for(connection.wait_for_archive(), 240)
            await run_command("pool", "confirm-stakes", pool.path, *keys)
            for key in (held_key, left_key):
                assert not (await record_deposit(key))["is_new"]
            stakes = await connection.coordinator.get_stakes()
    active = {key: stake.amount for key, stake in stakes.items() if stake.release_round is None}
    assert active == {held_key: amount}


def test_recorded_deposits_are_restored_despite_lost_parameters_and_confirmations():
    genesis = world.build_genesis(1, PARAMETERS)
    state = build_initial_state(genesis, "0" * 64, genesis.configuration)
    ((old_key, stake),) = state.stakes.items()
    state.revoke_stakes([old_key])
    deposits = {key: RecordedDeposit(key, 5) for key in (old_key, "1" * 64)}
    OperatorRecord(deposits=deposits).restore_stakes(state)
    assert [item.amount for item in state.stakes.values()] == [stake.amount + 5, 5]
    assert state.parameters == PARAMETERS
