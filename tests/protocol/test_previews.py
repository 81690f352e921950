"""Previews estimate any update without bias, and halve a validator's downloads."""

from math import isqrt

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.previews import decode_preview, encode_preview, has_previews
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import run_round
from tests.support.simulation import VettedPool, build_parameters

VALUE_COUNT, SEED = 300_001, "0" * 64
ROW_GAINS = np.array([5, -7], np.int32)


def build_spec(value_count):
    return replace(world.SPEC, layout=(TensorSpec("adapter", (value_count,)),))


@pytest.mark.parametrize(
    "pattern", [[0], [32767, -32768], [1000] + [10] * 63, [-700] + [49] * 63, range(-900, 901, 7)]
)
def test_small_values_beside_large_ones_are_preserved_on_average(pattern):
    values = np.resize(np.array(pattern, np.int16), VALUE_COUNT)
    data = b"".join(encode_preview(SEED, values, ROW_GAINS))
    preview = decode_preview(build_spec(VALUE_COUNT), 2, data)
    errors, step = preview.values - values.astype(int), np.abs(values.astype(int)).max() / 7 + 1
    assert np.abs(errors).max() <= step and abs(errors.mean()) < step / 200
    assert preview.norm == isqrt(int((values.astype(int) ** 2).sum()))
    assert preview.row_gains.tolist() == [5, -7] and len(data) < values.nbytes / 2


def test_preview_has_the_same_bytes_on_every_platform():
    values = (draw_integers(SEED, VALUE_COUNT, 2001) - 1000).astype(np.int16)
    digest = compute_digest(b"".join(encode_preview(SEED, values, ROW_GAINS)))
    assert digest == "c746e0e4712893b5e9810046c2d4d397e1dc8faf6e7bc0dfd95a8a2dbc9aa140"


def test_long_shards_are_measured_exactly():
    assert has_previews(Parameters(training=TrainingConfig(shard_sequence_count=512)), 20_000_000)
    assert not has_previews(
        Parameters(training=TrainingConfig(shard_sequence_count=1024)), 20_000_000
    )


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
