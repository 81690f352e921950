"""A waiver destroys no deferred pay, and pays no failed test of a key without a passed audit."""

from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation.histories import list_problems
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.ledger import backlog
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from tests.protocol.test_deferred_pay import (
    DIVERGED_COPY,
    DIVERGED_WORK,
    KEYS,
    REFERENCE_KEY,
    SYBILS,
    check_money,
    run_rounds,
    sum_earned,
)
from tests.protocol.test_evidence import change_value
from tests.support.operations import sign_record


def lose_rounds(pool, round_numbers):
    """Let no replay of `round_numbers` succeed."""

    def is_entry_lost(entry):
        audits = pool.machine.committees and pool.machine.committees._audits._audits
        task_ids = {item.task_id for item in audits or () if item.round_number in round_numbers}
        return isinstance(entry, ReportEntry) and entry.message.body.task_id in task_ids

    pool.is_entry_lost = is_entry_lost


def waive_round(study, round_number, is_lost=True):
    """Waive `round_number`, and run all audits. If it `is_lost`, no replay of it succeeds."""
    pool = study.pool
    if is_lost:
        lose_rounds(pool, {round_number})
    parameters = replace(pool.machine.pool.parameters, last_waived_round=round_number)
    pool.propose_entry(entries.SetParameters(parameters))
    study.run_remaining_audits()
    check_money(study)


@pytest.mark.parametrize("backlog_round_count", [0, 100], ids=["shared", "separate"])
def test_claims_of_the_waived_and_of_later_rounds_vest(monkeypatch, backlog_round_count):
    monkeypatch.setattr(backlog, "MAX_AUDIT_BACKLOG_ROUNDS", backlog_round_count)
    study = run_rounds([DIVERGED_WORK] * 2)
    waive_round(study, 1)
    assert study.vested_amounts == sum_earned(study.records)


def test_claim_that_failed_no_test_vests_without_an_audit():
    study = run_rounds([HONEST_WORK])
    study.pool.propose_entry(
        entries.AddData(replace(study.pool.genesis.data, held_out_root="1" * 64))
    )
    keys = SYBILS[:8]
    assert study.run_round(dict.fromkeys(keys, HONEST_WORK)).header.deferred_count == len(keys)
    waive_round(study, 2)
    assert study.vested_amounts == sum_earned(study.records)


@pytest.fixture(scope="module")
def waived_study():
    """The only updates of `KEYS` have failed a test. The operator then vets the first."""
    study = run_rounds([DIVERGED_WORK])
    waive_round(study, 1)
    machine = study.pool.machine
    assert (+study.vested_amounts).keys() == {REFERENCE_KEY}
    assert not machine.pool.has_unsettled_pay
    machine.apply_batch(entries.Batch(machine.time_ms, [entries.VetWorkers((KEYS[0],))], 0))
    assert machine.pool.has_unsettled_pay
    study.run_round({})
    return study


def test_failed_test_stays_deferred_until_its_key_is_proven(waived_study):
    amounts, pool = sum_earned(waived_study.records), waived_study.pool
    assert +waived_study.vested_amounts == {key: amounts[key] for key in (REFERENCE_KEY, KEYS[0])}
    assert pool.machine.get_status().deferred_amount == sum(map(amounts.get, KEYS[1:]))
    check_money(waived_study)


@pytest.mark.parametrize("changes", [{"key": KEYS[1]}, {"vested": 10**9, "released": 10**9}])
def test_verify_rejects_a_forged_release(waived_study, changes):
    *records, last = waived_study.records
    pool = waived_study.pool
    last = change_value(last, "body.transfers.0", lambda item: replace(item, **changes))
    records.append(sign_record(last, pool.secret, pool.machine.pool_id))
    assert "no waived claim" in " ".join(list_problems(pool.genesis_json, records))


def list_forgery_problems(study, *changes):
    """Return the problems of the records after the (path, function) `changes` of the last one."""
    (*records, last), pool = study.records, study.pool
    for path, change in changes:
        last = change_value(last, path, change)
    records.append(sign_record(last, pool.secret, pool.machine.pool_id))
    return " ".join(list_problems(pool.genesis_json, records))


def test_verify_rejects_a_waived_claim_that_a_proven_key_does_not_get(waived_study):
    problems = list_forgery_problems(waived_study, ("body.transfers", lambda _: []))
    assert "does not release its waived" in problems


