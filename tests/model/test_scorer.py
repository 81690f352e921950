"""A validator's measurements and row checks, on the tiny model."""

from functools import cache

import numpy as np
import pytest

from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings
from hearthline.bench.workers.behavior import load_behavior
from hearthline.model.adapter import dequantize_update
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.scorer import UpdateScorer, compute_gain_gradient
from hearthline.model.slices import draw_slice
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.arithmetic.tensors import decode_update, encode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.scoring.decisions import DeferralReason
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    MALFORMED_NORM,
    ROW_GAIN_UNIT,
    Measurement,
    RowCheck,
)
from hearthline.protocol.shards import Shard
from hearthline.protocol.tokens import UNSCORED_FLAG
from tests.support.scoring import calibrate_round, get_tiny_round

SEEDS = [hash_tagged("test-check", index) for index in range(20)]


@cache
def train_honest_update():
    """Return round 1, and the shard and the update file of an honest worker."""
    tiny = get_tiny_round()
    study_round = StudyRound(tiny.pool, tiny.state, StudySettings())
    (submission,) = load_behavior("honest")(study_round.build_context(Cohort("honest", 1)))
    return study_round, study_round.get_shard(submission), submission.data


def convert_to_chat(rows):
    """Give each row a constant prompt, an answer of a random length, and padding."""
    rows = rows.copy()
    rows[:, :16] = np.frombuffer(b"Q: continue. A: ", np.uint8).astype(np.int32) | UNSCORED_FLAG
    ends = np.random.default_rng(0).integers(18, rows.shape[1], (len(rows), 1))
    return np.where(np.arange(rows.shape[1]) < ends, rows, np.int32(UNSCORED_FLAG))


@pytest.mark.parametrize("convert_rows", [np.asarray, convert_to_chat])
def test_mean_row_gain_equals_the_gain_along_the_gradient(convert_rows):
    tiny, (_, shard, data) = get_tiny_round(), train_honest_update()
    values, tokens = (
        decode_update(tiny.spec, shard.sequence_count, data)[0],
        convert_rows(tiny.batch),
    )
    gradient = compute_gain_gradient(tiny.network, tiny.adapter, tokens)
    row_gains = measure_row_gains(tiny.network, tiny.adapter, values, tokens)
    expected = -gradient @ dequantize_update(tiny.spec, values)
    assert row_gains.mean() * ROW_GAIN_UNIT / LOSS_SCALE == pytest.approx(expected, rel=0.03)


def test_templated_chat_pays_honest_work_and_no_copy():
    chat = calibrate_round(get_preset_directory("tiny"), PRESETS["tiny"], convert_to_chat)
    cohorts = [Cohort("honest", 3), Cohort("velocity-blend", 3)]
    _, outcome = StudyRound(chat.pool, chat.state, StudySettings()).run_cohorts(cohorts)
    results = [(update.deferral_reason, update.reward > 0) for update in outcome.updates]
    assert results == 3 * [(None, True)] + 3 * [(DeferralReason.NOT_FROM_SHARD, False)]


def test_members_check_different_rows_and_obtain_different_witnesses():
    study_round, shard, data = train_honest_update()
    scorer, rules = study_round.scorer, study_round.rules
    checks = [scorer.check_rows(shard, data, seed) for seed in SEEDS]
    assert len({scorer.select_rows(shard, data, seed).training_indexes for seed in SEEDS}) > 6
    assert max(check.error for check in checks) < rules.max_row_error / 8
    assert np.std([check.witness for check in checks]) > 100 * rules.row_tolerance.witness
    assert scorer.check_rows(shard, data, SEEDS[0]) == checks[0]


def test_slightly_inflated_gains_fail_every_row_check():
    (study_round, shard, data), spec = train_honest_update(), get_tiny_round().spec
    values, gains = decode_update(spec, shard.sequence_count, data)
    inflated = encode_update(
        spec, values, gains + study_round.rules.min_excess // (5 * ROW_GAIN_UNIT)
    )
    errors = [study_round.scorer.check_rows(shard, inflated, seed).error for seed in SEEDS]
    assert min(errors) > study_round.rules.max_row_error


