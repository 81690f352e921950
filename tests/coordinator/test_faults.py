import asyncio
import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.restore import HeldOutPolicy, LostHistory, rebase_database
from hearthline.coordinator.snapshots import compute_trim_index
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.entries import RecordSettlement, SetParameters
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.messages import PayoutAddress
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import (
    COVERED_WORKER_COUNT,
    VERSION_HEADERS,
    build_submission,
    count_useful_updates,
    derive_key,
)


async def get_writer(cluster):
    return (await cluster.client.send_request("/healthz", dict))["writer"]


async def wait_for_trim(cluster):
    """Wait until everything that is in the log now has been trimmed."""
    index = (await cluster.client.send_request("/healthz", dict))["log_index"]
    while await cluster.read_metric("hearthline_trimmed_index", await get_writer(cluster)) < index:
        await asyncio.sleep(0.2)


@pytest.mark.parametrize(
    ("fault", "repair"), [("kill_node", "restart_node"), ("pause_node", "resume_node")]
)
async def test_commits_survive_the_loss_of_the_writer(replicated_cluster, fault, repair):
    cluster = replicated_cluster
    opening = await cluster.open_reserved_round(200)
    writer = await get_writer(cluster)
    commits = [build_submission(cluster.pool.pool_id, opening, i).commit for i in range(200)]
    requests = []
    for index, commit in enumerate(commits):
        client = cluster.create_client(*cluster.urls)
        requests.append(asyncio.create_task(client.submit_commit(commit)))
        await asyncio.sleep(0.002)
        if index == 100:
            getattr(cluster.processes, fault)(writer)
    receipts = await asyncio.gather(*requests)
    assert sorted(receipt.body.update_index for receipt in receipts) == list(range(200))

    getattr(cluster.processes, repair)(writer)
    for name in (writer, *cluster.urls):
        client = cluster.create_client(name)
        assert (await client.get_status()).commit_count == 200
        assert await asyncio.gather(*map(client.submit_commit, commits)) == receipts


async def test_read_on_any_coordinator_sees_an_acknowledged_write(replicated_cluster):
    cluster = replicated_cluster
    clients = [cluster.create_client(name) for name in cluster.urls]
    parameters = await cluster.client.get_parameters()
    for reward in range(30):
        entry = SetParameters(replace(parameters, round_reward=reward))
        await clients[reward % 3].append_entries([entry])
        results = await asyncio.gather(*(client.get_parameters() for client in clients))
        assert [result.round_reward for result in results] == 3 * [reward]


async def test_coordinator_without_a_quorum_serves_only_immutable_facts(replicated_cluster):
    cluster = replicated_cluster
    header = await cluster.run_round()
    remaining_name, *others = cluster.urls
    next_round = header.round_number + 1

    async def get_http_status(path):
        async with cluster.session.get(
            cluster.urls[remaining_name] + path, headers=VERSION_HEADERS
        ) as response:
            return response.status

    paths = [
        f"/v1/status?after_version={2**50}&wait_ms=30000",
        f"/v1/rounds/{next_round}?wait_ms=30000",
        f"/v1/publication?round_number={next_round}&wait_ms=30000",
    ]
    long_polls = asyncio.gather(*map(get_http_status, paths))
    while await cluster.read_metric("hearthline_public_long_polls", remaining_name) < len(paths):
        await asyncio.sleep(0.05)
    for name in others:
        cluster.processes.pause_node(name)
    assert await long_polls == [503, 503, 503]
    for path in ("/v1/status", f"/v1/rounds/{next_round}", f"/v1/accounts/{'0' * 64}", "/healthz"):
        assert await get_http_status(path) == 503
    assert await get_http_status(f"/v1/rounds/{header.round_number}") == 200

    for name in others:
        cluster.processes.resume_node(name)
    header = await cluster.run_round(COVERED_WORKER_COUNT)
    assert header.accepted_count == count_useful_updates(header)


async def test_empty_and_old_disks_catch_up_from_a_snapshot(replicated_cluster, tmp_path):
    cluster, name = replicated_cluster, "coordinator-2"
    directory = cluster.pool.get_node_directory(name)
    await cluster.run_round()
    cluster.processes.pause_node(name)
    shutil.copytree(directory, tmp_path / "old")
    cluster.processes.resume_node(name)
    address = sign_message(derive_key("worker"), cluster.pool.pool_id, PayoutAddress("account", 1))
    await cluster.client.submit_payout_address(address)
    last_round = (await cluster.run_round()).round_number
    await cluster.client.append_entries([RecordSettlement(1, last_round)])
    submissions, receipts = await cluster.commit_round(5)
    await wait_for_trim(cluster)

    async def read_state(client):
        return (
            await client.get_headers(),
            await client.get_record_json(last_round),
            await client.get_balances(),
            await client.get_account(address.key),
            await client.get_recorded_settlement(1),
        )

    expected = await read_state(cluster.client)
    for restore_count, disk in enumerate((None, tmp_path / "old"), start=1):
        cluster.processes.kill_node(name)
        shutil.rmtree(directory)
        if disk:
            shutil.copytree(disk, directory)
        cluster.processes.restart_node(name)
        client = cluster.create_client(name)
        assert await read_state(client) == expected
        assert [await client.submit_commit(item.commit) for item in submissions] == receipts
        log = cluster.processes.get_log_path(name).read_text()
        assert log.count("restored the snapshot") >= restore_count


