"""The state machine against every strategy of the coalition."""

import statistics

import pytest

from hearthline.bench.coalition.knowledge import Coalition
from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.simulation import world
from hearthline.bench.simulation.audit import find_violations
from hearthline.bench.simulation.pool import start_hostile_round
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.entries import ModelEntry, SumEntry
from hearthline.protocol.records import Phase
from tests.support.simulation import create_pool


def run_round(strategy, colluding_share=0.15, paused_share=0.05, worker_count=1200):
    pool = create_pool(100)
    start_hostile_round(
        pool,
        strategy,
        worker_count=worker_count,
        colluding_share=colluding_share,
        paused_share=paused_share,
    )
    return pool, pool.run_until_final()


def get_max_honest_evaluations(pool):
    honest = set(pool.validator_keys) - pool.coalition.validator_keys
    return max(map(pool.get_evaluation_count, honest))


@pytest.fixture(scope="module")
def honest_pool():
    return run_round("mixed", 0, 0)[0]


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_strategy_changes_no_answer_and_adds_bounded_work(strategy, honest_pool):
    pool, record = run_round(strategy)
    assert find_violations(record, pool.coalition.validator_keys) == []
    assert record.header.reveal_count == 1200
    assert get_max_honest_evaluations(pool) <= 1.3 * get_max_honest_evaluations(honest_pool)


@pytest.mark.parametrize("worker_count", [300, 5000])
def test_jury_count_is_bounded_by_colluders_at_any_worker_count(worker_count):
    _, record = run_round("lie_always", worker_count=worker_count)
    assert 0 < record.header.jury_count <= 15


def test_gross_liars_are_slashed_and_ejected():
    pool, record = run_round("lie_once")
    slashed = {result.key for result in record.body.validators if result.slashed}
    assert slashed == pool.coalition.validator_keys
    assert slashed.isdisjoint(pool.machine.pool.get_active_validators())


def test_small_errors_suspend_without_slashing():
    pool, record = run_round("avoid_slashing")
    convicted = {result.key for result in record.body.validators if result.conviction}
    assert convicted == pool.coalition.validator_keys
    assert not any(result.slashed for result in record.body.validators)


def test_lying_and_silence_earn_less_than_honest_work():
    pool, record = run_round("lie_once")
    results = {result.key: result for result in record.body.validators}
    honest = results.keys() - pool.coalition.validator_keys - pool.offline
    assert statistics.mean(results[key].reward for key in honest) > 0
    assert {results[key].reward for key in results.keys() - honest} == {0}
    assert all(results[key].missed_seat_count and not results[key].slashed for key in pool.offline)


def test_wrong_sum_is_rejected_when_its_whole_committee_colludes():
    workers, preview = world.build_keys("worker", 400), create_pool(40)
    preview.start_round(workers)
    opening, seed = preview.machine.get_opening(), derive_seed(preview.secret, "round", 1)
    committee = Assignment(world.SPEC, opening, seed, len(workers), 0).committees[0]
    colluders = frozenset(opening.validators[index] for index in committee)

    pool = create_pool(40)
    pool.coalition = Coalition("corrupt_model", colluders, frozenset())
    pool.start_round(workers)
    record = pool.run_until_final()

    assert find_violations(record, colluders) == []
    convictions = {item.key: item.conviction for item in record.body.validators if item.slashed}
    assert convictions.keys() == colluders
    assert all("checksum" in conviction for conviction in convictions.values())


def test_round_waits_for_a_quorum_and_finishes_when_validators_return():
    pool = create_pool(40)
    start_hostile_round(
        pool, "censor_honest", worker_count=200, colluding_share=0.15, paused_share=0.85
    )
    assert pool.run_until_final(timeout_ms=120_000) is None
    status = pool.machine.get_status()
    assert status.phase is Phase.SCORE
    assert "quorum of 4 validators" in status.waiting_for

    pool.offline.clear()
    assert find_violations(pool.run_until_final(), pool.coalition.validator_keys) == []


def test_mass_suspension_delays_the_round_and_slashes_nobody():
    pool = create_pool(20)
    start_hostile_round(pool, "lie_always", worker_count=100, colluding_share=0.4, paused_share=0)
    assert pool.run_until_final(timeout_ms=25_000) is None
    assert "mixed versions" in pool.machine.get_status().waiting_for

    pool.offline = set(pool.coalition.validator_keys)
    record = pool.run_until_final()
    assert find_violations(record, frozenset()) == []


@pytest.mark.parametrize("lost_type", [SumEntry, ModelEntry])
def test_round_recovers_from_lost_merge_results(lost_type):
    pool = create_pool(20)
    pool.is_entry_lost = lambda entry: isinstance(entry, lost_type)
    pool.start_round(world.build_keys("worker", 100))
    assert pool.run_until_final(timeout_ms=40_000) is None
    assert pool.machine.get_status().phase is Phase.MERGE

    pool.is_entry_lost = lambda entry: False
    assert find_violations(pool.run_until_final(), frozenset()) == []


@pytest.mark.parametrize("validator_count", [1, 2, 3, 7, 8])
def test_small_pools_finish_consecutive_rounds(validator_count):
    pool = create_pool(validator_count)
    for number in (1, 2):
        pool.start_round(world.build_keys("worker", 12))
        record = pool.run_until_final()
        assert record.header.round_number == number and record.header.step > 0
        assert find_violations(record, frozenset()) == []
