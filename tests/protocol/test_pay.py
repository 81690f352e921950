"""Pay through the state machine: refunds, partial shards, slots, and audits of earlier rounds."""

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import histories, world
from hearthline.protocol import entries
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import get_answered_task, hold_replays
from tests.support.simulation import apply_entry, create_pool

WORKERS, SYBILS = world.build_keys("worker", 4), world.build_keys("sybil", 40)
NEWCOMER = world.build_keys("newcomer", 1)[0]
HONEST_WORKS, FALSE_WORKS = dict.fromkeys(WORKERS, HONEST_WORK), dict.fromkeys(SYBILS, FALSE_WORK)


def create_study(validator_count=7, **overrides):
    defaults = {"full_reward_worker_count": 8, "plateau_rounds": 0, "reveal_window_ms": 6000}
    return PayStudy(create_pool(validator_count, **defaults | overrides))


def list_problems(study):
    return histories.list_problems(study.pool.genesis_json, study.records)


def get_rewards(record):
    return {update.commit.key: update.reward for update in record.body.updates}


def run_attack(sybil_works, **overrides):
    """Run an honest round, one with each of `sybil_works` and a newcomer, and the audits."""
    study = create_study(**overrides)
    pool = study.pool
    study.run_round(HONEST_WORKS)
    for works in sybil_works:
        study.run_round(HONEST_WORKS | {NEWCOMER: HONEST_WORK} | works)
        state = decode_state(pool.machine.get_checkpoint())
        assert state == pool.machine.pool
        pool.machine = StateMachine(pool.genesis_json, pool.secret, state)
    study.run_remaining_audits()
    assert pool.machine.get_status().spent_amount == study.vested_amounts.total() + sum(
        record.header.validator_reward for record in study.records
    )
    assert not pool.machine.pool.vesting.refunds.periods
    return study


@pytest.mark.parametrize("full_count", [2, 8], ids=["oversubscribed", "undersubscribed"])
def test_updates_that_never_vest_do_not_reduce_honest_pay(full_count):
    expected = run_attack([{}] * 3, full_reward_worker_count=full_count).vested_amounts
    study = run_attack([FALSE_WORKS] * 3, full_reward_worker_count=full_count)
    for key in (*WORKERS, NEWCOMER):
        assert 0.95 <= study.vested_amounts[key] / expected[key] <= 1.001
    assert not study.sum_vested(SYBILS)
    assert list_problems(study) == []


def test_sybils_that_first_pass_an_audit_lose_more_than_they_destroy():
    control = run_attack([{}] * 8)
    study = run_attack([dict.fromkeys(SYBILS, HONEST_WORK), *[{}] * 4, *[FALSE_WORKS] * 3])
    shard_pay = control.vested_amounts[NEWCOMER] // 8
    destroyed_amount = control.vested_amounts.total() - study.sum_vested(control.vested_amounts)
    assert all(study.vested_amounts[key] > 0.95 * 8 * shard_pay for key in WORKERS)
    assert 0 < study.sum_vested(SYBILS) < len(SYBILS) * shard_pay - destroyed_amount


@pytest.mark.parametrize("gain_ratio", [0.1, 1, 3])
def test_false_updates_of_audited_sybils_do_not_change_honest_pay(gain_ratio):
    partial = {NEWCOMER: Work(gain_ratio=0.4, shard_share=0.25)}
    trained = [partial | dict.fromkeys(SYBILS, HONEST_WORK), *[partial] * 3]
    attack = partial | dict.fromkeys(SYBILS, Work("copy", gain_ratio))
    control, study = (
        run_attack([*trained, *[works] * 3], reference_workers=(WORKERS[0],))
        for works in (partial, attack)
    )
    for key in (*WORKERS, NEWCOMER):
        assert study.vested_amounts[key] == pytest.approx(control.vested_amounts[key], rel=0.05)
    assert list_problems(study) == []


def test_pending_rewards_of_a_key_that_always_cheats_are_all_forfeited():
    others = dict.fromkeys(SYBILS[1:], HONEST_WORK)  # too many for in-round audits
    study = run_attack([others | {SYBILS[0]: FALSE_WORK}] * 6)
    rewards = [get_rewards(record).get(SYBILS[0], 0) for record in study.records]
    transfers = (item for record in study.records for item in record.body.transfers)
    forfeited = sum(item.forfeited - item.refunded for item in transfers if item.key == SYBILS[0])
    assert forfeited == sum(rewards) > 0 == study.vested_amounts[SYBILS[0]]
    assert list_problems(study) == []


