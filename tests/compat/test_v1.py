"""The frozen verifier and the state conversion, on a history that release 0.1.0 stored."""

import ast
import inspect
import json
import sqlite3
from contextlib import closing

import msgspec
import pytest

from hearthline.compat import views
from hearthline.compat.replay import load_initial_state, load_state
from hearthline.compat.v1 import checks, rules
from hearthline.operations.record_checks import StoredRecord, find_stored_problems
from hearthline.pool.config import read_config
from hearthline.pool.config_editing import upgrade_config
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from tests.support.fixtures import extract_fixture

REJECTION_RULE_COUNT = 9


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    return extract_fixture("history-0.1.0", tmp_path_factory.mktemp("history"))


def list_problems(history, old=b"", new=b""):
    genesis_json = (history / "pool" / "genesis.json").read_bytes()
    lines = (history / "records.jsonl").read_bytes().replace(old, new, 1).splitlines()
    records = list(map(StoredRecord, lines))
    return [
        problem
        for record, previous in zip(records, [None, *records], strict=False)
        for problem in find_stored_problems(genesis_json, record, previous)
    ]


def replay_database(path):
    """Return the state, ledger effects and replay of the log tail in the database at `path`."""
    with closing(sqlite3.connect(path / "coordinator.db")) as database:
        (checkpoint,) = database.execute("SELECT checkpoint FROM pool").fetchone()
        rows = database.execute("SELECT data FROM records ORDER BY log_index").fetchall()
    (_, replay), effects = load_state(msgspec.msgpack.decode(checkpoint)["machine_state"]), []
    for batch in (json.loads(data) for (data,) in rows):
        entries = [entry for proposal in batch["proposals"] for entry in proposal["entries"]]
        entries = [msgspec.Raw(json.dumps(entry)) for entry in entries]
        effects += replay.apply_batch(1, batch["time_ms"], entries)
    return replay.pool, effects, replay


def test_every_stored_round_verifies(history):
    assert list_problems(history) == []


@pytest.mark.parametrize("rule_index", range(REJECTION_RULE_COUNT))
def test_verification_fails_without_any_one_rejection_rule(history, monkeypatch, rule_index):
    tree = ast.parse(inspect.getsource(rules.compute_credit))
    statements = tree.body[0].body
    rejections = [statement for statement in statements if isinstance(statement, ast.If)]
    assert len(rejections) == REJECTION_RULE_COUNT
    statements.remove(rejections[rule_index])
    namespace = dict(vars(rules))
    exec(ast.unparse(tree), namespace)
    monkeypatch.setattr(checks, "compute_credit", namespace["compute_credit"])
    assert any("zero_reason is" in problem for problem in list_problems(history))


@pytest.mark.parametrize(
    ("old", "new", "problem"),
    [
        (b'"reveals_per_second"', b'"added":1,"reveals_per_second"', "body_digest is"),
        (b'"timeline_ms":{', b'"timeline_ms":{"added":1,', "previous_digest is"),
        (b'"shard_nonce":0', b'"shard_nonce":1', "signature is invalid"),
        (b'"weight":0,"reward":0', b'"weight":0,"reward":1', "reward is 1"),
        (b'"conviction":null,"slashed":0', b'"conviction":null,"slashed":1', "is slashed"),
    ],
)
def test_modified_bytes_fail_verification(history, old, new, problem):
    assert any(problem in text for text in list_problems(history, old, new))


def test_views_keep_every_outcome(history):
    lines = (history / "records.jsonl").read_bytes().splitlines()
    records = list(map(views.decode_record, lines))
    reasons = {update.zero_reason for record in records for update in record.body.updates}
    assert reasons == {None, *ZeroReason} - {ZeroReason.DUPLICATE}  # which only version 6 has
    assert [record.header.round_number for record in records] == [1, 2, 3, 4, 5, 7, 8]
    assert records[1].body.juries and records[2].header.extensions
    assert sum(result.slashed for result in records[1].body.validators) == 500_000_000
    for stored, record in zip(map(json.loads, lines), records, strict=True):
        body = stored["body"]
        assert views.decode_header(json.dumps(stored["header"])) == record.header
        assert views.decode_opening(json.dumps(body["opening"])) == record.body.opening
        for item, update in zip(body["updates"], record.body.updates, strict=True):
            assert views.decode_update_result(json.dumps(item)) == update
            assert (update.weight, update.reward) == (item["weight"], item["reward"])


def test_checkpoint_and_log_tail_give_the_state_that_version_1_reported(history):
    state, effects, replay = replay_database(history / "pool" / "nodes" / "coordinator-0")
    expected = json.loads((history / "pool.json").read_text())
    assert msgspec.to_builtins(state.stakes) == expected["stakes"]
    assert state.model.digest == expected["status"]["model"]["digest"]
    assert state.status_version > expected["status"]["version"]
    assert (state.parameters.slash_percent, state.parameters.round_reward) == (40, 777_000_000)
    addresses = [entry.message.body.address for entry, _ in effects]
    assert addresses == ["address-in-tail"]
    assert not replay.has_opened_round


def test_log_tail_of_an_open_round_is_detected(history):
    state, _, replay = replay_database(history / "mid-round-backup")
    assert replay.has_opened_round
    assert state.stakes["2" * 64].amount == 6


def test_pool_that_never_started_awaits_the_upgrade(history):
    state, _ = load_initial_state((history / "pool" / "genesis.json").read_bytes())
    assert state.previous_digest == json.loads((history / "pool.json").read_text())["pool_id"]
    assert "pool upgrade" in state.get_opening_blocker()


def test_config_keeps_its_meaning_and_a_copy(history, tmp_path):
    path, text = tmp_path / "pool.toml", (history / "pool" / "pool.toml").read_text()
    path.write_text(text)
    config = read_config(path)
    assert (config.parameters.scoring, config.parameters.slash_percent) == (ScoringConfig(), 40)
    for _ in range(2):
        assert upgrade_config(path, config.parameters) == {"max_ticket_bits": 0, "min_z": 6}
    assert read_config(path) == config and "min_z" not in path.read_text()
    assert (tmp_path / "pool.0.1.0.toml").read_text() == text
