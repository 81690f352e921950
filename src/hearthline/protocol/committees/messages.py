"""The signed answers of validators."""

from collections.abc import Sequence
from typing import ClassVar

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Count, Digest, Signable

MAX_REPORT_VALUE = 2**53  # in magnitude, so that no difference of two values overflows


class Report(Signable, frozen=True):
    """A validator's answer: one measurement per update of a score task, or one loss.

    `values` has the rows in order, as little-endian signed integers, all of 4 or all of 8 bytes.
    """

    domain: ClassVar[str] = "report/2"
    round_number: Count
    task_id: Count
    values: bytes
    token_count: Count  # tokens through the model so far this round; displayed, never paid


class SumClaim(Signable, frozen=True):
    """A validator's answer to a sum task; it accompanies the upload of the sum."""

    domain: ClassVar[str] = "sum/2"
    round_number: Count
    task_id: Count
    digest: Digest
    size: Count
    divisor: Count  # copied from the task


def encode_rows(rows: Sequence[Sequence[int]]) -> bytes:
    """Return `rows` as the shortest valid `Report.values`."""
    values = np.array(rows, "<i8")
    narrow_values = values.astype("<i4")
    return (narrow_values if np.array_equal(narrow_values, values) else values).tobytes()


def decode_rows(data: bytes, shape: tuple[int, int]) -> NDArray[np.int64] | None:
    """Return the rows in `data`, or None unless they have `shape` and are within the limit."""
    value_count = shape[0] * shape[1]
    if len(data) == 4 * value_count:
        return np.ndarray(shape, "<i4", data).astype(np.int64)
    if len(data) != 8 * value_count:
        return None
    rows = np.ndarray(shape, "<i8", data).astype(np.int64)
    return rows if rows.min() >= -MAX_REPORT_VALUE and rows.max() <= MAX_REPORT_VALUE else None
