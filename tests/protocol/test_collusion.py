"""Colluding, lazy and absent validators against the real state machine and scheduler."""

import pytest

from devtools.simulation import world
from devtools.simulation.checks import count_wrong_scores
from devtools.simulation.pool import start_hostile_round
from devtools.simulation.validator import ScriptedValidators
from hearthline.bench.coalition.strategies import GROSS_ERROR, HONEST, STRATEGIES, Action
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import CloseWave
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.decisions import DeferralReason, Standing
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from tests.support.committees import (
    finish_round,
    list_events,
    run_hostile_round,
    run_round,
    run_until,
    split_results,
)
from tests.support.simulation import create_pool


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_strategy_changes_no_result(strategy):
    pool = create_pool(27, seed=1)
    pool.start_round(world.build_keys("earlier", 30))  # leaves updates to audit
    finish_round(pool)
    record = run_hostile_round(pool, strategy, 200, are_vetted=True)
    updates = [item for item in record.body.updates if item.standing is Standing.ELIGIBLE]
    useful = [item for item in updates if item.measurement.gain > 0]
    assert len(useful) > 100 and record.header.passed_audit_count
    # Colluders take only the weight of their own samples, and of nothing else.
    unmerged = {item.commit.key for item in useful if not item.weight}
    assert unmerged <= {sample.worker for sample in record.body.evidence.samples}
    assert record.header.accepted_count > 70 and record.header.fallback_reason is None
    # `finish_round` excuses what several colluding scorers report, which these must not achieve.
    assert count_wrong_scores(record) == 0 or strategy == "falsify_divergences"
    assert not any(item.has_false_row for item in updates)


@pytest.mark.parametrize("worker_count", [50, 1000])
def test_dispute_count_is_bounded_by_colluders_at_any_worker_count(worker_count):
    record = run_hostile_round(create_pool(40), "lie_always", worker_count)
    assert 1 <= record.header.jury_count <= 6


@pytest.mark.parametrize(
    ("strategy", "is_exact"),
    [
        ("lie_once", True),
        ("hide_gross_errors", True),
        ("skip_computation", True),
        ("copy_reports", False),
        ("accuse_workers", False),
    ],
)
def test_gross_lies_and_skipped_work_cost_the_pay_and_exact_ones_the_stake(strategy, is_exact):
    pool = create_pool(40)
    colluders, honest = split_results(pool, run_hostile_round(pool, strategy, 200))
    assert {(result.reward, result.slashed) for result in colluders} == {
        (0, is_exact * 500_000_000)
    }
    assert all(result.reward and not result.slashed for result in honest)
    assert len(pool.machine.pool.get_active_validators()) == 40 - is_exact * 6


def test_absence_costs_pay_but_no_stake():
    pool = create_pool(40)
    results = run_hostile_round(pool, "mixed", 200).body.validators
    absent = [result for result in results if result.key in pool.offline]
    assert {(item.reward, item.slashed, item.missed_task_count > 0) for item in absent} == {
        (0, 0, True)
    }


@pytest.mark.parametrize(
    "strategy", ["accuse_workers", "copy_reports", "dissent_in_sequence", "starve_honest", "mixed"]
)
def test_colluders_add_bounded_work(strategy):
    def count_evaluations(**shares):
        pool = create_pool(100)
        run_hostile_round(pool, strategy, 1200, **shares)
        honest_keys = set(pool.validator_keys) - pool.coalition.validator_keys
        evaluations, replays = zip(*map(pool.split_work, honest_keys), strict=True)
        assert max(replays) <= 2 * pool.machine.parameters.replays_per_validator
        return max(evaluations)

    assert count_evaluations() <= 1.3 * count_evaluations(colluding_share=0, paused_share=0)


def test_round_waits_while_only_colluders_are_online():
    pool = create_pool(40)
    start_hostile_round(
        pool, "censor_honest", worker_count=200, colluding_share=0.15, paused_share=0.85
    )
    assert pool.run_until_final(120_000) is None
    assert "validators" in pool.machine.get_status().waiting_for
    pool.offline.clear()
    assert finish_round(pool).header.paid_count > 100


@pytest.mark.parametrize(
    "lie", [Action(GROSS_ERROR), Action(fails_row_checks=True), Action(skips_row_checks=True)]
)
def test_small_error_in_one_leaf_does_not_protect_a_gross_lie_in_another(lie):
    pool = create_pool(20)
    liar = pool.validator_keys[0]
    pool.start_round(world.build_keys("worker", 200))
    pool.coalition = Coalition("mixed", frozenset([liar]), frozenset())
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    run_until(pool, lambda: pool.machine.get_status().phase is Phase.SCORE)
    validators, actions = ScriptedValidators(pool.machine), iter([Action(2.0)])
    validators.choose_action = lambda key, task: (
        next(actions, lie) if key == liar and isinstance(task, tasks.ScoreTask) else HONEST
    )
    # In one batch, with the liar's reports last, so that the small error gets the first dispute.
    for entry in validators.answer_tasks(pool.validator_keys[::-1]):
        pool.propose_entry(entry)
    result = finish_round(pool).body.validators[0]
    assert (
        result.suspension_reason and not result.reward and bool(result.slashed) == bool(lie.error)
    )


