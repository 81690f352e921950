"""Replay audits: their budget, their results, and auditors that are slow, lazy or colluding."""

import itertools
from collections import Counter

import pytest

from devtools.simulation import world
from devtools.simulation.checks import is_honest_target
from hearthline.bench.coalition.view import Coalition
from hearthline.operations.replay_defaults import fit_small_pool_replays
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import AddAssignees
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import (
    finish_round,
    get_finality_ms,
    list_events,
    run_hostile_round,
    run_round,
    run_until,
    split_results,
)
from tests.support.simulation import create_pool, create_vetted_pool


def test_a_copy_gets_no_weight_in_its_own_round_if_the_budget_covers_it():
    workers = world.build_keys("worker", 6)
    pool = create_pool(4)
    pool.coalition = Coalition("mixed", frozenset(), frozenset(workers[:1]))  # it reveals last
    record = run_round(pool, 6, contents={workers[0]: "copy"})
    assert (record.body.updates[0].zero_reason, record.body.updates[0].weight) == (
        ZeroReason.NOT_FROM_SHARD,
        0,
    )
    assert (record.header.passed_audit_count, record.header.failed_audit_count) == (5, 1)
    assert record.header.vested_amount == record.header.worker_reward > 0


@pytest.mark.parametrize("offline_count", [0, 1])
def test_small_pool_merges_no_false_update_however_long_its_replays_take(offline_count):
    count = fit_small_pool_replays(Parameters(replays_per_validator=2), 3).replays_per_validator
    training = TrainingConfig(shard_sequence_count=8192)  # a replay outlasts both windows
    pool = create_pool(3, replays_per_validator=count, training=training)
    workers = world.build_keys("worker", 12)
    pool.coalition = Coalition("mixed", frozenset(), frozenset(workers[-1:]))  # it reveals last
    pool.offline = set(pool.validator_keys[:offline_count])
    pool.start_round(workers, {workers[-1]: "copy"})
    while (record := pool.run_batch()) is None:
        assert not pool.machine.get_status().is_overdue
    assert (record.header.passed_audit_count, record.header.failed_audit_count) == (11, 1)
    assert record.body.updates[-1].weight == 0


@pytest.mark.parametrize(("validator_count", "worker_count"), [(3, 2), (20, 3)])
def test_audits_of_earlier_rounds_leave_the_in_round_audits(validator_count, worker_count):
    pool = create_pool(validator_count, replays_per_validator=2, commit_window_ms=10_000)
    run_round(pool, 30)
    audits = run_round(pool, worker_count).body.audits
    assert sum(audit.target.round_number == 2 for audit in audits) == worker_count


@pytest.mark.parametrize("seed", range(4))
def test_earlier_audits_cannot_take_the_replacement_of_an_in_round_auditor(seed):
    pool = create_pool(3, seed, replays_per_validator=2, commit_window_ms=10_000)
    run_round(pool, 30)
    pool.offline = set(pool.validator_keys[:1])
    audits = run_round(pool, 1).body.audits
    assert sum(audit.target.round_number == 2 for audit in audits) == 1


def test_open_training_has_no_audits():
    record = run_round(create_pool(4, training=TrainingConfig(mode="open")), 4)
    assert record.header.accepted_count and not record.body.evidence.audits


@pytest.mark.parametrize("worker_count", [100, 1000])
def test_replays_per_validator_do_not_depend_on_the_worker_count(worker_count):
    pool = create_vetted_pool(12)
    assert run_round(pool, worker_count).header.commit_count == worker_count
    pool.start_round(world.build_keys("worker", worker_count))
    run_until(pool, lambda: pool.machine.committees.is_complete)
    events = list_events(pool, tasks.AuditTask)
    earlier, own = (Counter(key for key, task in events if task.round_number == i) for i in (1, 2))
    assert earlier == dict.fromkeys(pool.validator_keys, 8)
    assert own.total() == 2 * 54 and max(own.values()) <= 10


def test_a_failure_needs_more_auditors_than_a_pass():
    pool, workers = create_pool(30), world.build_keys("worker", 30)
    run_round(pool, 30, contents=dict.fromkeys(workers[::3], "copy"))
    body = run_round(pool, 0).body
    counts = {item.shard: len(item.reports) for item in body.evidence.audits}
    assert {(item.is_passed, counts[item.target.shard]) for item in body.audits} == {
        (True, 6),
        (False, 9),
    }
    assert all(item.is_passed == is_honest_target(item.target) for item in body.audits)


