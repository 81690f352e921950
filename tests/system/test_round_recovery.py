"""A real pool recovers from lost models, velocities and validators, and every round verifies."""

import asyncio

import pytest

from devtools.verification import verify_rounds
from hearthline.local.pool import LocalPool
from hearthline.operations.administration import fetch_storage_reports
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import Phase
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_command, invoke_json, run_training_round
from tests.support.pools import create_tiny_pool


def run_round_with_velocity(pool):
    """Return the record of the next training round that opens with a velocity."""
    while (record := run_training_round(pool)).body.opening.velocity is None:
        pass
    return record


def delete_blobs(nodes, blobs):
    """Restart all storage nodes without any copy of `blobs`."""
    names = [node.name for node in nodes.pool.config.storage]
    for name in filter(nodes.is_running, names):
        nodes.kill_node(name)
    for blob in blobs:
        for path in list(nodes.pool.path.rglob(blob.digest)):
            path.unlink()
    for name in names:
        nodes.restart_node(name)

    async def wait_for_nodes(connection):
        while len(await fetch_storage_reports(connection.storage, names)) < len(names):
            await asyncio.sleep(0.1)

    call_pool(nodes.pool, wait_for_nodes)


def check_all_rounds(nodes, last_round):
    verdicts = asyncio.run(verify_rounds(nodes.urls))
    assert [verdict.round_number for verdict in verdicts] == list(range(1, last_round + 1))
    assert all(verdict.is_model_checked and not verdict.problems for verdict in verdicts)


def test_rounds_verify_after_a_storage_crash_lost_outputs_and_disabled_momentum(tmp_path):
    pool = create_tiny_pool(tmp_path / "pool", storage_count=3, validator_count=1)
    with LocalPool(pool) as nodes:
        nodes.start_all()
        crashed_name = run_training_round(pool).header.velocity.holders[0]
        nodes.kill_node(crashed_name)
        record = run_round_with_velocity(pool)
        header, number = record.header, record.header.round_number
        assert crashed_name not in header.velocity.holders

        delete_blobs(nodes, [header.model, header.velocity, record.body.opening.velocity])
        rebuilt = invoke_json("pool", "rebuild", pool.path)
        assert [(blob["round_number"], blob["name"]) for blob in rebuilt] == [
            (number - 1, "velocity"),
            (number, "model"),
            (number, "velocity"),
        ]
        assert invoke_json("pool", "rebuild", pool.path) == []
        run_round_with_velocity(pool)

        invoke_json("pool", "set", pool.path, "momentum=0")
        record = run_training_round(pool)
        assert record.body.opening.velocity is None and record.header.velocity is None
        check_all_rounds(nodes, record.header.round_number)

        delete_blobs(
            nodes,
            [record.header.model, *(item.reveal for item in record.body.updates if item.reveal)],
        )
        with pytest.raises(HearthlineError, match=r"cannot rebuild the model.*update of worker"):
            invoke_json("pool", "rebuild", pool.path)


async def is_scoring_overdue(connection):
    status = await connection.coordinator.get_status()
    return status.is_overdue and status.phase is Phase.SCORE


def test_operator_abandons_a_round_that_lost_most_of_its_validators(tmp_path):
    pool = create_tiny_pool(tmp_path / "pool", validator_count=3)
    with LocalPool(pool) as nodes:
        nodes.start_all()
        url, model = nodes.urls[0], run_training_round(pool).header.model
        for name in ("validator-1", "validator-2"):
            nodes.kill_node(name)
        invoke_json("pool", "set", pool.path, "task_timeout_ms=200")
        invoke_json("pool", "resume", pool.path)

        wait_until(lambda: call_pool(pool, is_scoring_overdue))
        number = invoke_json("status", url)["status"]["round_number"]
        assert f"pool abandon-round POOL {number}`" in invoke_command("status", url).stdout
        balances = invoke_json("balances", url)
        result = invoke_json("pool", "abandon-round", pool.path, number)
        assert result["header"]["model"]["digest"] == model.digest
        assert invoke_json("balances", url) == balances
        assert "abandoned without pay" in invoke_command("verify", url).stdout
        with pytest.raises(RefusedError, match=f"round {number} is not open"):
            invoke_json("pool", "abandon-round", pool.path, number)

        assert len(result["silent_validators"]) == 2
        for key in result["silent_validators"]:
            invoke_json("pool", "retire-validator", pool.path, key)
        invoke_json("pool", "set", pool.path, "task_timeout_ms=3000", "quorum_size=1")
        check_all_rounds(nodes, run_training_round(pool).header.round_number)
