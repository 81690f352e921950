"""The round's slice: the few held-out tokens that run through every update."""

import numpy as np
from numpy.typing import NDArray

from hearthline.model.network import Tokens
from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import compute_shuffle


class TokenFrequencies:
    """Compares the token frequencies of some sequences of `batch` with those of all."""

    def __init__(self, batch: Tokens) -> None:
        _, symbols, totals = np.unique(batch, return_inverse=True, return_counts=True)
        counts = [np.bincount(row, minlength=len(totals)) for row in symbols.reshape(batch.shape)]
        self._deviations = len(batch) * np.stack(counts) - totals
        self._variances = totals + batch.size // 100  # rare tokens must not decide the distance

    def compute_distances(self, chosen: list[int]) -> NDArray[np.int64]:
        """Return the chi-squared distance of the `chosen` sequences plus each sequence in turn."""
        deviations = self._deviations[chosen].sum(axis=0) + self._deviations
        distances: NDArray[np.int64] = (deviations**2 // self._variances).sum(axis=1)
        return distances


def draw_slice(batch: Tokens, seed: Seed, sequence_count: int, length: int) -> Tokens:
    """Return prefixes of `sequence_count` sequences that together resemble `batch`.

    Each is the best of a random quarter of the batch. Purely random ones can underestimate an
    update's harm several times (journal/bounded-score.md). The result is equal on every platform.
    """
    prefixes = batch[:, :length]
    frequencies = TokenFrequencies(prefixes)
    chosen: list[int] = []
    for index in range(sequence_count):
        order = compute_shuffle(seed, len(batch), "slice", index)
        candidates = [row for row in order if row not in chosen][: -(-len(batch) // 4)]
        chosen.append(candidates[frequencies.compute_distances(chosen)[candidates].argmin()])
    return prefixes[chosen]
