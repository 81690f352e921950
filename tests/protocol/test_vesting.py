"""Awards vest only through audits, and every unit of an award is accounted for."""

from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.vesting_study import CHEATING_STRATEGIES, Strategy, VestingStudy
from hearthline.protocol.committees.records import AuditResult, AuditTarget
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.ledger.audit_queue import list_audit_queue
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.shards import Shard
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 60)
KEY, SEED = WORKERS[0], "0" * 64
OPENING = world.build_first_opening(7, Parameters())


def build_target(round_number):
    return AuditTarget(round_number, Shard(KEY, SEED, 1), b"")


def list_queue(ledger, round_number):
    return list_audit_queue(ledger, replace(OPENING, round_number=round_number))


def add_awards(ledger, amounts_by_round, seed=SEED):
    for number, amount in amounts_by_round.items():
        ledger.settle_round(number, seed, [Award(build_target(number), amount)], [], [])


def start_audit(ledger, seed=SEED):
    (request,) = ledger.build_requests([KEY], Parameters(), seed)
    ledger.start_audits([KEY])
    return request


def run_audit(ledger, round_number, is_passed=True):
    request = start_audit(ledger)
    audits = [AuditResult(request.target, is_passed)]
    (transfer,) = ledger.settle_round(round_number, SEED, [], audits, [])
    return request.auditor_count, transfer.vested, transfer.forfeited


def test_half_of_an_audited_amount_is_held_until_the_next_pass():
    ledger = VestingLedger()
    add_awards(ledger, {1: 100, 2: 101})
    assert run_audit(ledger, 3) == (6, 101, 0)
    add_awards(ledger, {4: 200, 5: 200})
    assert run_audit(ledger, 6) == (2, 300, 0)
    assert run_audit(ledger, 7) == (6, 200, 0)
    assert ledger == VestingLedger()


def test_small_held_amount_does_not_reduce_the_auditor_count():
    ledger = VestingLedger()
    add_awards(ledger, {1: 1, 2: 1})
    run_audit(ledger, 3)
    add_awards(ledger, {4: 500, 5: 500})
    assert run_audit(ledger, 6, is_passed=False) == (6, 0, 1001)
    assert ledger == VestingLedger(failed_keys=[KEY])


def test_award_after_the_disclosure_of_a_target_does_not_vest_with_it():
    ledger = VestingLedger()
    add_awards(ledger, {1: 1})
    start_audit(ledger)
    add_awards(ledger, {2: 10**6})
    assert run_audit(ledger, 3) == (6, 1, 0)
    assert start_audit(ledger).target.round_number == 2


def test_targets_are_drawn_in_proportion_to_their_awards():
    counts = Counter()
    for index in range(2000):
        ledger = VestingLedger()
        add_awards(ledger, {1: 100, 2: 300}, hash_tagged("test", index))
        counts[start_audit(ledger).target.round_number] += 1
    assert 440 < counts[1] < 560


@pytest.mark.parametrize(
    "tranches",  # the awards between two audits; a negative one is for a false update
    [
        [[1000, -1000], [1]],
        [[1000, -9000], [1], [1]],
        [[1000, -1000], [1000]],
        [[1000, 1000], [-1000]],
        [[1000, 1000], [-4000], [1]],
        [[1000, 1000], [1000, -1000], [1000]],
    ],
)
def test_false_updates_lower_the_expected_pay_of_the_honest_ones(tranches):
    trial_count, vested_amount = 2000, 0
    for trial in range(trial_count):
        ledger, number, false_rounds = VestingLedger(), 0, set()
        for amounts in [*tranches, []]:
            for amount in amounts:
                number += 1
                false_rounds.update([number] * (amount < 0))
                add_awards(ledger, {number: abs(amount)}, hash_tagged("test", trial, number))
            if ledger.accounts:
                number += 1
                target = start_audit(ledger, hash_tagged("test", trial, number)).target
                audits = [AuditResult(target, target.round_number not in false_rounds)]
                vested_amount += ledger.settle_round(number, SEED, [], audits, [])[0].vested
        assert ledger == VestingLedger(failed_keys=[] if audits[0].is_passed else [KEY])
    honest_amount = sum(max(0, amount) for amounts in tranches for amount in amounts)
    assert vested_amount / trial_count < 0.93 * honest_amount


def test_false_update_in_a_diluted_round_expects_no_refund():
    """Its award is too small to be sampled beside an honest one, but its refund would be large."""
    ledger, vested_amount, refunded_amount = VestingLedger(), 0, 0
    keys = [hash_tagged("key", index) for index in range(1000)]
    for number, amount in [(1, 1000), (2, 10)]:
        targets = [AuditTarget(number, Shard(key, SEED, 1), b"") for key in keys]
        awards = [Award(target, amount, 1000 - amount) for target in targets]
        awards += [Award(build_target(2), 10**6, 10**8)] * (number == 2)
        ledger.settle_round(number, SEED, awards, [], [])
    while ledger.pending_amount:
        number += 1
        queue, seed = list_queue(ledger, number), hash_tagged("test", number)
        requests = ledger.build_requests(queue, Parameters(), seed)
        audits = [AuditResult(item.target, item.target.round_number == 1) for item in requests]
        ledger.start_audits(queue)
        transfers = ledger.settle_round(number, seed, [], audits, [])
        vested_amount += sum(item.vested for item in transfers)
        inputs = ledger.build_refund_inputs()
        refunded_amount += sum(item.refunded for item in ledger.issue_refunds(number, seed, inputs))
    assert refunded_amount > 900 * len(keys)
    assert vested_amount < 1010 * len(keys)


