"""Derives a pool's model specification, initial adapter and configuration from trial runs."""

import contextlib
import math
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter, build_tensor_name, dequantize_update
from hearthline.model.compatibility import (
    can_skip_positions,
    check_model,
    check_network,
    compute_peft_logits,
)
from hearthline.model.kernels import limit_thread_count
from hearthline.model.layers import get_weight_matrix
from hearthline.model.network import (
    Network,
    compute_token_losses,
    load_base_model,
    trim_padding,
)
from hearthline.model.parallel import JobRunner, start_jobs
from hearthline.model.presets import ModelOptions
from hearthline.model.replay_test import build_replay_test
from hearthline.model.scorer import UpdateScorer, compute_gain_gradient, quantize_gradient
from hearthline.model.self_test import build_self_test, compute_known_answers
from hearthline.model.slices import pack_targets
from hearthline.model.targets import choose_targets, find_target_layers
from hearthline.model.training import ProcedureTrainer, count_public_sequences
from hearthline.model.tuning import (
    choose_scale_exponent,
    draw_trial_rows,
    fit_update_rms,
    is_new_task,
    measure_sequence_time_s,
    tune_training,
)
from hearthline.model.updates import build_update_file
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, Configuration, ModelSpec, TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.scoring.measurements import (
    GRADIENT_PASS_COST,
    LOSS_SCALE,
    Measurement,
    Reference,
    ScoringRules,
)
from hearthline.protocol.scoring.reference import compute_path_length, summarize_samples
from hearthline.protocol.scoring.rules import build_rules
from hearthline.protocol.shards import Shard
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import (
    ReplayTest,
    ScheduleState,
    TrainingConfig,
    TrainingProcedure,
)
from hearthline.protocol.training.schedule import compute_procedure

ProgressCallback = Callable[[float, float], None]  # the completed share, and the seconds spent

_SEED = hash_tagged("calibration")
_TRIAL_COUNT = 2
_TRIAL_TOKEN_SHARE = 0.85  # for the time estimate; the known answers are the rest
_MAX_TRIAL_BATCH_COUNT = 4  # held-out batches that are as long as a trial's shard, at most
_MIN_DECLARED_SEQUENCE_COUNT = 24  # per trial; together, they give the spread within about 11%
_ROUNDING_SEQUENCE_COUNT = 4
_TIMED_PASS_COUNT = 2
_MAX_TRIAL_DIVERGENCE = 2 * LOSS_SCALE  # beyond this, training has diverged
_MAX_NEW_TASK_DIVERGENCE = 20 * LOSS_SCALE  # its first update must replace the model's answers
_BACKOFF_FACTOR = 1 / 3  # of a tuned rate whose trials diverged
_MAX_BACKOFF_COUNT = 4
_TYPICAL_MAX_GRADIENT = 4096  # in int16 units; the rest of the range is for later rounds


class _DivergedError(HearthlineError):
    """A trial update is too large, or not finite."""


class Calibration(NamedTuple):
    """The model's part of a genesis record."""

    spec: ModelSpec
    adapter: Adapter
    configuration: Configuration
    evaluation_time_ms: int  # on one thread of this machine
    gradient_time_s: float  # of one sequence, likewise
    training_time_ms: int  # for a whole shard's update file, likewise
    network: Network
    is_new_task: bool


def _build_spec(
    model: Any, options: ModelOptions, name: str, base_files: dict[str, BlobRef]
) -> ModelSpec:
    targets = choose_targets(model, options.target_modules)
    layout = []
    for path, layer in find_target_layers(model, targets).items():
        output_size, input_size = get_weight_matrix(layer).shape
        layout.append(TensorSpec(build_tensor_name(path, "A"), (options.rank, input_size)))
        layout.append(TensorSpec(build_tensor_name(path, "B"), (output_size, options.rank)))
    return ModelSpec(
        name=name,
        base_files=base_files,
        rank=options.rank,
        alpha=options.alpha,
        target_modules=tuple(sorted(targets)),
        layout=tuple(sorted(layout, key=lambda tensor: tensor.name)),
        scale_exponent=0,  # follows from the tuned training
        sequence_length=options.sequence_length,
        batch_sequence_count=options.batch_sequence_count,
    )


def _build_initial_adapter(spec: ModelSpec, rng: np.random.Generator) -> Adapter:
    """Return LoRA's usual start: A uniform and B zero, so the model equals the base model."""
    parts = [
        rng.uniform(-1, 1, tensor.shape).ravel() / math.sqrt(tensor.shape[1])
        if tensor.name.endswith("lora_A.weight")
        else np.zeros(math.prod(tensor.shape))
        for tensor in spec.layout
    ]
    return np.concatenate(parts, dtype=np.float32)


