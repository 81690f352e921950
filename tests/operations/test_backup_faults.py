"""Backup and restore when a coordinator crashes or restarts empty, or a model is lost."""

import os
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from hearthline.coordinator import restore
from hearthline.local.pool import LocalPool
from hearthline.operations import backup
from hearthline.operations.administration import fetch_storage_reports
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_json
from tests.support.pools import build_test_parameters, create_tiny_pool
from tests.support.synthetic_pool import HOUR_MS, create_synthetic_pool, start_cluster


async def test_backup_continues_with_another_coordinator(tmp_path, monkeypatch):
    fetch_snapshot, killed_names = restore.fetch_snapshot, []

    async def kill_first_source(peers, name):
        if not killed_names:
            killed_names.append(name)
            cluster.processes.kill_node(name)
        return await fetch_snapshot(peers, name)

    monkeypatch.setattr(restore, "fetch_snapshot", kill_first_source)
    async with start_cluster(create_synthetic_pool(tmp_path / "pool", 3)) as cluster:
        header = await cluster.run_round(2)
        async with connect_operator(cluster.pool, timeout_s=240) as connection:
            state = await backup._copy_current_database(connection, cluster.pool, tmp_path / "copy")
    assert killed_names and state.final_round_number == header.round_number


def test_backup_survives_a_lost_model_and_fails_only_for_the_latest(nodes, tmp_path, monkeypatch):
    next_round = invoke_json("status", nodes.urls[0])["status"]["round_number"] + 1
    round_numbers = {next_round - 1}

    async def list_lost_model(*_):
        return [(BlobRef("a" * 64, 1), round_numbers)]

    monkeypatch.setattr(backup, "_list_required_models", list_lost_model)
    manifest = invoke_json("pool", "backup", nodes.pool.path, tmp_path / "first")
    assert manifest["unauditable_rounds"] == [next_round - 1]
    round_numbers.add(next_round)
    with pytest.raises(HearthlineError, match="latest model"):
        invoke_json("pool", "backup", nodes.pool.path, tmp_path / "second")
    assert "coordinator.db" in backup.read_manifest(tmp_path / "second").files


def test_killed_backup_can_be_repeated_and_nothing_else_is_replaced(nodes, tmp_path):
    pool, path = nodes.pool, tmp_path / "backup"
    command = ("pool", "backup", pool.path, path)

    def check_refusal():
        with pytest.raises(HearthlineError, match="not an empty directory"):
            invoke_json(*command)
        assert (path / "secret").exists()

    os.mkfifo(blocking_path := pool.held_out_directory / ("0" * 64))  # opening it blocks
    process = subprocess.Popen([sys.executable, "-m", "hearthline", *command])
    try:
        wait_until((path / "secret").exists)
        check_refusal()
    finally:
        process.kill()
        process.wait()
    blocking_path.unlink()
    for name in ("notes.txt", "genesis.json"):
        (path / name).touch()
        check_refusal()
        (path / name).unlink()
    with pytest.raises(HearthlineError), backup._fill_backup_directory(path, "0" * 64):
        pass
    invoke_json(*command)
    check_refusal()
    assert "coordinator.db" in backup.read_manifest(path).files
    assert not list(path.glob(".*"))


async def has_storage_seen_round(connection):
    reports = await fetch_storage_reports(connection.storage, connection.storage.urls)
    return any(report.round_number for report in reports.values())


def test_storage_node_in_round_1_does_not_bound_the_lost_rounds(tmp_path):
    parameters = build_test_parameters(commit_window_ms=HOUR_MS)
    pool = create_tiny_pool(tmp_path / "pool", parameters=parameters, validator_count=1)
    path = tmp_path / "backup"
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_until(lambda: call_pool(pool, has_storage_seen_round))
        invoke_json("pool", "backup", pool.path, path)
        manifest = backup.read_manifest(path)
        backup.write_manifest(
            path, replace(manifest, unix_time_ms=manifest.unix_time_ms - 6 * HOUR_MS)
        )
        nodes.kill_node("coordinator-0")  # the storage node has seen what an empty one would show
        assert manifest.opened_round_number == 1
        result = invoke_json("pool", "restore", tmp_path / "new", path, "--keep-held-out")
        assert result["next_round_number"] > 7


def test_change_in_a_restored_directory_does_not_make_it_the_original_one(nodes, tmp_path):
    invoke_json("pool", "backup", nodes.pool.path, tmp_path / "backup")
    nodes.kill_node("coordinator-0")
    command = ("pool", "restore", tmp_path / "new", tmp_path / "backup", "--last-opened-round=999")
    command += ("--keep-held-out",)
    skip_count = invoke_json(*command)["future_skip_count"]
    with LocalPool(pool := PoolDirectory(tmp_path / "new")) as restored:
        restored.start_coordinator("coordinator-0")
        call_pool(pool, lambda connection: connection.coordinator.get_status())
        invoke_json("pool", "set", pool.path, "round_reward=5")
    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    assert invoke_json(*command)["future_skip_count"] >= skip_count > 0
