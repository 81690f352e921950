"""The training procedure, its tuning, and the known answer."""

import dataclasses
import os
import subprocess
import sys

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace

from hearthline.model import kernels, tuning
from hearthline.model.adapter import dequantize_update
from hearthline.model.network import Network
from hearthline.model.preconditioner import DAMPING, CovarianceSketch
from hearthline.model.presets import ModelOptions
from hearthline.model.replay_test import check_replay_test
from hearthline.model.training import ProcedureTrainer, count_public_sequences, measure_distance
from hearthline.protocol.arithmetic.previews import choose_preview_format
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.tokens import UNSCORED_FLAG
from hearthline.protocol.training.procedure import ScheduleState, TrainingConfig
from hearthline.protocol.training.schedule import compute_procedure
from hearthline.worker.timing import TimeBudget, compute_commit_margin_s
from tests.support.scoring import calibrate_round, get_tiny_round

TOLERANCE = Parameters().audit_tolerance
TEXT_TOKENS = np.ones((64, 2), np.int32)


@pytest.fixture
def tiny():
    return get_tiny_round()


def build_trainer(scoring_round, parameters=None, network=None):
    procedure = compute_procedure(
        parameters or scoring_round.configuration.parameters, ScheduleState()
    )
    network = network or scoring_round.network
    return ProcedureTrainer(
        network, procedure, scoring_round.adapter, scoring_round.training_tokens[-16:]
    )


def check_machine(tiny, network):
    return check_replay_test(
        network, tiny.configuration.replay_test, tiny.adapter, tiny.batch, TOLERANCE
    )


def test_update_lowers_the_held_out_loss(tiny):
    values = build_trainer(tiny).train_shard(tiny.training_tokens[:64]).values
    trained = tiny.adapter + dequantize_update(tiny.spec, values)
    before, after = (
        tiny.network.compute_loss(item, tiny.batch) for item in (tiny.adapter, trained)
    )
    assert after < 0.97 * before


def test_replay_of_the_trained_rows_equals_an_update_that_stopped_early(tiny):
    trainer, tokens = build_trainer(tiny), tiny.training_tokens[:64]
    trainer.train_shard(tiny.training_tokens[64:72])
    update = trainer.train_shard(tokens, iter([False, False, True]).__next__)
    replay = build_trainer(tiny).train_shard(tokens[:12])
    assert update.sequence_count == 12
    assert all(map(np.array_equal, update, replay))


@pytest.mark.parametrize("prompt_length", [0, 12])
def test_thread_count_changes_no_bit_of_a_model_with_large_weights(
    tmp_path, monkeypatch, prompt_length
):
    monkeypatch.setattr(kernels, "_MIN_PARALLEL_SIZE", 0)
    sizes = {"hidden_size": 256, "intermediate_size": 2200, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=256, num_hidden_layers=1, **sizes)
    torch.manual_seed(0)
    transformers.LlamaForCausalLM(config).save_pretrained(tmp_path)
    options = ModelOptions(sequence_length=25, batch_sequence_count=8, shard_sequence_count=8)
    large, results = calibrate_round(tmp_path, options), []
    large.batch[:, :prompt_length] = large.batch[0, :prompt_length] | UNSCORED_FLAG
    assert (large.network.compute_position_share(large.batch) < 1) == bool(prompt_length)
    for thread_count in (3, 1):
        kernels.set_thread_count(thread_count)
        results.append(build_trainer(large).compute_difference(large.batch))
    assert all(map(np.array_equal, *results))
    adapter = large.adapter + results[0].difference
    expected = large.network.compute_gradient(adapter, large.batch)
    with kernels.use_reproducible_kernels():
        error = large.network.compute_gradient(adapter, large.batch) - expected
    assert np.linalg.norm(error) < 1e-4 * np.linalg.norm(expected)


def test_machine_without_the_private_operator_passes_the_known_answer_inexactly(tiny, monkeypatch):
    assert check_machine(tiny, tiny.network)
    has_operator = kernels._ONEDNN_LINEAR is not None
    monkeypatch.setattr(kernels, "_ONEDNN_LINEAR", None)
    assert check_machine(tiny, tiny.network) != has_operator