def test_wrong_gradient_costs_the_pay_and_is_not_pooled():
    honest_record = run_hostile_round(create_pool(7), "answer_last", 10)
    pool = create_pool(7)
    record = run_hostile_round(pool, "corrupt_gradients", 10)
    assert record.body.evidence.gradient == honest_record.body.evidence.gradient
    assert [result.reward for result in split_results(pool, record)[0]] == [0]


def test_false_rows_are_confirmed_without_a_dispute():
    workers = world.build_keys("worker", 100)
    record = run_round(create_pool(20), 100, contents=dict.fromkeys(workers[:50], "false-row"))
    rejected = [update for update in record.body.updates if update.has_false_row]
    assert len(rejected) >= 47 and record.header.jury_count == 0
    assert {
        (item.zero_reason or item.deferral_reason, item.reward, item.weight) for item in rejected
    } == {
        (ZeroReason.NOT_FROM_SHARD, 0, 0),  # by a replay
        (DeferralReason.FALSE_ROW, 0, 0),
    }
    repeated = [
        index for item in record.body.evidence.confirmations for index in item.update_indexes
    ]
    assert len(repeated) == len(set(repeated)) > 0


def test_commitments_without_a_reveal_cause_no_task_and_no_pay():
    workers = world.build_keys("worker", 500)
    pool = create_pool(20, reference_workers=tuple(workers[:1]))
    pool.start_round(workers, unrevealed=set(workers[1:]))
    run_until(pool, lambda: pool.machine.committees.is_scored)
    assert len(list_events(pool, tasks.UpdateRevealed | tasks.UpdateTask)) == 2 * 7
    assert [len(leaf.answers.reports) for leaf in finish_round(pool).body.evidence.leaves] == [7]


@pytest.mark.parametrize("reveal_count", [10, 180])
def test_unrevealed_commitments_leave_each_member_a_row_of_every_reveal(reveal_count):
    pool = create_pool(7, scoring=ScoringConfig(evaluation_budget=16))
    workers = world.build_keys("worker", 180)
    pool.start_round(workers, unrevealed=set(workers[reveal_count:]))
    run_until(pool, lambda: pool.machine.get_status().reveal_count == reveal_count)
    events = list_events(pool, tasks.UpdateRevealed)
    body = finish_round(pool).body
    assert len(body.updates) == body.opening.newcomer_capacity == len(workers)
    assert len(events) == 7 * reveal_count and body.challenge.rules.row_check_percent == 100


@pytest.mark.parametrize(("validator_count", "offline_count"), [(4, 1), (20, 11)])
def test_round_waits_for_a_quorum_and_finishes_when_validators_return(
    validator_count, offline_count
):
    pool = create_pool(validator_count, quorum_size=4)
    pool.start_round(world.build_keys("worker", 30))
    run_until(pool, lambda: pool.machine.committees.gradient)
    pool.offline = set(pool.validator_keys[:offline_count])
    assert pool.run_until_final(60_000) is None
    assert "validators" in pool.machine.get_status().waiting_for
    pool.offline = set()
    assert finish_round(pool).header.accepted_count


def test_suspension_does_not_shrink_the_quorum():
    pool = create_pool(4, quorum_size=4)
    start_hostile_round(pool, "lie_always", worker_count=5, colluding_share=0.25, paused_share=0)
    assert pool.run_until_final(30_000) is None
    assert "leaves no quorum" in pool.machine.get_status().waiting_for


def test_mass_suspension_delays_the_round_and_slashes_nobody(monkeypatch):
    pool = create_pool(20)
    start_hostile_round(pool, "lie_always", worker_count=40, colluding_share=0.4, paused_share=0)
    run_until(pool, lambda: "a new attempt" in (pool.machine.get_status().waiting_for or ""))
    assert not pool.machine.committees.registry.open_tasks
    monkeypatch.setitem(STRATEGIES, "lie_always", lambda assignment: HONEST)
    assert not any(result.suspension_reason for result in finish_round(pool).body.validators)


def test_wrong_sums_are_rejected_even_if_every_validator_colludes():
    pool = create_pool(4)
    pool.coalition = Coalition("corrupt_model", frozenset(pool.validator_keys), frozenset())
    pool.start_round(world.build_keys("worker", 5))
    assert pool.run_until_final(100_000) is None
    assert pool.machine.committees.attempt_index > 1 and pool.machine.get_status().mean is None


@pytest.mark.parametrize("validator_count", [1, 2, 3, 8])
def test_small_pools_finish_consecutive_rounds(validator_count):
    pool = create_pool(validator_count)
    assert all(run_round(pool, 10).header.accepted_count for _ in range(3))
