"""The defaults of a small pool whose model must learn answers that it cannot guess."""

import pytest

from hearthline.model import tuning
from hearthline.model.network import Network
from hearthline.model.presets import ModelOptions
from hearthline.operations.pace_defaults import drop_extra_evidence, fit_new_task_steps
from hearthline.operations.start_job import reset_parameters
from hearthline.pool.config_editing import override_parameters
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.rules import compute_screening_capacity, plan_evidence
from hearthline.protocol.tokens import UNSCORED_FLAG
from tests.support.corpus import CHAT_TEMPLATE
from tests.support.jobs import write_chats
from tests.support.pools import create_tiny_pool
from tests.support.scoring import get_tiny_round

OPEN_PARAMETERS = override_parameters(Parameters(), ['training.mode="open"'])


@pytest.mark.parametrize(
    ("has_prompts", "loss", "parameters", "expected_rate"),
    [
        (True, 9, Parameters(), 0.003),
        (True, 4, Parameters(), 0.001),
        (False, 9, Parameters(), 0.001),
        (True, 9, OPEN_PARAMETERS, 0.001),
    ],
)
def test_only_unknown_answers_under_replays_raise_the_rate(
    monkeypatch, has_prompts, loss, parameters, expected_rate
):
    tiny = get_tiny_round()
    tokens, options = tiny.batch.copy(), ModelOptions(shard_sequence_count=16)
    tokens[:, :8] |= UNSCORED_FLAG * has_prompts
    monkeypatch.setattr(Network, "compute_loss", lambda *_: loss * 10**9)
    monkeypatch.setattr(tuning, "search_learning_rate", lambda *_: 0.001)
    config = tuning.tune_training(tiny.network, tiny.adapter, tokens, parameters, 4000, options)
    assert config.learning_rate == expected_rate


def test_init_fits_a_new_task_and_a_further_job_starts_from_the_defaults(tmp_path, monkeypatch):
    monkeypatch.setattr(tuning, "_MIN_NEW_TASK_LOSS", 0)
    monkeypatch.setattr(Network, "is_small", False)
    parameters = create_tiny_pool(
        tmp_path / "pool",
        validator_count=3,
        data=[write_chats(tmp_path / "chats.jsonl", 0)],
        chat_template=CHAT_TEMPLATE,
        model_options={"batch_sequence_count": 4, "shard_sequence_count": 16},
    ).config.parameters
    assert (parameters.momentum, parameters.step_candidates) == (0, (1000, 1500, 2000))
    assert parameters.scoring.extra_evidence_percent == 0
    reset = reset_parameters(parameters, [])[0]
    assert (reset.momentum, reset.step_candidates) == (800, (600, 1200))
    assert reset.scoring == Parameters().scoring


def test_steps_of_the_operator_are_kept():
    parameters = Parameters(momentum=500)
    assert fit_new_task_steps(parameters, ["momentum"]) == parameters
    assert reset_parameters(parameters, [])[0].momentum == 500


def test_small_pool_screens_with_the_evidence_of_a_full_one():
    spec, parameters = get_tiny_round().spec, Parameters()
    full_count = compute_screening_capacity(spec, parameters, 3)
    full, few = (plan_evidence(spec, parameters, 3, count) for count in (full_count, 4))
    reduced = plan_evidence(spec, drop_extra_evidence(parameters, 3, ()), 3, 4)
    assert full.tokens_per_update <= reduced.tokens_per_update < few.tokens_per_update / 4
    assert drop_extra_evidence(parameters, 400, ()) == parameters
    assert drop_extra_evidence(OPEN_PARAMETERS, 3, ()) == OPEN_PARAMETERS
