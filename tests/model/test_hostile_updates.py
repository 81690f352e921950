"""What an update cannot change: exact values, row checks, and the divergences of others."""

import dataclasses
import math

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings
from hearthline.model.adapter import dequantize_update
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.network import Network
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.scorer import (
    ScoringRequest,
    UpdateScorer,
    compute_batch_gradient,
    compute_gain_gradient,
)
from hearthline.model.training import Trainer, measure_distance
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.arithmetic.preview_codec import decode_preview, encode_preview
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.committees.messages import decode_rows, encode_rows
from hearthline.protocol.committees.votes import MATCH_DISTANCE, PENALTY_DISTANCE
from hearthline.protocol.scoring.declarations import MIN_INT8_VALUE_COUNT
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ROW_GAIN_UNIT, Measurement
from hearthline.protocol.scoring.rules import build_rules
from hearthline.protocol.shards import Shard
from tests.support.scoring import HONEST_COHORTS, calibrate_round, get_tiny_round
from tests.support.unstable_updates import PerturbedNetwork, cancel_layer_output

SHARD = Shard("0" * 64, "0" * 64, 8)
ROW_GAINS = np.int32([-(2**31), 2**31 - 1] * 4)


@pytest.mark.parametrize("has_previews", [False, True])
def test_exact_values_depend_on_neither_the_device_nor_the_batch(has_previews):
    tiny = get_tiny_round()
    round_, spec = StudyRound(tiny.pool, tiny.state, StudySettings()), tiny.spec
    rules = replace(round_.rules, max_update_norm=2**40, gradient_exponent=30)
    challenge, rng = replace(round_.challenge, rules=rules), np.random.default_rng(0)
    gradient, *updates = rng.choice(np.int16([-32768, -32767, 1, 32767]), (4, spec.value_count))
    updates += [gradient, np.full_like(gradient, -32768), np.zeros_like(gradient)]
    files, measured = [encode_update(spec, values, ROW_GAINS) for values in updates], updates
    if has_previews:
        files = [
            encode_preview(challenge.seed, PreviewFormat.ROUNDED, item, ROW_GAINS)
            for item in updates
        ]
        measured = [
            decode_preview(PreviewFormat.ROUNDED, spec.value_count, data)[0] for data in files
        ]
    preview_format = PreviewFormat.ROUNDED if has_previews else None
    requests = [
        ScoringRequest(SHARD, np.frombuffer(data, np.uint8), preview_format=preview_format)
        for data in files
    ]
    batching, serial = (
        UpdateScorer(network, tiny.adapter, challenge, tiny.batch, gradient)
        for network in (tiny.network, PerturbedNetwork(1, spec, tiny.base_directory))
    )
    rows = [row._replace(divergence=0) for row, _ in batching.score_updates(requests)]
    assert rows == [
        serial.measure_update(SHARD, data, preview_format)._replace(divergence=0) for data in files
    ]
    assert decode_rows(encode_rows(rows), (len(rows), len(Measurement._fields))) is not None
    for row, values, measured_values in zip(rows, updates, measured, strict=True):
        product = -int(measured_values.astype(np.int64) @ gradient) * LOSS_SCALE
        assert abs(row.gain - (product >> spec.scale_exponent + rules.gradient_exponent)) <= 1
        assert row.norm == math.isqrt(values.astype(np.int64) @ values)


def test_file_is_measured_only_in_the_format_that_its_caller_names():
    tiny = get_tiny_round()
    round_, values = (
        StudyRound(tiny.pool, tiny.state, StudySettings()),
        np.ones_like(tiny.adapter, np.int16),
    )
    preview = encode_preview(round_.challenge.seed, PreviewFormat.ROUNDED, values, ROW_GAINS)
    assert round_.scorer.measure_update(SHARD, preview, PreviewFormat.ROUNDED).norm > 0
    for preview_format in (None, PreviewFormat.FOLDED):
        assert round_.scorer.measure_update(SHARD, preview, preview_format) == Measurement(-1)


def test_overflowing_update_changes_no_other_divergence_of_its_pass():
    tiny = get_tiny_round()
    network = Network(replace(tiny.spec, scale_exponent=-24), tiny.base_directory)
    estimator = DivergenceEstimator(network, tiny.adapter, tiny.batch[:1])
    overflowing = np.random.default_rng(0).choice(np.int16([-32767, 32767]), tiny.spec.value_count)
    finite = np.zeros_like(overflowing)
    finite[-1] = 1
    expected = estimator.measure_divergence(finite)
    assert 0 < expected < math.inf and estimator.batch_size == 4
    assert estimator.measure_divergences([overflowing, finite] * 2 + [finite]) == pytest.approx(
        [math.inf, expected] * 2 + [expected], rel=1e-4
    )


def build_unstable_model(tiny, layer_indexes):
    """Return an adapter that the step vote would publish, and its unstable leading token."""
    network, tokens, max_norm = tiny.network, tiny.batch, tiny.state.reference.max_update_norm
    trainer = StudyRound(tiny.pool, tiny.state, StudySettings()).trainer
    trained = trainer.train_shard(tokens).values
    for token in sorted(set(tokens[:, 0]), reverse=True):
        values = trained
        for index in layer_indexes:
            values = cancel_layer_output(network, tiny.adapter, values, token, max_norm / 2, index)
        adapter = tiny.adapter + dequantize_update(tiny.spec, values)
        if network.compute_loss(adapter, tokens) < network.compute_loss(tiny.adapter, tokens):
            return adapter, token
    pytest.fail("no crafted update lowers the loss")


