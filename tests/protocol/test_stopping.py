"""A pool stops training at its limits, and still vests what it owes."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.entries import EvaluationEntry, SetParameters, SetPaused
from tests.support.simulation import apply_entry, create_pool

WORKERS = world.build_keys("worker", 20)


def run_until_idle(pool):
    headers = []
    while not headers or not pool.machine.get_status().waiting_for:
        pool.start_round(WORKERS)
        headers.append(pool.run_until_final().header)
        assert len(headers) < 40
        if pool.machine.pool.awaits_evaluation:  # as after a timeout
            pool.machine.pool.progress.add_evaluation(headers[-1].model.digest, None)
    return headers


@pytest.mark.parametrize(
    ("limit", "trained_count"),
    [({"max_rounds": 2}, 2), ({"target_loss": 10.0}, 1), ({"plateau_rounds": 2}, 3)],
)
def test_limit_stops_training_and_audits_continue_until_all_pay_has_vested(limit, trained_count):
    pool = create_pool(7, **limit)
    headers, status = run_until_idle(pool), pool.machine.get_status()
    assert sum(header.commit_count > 0 for header in headers) == trained_count < len(headers)
    assert next(iter(limit)).removesuffix("_rounds") in status.stop_reason
    assert (
        sum(item.vested_amount - item.worker_reward - item.deferred_amount for item in headers) == 0
    )
    parameters = replace(pool.machine.pool.parameters, **dict.fromkeys(limit, 0))
    apply_entry(pool.machine, SetParameters(parameters))
    assert pool.machine.get_opening().capacity and not pool.machine.get_status().stop_reason


@pytest.mark.parametrize(("loss", "is_training"), [(10**6, False), (10**8, True), (None, True)])
def test_no_round_trains_before_the_latest_model_is_compared_with_target_loss(loss, is_training):
    pool = create_pool(7, target_loss=0.01)
    pool.start_round(WORKERS)
    header, machine = pool.run_until_final().header, pool.machine
    assert header.evaluation_loss > 10**7
    apply_entry(machine, EvaluationEntry(pool.genesis.initial_model.digest, loss))
    assert "target_loss" in machine.get_status().waiting_for and not machine.get_opening()
    apply_entry(machine, EvaluationEntry(header.model.digest, loss))
    assert bool(machine.get_opening().capacity) == is_training


def test_resume_continues_after_a_plateau():
    pool = create_pool(7, plateau_rounds=1)
    run_until_idle(pool)
    apply_entry(pool.machine, SetPaused(False))
    assert pool.machine.get_opening().capacity


@pytest.mark.parametrize("total_budget", [300, 2500])
def test_total_budget_is_never_exceeded(total_budget):
    pool = create_pool(7, total_budget=total_budget, round_reward=1000, full_reward_worker_count=10)
    headers, status = run_until_idle(pool), pool.machine.get_status()
    spent_amount = sum(
        header.worker_reward + header.validator_reward + header.released_amount
        for header in headers
    )
    assert max(0, total_budget - 1000) < spent_amount == status.spent_amount <= total_budget
    assert "total_budget" in status.stop_reason and not status.pending_amount


def test_stop_reason_states_the_spent_amount_of_the_status_apart_from_reserved_refunds():
    machine = create_pool(7, total_budget=10_000, round_reward=1000, reward_unit="EUR").machine
    machine.pool.progress.spent_amount, machine.pool.progress.reserved_amount = 7000, 3000
    assert machine.get_status().spent_amount == 7000
    assert machine.pool.get_stop_reason().startswith(
        "7,000 EUR of total_budget (10,000) is spent, 3,000 EUR is reserved for refunds, and the"
    )
