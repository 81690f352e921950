"""Previews: 4-bit copies of large updates, which committees measure instead of the updates.

Rounding is stochastic, under a seed that is disclosed only after the commitment. A linear
function of a preview is therefore an unbiased estimate, whatever the worker has chosen. Only the
validator that sums an accepted update reads all of its bytes.
"""

from collections.abc import Iterator
from math import isqrt
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Seed, expand_seed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters

MAX_ROW_MARGIN_PERCENT = 13  # about a quarter of the excess that the shard test requires

_GROUP_LENGTH = 64  # values that share a scale
_GROUP_COUNT = 4096  # per chunk
_CHUNK_LENGTH = _GROUP_COUNT * _GROUP_LENGTH
_MAX_CODE = 7  # in magnitude
_CHUNK_DTYPE = np.dtype([("scales", "<i2", (_GROUP_COUNT, 1)), ("codes", "u1", _CHUNK_LENGTH // 2)])


class SliceableValues(Protocol):
    """An update's values, which need not all be in memory."""

    def __len__(self) -> int: ...

    def __getitem__(self, indexes: slice, /) -> NDArray[np.int16]: ...


class Preview(NamedTuple):
    """An update's rounded values, with its exact row gains and norm."""

    values: NDArray[np.int16]
    row_gains: NDArray[np.int32]
    norm: int


def compute_row_margin_percent(parameters: Parameters, value_count: int) -> int:
    """Return how far rounding may move a row's gain, in percent of the spread of row gains.

    The measured RMS error is 1 to 3 times sqrt(shard_sequence_count / value_count) spreads.
    """
    return 1 + isqrt(2400**2 * parameters.training.shard_sequence_count // value_count)


def has_previews(parameters: Parameters, value_count: int) -> bool:
    """Return whether committees measure previews: only if that leaves row checks useful."""
    return (
        2 * value_count >= parameters.min_preview_update_size
        and compute_row_margin_percent(parameters, value_count) <= MAX_ROW_MARGIN_PERCENT
    )


def compute_preview_size(spec: ModelSpec, sequence_count: int) -> int:
    """Return the bytes of a preview: its chunks, the row gains and the norm."""
    return -(-spec.value_count // _CHUNK_LENGTH) * _CHUNK_DTYPE.itemsize + 4 * sequence_count + 8


def encode_preview(
    seed: Seed, values: SliceableValues, row_gains: NDArray[np.int32]
) -> Iterator[bytes]:
    """Yield the consecutive parts of an update's preview, which are equal on every platform."""
    squared_norm, buffer = 0, np.empty(_CHUNK_LENGTH, np.float32)
    groups = buffer.reshape(_GROUP_COUNT, _GROUP_LENGTH)
    for start in range(0, len(values), _CHUNK_LENGTH):
        chunk = values[start : start + _CHUNK_LENGTH]
        buffer[: len(chunk)], buffer[len(chunk) :] = chunk, 0
        squared_norm += int(np.square(chunk, dtype=np.int32).sum(dtype=np.int64))
        scales = np.ceil(np.abs(groups).max(axis=1, keepdims=True) / _MAX_CODE)
        scales = scales.clip(1, np.iinfo(np.int16).max // _MAX_CODE)
        groups *= 256 / scales
        fixed = np.rint(buffer, out=buffer).astype(np.int16)  # with 8 fractional bits
        fixed += np.frombuffer(expand_seed(seed, _CHUNK_LENGTH, "preview", start), np.uint8)
        low, high = ((fixed >> 8).clip(-_MAX_CODE) + _MAX_CODE).astype(np.uint8).reshape(2, -1)
        yield scales.astype("<i2").tobytes() + (low + 16 * high).tobytes()
    yield row_gains.tobytes() + isqrt(squared_norm).to_bytes(8, "little")


def decode_preview(spec: ModelSpec, sequence_count: int, data: Buffer) -> Preview:
    """Decode the preview of an update that was trained on `sequence_count` sequences."""
    if len(data) != (size := compute_preview_size(spec, sequence_count)):
        raise RefusedError(ErrorCode.MALFORMED, f"preview has {len(data)} bytes, expected {size}")
    chunks = np.frombuffer(data, _CHUNK_DTYPE, -(-spec.value_count // _CHUNK_LENGTH))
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