def test_invalid_updates_cost_no_model_pass():
    tiny, (study_round, shard, data) = get_tiny_round(), train_honest_update()
    scorer, start_count = study_round.scorer, tiny.network.token_count
    values, gains = decode_update(tiny.spec, shard.sequence_count, data)
    cases = [(64, b""), (64, data[:-1]), (64, b"x" + data[1:]), (63, data), (2**53, data)]
    cases += [
        (count, encode_update(tiny.spec, values, np.resize(gains, count))) for count in (0, 7, 65)
    ]
    for count, content in cases:
        other = Shard(shard.worker, shard.seed, count)
        assert scorer.measure_update(other, content) == Measurement(MALFORMED_NORM)
        assert scorer.select_rows(other, content, SEEDS[0]) is None
        assert scorer.check_rows(other, content, SEEDS[0]) == RowCheck()
    shard = Shard("huge", shard.seed, shard.sequence_count)
    huge = encode_update(tiny.spec, np.full_like(values, -32768), gains)
    assert scorer.measure_update(shard, huge).norm > study_round.rules.max_update_norm
    assert tiny.network.token_count == start_count
    assert scorer.check_rows(shard, huge, SEEDS[0]) == RowCheck()


def test_non_finite_predictions_give_the_largest_divergence():
    tiny, (study_round, shard, data) = get_tiny_round(), train_honest_update()
    scorer = UpdateScorer(
        tiny.network, tiny.adapter * np.nan, study_round.challenge, tiny.batch, study_round.gradient
    )
    assert scorer.measure_update(shard, data).divergence == study_round.rules.divergence_ceiling


def test_measurement_does_not_depend_on_earlier_updates():
    (study_round, shard, data), spec = train_honest_update(), get_tiny_round().spec
    values, gains = decode_update(spec, shard.sequence_count, data)
    other = Shard("negated", shard.seed, shard.sequence_count)
    expected = study_round.scorer.measure_update(shard, data)
    assert (
        study_round.scorer.measure_update(other, encode_update(spec, -values, gains)).gain
        == -expected.gain
    )
    assert study_round.scorer.measure_update(shard, data) == expected


@pytest.mark.parametrize("workers_per_validator", [12, 50, 250])
def test_rules_state_the_tokens_that_pass_through_the_model(workers_per_validator):
    tiny, (_, shard, data) = get_tiny_round(), train_honest_update()
    settings = StudySettings(validator_count=20, screened_count=20 * workers_per_validator)
    study_round = StudyRound(tiny.pool, tiny.state, settings)
    rules, start_count = study_round.rules, tiny.network.token_count
    study_round.scorer.measure_update(shard, data)
    assert tiny.network.token_count - start_count == rules.tokens_per_update
    start_count = tiny.network.token_count
    for index in range(100):
        study_round.scorer.check_rows(shard, data, hash_tagged("test-check", index))
    assert (tiny.network.token_count - start_count) / 100 == pytest.approx(
        rules.row_tokens_per_update, abs=20
    )


def test_slice_has_no_padding_and_little_of_the_prompts():
    batch = np.tile(
        np.repeat(np.int32([1 | UNSCORED_FLAG, 2, UNSCORED_FLAG]), [60, 28, 40]), (8, 1)
    )
    counts = np.bincount(draw_slice(batch, SEEDS[0], 1, 64).ravel())
    assert counts[0] == 0 < counts[1] < counts[2] / 2


def test_slice_contains_a_token_that_few_sequences_have():
    batch = np.random.default_rng(0).integers(20, size=(64, 128), dtype=np.int32)
    batch[:3, 100] = 99
    assert all(99 in draw_slice(batch, seed, 2, 128) for seed in SEEDS)


def test_first_half_of_the_slice_has_the_token_frequencies_of_the_batch():
    rng = np.random.default_rng(0)
    shares = np.linspace(0, 1, 64)[:, None]  # of token 0 in each sequence
    batch = (rng.integers(1, 20, (64, 128)) * (rng.random((64, 128)) > shares)).astype(np.int32)
    slices = [draw_slice(batch, seed, 4, 128)[:2] for seed in SEEDS]
    random_slices = [rng.permutation(batch)[:2] for _ in slices]
    typical_error, random_error = (
        np.mean([abs(np.mean(tokens == 0) - np.mean(batch == 0)) for tokens in group])
        for group in (slices, random_slices)
    )
    assert typical_error < random_error / 3
    assert len({tokens.tobytes() for tokens in slices}) >= 15


@pytest.mark.parametrize("shape", [(1, 2), (3, 5), (2, 13)])
def test_slice_can_be_as_large_as_an_oddly_shaped_batch(shape):
    assert draw_slice(np.ones(shape, np.int32), SEEDS[0], *shape).shape == shape
