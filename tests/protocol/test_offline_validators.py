"""When a validator without a stream loses its grace period."""

from collections import Counter

import pytest

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.coordinator.presence import list_offline_validators
from hearthline.protocol.entries import ValidatorsOffline
from tests.support.simulation import fit_parameters, open_machine


def start_round(stopped_count, quorum_size=2):
    """Return three validators of a large model, which are three times as fast as required."""
    parameters = fit_parameters(
        3, quorum_size=quorum_size, evaluation_time_ms=45_000, reveal_window_ms=120_000
    )
    pool = SimulatedPool(3, parameters, timing=Timing(speed_range=(0.3, 0.36)))
    pool.offline = set(pool.validator_keys[:stopped_count])
    pool.start_round(world.build_keys("worker", 4))
    return pool


def measure_lock_ms(pool, *offline_sets):
    """Log each of `offline_sets`, and return the time at which all leaves are locked."""
    for validators in offline_sets:
        pool.propose_entry(ValidatorsOffline(1, validators))
    attempt = pool.machine.committees.attempt
    while not attempt.has_all_reveals or attempt.waves.unlocked_count:
        pool.run_batch()
    return pool.machine.time_ms


def test_majority_does_not_wait_for_an_offline_validator():
    complete_ms = measure_lock_ms(start_round(0))
    assert measure_lock_ms(start_round(1)) > complete_ms + 100_000
    assert measure_lock_ms(pool := start_round(1), (0,)) < complete_ms + 30_000
    assert pool.run_until_final().header.accepted_count


def test_in_round_audits_do_not_wait_for_an_offline_validator():
    offline, silent = start_round(1), start_round(1)
    offline.propose_entry(ValidatorsOffline(1, (0,)))
    times_ms = [
        pool.run_until_final().diagnostics.timeline_ms["scored"] for pool in (offline, silent)
    ]
    assert times_ms[0] < times_ms[1] - 30_000


def test_reconnected_validator_gets_its_grace_period_back():
    offline_ms = measure_lock_ms(start_round(1), (0,))
    assert measure_lock_ms(start_round(1), (0,), ()) > offline_ms + 100_000


def test_validator_that_answers_is_not_offline():
    pool = start_round(0)
    measure_lock_ms(pool, (0, 1, 2, 99))
    pool.propose_entry(ValidatorsOffline(1, (0, 1, 2)))
    pool.run_batch()
    registry = pool.machine.committees.registry
    assert not registry.offline and not registry.unresponsive


def test_minority_with_a_quorum_still_waits_for_an_offline_validator():
    pool = start_round(1, quorum_size=1)
    pool.propose_entry(ValidatorsOffline(1, (0,)))
    committees = pool.machine.committees
    while committees.gradient is None:
        pool.run_batch()
    pool.validators[pool.validator_keys[1]].is_paused = True
    while not committees.attempt.waves.closed_count:
        pool.run_batch()
    committees.registry.unresponsive.add(1)  # as after a missed grace period
    measure_lock_ms(pool)
    assert committees.clock_ms > committees.attempt.waves.leaves[0].due_ms[0]


@pytest.mark.parametrize(
    ("validator_count", "stopped_count", "expected"),
    [(3, 0, []), (3, 1, [0]), (4, 2, []), (7, 3, [0, 1, 2]), (8, 1, [])],
)
def test_only_a_minority_of_a_single_committee_is_listed(validator_count, stopped_count, expected):
    registry = open_machine(validator_count).committees.registry
    assert list_offline_validators(registry, Counter(registry.keys[stopped_count:])) == expected
