"""Audits, waivers and answers that an operator reuses or invents, each with a matching record."""

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, Work
from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.protocol import entries
from hearthline.protocol.committees.audit_draws import list_auditor_order
from hearthline.protocol.committees.audits import AUDIT_VALUE_COUNT
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.entries import SumEntry
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.messages import Report, encode_rows
from hearthline.protocol.committees.records import AuditDraw, AuditEvidence
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.shards import Shard, derive_shard_seed
from tests.operations.test_forged_records import adapt_record, forge_record
from tests.protocol.test_evidence import change_value
from tests.protocol.test_pay import create_study
from tests.support.committees import finish_round, hold_replays, run_until
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 30)
ZERO_VALUES = encode_rows([[0] * AUDIT_VALUE_COUNT])


def append_items(path, *items):
    return path, lambda values: type(values)([*values, *items])


def run_reuse_history(first_work):
    """Audit one key's first update, and leave its later award pending in a shared account."""
    study = create_study(13, replays_per_validator=1)
    study.run_round(dict.fromkeys(WORKERS, first_work))
    audit_record = study.run_round({})
    audit = audit_record.body.audits[0]
    study.run_round(dict.fromkeys(WORKERS, HONEST_WORK))
    study.pool.offline = set(study.pool.validator_keys)
    record = study.run_round({})
    assert forge_record(study, record) == ""
    return study, audit, audit_record.body.evidence.audits[0]


@pytest.mark.parametrize("work", [HONEST_WORK, FALSE_WORK], ids=["passed", "failed"])
def test_audit_cannot_settle_later_pay(work):
    study, audit, replays = run_reuse_history(work)
    key = audit.target.shard.worker
    amount = study.pool.machine.pool.vesting.sum_amounts_by_key()[key]
    transfer = Transfer(key, amount, 0, TransferReason.AUDIT_PASSED, 1)
    if not audit.is_passed:
        transfer = Transfer(key, 0, amount, TransferReason.AUDIT_FAILED, 1)
    problems = forge_record(
        study,
        study.records[-1],
        append_items("body.audits", audit),
        append_items("body.evidence.audits", replays),
        append_items("body.transfers", transfer),
    )
    assert f"no pay of {key} awaited an audit of round 1" in problems


