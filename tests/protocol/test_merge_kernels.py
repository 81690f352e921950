"""The compiled merge arithmetic equals the plain formulas."""

import numpy as np
import pytest
from numba import types
from numba.core.caching import CacheImpl

from devtools.simulation import world
from hearthline.protocol.arithmetic.compilation import compile_kernel
from hearthline.protocol.arithmetic.merge import apply_momentum, apply_step
from hearthline.protocol.arithmetic.merge_kernels import WeightedSum, apply_mean
from hearthline.protocol.parameters import MAX_MOMENTUM

COUNT = 2**17 + 3


def draw_unaligned(rng, limit, dtype):
    values = rng.integers(-limit, limit, COUNT).astype(dtype)
    values[:2] = -limit, limit - 1
    return np.frombuffer(b"\0" + values.tobytes(), dtype, offset=1)


@pytest.mark.parametrize("has_velocity", [False, True])
@pytest.mark.parametrize("momentum", [0, 500, 900, MAX_MOMENTUM])
def test_model_and_velocity_have_the_bits_of_the_formulas(momentum, has_velocity):
    rng = np.random.default_rng(momentum)
    adapter = (rng.normal(size=COUNT) * 10.0 ** rng.integers(-42, 3, COUNT)).astype(np.float32)
    mean = draw_unaligned(rng, 2**15, np.int16)
    velocity = draw_unaligned(rng, 2**20, np.int32) if has_velocity else None
    direction, expected_velocity = apply_momentum(mean, velocity, momentum)
    for step in (1, 350, 700, 10**6):
        outputs = apply_mean(world.SPEC, adapter, velocity, mean, momentum, step)
        assert outputs[0].tobytes() == apply_step(world.SPEC, adapter, direction, step).tobytes()
        assert outputs[1].tobytes() == expected_velocity.tobytes()


@pytest.mark.parametrize("weight", [1023, -1023, 1024])
def test_sum_is_widened_before_it_overflows(weight):
    rng, total = np.random.default_rng(0), WeightedSum(COUNT)
    values = draw_unaligned(rng, 2**15, np.int16)
    for count in range(1, 67):
        total.add_terms([(values, weight)])
        assert np.array_equal(total.get_values(), values.astype(np.int64) * weight * count)
    others = [draw_unaligned(rng, 2**31, np.int32), draw_unaligned(rng, 2**58, np.int64)]
    total.add_terms((item, 1) for item in others)
    expected = values.astype(np.int64) * weight * 66 + others[0] + others[1]
    assert np.array_equal(total.get_values(), expected)


def test_kernel_needs_no_writable_cache_directory(monkeypatch):
    monkeypatch.setattr(CacheImpl, "_locator_classes", [])

    @compile_kernel([(types.int64,)])
    def double_value(value):
        return 2 * value

    assert double_value(21) == 42 and double_value.stats.cache_path is None
