"""Momentum arithmetic, and the velocity's path through the state machine."""

import numpy as np
import pytest

from devtools.simulation import world
from devtools.simulation.checks import find_violations
from hearthline.protocol.arithmetic.merge import apply_momentum
from hearthline.protocol.entries import Batch, SetParameters
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import MAX_MOMENTUM
from hearthline.protocol.pool_state import decode_state
from tests.support.simulation import apply_entry, build_parameters, create_pool

WORKERS = world.build_keys("worker", 6)


def run_round(pool):
    pool.start_round(WORKERS)
    record = pool.run_until_final()
    assert not find_violations(record, frozenset())
    return record


@pytest.mark.parametrize("momentum", [0, 1, 500, 700, MAX_MOMENTUM])
def test_arithmetic_equals_unbounded_integers_for_extreme_means(momentum):
    mean = np.array([-(2**15), -5, -1, 0, 1, 5, 2**15 - 1], np.int16)
    exact_mean, expected_velocity, velocity = mean.astype(object), 0, None
    for _ in range(400):
        direction, velocity = apply_momentum(mean, velocity, momentum)
        expected_velocity = exact_mean + (expected_velocity * momentum + 500) // 1000
        expected_direction = exact_mean + (expected_velocity * momentum + 500) // 1000
        assert velocity.tolist() == expected_velocity.tolist()
        assert direction.tolist() == expected_direction.tolist()


def test_next_opening_names_the_velocity_also_after_a_checkpoint():
    pool = create_pool(4)
    first = run_round(pool)
    assert first.body.opening.velocity is None and first.header.velocity is not None
    restarted = StateMachine(
        pool.genesis_json, pool.secret, decode_state(pool.machine.get_checkpoint())
    )
    restarted.apply_batch(Batch(restarted.time_ms, []))
    assert restarted.get_opening().velocity == first.header.velocity
    assert run_round(pool).body.opening.velocity == first.header.velocity


def test_step_zero_resets_the_velocity(monkeypatch):
    pool = create_pool(4)
    first = run_round(pool).header
    monkeypatch.setattr(world, "BEST_STEP", 0)
    second = run_round(pool).header
    assert (second.step, second.model, second.velocity) == (0, first.model, None)
    assert run_round(pool).body.opening.velocity is None


def test_zero_momentum_discards_the_velocity_from_the_next_round_on():
    pool = create_pool(4)
    pool.start_round(WORKERS)
    apply_entry(pool.machine, SetParameters(build_parameters(momentum=0)))
    assert pool.run_until_final().header.velocity is not None
    record = run_round(pool)
    assert record.header.step > 0
    assert record.body.opening.velocity is None and record.header.velocity is None
