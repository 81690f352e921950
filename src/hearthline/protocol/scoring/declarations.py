"""The exact part of a measurement, and the choice of the declared gains that a member checks.

An update helps the rows that it was trained on far more than other text. A worker declares that
gain for each row of its shard. A foreign update either shows no excess over its held-out gain, or
needs false declarations, which the row checks find.
"""

from math import isqrt

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.measurements import ROW_GAIN_UNIT, ScoringRules


def compute_dot_product(left: NDArray[np.int16], right: NDArray[np.int16]) -> int:
    """Return the exact dot product. One call releases the GIL once, and allocates no vector."""
    return int(np.einsum("i,i->", left, right, dtype=np.int64))


def summarize_row_gains(row_gains: NDArray[np.int32]) -> tuple[int, int]:
    """Return the mean and the standard deviation of the declared gains, in units of 1e-9 nats.

    The largest few are clipped: a foreign update can have a large gain on a rare kind of text.
    """
    gains, count = np.sort(row_gains).astype(np.int64) * ROW_GAIN_UNIT, len(row_gains)
    gains = gains.clip(max=gains[-1 - isqrt(count) // 2])
    mean = int(gains.sum()) // count
    return mean, int(np.abs(gains - mean).sum()) * 5 // (4 * count)


def compute_row_weights(row_gains: NDArray[np.int32], gain: int) -> NDArray[np.int64]:
    """Return the relative probability with which a check selects each row.

    It follows a row's contribution to the excess over `gain`, so a few large lies are as likely
    to be selected as many small ones. The constant part covers lies that hide a negative excess.
    """
    excesses = (row_gains.astype(np.int64) - gain // ROW_GAIN_UNIT).clip(0, 2**32)
    return np.asarray(excesses + excesses.sum() // (4 * len(excesses)) + 1, np.int64)


def select_row_indexes(
    rules: ScoringRules, row_gains: NDArray[np.int32], gain: int, check_seed: Seed
) -> NDArray[np.int64]:
    """Return the indexes within the shard that `check_seed` selects. There may be none."""
    count = (rules.row_check_percent + int(draw_integers(check_seed, 1, 100, "count")[0])) // 100
    bounds = compute_row_weights(row_gains, gain).cumsum()
    return bounds.searchsorted(draw_integers(check_seed, count, int(bounds[-1]), "rows"), "right")
