import numpy as np
import pytest

from hearthline.protocol.arithmetic.merge import (
    CHECKSUM_MODULUS,
    combine_checksums,
    compute_weighted_sum,
)
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH, SketchKey
from tests.support.sketches import compute_checksum, compute_sketch

KEY = SketchKey(b"secret")
LENGTH = 3 * BLOCK_LENGTH + 123
SUPPORTS = {
    "dense": np.arange(LENGTH),
    "two_values": np.array([5, 6]),
    "ten_values": np.arange(10) * 977,
    "one_column": np.arange(0, LENGTH, BLOCK_LENGTH),
    "stride_1024": np.arange(0, LENGTH, 1024),
    "stride_8192": np.arange(0, LENGTH, 8192),
    "one_run": np.arange(40_000, 40_064),
    "last_block": np.arange(3 * BLOCK_LENGTH, LENGTH),
}


def count_differing_bits(key, first, second):
    sketches = [int.from_bytes(compute_sketch(key, values)) for values in (first, second)]
    return (sketches[0] ^ sketches[1]).bit_count()


def build_pair(rng, support, cosine):
    basis = np.linalg.qr(rng.normal(size=(len(support), 2)))[0].T
    pair = np.zeros((2, LENGTH))
    pair[:, support] = basis[0], cosine * basis[0] + np.sqrt(1 - cosine**2) * basis[1]
    return np.rint(pair * 30_000 / np.abs(pair).max()).astype(np.int16)


@pytest.fixture(scope="module")
def keys():
    return [SketchKey(bytes([index])) for index in range(40)]


@pytest.mark.parametrize("support", SUPPORTS)
@pytest.mark.parametrize("cosine", [0.0, 0.5, 0.9])
def test_distance_is_binomial_in_the_angle(keys, support, cosine):
    first, second = build_pair(np.random.default_rng(1), SUPPORTS[support], cosine)
    distances = np.array([count_differing_bits(key, first, second) for key in keys])
    probability = np.arccos(cosine) / np.pi
    deviation = np.sqrt(1024 * probability * (1 - probability))
    assert abs(distances.mean() - 1024 * probability) < 0.7 * deviation
    assert distances.std() < 1.5 * deviation


def test_constant_and_alternating_vectors_are_orthogonal():
    constant = np.full(LENGTH, 100, np.int16)
    alternating = constant * np.resize(np.array([1, -1], np.int16), LENGTH)
    assert 440 < count_differing_bits(KEY, constant, alternating) < 584


def test_sketch_ignores_scale_and_depends_on_the_secret():
    values = np.random.default_rng(2).integers(-1000, 1000, LENGTH).astype(np.int16)
    assert count_differing_bits(KEY, values, values * 8) == 0
    assert count_differing_bits(KEY, values, -values) == 1024
    assert compute_sketch(KEY, values) == compute_sketch(SketchKey(b"secret"), values)
    assert compute_sketch(KEY, values) != compute_sketch(SketchKey(b"other"), values)


@pytest.mark.parametrize(("dtype", "max_weight"), [(np.int32, 1023), (np.int64, 2**40)])
def test_checksum_is_linear(dtype, max_weight):
    rng = np.random.default_rng(3)
    updates = rng.integers(-(2**15), 2**15, (6, LENGTH)).astype(np.int16)
    updates[0], updates[1] = -(2**15), 2**15 - 1
    terms = [(values, int(rng.integers(1, max_weight))) for values in updates]
    total = compute_weighted_sum(LENGTH, terms).astype(dtype)
    expected = combine_checksums((compute_checksum(KEY, v), weight) for v, weight in terms)
    assert compute_checksum(KEY, total) == expected


@pytest.mark.parametrize("dtype", [np.int16, np.int32, np.int64])
def test_checksum_is_exact_at_the_limits_of_each_type(dtype):
    unit = compute_checksum(KEY, np.ones(LENGTH, np.int16))
    for value in (np.iinfo(dtype).min, -1, np.iinfo(dtype).max):
        actual = compute_checksum(KEY, np.full(LENGTH, value, dtype))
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
    assert compute_checksum(KEY, difference) != 0
