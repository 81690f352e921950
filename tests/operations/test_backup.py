import shutil

import pytest

from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    run_training_round,
)
from tests.support.pools import build_test_parameters, create_tiny_pool


def set_address(pool, address):
    url, directory = pool.config.coordinator_urls[0], pool.get_node_directory("validator-0")
    return invoke_json("payout-address", url, address, "--directory", directory)


def get_settled_address(url, key, last_round, *options):
    options = ("--first-round=1", f"--last-round={last_round}", "--allow-overlap", *options)
    payments = invoke_json("settlement", url, *options)["payments"]
    return {payment["key"]: payment["address"] for payment in payments}[key]


def test_total_loss_is_restored_on_three_coordinators_without_reissuing_a_round(tmp_path):
    pool, backup_path = create_tiny_pool(tmp_path / "old", validator_count=1), tmp_path / "backup"
    with LocalPool(pool) as nodes:
        nodes.start_all()
        invoke_json("pool", "set", pool.path, "round_reward=12345", "replays_per_validator=1")
        run_training_round(pool)  # pending pay then depends on a model other than the initial one
        key = set_address(pool, "compromised")["key"]
        saved = run_training_round(pool).header
        balances = invoke_json("balances", nodes.urls[0])
        manifest = invoke_json("pool", "backup", pool.path, backup_path)
        set_address(pool, "replacement")
        lost = run_training_round(pool)
    assert manifest["final_round_number"] == saved.round_number
    shutil.rmtree(pool.path)

    write_config(tmp_path / "new" / "pool.toml", build_local_config(3, 1, pool.config.parameters))
    command = ("pool", "restore", tmp_path / "new", backup_path, "--keep-held-out")
    with pytest.raises(HearthlineError, match="pass --last-opened-round"):
        invoke_json(*command)
    option = f"--last-opened-round={lost.header.round_number}"
    next_round = invoke_json(*command, option)["next_round_number"]
    assert next_round > lost.header.round_number
    pool = PoolDirectory(tmp_path / "new")
    with LocalPool(pool) as nodes:
        nodes.start_all()
        call_pool(pool, lambda connection: connection.coordinator.get_status())
        url = ",".join(nodes.urls)
        assert invoke_json("balances", url) == balances
        with pytest.raises(HearthlineError, match="a restore revoked the payout addresses"):
            get_settled_address(url, key, saved.round_number)
        option = "--allow-revoked-addresses"
        assert get_settled_address(url, key, saved.round_number, option) == "compromised"
        invoke_json("pool", "set", pool.path, "replays_per_validator=8")
        opening = run_training_round(pool).body.opening
        assert opening.parameters.round_reward == 12345
        settle_command = ("settle", pool.path, "--paid-through-round=0", "--last-settlement=0")
        assert invoke_json(*settle_command)["settlement"] is None  # no key has an address
        set_address(pool, "replacement")
        run_round(pool)
        assert invoke_json(*settle_command)["is_new"]
        (payment,) = invoke_json("settlement", url, "--number=1")["payments"]
        assert (payment["key"], payment["address"]) == (key, "replacement")
        with pytest.raises(HearthlineError, match="lost"):
            get_settled_address(url, key, lost.header.round_number, option)
        assert "Lost in restores" in invoke_command("status", url).stdout
        body = call_pool(
            pool, lambda connection: connection.coordinator.get_record(next_round)
        ).body
        assert body.opening.model.digest == saved.model.digest
        assert body.opening.velocity.digest == saved.velocity.digest
        verdicts = invoke_json("verify", url, "--first-round", saved.round_number + 1)
        assert verdicts[0]["round_number"] == next_round

        def has_old_pay_vested():
            vested = {row["key"]: row["vested"] for row in invoke_json("balances", url)}
            return all(vested[row["key"]] > row["vested"] for row in balances if row["pending"])

        assert any(row["pending"] for row in balances)
        while not has_old_pay_vested():
            assert run_round(pool).header.round_number < opening.round_number + 10

        async def list_batches(connection):
            numbers = [verdict["round_number"] for verdict in verdicts]
            records = [await connection.coordinator.get_record(number) for number in numbers]
            return [
                batch
                for record in records
                for batch in (*record.body.score_batches, record.body.step_batch)
                if batch
            ]

        assert min(call_pool(pool, list_batches)) > lost.body.step_batch


def test_restore_of_an_old_backup_does_not_use_up_the_held_out_data(tmp_path):
    parameters = build_test_parameters(commit_window_ms=2000, reveal_window_ms=100)
    pool = create_tiny_pool(tmp_path / "old", parameters=parameters, validator_count=1)
    backup_path = tmp_path / "backup"
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        call_pool(pool, lambda connection: connection.coordinator.get_header(1, wait=True))
        manifest = invoke_json("pool", "backup", pool.path, backup_path)
        last_round = run_round(pool).header.round_number
        round_count = invoke_json("pool", "forecast", pool.path)["remaining_round_count"]
        nodes.kill_node("coordinator-0")
        result = invoke_json("pool", "restore", tmp_path / "new", backup_path)
        assert result["future_skip_count"] == 0
        assert 0 < result["next_round_number"] - last_round <= 2
        assert result["remaining_round_count"] >= round_count - 1 and result["is_complete"]

    command = ("pool", "restore", tmp_path / "without-storage", backup_path, "--keep-held-out")
    result = invoke_json(*command, f"--last-opened-round={last_round}")
    assert result["next_round_number"] == last_round + 1
    # Lost rounds can have used added data at once, but only they count, not the backup's age.
    round_batch_count = pool.config.parameters.scoring.gradient_batch_count + 1
    lost_count = last_round - manifest["opened_round_number"]
    assert result["future_skip_count"] == lost_count * round_batch_count


def test_restore_refuses_to_lose_data_or_repeat_a_round(tmp_path):
    parameters = build_test_parameters(commit_window_ms=2000, reveal_window_ms=100)
    pool = create_tiny_pool(tmp_path / "pool", parameters=parameters, validator_count=1)
    backup_path, node_directory = tmp_path / "backup", pool.get_node_directory("coordinator-0")
    command = ("pool", "restore", pool.path, backup_path, "--keep-payout-addresses")
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        call_pool(pool, lambda connection: connection.coordinator.get_header(1, wait=True))
        account = set_address(pool, "kept")
        invoke_json("pool", "backup", pool.path, backup_path)  # while a round is open
        with pytest.raises(HearthlineError, match="is running"):
            invoke_json("pool", "restore", tmp_path / "other", backup_path)
        last_round = run_round(pool).header.round_number
    with pytest.raises(HearthlineError, match="may be newer than the backup"):
        invoke_json(*command)
    with pytest.raises(HearthlineError, match="not a pool directory"):
        PoolDirectory(backup_path)

    for _ in range(2):
        shutil.rmtree(node_directory)
        assert invoke_json(*command)["next_round_number"] > last_round
        with LocalPool(pool) as nodes:
            nodes.start_servers()
            last_round = run_round(pool).header.round_number
            verdicts = invoke_json("verify", nodes.urls[0], "--first-round=1", "--records-only")
            assert verdicts[-1]["round_number"] == last_round
            statement = invoke_json("rewards", nodes.urls[0], "--key", account["key"])
            assert statement["account"]["payout_address"] == account["payout_address"]

    (backup_path / "coordinator.db").write_bytes(b"")
    with pytest.raises(HearthlineError, match=r"coordinator\.db is missing or modified"):
        invoke_json(*command)