@pytest.mark.parametrize("layer_indexes", [(0,), (0, 1)])
def test_honest_work_on_an_unstable_published_model_is_reproducible_and_paid(layer_indexes):
    tiny = get_tiny_round()
    pool, state, spec, tokens = tiny.pool, tiny.state, tiny.spec, tiny.batch
    adapter, token = build_unstable_model(tiny, layer_indexes)
    gradients = [tiny.network.compute_gradient(item, tokens) for item in (adapter, state.adapter)]
    assert np.linalg.norm(gradients[0]) > 100 * np.linalg.norm(gradients[1])

    round_ = StudyRound(pool, dataclasses.replace(state, adapter=adapter), StudySettings())
    rules, device = round_.rules, PerturbedNetwork(1, spec, tiny.base_directory)
    assert all(item.reward for item in round_.run_cohorts(HONEST_COHORTS)[1].updates)
    terms = (
        compute_batch_gradient(item, adapter, tokens, rules) for item in (device, pool.network)
    )
    assert measure_distance(*terms) < MATCH_DISTANCE * rules.gradient_tolerance

    update, read_rows = round_.trainer.train_shard(tokens), pool.training_set.get_sequences
    replay = Trainer(device, round_.opening, adapter, read_rows).train_shard(tokens)
    assert max(map(measure_distance, replay[:2], update[:2])) < pool.parameters.audit_tolerance
    slice_tokens, gains, divergences = tokens[tokens[:, 0] == token][:1], [], []
    for network in (device, pool.network):
        gains.append(measure_row_gains(network, adapter, update.values, tokens).astype(np.int64))
        estimator = DivergenceEstimator(network, adapter, slice_tokens)
        divergences.append(estimator.measure_divergence(update.values) * LOSS_SCALE)
    assert (
        np.ptp(gains, axis=0).max() * ROW_GAIN_UNIT < PENALTY_DISTANCE * rules.row_tolerance.error
    )
    assert np.ptp(divergences) < MATCH_DISTANCE * rules.tolerance.divergence


def test_published_model_near_the_variance_floor_causes_no_penalty():
    tiny = get_tiny_round()
    network, tokens, spec = tiny.network, tiny.batch, tiny.spec
    unstable, token = build_unstable_model(tiny, (0,))
    round_ = StudyRound(tiny.pool, tiny.state, StudySettings())
    rules, values = round_.rules, round_.trainer.train_shard(tokens).values
    layer, variances = network.model.model.layers[1].input_layernorm, []
    networks = (PerturbedNetwork(1, spec, tiny.base_directory), network)
    rows, floor = tokens[tokens[:, 0] == token][:1], network._variance_floors[layer]

    def record_variance(_, inputs):
        variances.append(inputs[0][0, 0].var(correction=0).item())

    for floor_share in (0.01, 0.2, 0.6, 1):
        low, high = 0, 1
        with layer.register_forward_pre_hook(record_variance):
            for _ in range(24):
                middle = (low + high) / 2
                adapter = unstable + np.float32(middle) * (tiny.adapter - unstable)
                network.compute_loss(adapter, rows)
                low, high = (middle, high) if variances[-1] < floor_share * floor else (low, middle)
        assert variances[-1] == pytest.approx(floor_share * floor, rel=1e-3)
        terms = (compute_batch_gradient(item, adapter, tokens, rules) for item in networks)
        assert measure_distance(*terms) < MATCH_DISTANCE * rules.gradient_tolerance
        gains = np.int64([measure_row_gains(item, adapter, values, rows) for item in networks])
        assert np.ptp(gains) * ROW_GAIN_UNIT < PENALTY_DISTANCE * rules.row_tolerance.error
        divergences = [
            DivergenceEstimator(item, adapter, rows).measure_divergence(values) for item in networks
        ]
        assert np.ptp(divergences) * LOSS_SCALE < MATCH_DISTANCE * rules.tolerance.divergence


def test_one_differently_rounded_int8_code_causes_no_penalty():
    sizes = {"shard_sequence_count": 16, "batch_sequence_count": 16}
    round_ = calibrate_round(
        get_preset_directory("stand-in"), replace(PRESETS["stand-in"], **sizes)
    )
    spec, configuration = round_.spec, round_.configuration
    assert spec.value_count >= MIN_INT8_VALUE_COUNT
    rules = build_rules(spec, configuration.parameters, configuration.reference, 64, 400, 20_000)
    gradients = (
        compute_gain_gradient(round_.network, round_.adapter, row[None]) for row in round_.batch
    )
    code_size = max(np.abs(gradient).max() for gradient in gradients) / 126
    difference = code_size * 32767 * 2.0**-spec.scale_exponent * LOSS_SCALE
    assert difference < PENALTY_DISTANCE * rules.row_tolerance.error
