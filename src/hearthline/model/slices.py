"""The round's slice: the few held-out tokens that run through every update."""

import numpy as np

from hearthline.model.network import Tokens
from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import compute_shuffle, draw_integers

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


def draw_slice(batch: Tokens, seed: Seed, sequence_count: int, length: int) -> Tokens:
    """Return a slice of shape (`sequence_count`, `length`), equal on every platform.

    One half is random sequences. The other half exposes poison that rare tokens trigger.
    """
    token_count = sequence_count * length
    sequences = batch[compute_shuffle(seed, len(batch), "slice")].ravel()[: token_count // 2]
    windows = draw_covering_windows(batch, seed, token_count - len(sequences))
    return np.concatenate([sequences, windows]).reshape(sequence_count, length)
