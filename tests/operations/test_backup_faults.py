"""Backup and restore when a coordinator crashes or restarts empty, or a model is lost."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from hearthline.coordinator import restore
from hearthline.local.pool import LocalPool
from hearthline.operations import backup
from hearthline.operations.administration import fetch_storage_reports
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import SigningKey, get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, destroy_log_archive, invoke_json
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
        nodes.kill_node("coordinator-0")  # the storage node has seen what an empty one would show
        destroy_log_archive(pool)
        with pytest.raises(HearthlineError, match="pass --last-opened-round"):
            invoke_json("pool", "restore", tmp_path / "new", path, "--keep-held-out")


def test_change_in_a_restored_directory_does_not_make_it_the_original_one(nodes, tmp_path):
    invoke_json("pool", "backup", nodes.pool.path, tmp_path / "backup")
    nodes.kill_node("coordinator-0")
    command = ("pool", "restore", tmp_path / "new", tmp_path / "backup", "--last-opened-round=999")
    command += ("--keep-held-out",)
    destroy_log_archive(nodes.pool)
    skip_count = invoke_json(*command)["future_skip_count"]
    with LocalPool(pool := PoolDirectory(tmp_path / "new")) as restored:
        restored.start_coordinator("coordinator-0")
        call_pool(pool, lambda connection: connection.coordinator.get_status())
        invoke_json("pool", "set", pool.path, "round_reward=5")
    destroy_log_archive(nodes.pool)
    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    assert invoke_json(*command)["future_skip_count"] >= skip_count > 0


def record_unique_rounds(pool):
    """Run rounds that a restart from empty disks cannot repeat. Empty ones can be identical."""
    status = call_pool(pool, lambda connection: connection.coordinator.get_status())
    invoke_json("pool", "vet-workers", pool.path, get_public_key(SigningKey(bytes(32))))
    invoke_json("pool", "resume", pool.path)
    number = status.final_round_number + 3  # the archive's latest state can lag by two rounds
    call_pool(pool, lambda connection: connection.coordinator.get_header(number, wait=True))
    invoke_json("pool", "pause", pool.path, "--wait")


@pytest.mark.parametrize("is_storage_lost", [False, True])
def test_restarted_storage_node_does_not_bound_the_lost_rounds(nodes, tmp_path, is_storage_lost):
    pool, path = nodes.pool, tmp_path / "backup"
    if is_storage_lost:
        record_unique_rounds(pool)
    number = invoke_json("pool", "backup", pool.path, path)["final_round_number"] + 1
    invoke_json("pool", "resume", pool.path)
    call_pool(pool, lambda connection: connection.coordinator.get_header(number + 8, wait=True))
    for name in ("coordinator-0", "storage-0"):
        nodes.kill_node(name)
        if is_storage_lost or name == "coordinator-0":
            shutil.rmtree(pool.get_node_directory(name))
    nodes.start_servers()

    async def has_empty_pool_stalled_or_advanced(connection):
        status = await connection.coordinator.get_status()
        if is_storage_lost:
            return status.final_round_number >= number
        assert status.final_round_number == 0
        return "the coordinators have lost their log" in nodes.get_log_path("storage-0").read_text()

    wait_until(lambda: call_pool(pool, has_empty_pool_stalled_or_advanced))
    nodes.kill_node("coordinator-0")
    if not is_storage_lost:
        result = invoke_json("pool", "restore", tmp_path / "archived", path)
        assert result["is_complete"] and result["next_round_number"] > number + 8
        destroy_log_archive(pool)
    command = ("pool", "restore", tmp_path / "new", path, "--discard-held-out")
    with pytest.raises(HearthlineError, match="pass --last-opened-round"):
        invoke_json(*command)
    if not is_storage_lost:
        assert invoke_json(*command, "--last-opened-round=1")["next_round_number"] > number + 8


KILL_BEFORE_RENAME_SCRIPT = """
import os, signal, sys
from hearthline.cli.main import main
from hearthline.pool import files

def replace_or_kill(source, path, mode, replace_durably=files.replace_durably):
    if path.match(pattern):
        os.kill(os.getpid(), signal.SIGKILL)
    replace_durably(source, path, mode)

pattern, files.replace_durably = sys.argv.pop(), replace_or_kill
main()
"""


def test_killed_restore_can_be_repeated_unless_a_coordinator_has_run(nodes, tmp_path):
    pool, path = nodes.pool, tmp_path / "backup"
    number = invoke_json("pool", "backup", pool.path, path)["final_round_number"]
    command = ("pool", "restore", pool.path, path, f"--last-opened-round={number}")
    nodes.kill_node("coordinator-0")

    def kill_restore(pattern):
        shutil.rmtree(pool.get_node_directory("coordinator-0"))
        arguments = [sys.executable, "-c", KILL_BEFORE_RENAME_SCRIPT, *command, pattern]
        assert subprocess.run(arguments, check=False).returncode == -signal.SIGKILL
        assert list(pool.path.rglob("secret")) == [pool.path / "secret"]

    for pattern in ("coordinator-0/coordinator.db", "pool/genesis.json"):
        kill_restore(pattern)
        assert invoke_json(*command)["next_round_number"] > number
        assert not [*pool.path.glob(".*"), *pool.path.glob("nodes/coordinator-0/.*")]
    kill_restore("pool/genesis.json")
    nodes.restart_node("coordinator-0")
    call_pool(pool, lambda connection: connection.coordinator.get_status())
    nodes.kill_node("coordinator-0")
    with pytest.raises(HearthlineError, match="may be newer than the backup"):
        invoke_json(*command)
