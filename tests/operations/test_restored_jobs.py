"""After a restore, no job depends on the parameters or the outputs of another one."""

from types import SimpleNamespace

from hearthline.operations import recovery
from hearthline.pool.config import read_config
from tests.operations.test_jobs import model_path, nodes, start_job
from tests.support.jobs import restore_lost_pool
from tests.support.operations import invoke_json

__all__ = ["model_path", "nodes"]


def test_apply_sets_no_parameter_of_a_lost_job(nodes, model_path, tmp_path):
    pool, backup_path = nodes.pool, tmp_path / "backup"
    number = invoke_json("pool", "backup", pool.path, backup_path)["opened_round_number"]
    invoke_json("pool", "set", pool.path, "retention_rounds=500")
    changes = start_job(pool, model_path, tmp_path / "first.jsonl", "--set=momentum=250")["changes"]
    assert changes and read_config(pool.config_path).parameters.momentum == 250
    with restore_lost_pool(nodes, backup_path, number + 1) as pool:
        changes = invoke_json("pool", "apply", pool.path)
    assert [change["name"] for change in changes] == ["parameters.retention_rounds"]


async def test_rebuild_needs_no_output_of_an_ended_job(monkeypatch):
    async def get_header(number):
        return SimpleNamespace(job_number=1 if number < 3 else 2, step=1)

    async def find_previous_round(number):
        return number - 1

    async def list_lost_outputs(*_):
        return ["velocity"]

    async def rebuild_round(_, number, names):
        return [number]

    monkeypatch.setattr(recovery, "_list_lost_outputs", list_lost_outputs)
    monkeypatch.setattr(recovery, "_rebuild_round", rebuild_round)
    connection = SimpleNamespace(
        coordinator=SimpleNamespace(get_header=get_header),
        storage=None,
        find_previous_round=find_previous_round,
    )
    assert await recovery.rebuild_outputs(connection, 4) == [3, 4]
