"""Canonical safetensors files for updates, sums, means, velocities, models and tokens."""

import math
from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import ModelSpec

SUM_DTYPES = ("<i2", "<i4", "<i8")
PACKED_UPDATE_HEADER = b"HLPACK01"  # as the start of a safetensors file, an impossible length

_DTYPE_NAMES = {"<i2": "I16", "<i4": "I32", "<i8": "I64", "<f4": "F32"}
# One (tensor name, NumPy dtype string, shape) per tensor, in file order.
_Schema = Sequence[tuple[str, str, tuple[int, ...]]]
Buffer = bytes | bytearray | memoryview


def _build_header(kind: str, schema: _Schema) -> tuple[bytes, int]:
    """Return the only valid header for `schema`, and the size of the whole file.

    Readers compare headers byte for byte, so no untrusted header is ever parsed.
    """
    fields: dict[str, object] = {"__metadata__": {"hearthline": f"{kind}/1"}}
    offset = 0
    for name, dtype, shape in schema:
        end = offset + np.dtype(dtype).itemsize * math.prod(shape)
        fields[name] = {"dtype": _DTYPE_NAMES[dtype], "shape": shape, "data_offsets": (offset, end)}
        offset = end
    text = msgspec.json.encode(fields)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text, 8 + len(text) + offset


def _encode_arrays(kind: str, schema: _Schema, *arrays: NDArray[Any]) -> bytes:
    header, size = _build_header(kind, schema)
    data = b"".join([header, *(np.ascontiguousarray(array).ravel().data for array in arrays)])
    if len(data) != size:
        raise ValueError(f"{kind} arrays encode to {len(data)} bytes, expected {size}")
    return data


def _get_payload(kind: str, schema: _Schema, data: Buffer) -> memoryview:
    header, size = _build_header(kind, schema)
    if len(data) != size:
        raise RefusedError(ErrorCode.MALFORMED, f"{kind} has {len(data)} bytes, expected {size}")
    if data[: len(header)] != header:
        raise RefusedError(ErrorCode.MALFORMED, f"{kind} lacks the canonical safetensors header")
    return memoryview(data)[len(header) :]


def _get_update_schema(value_count: int, sequence_count: int) -> _Schema:
    return [("update", "<i2", (value_count,)), ("row_gains", "<i4", (sequence_count,))]


@lru_cache(256)
def _build_update_header(value_count: int, sequence_count: int) -> tuple[bytes, int]:
    return _build_header("update", _get_update_schema(value_count, sequence_count))


def build_update_header(spec: ModelSpec, sequence_count: int) -> tuple[bytes, int]:
    """Return the header and file size of an update trained on `sequence_count` sequences."""
    return _build_update_header(spec.value_count, sequence_count)