def test_delayed_audit_cannot_vest_awards_from_after_its_draw():
    study = create_study(13, replays_per_validator=2)
    study.run_round(dict.fromkeys(WORKERS, HONEST_WORK))
    hold_replays(study.pool)
    study.run_round(dict.fromkeys(world.build_keys("worker", 40), HONEST_WORK))
    study.pool.is_entry_lost = lambda entry: False
    study.run_remaining_audits()
    record, key = next(
        (record, audit.shard.worker)
        for record in study.records[2:]
        for audit in record.body.evidence.audits
        if audit.draw.round_number == 2
    )
    index = [transfer.key for transfer in record.body.transfers].index(key)
    amount = sum(x.reward for r in study.records for x in r.body.updates if x.commit.key == key)
    change = (f"body.transfers.{index}.vested", lambda _: amount - amount // 2)
    assert amount - amount // 2 != record.body.transfers[index].vested
    assert "can vest" in forge_record(study, record, change)


def test_waiver_needs_a_pending_update_of_its_round():
    study = create_study(13, replays_per_validator=1)
    study.run_round({})
    parameters = replace(study.pool.machine.parameters, last_waived_round=1)
    study.pool.propose_entry(entries.SetParameters(parameters))
    study.run_round(dict.fromkeys(WORKERS, HONEST_WORK))
    record = study.run_round({})
    assert forge_record(study, record) == ""
    key = next(iter(study.pool.machine.pool.vesting.accounts))
    waiver = Transfer(key, 1, 0, TransferReason.AUDIT_WAIVED, 1)
    assert "awaited the waiver" in forge_record(
        study, record, append_items("body.transfers", waiver)
    )


@pytest.fixture(scope="module")
def covered_study():
    """One round of 40 validators with a revealed update, and an unrevealed one without replays."""
    study = create_study(40)
    study.pool.start_round(WORKERS[:2], unrevealed=WORKERS[1:2])
    record = finish_round(study.pool)
    audits = tuple(x for x in record.body.evidence.audits if x.shard.worker == WORKERS[0])
    study.records.append(change_value(record, "body.evidence.audits", lambda _: audits))
    assert forge_record(study, study.records[0]) == ""
    return study


@pytest.mark.parametrize(
    ("worker", "sequence_count", "expected"),
    [(WORKERS[2], 64, "no shard"), (WORKERS[1], 10**9, "no shard"), (WORKERS[1], 64, "lead by")],
    ids=["uncommitted", "longer", "lone"],
)
def test_invented_replay_is_refused(covered_study, worker, sequence_count, expected):
    body = (record := covered_study.records[0]).body
    shard = Shard(worker, derive_shard_seed(body.seed, worker), sequence_count)
    report = Report(1, 10**6, compute_audit_input_digest(1, shard), ZERO_VALUES, 0)
    signed = world.sign_body(covered_study.pool.machine.pool_id, body.opening.validators[0], report)
    replays = AuditEvidence(1, shard, (signed,), AuditDraw(1, 0))
    change = append_items("body.evidence.audits", replays)
    assert expected in forge_record(covered_study, record, change)


def test_dissenting_replay_does_not_count_toward_the_margin(covered_study):
    def sign_zeros(report):
        body = replace(report.body, values=ZERO_VALUES)
        return world.sign_body(covered_study.pool.machine.pool_id, report.key, body)

    change = ("body.evidence.audits.0.reports.0", sign_zeros)
    assert "do not match" in forge_record(covered_study, covered_study.records[0], change)


def test_unrequested_sums_change_no_pay(covered_study):
    pool, record = covered_study.pool, covered_study.records[0]
    claim = record.body.evidence.sums[0]
    claims = (
        world.sign_body(pool.machine.pool_id, claim.key, replace(claim.body, task_id=10**6 + index))
        for index in range(100)
    )
    forged = change_value(record, *append_items("body.evidence.sums", *claims))
    assert adapt_record(pool, forged).body.validators == adapt_record(pool, record).body.validators


def test_gradient_of_the_last_validator_in_its_order_is_refused(covered_study):
    body = (record := covered_study.records[0]).body
    draws = Draws(body.seed, body.opening.parameters, 40, len(body.updates))
    *_, index = draws.iterate_gradient_voters(0, len(body.score_batches))
    key, pool_id = body.opening.validators[index], covered_study.pool.machine.pool_id
    claim = world.sign_body(pool_id, key, body.evidence.gradients[0][0].body)
    change = append_items("body.evidence.gradients.0", claim)
    assert "too few of the drawn" in forge_record(covered_study, record, change)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="verify-pays-copied-answers")
def test_copied_replay_of_an_undrawn_validator_is_refused(covered_study):
    body = (record := covered_study.records[0]).body
    audit = body.evidence.audits[0]
    order = list_auditor_order(body.seed, body.opening.validators, audit.draw.offset)
    pool_id, key = covered_study.pool.machine.pool_id, order[len(audit.reports)]
    report = world.sign_body(pool_id, key, audit.reports[0].body)
    assert forge_record(
        covered_study, record, append_items("body.evidence.audits.0.reports", report)
    )


def test_abandoned_round_publishes_no_replay_of_an_audit_that_continues():
    pool = create_pool(13, replays_per_validator=1)
    pool.start_round(WORKERS)
    pool.run_until_final()
    pool.is_entry_lost = lambda entry: isinstance(entry, SumEntry)
    pool.start_round(WORKERS)
    run_until(pool, lambda: pool.machine.get_status().is_overdue, 3_600_000)
    assert pool.machine.committees.list_passed_targets()
    pool.propose_entry(entries.AbandonRound(2, "test"))
    assert pool.run_until_final().body.evidence.audits == ()


def test_restore_does_not_excuse_a_lower_release_of_a_later_claim():
    study = create_study(13, replays_per_validator=2)
    first = study.run_round({})
    study.pool.propose_entry(entries.SkipRounds(3))
    second = study.run_round(dict.fromkeys(WORKERS, Work(gain_ratio=-1)))
    record = study.run_round({})
    assert list_problems(study.pool.genesis_json, [first, second, record]) == []
    assert record.body.transfers[0].released > 1
    change = ("body.transfers.0", lambda item: replace(item, vested=1, released=1))
    forged = adapt_record(study.pool, change_value(record, *change))
    assert "releases 1" in " ".join(list_problems(study.pool.genesis_json, [first, second, forged]))