async def test_round_finishes_after_all_coordinators_crash(replicated_cluster):
    cluster = replicated_cluster
    submissions, _ = await cluster.commit_round(COVERED_WORKER_COUNT)
    await cluster.client.append_entries([submission.build_entry() for submission in submissions])
    for action in (cluster.processes.kill_node, cluster.processes.restart_node):
        for name in cluster.urls:
            action(name)
    header = await cluster.finish_round()
    assert header.reveal_count == COVERED_WORKER_COUNT
    assert header.accepted_count == count_useful_updates(header)


async def test_restored_database_skips_rounds_and_reaches_an_empty_peer(replicated_cluster):
    cluster, pool = replicated_cluster, replicated_cluster.pool
    header = await cluster.run_round()
    await cluster.create_client("coordinator-0").get_headers()  # waits for the database
    for name in cluster.urls:
        cluster.processes.kill_node(name)
    path = pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    keys = list(map(get_public_key, cluster.validator_keys))
    history = LostHistory(8, held_out_policy=HeldOutPolicy.KEEP, operator_keys=keys)
    state = rebase_database(pool, path, history)
    assert state.next_round_number == 9
    backup = path.rename(pool.path / "backup")
    for name in cluster.urls:
        shutil.rmtree(pool.get_node_directory(name))
        pool.get_node_directory(name).mkdir()
        if name != "coordinator-2":
            shutil.copy(backup, pool.get_node_directory(name) / DATABASE_FILE_NAME)
        cluster.processes.restart_node(name)

    for name in cluster.urls:
        assert (await cluster.create_client(name, timeout_s=120).get_headers())[-1] == header
    await cluster.run_round()
    assert await get_refusal_code(cluster.client.get_header(8, wait=True)) == "not_found"
    assert (await cluster.client.get_opening(9)).model == header.model


async def test_rounds_continue_while_the_database_cannot_be_written(cluster):
    path = cluster.pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    with closing(sqlite3.connect(path, timeout=60)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        header = await cluster.run_round()
        async with cluster.session.get(cluster.urls["coordinator-0"] + "/v1/balances") as response:
            assert (await response.json())["code"] == "unavailable"
    total = sum(item.balance for item in await cluster.client.get_balances())
    assert total == header.worker_reward + header.validator_reward > 0


@pytest.mark.parametrize(
    ("indexes", "coordinator_count", "expected"),
    [
        ([7], 1, 7),
        ([7], 3, 0),
        ([7, 5], 3, 5),
        ([7, 5, 1], 3, 5),
        ([9, 8], 5, 0),
        ([9, 2, 8], 5, 2),
    ],
)
def test_trim_index_is_held_by_a_majority(indexes, coordinator_count, expected):
    assert compute_trim_index(indexes, coordinator_count) == expected


def test_database_of_another_pool_or_version_is_refused(tmp_path):
    path = tmp_path / DATABASE_FILE_NAME
    Database(path, "a" * 64).close()
    with pytest.raises(HearthlineError, match=r"belongs to pool a{64}"):
        Database(path, "b" * 64)
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 3")
    with pytest.raises(HearthlineError, match="format version is 3"):
        Database(path, "a" * 64)


async def test_clock_of_a_remaining_node_follows_a_majority_that_restarted(replicated_cluster):
    """Restarted coordinators resume from the last batch, while the other's clock kept going."""
    cluster = replicated_cluster
    remaining_name = next(name for name in cluster.urls.keys() - {await get_writer(cluster)})
    others = cluster.urls.keys() - {remaining_name}
    for name in others:
        cluster.processes.kill_node(name)
    await asyncio.sleep(5)
    for name in others:
        cluster.processes.restart_node(name)
    await cluster.create_client(*others).get_status()

    remaining_status = await cluster.create_client(remaining_name).get_status()
    later_status = await cluster.create_client(*others).get_status()
    assert remaining_status.now_ms < later_status.now_ms + 4000
