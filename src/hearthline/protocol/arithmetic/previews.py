"""Previews: 4-bit copies of large updates, which committees measure instead of the updates.

Rounding is stochastic, under a seed that is disclosed only after the commitment. A linear
function of a preview is therefore an unbiased estimate, whatever the worker has chosen. Only the
validator that sums an accepted update reads all of its bytes.
"""

from collections.abc import Iterator
from math import isqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Seed, expand_seed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters

MAX_ROW_MARGIN_PERCENT = 13  # about a quarter of the excess that the shard test requires

_MARGIN_FACTOR = 2400  # eight standard errors, in percent
_GROUP_LENGTH = 64  # values that share a scale
_GROUP_COUNT = 4096  # per chunk
CHUNK_LENGTH = _GROUP_COUNT * _GROUP_LENGTH
_MAX_CODE = 7  # in magnitude
_MIN_CODES = np.full(CHUNK_LENGTH, -_MAX_CODE, np.int8)  # `maximum` is slow with a scalar
_GROUP_STARTS = np.arange(0, CHUNK_LENGTH, _GROUP_LENGTH)
_NORM_PART_LENGTH = 2**13  # for more, OpenBLAS starts threads
_CHUNK_DTYPE = np.dtype([("scales", "<i2", (_GROUP_COUNT, 1)), ("codes", "u1", CHUNK_LENGTH // 2)])


class Preview(NamedTuple):
    """An update's rounded values, with its exact row gains and norm."""

    values: NDArray[np.int16]
    row_gains: NDArray[np.int32]
    norm: int


def compute_row_margin_percent(parameters: Parameters, value_count: int) -> int:
    """Return how far rounding may move a row's gain, in percent of the spread of row gains.

    The measured RMS error is 1 to 3 times sqrt(shard_sequence_count / value_count) spreads.
    """
    return 1 + isqrt(_MARGIN_FACTOR**2 * parameters.training.shard_sequence_count // value_count)


def compute_max_previewed_shard(value_count: int) -> int:
    """Return the largest `shard_sequence_count` whose margin is within MAX_ROW_MARGIN_PERCENT."""
    return (MAX_ROW_MARGIN_PERCENT**2 * value_count - 1) // _MARGIN_FACTOR**2


def has_previews(parameters: Parameters, value_count: int) -> bool:
    """Return whether committees measure previews: only if that leaves row checks useful."""
    return (
        2 * value_count >= parameters.min_preview_update_size
        and compute_row_margin_percent(parameters, value_count) <= MAX_ROW_MARGIN_PERCENT
    )


def compute_preview_size(spec: ModelSpec, sequence_count: int) -> int:
    """Return the bytes of a preview: its chunks, the row gains and the norm."""
    return -(-spec.value_count // CHUNK_LENGTH) * _CHUNK_DTYPE.itemsize + 4 * sequence_count + 8


class PreviewEncoder:
    """Returns the consecutive parts of an update's preview, which are equal on every platform."""

    def __init__(self, seed: Seed) -> None:
        self._seed = seed
        self._start = self._squared_norm = 0

    def encode_chunk(self, values: NDArray[np.int16]) -> bytes:
        """Encode the next `CHUNK_LENGTH` values, or fewer at the end."""
        if len(values) < CHUNK_LENGTH:
            values = np.pad(values, (0, CHUNK_LENGTH - len(values)))
        for part in values.reshape(-1, _NORM_PART_LENGTH):
            floats = part.astype(np.float64)
            self._squared_norm += int(floats @ floats)  # exact: at most 2**43
        fixed = np.abs(values)
        maxima = np.maximum.reduceat(fixed.view(np.uint16), _GROUP_STARTS).astype(np.float32)
        scales = np.ceil(maxima / _MAX_CODE).clip(1, np.iinfo(np.int16).max // _MAX_CODE)
        groups = values.astype(np.float32).reshape(_GROUP_COUNT, _GROUP_LENGTH)
        groups *= 256 / scales[:, None]
        fixed[:] = np.rint(groups, out=groups).ravel()  # with 8 fractional bits
        noise = expand_seed(self._seed, CHUNK_LENGTH, "preview", self._start)
        fixed += np.frombuffer(noise, np.uint8)
        fixed >>= 8
        codes = np.maximum(fixed.astype(np.int8), _MIN_CODES) + _MAX_CODE
        low, high = codes.view(np.uint8).reshape(2, -1)
        self._start += CHUNK_LENGTH
        return b"".join([scales.astype("<i2").tobytes(), (low + 16 * high).tobytes()])

    def encode_trailer(self, row_gains: bytes) -> bytes:
        """Return the last part, which holds `row_gains` and the norm."""
        return row_gains + isqrt(self._squared_norm).to_bytes(8, "little")


def encode_preview(
    seed: Seed, values: NDArray[np.int16], row_gains: NDArray[np.int32]
) -> Iterator[bytes]:
    """Yield the consecutive parts of the preview of an update that is in memory."""
    encoder = PreviewEncoder(seed)
    for start in range(0, len(values), CHUNK_LENGTH):
        yield encoder.encode_chunk(values[start : start + CHUNK_LENGTH])
    yield encoder.encode_trailer(row_gains.tobytes())


def decode_preview(spec: ModelSpec, sequence_count: int, data: Buffer) -> Preview:
    """Decode the preview of an update that was trained on `sequence_count` sequences."""
    if len(data) != (size := compute_preview_size(spec, sequence_count)):
        raise RefusedError(ErrorCode.MALFORMED, f"preview has {len(data)} bytes, expected {size}")
    chunks = np.frombuffer(data, _CHUNK_DTYPE, -(-spec.value_count // CHUNK_LENGTH))
    values = np.empty((len(chunks), _GROUP_COUNT, _GROUP_LENGTH), np.int16)
    for groups, scales, codes in zip(values, chunks["scales"], chunks["codes"], strict=True):
        low, high = groups.reshape(2, -1)
        low[:], high[:] = codes & 15, codes >> 4
        groups -= _MAX_CODE
        groups *= scales
    row_gains = np.frombuffer(data, "<i4", sequence_count, chunks.nbytes)
    return Preview(
        values.ravel()[: spec.value_count], row_gains, int.from_bytes(data[-8:], "little")
    )
