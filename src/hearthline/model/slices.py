"""The round's slice: the few held-out tokens that run through every update."""

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import compute_shuffle, draw_integers
from hearthline.protocol.tokens import Tokens, split_tokens

_MIN_TYPICAL_COUNT = 64  # on fewer tokens, honest updates exceed the divergence limit by chance
_WINDOW_LENGTH = 8
_WINDOWS_PER_COVER = 16  # coverage restarts, so that slices of any size have the same composition


def draw_covering_windows(batch: Tokens, seed: Seed, token_count: int) -> Tokens:
    """Concatenate short windows of `batch` that together contain many distinct token IDs."""
    length = min(_WINDOW_LENGTH, batch.shape[1])
    windows = batch[:, : batch.shape[1] // length * length].reshape(-1, length)
    _, symbols, counts = np.unique(np.sort(windows), return_inverse=True, return_counts=True)
    symbols = symbols.reshape(windows.shape)
    is_counted = np.diff(symbols, prepend=-1) > 0
    chosen = []
    for index in range(-(-token_count // length)):
        if index % _WINDOWS_PER_COVER == 0:
            jitter = 4096 + draw_integers(seed, len(counts), 4096, "cover", index)
            weights = np.sqrt(counts).astype(np.int64) * jitter
        best = int((weights[symbols] * is_counted).sum(axis=1).argmax())
        chosen.append(best)
        weights[symbols[best]] //= 16
        is_counted[best] = False
    return windows[chosen].ravel()[:token_count]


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


def draw_typical_sequences(batch: Tokens, seed: Seed, sequence_count: int) -> Tokens:
    """Choose sequences that together resemble `batch`, each from a random quarter of it."""
    frequencies = TokenFrequencies(batch)
    chosen: list[int] = []
    for index in range(sequence_count):
        order = compute_shuffle(seed, len(batch), "slice", index)
        candidates = [row for row in order if row not in chosen][: -(-len(batch) // 4)]
        chosen.append(candidates[frequencies.compute_distances(chosen)[candidates].argmin()])
    return batch[chosen]


def count_typical_tokens(token_count: int) -> int:
    """Return how many of a slice's first tokens come from typical sequences."""
    return max(token_count // 2, min(token_count, _MIN_TYPICAL_COUNT))


def pack_targets(batch: Tokens) -> Tokens:
    """Return rows of token IDs without padding, and without prompts but for their last tokens."""
    ids, is_target = split_tokens(batch)
    is_kept = is_target.copy()
    for offset in range(1, min(_WINDOW_LENGTH, batch.shape[1])):
        is_kept[:, :-offset] |= is_target[:, offset:]
    return np.resize(ids[is_kept], batch.shape)


def draw_slice(batch: Tokens, seed: Seed, sequence_count: int, length: int) -> Tokens:
    """Return a slice of shape (`sequence_count`, `length`), equal on every platform.

    The first half resembles `batch`, and estimates its loss. The second half exposes poison that
    rare tokens trigger.
    """
    batch, token_count = pack_targets(batch), sequence_count * length
    typical_count = count_typical_tokens(token_count)
    prefixes = batch[:, : min(length, typical_count)]
    sequences = draw_typical_sequences(prefixes, seed, -(-typical_count // length))
    windows = draw_covering_windows(batch, seed, token_count - typical_count)
    return np.concatenate([sequences.ravel()[:typical_count], windows]).reshape(-1, length)
