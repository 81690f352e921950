"""A backup's models and parameters are in effect after its restore, on servers that lack them."""

import shutil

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


def test_restored_files_reach_a_storage_node_in_another_directory(nodes, tmp_path):
    pool, server_path = nodes.pool, tmp_path / "server"
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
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
        assert "Nothing is lost" in invoke_command("pool", "rebuild", pool.path).stdout
