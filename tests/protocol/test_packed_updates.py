"""Packed update files, against the format in docs/http-api.md."""

import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from benchmarks.independent import wire
from devtools.simulation import world
from hearthline.protocol.arithmetic.packed_updates import (
    PackedUpdateParser,
    encode_smaller_update,
    pack_update,
)
from hearthline.protocol.arithmetic.previews import (
    CHUNK_LENGTH,
    PreviewFormat,
    compute_preview_size,
)
from hearthline.protocol.arithmetic.tensors import decode_update, encode_update, is_packed_update
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import TensorSpec

ROW_GAINS = np.array([-7, 0, 2**31 - 1], np.int32)


def build_spec(value_count):
    return replace(world.SPEC, layout=(TensorSpec("adapter", (value_count,)),))


def draw_values(value_count, bits):
    """Return groups of every width up to `bits`."""
    rng = np.random.default_rng(value_count)
    shifts = np.repeat(rng.integers(16 - bits, 16, value_count // 64 + 1), 64)[:value_count]
    return (rng.integers(-(2**15), 2**15, value_count) >> shifts).astype(np.int16)


def pack_as_documented(values):
    parts = [b"HLPACK01"]
    for start in range(0, len(values), 262_144):
        block = values[start : start + 262_144].astype(np.int64)
        groups = np.pad(block, (0, -len(block) % 512)).reshape(-1, 64)
        widths = [1 + int(max(high.max(), ~high.min())).bit_length() for high in groups >> 8]
        parts += [bytes(widths), (groups & 255).astype(np.uint8).tobytes()]
        for group, width in zip(groups, widths, strict=True):
            for bit_index in range(8, 8 + width):
                bits = (group >> bit_index & 1).reshape(8, 8)
                parts.append(np.packbits(bits, axis=0, bitorder="little").tobytes())
    return b"".join([*parts, ROW_GAINS.tobytes()])


def parse_file(value_count, data, cuts):
    blocks = []
    parser = PackedUpdateParser(value_count, len(data) - ROW_GAINS.nbytes, blocks.append)
    for start, end in itertools.pairwise([0, *sorted(cuts), None]):
        parser.parse_chunk(data[start:end])
    return np.concatenate(blocks)


@pytest.mark.parametrize("value_count", [1, 513, CHUNK_LENGTH, CHUNK_LENGTH + 70])
def test_file_has_the_documented_format_and_all_values(value_count):
    values = draw_values(value_count, 16)
    values[0], values[-1] = 2**15 - 1, -(2**15)
    data = pack_update(values, ROW_GAINS)
    assert data == pack_as_documented(values)
    assert np.array_equal(wire.decode_update({"layout": [{"shape": [value_count]}]}, data), values)
    decoded = decode_update(build_spec(value_count), len(ROW_GAINS), data)
    assert all(map(np.array_equal, decoded, (values, ROW_GAINS)))
    assert np.array_equal(parse_file(value_count, data, [1, 9, 300, len(data) - 13]), values)


@settings(deadline=None, max_examples=300)
@given(
    value_count=st.sampled_from([100, CHUNK_LENGTH + 1]),
    changes=st.dictionaries(
        st.integers(8, 20) | st.integers(-700, -1), st.integers(0, 10), max_size=2
    ),
    size_change=st.sampled_from([0, 0, 0, -600, -8, -1, 1, 8]),
    cuts=st.lists(st.integers(0, 700) | st.integers(0, 400_000), max_size=4),
)
def test_both_readers_accept_the_same_damaged_files(value_count, changes, size_change, cuts):
    data = bytearray(pack_update(draw_values(value_count, 12), ROW_GAINS))
    for index, byte in changes.items():
        data[index if index > 0 else max(8, len(data) + index)] = byte
    data = bytes(data + bytes(8))[: max(30, len(data) + size_change)]
    try:
        expected = decode_update(build_spec(value_count), len(ROW_GAINS), data)[0]
    except RefusedError:
        assert changes or size_change
        with pytest.raises(RefusedError, match="malformed"):
            parse_file(value_count, data, cuts)
    else:
        assert changes or not size_change
        assert np.array_equal(parse_file(value_count, data, cuts), expected)


def test_only_a_large_update_that_shrinks_is_packed():
    rng = np.random.default_rng(0)
    for value_count, deviation, is_packed in [
        (CHUNK_LENGTH, 320, True),
        (CHUNK_LENGTH, 10_000, False),
        (CHUNK_LENGTH - 1, 320, False),
    ]:
        spec, values = build_spec(value_count), rng.normal(0, deviation, value_count)
        data = encode_smaller_update(
            spec, values := values.clip(-32768, 32767).astype(np.int16), ROW_GAINS
        )
        assert is_packed_update(data) == is_packed
        assert len(data) < 0.71 * values.nbytes or data == encode_update(spec, values, ROW_GAINS)


@pytest.mark.parametrize("value_count", [1, 129, 2 * CHUNK_LENGTH, 2 * CHUNK_LENGTH + 1])
def test_smallest_file_is_larger_than_any_preview(value_count):
    size = len(pack_update(np.zeros(value_count, np.int16), ROW_GAINS))
    formats = list(PreviewFormat)[: 1 + (value_count >= 2 * CHUNK_LENGTH)]
    assert all(compute_preview_size(item, value_count, len(ROW_GAINS)) < size for item in formats)
