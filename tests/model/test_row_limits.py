"""Row checks of text whose gradient is far larger than that of the calibration's rows."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.scorer import CheckInputs, ScoringRequest, compute_row_gradients
from hearthline.model.training import ProcedureTrainer
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.arithmetic.preview_codec import encode_preview
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.scoring.declarations import RowSelection
from hearthline.protocol.shards import Shard
from tests.support.scoring import calibrate_round

SEEDS = [f"{index:064x}" for index in range(10)]


@cache
def train_with_thai_row(is_steepest=False):
    """Return a round, and the values and row gains of an update whose row 0 is Thai."""
    options = replace(PRESETS["tiny"], rank=512, shard_sequence_count=32)
    tiny = calibrate_round(get_preset_directory("tiny"), options)
    study_round = StudyRound(tiny.pool, tiny.state, StudySettings())
    letters = np.random.default_rng(0).integers(0x0E01, 0x0E15, 64)
    letters[12::13] = ord(" ")
    tokens = tiny.training_tokens[100:132].copy()
    tokens[0] = list("".join(map(chr, letters)).encode()[: tokens.shape[1]])
    inputs = tiny.network, study_round.opening.procedure, tiny.adapter, tiny.training_tokens
    values = ProcedureTrainer(*inputs, study_round.rules.max_update_norm).train_shard(tokens).values
    if is_steepest:
        gradient = tiny.network.compute_gradient(tiny.adapter, tokens[:1])
        gradient *= 0.9 * study_round.rules.max_update_norm / np.linalg.norm(gradient)
        values = -gradient.clip(-32767, 32767).astype(np.int16)
    gains = measure_row_gains(tiny.network, tiny.adapter, values, tokens)
    gradients = [
        compute_row_gradients(tiny.network, tiny.adapter, tokens[:1], seed) for seed in SEEDS
    ]
    return study_round, values, gains, gradients


def count_failed_checks(study_round, values, gains, gradients, has_preview):
    count = 0
    for seed, gradient in zip(SEEDS, gradients, strict=True):
        if has_preview:
            data = encode_preview(seed, PreviewFormat.ROUNDED, values, gains)
        else:
            data = encode_update(study_round.scorer._network.spec, values, gains)
        check = CheckInputs(RowSelection(seed, (0,), (int(gains[0]),)), gradient)
        request = ScoringRequest(
            Shard(seed, seed, 32),
            np.frombuffer(data, np.uint8),
            check,
            True,
            PreviewFormat.ROUNDED if has_preview else None,
        )
        count += study_round.scorer.check_update(request).error > study_round.rules.max_row_error
    return count


@pytest.mark.parametrize("has_preview", [False, True])
def test_rounding_fails_no_true_gain_and_hides_no_false_one(has_preview):
    study_round, values, gains, gradients = train_with_thai_row()
    assert gains[0] < 2**31 - 1
    assert count_failed_checks(study_round, values, gains, gradients, has_preview) == 0
    false_gains = gains - gains // 20
    assert count_failed_checks(study_round, values, false_gains, gradients, has_preview) == 10


def test_gain_beyond_int32_is_declared_as_its_limit():
    study_round, values, gains, gradients = train_with_thai_row(is_steepest=True)
    assert gains[0] == 2**31 - 1
    assert count_failed_checks(study_round, values, gains, gradients, False) == 0
