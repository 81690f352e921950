"""Previews: small, lossy copies of large updates, which committees measure instead of the updates.

A *rounded* preview has each value in 4 bits. A *folded* one first adds the update's rows, under
random rotations and signs, to a count sketch. That keeps only its product with a gradient that is
folded alike, which is all that an unscreened update needs. The seed is disclosed only after the
commitment, so a product with either is an unbiased estimate, whatever the worker has chosen.
"""

import enum
from math import isqrt

from hearthline.protocol.parameters import Parameters

MAX_ROW_MARGIN_PERCENT = 13  # about a quarter of the excess that the shard test requires
CHUNK_LENGTH = 2**18  # values that are encoded at once
GROUP_LENGTH = 64  # values that share a scale

# The error of a folded gain is then about that of the held-out batches (journal/previews.md).
_MAX_FOLDED_ROW_COUNT = 20
_MARGIN_FACTOR = 2400  # eight standard errors, in percent
_MIN_LIMITED_VALUE_COUNT = 8_000_000  # with fewer, a rounded preview is not worth a short shard


class PreviewFormat(enum.Enum):
    """Each value is the size of a scale, and of a decoded value, in bytes."""

    ROUNDED = 2
    FOLDED = 4


def compute_row_margin_percent(parameters: Parameters, value_count: int) -> int:
    """Return how far rounding may move a row's gain, in percent of the spread of row gains.

    The measured RMS error is 1 to 3 times sqrt(shard_sequence_count / value_count) spreads.
    """
    return 1 + isqrt(_MARGIN_FACTOR**2 * parameters.training.shard_sequence_count // value_count)


def limit_default_shard(parameters: Parameters, value_count: int, sequence_count: int) -> int:
    """Return `sequence_count`, or less if a very large update would get no rounded preview."""
    if value_count < _MIN_LIMITED_VALUE_COUNT or not has_previews(parameters, value_count):
        return sequence_count
    return min(sequence_count, (MAX_ROW_MARGIN_PERCENT**2 * value_count - 1) // _MARGIN_FACTOR**2)


def has_previews(parameters: Parameters, value_count: int) -> bool:
    """Return whether updates get previews, so that a member may lack the update itself."""
    return 2 * value_count >= parameters.min_preview_update_size


def choose_preview_format(
    parameters: Parameters, value_count: int, *, is_screened: bool
) -> PreviewFormat | None:
    """Return what committees read of an update; None for the update itself."""
    if not has_previews(parameters, value_count):
        return None
    if not is_screened and value_count >= 2 * CHUNK_LENGTH:
        return PreviewFormat.FOLDED
    is_checkable = compute_row_margin_percent(parameters, value_count) <= MAX_ROW_MARGIN_PERCENT
    return PreviewFormat.ROUNDED if is_checkable else None


def count_preview_values(preview_format: PreviewFormat, value_count: int) -> int:
    """Return the number of codes in a preview: a whole number of pairs of groups."""
    if preview_format is PreviewFormat.FOLDED:
        return -(-value_count // (_MAX_FOLDED_ROW_COUNT * CHUNK_LENGTH)) * CHUNK_LENGTH
    return value_count + -value_count % (2 * GROUP_LENGTH)


def compute_preview_size(
    preview_format: PreviewFormat, value_count: int, sequence_count: int
) -> int:
    """Return the bytes of a preview: its scales and codes, the row gains and the norm."""
    count = count_preview_values(preview_format, value_count)
    return count // GROUP_LENGTH * preview_format.value + count // 2 + 4 * sequence_count + 8


def compute_measured_size(parameters: Parameters, value_count: int, *, is_screened: bool) -> int:
    """Return the bytes that a member reads to measure an update, without its row gains."""
    preview_format = choose_preview_format(parameters, value_count, is_screened=is_screened)
    if preview_format is None:
        return 2 * value_count
    return compute_preview_size(preview_format, value_count, 0)