def test_machine_with_less_precision_fails_the_known_answer(tiny):
    network = Network(tiny.spec, tiny.base_directory)
    for layer, *_ in network.layers:
        layer.register_forward_hook(lambda _layer, _inputs, outputs: outputs.half().float())
    with pytest.raises(HearthlineError, match="does not reproduce the pool's training"):
        check_machine(tiny, network)


@pytest.mark.parametrize(("learning_rate", "expected"), [(0.005, True), (0.2, False)])
def test_high_rate_makes_training_sensitive_to_rounding(tiny, learning_rate, expected):
    parameters = tiny.configuration.parameters
    training = replace(parameters.training, learning_rate=learning_rate)
    trainer = build_trainer(tiny, replace(parameters, training=training))
    update = trainer.train_shard(tiny.batch)
    assert trainer.is_result_stable(tiny.batch, update, TOLERANCE) == expected


def test_kernels_are_pinned_even_if_torch_is_imported_first():
    code = "import torch, hearthline.model; print(torch.backends.cpu.get_cpu_capability())"
    environment = {key: value for key, value in os.environ.items() if key != "ATEN_CPU_CAPABILITY"}
    output = subprocess.check_output([sys.executable, "-c", code], env=environment, text=True)
    assert output.strip() == torch.backends.cpu.get_cpu_capability() != "AVX512"


def test_prompts_are_no_targets_and_padding_costs_nothing(tiny):
    network, tokens = tiny.network, tiny.batch[:4].copy()
    tokens[:, :10] |= UNSCORED_FLAG
    tokens[:, 30:] |= UNSCORED_FLAG
    start_count = network.token_count
    loss = network.compute_loss(tiny.adapter, tokens)
    assert network.token_count - start_count == 4 * 30
    prompt, whole = (network.compute_loss(tiny.adapter, tiny.batch[:4, :end]) for end in (10, 30))
    assert loss == pytest.approx((29 * whole - 9 * prompt) / 20, rel=1e-5)


def test_diverged_training_gives_a_zero_update(tiny):
    trainer = build_trainer(dataclasses.replace(tiny, adapter=tiny.adapter * np.nan))
    assert not trainer.train_shard(tiny.batch[:8]).values.any()


def test_procedure_is_that_of_protocol_version_2(tiny):
    """Any other result fails every existing pool's audits, so it needs a new protocol version."""
    tokens = (np.arange(32 * 64, dtype=np.int32) ** 2 % 89 + 32).reshape(32, 64)
    adapter = np.float32(np.arange(tiny.spec.value_count) ** 2 % 1009 / 1009 - 0.5) / 10
    config = TrainingConfig(training_batch_size=4, learning_rate=0.005)
    procedure = compute_procedure(Parameters(training=config), ScheduleState())
    trainer = ProcedureTrainer(tiny.network, procedure, adapter, tokens)
    difference, squares, _ = trainer.compute_difference(tokens[16:])
    assert difference[::9000].tolist() == pytest.approx(
        [-0.017018, -0.0069645, -0.00095921, -0.0015505], abs=2e-6
    )
    assert np.sqrt(squares)[::9000].tolist() == pytest.approx(
        [0.0071258, 0.0061728, 0.0077604, 0.0026306], rel=1e-3
    )


def test_rows_without_targets_give_a_zero_update(tiny):
    update = build_trainer(tiny).train_shard(tiny.batch[:8] | UNSCORED_FLAG)
    assert not update.values.any()
    assert not update.state.any()


@pytest.mark.parametrize(("size", "row_count"), [(64, 500), (700, 20)])
def test_sketch_inverts_a_covariance_that_it_can_hold(size, row_count):
    rows = torch.randn(row_count, size, generator=torch.Generator().manual_seed(0))
    sketch, identity = CovarianceSketch(size, rows.device), torch.eye(size)
    for part in rows.split(7):
        sketch.add_rows(part)
    basis, covariance = sketch.compute_basis(), rows.T @ rows
    damped = covariance / covariance.diagonal().mean() / DAMPING + identity
    assert torch.allclose((identity - basis.T @ basis) @ damped, identity, atol=0.02)