@torch.inference_mode()
def _measure_rounding_error(network: Network, adapter: Adapter, tokens: Tokens) -> float:
    """Return the RMS change of a token's loss when `adapter` moves by about one float32 ulp."""
    losses = []
    for factor in (1, 1 + 2**-20):
        factors = network.split_adapter(network.load_vector(adapter) * factor)
        losses.append(compute_token_losses(network.compute_logits(factors, tokens), tokens))
    return (losses[0] - losses[1]).square().mean().sqrt().item()


def _measure_sequence_time_s(network: Network, adapter: Adapter, batch: Tokens) -> float:
    """Return the forward time per sequence on one thread, which is a validator's default."""
    times_s = []
    with limit_thread_count(1):
        for rows in network.split_passes(batch)[:_TIMED_PASS_COUNT]:
            start_s = time.monotonic()
            network.compute_loss(adapter, rows)
            times_s.append((time.monotonic() - start_s) / len(rows))
    return min(times_s)


def _draw_rows(tokens: Tokens, count: int, rng: np.random.Generator) -> Tokens:
    return tokens[rng.choice(len(tokens), count, replace=count > len(tokens))]


def _build_trial_rules(spec: ModelSpec, reference: Reference, sequence_count: int) -> ScoringRules:
    """Return the rules of a round with one update, which gets the largest slice."""
    return build_rules(spec, Parameters(), reference, sequence_count, 1, 1)


def _sort_by_length(tokens: Tokens) -> Tokens:
    """Return `tokens` in an order in which passes hold the least padding."""
    return tokens[np.argsort([trim_padding(row[None]).size for row in tokens], kind="stable")]


