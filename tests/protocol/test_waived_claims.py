"""A waiver destroys no deferred pay, and pays no failed test of a key without a passed audit."""

from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.pay_study import HONEST_WORK
from devtools.simulation.histories import list_problems
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.ledger import backlog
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


def waive_round(study, round_number, is_lost=True):
    """Waive `round_number`, and run all audits. If it `is_lost`, no replay of it succeeds."""
    pool = study.pool

    def is_entry_lost(entry):
        audits = pool.machine.committees and pool.machine.committees._audits._audits
        task_ids = {item.task_id for item in audits or () if item.round_number == round_number}
        return isinstance(entry, ReportEntry) and entry.message.body.task_id in task_ids

    if is_lost:
        pool.is_entry_lost = is_entry_lost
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


def test_waiver_leaves_noise_that_can_be_replayed_to_its_audit():
    study = run_rounds([], replays_per_validator=8)
    study.pool.vet_workers(KEYS)
    study.run_round(dict.fromkeys(KEYS, DIVERGED_COPY))
    waive_round(study, 1, is_lost=False)
    assert +study.vested_amounts == Counter()
