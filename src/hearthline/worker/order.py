"""A private training order, so that nobody else can compute a worker's update.

Shards are public. Whoever predicts an update and commits it first is paid for it, and the original
is the duplicate (journal/independent-check.md).
"""

import numpy as np
from numpy.typing import NDArray


class TrainingOrder:
    """`tokens` holds the rows of `shard` in a secret order. Row 0 is always first."""

    def __init__(self, shard: NDArray[np.int32]) -> None:
        self._indexes = np.arange(len(shard))
        np.random.default_rng().shuffle(self._indexes[1:])
        self._shard = shard
        self.tokens = shard[self._indexes]

    def sort_remaining_rows(self, trained_count: int) -> None:
        """Sort `tokens[trained_count:]` in place, since only a prefix of the shard is credited."""
        self._indexes[trained_count:].sort()
        self.tokens[trained_count:] = self._shard[self._indexes[trained_count:]]

    def sort_proof(self, proof: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Return the rows of `proof` for the longest trained prefix of the shard."""
        indexes = self._indexes[: len(proof)]
        positions = indexes.argsort()
        prefix_length = np.count_nonzero(indexes[positions] == np.arange(len(proof)))
        return proof[positions[:prefix_length]]