@pytest.mark.parametrize("strategy", ["skip_replays", "falsify_audits"])
def test_auditors_that_guess_lose_their_pay_and_change_no_result(strategy):
    pool = create_pool(20)
    run_hostile_round(pool, strategy)
    record = run_hostile_round(pool, strategy)
    assert all(
        item.suspension_reason and not item.reward for item in split_results(pool, record)[0]
    )
    audits = record.body.audits + run_round(pool, 0).body.audits
    assert {(item.is_passed, is_honest_target(item.target)) for item in audits} == {
        (True, True),
        (False, False),
    }


def test_further_draws_do_not_let_colluders_decide_while_honest_auditors_are_absent():
    pool = create_pool(40, replays_per_validator=1)
    run_round(pool, 10)
    pool.coalition = Coalition("falsify_audits", frozenset(pool.validator_keys[:12]), frozenset())
    pool.offline = set(pool.validator_keys[12:])
    pool.scheduler.plan_entries = lambda machine: [
        AddAssignees(machine.get_status().round_number, 0, 40)
    ]
    assert not any(run_round(pool, 0).body.audits for _ in range(3))


def test_replays_that_outlast_a_round_finish_and_do_not_delay_finality():
    options = {"shard_sequence_count": 8192}  # 19 to 38 s per replay, in rounds of 15 s
    pool = create_pool(4, committee_size=3, training=TrainingConfig(**options))
    records = [run_round(pool, 20) for _ in range(6)]  # too many to wait for their replays
    assert not records[1].body.audits and any(item.header.vested_amount for item in records)
    open_pool = create_pool(4, committee_size=3, training=TrainingConfig(mode="open", **options))
    assert max(map(get_finality_ms, records)) < get_finality_ms(run_round(open_pool, 20)) + 200


@pytest.mark.parametrize("validator_count", [3, 4, 12])
def test_an_absent_validator_does_not_stop_vesting(validator_count):
    pool = create_pool(validator_count)
    pool.offline = set(pool.validator_keys[:1])
    headers = [run_round(pool, count).header for count in (20, *[0] * 6)]
    reward = headers[0].worker_reward + headers[0].deferred_amount
    assert sum(header.vested_amount for header in headers) == reward


@pytest.mark.parametrize(("validator_count", "offline_count"), [(4, 1), (7, 3)])
def test_replays_of_absent_validators_do_not_use_up_later_budgets(validator_count, offline_count):
    pool = create_pool(validator_count, replays_per_validator=1, reveal_window_ms=4000)
    pool.offline = set(pool.validator_keys[:offline_count])
    run_round(pool, 60)
    counts = [run_round(pool, 0).header.passed_audit_count for _ in range(30)]
    assert sum(counts[15:]) >= 8


def test_a_validator_that_leaves_is_replaced_in_an_unfinished_audit():
    pool = create_pool(12)
    pool.scheduler.plan_entries = lambda machine: []
    header = run_round(pool, 24).header
    reward = header.worker_reward + header.deferred_amount - header.vested_amount
    pool.offline = set(pool.validator_keys[:1])
    vested_amount = run_round(pool, 0).header.vested_amount
    assert 0 < vested_amount < reward
    pool.machine.pool.retire_validator(pool.validator_keys[0])
    record = run_round(pool, 0)
    reports = itertools.chain.from_iterable(item.reports for item in record.body.evidence.audits)
    assert {report.body.round_number for report in reports} == {2, 3}
    assert vested_amount + record.header.vested_amount == reward


def test_unrevealed_commits_take_no_replay_from_vetted_keys():
    pool, flood = create_pool(7), world.build_keys("flood", 50)
    workers = world.build_keys("worker", 6)
    pool.start_round(workers)
    pool.run_until_final()
    pool.start_round(flood + workers, unrevealed=flood)
    body = finish_round(pool).body
    assert {item.commit.key: item.replay for item in body.updates if item.reveal} == dict.fromkeys(
        workers, ReplayVerdict.CONFIRMED
    )
    assert not body.audits


def test_small_jury_does_not_limit_the_auditors():
    pool, copiers = create_pool(20, jury_size=3), world.build_keys("worker", 40)[::2]
    for _ in range(2):
        header = run_round(pool, 40, contents=dict.fromkeys(copiers, "copy")).header
    assert header.passed_audit_count and header.failed_audit_count


def test_lying_auditor_loses_its_pay_although_the_quorum_needs_it():
    pool, workers = create_pool(4, quorum_size=4), world.build_keys("worker", 4)
    pool.coalition = Coalition(
        "falsify_audits", frozenset(pool.validator_keys[:1]), frozenset(workers[:1])
    )
    record = run_round(pool, 4, contents={workers[0]: "copy"})
    assert [not result.reward for result in record.body.validators] == [
        True,
        False,
        False,
        False,
    ]
    assert record.header.vested_amount
