"""Pools and backups that earlier releases stored are upgraded, verify and continue."""

import asyncio
import json
import shutil
import sqlite3
from contextlib import closing

import aiohttp
import msgspec
import pytest
from msgspec.structs import asdict, replace

from hearthline.local.pool import LocalPool
from hearthline.pool.config import read_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.settlement_files import get_settlement_path
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.settlements import build_settlement, summarize_settlement
from hearthline.worker.connection import check_statement
from tests.support.fixtures import extract_fixture
from tests.support.jobs import create_other_model, write_chats
from tests.support.live_pool import run_command
from tests.support.liveness import wait_until
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    run_training_round,
    wait_for_storage,
)


def start_servers(nodes):
    nodes.start_servers()
    call_pool(nodes.pool, lambda connection: connection.coordinator.get_status())
    changes = invoke_json("pool", "apply", nodes.pool.path)
    assert {change["name"] for change in changes} <= {"storage.storage-0"}  # its new port
    wait_for_storage(nodes.pool)


def upgrade_and_train(nodes):
    """Upgrade the running pool, train a round, and return the verification of all rounds."""
    pool = nodes.pool
    with pytest.raises(HearthlineError, match="pool upgrade"):
        invoke_json("pool", "resume", pool.path)
    assert invoke_json("pool", "upgrade", pool.path, "--set=shard_sequence_count=32")["changes"]
    assert invoke_json("pool", "upgrade", pool.path)["changes"] == []
    assert invoke_json("pool", "apply", pool.path) == []
    for name in pool.list_node_names("validator")[:4]:
        nodes.start_validator(name)
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
    procedure = run_training_round(pool).body.opening.procedure
    assert (procedure.mode, procedure.shard_sequence_count) == ("replayed", 32)
    return invoke_json("verify", nodes.urls[0], "--first-round=1")


def check_accounts(pool, expected_path):
    expected = json.loads(expected_path.read_text())
    url = pool.config.coordinator_urls[0]
    status = invoke_json("status", url)
    assert status["pool_id"] == expected["pool_id"]
    assert status["status"]["model"] == expected["status"]["model"]
    assert invoke_json("pool", "validators", pool.path) == expected["stakes"]

    async def fetch_accounts(connection):
        paths = [f"/v1/accounts/{account['key']}" for account in expected["accounts"]]
        return [await connection.coordinator.send_request(path, dict) for path in paths]

    for account, stored in zip(call_pool(pool, fetch_accounts), expected["accounts"], strict=True):
        assert account["balance"] == account["vested"] == stored["balance"]
        assert account["payout_address"] == stored["payout_address"]


def check_settlements(history, url):
    for path in history.glob("settlement-*"):
        _, first_round, last_round = path.stem.split("-")
        options = ["--first-round", first_round, "--last-round", last_round]
        options += ["--allow-revoked-addresses", *["--json"] * (path.suffix == ".json")]
        assert invoke_command("settlement", url, *options).stdout_bytes == path.read_bytes()


def test_upgraded_history_keeps_its_accounts_settlements_and_rounds(tmp_path):
    pool = PoolDirectory(extract_fixture("history-0.1.0", tmp_path) / "pool")
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        check_accounts(pool, tmp_path / "pool.json")
        results = upgrade_and_train(nodes)
        assert [result["protocol_version"] for result in results[:8]] == [1] * 7 + [6]
        assert all(result["is_model_checked"] for result in results)
        check_settlements(tmp_path, nodes.urls[0])
        assert read_config(pool.config_path).parameters.full_reward_worker_count == 21
        status = invoke_json("status", nodes.urls[0])["status"]
        assert status["lost_rounds"] == [[6, 6]]
        balances = invoke_json("balances", nodes.urls[0])
        assert status["spent_amount"] == sum(row["balance"] for row in balances)


async def check_version_1_clients(url):
    """Nodes of 0.1.0 get a refusal that they can decode, and readers of the ledger continue."""
    async with aiohttp.ClientSession(url) as session:
        for path in ("/v1/pool", "/v1/status?after_version=0&wait_ms=1"):
            async with session.get(path) as response:
                refusal = await response.json()
            assert refusal["code"] == "malformed" and "upgrade Hearthline" in refusal["message"]
            async with session.get(path, headers={"User-Agent": "curl/8"}) as response:
                assert response.ok
        for path in ("/v1/status", "/v1/balances"):
            async with session.get(path) as response:
                assert response.ok


def test_trained_pool_with_three_validators_is_upgraded(tmp_path):
    pool = PoolDirectory(extract_fixture("pool-0.1.0", tmp_path) / "pool")
    expected = json.loads((pool.path / "paid.json").read_text())
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        assert len(upgrade_and_train(nodes)) > expected["last_round"]
        options = ["--first-round=1", f"--last-round={expected['last_round']}", "--allow-overlap"]
        assert invoke_json("settlement", nodes.urls[0], *options) == expected
        asyncio.run(check_version_1_clients(nodes.urls[0]))


