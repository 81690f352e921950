"""Calibration: trials that diverge or are shortened, and the time of a shard."""

import pytest
from msgspec.structs import asdict, replace

from hearthline.model import calibration, tuning
from hearthline.model.presets import PRESETS, ModelOptions, get_preset_directory
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from tests.support.scoring import calibrate_round, get_tiny_round

DIVERGING_RATE = 0.06


@pytest.fixture
def diverging_rate(monkeypatch):
    monkeypatch.setattr(tuning, "search_learning_rate", lambda *_: DIVERGING_RATE)
    # The divergence of a byte-level model saturates near the real limit of 2 nats.
    monkeypatch.setattr(calibration, "_MAX_TRIAL_DIVERGENCE", LOSS_SCALE)


@pytest.mark.usefixtures("diverging_rate")
def test_tuned_rate_is_lowered_until_the_trials_pass():
    scoring_round = calibrate_round(get_preset_directory("tiny"), PRESETS["tiny"])
    training = scoring_round.configuration.parameters.training
    assert training.learning_rate < DIVERGING_RATE / 2
    assert scoring_round.spec.scale_exponent == tuning.choose_scale_exponent(training)
    assert scoring_round.judge_honest_update() is None


@pytest.mark.usefixtures("diverging_rate")
def test_rate_of_the_operator_is_refused_and_not_changed():
    options = replace(PRESETS["tiny"], learning_rate=DIVERGING_RATE)
    with pytest.raises(HearthlineError, match=f"trial training at learning_rate {DIVERGING_RATE}"):
        calibrate_round(get_preset_directory("tiny"), options)


@pytest.mark.usefixtures("diverging_rate")
def test_update_rms_of_zero_is_kept_while_the_rate_is_lowered():
    options = ModelOptions(**asdict(PRESETS["tiny"]) | {"update_rms": 0.0})
    scoring_round = calibrate_round(get_preset_directory("tiny"), options)
    training = scoring_round.configuration.parameters.training
    assert training.update_rms == 0
    assert training.learning_rate < DIVERGING_RATE / 2
    assert scoring_round.judge_honest_update() is None


def test_sampled_row_gains_give_the_reference_of_all_rows(monkeypatch):
    options = replace(PRESETS["tiny"], batch_sequence_count=16, shard_sequence_count=240)
    actual = calibrate_round(get_preset_directory("tiny"), options).configuration.reference
    monkeypatch.setattr(calibration, "_MIN_DECLARED_SEQUENCE_COUNT", 240)
    expected = calibrate_round(get_preset_directory("tiny"), options).configuration.reference
    assert replace(actual, excess=0, spread=0) == replace(expected, excess=0, spread=0)
    assert 0 < abs(actual.excess - expected.excess) < 2 * expected.spread / 240**0.5
    assert actual.spread == pytest.approx(expected.spread, rel=0.25)


def test_tuned_shard_fits_the_commit_window_that_it_was_sized_for(monkeypatch):
    tiny, parameters = get_tiny_round(), Parameters(commit_window_ms=10_000)
    monkeypatch.setattr(calibration, "measure_sequence_time_s", lambda *_: 0.1)
    monkeypatch.setattr(calibration, "_measure_sequence_time_s", lambda *_: 0.07)
    result = calibration.calibrate_model(
        tiny.base_directory,
        replace(PRESETS["tiny"], shard_sequence_count=None),
        parameters,
        name="test",
        base_files={},
        training_tokens=tiny.training_tokens,
        training_sequence_count=len(tiny.training_tokens),
        evaluation_tokens=tiny.batch,
    )
    assert result.training_time_ms == 4800  # 16 public rows, and 16 trained and declared ones
