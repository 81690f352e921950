"""A restore brings back the latest files of the operator's directory, or names what it lacks."""

import asyncio
import shutil
import time

import pytest
from blake3 import blake3
from msgspec.structs import replace
from nacl.signing import SigningKey

from devtools.simulation import world
from hearthline.client.accounts import change_payout_address
from hearthline.local.pool import LocalPool, list_joined_names
from hearthline.operations.archive_download import build_archived_config
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.connection import archive_directory, connect_operator
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.keys import encode_key, load_key
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.pool.segments import detect_lost_records, stamp_data_source, stamp_own_directory
from hearthline.pool.settlement_files import read_settlement_files
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import StorageNode
from tests.operations.test_log_archive import kill_nodes, restore_copy, run_paid_round, set_address
from tests.operations.test_outdated_archives import OPERATOR_FILE, restart_storage
from tests.support.object_store import CREDENTIALS
from tests.support.operations import invoke_command, invoke_json
from tests.support.storage_cluster import PARAMETERS, VALIDATOR, run_cluster

KEY_FILE = "nodes/validator-0/key"


@pytest.fixture
async def cluster(tmp_path):
    async with run_cluster(tmp_path / "pool", storage_count=1, value_count=1000) as started:
        yield started


@pytest.fixture
def credentials(monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)


def copy_directory(cluster, path):
    """Return an operator's directory whose files no coordinator can read."""
    return shutil.copytree(cluster.pool.path, path, ignore=shutil.ignore_patterns("nodes", "logs"))


async def run_command(*arguments):
    return await asyncio.to_thread(invoke_json, *arguments)


async def restore_new_directory(cluster, path, **options):
    kill_nodes(cluster, "coordinator-0")
    urls = tuple(cluster.client.urls.values())
    return await restore_copy(cluster, path, storage_urls=urls, **options)


async def test_apply_with_a_change_archives_the_directory(cluster, tmp_path):
    path, config = copy_directory(cluster, tmp_path / "admin"), cluster.pool.config
    write_atomically(path / OPERATOR_FILE, b"template")
    write_atomically(path / KEY_FILE, encode_key(world.get_signing_key(VALIDATOR)))
    write_atomically(path / "joined" / "storage-0", b"")
    storage = (replace(config.storage[0], site="east"),)
    parameters = replace(PARAMETERS, round_reward=5)
    write_config(path / "pool.toml", replace(config, storage=storage, parameters=parameters))
    assert len(await run_command("pool", "apply", path)) == 2
    result = await restore_new_directory(cluster, path := tmp_path / "new")
    assert (path / OPERATOR_FILE).read_bytes() == b"template"
    assert get_public_key(load_key(path / KEY_FILE)) == VALIDATOR and not result.missing_keys
    assert list_joined_names(PoolDirectory(path)) == ["storage-0"]

    (path / "joined" / "storage-0").unlink()  # the operator runs that node here from now on
    shutil.rmtree(path / "nodes" / "coordinator-0")
    await restore_copy(cluster, path)
    assert not list_joined_names(PoolDirectory(path))


async def test_restore_names_the_keys_that_no_source_has(cluster, tmp_path):
    await run_command("pool", "set", cluster.pool.path, f'reference_workers=["{"a" * 64}"]')
    kill_nodes(cluster, "coordinator-0")
    source = (cluster.client.urls["storage-0"], "--secret", cluster.pool.path / "secret")
    result = await asyncio.to_thread(invoke_command, "pool", "restore", tmp_path / "new", *source)
    assert f"or replace them: {'a' * 64}" in result.stderr


async def test_replacement_key_is_restored_beside_its_predecessor(cluster, tmp_path):
    old_key, new_key = SigningKey(b"1" * 32), SigningKey(b"2" * 32)
    paths = [copy_directory(cluster, tmp_path / name) for name in ("outdated", "current")]
    for path, key in zip(paths, (old_key, new_key), strict=True):
        write_atomically(path / KEY_FILE, encode_key(key))
    for path in (*paths, paths[0]):
        await run_command("pool", "apply", path)
    result = await restore_new_directory(cluster, tmp_path / "new")
    assert load_key(tmp_path / "new" / KEY_FILE) == new_key
    (other_path,) = (tmp_path / "new").glob(f"{KEY_FILE}-*")
    assert load_key(other_path) == old_key and str(other_path) in result.notes[0]

    await restore_copy(cluster, paths[0])
    assert [load_key(path) for path in sorted(paths[0].glob(f"{KEY_FILE}*"))] == [old_key, new_key]


async def test_changed_file_is_archived_after_the_clock_is_set_back(cluster, tmp_path, monkeypatch):
    pool = PoolDirectory(copy_directory(cluster, tmp_path / "admin"))
    async with connect_operator(pool, 240) as connection:
        for content in (b"first", b"second"):
            write_atomically(path := pool.path / OPERATOR_FILE, content)
            await archive_directory(connection, pool, path)
            monkeypatch.setattr(time, "time_ns", lambda: 1)
    await restore_new_directory(cluster, tmp_path / "new")
    assert (tmp_path / "new" / OPERATOR_FILE).read_bytes() == b"second"


