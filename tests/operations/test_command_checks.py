"""The operator's commands repair or refuse files and settings that would break the pool later."""

import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from hearthline.client.storage_transport import HEALTH_DETAILS_PATH
from hearthline.local.pool import LocalPool
from hearthline.operations.administration import fetch_storage_reports
from hearthline.pool.config import build_local_config, read_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import check_stored_file
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.support.liveness import wait_until
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    wait_for_storage,
)
from tests.support.pools import build_test_parameters, create_tiny_pool
from tests.support.synthetic_pool import create_synthetic_pool


def test_restore_keeps_no_truncated_file(nodes, tmp_path):
    pool, backup_path = nodes.pool, tmp_path / "backup"
    number = invoke_json("pool", "backup", pool.path, backup_path)["final_round_number"]
    nodes.kill_node("coordinator-0")
    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    saved_path, later_path = (
        next(pool.held_out_directory.iterdir()),
        pool.held_out_directory / (64 * "a"),
    )
    for path in (saved_path, later_path):
        path.unlink(missing_ok=True)
        path.write_bytes(b"truncated")
    command = ("pool", "restore", pool.path, backup_path, f"--last-opened-round={number}")
    with pytest.raises(HearthlineError, match=f"{later_path.name} is corrupt"):
        invoke_json(*command)
    later_path.unlink()
    invoke_json(*command)
    check_stored_file(saved_path)


@pytest.mark.parametrize("pattern", ["[[:alphanum:]]+", "a{99999999999}"])
@pytest.mark.filterwarnings("ignore:Possible nested set")
def test_unusable_address_pattern_is_refused(nodes, pattern):
    with pytest.raises(HearthlineError, match="payout_address_pattern is invalid"):
        invoke_json("pool", "set", nodes.pool.path, f"payout_address_pattern={pattern}")


@pytest.mark.filterwarnings("ignore:Possible nested set")
def test_init_refuses_an_unusable_address_pattern(tmp_path):
    options = ("--model", "tiny", "--set", "payout_address_pattern=[[:alphanum:]]+")
    with pytest.raises(HearthlineError, match="payout_address_pattern is invalid"):
        invoke_json("init", tmp_path / "pool", *options)
    assert not (tmp_path / "pool").exists()


def test_backup_fetches_the_data_that_its_directory_lacks_or_fails(nodes, tmp_path):
    pool, copy_path = nodes.pool, tmp_path / "administration"
    expected = invoke_json("pool", "backup", pool.path, tmp_path / "complete")["files"]
    expected = {name for name in expected if name.startswith(("public/", "held-out/"))}
    ignore = shutil.ignore_patterns("nodes", "public", "held-out")
    shutil.copytree(pool.path, copy_path, ignore=ignore)
    files = invoke_json("pool", "backup", copy_path, tmp_path / "fetched")["files"]
    assert expected and all(name.endswith(files[name]) for name in expected)
    nodes.pause_node("coordinator-0")
    shutil.rmtree(pool.held_out_directory)
    pool.held_out_directory.touch()  # otherwise, the coordinator fetches its files from the archive
    nodes.resume_node("coordinator-0")
    with pytest.raises(HearthlineError, match="nor a running node has held-out/"):
        invoke_json("pool", "backup", copy_path, tmp_path / "partial")
    assert (tmp_path / "partial" / "backup.json").exists()


def test_storage_files_do_not_drop_the_object_store(tmp_path):
    pool, path = create_synthetic_pool(tmp_path / "pool"), tmp_path / "machine" / "pool.toml"
    command = ("pool", "storage-files", pool.path, "storage-0", path.parent)
    invoke_json(*command)
    write_config(path, replace(pool.config, object_store=ObjectStoreConfig(bucket="updates")))
    with pytest.raises(HearthlineError, match="object_store"):
        invoke_json(*command)
    shutil.copy(path, pool.config_path)
    invoke_json(*command)
    assert read_config(path).object_store


def test_removal_does_not_rely_on_a_replica_count_that_no_round_has_had(tmp_path):
    parameters = build_test_parameters(commit_window_ms=300, reveal_window_ms=300, replica_count=1)
    pool = create_tiny_pool(tmp_path / "pool", parameters=parameters, validator_count=1)
    write_config(pool.config_path, build_local_config(1, 2, pool.config.parameters))
    with LocalPool(pool := PoolDirectory(pool.path)) as nodes:
        nodes.start_servers()
        wait_for_storage(pool, "storage-1")
        run_round(pool)
        invoke_json("pool", "set", pool.path, "replica_count=2")
        with pytest.raises(HearthlineError, match="only 1 acknowledged"):
            invoke_json("pool", "remove-storage", pool.path, "storage-1")


def test_node_with_a_revoked_token_can_be_removed_once_it_is_stopped(tmp_path):
    pool = create_tiny_pool(tmp_path / "pool", validator_count=1)
    write_config(pool.config_path, build_local_config(1, 3, pool.config.parameters))

    async def is_disconnected(connection):
        reports = await fetch_storage_reports(
            connection.storage, ["storage-2"], HEALTH_DETAILS_PATH
        )
        return any(item.pending_repair_count and not item.is_connected for item in reports.values())

    def is_removed():
        with suppress(RefusedError):
            invoke_json("pool", "remove-storage", pool.path, "storage-2")
        return len(read_config(pool.config_path).storage) == 2

    with LocalPool(pool := PoolDirectory(pool.path)) as nodes:
        nodes.start_servers()
        wait_for_storage(pool, "storage-2")
        invoke_json("pool", "rotate-token", pool.path, "storage-2")
        wait_until(lambda: "down: storage-2" in invoke_command("status", nodes.urls[0]).output)
        wait_until(lambda: call_pool(pool, is_disconnected))
        with pytest.raises(HearthlineError, match="storage-2 is not connected"):
            invoke_json("pool", "remove-storage", pool.path, "storage-2")
        nodes.kill_node("storage-2")
        wait_until(is_removed)
