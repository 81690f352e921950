"""The record checks against an operator who modifies a record and signs it again."""

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.operations.record_checks import StoredRecord, find_stored_problems
from hearthline.operations.transfer_checks import PendingAmounts
from hearthline.protocol.records import RoundRecord
from tests.support.operations import sign_record
from tests.support.simulation import create_pool

OTHER_DIGEST = "0" * 64


@pytest.fixture(scope="module")
def history():
    """A pool and its two rounds. The second has passed and failed audits of the first."""
    pool, records = create_pool(9, replays_per_validator=8), []
    workers = world.build_keys("worker", 18)
    for _ in range(2):
        pool.start_round(workers, dict.fromkeys(workers[::6], "copy"), unrevealed=workers[-1:])
        records.append(pool.run_until_final())
    return pool, *records


def modify_record(pool, record, path, value):
    """Set the field at `path`, and renew the body's digest and the header's signature."""
    fields = msgspec.json.decode(msgspec.json.encode(record))
    parent = fields | fields["body"]
    parent |= {transfer["reason"]: transfer for transfer in fields["body"]["transfers"]}
    *names, last_name = (int(name) if name.isdecimal() else name for name in path.split("."))
    for name in names:
        parent = parent[name]
    parent[last_name] = value(parent[last_name]) if callable(value) else value
    return sign_record(msgspec.convert(fields, RoundRecord), pool.secret, pool.machine.pool_id)


def list_problems(pool, first, last):
    pending = PendingAmounts()
    stored = [StoredRecord(msgspec.json.encode(record)) for record in (first, last)]
    return [
        *find_stored_problems(pool.genesis_json, stored[0], None),
        *find_stored_problems(pool.genesis_json, stored[1], stored[0]),
        *pending.add_round(first),
        *pending.add_round(last),
    ]


def increment_value(value):
    return value + 1


def test_honest_history_verifies_and_gives_the_pending_amount(history):
    pool, *records = history
    assert list_problems(*history) == []
    pending = PendingAmounts()
    for record in records:
        pending.add_round(record)
    assert pending.amounts.total() == pool.machine.get_status().pending_amount > 0


def test_header_needs_the_signature_of_the_pool(history):
    pool, first, last = history
    problems = list_problems(pool, first, replace(last, signature=first.signature))
    assert problems == ["the pool key did not sign the header"]


@pytest.mark.parametrize(
    ("path", "value", "problem"),
    [
        ("header.previous_digest", OTHER_DIGEST, "previous_digest is"),
        ("header.worker_reward", 1, "worker_reward is 1"),
        ("header.vested_amount", 1, "vested_amount is 1"),
        ("header.step", 1, "step is 1"),
        ("header.extension_ms", 10**9, "extension_ms is"),
        ("header.deadlines.reveal_deadline_ms", increment_value, "the deadline is"),
        ("header.abandon_reason", "test", "although the round was abandoned"),
        ("header.step_losses", lambda losses: losses[1:], "the list of steps"),
        ("header.velocity", None, "must name a velocity"),
        ("opening.model.digest", OTHER_DIGEST, "the opening's model"),
        ("opening.velocity", None, "the opening's velocity is"),
        ("opening.reference.gain", 1, "the opening's reference"),
        ("opening.schedule.trained_round_count", 9, "the opening's schedule"),
        ("opening.procedure.mode", "open", "training procedure"),
        ("opening.validators", lambda keys: keys[:3], "but quorum_size is 4"),
        ("opening.capacity", 0, "its capacity is 0"),
        ("opening.reward_budget", increment_value, "more than round_reward"),
        ("opening.data.0.held_out_root", OTHER_DIGEST[:-1] + "1", "earlier data segment"),
        ("body.seed", OTHER_DIGEST, "seed_digest"),
        ("body.step_batch", None, "held-out batches"),
        ("challenge.rules.max_credit", increment_value, "scoring rules"),
        ("body.updates", lambda updates: updates * 2, "more than one commitment"),
        ("updates.1.commit.body.sequence_count", 9, "signature is invalid"),
        ("updates.1.reveal.digest", OTHER_DIGEST, "does not match the commitment"),
        ("updates.1.reveal.declarations_digest", OTHER_DIGEST, "declarations_digest is"),
        ("updates.1.reveal", None, "exactly if it has a reveal"),
        ("updates.1.arrival_ms", 10**9, "but the deadline was"),
        ("updates.1.credit", 1, "credit is 1"),
        ("updates.1.weight", increment_value, "weight is"),
        ("updates.1.reward", 1, "reward is 1"),
        ("validators.0.reward", increment_value, "reward is"),
        ("validators.0.slashed", 1, "without a slashable error"),
        ("audit_passed.key", OTHER_DIGEST, "has no audit_passed"),
        ("audit_passed.reason", "audit_waived", "last_waived_round"),
        ("audit_passed.vested", 10**12, "is pending"),
        ("audit_passed.forfeited", 1, "forfeits 1"),
        ("audit_failed.forfeited", 1, "is pending"),
        ("audit_passed.refunded", 1, "is malformed"),
        ("header.refunded_amount", 1, "refunded_amount is 1"),
        ("updates.0.standing", "late", "is late, expected"),
        ("audits.0.tolerance", 0.004, "has audit_tolerance 0.004"),
        ("body.transfers", [], "forfeits nothing"),
        ("body.transfers", lambda transfers: transfers * 2, "of its own"),
    ],
)
def test_inconsistent_record_fails(history, path, value, problem):
    pool, first, last = history
    problems = list_problems(pool, first, modify_record(pool, last, path, value))
    assert any(problem in text for text in problems), problems


@pytest.mark.parametrize(
    ("path", "value"),
    [
        ("updates.1.measurement.0", lambda norm: norm - 1),
        ("header.step_losses.0.1", lambda loss: loss + 10**7),
        ("header.evaluation_loss", lambda loss: loss - 10**7),
        ("evidence.leaves", []),
        ("evidence.audits", []),
    ],
)
def test_consistent_record_fails_without_the_signatures_of_its_committees(history, path, value):
    pool, first, last = history
    assert list_problems(pool, first, modify_record(pool, last, path, value))
