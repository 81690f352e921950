"""Packed update files, which hold the values of plain ones in about 0.7 of the bytes.

docs/http-api.md has the format. Unlike with a general compressor, every platform accepts the same
files. Importing this module compiles its kernels, or loads them from numba's cache.
"""

from collections.abc import Callable

import numpy as np
from numba import types
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.arithmetic.previews import CHUNK_LENGTH
from hearthline.protocol.arithmetic.tensors import PACKED_UPDATE_HEADER, Buffer, encode_update
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import ModelSpec

_GROUP_LENGTH = 64
_PADDING_LENGTH = 8 * _GROUP_LENGTH  # a block has a multiple of it, which aligns the planes
_MAX_WIDTH = 8
_LOW_BITS = np.uint64(0x0101010101010101)  # of the eight bytes of a word
_INT8S, _UINT8S, _UINT64S = map(build_input_type, (types.int8, types.uint8, types.uint64))


@compile_kernel([(_INT8S,)])
def _pack_planes(high_bytes: NDArray[np.int8]) -> tuple[NDArray[np.uint8], NDArray[np.uint64]]:
    """Return the width of each group of `high_bytes`, and their planes."""
    groups, words = high_bytes.reshape(-1, _GROUP_LENGTH), high_bytes.view(np.uint64).reshape(-1, 8)
    widths, planes = np.empty(len(groups), np.uint8), np.zeros(words.size, np.uint64)
    plane_index = 0
    for group_index in range(len(groups)):
        magnitudes, width = 0, 1
        for value in groups[group_index]:
            magnitudes |= value ^ (value >> 7)
        while magnitudes >> (width - 1):
            width += 1
        widths[group_index] = width
        for bit_index in range(width):
            for word_index in range(8):
                bits = (words[group_index, word_index] >> np.uint64(bit_index)) & _LOW_BITS
                planes[plane_index] |= bits << np.uint64(word_index)
            plane_index += 1
    return widths, planes[:plane_index]


@compile_kernel([(_UINT8S, _UINT8S, _UINT64S, types.int16[::1])])
def _unpack_values(
    widths: NDArray[np.uint8],
    low_bytes: NDArray[np.uint8],
    planes: NDArray[np.uint64],
    values: NDArray[np.int16],
) -> None:
    """Fill `values`. The caller has checked `widths` and all lengths."""
    words, plane_index = np.zeros((len(widths), 8), np.uint64), 0
    for group_index in range(len(widths)):
        width = int(widths[group_index])
        for bit_index in range(width):
            weight = np.uint64(((-1 if bit_index + 1 == width else 1) << bit_index) & 255)
            plane = planes[plane_index + bit_index]
            for word_index in range(8):
                bits = (plane >> np.uint64(word_index)) & _LOW_BITS
                words[group_index, word_index] |= bits * weight
        plane_index += width
    high_bytes = words.reshape(-1).view(np.int8)
    for index in range(len(values)):
        values[index] = (high_bytes[index] << 8) | low_bytes[index]


def _pack_block(values: NDArray[np.int16]) -> bytes:
    values = np.concatenate([values, np.zeros(-len(values) % _PADDING_LENGTH, np.int16)])
    widths, planes = _pack_planes((values >> 8).astype(np.int8))
    return b"".join([widths.data, values.astype(np.uint8).data, planes.data])


@compile_kernel([(_UINT8S, types.int64, types.int16[::1])])
def _unpack_blocks(
    data: NDArray[np.uint8], offset: int, values: NDArray[np.int16]
) -> tuple[int, int]:
    """Fill `values` from the complete blocks at `offset`. Return the value count and their end.

    The count is -1 after an invalid width.
    """
    for start in range(0, len(values), CHUNK_LENGTH):
        block = values[start : start + CHUNK_LENGTH]
        length = len(block) + -len(block) % _PADDING_LENGTH
        planes_offset = offset + length // _GROUP_LENGTH + length
        if len(data) < planes_offset:
            return start, offset
        widths = data[offset : planes_offset - length]
        if not 1 <= widths.min() <= widths.max() <= _MAX_WIDTH:
            return -1, offset
        end = planes_offset + 8 * int(widths.sum())
        if len(data) < end:
            return start, offset
        planes = data[planes_offset:end].view(np.uint64)
        _unpack_values(widths, data[planes_offset - length : planes_offset], planes, block)
        offset = end
    return len(values), offset


def _unpack_prefix(data: Buffer, offset: int, max_count: int) -> tuple[NDArray[np.int16], int]:
    """Return at most `max_count` values of the complete blocks at `offset`, and their end."""
    block_count = len(data) // CHUNK_LENGTH + 1  # each value takes over a byte
    values = np.empty(min(max_count, block_count * CHUNK_LENGTH), np.int16)
    count, end = _unpack_blocks(np.frombuffer(data, np.uint8), offset, values)
    if count < 0:
        message = f"the packed update has a width outside 1 to {_MAX_WIDTH}"
        raise RefusedError(ErrorCode.MALFORMED, message)
    return values[:count], end


def _build_size_error() -> RefusedError:
    message = "the blocks of the packed update do not end where its row gains begin"
    return RefusedError(ErrorCode.MALFORMED, message)


def pack_update(values: NDArray[np.int16], row_gains: NDArray[np.int32]) -> bytes:
    """Return the packed file of an update, however large it is."""
    starts = range(0, len(values), CHUNK_LENGTH)
    blocks = [_pack_block(values[start : start + CHUNK_LENGTH]) for start in starts]
    return b"".join([PACKED_UPDATE_HEADER, *blocks, row_gains.astype("<i4").data])


def encode_smaller_update(
    spec: ModelSpec, values: NDArray[np.int16], row_gains: NDArray[np.int32]
) -> bytes:
    """Return the packed file if that is smaller. An update of less than a block stays plain."""
    if len(values) == spec.value_count >= CHUNK_LENGTH:
        data = pack_update(values, row_gains)
        if len(data) < values.nbytes:
            return data
    return encode_update(spec, values, row_gains)


def unpack_update(
    value_count: int, sequence_count: int, data: Buffer
) -> tuple[NDArray[np.int16], NDArray[np.int32]]:
    """Return the values and the row gains in the untrusted packed file `data`."""
    values, offset = _unpack_prefix(data, len(PACKED_UPDATE_HEADER), value_count)
    if len(values) < value_count or offset + 4 * sequence_count != len(data):
        raise _build_size_error()
    return values, np.frombuffer(data, "<i4", sequence_count, offset)


class PackedUpdateParser:
    """Passes the values of a file whose row gains begin at `end_offset` to `add_blocks`."""

    def __init__(
        self, value_count: int, end_offset: int, add_blocks: Callable[[NDArray[np.int16]], None]
    ) -> None:
        self._remaining_count, self._remaining_size = value_count, end_offset
        self._add_blocks = add_blocks
        self._buffer = b""
        self._offset = len(PACKED_UPDATE_HEADER)  # of the next block in the buffer

    def parse_chunk(self, chunk: bytes) -> None:
        """Consume the next `chunk` of the file, whose header the caller checks."""
        data: Buffer = memoryview(chunk)[: self._remaining_size]
        self._remaining_size -= len(data)
        if self._buffer:
            data = b"".join([self._buffer, data])
        values, end = _unpack_prefix(data, self._offset, self._remaining_count)
        if len(values):
            self._add_blocks(values)
            data, self._offset = data[end:], 0
            self._remaining_count -= len(values)
        self._buffer = bytes(data)
        if bool(self._remaining_count) != bool(self._remaining_size) or (
            self._buffer and not self._remaining_count
        ):
            raise _build_size_error()
