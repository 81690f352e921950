"""How a round proceeds when many validators are silent, as after the loss of a site."""

import pytest

from devtools.simulation import world
from devtools.simulation.timing import Timing
from hearthline.protocol.committees.entries import AvoidValidators
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.records import Phase
from tests.support.committees import (
    finish_round,
    get_answered_task,
    hold_entries,
    predict_draws,
    release_entries,
    run_until,
)
from tests.support.simulation import VettedPool, build_parameters, create_vetted_pool

WORKERS = world.build_keys("worker", 400)


def measure_quorum_delay_ms(seed, offline_count):
    """Return the time from the reports, held until 4 s after the seal, to each leaf's quorum."""
    pool = create_vetted_pool(15, seed, reveal_window_ms=3000)
    pool.start_round(WORKERS[:30])
    machine, leaves = pool.machine, pool.machine.committees.attempt.waves.leaves
    reports = hold_entries(pool, lambda entry: isinstance(get_answered_task(pool, entry), Leaf))
    pool.offline = set(pool.validator_keys[:offline_count])
    run_until(pool, lambda: machine.get_status().phase is not Phase.REVEAL)
    release_ms = machine.time_ms + 4000
    run_until(pool, lambda: machine.time_ms >= release_ms)
    release_entries(pool, reports)
    while machine.time_ms < release_ms + 60_000 and not all(leaf.has_quorum for leaf in leaves):
        pool.run_batch()
    return machine.time_ms - release_ms


def test_leaves_have_a_quorum_at_once_if_all_validators_report():
    assert measure_quorum_delay_ms(0, offline_count=0) < 1000


def test_offline_third_of_the_validators_delays_a_quorum_by_at_most_4_s():
    assert max(measure_quorum_delay_ms(seed, offline_count=5) for seed in range(8)) <= 4000


def start_round_with_lost_site(seed):
    pool = VettedPool(
        60, build_parameters(reveal_window_ms=20_000), seed, Timing(detection_ms=4000)
    )
    pool.start_round(WORKERS)
    run_until(pool, lambda: pool.machine.committees.gradient)
    pool.pause_validators(pool.validator_keys[::3], 0, 0)
    run_until(pool, lambda: pool.machine.committees.registry.avoided)
    return pool, set(pool.machine.committees.registry.avoided)


@pytest.mark.parametrize("seed", range(3))
def test_leaves_have_backups_for_avoided_members_before_the_deadline(seed):
    pool, avoided = start_round_with_lost_site(seed)
    machine, leaves = pool.machine, pool.machine.committees.attempt.waves.leaves
    run_until(pool, lambda: machine.time_ms > machine.get_status().reveal_deadline_ms - 1500)
    assert any(leaf.backups for leaf in leaves)
    assert not any(leaf.count_missing(leaf.awaited & avoided) for leaf in leaves)
    finish_round(pool)


def test_avoided_validators_get_no_new_sums():
    pool, avoided = start_round_with_lost_site(0)
    committees = pool.machine.committees
    first_id = committees.registry.task_count
    finish_round(pool)
    sums = [item for item in committees.attempt.list_sums() if item.task_id >= first_id]
    assert sums and all(avoided.isdisjoint(item.assigned_ms) for item in sums)


def test_avoided_member_keeps_its_grace_period():
    pool = create_vetted_pool(20, grace_ms=5000)
    member = predict_draws(pool, 22).committees[0][0]
    pool.offline = {pool.validator_keys[member]}
    pool.start_round(WORKERS[:22])
    pool.propose_entry(AvoidValidators(1, (member, 2**53)))
    run_until(pool, lambda: pool.machine.get_status().phase is Phase.SCORE)
    assert pool.run_until_final(4500) is None
    pool.offline, registry = set(), pool.machine.committees.registry
    assert any(member in update.scorers for update in finish_round(pool).body.updates)
    assert member not in registry.avoided


def test_step_vote_with_many_avoided_voters_survives_a_further_failure_without_a_draw():
    pool = create_vetted_pool(100, evaluation_time_ms=2000, step_candidates=(600,))
    voters = list(predict_draws(pool, 10).iterate_loss_voters(1))
    pool.start_round(WORKERS[:10])
    attempt = pool.machine.committees.attempt
    run_until(pool, lambda: attempt.is_scored)
    pool.offline = {pool.validator_keys[item] for item in voters[:20] + voters[41:45]}
    pool.propose_entry(AvoidValidators(1, tuple(voters[:20] + voters[41:45])))
    run_until(pool, lambda: len(attempt.step_votes) > 1 and attempt.step_votes[1].answered_ms)
    vote = attempt.step_votes[1]
    draw_count = vote.draw_count
    pool.pause_validators([pool.validator_keys[min(vote.awaited & set(voters[20:41]))]], 0, 0)
    finish_round(pool)
    assert vote.draw_count == draw_count > 45


def test_gradient_votes_replace_avoided_voters_before_any_timeout():
    pool = create_vetted_pool(60, evaluation_time_ms=2000)
    pool.start_round(WORKERS[:10])
    registry, votes = (
        pool.machine.committees.registry,
        pool.machine.committees.attempt.gradients.votes,
    )
    avoided = set(range(0, 60, 3))
    pool.pause_validators([pool.validator_keys[item] for item in avoided], 0, 0)
    pool.propose_entry(AvoidValidators(1, tuple(avoided)))
    assert any(vote.count_missing(vote.awaited & avoided) for vote in votes)
    run_until(pool, lambda: not any(vote.count_missing(vote.awaited & avoided) for vote in votes))
    assert not any(vote.answered_ms for vote in votes) and registry.avoided == avoided
    finish_round(pool)
