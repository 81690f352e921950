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
    return adapter + direction.astype(np.float32) * compute_step_factor(spec, step)


def compute_step_factor(spec: ModelSpec, step: int) -> np.float32:
    """Return what `step` multiplies a direction by."""
    return np.float32(step / STEP_DENOMINATOR * 2.0**-spec.scale_exponent)


def combine_checksums(terms: Iterable[tuple[int, int]]) -> int:
    """Return the checksum of a weighted sum, given (checksum, weight) of each input."""
    return sum(checksum * weight for checksum, weight in terms) % CHECKSUM_MODULUS