def test_mid_round_backup_restores_with_its_log_tail_and_later_settlements(tmp_path):
    extract_fixture("history-0.1.0", tmp_path)
    options = ["--last-opened-round=9", "--keep-payout-addresses"]
    path, backup_path = tmp_path / "restored", tmp_path / "mid-round-backup"
    path.mkdir()
    shutil.copy(tmp_path / "pool" / "pool.toml", path)
    result = invoke_json("pool", "restore", path, backup_path, *options)
    assert (result["final_round_number"], result["next_round_number"]) == (8, 10)
    with LocalPool(pool := PoolDirectory(path)) as nodes:
        start_servers(nodes)
        invoke_json("pool", "upgrade", pool.path, "--set=shard_sequence_count=32")
        check_accounts(pool, tmp_path / "mid-round-backup.json")
        check_settlements(tmp_path, nodes.urls[0])
        assert invoke_json("status", nodes.urls[0])["status"]["lost_rounds"] == [[6, 6], [9, 9]]
        assert len(invoke_json("verify", nodes.urls[0], "--first-round=1", "--records-only")) == 7
        assert invoke_json("settle", path, "--paid-through-round=0", "--last-settlement=0")[
            "is_new"
        ]

    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    invoke_json("pool", "restore", path, backup_path, *options)
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_for_storage(pool)
        assert invoke_json("settle", path, "--last-settlement=1")["settlement"] is None


def test_pool_stopped_in_mid_round_is_left_for_its_own_release(tmp_path):
    directory = extract_fixture("history-0.1.0", tmp_path) / "mid-round-coordinator"
    shutil.copytree(directory, tmp_path / "original")
    command = ["coordinator", tmp_path / "pool", "coordinator-0", "--data-directory", directory]
    assert "round 9 was opened by release 0.1.0" in run_command(*command, exit_code=1).stderr
    for name in ("coordinator.db", "log/log.sqlite"):
        with (
            closing(sqlite3.connect(tmp_path / "original" / name)) as original,
            closing(sqlite3.connect(directory / name)) as database,
        ):
            tables = original.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
            for query in ["PRAGMA user_version", *(f"SELECT * FROM {row[0]}" for row in tables)]:
                assert database.execute(query).fetchall() == original.execute(query).fetchall()


UPGRADED_PARAMETERS = {
    "0.2.0": {"evaluation_budget", "audit_tolerance"},
    "0.3.0": set(),
    "0.3.0-revision-2": set(),
    "0.4.0": set(),
    "0.4.0-unfinished-audit": set(),
    "0.5.0": set(),
}


def upgrade_stored_pool(pool, url, release):
    status, balances = invoke_json("status", url)["status"], invoke_json("balances", url)
    with pytest.raises(HearthlineError, match="pool upgrade"):
        invoke_json("pool", "resume", pool.path)
    changes = invoke_json("pool", "upgrade", pool.path, "--set=max_rounds=999")["changes"]
    names = {change["name"].rpartition(".")[2] for change in changes}
    assert names == {"max_rounds", *UPGRADED_PARAMETERS[release]}
    assert invoke_json("pool", "apply", pool.path) == []
    upgraded_status = invoke_json("status", url)["status"]
    assert (status["protocol_version"], upgraded_status["protocol_version"]) == (int(release[2]), 6)
    assert status["pending_amount"] > 0
    for name in ("model", "spent_amount", "pending_amount", "remaining_round_count"):
        assert upgraded_status[name] == status[name]
    assert invoke_json("balances", url) == balances


async def check_stored_statement(connection, round_number):
    """A worker that restarts after the upgrade accepts the header of its last round."""
    info, coordinator, _ = connection
    statement = await coordinator.wait_for_statement(round_number, "0" * 64)
    header_json = await coordinator.get_header_json(round_number)
    check_statement(info, round_number, statement, header_json)
    forged = replace(statement, header=replace(statement.header, step=1))
    with pytest.raises(HearthlineError, match="is not signed"):
        check_statement(info, round_number, forged, header_json)


