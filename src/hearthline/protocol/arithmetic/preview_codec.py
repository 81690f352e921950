"""Encodes and decodes previews, with equal results on every platform.

A preview is a sequence of chunks, then the exact row gains and norm. A chunk has one scale per
group, then its codes: the first half in the low nibbles, and the second in the high ones.
Importing this module compiles its kernels, or loads them from numba's cache.
"""

from functools import lru_cache
from math import isqrt
from typing import Any

import numpy as np
from numba import types
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.compilation import build_input_type, compile_kernel
from hearthline.protocol.arithmetic.previews import (
    CHUNK_LENGTH,
    GROUP_LENGTH,
    PreviewFormat,
    choose_preview_format,
    count_preview_values,
)
from hearthline.protocol.arithmetic.tensors import Buffer, decode_update
from hearthline.protocol.crypto import Seed, expand_seed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_integers

Integers = NDArray[np.signedinteger[Any]]

_MAX_CODE = 7  # in magnitude
_CACHED_NOISE_COUNT = 16  # 4 MiB, which all updates of a round share
# The eight bits of each byte, highest first, as the bytes of a word.
_BIT_WORDS = np.unpackbits(np.arange(256, dtype=np.uint8)).view(np.uint64)
_UINT8S, _INT16S, _INT32S = map(build_input_type, (types.uint8, types.int16, types.int32))


@compile_kernel([(_INT16S, _INT16S), (_INT32S, _INT32S)])
def compute_product(left: Integers, right: Integers) -> int:
    """Return the inner product of `left` with the start of `right`, modulo 2**64."""
    total = np.int64(0)
    for index in range(len(left)):
        total += np.int64(left[index]) * np.int64(right[index])
    return int(total)


