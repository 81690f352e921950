"""The log archive: what waits for it, what it reveals, and what a restore makes of its copies."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.log_archive import LOG_ARCHIVE_PATH, ArchiveClient
from hearthline.coordinator.log_archive_formats import parse_progress
from hearthline.local.pool import LocalPool
from hearthline.operations.administration import apply_storage_nodes
from hearthline.operations.connection import connect_operator
from hearthline.operations.restore import RestoreOptions, restore_pool
from hearthline.pool.config import build_local_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.log_archive import STATE_SLOT, ObjectCipher, ObjectDirectory, ObjectName
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.messages import LeaveRequest, PayoutAddress
from hearthline.protocol.records import Phase
from hearthline.storage.log_bucket import LogBucket
from tests.support.object_store import CREDENTIALS, run_seaweedfs
from tests.support.operations import invoke_json
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until

KEY = SigningKey(bytes(32))
ARCHIVE_FAILURE = "a restore would lose it"


def list_versions(cluster, name):
    return ObjectDirectory(cluster.pool.get_node_directory(name)).list_versions()


def create_short_timeout_client(cluster):
    token = cluster.pool.operator_token
    return CoordinatorClient(
        cluster.processes.urls, operator_token=token, session=cluster.session, timeout_s=1
    )


async def check_refusal(call):
    """Repeat `call` until the coordinator has answered that the archive is unavailable."""

    async def is_refused():
        with pytest.raises(RefusedError) as caught:
            await call()
        return ARCHIVE_FAILURE in str(caught.value)

    await wait_until(is_refused)


async def set_address(cluster, address, sequence_number, client=None):
    message = sign_message(KEY, cluster.pool.pool_id, PayoutAddress(address, sequence_number))
    await (client or cluster.coordinator).submit_payout_address(message)


async def run_paid_round(cluster):
    await cluster.reveal_before_seal(1)
    return await cluster.finish_round()


def kill_nodes(cluster, *names):
    for name in names:
        cluster.processes.kill_node(name)


def destroy_coordinator(cluster):
    cluster.processes.kill_node("coordinator-0")
    shutil.rmtree(cluster.pool.get_node_directory("coordinator-0"))


async def restore_copy(cluster, path, **options):
    options = RestoreOptions(secret_path=cluster.pool.path / "secret", **options)
    return await restore_pool(path, options)


async def read_restored_pool(path, query):
    with LocalPool(pool := PoolDirectory(path)) as nodes:
        nodes.start_coordinator("coordinator-0")
        async with connect_operator(pool, 240) as connection:
            return await query(connection.coordinator)


async def test_nothing_irreversible_happens_without_the_archive(tmp_path):
    async with run_cluster(tmp_path, value_count=1000) as cluster:
        client, coordinator = create_short_timeout_client(cluster), cluster.coordinator
        header = await run_paid_round(cluster)
        deposit = entries.RegisterValidator(get_public_key(KEY), PARAMETERS.minimum_stake, "id")
        await coordinator.append_entries([deposit])
        kill_nodes(cluster, "storage-0", "storage-1")

        settlement = entries.RecordSettlement(1, header.round_number)
        leave = sign_message(KEY, cluster.pool.pool_id, LeaveRequest(header.round_number))
        for _ in range(2):  # a repetition finds its change in the log
            await check_refusal(lambda: client.append_entries([settlement]))
            await check_refusal(lambda: client.get_recorded_settlement(1))
            await check_refusal(lambda: set_address(cluster, "address", 1, client))
            await check_refusal(lambda: client.submit_leave(leave))
        await check_refusal(lambda: client.append_entries([entries.SetPaused(False)]))
        number = (
            await cluster.wait_for_status(lambda item: item.phase != Phase.FINAL)
        ).round_number
        await check_refusal(lambda: client.append_entries([entries.SkipRounds(number + 1)]))
        await wait_until(lambda: has_archive_alert(coordinator))
        assert (await coordinator.get_status()).phase is Phase.FINAL

        cluster.processes.restart_node("storage-0")
        await cluster.wait_for_status(lambda status: status.round_number > number)
        assert (await coordinator.get_recorded_settlement(1)).last_round == header.round_number


async def test_last_round_of_a_paused_pool_is_archived_without_a_request(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        number = (await run_paid_round(cluster)).round_number

        def read_final_round():
            return parse_progress(
                list_versions(cluster, "storage-0")[STATE_SLOT]
            ).final_round_number

        await wait_until(lambda: read_final_round() == number)


async def has_archive_alert(client):
    alerts = await client.send_request("/v1/alerts", list[dict])
    return any("wait for the log archive" in alert["message"] for alert in alerts)


async def is_waiting_for_archive(cluster):
    return "archive the round" in ((await cluster.coordinator.get_status()).waiting_for or "")


def start_isolated_coordinator(cluster, name):
    cluster.processes.kill_node(name)
    target = "tests.support.node_targets:run_coordinator_without_archive"
    cluster.processes.start_node(f"isolated-{name}", target, {"pool": cluster.pool, "name": name})


async def test_batches_are_served_only_once_their_round_is_archived(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        await cluster.open_reveal_window()
        await cluster.coordinator.get_batch(cluster.round_number, "score")
        start_isolated_coordinator(cluster, "coordinator-0")
        client = create_short_timeout_client(cluster)
        await check_refusal(lambda: client.get_batch(cluster.round_number, "score"))


async def test_rounds_open_while_one_coordinator_reaches_storage(tmp_path):
    config = build_local_config(3, 1, replace(PARAMETERS, reveal_window_ms=100))
    urls = {node.name: node.url for node in config.coordinators}
    async with run_cluster(tmp_path, value_count=1000, config=config) as cluster:
        for name in ("coordinator-0", "coordinator-1"):
            start_isolated_coordinator(cluster, name)
            client = CoordinatorClient([urls[name]], session=cluster.session, timeout_s=240)
            await client.get_status()
        cluster.processes.kill_node("coordinator-2")
        await wait_until(lambda: has_isolated_writer(client))
        cluster.processes.restart_node("coordinator-2")
        await cluster.coordinator.append_entries([entries.SetPaused(False)])
        await cluster.wait_for_status(lambda status: status.round_number > 3)


async def has_isolated_writer(client):
    return (await client.send_request("/healthz", dict))["writer"] != "coordinator-2"


async def test_dead_storage_nodes_can_be_replaced(tmp_path):
    async with run_cluster(tmp_path, value_count=1000) as cluster:
        kill_nodes(cluster, "storage-0", "storage-1")
        async with connect_operator(cluster.pool, 240) as connection:
            await apply_storage_nodes(connection, cluster.pool.config.storage_nodes[1:])
        async with connect_operator(cluster.pool, 240) as connection:
            await apply_storage_nodes(connection, cluster.pool.config.storage_nodes[2:])
        await set_address(cluster, "address", 1)
        kill_nodes(cluster, "coordinator-0")
        urls = (cluster.client.urls["storage-2"],)
        assert (await restore_copy(cluster, tmp_path / "new", storage_urls=urls)).is_complete
        assert [node.name for node in PoolDirectory(tmp_path / "new").config.storage] == [
            "storage-2"
        ]


async def test_storage_learns_nothing_and_serves_only_the_holder_of_the_secret(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        await run_paid_round(cluster)
        for number in range(1, 4):
            await set_address(cluster, "a-private-address", number)
            await cluster.coordinator.append_entries([entries.SetPaused(True)])
        paths = list(tmp_path.glob("nodes/storage-0/log-archive/*"))
        slots = [path.name.partition(".")[0] for path in paths]
        assert {"state", "checkpoint"} < set(slots) and len(slots) == len(set(slots))
        assert not any(b"a-private-address" in path.read_bytes() for path in paths)

        name = ObjectName(STATE_SLOT, list_versions(cluster, "storage-0")[STATE_SLOT])
        owner = ArchiveClient(cluster.client, cluster.pool.secret)
        data = await owner.read_object("storage-0", name)
        assert b"a-private-address" in owner.cipher.decrypt_object(name, data)
        for cipher, other_name in ((ObjectCipher(b"x"), name), (owner.cipher, ObjectName("state"))):
            with pytest.raises(HearthlineError, match="corrupt, or of another pool"):
                cipher.decrypt_object(other_name, data)

        peer = await cluster.create_operator_client()  # with the token that all storage nodes have
        stranger, later_name = ArchiveClient(peer, b"x"), ObjectName(STATE_SLOT, "9")
        for call in (
            stranger.list_objects("storage-0"),
            stranger.read_object("storage-0", name),
            stranger.write_object("storage-0", later_name, data),
            peer.send_request("storage-0", "GET", LOG_ARCHIVE_PATH, dict),
        ):
            with pytest.raises(RefusedError, match="not signed with the secret"):
                await call
        await owner.write_object("storage-0", ObjectName(STATE_SLOT), b"delayed")
        assert await owner.read_object("storage-0", name) == data


async def test_lost_and_corrupt_copies_are_replaced(tmp_path):
    async with run_cluster(tmp_path, value_count=1000) as cluster:
        await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        (path,) = await wait_until(lambda: [*tmp_path.glob("nodes/storage-1/log-archive/round-*")])
        kill_nodes(cluster, "storage-0", "storage-1")
        shutil.rmtree(cluster.pool.get_node_directory("storage-0"))
        path.write_bytes(path.read_bytes()[:-1])
        for name in ("storage-0", "storage-1"):
            cluster.processes.restart_node(name)

        def is_repaired(name):
            directory = ObjectDirectory(cluster.pool.get_node_directory(name))
            has_slots = (
                directory.list_versions().keys() >= list_versions(cluster, "storage-2").keys()
            )
            return has_slots and directory.read_object(ObjectName(path.stem))

        await wait_until(lambda: is_repaired("storage-0") and is_repaired("storage-1"))


async def test_restore_finds_the_latest_copy_and_refuses_to_guess(tmp_path):
    async with run_cluster(tmp_path / "pool", value_count=1000) as cluster:
        path, urls = tmp_path / "new", (cluster.client.urls["storage-0"],)
        await set_address(cluster, "compromised", 1)
        await wait_until(lambda: STATE_SLOT in list_versions(cluster, "storage-0"))
        with pytest.raises(HearthlineError, match="is running"):
            await restore_copy(cluster, path, storage_urls=urls)
        kill_nodes(cluster, "storage-0")
        await set_address(cluster, "replacement", 2)
        kill_nodes(cluster, "coordinator-0", "storage-1", "storage-2")
        cluster.processes.restart_node("storage-0")

        async def is_refused(text):
            with pytest.raises(HearthlineError) as caught:
                await restore_copy(cluster, path, storage_urls=urls)
            return text in str(caught.value)

        await wait_until(lambda: is_refused("stopped or empty may have had more"))
        assert not path.exists()
        (tmp_path / "secret").write_text("11" * 32)
        with pytest.raises(HearthlineError, match="not signed with the secret"):
            await restore_pool(path, RestoreOptions(None, urls, secret_path=tmp_path / "secret"))
        result = await restore_copy(
            cluster, tmp_path / "guess", storage_urls=urls, last_opened_round=0
        )
        assert not result.is_complete and result.unconfirmed_keys

        cluster.processes.restart_node("storage-1")
        await wait_until(lambda: is_refused("may have a rolled-back or replaced disk"))
        cluster.processes.restart_node("storage-2")
        client = ArchiveClient(cluster.client, cluster.pool.secret)
        await wait_until(lambda: can_list(client, "storage-2"))
        assert (await restore_copy(cluster, path, storage_urls=urls)).is_complete
        key = get_public_key(KEY)
        account = await read_restored_pool(path, lambda client: client.get_account(key))
        assert account.payout_address.address == "replacement"


async def can_list(client, name):
    (result,) = await asyncio.gather(client.list_objects(name), return_exceptions=True)
    return not isinstance(result, Exception)


async def test_restore_refuses_an_archive_from_before_a_round_that_storage_has_seen(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        directory = cluster.pool.get_node_directory("storage-0")
        shutil.copytree(directory / "log-archive", tmp_path / "outdated")
        for _ in range(2):
            header = await run_paid_round(cluster)
        await wait_until(lambda: int((directory / "round-number").read_text()) > 1)
        destroy_coordinator(cluster)
        kill_nodes(cluster, "storage-0")
        shutil.rmtree(directory / "log-archive")
        shutil.move(tmp_path / "outdated", directory / "log-archive")
        with pytest.raises(HearthlineError, match=r"it ends before round 1.*--last-opened-round"):
            await restore_pool(tmp_path, RestoreOptions())
        result = await restore_pool(tmp_path, RestoreOptions(last_opened_round=1))
        assert result.next_round_number > header.round_number and not result.is_complete


async def test_coordinator_without_its_log_opens_no_round_and_keeps_the_archive(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        header = await run_paid_round(cluster)
        await set_address(cluster, "address", 1)
        destroy_coordinator(cluster)
        cluster.processes.restart_node("coordinator-0")
        client = create_short_timeout_client(cluster)
        deposit = entries.RegisterValidator(get_public_key(KEY), PARAMETERS.minimum_stake, "id")
        await check_refusal(lambda: client.append_entries([deposit]))
        assert (await cluster.coordinator.send_request("/v1/status", dict))["round_number"] == 0
        destroy_coordinator(cluster)
        result = await restore_pool(tmp_path, RestoreOptions())
        assert result.is_complete and result.final_round_number == header.round_number


async def test_pool_is_restored_from_the_bucket_alone(tmp_path, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with run_seaweedfs(tmp_path / "seaweedfs") as (_, object_store):
        config = replace(build_local_config(1, 3, PARAMETERS), object_store=object_store)
        async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
            pool, header = cluster.pool, await run_paid_round(cluster)
            bucket = LogBucket(object_store, pool.pool_id)
            await wait_until(lambda: bucket.find_permanent_object(header.model.digest))
            await cluster.coordinator.append_entries([entries.RecordSettlement(1, 1)])
            for _ in range(4):
                await cluster.coordinator.append_entries([entries.SetPaused(True)])
            await wait_until(lambda: is_bucket_current(cluster, bucket))
        shutil.move(pool.path / "secret", tmp_path / "secret")
        shutil.rmtree(pool.path)

        options = ("--endpoint", object_store.endpoint, "--secret", tmp_path / "secret")
        command = ("pool", "restore", pool.path, f"s3://{object_store.bucket}", *options)
        with pytest.raises(HearthlineError, match=r"1 settlement\(s\). Pass --archive-is-current"):
            await asyncio.to_thread(invoke_json, *command)
        command += ("--archive-is-current",)
        assert (await asyncio.to_thread(invoke_json, *command))["is_complete"]
        assert (pool.held_out_directory / pool.genesis.data.held_out_digest).exists()
        with LocalPool(pool := PoolDirectory(pool.path)) as nodes:
            nodes.start_servers()
            async with connect_operator(pool, 240) as connection:
                client = connection.coordinator
                assert await client.get_header(header.round_number) == header
                assert (await client.get_recorded_settlement(1)).number == 1
                await connection.wait_for_archive()
                await connection.storage.fetch_blob(replace(header.model, holders=()))


async def is_bucket_current(cluster, bucket):
    """Return whether the bucket has the nodes' latest state, and at most one from each node."""
    latest = max(list_versions(cluster, name).get(STATE_SLOT, "") for name in cluster.names)
    names = await bucket.list_archive_objects()
    versions = [name.version for name in names if name.slot == STATE_SLOT]
    return latest in versions and len(versions) <= len(cluster.names)