def _count_declared_rows(trial_count: int, shard_count: int) -> int:
    """Return how many of a trial's rows get a gain.

    The excess is scaled by `trial_count / shard_count`, and so is its sampling error. With this
    many rows, that error stays below the one of a whole shard's mean gain.
    """
    return min(trial_count, max(_MIN_DECLARED_SEQUENCE_COUNT, -(-(trial_count**2) // shard_count)))


def _run_trial(
    network: Network,
    procedure: TrainingProcedure,
    adapter: Adapter,
    public: Tokens,
    shard: Tokens,
    declared_count: int,
) -> bytes:
    update = ProcedureTrainer(network, procedure, adapter, public).train_shard(shard)
    # Evenly spaced, since an update remembers its later rows better.
    rows = shard[((np.arange(declared_count) + 0.5) * len(shard) / declared_count).astype(int)]
    return build_update_file(network, adapter, update.values, _sort_by_length(rows))


def _measure_trial(
    network: Network,
    adapter: Adapter,
    rules: ScoringRules,
    slice_rows: Tokens,
    gradient: NDArray[np.int16],
    declared_count: int,
    data: bytes,
) -> Measurement:
    scorer = UpdateScorer(network, adapter, RoundChallenge(_SEED, rules), slice_rows, gradient)
    return scorer.measure_update(Shard(_SEED, _SEED, declared_count), data)


def _measure_reference(
    network: Network,
    jobs: JobRunner,
    procedure: TrainingProcedure,
    declared_count: int,
    adapter: Adapter,
    tokens: Tokens,
    max_divergence: int,
) -> Reference:
    """Train and measure trial updates on disjoint rows of `tokens`."""
    spec, count = network.spec, procedure.shard_sequence_count
    sizes = _TRIAL_COUNT * [count_public_sequences(procedure), count]
    row_count = sum(sizes) + max(count, _TRIAL_COUNT * spec.batch_sequence_count)
    rows = _draw_rows(tokens, row_count, np.random.default_rng(0))
    *parts, batch = np.split(rows, np.cumsum(sizes))
    trials = [
        jobs.submit_job(_run_trial, procedure, adapter, public, shard, declared_count)
        for public, shard in zip(parts[::2], parts[1::2], strict=True)
    ]
    gradient = jobs.wait_for_result(
        jobs.submit_job(compute_gain_gradient, adapter, _sort_by_length(batch))
    )
    files = [jobs.wait_for_result(trial) for trial in trials]
    trained = adapter + dequantize_update(spec, decode_update(spec, declared_count, files[0])[0])
    rounding_rows = pack_targets(batch)[:_ROUNDING_SEQUENCE_COUNT]
    rounding_error = np.nan_to_num(_measure_rounding_error(network, trained, rounding_rows))
    unlimited = Reference(
        max_update_norm=2**53,
        gain=1,
        divergence=max_divergence,
        rounding_error=math.ceil(rounding_error * LOSS_SCALE),
        gradient_exponent=-math.frexp(float(np.abs(gradient).max()) / _TYPICAL_MAX_GRADIENT)[1],
    )
    rules = _build_trial_rules(spec, unlimited, count)
    quantized = quantize_gradient(gradient, unlimited.gradient_exponent)
    measurements = [
        jobs.submit_job(_measure_trial, adapter, rules, slice_rows, quantized, declared_count, data)
        for slice_rows, data in zip(np.array_split(batch, _TRIAL_COUNT), files, strict=True)
    ]
    samples = [(jobs.wait_for_result(measurement), count) for measurement in measurements]
    reference = summarize_samples(unlimited, samples)
    if reference.divergence >= max_divergence or reference.max_update_norm <= 1:
        raise _DivergedError(
            f"trial training at learning_rate {procedure.learning_rate} changes the predictions "
            f"by {reference.divergence / LOSS_SCALE:.3g} nats, expected more than 0 and less than "
            f"{max_divergence / LOSS_SCALE:g}; set another learning_rate"
        )
    # Each trial has its own preconditioner and slice, as each round does. A round can exceed the
    # trials by as much as they differ.
    lowest = max(reference.divergence // 4 + 1, min(row.divergence for row, _ in samples))
    return replace(reference, divergence=reference.divergence**2 // lowest)


def _shorten_procedure(spec: ModelSpec, procedure: TrainingProcedure) -> TrainingProcedure:
    """Return a trial with as many steps on fewer rows.

    That gives updates of about the same size, and a larger excess per row.
    """
    step_count = -(-procedure.shard_sequence_count // procedure.training_batch_size)
    batch_size = max(1, _MAX_TRIAL_BATCH_COUNT * spec.batch_sequence_count // step_count)
    batch_size = min(batch_size, procedure.training_batch_size)
    count = min(procedure.shard_sequence_count, step_count * batch_size)
    return replace(procedure, shard_sequence_count=count, training_batch_size=batch_size)


def _estimate_trial_tokens(
    network: Network, trial: TrainingProcedure, declared_count: int, tokens: Tokens
) -> float:
    """Return about how many tokens the jobs of `_measure_reference` count."""
    count, batch_size = trial.shard_sequence_count, network.spec.batch_sequence_count
    gradient_count = _TRIAL_COUNT * (count + count_public_sequences(trial))
    gradient_count += max(count, 2 * batch_size)
    row_count = GRADIENT_PASS_COST * (gradient_count + _TRIAL_COUNT * declared_count)
    passes = network.split_passes(tokens[:batch_size])
    return row_count * statistics.fmean(trim_padding(rows).shape[1] for rows in passes)


def _build_configuration(
    network: Network,
    parameters: Parameters,
    adapters: tuple[Adapter, Adapter],
    training_tokens: Tokens,
    evaluation_tokens: Tokens,
    report_progress: ProgressCallback,
) -> Configuration:
    """Run the trials from the first of `adapters`, and the known answers from the initial one."""
    (adapter, initial_adapter), spec = adapters, network.spec
    procedure = compute_procedure(parameters, ScheduleState())
    trial, shard_count = _shorten_procedure(spec, procedure), procedure.shard_sequence_count
    declared_count = _count_declared_rows(trial.shard_sequence_count, shard_count)
    trial_token_count = _estimate_trial_tokens(network, trial, declared_count, training_tokens)
    is_new = is_new_task(network, adapter, training_tokens, parameters.training)
    max_divergence = _MAX_NEW_TASK_DIVERGENCE if is_new else _MAX_TRIAL_DIVERGENCE

    def report_tokens(token_count: int, elapsed_s: float) -> None:
        report_progress(min(1.0, _TRIAL_TOKEN_SHARE * token_count / trial_token_count), elapsed_s)

    def compute_answers(network: Network) -> tuple[ReplayTest, list[Measurement]]:
        inputs = (initial_adapter, evaluation_tokens)
        replay_test = build_replay_test(network, procedure, *inputs)
        return replay_test, compute_known_answers(network, *inputs)

    with start_jobs(network, _TRIAL_COUNT + 1, report_tokens) as jobs:
        answers = jobs.submit_job(compute_answers)
        reference = _measure_reference(
            network, jobs, trial, declared_count, adapter, training_tokens, max_divergence
        )
        reference = replace(
            reference,
            excess=reference.excess * trial.shard_sequence_count // shard_count,
            sequence_count=shard_count,
            path_length=compute_path_length(procedure),
        )
        rules = _build_trial_rules(spec, reference, shard_count)
        replay_test, self_test_answers = jobs.wait_for_result(answers)
        return Configuration(
            parameters=parameters,
            reference=reference,
            self_test=build_self_test(self_test_answers, rules),
            replay_test=replay_test,
        )


def _retry_at_lower_rates(
    configure: Callable[[TrainingConfig], Configuration],
    network: Network,
    training: TrainingConfig,
    options: ModelOptions | None,
) -> Configuration:
    """Return `configure(training)`, at a lower rate if a tuned one diverges over a whole shard."""
    is_tuned = options is None or not (options.learning_rate or options.update_rms)
    for _ in range(_MAX_BACKOFF_COUNT if is_tuned else 0):
        with contextlib.suppress(_DivergedError):
            return configure(training)
        rate = float(f"{training.learning_rate * _BACKOFF_FACTOR:.2g}")
        training = replace(training, learning_rate=rate)
        if training.update_rms:
            training = fit_update_rms(network, training)
    return configure(training)


def calibrate_pool(
    network: Network,
    parameters: Parameters,
    *,
    adapter: Adapter,
    initial_adapter: Adapter,
    training_tokens: Tokens,
    training_sequence_count: int,
    evaluation_tokens: Tokens,
    options: ModelOptions | None = None,
    max_shard_size: int | None = None,
    report_progress: ProgressCallback = lambda share, elapsed_s: None,
) -> Configuration:
    """Return the configuration of an existing pool, whose current model is `adapter`.

    `training_tokens` is a sample of the pool's `training_sequence_count` sequences.
    """
    training = tune_training(
        network,
        adapter,
        training_tokens,
        parameters,
        training_sequence_count,
        options,
        max_shard_size,
    )
    inputs = ((adapter, initial_adapter), training_tokens, evaluation_tokens, report_progress)

    def configure_pool(training: TrainingConfig) -> Configuration:
        return _build_configuration(network, replace(parameters, training=training), *inputs)

    return _retry_at_lower_rates(configure_pool, network, training, options)


def calibrate_model(
    base_directory: Path,
    options: ModelOptions,
    parameters: Parameters,
    *,
    name: str,
    base_files: dict[str, BlobRef],
    training_tokens: Tokens,
    training_sequence_count: int,
    evaluation_tokens: Tokens,
    report_progress: ProgressCallback = lambda share, elapsed_s: None,
    limit_shard_size: Callable[[ModelSpec, int, float], int | None] = lambda *arguments: None,
) -> Calibration:
    """Check a new pool's base model, and choose its adapter and its configuration.

    `limit_shard_size` returns the longest default shard, given `evaluation_time_ms` and
    `gradient_time_s` of this machine.
    """
    model = load_base_model(base_directory)
    check_model(model, training_tokens)
    spec = _build_spec(model, options, name, base_files)
    expected_logits = compute_peft_logits(model, spec, training_tokens)
    del model  # the network loads its own copy
    network = Network(spec, base_directory)
    adapter = _build_initial_adapter(spec, np.random.default_rng(0))
    check_network(network, training_tokens, expected_logits)
    sequence_time_ms = 1000 * _measure_sequence_time_s(network, adapter, evaluation_tokens)
    evaluation_time_ms = math.ceil(sequence_time_ms * spec.batch_sequence_count)
    gradient_time_s = measure_sequence_time_s(network, adapter, draw_trial_rows(training_tokens))
    # Set after the timings: declared gains and screening share no prefixes.
    is_skipping = can_skip_positions(network, training_tokens)
    spec = network.spec = replace(spec, skips_redundant_positions=is_skipping)
    max_size = limit_shard_size(spec, evaluation_time_ms, gradient_time_s)
    training = tune_training(
        network,
        adapter,
        training_tokens,
        parameters,
        training_sequence_count,
        options,
        max_size,
        gradient_time_s,
    )
    inputs = ((adapter, adapter), training_tokens, evaluation_tokens, report_progress)

    def configure_pool(training: TrainingConfig) -> Configuration:
        network.spec = replace(spec, scale_exponent=choose_scale_exponent(training))
        return _build_configuration(network, replace(parameters, training=training), *inputs)

    configuration = _retry_at_lower_rates(configure_pool, network, training, options)
    # The preconditioner, the steps, and the declared gains.
    gradient_count = count_public_sequences(training) + 2 * training.shard_sequence_count
    return Calibration(
        network.spec,
        adapter,
        configuration,
        evaluation_time_ms=evaluation_time_ms,
        gradient_time_s=gradient_time_s,
        training_time_ms=math.ceil(1000 * gradient_time_s * gradient_count),
        network=network,
        is_new_task=is_new_task(network, adapter, training_tokens, training),
    )
