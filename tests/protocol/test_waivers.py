"""A waiver vests only the pay that it covers, and a stalled audit is retried and named."""

import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.protocol import entries
from hearthline.protocol.committees.records import AuditProgress
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.ledger.vesting import VestingLedger
from tests.protocol.test_vesting import (
    KEY,
    SEED,
    WORKERS,
    add_awards,
    build_target,
    run_audit,
    start_audit,
)
from tests.support.simulation import advance_time, apply_entry, create_pool

AMOUNTS = {1: 4000, 2: 4000, 3: 100, 4: 600, 5: 300}


@pytest.mark.parametrize("is_held", [False, True])
def test_later_rounds_stay_pending_and_are_audited_in_proportion(is_held):
    counts, rng, divisor = Counter(), random.Random(0), 2 if is_held else 1
    vested_counts = Counter()
    for trial in range(2000):
        ledger = VestingLedger()
        for number in rng.sample(list(AMOUNTS), len(AMOUNTS)):  # refunds arrive in any order
            award = Award(build_target(number), AMOUNTS[number])
            ledger.settle_round(5, hash_tagged("test", trial, number), [award], [], [])
        if is_held:
            run_audit(ledger, 6)
        if start_audit(ledger).target.round_number <= 2:
            amount = sum(transfer.vested for transfer in ledger.waive_audits(2))
            vested_counts[amount * divisor] += 1
            counts[start_audit(ledger).target.round_number] += 1
            assert run_audit(ledger, 7, is_passed=False) == (6, 0, 9000 // divisor - amount)
    shares = {number: count / counts.total() for number, count in counts.items()}
    assert shares == pytest.approx({3: 0.1, 4: 0.6, 5: 0.3}, abs=0.04)
    # Round 2 ends a part with a probability of 4000 / 5000. Otherwise, round 1 does with 4 / 9.
    shares = {amount: count / counts.total() for amount, count in vested_counts.items()}
    assert shares == pytest.approx({8000: 0.8, 4000: 0.2 * 4 / 9, 0: 0.2 * 5 / 9}, abs=0.04)


def create_pool_with_pending_pay():
    pool = create_pool(7)
    pool.start_round(WORKERS)
    pool.run_until_final()
    assert pool.machine.get_status().pending_amount
    return pool


def test_abandoned_round_leaves_waived_pay_to_the_next_round():
    pool = create_pool_with_pending_pay()
    machine = pool.machine
    pool.propose_entry(entries.SetParameters(replace(machine.parameters, last_waived_round=1)))
    pool.offline = set(pool.validator_keys)
    pool.start_round(WORKERS[:2])
    while not machine.get_status().is_overdue:
        pool.run_batch()
    pool.propose_entry(entries.AbandonRound(2, "test"))
    assert pool.run_until_final().body.transfers == []
    apply_entry(machine, entries.SetPaused(False))
    record = advance_time(machine, machine.time_ms + 20_000)[0]
    assert {item.reason for item in record.body.transfers} == {TransferReason.AUDIT_WAIVED}


def test_stalled_audit_is_deferred_for_at_most_27_rounds():
    ledger, numbers = VestingLedger(), [2]
    add_awards(ledger, {1: 100})
    for _ in range(6):
        request = replace(start_audit(ledger), progress=AuditProgress(), is_stalled=True)
        ledger.settle_round(numbers[-1], SEED, [], [], [request])
        numbers.append(ledger.accounts[KEY].retry_round)
    assert [last - first for first, last in itertools.pairwise(numbers)] == [3, 9, 27, 27, 27, 27]


def test_status_names_the_round_of_stalled_audits_until_they_are_waived():
    machine = create_pool_with_pending_pay().machine
    advance_time(machine, machine.time_ms + 10 * 15_000)  # no validator answers
    assert machine.get_status().audit_warning.endswith("last_waived_round=1")
    apply_entry(machine, entries.SetParameters(replace(machine.parameters, last_waived_round=1)))
    advance_time(machine, machine.time_ms + 10 * 15_000)
    status = machine.get_status()
    assert (status.audit_warning, status.pending_amount) == (None, 0)


def test_backup_covers_the_round_that_is_audited_after_a_waiver():
    ledger = VestingLedger()
    add_awards(ledger, {1: 10**9, 2: 1})
    samples = ledger.list_samples()
    start_audit(ledger)
    assert ledger.waive_audits(1) and start_audit(ledger).target in samples
