"""Colluders add at most a second to a round, or lose stake. All times are simulated."""

import functools

import pytest
from msgspec.structs import replace

from benchmarks.certification import DELAY_SIZES, measure_round
from devtools.simulation import world
from devtools.simulation.histories import list_problems
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.tasks import UpdateRevealed
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import (
    finish_round,
    get_finality_ms,
    run_hostile_round,
    run_until,
    split_results,
)
from tests.support.simulation import build_parameters, create_pool

WORKERS = world.build_keys("worker", 20)


def create_fitted_pool():
    """Return a pool whose announced replays fit the commit window, but no further ones a round."""
    training = TrainingConfig(shard_sequence_count=1024)
    # An early close would leave the rest of the commit window to further replays.
    windows = {"commit_window_ms": 60_000, "reveal_window_ms": 6000, "early_close_ms": 0}
    parameters = build_parameters(training=training, **windows)
    return SimulatedPool(40, parameters)


@functools.cache
def measure_control_ms(worker_count):
    options = {"colluding_share": 0, "are_vetted": True}
    return get_finality_ms(
        run_hostile_round(create_fitted_pool(), "mixed", worker_count, **options)
    )


@pytest.mark.parametrize("worker_count", [20, 150], ids=["covered", "sampled"])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_colluders_add_at_most_a_second_or_lose_stake(strategy, worker_count):
    pool = create_fitted_pool()
    record = run_hostile_round(pool, strategy, worker_count, are_vetted=True)
    colluders, honest = split_results(pool, record)
    added_ms = get_finality_ms(record) - measure_control_ms(worker_count)
    assert added_ms <= 1000 or any(result.slashed for result in colluders)
    assert not any(result.slashed for result in honest)
    assert record.header.accepted_count >= 0.3 * worker_count


@pytest.mark.parametrize(
    ("size_index", "strategy", "seed"),
    [(2, "stall_selectively", 3), (2, "answer_never", 2), (4, "answer_never", 0)],
)
def test_silent_colluders_that_leave_a_leaf_no_quorum_add_at_most_a_second(
    size_index, strategy, seed
):
    control, attacked = (
        measure_round(None, DELAY_SIZES[size_index], name, seed) for name in ("", strategy)
    )
    assert attacked[0] <= control[0] + 1 and attacked[1:] == (0, [])


def run_overestimated_round(offline_count):
    """Validators are 100 times as fast as the parameters require. Some stop before the reveals."""
    parameters = build_parameters(evaluation_time_ms=20_000)
    pool = SimulatedPool(12, parameters, timing=Timing(speed_range=(0.005, 0.01)))
    pool.start_round(world.build_keys("worker", 120))
    pool.offline = set(pool.validator_keys[:offline_count])
    registry = pool.machine.committees.registry
    return finish_round(pool), registry


def test_backups_replace_the_wait_for_the_modelled_backlog_of_silent_members():
    (control, _), (record, registry) = map(run_overestimated_round, (0, 2))
    assert get_finality_ms(record) <= get_finality_ms(control) + 1000
    assert min(len(update.scorers) for update in record.body.updates) >= 7
    assert not registry.unresponsive  # they keep their whole grace in a leaf with fewer reports


def test_early_waves_close_and_lock_before_the_deadline_despite_an_overestimated_backlog():
    parameters = build_parameters(evaluation_time_ms=20_000, reveal_window_ms=120_000)
    pool = SimulatedPool(12, parameters, timing=Timing(speed_range=(0.005, 0.01)))
    pool.start_round(world.build_keys("worker", 400))
    pool.offline = set(pool.validator_keys[:2])
    machine, waves = pool.machine, pool.machine.committees.attempt.waves
    run_until(pool, lambda: machine.time_ms > machine.get_status().reveal_deadline_ms - 1000)
    assert (waves.closed_count, waves.unlocked_count) == (2, 0)
    finish_round(pool)


def test_modelled_backlog_is_awaited_while_over_a_quarter_of_the_members_may_be_slow():
    assert get_finality_ms(run_overestimated_round(4)[0]) > 10_000


