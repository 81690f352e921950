"""The signed answers of validators."""

from collections.abc import Sequence
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Count, Digest, Signable

MAX_REPORT_VALUE = 2**53  # in magnitude, so that no difference of two values overflows
PART_ALIGNMENT = 2**16

_NARROW_TYPE = np.dtype("<i4")


class Report(Signable, frozen=True):
    """A validator's answer: one row per update of its task, one loss, or a replay's sketches.

    `values` has the rows in order, as little-endian signed integers, all of 4 or all of 8 bytes.
    """

    domain: ClassVar[str] = "report/2"
    round_number: Count
    task_id: Count
    input_digest: Digest  # of the inputs that the validator used
    values: bytes
    token_count: Count  # tokens through the model so far this round; displayed, never paid


class SumClaim(Signable, frozen=True):
    """A validator's answer to a sum or gradient task; it accompanies the upload."""

    domain: ClassVar[str] = "sum/2"
    round_number: Count
    task_id: Count
    input_digest: Digest  # of the inputs that the validator used
    digest: Digest
    size: Count
    start: Count  # the coordinate of the upload's first value; a multiple of PART_ALIGNMENT
    value_count: Count
    part_length: Count  # values per `SumPart`, a multiple of PART_ALIGNMENT; 0 for no parts
    divisor: Count  # if not 0, storage keeps the mean instead of the sum


class FeedRequest(Signable, frozen=True):
    """A validator's credential for reading its feed. It must stay private during the round."""

    domain: ClassVar[str] = "feed"
    round_number: Count


def encode_rows(rows: Sequence[Sequence[int]]) -> bytes:
    """Return `rows` as the shortest valid `Report.values`."""
    values = np.array(rows, "<i8")
    narrow_values = values.astype(_NARROW_TYPE)
    return (narrow_values if np.array_equal(narrow_values, values) else values).tobytes()


def view_rows(data: bytes, shape: tuple[int, int]) -> NDArray[Any] | None:
    """Return `decode_rows` as a read-only view of `data`, whose values may have only 4 bytes."""
    value_count = shape[0] * shape[1]
    if len(data) == 4 * value_count:
        return np.ndarray(shape, _NARROW_TYPE, data)
    if len(data) != 8 * value_count:
        return None
    rows = np.ndarray(shape, "<i8", data)
    return rows if rows.min() >= -MAX_REPORT_VALUE and rows.max() <= MAX_REPORT_VALUE else None


def decode_rows(data: bytes, shape: tuple[int, int]) -> NDArray[np.int64] | None:
    """Return the rows in `data`, or None unless they have `shape` and are within the limit."""
    rows = view_rows(data, shape)
    return None if rows is None else rows.astype(np.int64)


def are_rows_valid(data: bytes, shape: tuple[int, int]) -> bool:
    """Return whether `decode_rows` accepts `data`. Values of 4 bytes need no decoding."""
    return len(data) == 4 * shape[0] * shape[1] or view_rows(data, shape) is not None
