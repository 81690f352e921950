"""A backup's models and parameters are in effect after its restore, on servers that lack them."""

import shutil
from pathlib import Path

from hearthline.local.pool import LocalPool
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_to_store
from hearthline.protocol.errors import RefusedError
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_training_round,
    wait_for_storage,
)


def is_stored(pool, blob):
    try:
        return bool(call_pool(pool, lambda connection: connection.storage.fetch_blob(blob)))
    except RefusedError:
        return False


def start_clients(nodes):
    nodes.start_validator("validator-0")
    for name in nodes.pool.list_node_names("reference"):
        nodes.start_worker(name)


def test_ledger_outlasts_the_latest_model(nodes, tmp_path):
    pool = nodes.pool
    start_clients(nodes)
    saved = run_training_round(pool).header
    invoke_json("pool", "backup", pool.path, tmp_path / "backup")
    lost = run_training_round(pool).header
    balances = invoke_json("balances", nodes.urls[0])
    call_pool(pool, lambda connection: connection.wait_for_archive())
    nodes.close()
    archive_path = Path("nodes/storage-0/log-archive")  # stands for a bucket
    shutil.copytree(pool.path / archive_path, tmp_path / "new" / archive_path)
    shutil.rmtree(pool.path)
    options = ("--keep-held-out", f"--last-opened-round={lost.round_number}")
    result = invoke_json("pool", "restore", tmp_path / "new", tmp_path / "backup", *options)
    assert result["final_round_number"] == lost.round_number
    assert f"continues from that of round {saved.round_number}" in result["notes"][0]
    with LocalPool(pool := PoolDirectory(tmp_path / "new")) as new_nodes:
        new_nodes.start_all()
        wait_for_storage(pool)
        assert invoke_json("balances", nodes.urls[0]) == balances
        last_round = run_training_round(pool).header.round_number
        results = invoke_json("verify", nodes.urls[0], f"--first-round={lost.round_number + 1}")
        first = results[0]
        opening = call_pool(pool, lambda item: item.coordinator.get_opening(first["round_number"]))
    assert (opening.model, opening.velocity) == (saved.model, saved.velocity)
    assert any("a restore lost the model" in check for check in first["skipped_checks"])
    assert results[-1]["round_number"] == last_round and results[-1]["is_model_checked"]


def test_restored_files_reach_a_storage_node_in_another_directory(nodes, tmp_path):
    pool, server_path = nodes.pool, tmp_path / "server"
    start_clients(nodes)
    header = run_training_round(pool).header
    (pool.get_node_directory("validator-0") / "key").unlink()
    invoke_json("pool", "backup", pool.path, tmp_path / "backup")
    nodes.close()
    shutil.rmtree(pool.path)
    options = ("--keep-held-out", f"--last-opened-round={header.round_number + 1}")
    result = invoke_json("pool", "restore", pool.path, tmp_path / "backup", *options)
    assert result["missing_keys"] == list(pool.genesis.stakes) and not result["missing_files"]
    private_blob = write_to_store(b"the text of a cancelled addition", pool.public_directory)
    shutil.copytree(pool.path, server_path, ignore=shutil.ignore_patterns("nodes", "public"))
    (server_path / "public").mkdir()
    pool, blobs = PoolDirectory(pool.path), [header.model, pool.genesis.data.training]
    with LocalPool(pool) as new_nodes, LocalPool(PoolDirectory(server_path)) as server:
        new_nodes.start_coordinator("coordinator-0")
        server.start_storage("storage-0")
        wait_for_storage(pool)
        assert not any(is_stored(pool, blob) for blob in blobs)
        invoke_json("pool", "resume", pool.path)
        assert all(is_stored(pool, blob) for blob in [*blobs, *pool.first_job.model_blobs])
        assert not is_stored(pool, private_blob)
        verdicts = invoke_json("verify", nodes.urls[0], "--first-round=1")
        (verdict,) = (item for item in verdicts if item["round_number"] == header.round_number)
        assert not verdict["is_model_checked"]
        assert any("a later restore has lost" in check for check in verdict["skipped_checks"])
        assert "Nothing is lost" in invoke_command("pool", "rebuild", pool.path).stdout