def find_update_header(spec: ModelSpec, size: int) -> bytes | None:
    """Return the header of the update file that has `size` bytes, if there is one."""
    counts = range(max(0, size - 2 * spec.value_count) // 4)
    count = bisect_left(counts, size, key=lambda count: build_update_header(spec, count)[1])
    header, actual_size = build_update_header(spec, count)
    return header if actual_size == size else None


def encode_update(
    spec: ModelSpec, values: NDArray[np.int16], row_gains: NDArray[np.int32]
) -> bytes:
    """Encode a reveal. `row_gains` has one declared gain per trained sequence."""
    return _encode_arrays(
        "update", _get_update_schema(spec.value_count, len(row_gains)), values, row_gains
    )


def is_packed_update(data: Buffer) -> bool:
    """Return whether `data` begins like a file of `packed_updates`."""
    return data[: len(PACKED_UPDATE_HEADER)] == PACKED_UPDATE_HEADER


def decode_update(
    spec: ModelSpec, sequence_count: int, data: Buffer
) -> tuple[NDArray[np.int16], NDArray[np.int32]]:
    """Return the values and the declared row gains in `data`; views, unless it is packed."""
    if is_packed_update(data):  # only a process that reads one loads numba
        from hearthline.protocol.arithmetic.packed_updates import unpack_update

        return unpack_update(spec.value_count, sequence_count, data)
    payload = _get_payload("update", _get_update_schema(spec.value_count, sequence_count), data)
    values = np.frombuffer(payload, "<i2", spec.value_count)
    return values, np.frombuffer(payload[values.nbytes :], "<i4")


def build_sum_header(value_count: int, dtype: str) -> tuple[bytes, int]:
    """Return the header and file size of a sum whose `dtype` is one of SUM_DTYPES."""
    return _build_header("sum", [("sum", dtype, (value_count,))])


def encode_sum(values: NDArray[np.signedinteger[Any]]) -> bytes:
    """Encode a weighted sum with the narrowest of SUM_DTYPES that holds every value."""
    magnitude = max(int(values.max(initial=0)), -1 - int(values.min(initial=0)))
    dtype = next(dtype for dtype in SUM_DTYPES if magnitude <= np.iinfo(dtype).max)
    return _encode_arrays("sum", [("sum", dtype, values.shape)], values.astype(dtype, copy=False))


def find_sum_dtype(value_count: int, size: int) -> str:
    """Return the dtype of the sum whose file has `size` bytes, or the widest if there is none."""
    dtypes = {build_sum_header(value_count, dtype)[1]: dtype for dtype in SUM_DTYPES}
    return dtypes.get(size, SUM_DTYPES[-1])


def decode_sum(value_count: int, data: Buffer) -> NDArray[np.signedinteger[Any]]:
    """Return a view of the weighted sum in `data`."""
    dtype = find_sum_dtype(value_count, len(data))
    return np.frombuffer(_get_payload("sum", [("sum", dtype, (value_count,))], data), dtype)


def build_mean_header(spec: ModelSpec) -> tuple[bytes, int]:
    """Return the header and file size of a mean."""
    return _build_header("mean", [("mean", "<i2", (spec.value_count,))])


def encode_mean(values: NDArray[np.int16]) -> bytes:
    """Encode a round's weighted mean update."""
    return _encode_arrays("mean", [("mean", "<i2", values.shape)], values)


def decode_mean(spec: ModelSpec, data: Buffer) -> NDArray[np.int16]:
    """Return a view of the weighted mean update in `data`."""
    return np.frombuffer(_get_payload("mean", [("mean", "<i2", (spec.value_count,))], data), "<i2")


def _get_velocity_schema(spec: ModelSpec) -> _Schema:
    return [("velocity", "<i4", (spec.value_count,))]


def build_velocity_header(spec: ModelSpec) -> tuple[bytes, int]:
    """Return the header and file size of a velocity."""
    return _build_header("velocity", _get_velocity_schema(spec))


def encode_velocity(spec: ModelSpec, values: NDArray[np.int32]) -> bytes:
    """Encode the momentum state that one round passes to the next."""
    return _encode_arrays("velocity", _get_velocity_schema(spec), values)


def decode_velocity(spec: ModelSpec, data: Buffer) -> NDArray[np.int32]:
    """Return a view of the velocity in `data`."""
    return np.frombuffer(_get_payload("velocity", _get_velocity_schema(spec), data), "<i4")


def _get_model_schema(spec: ModelSpec) -> _Schema:
    return [(tensor.name, "<f4", tensor.shape) for tensor in spec.layout]


def build_model_header(spec: ModelSpec) -> tuple[bytes, int]:
    """Return the header and file size of a model."""
    return _build_header("model", _get_model_schema(spec))


def encode_model(spec: ModelSpec, adapter: NDArray[np.float32]) -> bytes:
    """Encode a flat `adapter` as a PEFT `adapter_model.safetensors` file."""
    return _encode_arrays("model", _get_model_schema(spec), adapter)


def decode_model(spec: ModelSpec, data: Buffer) -> NDArray[np.float32]:
    """Return a flat view of the adapter in `data`."""
    return np.frombuffer(_get_payload("model", _get_model_schema(spec), data), "<f4")


def build_tokens_header(sequence_count: int, sequence_length: int) -> tuple[bytes, int]:
    """Return the header and size of a tokens file."""
    return _build_header("tokens", [("tokens", "<i4", (sequence_count, sequence_length))])


def encode_tokens(tokens: NDArray[np.int32]) -> bytes:
    """Encode token IDs of shape (sequence count, sequence length)."""
    return _encode_arrays("tokens", [("tokens", "<i4", tokens.shape)], tokens)


def decode_tokens(sequence_count: int, sequence_length: int, data: Buffer) -> NDArray[np.int32]:
    """Return a view of the token IDs in `data`, which may be a memory map."""
    shape = (sequence_count, sequence_length)
    payload = _get_payload("tokens", [("tokens", "<i4", shape)], data)
    return np.frombuffer(payload, "<i4").reshape(shape)
