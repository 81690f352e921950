"""The frozen verifier and the views, on records of versions 2 to 4."""

import asyncio
import json
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from devtools.recorded_logs import read_fixture
from devtools.simulation import world
from hearthline.compat import views
from hearthline.compat.v4.record_checks import list_equality_claims
from hearthline.compat.v4.records import decode_record
from hearthline.operations.recomputation import check_duplicates
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import derive_signing_key, hash_tagged, sign_message
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import compute_pool_id, decode_genesis
from hearthline.protocol.messages import HeaderStatement
from tests.protocol.test_evidence import change_value
from tests.support.fixtures import FIXTURE_DIRECTORY
from tests.support.stored_histories import (
    HISTORIES,
    list_history_problems,
    read_history,
)


class LogDigests(msgspec.Struct):
    digests: list[tuple[str, str]]


def increment(value):
    return value + 1


def forge_record(history, index, path, change):
    """Return the problems of the records up to `index`, whose change the pool key has signed."""
    record = change_value(decode_record(history.records[index]), path, change)
    header = replace(record.header, body_digest=hash_tagged("round-body", record.body))
    statement = HeaderStatement(header.round_number, hash_tagged("round-header", header))
    pool_id = compute_pool_id(history.genesis_json)
    signature = sign_message(derive_signing_key(history.secret), pool_id, statement).signature
    forged = msgspec.json.encode(replace(record, header=header, signature=signature))
    return " ".join(list_history_problems(history.genesis_json, [*history.records[:index], forged]))


def find_item(history, path, predicate):
    """Return the indexes of the first record and of its item in `body.path` that match."""
    return next(
        (record_index, index)
        for record_index, data in enumerate(history.records)
        for index, item in enumerate(getattr(decode_record(data).body, path))
        if predicate(item)
    )


@pytest.mark.parametrize(("version", "name"), HISTORIES)
def test_every_stored_round_verifies(version, name):
    history = read_history(version, name)
    assert list_history_problems(history.genesis_json, history.records, history.jobs) == []
    pool_id = compute_pool_id(history.genesis_json)
    assert json.loads(history.records[0])["header"]["previous_digest"] == pool_id
    assert decode_genesis(history.genesis_json).model.value_count


@pytest.mark.parametrize(
    "path",
    sorted(FIXTURE_DIRECTORY.glob("logs-[234]/*")),
    ids=lambda path: f"{path.parent.name}/{path.name}",
)
def test_stored_rounds_are_those_of_the_recorded_logs(path):
    version, name = path.parent.name[-1], path.name.partition(".")[0]
    digests = read_fixture(f"logs-{version}/{name}", LogDigests).digests
    headers = (decode_record(data).header for data in read_history(version, name).records)
    assert [hash_tagged("round-header", item) for item in headers] == [item[0] for item in digests]


@pytest.mark.parametrize("version", [2, 3, 4])
def test_stored_rounds_cover_the_rare_paths(version):
    histories = (read_history(*item) for item in HISTORIES if item[0] == version)
    records = [decode_record(data) for history in histories for data in history.records]
    fields = ["jury_count", "extension_ms", "abandon_reason", "vested_amount", "forfeited_amount"]
    for field in fields + ["refunded_amount"] * (version > 2):
        assert any(getattr(record.header, field) for record in records), field
    assert any(result.slashed for record in records for result in record.body.validators)
    assert any(update.has_false_row for record in records for update in record.body.updates)


@pytest.mark.parametrize("version", [2, 3, 4])
@pytest.mark.parametrize(
    ("path", "change", "problem"),
    [
        ("header.step", increment, "step is"),
        ("header.evaluation_loss", increment, "signed evaluation loss"),
        ("header.worker_reward", increment, "worker_reward is"),
        ("header.deadlines.reveal_deadline_ms", increment, "the deadline is"),
        ("header.protocol_version", lambda version: version + 1 - 3 * (version == 4), "version"),
        ("body.seed", lambda _: "0" * 64, "the seed does not match"),
        ("body.opening.capacity", increment, "capacity is"),
        ("body.opening.reference.gain", increment, "the opening's reference"),
        ("body.challenge.rules.max_credit", increment, "the scoring rules"),
        ("body.updates.2.weight", increment, "update 2: weight is"),
        ("body.updates.2.reward", increment, "update 2: reward is"),
        ("body.updates.2.measurement", lambda row: row._replace(gain=1), "signed measurement"),
        ("body.updates.2.commit.signature", lambda _: "0" * 128, "signature is invalid"),
        ("body.validators.0.pay_units", increment, "pay units"),
        ("body.evidence.leaves.0.answers.reports", lambda reports: reports[:3], "3 validators"),
        ("body.evidence.audits", lambda _: (), "the audit of"),
        ("body.transfers", lambda _: [], "nothing vests"),
    ],
)
def test_forged_record_is_rejected(version, path, change, problem):
    history = read_history(version, "collusion")
    assert problem in forge_record(history, 1, path, change)


@pytest.mark.parametrize("version", [2, 3, 4])
def test_signing_an_unchanged_record_again_adds_no_problem(version):
    assert forge_record(read_history(version, "collusion"), 1, "header", lambda item: item) == ""


