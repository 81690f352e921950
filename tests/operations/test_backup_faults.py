"""A backup saves the ledger although a coordinator crashes or a model is lost."""

import pytest

from hearthline.coordinator import restore
from hearthline.operations import backup
from hearthline.operations.connection import connect_operator
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef
from tests.support.operations import invoke_json
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


async def test_backup_continues_with_another_coordinator(tmp_path, monkeypatch):
    fetch_snapshot, killed_names = restore.fetch_snapshot, []

    async def kill_first_source(peers, name):
        snapshot = await fetch_snapshot(peers, name)
        if not killed_names:
            killed_names.append(name)
            cluster.processes.kill_node(name)
        return snapshot

    monkeypatch.setattr(restore, "fetch_snapshot", kill_first_source)
    async with start_cluster(create_synthetic_pool(tmp_path / "pool", 3)) as cluster:
        header = await cluster.run_round(2)
        async with connect_operator(cluster.pool, timeout_s=240) as connection:
            state = await backup._copy_current_database(connection, cluster.pool, tmp_path / "copy")
    assert killed_names and state.final_round_number == header.round_number


def test_backup_without_a_lost_model_is_kept_but_fails(nodes, tmp_path, monkeypatch):
    async def list_lost_model(*_):
        return [BlobRef("a" * 64, 1)]

    monkeypatch.setattr(backup, "_list_required_models", list_lost_model)
    with pytest.raises(HearthlineError, match="a" * 64):
        invoke_json("pool", "backup", nodes.pool.path, tmp_path / "backup")
    assert "coordinator.db" in backup.read_manifest(tmp_path / "backup").files