def add_data(study, digit):
    """Add a segment, so that the next round's updates are untested."""
    segment = replace(study.pool.genesis.data, held_out_root=digit * 64)
    study.pool.propose_entry(entries.AddData(segment))


@pytest.mark.parametrize("backlog_round_count", [0, 100], ids=["shared", "separate"])
@pytest.mark.parametrize("kind", ["suspect", "vetted", "untested"])
def test_verify_rejects_a_waiver_against_the_kind_of_claim(monkeypatch, backlog_round_count, kind):
    monkeypatch.setattr(backlog, "MAX_AUDIT_BACKLOG_ROUNDS", backlog_round_count)
    study = run_rounds([])
    study.run_round({REFERENCE_KEY: HONEST_WORK})
    if kind == "untested":
        add_data(study, "1")
    work = HONEST_WORK if kind == "untested" else DIVERGED_WORK
    study.run_round(dict.fromkeys(KEYS, work) | {REFERENCE_KEY: HONEST_WORK})
    pool = study.pool
    pool.vet_workers(KEYS if kind == "vetted" else [])
    pool.propose_entry(entries.SetParameters(replace(pool.machine.parameters, last_waived_round=2)))
    audited_keys = {item.key for item in study.run_round({}).body.transfers}
    key = min({*KEYS} - audited_keys)
    amount = sum_earned(study.records)[key]
    release = Transfer(key, amount, 0, TransferReason.AUDIT_WAIVED, 2, released=amount)
    changes = [
        ("body.transfers", lambda items: [*items, release]),
        ("body.refund_inputs.waived_claims", lambda _: ((key, 2, amount),)),
    ]
    problems = [list_forgery_problems(study, change) for change in changes]
    assert ("releases a failed test" in problems[0]) == (kind == "suspect")
    assert ("withholds a claim" in problems[1]) == (kind != "suspect")


def test_verify_accepts_a_second_waiver_for_an_unproven_key_with_pending_pay():
    study, works = run_rounds([]), dict.fromkeys([*KEYS[:4], REFERENCE_KEY], HONEST_WORK)
    pool, vesting = study.pool, study.pool.machine.pool.vesting

    def set_waiver(round_number):
        parameters = replace(pool.machine.parameters, last_waived_round=round_number)
        pool.propose_entry(entries.SetParameters(parameters))

    lose_rounds(pool, {1, 2})
    study.run_round(works | dict.fromkeys(KEYS[:4], DIVERGED_WORK))
    add_data(study, "1")
    parameters = replace(pool.machine.parameters, round_reward=10**6)  # so that the claims differ
    pool.propose_entry(entries.SetParameters(parameters))
    study.run_round(works)
    set_waiver(1)
    while len(vesting.waived_amounts) < 4 or any(
        x.stall_count < 2 for x in vesting.claims.values()
    ):
        assert len(study.records) < 30
        study.run_round({})
    set_waiver(2)
    body = study.run_round(works).body
    assert any(item.reward and item.commit.key in vesting.waived_amounts for item in body.updates)
    assert any(item.released and item.key in vesting.waived_amounts for item in body.transfers)
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def test_waived_pending_pay_does_not_prove_a_key():
    study, works = run_rounds([]), {REFERENCE_KEY: HONEST_WORK}
    vesting = study.pool.machine.pool.vesting
    lose_rounds(study.pool, {1, 2, 3, 4})
    study.run_round(works | dict.fromkeys(KEYS[:4], DIVERGED_COPY))
    records = [study.run_round(works | dict.fromkeys(KEYS[:4], FALSE_WORK)) for _ in range(3)]
    while any(claim.stall_count < 2 for claim in vesting.claims.values()):
        assert len(study.records) < 30
        study.run_round({})
    waive_round(study, 4, is_lost=False)
    assert study.vested_amounts[KEYS[0]] == sum_earned(records)[KEYS[0]] > 0
    assert vesting.waived_amounts.keys() == {*KEYS[:4]}


def test_waiver_leaves_noise_that_can_be_replayed_to_its_audit():
    study = run_rounds([], replays_per_validator=8)
    study.pool.vet_workers(KEYS)
    study.run_round(dict.fromkeys(KEYS, DIVERGED_COPY))
    waive_round(study, 1, is_lost=False)
    assert +study.vested_amounts == Counter()