@pytest.mark.parametrize("total_budget", [0, 10**10])
def test_verify_rejects_a_refund_that_moves_one_unit_to_another_key(total_budget):
    options = {"full_reward_worker_count": 2, "total_budget": total_budget}
    study = run_attack([FALSE_WORKS] * 3, **options)
    assert list_problems(study) == []
    transfers = next(item for item in study.records if item.header.refunded_amount).body.transfers
    for index, change in ((-1, 1), (-2, -1)):
        transfers[index] = replace(transfers[index], refunded=transfers[index].refunded + change)
    assert " ".join(list_problems(study)).count("from its share of the forfeits") == 2


def test_verify_rejects_a_refund_beyond_the_shortfall_and_the_forfeits():
    study = run_attack([FALSE_WORKS])
    transfers = next(item for item in study.records if item.header.refunded_amount).body.transfers
    transfers[-1] = replace(transfers[-1], refunded=10**10)
    problems = " ".join(list_problems(study))
    assert "but dilution cost it" in problems and "exceeds the remaining forfeits" in problems


def test_refunds_fit_the_total_budget_and_are_not_spent_on_further_rounds():
    study = create_study(round_reward=10**6, total_budget=25 * 10**5, full_reward_worker_count=4)
    study.run_round(HONEST_WORKS | FALSE_WORKS)
    later_works = dict.fromkeys(world.build_keys("later", 4), HONEST_WORK)
    while study.pool.machine.pool.get_opening_blocker() is None:
        study.run_round(later_works)
        assert study.pool.machine.get_status().spent_amount <= 25 * 10**5
    assert study.sum_vested(WORKERS) > 0.95 * 900_000


def test_unaudited_updates_do_not_renew_slots_in_a_full_pool():
    study, holder_counts = create_study(max_workers=40, replays_per_validator=1), []
    for _ in range(5):
        study.run_round(FALSE_WORKS)
        state = study.pool.machine.pool
        opening = study.records[0].body.opening
        holder_counts.append(len(state.established.select_slot_holders(opening)))
    assert holder_counts[0] == 32
    assert holder_counts[-1] <= sum(record.header.failed_audit_count for record in study.records)


@pytest.mark.parametrize("share", [1 / 8, 1 / 4, 1 / 2])
@pytest.mark.parametrize("false_gain_ratio", [0.1, 3])
def test_partial_shard_earns_its_share_of_the_audited_median(share, false_gain_ratio):
    study = create_study(full_reward_worker_count=200)
    study.run_round(HONEST_WORKS)
    works = HONEST_WORKS | {NEWCOMER: Work(gain_ratio=1.5 * share, shard_share=share)}
    record = study.run_round(works | dict.fromkeys(SYBILS[:9], Work("copy", false_gain_ratio)))
    rewards = get_rewards(record)
    assert rewards[NEWCOMER] / rewards[WORKERS[0]] == pytest.approx(0.9 * share, rel=1e-4)
    weights = {update.commit.key: update.weight for update in record.body.updates}
    assert weights[NEWCOMER] == pytest.approx(1.5 * share**2 * weights[WORKERS[0]], abs=1)
    assert list_problems(study) == []


@pytest.mark.parametrize("false_gain_ratio", [0.1, 0.5, 3])
def test_reference_workers_limit_a_majority_of_audited_cheaters(false_gain_ratio):
    study = create_study(full_reward_worker_count=200, reference_workers=(WORKERS[0],))
    study.run_round(HONEST_WORKS | dict.fromkeys(SYBILS[:5], HONEST_WORK))
    works = HONEST_WORKS | dict.fromkeys(SYBILS[:5], Work("copy", false_gain_ratio))
    works |= {NEWCOMER: Work(shard_share=0.5)}
    parameters = replace(study.pool.machine.parameters, replays_per_validator=1)
    study.pool.propose_entry(entries.SetParameters(parameters))  # too few for in-round audits
    rewards = get_rewards(study.run_round(works))
    assert rewards[NEWCOMER] / rewards[WORKERS[0]] == pytest.approx(0.45, rel=1e-4)