def test_waiver_of_a_held_sample_does_not_vest_later_awards():
    ledger = VestingLedger()
    add_awards(ledger, {1: 10**9, 2: 10**9})
    run_audit(ledger, 3)
    add_awards(ledger, {4: 5})
    assert start_audit(ledger).target.round_number <= 2
    assert [transfer.vested for transfer in ledger.waive_audits(2)] == [10**9]
    assert run_audit(ledger, 5, is_passed=False) == (6, 0, 5)


def test_no_mixed_strategy_beats_honest_training():
    strategies = CHEATING_STRATEGIES * 20 + [Strategy("honest")] * 400
    result = VestingStudy(strategies, 60, Parameters(), seed=0).run_rounds(100)
    assert result.compute_relative_pay("honest") == 1
    assert result.compute_relative_pay("cheats in 50% of rounds") < 0.9
    assert result.vested_amounts["cheats in 100% of rounds"] == 0
    assert result.vested_amounts["cheats, new key every round"] == 0


def test_all_honest_pay_and_no_other_vests_across_checkpoints():
    pool, copiers = create_pool(12), dict.fromkeys(WORKERS[::6], "copy")
    awarded, deferred, vested, forfeited = Counter(), Counter(), Counter(), Counter()
    for number in range(1, 40):
        pool.start_round(WORKERS if number <= 3 else [], copiers)
        body = pool.run_until_final().body
        awarded.update({update.commit.key: update.reward for update in body.updates})
        deferred.update({update.commit.key: update.deferred_reward for update in body.updates})
        for transfer in body.transfers:
            awarded[transfer.key] += transfer.released
            deferred[transfer.key] -= transfer.released
            vested[transfer.key] += transfer.vested
            forfeited[transfer.key] += transfer.forfeited
        state = decode_state(pool.machine.get_checkpoint())
        assert state == pool.machine.pool
        pool.machine = StateMachine(pool.genesis_json, pool.secret, state)
        assert state.vesting.pending_amount == awarded.total() - vested.total() - forfeited.total()
        if not state.vesting.needs_audits:
            break
    assert forfeited.total() == sum(awarded[key] for key in copiers) > 0
    assert all(vested[key] == (0 if key in copiers else awarded[key]) for key in WORKERS)
    assert set() < (+deferred).keys() <= copiers.keys()


def test_open_training_vests_at_once_without_audits():
    pool = create_pool(7, training=TrainingConfig(mode="open"))
    pool.start_round(WORKERS)
    record = pool.run_until_final()
    assert record.header.vested_amount == record.header.worker_reward > 0
    assert not record.body.audits and not pool.machine.get_status().pending_amount


def test_operator_can_waive_the_audits_of_a_round_that_cannot_be_replayed():
    ledger = VestingLedger()
    add_awards(ledger, {2: 100})
    start_audit(ledger)
    add_awards(ledger, {3: 50})
    assert ledger.waive_audits(1) == []
    assert [transfer.vested for transfer in ledger.waive_audits(2)] == [100]
    assert run_audit(ledger, 4, is_passed=False) == (6, 0, 50)
    assert ledger == VestingLedger(failed_keys=[KEY])


@pytest.mark.parametrize(("newcomer_age", "is_newcomer_first"), [(16, True), (15, False)])
def test_key_without_held_pay_is_audited_at_a_lower_age(newcomer_age, is_newcomer_first):
    ledger, newcomer = VestingLedger(), WORKERS[1]
    add_awards(ledger, {1: 100, 2: 100})
    run_audit(ledger, 3)
    add_awards(ledger, dict.fromkeys(range(10, 50), 100))
    for number in range(50 - newcomer_age, 50):
        award = Award(AuditTarget(number, Shard(newcomer, SEED, 1), b""), 100)
        ledger.settle_round(number, SEED, [award], [], [])
    assert (list_queue(ledger, 50)[0] == newcomer) == is_newcomer_first


def test_key_that_has_failed_an_audit_is_no_newcomer_until_it_leaves():
    ledger, newcomer = VestingLedger(), WORKERS[1]
    add_awards(ledger, {1: 100})
    run_audit(ledger, 2, is_passed=False)
    add_awards(ledger, {3: 100, 4: 100})
    awards = [Award(AuditTarget(5, Shard(key, SEED, 1), b""), 100) for key in (KEY, newcomer)]
    ledger.settle_round(5, SEED, awards, [], [])
    assert list_queue(ledger, 7) == [newcomer, KEY]
    run_audit(ledger, 7, is_passed=False)
    ledger.settle_round(8, SEED, [], [], [])
    assert ledger.failed_keys == []
