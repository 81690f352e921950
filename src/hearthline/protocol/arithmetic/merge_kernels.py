"""The formulas of `merge` in one pass over memory, for the nodes and workers that a round awaits.

Importing this module compiles its kernels, or loads them from numba's cache. They release the GIL.
"""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.arithmetic.merge import MOMENTUM_DENOMINATOR, compute_step_factor
from hearthline.protocol.genesis import ModelSpec

Integers = NDArray[np.signedinteger[Any]]

_BLOCK_LENGTH = 2**16  # values of the total that stay in the CPU cache while all terms are added
_BIAS = 2**21  # above any velocity; it makes the dividends unsigned, whose division vectorizes


def _build_unaligned_type(dtype: Any) -> Any:
    return build_input_type(dtype, is_aligned=False)


@compile_kernel(
    [
        types.void(total[::1], _build_unaligned_type(values), total)
        for total, values in (
            (types.int32, types.int16),
            (types.int64, types.int16),
            (types.int64, types.int32),
            (types.int64, types.int64),
        )
    ]
)
def _add_products(total: Integers, values: Integers, weight: int) -> None:
    for index in range(len(total)):
        total[index] += values[index] * weight


@njit(inline="always")
def _scale_velocity(velocity: Any, momentum: int) -> Any:
    dividend = np.uint32(
        velocity * momentum + (_BIAS * MOMENTUM_DENOMINATOR + MOMENTUM_DENOMINATOR // 2)
    )
    return np.int32(dividend // np.uint32(MOMENTUM_DENOMINATOR) - _BIAS)


@compile_kernel(
    [
        types.void(
            *map(_build_unaligned_type, (types.float32, types.int32, types.int16)),
            *(types.int32, types.float32, types.float32[::1], types.int32[::1]),
        )
    ]
)
def _apply_mean(
    adapter: NDArray[np.float32],
    velocity: NDArray[np.int32],
    mean: NDArray[np.int16],
    momentum: int,
    factor: np.float32,
    next_adapter: NDArray[np.float32],
    next_velocity: NDArray[np.int32],
) -> None:
    for index in range(len(mean)):
        value = np.int32(mean[index] + _scale_velocity(velocity[index], momentum))
        direction = np.int32(mean[index] + _scale_velocity(value, momentum))
        next_velocity[index] = value
        next_adapter[index] = adapter[index] + np.float32(direction) * factor


def apply_mean(
    spec: ModelSpec,
    adapter: NDArray[np.float32],
    velocity: NDArray[np.int32] | None,
    mean: NDArray[np.int16],
    momentum: int,
    step: int,
    outputs: tuple[NDArray[np.float32], NDArray[np.int32]] | None = None,
) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
    """Return the adapter and the velocity of `apply_momentum` and `apply_step`, for `step` > 0.

    They are written to `outputs`, if that is set.
    """
    if velocity is None:
        velocity = np.zeros(len(mean), np.int32)
    outputs = outputs or (np.empty(len(mean), np.float32), np.empty(len(mean), np.int32))
    assert step > 0 and {*map(len, (adapter, velocity, *outputs))} == {len(mean)}
    _apply_mean(adapter, velocity, mean, momentum, compute_step_factor(spec, step), *outputs)
    return outputs


class WeightedSum:
    """The exact sum of `values * weight` over the terms so far."""

    def __init__(self, value_count: int) -> None:
        # int32 halves the memory traffic. It is widened before any value could overflow.
        self._total: Integers = np.zeros(value_count, np.int32)
        self._bound = 0

    def add_terms(self, terms: Iterable[tuple[Integers, int]]) -> None:
        """Add the values of each of `terms` times its weight."""
        terms = [(np.ascontiguousarray(values), int(weight)) for values, weight in terms]
        assert all(len(values) == len(self._total) for values, _ in terms)
        self._bound += sum(max(1, abs(weight)) << (8 * item.itemsize - 1) for item, weight in terms)
        if self._bound >= 2**31:
            self._total = self._total.astype(np.int64, copy=False)
        for start in range(0, len(self._total), _BLOCK_LENGTH):
            block = slice(start, start + _BLOCK_LENGTH)
            for values, weight in terms:
                _add_products(self._total[block], values[block], weight)

    def get_values(self) -> Integers:
        """Return the sum, as int32 or int64. Add no terms afterwards."""
        return self._total


def compute_weighted_sum(
    value_count: int, terms: Iterable[tuple[Integers, int]]
) -> NDArray[np.int64]:
    """Return the exact sum of `values * weight` over `terms`, which are read one at a time."""
    total = WeightedSum(value_count)
    for term in terms:
        total.add_terms([term])
    return total.get_values().astype(np.int64, copy=False)