def test_update_of_an_upgraded_pool_fits_its_finer_units(tiny):
    network = Network(replace(tiny.spec, scale_exponent=22), tiny.base_directory)
    options = ModelOptions(shard_sequence_count=16, learning_rate=0.01)
    config = tuning.tune_training(network, tiny.adapter, tiny.batch, Parameters(), 10**6, options)
    parameters = Parameters(training=config, step_candidates=(1000,))
    trainer = build_trainer(tiny, parameters, network)
    expected = trainer.compute_difference(tiny.batch[:16]).difference
    assert np.abs(expected).max() * 2**22 > 32767
    (step,) = compute_procedure(parameters, ScheduleState()).step_candidates
    values = trainer.train_shard(tiny.batch[:16]).values
    assert np.allclose(step / 1000 * dequantize_update(network.spec, values), expected, atol=1e-4)


@pytest.mark.parametrize(
    ("commit_window_ms", "training_sequence_count", "expected_range"),
    [(420_000, 10**7, range(1150, 1260)), (420_000, 6400, range(90, 101)), (1, 10**7, [16])],
)
def test_shard_fills_the_commit_window_unless_the_data_is_small(
    tiny, monkeypatch, commit_window_ms, training_sequence_count, expected_range
):
    monkeypatch.setattr(tuning, "measure_sequence_time_s", lambda *_: 0.1)
    inputs = (tiny.network, tiny.adapter, tiny.batch, Parameters(commit_window_ms=commit_window_ms))
    config = tuning.tune_training(
        *inputs, training_sequence_count, ModelOptions(learning_rate=0.01)
    )
    assert config.shard_sequence_count in expected_range
    assert config.learning_rate == 0.01


@pytest.mark.parametrize("sequence_s", [0.09, 2.2])  # the stand-in and SmolLM2-135M
def test_worker_that_is_a_third_slower_has_time_for_a_default_shard(monkeypatch, sequence_s):
    monkeypatch.setattr(tuning, "measure_sequence_time_s", lambda *_: sequence_s)
    monkeypatch.setattr(tuning, "search_learning_rate", lambda *_: 0.01)
    monkeypatch.setattr(tuning, "count_pass_threads", lambda _: 1)
    parameters, options = Parameters(), ModelOptions(update_rms=0.01)
    config = tuning.tune_training(None, np.empty(1), TEXT_TOKENS, parameters, 10**7, options)
    counts = (count_public_sequences(config), config.shard_sequence_count)
    work_s = TimeBudget().estimate_work_s(*(4 / 3 * sequence_s * count for count in counts))
    window_ms = parameters.commit_window_ms
    after_draw_s = window_ms / 1000 * (1 - parameters.draw_percent / 100)
    assert work_s < after_draw_s - compute_commit_margin_s(window_ms)


def test_default_shard_of_a_large_adapter_keeps_previews(monkeypatch):
    monkeypatch.setattr(tuning, "measure_sequence_time_s", lambda *_: 0.01)
    monkeypatch.setattr(tuning, "search_learning_rate", lambda *_: 0.01)
    monkeypatch.setattr(tuning, "count_pass_threads", lambda _: 1)
    adapter, options = np.empty(20_000_000, np.float32), ModelOptions(update_rms=0.01)
    config = tuning.tune_training(None, adapter, TEXT_TOKENS, Parameters(), 10**7, options)
    assert config.shard_sequence_count > 500
    assert choose_preview_format(Parameters(training=config), len(adapter), is_screened=True)


def test_tuned_rate_follows_the_sensitivity_of_the_model(tiny):
    network = Network(replace(tiny.spec, alpha=100 * tiny.spec.alpha), tiny.base_directory)
    rate = tuning.search_learning_rate(network, tiny.adapter, tiny.batch[:48])
    # The effect of a step lies between linear and quadratic in the rate.
    assert 10 < tiny.configuration.parameters.training.learning_rate / rate < 100


def test_tuned_rate_is_higher_for_a_loss_far_above_that_of_text(tiny, monkeypatch):
    def search_rate(loss):
        monkeypatch.setattr(Network, "compute_loss", lambda *_: loss * 10**9)
        return tuning.search_learning_rate(tiny.network, tiny.adapter, tiny.batch[:48])

    assert search_rate(1) == search_rate(3) < search_rate(12) / 1.3


def test_distance_does_not_overflow():
    assert measure_distance(np.int16([-32767]), np.int16([32767])) == 2
