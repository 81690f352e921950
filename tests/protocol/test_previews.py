"""Previews estimate any update without bias, and reduce a validator's downloads."""

from math import isqrt

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.preview_codec import (
    compute_product,
    decode_preview,
    encode_preview,
    fold_vector,
)
from hearthline.protocol.arithmetic.previews import (
    CHUNK_LENGTH,
    PreviewFormat,
    choose_preview_format,
    compute_preview_size,
)
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.crypto import compute_digest, expand_seed
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import run_round
from tests.support.simulation import VettedPool, build_parameters

VALUE_COUNT, SEED = 300_001, "0" * 64
ROW_GAINS = np.array([5, -7], np.int32)
ROUNDED, FOLDED = PreviewFormat
SEEDS = [f"{index:064x}" for index in range(100)]


def build_spec(value_count):
    return replace(world.SPEC, layout=(TensorSpec("adapter", (value_count,)),))


@pytest.mark.parametrize(
    "pattern", [[0], [32767, -32768], [1000] + [10] * 63, [-700] + [49] * 63, range(-900, 901, 7)]
)
def test_small_values_beside_large_ones_are_preserved_on_average(pattern):
    values = np.resize(np.array(pattern, np.int16), VALUE_COUNT)
    data = encode_preview(SEED, ROUNDED, values, ROW_GAINS)
    rounded, norm = decode_preview(ROUNDED, VALUE_COUNT, data)
    errors, step = rounded - values.astype(int), np.abs(values.astype(int)).max() / 7 + 1
    assert np.abs(errors).max() <= step and abs(errors.mean()) < step / 200
    assert norm == isqrt(int((values.astype(int) ** 2).sum()))
    assert data[-16:-8] == ROW_GAINS.tobytes() and len(data) < 0.27 * values.nbytes


def test_preview_has_the_same_bytes_on_every_platform():
    values = (draw_integers(SEED, VALUE_COUNT, 2001) - 1000).astype(np.int16)
    digest = compute_digest(encode_preview(SEED, ROUNDED, values, ROW_GAINS))
    assert digest == "131a203b8f86aaaab735a95d27377d88d8e1bddd9d25ba46237c8d211965b350"


def test_preview_of_whole_chunks_has_the_bytes_of_earlier_versions():
    values = (draw_integers(SEED, VALUE_COUNT, 2001) - 1000).astype(np.int16)
    values = np.pad(values, (0, -VALUE_COUNT % CHUNK_LENGTH))
    digest = compute_digest(encode_preview(SEED, ROUNDED, values, ROW_GAINS))
    assert digest == "c746e0e4712893b5e9810046c2d4d397e1dc8faf6e7bc0dfd95a8a2dbc9aa140"


@pytest.mark.parametrize(("bound", "chunk_count", "length"), [(10, 4, 2**18), (32768, 21, 2**19)])
def test_folded_preview_equals_its_formula(bound, chunk_count, length):
    count = chunk_count * CHUNK_LENGTH + 77
    values = (draw_integers(SEED, count, 2 * bound) - bound).astype(np.int16)

    def draw_bytes(label, chunk_size, value_count):
        starts = range(0, value_count, CHUNK_LENGTH)
        data = b"".join(expand_seed(SEED, chunk_size, label, start) for start in starts)
        return np.frombuffer(data, np.uint8)

    signs = 2 * np.unpackbits(draw_bytes("fold-signs", CHUNK_LENGTH // 8, count)).astype(int) - 1
    rows = np.pad(values * signs[:count], (0, -count % length)).reshape(-1, length)
    expected = sum(
        np.roll(row, draw_integers(SEED, 1, length, "fold", index)[0])
        for index, row in enumerate(rows)
    )
    assert np.array_equal(fold_vector(SEED, values), expected)
    groups = expected.reshape(-1, 64)
    scales = -(-np.abs(groups).max(axis=1, keepdims=True).clip(min=1) // 7)
    fixed = np.rint(groups.astype(np.float32) * (np.float32(256) / scales.astype(np.float32)))
    noise = draw_bytes("preview", CHUNK_LENGTH, length)
    expected = (fixed.astype(np.int64) + noise.reshape(-1, 64) >> 8) * scales
    data = encode_preview(SEED, FOLDED, values, ROW_GAINS)
    folded, norm = decode_preview(FOLDED, count, data)
    assert np.array_equal(folded, expected.ravel())
    assert norm == isqrt(int((values.astype(int) ** 2).sum()))
    assert len(data) == compute_preview_size(FOLDED, count, 2)


@pytest.mark.parametrize("shape", ["dense", "constant", "one row", "one column", "spikes"])
def test_no_shape_of_an_update_biases_its_folded_gain_or_widens_its_error(shape):
    rng, count = np.random.default_rng(0), 4 * CHUNK_LENGTH
    gradient = rng.normal(30, 100, count).astype(np.int16)
    gradient[:1000] *= 20  # a worker can know where the gradient is large
    values = np.zeros(count, np.int16)
    values[
        {
            "one row": slice(-CHUNK_LENGTH, None),
            "one column": slice(0, None, CHUNK_LENGTH),
            "spikes": slice(0, None, 4099),
        }.get(shape, slice(None))
    ] = rng.normal(0, 400, count) if shape == "dense" else 32767
    products = [
        compute_product(
            decode_preview(FOLDED, count, encode_preview(seed, FOLDED, values, ROW_GAINS))[0],
            fold_vector(seed, gradient),
        )
        for seed in SEEDS
    ]
    norms = [np.linalg.norm(item.astype(float)) for item in (values, gradient)]
    errors = (np.array(products) - values.astype(int) @ gradient) / np.prod(norms)
    errors *= CHUNK_LENGTH**0.5
    assert abs(errors.mean()) < 0.3 and errors.std() < 1.2


@pytest.mark.parametrize(
    ("value_count", "shard", "expected"),
    [
        (20_000_000, 512, [ROUNDED, FOLDED]),
        (20_000_000, 1024, [None, FOLDED]),
        (1_100_000, 16, [ROUNDED, FOLDED]),
        (400_000, 8, [None, None]),
    ],
)
def test_only_screened_updates_of_long_shards_are_read_whole(value_count, shard, expected):
    parameters = Parameters(training=TrainingConfig(shard_sequence_count=shard))
    assert expected == [
        choose_preview_format(parameters, value_count, is_screened=item) for item in (True, False)
    ]


def test_committees_download_previews_and_sign_their_digests():
    byte_counts = []
    for size in (10**9, 16_000_000):
        pool = VettedPool(
            20, build_parameters(min_preview_update_size=size), spec=build_spec(20_000_000)
        )
        record = run_round(pool, 400)
        byte_counts.append(sum(item.link.unit_count for item in pool.validators.values()))
    assert byte_counts[1] < 0.5 * byte_counts[0]
    assert not find_evidence_problems(pool.machine.pool_id, pool.machine.spec, record)
    record.body.updates[0] = replace(record.body.updates[0], preview_digest=SEED)
    assert find_evidence_problems(pool.machine.pool_id, pool.machine.spec, record)