@compile_kernel(
    [
        (_INT16S, _UINT8S, types.int16[::1], types.uint8[::1]),
        (_INT32S, _UINT8S, types.int32[::1], types.uint8[::1]),
    ]
)
def _round_values(
    values: Integers, noise: NDArray[np.uint8], scales: Integers, codes: NDArray[np.uint8]
) -> int:
    """Fill `scales` and the zeroed `codes`, and return the squared norm of `values`."""
    squared_norm, max_scale = np.int64(0), np.iinfo(scales.dtype).max // _MAX_CODE
    for group_index in range(len(scales)):
        start, maximum = group_index * GROUP_LENGTH, np.int32(1)
        group, offsets = values[start : start + GROUP_LENGTH], noise[start : start + GROUP_LENGTH]
        for index in range(len(group)):
            maximum = max(maximum, np.int32(abs(np.int32(group[index]))))
            squared_norm += np.int64(group[index]) * np.int64(group[index])
        scales[group_index] = scale = min((int(maximum) + _MAX_CODE - 1) // _MAX_CODE, max_scale)
        factor, is_high = np.float32(256) / np.float32(scale), start >= len(codes)
        start -= is_high * len(codes)
        output, shift = codes[start : start + GROUP_LENGTH], np.int32(4 * is_high)
        for index in range(len(group)):
            fixed = np.int32(np.rint(np.float32(group[index]) * factor))  # with 8 fractional bits
            code = np.int32(np.int32(fixed + offsets[index] + 256 * _MAX_CODE) >> 8)
            output[index] |= np.int32(max(code, np.int32(0)) << shift)
    return int(squared_norm)


@compile_kernel([(_INT16S, _UINT8S, types.int16[::1]), (_INT32S, _UINT8S, types.int32[::1])])
def _expand_codes(scales: Integers, codes: NDArray[np.uint8], values: Integers) -> None:
    for group_index in range(len(scales) // 2):
        start, high_index = group_index * GROUP_LENGTH, group_index + len(scales) // 2
        packed = codes[start : start + GROUP_LENGTH]
        low, high = values[start:], values[start + len(codes) :]
        low_scale, high_scale = scales[group_index], scales[high_index]
        for index in range(len(packed)):
            low[index] = (np.int32(packed[index] & 15) - _MAX_CODE) * low_scale
        for index in range(len(packed)):
            high[index] = (np.int32(packed[index] >> 4) - _MAX_CODE) * high_scale


@compile_kernel([(_INT16S, _UINT8S, types.int64, types.int32[::1])])
def _fold_values(values: Integers, signs: NDArray[np.uint8], offset: int, totals: Integers) -> int:
    """Add the signed `values` to the ring `totals` at `offset`, and return their squared norm."""
    squared_norm, head_length = np.int64(0), len(totals) - offset
    for part, part_signs, part_totals in (
        (values[:head_length], signs[:head_length], totals[offset:]),
        (values[head_length:], signs[head_length:], totals[:offset]),
    ):
        for index in range(len(part)):
            value = np.int32(part[index])
            part_totals[index] += value if part_signs[index] else np.int32(-value)
            squared_norm += np.int32(value * value)
    return int(squared_norm)


@compile_kernel(
    [(_INT16S, build_input_type(types.uint8, 2), build_input_type(types.int64), types.int32[::1])]
)
def _fold_chunks(
    values: Integers, sign_bits: NDArray[np.uint8], offsets: Integers, totals: Integers
) -> int:
    """Call `_fold_values` for each chunk, with its row of `sign_bits` and its offset."""
    squared_norm, words = 0, np.empty(CHUNK_LENGTH // 8, np.uint64)
    for chunk_index, start in enumerate(range(0, len(values), CHUNK_LENGTH)):
        for index in range(len(words)):
            words[index] = _BIT_WORDS[sign_bits[chunk_index, index]]
        chunk = values[start : start + CHUNK_LENGTH]
        squared_norm += _fold_values(chunk, words.view(np.uint8), offsets[chunk_index], totals)
    return squared_norm


@lru_cache(_CACHED_NOISE_COUNT)
def _draw_noise(seed: Seed, start: int) -> NDArray[np.uint8]:
    return np.frombuffer(expand_seed(seed, CHUNK_LENGTH, "preview", start), np.uint8)


@lru_cache(2)
def _draw_folds(seed: Seed, value_count: int) -> tuple[NDArray[np.uint8], NDArray[np.int64]]:
    """Return the sign bits and the offset of each chunk. Each row has its own rotation."""
    length = count_preview_values(PreviewFormat.FOLDED, value_count)
    starts = range(0, value_count, CHUNK_LENGTH)
    bits = b"".join(expand_seed(seed, CHUNK_LENGTH // 8, "fold-signs", start) for start in starts)
    rotations = [draw_integers(seed, 1, length, "fold", start // length)[0] for start in starts]
    offsets = (np.array(starts, np.int64) + np.array(rotations, np.int64)) % length
    return np.frombuffer(bits, np.uint8).reshape(-1, CHUNK_LENGTH // 8), offsets


def fold_vector(seed: Seed, values: NDArray[np.int16]) -> NDArray[np.int32]:
    """Return the count sketch of `values`, which a folded preview holds rounded."""
    totals = np.zeros(count_preview_values(PreviewFormat.FOLDED, len(values)), np.int32)
    _fold_chunks(values, *_draw_folds(seed, len(values)), totals)
    return totals


class PreviewEncoder:
    """Returns the consecutive parts of an update's preview."""

    def __init__(self, seed: Seed, preview_format: PreviewFormat, value_count: int) -> None:
        self._seed, self._value_count = seed, value_count
        length = count_preview_values(preview_format, value_count)
        self._totals = (
            np.zeros(length, np.int32) if preview_format is PreviewFormat.FOLDED else None
        )
        self._start = self._squared_norm = 0

    def encode_chunks(self, values: NDArray[np.int16]) -> bytes:
        """Encode the next multiple of `CHUNK_LENGTH` values, or the rest. May return no bytes."""
        if len(values) > self._value_count - self._start:
            raise ValueError(f"the update has more than {self._value_count} values")
        if self._totals is None:
            data, squared_norm = self._round_chunks(values, self._start)
        else:
            bits, offsets = _draw_folds(self._seed, self._value_count)
            index, data = self._start // CHUNK_LENGTH, b""
            squared_norm = _fold_chunks(values, bits[index:], offsets[index:], self._totals)
        self._start += len(values)
        self._squared_norm += squared_norm
        return data

    def encode_trailer(self, row_gains: bytes) -> bytes:
        """Return the last part, which ends with `row_gains` and the norm."""
        data = b"" if self._totals is None else self._round_chunks(self._totals, 0)[0]
        return b"".join([data, row_gains, isqrt(self._squared_norm).to_bytes(8, "little")])

    def _round_chunks(self, values: Integers, start: int) -> tuple[bytes, int]:
        parts, squared_norm = [], 0
        for index in range(0, len(values), CHUNK_LENGTH):
            chunk = values[index : index + CHUNK_LENGTH]
            if padding := -len(chunk) % (2 * GROUP_LENGTH):
                chunk = np.pad(chunk, (0, padding))
            scales = np.empty(len(chunk) // GROUP_LENGTH, chunk.dtype)
            codes = np.frombuffer(bytearray(len(chunk) // 2), np.uint8)  # `zeros` releases the GIL
            noise = _draw_noise(self._seed, start + index)
            squared_norm += _round_values(chunk, noise, scales, codes)
            parts += [scales.data, codes.data]
        return b"".join(parts), squared_norm


def create_preview_encoder(
    parameters: Parameters, value_count: int, seed: Seed, *, is_screened: bool
) -> PreviewEncoder | None:
    """Return the encoder of an update's preview; None if committees read the update itself."""
    preview_format = choose_preview_format(parameters, value_count, is_screened=is_screened)
    return preview_format and PreviewEncoder(seed, preview_format, value_count)


def encode_preview(
    seed: Seed,
    preview_format: PreviewFormat,
    values: NDArray[np.int16],
    row_gains: NDArray[np.int32],
) -> bytes:
    """Return the preview of an update that is in memory."""
    encoder = PreviewEncoder(seed, preview_format, len(values))
    return encoder.encode_chunks(values) + encoder.encode_trailer(row_gains.tobytes())


def derive_measured_file(
    seed: Seed,
    preview_format: PreviewFormat | None,
    spec: ModelSpec,
    sequence_count: int,
    data: Buffer,
) -> Buffer:
    """Return the preview of the update file `data`; without `preview_format`, `data` itself."""
    if preview_format is None:
        return data
    return encode_preview(seed, preview_format, *decode_update(spec, sequence_count, data))


def decode_preview(
    preview_format: PreviewFormat, value_count: int, data: Buffer
) -> tuple[NDArray[Any], int]:
    """Return the values, folded or not, and the exact norm. `data` must have a preview's size."""
    dtype, offset = np.dtype(f"<i{preview_format.value}"), 0
    values = np.empty(count_preview_values(preview_format, value_count), dtype)
    for start in range(0, len(values), CHUNK_LENGTH):
        chunk = values[start : start + CHUNK_LENGTH]
        scales = np.frombuffer(data, dtype, len(chunk) // GROUP_LENGTH, offset)
        codes = np.frombuffer(data, np.uint8, len(chunk) // 2, offset + scales.nbytes)
        _expand_codes(scales, codes, chunk)
        offset += scales.nbytes + codes.nbytes
    return values[:value_count], int.from_bytes(data[-8:], "little")