async def test_only_a_needed_file_must_be_readable(cluster, tmp_path):
    path = copy_directory(cluster, tmp_path / "admin")
    write_atomically(path / KEY_FILE, encode_key(SigningKey(bytes(32))))
    await run_command("pool", "apply", path)
    kill_nodes(cluster, "coordinator-0")
    for object_path in cluster.pool.path.glob("nodes/storage-0/log-archive/file-*"):
        content = b"not what the pool has encrypted"
        object_path.write_bytes(blake3(content).digest() + content)
    with pytest.raises(HearthlineError, match="no copy of archive object file-"):
        await restore_new_directory(cluster, tmp_path / "new")
    assert (await restore_copy(cluster, path)).is_complete


async def test_restore_names_a_node_that_its_config_changes(cluster, tmp_path):
    path, config = copy_directory(cluster, tmp_path / "admin"), cluster.pool.config
    storage = (replace(config.storage[0], site="east"),)
    write_config(path / "pool.toml", replace(config, storage=storage))
    (note,) = (await restore_new_directory(cluster, path)).notes
    assert note.endswith("site or processes of storage-0")


async def test_restore_names_a_node_whose_listen_address_is_lost(tmp_path):
    config = build_local_config(1, 2, PARAMETERS)
    async with run_cluster(tmp_path / "pool", value_count=1000, config=config) as cluster:
        kill_nodes(cluster, "coordinator-0")  # whose pool.toml predates the second node
        write_config(cluster.pool.config_path, replace(config, storage=config.storage[:1]))
        with LocalPool(PoolDirectory(cluster.pool.path)) as nodes:
            nodes.start_coordinator("coordinator-0")
            await set_address(cluster, "address", 1)
        result = await restore_new_directory(cluster, tmp_path / "new")
    assert result.notes == ["no source has the `listen` of storage-1; check it in pool.toml"]


async def test_marker_of_lost_records_reaches_a_new_directory(cluster, tmp_path):
    path = copy_directory(cluster, tmp_path / "admin")
    assert detect_lost_records(path)
    await run_command("pool", "apply", path)
    await restore_new_directory(cluster, tmp_path / "new")
    stamp_data_source(tmp_path / "new")
    stamp_own_directory(tmp_path / "new")  # as an addition and a backup do
    assert detect_lost_records(tmp_path / "new")


async def pay_two_settlements(cluster, path):
    await change_payout_address(cluster.coordinator, world.get_signing_key(VALIDATOR), "address")
    for number in (1, 2):
        await run_paid_round(cluster)
        result = await run_command("settle", path, f"--exec=echo transfer-{number}")
        assert result["settlement"]["number"] == number


async def test_settlements_and_their_transfer_ids_are_restored(cluster, tmp_path):
    await pay_two_settlements(cluster, copy_directory(cluster, tmp_path / "admin"))
    await restore_new_directory(cluster, tmp_path / "new")
    pool = PoolDirectory(tmp_path / "new")
    assert len(read_settlement_files(pool, 1)) == 2
    for path in (tmp_path / "admin").glob("settlements/*"):
        if path.suffix in (".json", ".transfer"):
            assert (pool.path / "settlements" / path.name).read_bytes() == path.read_bytes()
    with LocalPool(pool) as nodes:
        nodes.start_coordinator("coordinator-0")
        async with connect_operator(pool, 240):
            result = await run_command("settle", pool.path, "--exec=echo second-payment")
    assert (result["transfer_id"], result["is_new"]) == ("transfer-2", False)


async def test_settle_leaves_no_gap_in_another_directory(cluster, tmp_path):
    pool = PoolDirectory(copy_directory(cluster, tmp_path / "admin"))
    await pay_two_settlements(cluster, cluster.pool.path)
    await run_command("settle", pool.path)
    assert len(read_settlement_files(pool, 1)) == 2


async def test_machines_behind_one_host_name_stay_separate_hosts(cluster):
    urls = [node.url.replace("127.0.0.1", "localhost") for node in build_local_config(1, 2).storage]
    added = [StorageNode(f"added-{index}", url) for index, url in enumerate(urls)]
    nodes = (*cluster.pool.config.storage_nodes, *added)
    kill_nodes(cluster, "coordinator-0")
    search = ArchiveSearch(cluster.pool.secret, cluster.session)
    await search.add_nodes(cluster.client.urls.values())
    state = replace(await search.find_state(), storage_nodes=nodes)
    assert build_archived_config(state, search).storage_nodes == nodes


async def test_bucket_of_the_storage_nodes_is_restored(credentials, cluster, tmp_path):
    await set_address(cluster, "address", 1)
    path = copy_directory(cluster, tmp_path / "outdated")
    object_store = ObjectStoreConfig("updates", build_local_config().storage[0].url, "north")
    kill_nodes(cluster, "storage-0")
    write_config(cluster.pool.config_path, replace(cluster.pool.config, object_store=object_store))
    await restart_storage(cluster, "storage-0")
    await cluster.coordinator.append_entries([entries.VetWorkers((VALIDATOR,))])
    await restore_new_directory(cluster, tmp_path / "new")
    assert PoolDirectory(tmp_path / "new").config.object_store == object_store
    assert "[object_store] updates" in (await restore_copy(cluster, path)).notes[0]