def test_record_needs_the_signature_of_the_pool():
    history = read_history(4, "duplicates")
    forged = replace(decode_record(history.records[0]), signature="0" * 128)
    problems = list_history_problems(history.genesis_json, [msgspec.json.encode(forged)])
    assert problems == ["the pool key did not sign the header"]


@pytest.mark.parametrize(
    ("version", "field", "problem"),
    [
        (3, "vested", "can vest"),
        (4, "vested", "can vest"),
        (3, "forfeited", "is pending"),
        (4, "refunded", "from its share of the forfeits"),
    ],
)
def test_forged_transfer_is_rejected(version, field, problem):
    history = read_history(version, "ledger")
    record_index, index = find_item(history, "transfers", lambda item: getattr(item, field))
    path = f"body.transfers.{index}.{field}"
    assert problem in forge_record(history, record_index, path, increment)


def test_penalty_needs_a_wrong_answer():
    history = read_history(4, "duplicates")
    path = "body.validators.0.suspension_reason"
    assert "without a wrong answer" in forge_record(history, 0, path, lambda _: "forged")


@pytest.mark.parametrize("version", [3, 4])
def test_duplicates_cannot_be_omitted(version):
    history = read_history(version, "duplicates")
    path = "body.evidence.duplicates"
    assert "weight is 0" in forge_record(history, 0, path, lambda _: msgspec.UNSET)
    pairs, distinct_indexes = list_equality_claims(decode_record(history.records[0]).body)
    assert pairs and bool(distinct_indexes) == (version == 4)  # only it has scoring revision 2


@pytest.mark.parametrize("version", [3, 4])
def test_malformed_duplicates_are_rejected(version):
    history = read_history(version, "duplicates")
    body = decode_record(history.records[0]).body
    (index, _), *pairs = body.evidence.duplicates
    for pair in ((index, index), (index, len(body.updates))):
        forged = (pair, *pairs)
        assert forge_record(history, 0, "body.evidence.duplicates", lambda _, item=forged: item)


def test_duplicate_cannot_take_the_weight_of_its_original():
    history = read_history(4, "duplicates")
    index, holder = decode_record(history.records[0]).body.evidence.duplicates[0]
    problems = forge_record(history, 0, "body.evidence.duplicates", lambda _: ((holder, index),))
    assert "neither more weight nor an earlier commit" in problems


def test_verification_compares_the_values_of_updates():
    data = read_history(4, "duplicates").records[0]
    body, (pairs, _) = (
        views.decode_record(data).body,
        list_equality_claims(decode_record(data).body),
    )
    digests = [update.reveal.digest for update in body.updates]
    values = {digest: np.ones(world.SPEC.value_count, np.int16) for digest in digests}

    async def fetch_final_update(reveal):
        row_gains = np.arange(8 + digests.index(reveal.digest), dtype=np.int32)
        return encode_update(world.SPEC, values[reveal.digest], row_gains)

    storage = SimpleNamespace(fetch_final_update=fetch_final_update)
    asyncio.run(check_duplicates(storage, world.SPEC, body, pairs, []))
    repeated = replace(body, updates=[body.updates[0]] * 2)
    with pytest.raises(HearthlineError, match="have equal values"):
        asyncio.run(check_duplicates(storage, world.SPEC, repeated, [], [0, 1]))
    values[digests[pairs[0][0]]][-1] = 2
    with pytest.raises(HearthlineError, match="is not a duplicate"):
        asyncio.run(check_duplicates(storage, world.SPEC, body, pairs, []))


@pytest.mark.parametrize("version", [3, 4])
def test_baseline_cannot_include_another_update(version):
    history, path = read_history(version, "collusion"), "body.evidence.baseline_indexes"
    problems = forge_record(history, 1, path, lambda items: tuple(sorted({*(items or ())} ^ {2})))
    assert "baseline_indexes" in problems


@pytest.mark.parametrize(
    ("version", "name"), [item for item in HISTORIES if item[0] < 5 and item[1] != "large"]
)
def test_views_keep_every_outcome(version, name):
    for data in read_history(version, name).records:
        stored, record = json.loads(data), views.decode_record(data)
        body = stored["body"]
        assert views.decode_header(json.dumps(stored["header"])) == record.header
        assert views.decode_opening(json.dumps(body["opening"])) == record.body.opening
        assert views.decode_challenge(json.dumps(body["challenge"])) == record.body.challenge
        assert record.header.protocol_version == version
        assert record.header.model.digest == stored["header"]["model"]["digest"]
        for item, update in zip(body["updates"], record.body.updates, strict=True):
            assert views.decode_update_result(json.dumps(item)) == update
            assert (update.weight, update.reward) == (item["weight"], item["reward"])
            assert update.standing == "unrecorded"
        assert record.header.paid_count is None
        assert record.body.opening.newcomer_capacity == body["opening"]["capacity"]
        for item, result in zip(body["validators"], record.body.validators, strict=True):
            assert views.decode_validator_result(json.dumps(item)) == result
            assert (result.reward, result.slashed) == (item["reward"], item["slashed"])
        for item, transfer in zip(body["transfers"], record.body.transfers, strict=True):
            assert (transfer.vested, transfer.refunded) == (item["vested"], item.get("refunded", 0))
