"""Databases that are not part of the history that the log continues."""

import shutil

import pytest

from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.restore import HeldOutPolicy, LostHistory, rebase_database
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.entries import RecordSettlement, SetPaused
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.messages import PayoutAddress
from tests.coordinator.test_faults import wait_for_trim
from tests.support.synthetic_pool import VERSION_HEADERS, derive_key


async def copy_database_files(cluster, name, target):
    """Copy the database of coordinator `name`, without its log, to the directory `target`."""
    await cluster.create_client(name).get_headers()  # waits for the database
    cluster.processes.pause_node(name)
    shutil.copytree(
        cluster.pool.get_node_directory(name), target, ignore=shutil.ignore_patterns("log")
    )
    cluster.processes.resume_node(name)
    return target


def replace_disk(cluster, name, source):
    cluster.processes.kill_node(name)
    shutil.rmtree(directory := cluster.pool.get_node_directory(name))
    if source is not None:
        shutil.copytree(source, directory)


def restore_pool(cluster, backup, names):
    """Start a new log. Only the coordinators `names` get the database in `backup`."""
    history = LostHistory(11, keeps_credentials=True, held_out_policy=HeldOutPolicy.KEEP)
    rebase_database(cluster.pool, backup / DATABASE_FILE_NAME, history)
    for name in cluster.urls:
        replace_disk(cluster, name, backup if name in names else None)


async def add_round(cluster, header):
    await cluster.run_round()


async def add_settlement(cluster, header):
    await cluster.client.append_entries([RecordSettlement(1, header.round_number)])


async def add_address(cluster, header):
    address = sign_message(derive_key("worker"), cluster.pool.pool_id, PayoutAddress("account", 1))
    await cluster.client.submit_payout_address(address)


@pytest.mark.parametrize("add_lost_change", [add_round, add_settlement, add_address])
async def test_database_from_before_a_restore_is_refused(
    replicated_cluster, tmp_path, add_lost_change
):
    cluster, name = replicated_cluster, "coordinator-2"
    header = await cluster.run_round()
    backup = await copy_database_files(cluster, name, tmp_path / "backup")
    await add_lost_change(cluster, header)
    old = await copy_database_files(cluster, name, tmp_path / "old")
    old_index = (await cluster.wait_for_health(name))["log_index"]
    restore_pool(cluster, backup, cluster.urls)
    for restored_name in cluster.urls:
        cluster.processes.restart_node(restored_name)
    for _ in range(old_index):
        await cluster.client.append_entries([SetPaused(True)])
    await cluster.run_round()
    await wait_for_trim(cluster)

    replace_disk(cluster, name, old)
    cluster.processes.restart_node(name)
    with pytest.raises(HearthlineError, match="before the last restore"):
        await cluster.wait_for_health(name)
    replace_disk(cluster, name, None)
    cluster.processes.get_log_path(name).write_text("")
    cluster.processes.restart_node(name)
    expected = await cluster.create_client("coordinator-0").get_balances()
    assert await cluster.create_client(name).get_balances() == expected


async def test_database_is_not_served_before_the_log_confirms_it(replicated_cluster):
    cluster, name = replicated_cluster, "coordinator-2"
    number = (await cluster.run_round()).round_number
    await cluster.create_client(name).get_headers()
    for stopped_name in cluster.urls:
        cluster.processes.kill_node(stopped_name)
    cluster.processes.restart_node(name)
    await cluster.wait_for_health(name, 503)
    headers = VERSION_HEADERS | {"Authorization": f"Bearer {cluster.pool.operator_token}"}
    for path in (f"/v1/rounds/{number}", f"/v1/rounds/{number}/record", "/internal/v1/snapshot"):
        async with cluster.session.get(cluster.urls[name] + path, headers=headers) as response:
            assert response.status == 503
    assert await cluster.create_client(name).send_request("/internal/v1/durable-index", int) == 0
