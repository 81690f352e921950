import itertools

import numpy as np
import pytest

from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.arithmetic.sketch import (
    BLOCK_LENGTH,
    CHECKSUM_MODULUS,
    ChecksumBuilder,
    SketchBuilder,
    compute_sketch,
    is_sketch_close,
)
from hearthline.protocol.arithmetic.update_sketch import ChecksumAndSketchBuilder
from tests.support.checksums import compute_checksum

SEEDS = [f"{index:064x}" for index in range(12)]
SEED = SEEDS[0]
LENGTH = 3 * BLOCK_LENGTH + 123
SUPPORTS = {
    "dense": np.arange(LENGTH),
    "one_value": np.array([LENGTH - 1]),
    "two_values": np.array([5, 6]),
    "rectangle": np.array([7, 8, 8 + 4096, 7 + 4096]),
    "one_column": np.arange(0, LENGTH, 4096),
    "one_run": np.arange(40_000, 40_064),
}


def draw_values(seed):
    return np.random.default_rng(seed).integers(-1000, 1000, LENGTH).astype(np.int16)


def decode_sketch(sketch):
    return np.frombuffer(sketch, "<i8")


@pytest.mark.parametrize("support", SUPPORTS)
def test_distance_is_estimated_within_a_factor_of_three(support):
    values, difference = draw_values(1), np.zeros(LENGTH, np.int16)
    difference[SUPPORTS[support]] = np.resize([9, -9], len(SUPPORTS[support]))
    distance = np.linalg.norm(difference) / np.linalg.norm(values)
    for seed in SEEDS:
        sketches = compute_sketch(seed, values + difference), compute_sketch(seed, values)
        assert is_sketch_close(*sketches, 3 * distance)
        assert not is_sketch_close(*sketches, distance / 3)


def test_equal_sketches_are_close_at_tolerance_zero_and_malformed_ones_never():
    sketch = compute_sketch(SEED, draw_values(2))
    assert is_sketch_close(sketch, sketch, 0.0)
    assert not is_sketch_close(b"", b"", 1.0)
    assert not is_sketch_close(sketch[:-8], sketch, 1.0)
    assert not is_sketch_close(compute_sketch(SEEDS[1], draw_values(2)), sketch, 0.5)


@pytest.mark.parametrize(("dtype", "max_weight"), [(np.int32, 1023), (np.int64, 2**40)])
def test_sketch_and_checksum_are_linear(dtype, max_weight):
    rng = np.random.default_rng(3)
    updates = rng.integers(-(2**15), 2**15, (6, LENGTH)).astype(np.int16)
    updates[0], updates[1] = -(2**15), 2**15 - 1
    terms = [(values, int(rng.integers(1, max_weight))) for values in updates]
    total = compute_weighted_sum(LENGTH, terms).astype(dtype)
    checksums = [(compute_checksum(SEED, values), weight) for values, weight in terms]
    assert compute_checksum(SEED, total) == combine_checksums(checksums)
    expected = sum(decode_sketch(compute_sketch(SEED, values)) * weight for values, weight in terms)
    assert compute_sketch(SEED, total) == expected.tobytes()


def test_results_do_not_depend_on_how_a_vector_is_split():
    values = draw_values(4)
    ranges = list(itertools.pairwise([0, 1, 1, 5000, BLOCK_LENGTH + 17, LENGTH]))
    sketch_builder, checksum_builder = SketchBuilder(SEED), ChecksumBuilder(SEED)
    for start, end in ranges:
        sketch_builder.add_values(values[start:end])
        checksum_builder.add_values(values[start:end])
    assert sketch_builder.compute_sketch() == compute_sketch(SEED, values)
    assert checksum_builder.checksum == compute_checksum(SEED, values)
    range_checksums = [compute_checksum(SEED, values[start:end], start) for start, end in ranges]
    assert sum(range_checksums) % CHECKSUM_MODULUS == checksum_builder.checksum


@pytest.mark.parametrize("dtype", [np.int8, np.int16, np.int32, np.int64])
def test_checksum_is_exact_at_the_limits_of_each_type(dtype):
    unit = compute_checksum(SEED, np.ones(LENGTH, np.int16))
    for value in (np.iinfo(dtype).min, -1, np.iinfo(dtype).max):
        actual = compute_checksum(SEED, np.full(LENGTH, value, dtype))
        assert actual == unit * value % CHECKSUM_MODULUS


@pytest.mark.parametrize(
    "changes",
    [
        {0: 1},
        {LENGTH - 1: 2**58},
        {7: 1, 8: -1},
        {7: 1, 7 + BLOCK_LENGTH: -1},
        {7: 1, 8: -1, 7 + BLOCK_LENGTH: -1, 8 + BLOCK_LENGTH: 1},
        {7: 2**16, 8: -1},
        {7: 1, 7 + 4096: -1},
    ],
)
def test_checksum_detects_structured_differences(changes):
    difference = np.zeros(LENGTH, np.int64)
    difference[list(changes)] = list(changes.values())
    assert compute_checksum(SEED, difference) != 0


@pytest.mark.parametrize("length", [1, BLOCK_LENGTH, LENGTH])
@pytest.mark.parametrize(("low", "high"), [(-32768, 32767), (-32768, -32768)])
def test_combined_builder_equals_the_separate_functions(length, low, high):
    values = np.random.default_rng(0).integers(low, high, length, np.int16, endpoint=True)
    builder = ChecksumAndSketchBuilder(*SEEDS[:2])
    for part in np.split(values, [2 * BLOCK_LENGTH]):
        builder.add_values(part)
    expected = (compute_checksum(SEEDS[0], values), compute_sketch(SEEDS[1], values))
    assert builder.compute_results() == expected
