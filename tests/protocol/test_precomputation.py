"""Which row gradients members compute ahead, and the grace of those that they cannot."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees import precomputation, tasks
from hearthline.protocol.committees.costs import compute_row_gradients_size
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.scoring.rules import compute_rules
from tests.support.committees import finish_round, list_events, predict_draws, run_until
from tests.support.simulation import (
    build_parameters,
    create_pool,
    open_machine,
)

WORKERS = world.build_keys("worker", 60)


def list_assignments(pool):
    events = list_events(pool, tasks.CommitsAssigned)
    return [(key, item.shard, item.check_seed) for key, event in events for item in event.commits]


def test_members_learn_the_shards_and_seeds_of_their_later_reveals(monkeypatch):
    monkeypatch.setattr(precomputation, "_SEEDS_PER_BATCH", 100)
    pool = create_pool(20)
    pool.start_round(WORKERS)
    assert 100 <= len(list_assignments(pool)) < 7 * len(WORKERS)
    run_until(pool, lambda: pool.machine.get_status().reveal_count == len(WORKERS))
    events = list_events(pool, tasks.UpdateRevealed)
    expected = {(key, update.shard, update.check_seed) for key, update in events}
    assert set(list_assignments(pool)) == expected and len(expected) == 7 * len(WORKERS)


def test_unrevealed_commitments_of_new_keys_do_not_displace_established_keys(monkeypatch):
    monkeypatch.setattr(precomputation, "compute_precomputation_limit", lambda *_: 10)
    pool = create_pool(7)
    pool.start_round(WORKERS[:10])
    established = {item.commit.key for item in finish_round(pool).body.updates if item.weight}
    pool.start_round(WORKERS[::-1], unrevealed=WORKERS[10:])
    workers = {shard.worker for _, shard, _ in list_assignments(pool)}
    assert len(workers) == 10 and len(established) > 5 and established <= workers


@pytest.mark.parametrize("value_count", [2**20, 2**27])
def test_limit_bounds_evaluations_and_bytes_for_any_number_of_commitments(value_count):
    spec = replace(world.SPEC, layout=(TensorSpec("adapter", (value_count,)),))
    opening = open_machine(scoring=ScoringConfig(mode="exact")).get_opening()
    rules, budget = compute_rules(spec, opening, 10**6), ScoringConfig().evaluation_budget
    limit = precomputation.compute_precomputation_limit(spec, opening.parameters, rules)
    assert 0 < limit * rules.row_tokens_per_update <= budget * spec.batch_token_count
    assert limit * compute_row_gradients_size(spec, rules) <= precomputation.MAX_PRECOMPUTED_SIZE


def run_slowest_members(reveal_window_ms):
    """Return the model time that grace allowed, after checking that no member missed it."""
    parameters = build_parameters(evaluation_time_ms=4000, reveal_window_ms=reveal_window_ms)
    pool = SimulatedPool(7, parameters, timing=Timing(speed_range=(1, 1)))
    pool.start_round(world.build_keys("worker", 200))
    for key in pool.validator_keys[:4]:  # a quorum that needs no time
        pool.validators[key].thread._ms_per_unit = 0
    backlog = pool.machine.committees.attempt.context.backlog
    assert {len(update.scorers) for update in finish_round(pool).body.updates} == {7}
    return max(backlog.total_compute_ms)


def test_grace_shrinks_only_for_gradients_that_the_slowest_member_has(monkeypatch):
    precomputed_ms, unfinished_ms = run_slowest_members(300_000), run_slowest_members(20_000)
    monkeypatch.setattr(precomputation, "MAX_PRECOMPUTED_SIZE", 0)
    assert 2 * precomputed_ms < unfinished_ms == run_slowest_members(300_000)


def start_accusing_round(pool, workers):
    """Return four members of one committee that need no time. Only 30 `workers` reveal."""
    members = predict_draws(pool, len(workers)).committees[0]
    colluders = frozenset(pool.validator_keys[index] for index in members[:4])
    pool.coalition = Coalition("accuse_workers", colluders, frozenset())
    pool.start_round(workers, unrevealed=set(workers[30:]))
    for key in colluders:
        pool.validators[key].thread._ms_per_unit = 0
    return colluders


def test_four_fast_colluders_only_defer_pay_in_a_full_pool():
    scoring, workers = ScoringConfig(evaluation_budget=16), world.build_keys("worker", 334)
    durations_ms = {"evaluation_time_ms": 8000, "reveal_window_ms": 200_000, "task_timeout_ms": 500}
    parameters = build_parameters(seats_per_validator=1, scoring=scoring, **durations_ms)
    pool = SimulatedPool(13, parameters, timing=Timing(speed_range=(1, 1)))  # the slowest supported
    start_accusing_round(pool, workers)
    body = finish_round(pool).body
    assert len(body.updates) == len(workers) and body.challenge.rules.row_check_percent == 100
    revealed = [update for update in body.updates if update.reveal]
    assert any(update.has_false_row for update in revealed)
    assert all(update.reward or update.deferred_reward for update in revealed)
