"""A request that changes the pool applies at most once, and never after a later one."""

import asyncio
import shutil
import time

import pytest

from hearthline.client.coordinator import CoordinatorClient, is_stale_request
from hearthline.client.joining import COORDINATORS_PATH, JOIN_GRANTS_PATH, CoordinatorChange
from hearthline.client.wire import REQUEST_STAMP_PATH, Accepted, RequestStamp
from hearthline.coordinator.changes import read_snapshot
from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.restore import LostHistory, rebase_database
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.protocol import entries
from hearthline.protocol.errors import RefusedError
from tests.support.operations import invoke_command

ENTRIES_PATH = "/internal/v1/entries"


class RecordingClient(CoordinatorClient):
    """Keeps its last POST, which a network may deliver again."""

    async def send_request(self, path, response_type, message=None, **options):
        if message is not None:
            self.last_request = (path, response_type, message)
        return await super().send_request(path, response_type, message, **options)


def create_recording_client(cluster):
    token = cluster.pool.operator_token
    return RecordingClient(cluster.urls.values(), operator_token=token, session=cluster.session)


async def format_stamped_path(cluster):
    stamp = await cluster.client.send_request(REQUEST_STAMP_PATH, RequestStamp)
    return f"{ENTRIES_PATH}?idempotency_key=late&log_id={stamp.log_id}&log_index={stamp.log_index}"


async def check_stale(call):
    with pytest.raises(RefusedError) as caught:
        await call
    assert is_stale_request(caught.value)


async def stop_coordinator(cluster):
    """Return the path of its database, which has every applied record."""
    stamp = await cluster.client.send_request(REQUEST_STAMP_PATH, RequestStamp)
    while await cluster.client.send_request("/internal/v1/durable-index", int) < stamp.log_index:
        await cluster.client.get_status()
    cluster.processes.kill_node("coordinator-0")
    return cluster.pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME


async def back_up_coordinator(cluster):
    path = await stop_coordinator(cluster)
    backup_path = shutil.copytree(path.parent, cluster.pool.path / "backup") / path.name
    cluster.processes.restart_node("coordinator-0")
    return backup_path


async def restore_coordinator(cluster, backup_path):
    path = await stop_coordinator(cluster)
    rebase_database(cluster.pool, backup_path, LostHistory(0, keeps_credentials=True))
    shutil.rmtree(path.parent)
    path.parent.mkdir()
    backup_path.rename(path)
    cluster.processes.restart_node("coordinator-0")
    await cluster.wait_for_health("coordinator-0")


async def test_delayed_copy_does_not_revive_a_revoked_join_token(cluster):
    client, pool, now_s = create_recording_client(cluster), cluster.pool, int(time.time())
    grant = entries.JoinGrant("node", "coordinator", "1" * 64, now_s + 3600, b"")
    await client.send_change(JOIN_GRANTS_PATH, Accepted, entries.SetJoinGrant("node", grant, now_s))
    revocation = entries.SetJoinGrant("node", None, now_s)
    await cluster.client.send_change(JOIN_GRANTS_PATH, Accepted, revocation)
    await cluster.client.send_request(*client.last_request)

    database = Database(await stop_coordinator(cluster), pool.pool_id)
    replica = Replica(pool.genesis_json, pool.secret, database)
    replica.apply_snapshot(await database.run_query(read_snapshot))
    database.close()
    cluster.processes.restart_node("coordinator-0")
    assert replica.machine.pool.stakes and not replica.machine.pool.membership.grants


async def test_delayed_copy_does_not_remove_a_coordinator_that_was_added_again(replicated_cluster):
    cluster, client = replicated_cluster, create_recording_client(replicated_cluster)
    node = cluster.pool.config.coordinators[2]
    cluster.processes.kill_node(node.name)
    await client.send_change(COORDINATORS_PATH, CoordinatorList, CoordinatorChange(node.name, None))
    addition = CoordinatorChange(node.name, node)
    expected = await cluster.client.send_change(COORDINATORS_PATH, CoordinatorList, addition)
    assert await cluster.client.send_request(*client.last_request) == expected


async def test_abandoned_request_does_not_undo_a_later_one(cluster):
    path = await format_stamped_path(cluster)
    await cluster.run_round()
    await cluster.client.get_headers()  # waits for the checkpoint
    cluster.processes.restart_node("coordinator-0")
    await check_stale(cluster.client.send_request(path, list, [entries.SetPaused(False)]))
    assert (await cluster.client.get_status()).is_paused


async def test_command_that_changes_nothing_expires_an_abandoned_request(cluster):
    path = await format_stamped_path(cluster)
    await cluster.client.append_entries([entries.HeartbeatEntry("storage-0", 0)])
    await asyncio.to_thread(invoke_command, "pool", "set", cluster.pool.path, "plateau_rounds=0")
    await check_stale(cluster.client.send_request(path, list, [entries.SetPaused(False)]))


async def test_client_renews_a_request_that_another_has_overtaken(cluster):
    class OvertakenClient(RecordingClient):
        last_request = None

        async def send_request(self, path, response_type, message=None, **options):
            if message is not None and self.last_request is None:
                for _ in range(2):  # the second has a later stamp
                    await cluster.client.append_entries([entries.SetPaused(True)])
            return await super().send_request(path, response_type, message, **options)

    token, session = cluster.pool.operator_token, cluster.session
    client = OvertakenClient(cluster.urls.values(), operator_token=token, session=session)
    await client.append_entries([entries.SetPaused(False)])
    assert not (await client.get_status()).is_paused


async def test_restored_log_refuses_the_requests_and_heartbeats_of_the_former_one(cluster):
    client, heartbeat = cluster.client, entries.HeartbeatEntry("storage-0", 0)
    path = await format_stamped_path(cluster)
    (former,) = await client.append_entries([heartbeat])
    await restore_coordinator(cluster, await back_up_coordinator(cluster))
    await check_stale(client.send_request(path, list, [entries.SetPaused(False)]))
    await check_stale(client.append_entries([heartbeat], former.log_id))
    assert client.get_max_pool_time_ms() is None
    (outcome,) = await client.append_entries([heartbeat])
    assert outcome.refusal is None and client.get_max_pool_time_ms() >= outcome.time_ms


async def test_status_version_rises_in_a_restore_that_skips_no_round(cluster):
    client, backup_path = cluster.client, await back_up_coordinator(cluster)
    await client.append_entries([entries.RetireValidator(key) for key in await client.get_stakes()])
    for is_paused in (False, True) * 5:
        await client.append_entries([entries.SetPaused(is_paused)])
    lost_status = await client.get_status()
    await restore_coordinator(cluster, backup_path)
    status = await cluster.create_client("coordinator-0").get_status()
    assert not status.lost_rounds and status.version > lost_status.version