@pytest.mark.parametrize(
    ("overrides", "gain_ratio", "expected_ratio"),
    [
        ({}, 1, 0.45 * 2),  # the median of all keys
        ({"reference_workers": (WORKERS[0],)}, 1, 0.45),
        ({}, 0.25, 0.25),  # its own credit, divided by its share
        ({"training": TrainingConfig(mode="open")}, 0.5, 0.25),  # its own credit
    ],
)
def test_partial_shard_without_audited_keys(overrides, gain_ratio, expected_ratio):
    works = dict.fromkeys(WORKERS, Work(gain_ratio=2)) | {WORKERS[0]: HONEST_WORK}
    works[NEWCOMER] = Work(gain_ratio=gain_ratio, shard_share=0.5)
    rewards = get_rewards(create_study(**overrides).run_round(works))
    assert rewards[NEWCOMER] / rewards[WORKERS[0]] == pytest.approx(expected_ratio, rel=1e-4)


def test_partial_shard_earns_only_its_share_in_a_round_without_a_full_one():
    full_amount, partial_amount = (
        get_rewards(create_study().run_round({NEWCOMER: Work(shard_share=share)}))[NEWCOMER]
        for share in (1, 0.25)
    )
    assert partial_amount / full_amount == pytest.approx(0.225, rel=1e-3)


@pytest.mark.parametrize(("first", "second"), [(0.003, 0.0003), (0.0003, 0.003)])
def test_an_audit_uses_the_tolerance_of_the_audited_round(monkeypatch, first, second):
    build_reveal_entry = world.build_reveal_entry

    def build_inexact_entry(*arguments):
        entry = build_reveal_entry(*arguments)
        values = np.frombuffer(entry.sketch, "<i8") * 1.0006
        return replace(entry, sketch=values.astype("<i8").tobytes())

    monkeypatch.setattr(world, "build_reveal_entry", build_inexact_entry)
    study = create_study(audit_tolerance=first)
    reward = study.run_round(dict.fromkeys(SYBILS[:20], HONEST_WORK)).header.worker_reward
    parameters = replace(study.pool.machine.parameters, audit_tolerance=second)
    study.pool.propose_entry(entries.SetParameters(parameters))
    study.run_remaining_audits()
    assert study.vested_amounts.total() == (reward if first > 0.0006 else 0)
    assert list_problems(study) == []


@pytest.mark.parametrize(("validator_count", "unanswerable_count"), [(7, 12), (7, 40), (20, 20)])
def test_unanswerable_audits_do_not_block_others_and_end_once_they_are_answered(
    validator_count, unanswerable_count
):
    study, keys = create_study(validator_count), SYBILS[:unanswerable_count]
    hold_replays(study.pool)
    reward = study.run_round(dict.fromkeys(keys, HONEST_WORK)).header.worker_reward
    targets = study.pool.machine.pool.vesting.list_samples()
    shards = {target.shard for target in targets}
    study.pool.is_entry_lost = lambda entry: (
        isinstance(task := get_answered_task(study.pool, entry), Audit) and task.shard in shards
    )
    works = dict.fromkeys(world.build_keys("later", 20), HONEST_WORK)
    later_reward = study.run_round(works).header.worker_reward
    for _ in range(10):
        study.run_round({})
    assert (study.sum_vested(works), study.sum_vested(keys)) == (later_reward, 0)
    study.pool.is_entry_lost = lambda entry: False
    study.run_remaining_audits(max_round_count=10)
    assert study.sum_vested(keys) == reward


def test_exports_of_lost_rounds_count_as_spent_even_if_their_pay_is_forfeited():
    study = create_study(round_reward=10**6)
    study.run_round(dict.fromkeys(SYBILS[:14], FALSE_WORK))
    machine = study.pool.machine
    study.pool.propose_entry(entries.SkipRounds(10))
    study.pool.offline = set(study.pool.validator_keys)
    study.run_round({})
    study.pool.offline = set()
    expected_amount = machine.get_status().spent_amount + 2 * 10**6
    assert apply_entry(machine, entries.RecordSettlement(1, 3, is_paid=True)) is None
    assert machine.get_status().spent_amount == expected_amount
    study.run_remaining_audits()
    assert machine.get_status().spent_amount >= expected_amount


def test_exports_of_lost_rounds_may_have_paid_the_reserved_refunds():
    study = create_study(round_reward=10**6)
    pool = study.pool
    while not pool.machine.pool.vesting.refunds.reserved_amount:
        study.run_round(HONEST_WORKS | FALSE_WORKS)
    state = decode_state(pool.machine.get_checkpoint())
    paid_round = state.next_round_number
    process_operator_entry(state, entries.SkipRounds(paid_round + 5))
    state.final_round_number = paid_round + 5
    expected_amount = state.progress.spent_amount + 10**6 + state.vesting.refunds.reserved_amount
    assert not process_operator_entry(state, entries.RecordSettlement(1, paid_round, is_paid=True))
    assert state.progress.spent_amount == expected_amount
