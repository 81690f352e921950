"""What calibration does when its trials diverge."""

import pytest
from msgspec.structs import replace

from hearthline.model import calibration, tuning
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from tests.support.scoring import calibrate_round

DIVERGING_RATE = 0.06


@pytest.fixture(autouse=True)
def tune_diverging_rate(monkeypatch):
    monkeypatch.setattr(tuning, "search_learning_rate", lambda *_: DIVERGING_RATE)
    # The divergence of a byte-level model saturates near the real limit of 2 nats.
    monkeypatch.setattr(calibration, "_MAX_TRIAL_DIVERGENCE", LOSS_SCALE)


def test_tuned_rate_is_lowered_until_the_trials_pass():
    scoring_round = calibrate_round(get_preset_directory("tiny"), PRESETS["tiny"])
    training = scoring_round.configuration.parameters.training
    assert training.learning_rate < DIVERGING_RATE / 2
    assert scoring_round.spec.scale_exponent == tuning.choose_scale_exponent(training)
    assert scoring_round.judge_honest_update() is None


def test_rate_of_the_operator_is_refused_and_not_changed():
    options = replace(PRESETS["tiny"], learning_rate=DIVERGING_RATE)
    with pytest.raises(HearthlineError, match=f"trial training at learning_rate {DIVERGING_RATE}"):
        calibrate_round(get_preset_directory("tiny"), options)