@pytest.mark.parametrize("mode", ["replayed", "open"])
def test_backups_check_rows_only_under_open_training(mode):
    pool = create_pool(12, training=TrainingConfig(mode=mode))
    pool.offline = set(pool.validator_keys[:4])
    pool.start_round(world.build_keys("worker", 120))
    committees = pool.machine.committees
    finish_round(pool)
    draws, checks = committees.attempt.context.draws, {True: set(), False: set()}
    for index, feed in enumerate(committees.registry.feeds):
        for event in (item for item in feed if isinstance(item, UpdateRevealed)):
            is_member = index in draws.committees[draws.committee_indexes[event.update_index]]
            checks[is_member].add(event.has_row_check)
    assert checks == {True: {True}, False: {mode == "open"}}


def run_covered_round(strategy, vetted_keys, contents=None):
    pool = create_fitted_pool()
    pool.coalition = Coalition(
        strategy, frozenset(pool.validator_keys[:6]), frozenset(contents or ())
    )
    pool.vet_workers(vetted_keys)
    pool.start_round(WORKERS, contents)
    return pool, finish_round(pool)


@pytest.mark.parametrize("strategy", ["ignore_samples", "contradict_samples"])
def test_unfinished_vote_confirms_only_the_honest_update_of_a_vetted_key(strategy):
    pool, record = run_covered_round(strategy, WORKERS[:14], dict.fromkeys(WORKERS[:4], "poison"))
    verdicts = [update.replay for update in record.body.updates]
    assert set(verdicts[:4]) <= {ReplayVerdict.FAILED, ReplayVerdict.UNDECIDED}
    assert ReplayVerdict.CONFIRMED in set(verdicts[4:14]) - set(verdicts[14:])
    assert ReplayVerdict.UNDECIDED in verdicts[14:]
    assert list_problems(pool.genesis_json, [record]) == []


@pytest.mark.parametrize(
    ("change_vote", "expected"),
    [
        (lambda vote: [], "expected undecided"),
        (lambda vote: [replace(vote, reports=vote.reports[:5])], "too few"),
        (lambda vote: [replace(vote, reports=vote.reports[:1] * 6)], "two answers"),
        (lambda vote: [replace(vote, sketch=bytes(len(vote.sketch)))], "too few"),
        (lambda vote: [replace(vote, offset=(vote.offset + 9) % 40)], "not drawn"),
    ],
)
def test_verify_rejects_a_changed_confirmed_vote(change_vote, expected):
    pool, record = run_covered_round("ignore_samples", WORKERS)
    first, *others = record.body.evidence.confirmed_votes
    evidence = replace(record.body.evidence, confirmed_votes=(*change_vote(first), *others))
    record = replace(record, body=replace(record.body, evidence=evidence))
    assert expected in " ".join(find_evidence_problems(pool.machine.pool_id, world.SPEC, record))


def test_fast_votes_on_unrevealed_partial_shards_do_not_end_the_wait_for_others():
    training = TrainingConfig(shard_sequence_count=4096)
    options = {"commit_window_ms": 120_000, "reveal_window_ms": 6000, "training": training}
    pool, sybils = SimulatedPool(40, build_parameters(**options)), world.build_keys("sybil", 40)
    pool.vet_workers(WORKERS[:2])
    pool.reserve_slots(WORKERS[:2] + sybils)  # too many for a vote each, until the commits close
    sequence_counts = dict.fromkeys(sybils[:6], 8)
    pool.submit_updates(WORKERS[:2] + sybils[:6], None, sybils, sequence_counts)
    record = finish_round(pool)
    assert record.header.accepted_count == 2
    assert list_problems(pool.genesis_json, [record]) == []


def test_vote_on_a_late_key_does_not_extend_the_wait():
    training = TrainingConfig(shard_sequence_count=4096)
    options = {"commit_window_ms": 120_000, "reveal_window_ms": 6000, "training": training}
    pool = SimulatedPool(40, build_parameters(**options))
    pool.reserve_slots(WORKERS[:8])
    while pool.machine.get_status().commit_deadline_ms - pool.machine.time_ms > 1000:
        pool.run_batch()
    opening = pool.machine.get_opening()
    pool.propose_entry(world.build_reservation(pool.machine.pool_id, opening, WORKERS[8]))
    pool.submit_updates(WORKERS[:9])
    verdicts = [update.replay for update in finish_round(pool).body.updates]
    assert verdicts == [ReplayVerdict.PASSED] * 8 + [ReplayVerdict.UNDECIDED]
