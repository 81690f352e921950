"""Seeded integers and permutations that are equal on every platform."""

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Seed, expand_seed

_LOG_2 = 0.6931471805599453


def draw_integers(seed: Seed, count: int, bound: int, *labels: object) -> NDArray[np.int64]:
    """Draw `count` integers in [0, `bound`) with replacement."""
    words = np.frombuffer(expand_seed(seed, 8 * count, *labels), dtype="<u8")
    return np.asarray(words % np.uint64(bound), np.int64)


def compute_shuffle(seed: Seed, count: int, *labels: object) -> list[int]:
    """Return a permutation of range(`count`)."""
    order: list[int] = draw_integers(seed, count, 2**63, *labels).argsort(kind="stable").tolist()
    return order


def draw_exponentials(seed: Seed, count: int, *labels: object) -> NDArray[np.float64]:
    """Draw `count` exponential values with mean 1. `np.log` rounds differently on each platform."""
    mantissas, exponents = np.frexp((draw_integers(seed, count, 2**52, *labels) + 0.5) / 2**52)
    ratios = (1 - mantissas) / (1 + mantissas)
    series = np.polyval([2 / divisor for divisor in range(13, 0, -2)], ratios * ratios)
    return np.asarray(ratios * series - exponents * _LOG_2, np.float64)
