"""Seeded integers and permutations that are equal on every platform."""

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Seed, expand_seed


def draw_integers(seed: Seed, count: int, bound: int, *labels: object) -> NDArray[np.int64]:
    """Draw `count` integers in [0, `bound`) with replacement."""
    words = np.frombuffer(expand_seed(seed, 8 * count, *labels), dtype="<u8")
    return np.asarray(words % np.uint64(bound), np.int64)


def compute_shuffle(seed: Seed, count: int, *labels: object) -> list[int]:
    """Return a permutation of range(`count`)."""
    order: list[int] = draw_integers(seed, count, 2**63, *labels).argsort(kind="stable").tolist()
    return order
