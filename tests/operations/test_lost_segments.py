"""Data that was added after the backup, in a pool that is restored without its files."""

import shutil

import pytest

from hearthline.model.standard_library import list_pool_files
from tests.support.operations import invoke_json, wait_for_storage

FILES = list_pool_files()


@pytest.mark.parametrize("is_storage_lost", [False, True])
def test_pool_takes_new_data_but_never_holds_out_the_lost_data(nodes, tmp_path, is_storage_lost):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    number = invoke_json("pool", "backup", pool.path, tmp_path / "backup")["final_round_number"]
    (lost,) = invoke_json(*command, *FILES[15:60])["segments"]
    for name in ("coordinator-0", "storage-0"):
        nodes.kill_node(name)
        if is_storage_lost or name == "coordinator-0":
            shutil.rmtree(pool.get_node_directory(name))
    for directory in (pool.public_directory, pool.held_out_directory):
        shutil.rmtree(directory)
    invoke_json("pool", "restore", pool.path, tmp_path / "backup", f"--last-opened-round={number}")
    nodes.start_servers()
    wait_for_storage(pool)

    result = invoke_json(*command)
    assert result["segments"] == [] and "segment 1 are lost" in result["report"]["notes"][0]
    assert (pool.public_directory / lost["training"]["digest"]).exists() != is_storage_lost
    assert invoke_json(*command, *FILES[15:60])["segments"] == []
    assert len(invoke_json(*command, *FILES[60:100])["segments"]) == 1
