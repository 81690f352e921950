"""A lossless transfer format that needs about 10 bits for each value of a mean.

A block of `BLOCK_LENGTH` values consists of the number of its outliers, which do not fit 10 bits;
their indexes and values; bits 0-7 of all values; and bits 8-9, with one bit pair per quarter.
Importing this module compiles its kernel, or loads it from numba's cache.
"""

from collections.abc import Iterator

import numpy as np
from numba import types
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.errors import ErrorCode, RefusedError

_QUARTER_SHIFTS = np.array([[0], [2], [4], [6]], np.int16)
_BYTES = build_input_type(types.uint8)


@compile_kernel([(_BYTES, _BYTES, types.int16[::1])])
def _join_bits(
    low_bits: NDArray[np.integer], high_bits: NDArray[np.integer], block: NDArray[np.int16]
) -> None:
    """Fill `block`, which is as long as `low_bits` and four times as long as `high_bits`."""
    length = len(high_bits)
    for quarter in range(4):
        lows, values = low_bits[quarter * length :], block[quarter * length :]
        for index in range(length):
            pair = (high_bits[index] >> 2 * quarter) & 3
            values[index] = ((pair ^ 2) - 2) * 256 + lows[index]  # extends the sign


def pack_block(values: NDArray[np.int16]) -> bytes:
    """Encode at most `BLOCK_LENGTH` `values`, padded with zeros to a multiple of 4."""
    values = np.append(values, np.zeros(-len(values) % 4, np.int16))
    indexes = np.flatnonzero((values < -512) | (values > 511))
    high_bits = np.bitwise_or.reduce((values.reshape(4, -1) >> 8 & 3) << _QUARTER_SHIFTS)
    outliers = (np.array(len(indexes), "<u4"), indexes.astype("<u2"), values[indexes].astype("<i2"))
    arrays = (*outliers, values.astype(np.uint8), high_bits.astype(np.uint8))
    return b"".join(array.tobytes() for array in arrays)


def unpack_blocks(value_count: int, data: Buffer) -> Iterator[NDArray[np.int16]]:
    """Yield the concatenated blocks in the untrusted `data`, which have `value_count` values."""
    offset = 0

    def read_array(dtype: str, count: int) -> NDArray[np.integer]:
        nonlocal offset
        array = np.frombuffer(data, dtype, count, offset)
        offset += array.nbytes
        return array

    try:
        for start in range(0, value_count, BLOCK_LENGTH):
            length = min(BLOCK_LENGTH, value_count - start)
            block = np.empty(length + -length % 4, np.int16)
            outlier_count = read_array("<u4", 1).item()
            indexes, outliers = read_array("<u2", outlier_count), read_array("<i2", outlier_count)
            low_bits, high_bits = read_array("u1", len(block)), read_array("u1", len(block) // 4)
            _join_bits(low_bits, high_bits, block)
            block[indexes] = outliers
            yield block[:length]
    except (ValueError, IndexError) as error:
        raise RefusedError(ErrorCode.MALFORMED, f"the packed mean is invalid: {error}") from error
