"""The exact part of a measurement, and the choice of the declared gains that a member checks.

An update helps the rows that it was trained on far more than other text. A worker declares that
gain for each row of its shard. A foreign update either shows no excess over its held-out gain, or
needs false declarations, which the row checks find.
"""

import contextlib
from math import isqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.previews import PreviewFormat, compute_preview_size
from hearthline.protocol.arithmetic.tensors import Buffer, decode_update
from hearthline.protocol.crypto import Seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import ModelSpec, count_training_sequences
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.measurements import ROW_GAIN_UNIT, ScoringRules
from hearthline.protocol.shards import Shard, compute_shard_indexes

GROUP_LENGTH = 256  # values of a row's gradient that share a scale
# With fewer values, one int8 code that two processors round differently can exceed the tolerance.
MIN_INT8_VALUE_COUNT = 2**20
# Of a row per member and update. Declaring is up to half of a worker's compute, so skipping rows
# pays unless the committee draws over half a row uniformly.
MIN_UNIFORM_ROW_PERCENT = 10


class RowSelection(NamedTuple):
    """The rows of one update that `check_seed` selects."""

    check_seed: Seed
    training_indexes: tuple[int, ...]
    declared_gains: tuple[int, ...]  # in units of ROW_GAIN_UNIT


def build_row_gradient_dtype(value_count: int) -> np.dtype[np.void]:
    """Return the layout of a checked row's rounded gradient."""
    group_count = -(-value_count // GROUP_LENGTH)
    code_type = np.int8 if value_count >= MIN_INT8_VALUE_COUNT else np.int16
    return np.dtype(
        [("scales", np.float32, (group_count,)), ("codes", code_type, (group_count, GROUP_LENGTH))]
    )


def read_update(
    spec: ModelSpec,
    rules: ScoringRules,
    sequence_count: int,
    data: Buffer,
    preview_format: PreviewFormat | None,
) -> tuple[NDArray[np.int16] | None, NDArray[np.int32] | None]:
    """Return the values, unless `data` is a preview, and the declared gains.

    Both are None if `data` is malformed.
    """
    if not rules.min_sequence_count <= sequence_count <= rules.shard_sequence_count:
        return None, None
    if preview_format is None:
        with contextlib.suppress(RefusedError):
            return decode_update(spec, sequence_count, data)
    elif len(data) == compute_preview_size(preview_format, spec.value_count, sequence_count):
        return None, np.frombuffer(data, "<i4", sequence_count, len(data) - 8 - 4 * sequence_count)
    return None, None


def _clip_row_gains(row_gains: NDArray[np.int32]) -> NDArray[np.int64]:
    """Clip the largest few gains: a foreign update can have a large one on a rare kind of text."""
    return row_gains.astype(np.int64).clip(max=np.sort(row_gains)[-1 - isqrt(len(row_gains)) // 2])


def summarize_row_gains(row_gains: NDArray[np.int32]) -> tuple[int, int]:
    """Return the mean and the standard deviation of the clipped gains, in units of 1e-9 nats."""
    gains, count = _clip_row_gains(row_gains) * ROW_GAIN_UNIT, len(row_gains)
    mean = int(gains.sum()) // count
    return mean, int(np.abs(gains - mean).sum()) * 5 // (4 * count)


def estimate_min_excess(opening: RoundOpening, rules: ScoringRules) -> int:
    """Return the least excess that any update needs, or would need under a shard test."""
    return max(0, rules.min_excess or opening.reference.excess // 2) * 3 // 4


def add_uniform_checks(row_check_percent: int) -> int:
    """Return `row_check_percent` with its uniform fifth raised to MIN_UNIFORM_ROW_PERCENT."""
    return row_check_percent + max(0, MIN_UNIFORM_ROW_PERCENT - row_check_percent // 5)


def compute_row_weights(
    row_gains: NDArray[np.int32], min_excess: int, row_check_percent: int = 100
) -> NDArray[np.int64]:
    """Return the relative probability with which a check selects each row.

    It follows a row's excess over the largest held-out gain with which the declarations have
    `min_excess`. True rows therefore divert checks only as far as they alone would pass the shard
    test. The constant part covers skipped rows, and lies that hide a negative excess.
    """
    gains = _clip_row_gains(row_gains)
    max_gain = int(gains.sum()) // len(gains) - min_excess // ROW_GAIN_UNIT
    excesses = (gains - max_gain).clip(0, 2**32)
    total, targeted_percent = int(excesses.sum()), row_check_percent - MIN_UNIFORM_ROW_PERCENT
    uniform_total = max(total // 4, total * MIN_UNIFORM_ROW_PERCENT // max(1, targeted_percent))
    return np.asarray(excesses + uniform_total // len(excesses) + 1, np.int64)


def select_row_indexes(
    rules: ScoringRules, row_gains: NDArray[np.int32], min_excess: int, check_seed: Seed
) -> NDArray[np.int64]:
    """Return the indexes within the shard that `check_seed` selects. There may be none."""
    count = (rules.row_check_percent + int(draw_integers(check_seed, 1, 100, "count")[0])) // 100
    bounds = compute_row_weights(row_gains, min_excess, rules.row_check_percent).cumsum()
    return bounds.searchsorted(draw_integers(check_seed, count, int(bounds[-1]), "rows"), "right")


def select_rows(
    opening: RoundOpening,
    rules: ScoringRules,
    shard: Shard,
    row_gains: NDArray[np.int32] | None,
    check_seed: Seed,
) -> RowSelection | None:
    """Return the rows to check, if there are any. They do not depend on the update's values."""
    if row_gains is None or not len(row_gains):
        return None
    indexes = select_row_indexes(rules, row_gains, estimate_min_excess(opening, rules), check_seed)
    if not len(indexes):
        return None
    rows = compute_shard_indexes(shard, count_training_sequences(opening.data))[indexes]
    return RowSelection(check_seed, tuple(rows.tolist()), tuple(row_gains[indexes].tolist()))
