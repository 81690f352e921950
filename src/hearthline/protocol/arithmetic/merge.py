"""Merge arithmetic. Results do not depend on CPU, thread count, tree shape or order."""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.sketch import CHECKSUM_MODULUS
from hearthline.protocol.genesis import ModelSpec

MAX_WEIGHT = 1023
STEP_DENOMINATOR = 1000
MOMENTUM_DENOMINATOR = 1000

_BLOCK_LENGTH = 2**18  # of the products that exist at once; they stay in the cache

Terms = Iterable[tuple[NDArray[np.signedinteger[Any]], int]]  # values and their weight


class WeightedSum:
    """The exact sum of `values * weight` over the terms so far."""

    def __init__(self, value_count: int) -> None:
        # int32 is 2.5x faster, so terms collect there for as long as no value can overflow.
        self._partial, self._partial_bound = np.zeros(value_count, np.int32), 0
        self._total: NDArray[np.int64] | None = None

    def add_terms(self, terms: Terms) -> None:
        """Add `terms`."""
        for values, weight in terms:
            bound = abs(int(weight)) << (8 * values.itemsize - 1)
            if bound >= 2**31:
                self._add_to_total(values if weight == 1 else values * np.int64(weight))
                continue
            if self._partial_bound + bound >= 2**31:
                self._add_to_total(self._partial)
                self._partial[:], self._partial_bound = 0, 0
            for start in range(0, len(self._partial), _BLOCK_LENGTH):
                block = slice(start, start + _BLOCK_LENGTH)
                self._partial[block] += np.multiply(values[block], weight, dtype=np.int32)
            self._partial_bound += bound

    def compute_values(self) -> NDArray[np.signedinteger[Any]]:
        """Return the sum, as int32 or int64. Add no terms afterwards."""
        return self._partial if self._total is None else self._total + self._partial

    def _add_to_total(self, values: NDArray[np.signedinteger[Any]]) -> None:
        if self._total is None:
            self._total = np.zeros(len(self._partial), np.int64)
        self._total += values


def compute_weighted_sum(value_count: int, terms: Terms) -> NDArray[np.int64]:
    """Return the exact sum of `values * weight` over `terms`."""
    total = WeightedSum(value_count)
    total.add_terms(terms)
    return total.compute_values().astype(np.int64, copy=False)


def compute_mean(total: NDArray[np.signedinteger[Any]], total_weight: int) -> NDArray[np.int16]:
    """Divide `total` by `total_weight`, rounding halves up."""
    return ((total.astype(np.int64) + total_weight // 2) // total_weight).astype(np.int16)


def apply_momentum(
    mean: NDArray[np.int16], velocity: NDArray[np.int32] | None, momentum: int
) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return the direction of a Nesterov step and the next velocity. None is a zero `velocity`."""

    def add_to_mean(values: NDArray[np.int32]) -> NDArray[np.int32]:
        result = values * np.int32(momentum)
        result += MOMENTUM_DENOMINATOR // 2
        result //= MOMENTUM_DENOMINATOR
        result += mean
        return result

    next_velocity = mean.astype(np.int32) if velocity is None else add_to_mean(velocity)
    return add_to_mean(next_velocity), next_velocity


def apply_step(
    spec: ModelSpec, adapter: NDArray[np.float32], direction: NDArray[np.int32], step: int
) -> NDArray[np.float32]:
    """Return `adapter + step / 1000 * direction`; each operation is correctly rounded."""
    if step == 0:
        return adapter
    factor = np.float32(step / STEP_DENOMINATOR * 2.0**-spec.scale_exponent)
    return adapter + direction.astype(np.float32) * factor


def combine_checksums(terms: Iterable[tuple[int, int]]) -> int:
    """Return the checksum of a weighted sum, given (checksum, weight) of each input."""
    return sum(checksum * weight for checksum, weight in terms) % CHECKSUM_MODULUS