@pytest.mark.parametrize("release", UPGRADED_PARAMETERS)
def test_stored_pool_verifies_and_vests_its_pending_pay(tmp_path, release):
    pool = PoolDirectory(extract_fixture(f"pool-{release}", tmp_path) / "pool")
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        url, stored_path = nodes.urls[0], pool.path / "settlements" / "settlement-0001.json"
        exported = invoke_command("settlement", url, "--number=1", "--json").stdout_bytes
        assert exported == stored_path.read_bytes()
        upgrade_stored_pool(pool, url, release)
        last_round = invoke_json("status", url)["status"]["round_number"]
        call_pool(pool, lambda connection: check_stored_statement(connection, last_round))
        for name in pool.list_node_names("validator"):
            nodes.start_validator(name)
        for name in pool.list_node_names("reference"):
            nodes.start_worker(name)

        async def has_stored_award_vested(connection):
            numbers = range(last_round + 1, await connection.find_latest_round() + 1)
            records = [await connection.coordinator.get_record(number) for number in numbers]
            audits = [audit for record in records for audit in record.body.audits]
            assert all(audit.is_passed for audit in audits) and len(records) < 30
            return any(audit.target.round_number <= last_round for audit in audits)

        while not call_pool(pool, has_stored_award_vested):
            run_training_round(pool)
        results = invoke_json("verify", url, "--first-round=1")
        assert all(result["is_model_checked"] for result in results)


def test_archive_of_version_5_restores_its_rounds_and_settlements(tmp_path):
    pool = PoolDirectory(extract_fixture("pool-0.5.0", tmp_path) / "pool")
    database_path = pool.get_node_directory("coordinator-0") / "coordinator.db"
    with closing(sqlite3.connect(database_path)) as database:
        (round_count,) = database.execute("SELECT count(*) FROM rounds").fetchone()
    settlement = get_settlement_path(pool, 1).read_bytes()
    for path in (database_path.parent, pool.path / "settlements"):
        shutil.rmtree(path)
    result = invoke_json("pool", "restore", pool.path, "--archive-is-current")
    assert (result["is_complete"], result["final_round_number"]) == (True, round_count)
    assert get_settlement_path(pool, 1).read_bytes() == settlement
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        upgrade_stored_pool(pool, nodes.urls[0], "0.5.0")
        results = invoke_json("verify", nodes.urls[0], "--first-round=1")
        assert [item["is_model_checked"] for item in results] == [True] * round_count


def test_stored_pool_is_job_1_and_its_pay_is_audited_in_job_2(tmp_path):
    pool = PoolDirectory(extract_fixture("pool-0.4.0", tmp_path) / "pool")
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        url, data_path = nodes.urls[0], write_chats(tmp_path / "chats.jsonl", 1)
        command = (
            "pool",
            "start-job",
            pool.path,
            "--model",
            create_other_model(tmp_path / "other"),
        )
        command += ("--data", data_path, "--rank=2", "--shard-sequence-count=16")
        with pytest.raises(HearthlineError, match="pool upgrade"):
            invoke_json(*command)
        invoke_json("pool", "upgrade", pool.path)
        assert invoke_json("status", url)["job"]["number"] == 1
        assert invoke_json(*command)["job_number"] == 2
        for name in pool.list_node_names("validator"):
            nodes.start_validator(name)
        for name in pool.list_node_names("validator"):
            wait_until(lambda name=name: "self-test passed" in nodes.get_log_path(name).read_text())
        for _ in range(30):
            if audits := run_round(pool).body.audits:
                break
        assert audits and all(audit.is_passed for audit in audits)
        results = invoke_json("verify", url, "--first-round=1")
        assert (results[0]["job_number"], results[-1]["job_number"]) == (1, 2)


def test_upgrade_of_a_restored_backup_keeps_lost_payments_and_honors_update_rms(tmp_path):
    pool = PoolDirectory(extract_fixture("history-0.1.0", tmp_path) / "pool")
    payments = build_settlement(pool.pool_id, 1, 12, [("a" * 64, "address", 12345)])
    summary = summarize_settlement(payments, 1, 0, False)
    signature = sign_message(pool.signing_key, pool.pool_id, summary).signature
    fields = {"format_version": 2, "signature": signature} | msgspec.to_builtins(summary)
    write_atomically(get_settlement_path(pool, 1), msgspec.json.encode(asdict(payments) | fields))
    for path in pool.path.glob("nodes/coordinator-*"):
        shutil.rmtree(path)
    options = ("--last-opened-round=12", "--keep-held-out")
    invoke_json("pool", "restore", pool.path, tmp_path / "mid-round-backup", *options)
    with LocalPool(pool) as nodes:
        start_servers(nodes)
        options = ("--set=shard_sequence_count=32", "--set=update_rms=0.0001")
        invoke_json("pool", "upgrade", pool.path, *options)
        awarded_amount = sum(row["balance"] for row in invoke_json("balances", nodes.urls[0]))
        lost_amount = (
            invoke_json("status", nodes.urls[0])["status"]["spent_amount"] - awarded_amount
        )
        parameters = call_pool(pool, lambda connection: connection.coordinator.get_parameters())
        assert (lost_amount, parameters.training.update_rms) == (12345, 0.0001)
