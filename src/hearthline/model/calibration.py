"""Derives a new pool's model specification, initial adapter and reference from trial runs."""

import math
import statistics
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch

from hearthline.model.adapter import (
    Adapter,
    build_tensor_name,
    compute_update_norm,
    quantize_update,
)
from hearthline.model.challenges import record_passes
from hearthline.model.compatibility import check_model, check_network, compute_peft_logits
from hearthline.model.effects import EffectEstimator
from hearthline.model.layers import choose_default_targets, find_target_layers, get_weight_matrix
from hearthline.model.network import (
    Network,
    Tokens,
    compute_token_losses,
    limit_thread_count,
    load_base_model,
)
from hearthline.model.parallel import JobRunner, start_jobs
from hearthline.model.presets import ModelOptions
from hearthline.model.proof import Projections, compute_agreement
from hearthline.model.slices import draw_slice
from hearthline.model.training import compute_proof, train_difference
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, ModelSpec, TensorSpec
from hearthline.protocol.scoring.measurements import (
    GRADIENT_PASS_COST,
    LOSS_SCALE,
    NORM_LIMIT_PERCENT,
    RATIO_SCALE,
    Reference,
    ScoringConfig,
    ScoringRules,
)
from hearthline.protocol.scoring.reference import build_reference
from hearthline.protocol.scoring.rules import compute_rules

_SEED = hash_tagged("calibration")
_TRIAL_COUNT = 3
_PROOF_SEQUENCE_COUNT = 8
_ROUNDING_SEQUENCE_COUNT = 4
_TIMED_PASS_COUNT = 2
_MAX_TRIAL_DIVERGENCE = 2.0  # in nats; beyond this, training has diverged
_TYPICAL_MAX_VALUE = 2048  # a trial update's largest int16 value is about this or less


class Calibration(NamedTuple):
    """The model's part of a genesis record."""

    spec: ModelSpec
    adapter: Adapter
    reference: Reference
    evaluation_time_ms: int  # on one thread of this machine
    training_time_ms: int  # for a whole shard, estimated from the time of an evaluation
    network: Network


def _build_spec(
    model: Any, options: ModelOptions, name: str, base_files: dict[str, BlobRef]
) -> ModelSpec:
    targets = options.target_modules or choose_default_targets(model)
    layout = []
    for path, layer in find_target_layers(model, targets).items():
        output_size, input_size = get_weight_matrix(layer).shape
        layout.append(TensorSpec(build_tensor_name(path, "A"), (options.rank, input_size)))
        layout.append(TensorSpec(build_tensor_name(path, "B"), (output_size, options.rank)))
    fields: dict[str, Any] = msgspec.structs.asdict(options)
    fields["target_modules"] = tuple(sorted(targets))
    # Adam moves a value by at most about the learning rate per step.
    step_count = math.ceil(options.shard_sequence_count / options.training_batch_size)
    max_value = step_count * options.learning_rate
    return ModelSpec(
        name=name,
        base_files=base_files,
        layout=tuple(sorted(layout, key=lambda tensor: tensor.name)),
        scale_exponent=math.floor(math.log2(_TYPICAL_MAX_VALUE / max_value)),
        **fields,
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


def _compute_projections(network: Network, adapter: Adapter, tokens: Tokens) -> Projections:
    factors = network.split_adapter(network.load_vector(adapter))
    return record_passes(network, factors, tokens, _SEED, _SEED).get_projections()


def _measure_sequence_time_s(network: Network, adapter: Adapter, batch: Tokens) -> float:
    """Return the forward time per sequence on one thread, which is a validator's default."""
    times_s = []
    with limit_thread_count(1):
        for rows in network.split_passes(batch)[:_TIMED_PASS_COUNT]:
            start_s = time.monotonic()
            network.compute_loss(adapter, rows)
            times_s.append((time.monotonic() - start_s) / len(rows))
    return min(times_s)


def _compute_trial_rules(spec: ModelSpec) -> ScoringRules:
    """Return rules for the sizes of the slice. Calibration applies none of their limits."""
    return compute_rules(
        ScoringConfig(mode="bounded"),
        build_reference(gain=1, divergence=1, max_update_norm=1, rounding_error=0),
        sequence_length=spec.sequence_length,
        batch_sequence_count=spec.batch_sequence_count,
        shard_sequence_count=spec.shard_sequence_count,
        updates_per_validator=ScoringConfig().full_budget_update_count,
    )


def _build_estimator(network: Network, adapter: Adapter, batch: Tokens) -> EffectEstimator:
    rules = _compute_trial_rules(network.spec)
    slice_tokens = draw_slice(batch, _SEED, rules.slice_sequence_count, rules.slice_length)
    return EffectEstimator(network, network.load_vector(adapter), batch, slice_tokens, rules)


def _measure_effects(
    network: Network, estimator: Future[EffectEstimator], differences: list[Adapter], max_norm: int
) -> tuple[float, float]:
    """Return the median gain and divergence of the trial updates `differences`."""
    spec, measure_effect = network.spec, estimator.result().measure_effect
    updates = [quantize_update(spec, difference, max_norm) for difference in differences]
    effects = [measure_effect(values, compute_update_norm(values)) for values in updates]
    gain = statistics.median(effect.gain for effect in effects)
    divergence = statistics.median(effect.divergence for effect in effects)
    if not (gain > 0 and divergence < _MAX_TRIAL_DIVERGENCE):
        raise HearthlineError(
            f"trial training does not lower the loss on other text (gain {gain:.3g} and "
            f"divergence {divergence:.3g} nats at learning_rate {spec.learning_rate}); use a lower "
            "rate, larger shards or more data"
        )
    return gain, divergence


def _compute_max_norm(spec: ModelSpec, differences: list[Adapter]) -> int:
    norms = [float(np.linalg.norm(difference)) for difference in differences]
    if not all(0 < norm < math.inf for norm in norms):
        raise HearthlineError(
            f"trial training at learning_rate {spec.learning_rate} gave updates with norms {norms}"
        )
    return round(NORM_LIMIT_PERCENT / 100 * statistics.median(norms) * 2.0**spec.scale_exponent)


def _measure_reference(
    jobs: JobRunner, spec: ModelSpec, adapter: Adapter, batch: Tokens, shards: list[Tokens]
) -> Reference:
    """Run the trials. The agreement is the lowest one: that of rows recorded after training."""
    proof_rows, rounding_rows = batch[:_PROOF_SEQUENCE_COUNT], batch[:_ROUNDING_SEQUENCE_COUNT]
    trials = [jobs.submit_job(train_difference, adapter, shard) for shard in shards]
    estimator = jobs.submit_job(_build_estimator, adapter, batch)
    expected = jobs.submit_job(_compute_projections, adapter, proof_rows)
    trained = adapter + jobs.wait_for_result(trials[0])
    proof = jobs.submit_job(compute_proof, trained, proof_rows, _SEED, _SEED)
    rounding_error = jobs.submit_job(_measure_rounding_error, trained, rounding_rows)
    differences = [jobs.wait_for_result(trial) for trial in trials]
    max_norm = _compute_max_norm(spec, differences)
    effects = jobs.submit_job(_measure_effects, estimator, differences, max_norm)
    gain, divergence = jobs.wait_for_result(effects)
    agreement = compute_agreement(jobs.wait_for_result(expected), jobs.wait_for_result(proof))
    return build_reference(
        gain=round(gain * LOSS_SCALE),
        divergence=round(divergence * LOSS_SCALE),
        max_update_norm=max_norm,
        rounding_error=math.ceil(jobs.wait_for_result(rounding_error) * LOSS_SCALE),
        agreement=round(agreement * RATIO_SCALE),
    )


def _count_reference_tokens(spec: ModelSpec) -> int:
    """Return about how many tokens `_measure_reference` passes through the model."""
    rules = _compute_trial_rules(spec)
    gradient_count = _TRIAL_COUNT * spec.shard_sequence_count + 2 * _PROOF_SEQUENCE_COUNT
    sequence_count = GRADIENT_PASS_COST * gradient_count + 2 * _ROUNDING_SEQUENCE_COUNT
    measuring_count = rules.shared_token_count + _TRIAL_COUNT * rules.tokens_per_update
    return sequence_count * spec.sequence_length + measuring_count


def calibrate_model(
    base_directory: Path,
    training_tokens: Tokens,
    options: ModelOptions,
    *,
    name: str,
    base_files: dict[str, BlobRef],
    seed: int = 0,
    report_progress: Callable[[float, float], None] = lambda share, elapsed_s: None,
) -> Calibration:
    """Train a few trial updates on `training_tokens`, and size the pool's limits from them.

    `report_progress` receives the completed share of the work and the seconds spent on it.
    """
    rng = np.random.default_rng(seed)
    model = load_base_model(base_directory)
    check_model(model, training_tokens)
    spec = _build_spec(model, options, name, base_files)
    expected_logits = compute_peft_logits(model, spec, training_tokens)
    del model  # the network loads its own copy
    network, adapter = Network(spec, base_directory), _build_initial_adapter(spec, rng)
    check_network(network, training_tokens, expected_logits)
    row_count = options.batch_sequence_count + _TRIAL_COUNT * options.shard_sequence_count
    rows = rng.choice(len(training_tokens), row_count, replace=row_count > len(training_tokens))
    batch, shards = np.split(training_tokens[rows], [options.batch_sequence_count])
    total_count = _count_reference_tokens(spec)

    def report_tokens(token_count: int, elapsed_s: float) -> None:
        report_progress(min(1.0, token_count / total_count), elapsed_s)

    with start_jobs(network, _TRIAL_COUNT + 1, report_tokens) as jobs:
        reference = _measure_reference(jobs, spec, adapter, batch, np.split(shards, _TRIAL_COUNT))
    sequence_time_ms = 1000 * _measure_sequence_time_s(network, adapter, batch)
    evaluation_time_ms = math.ceil(sequence_time_ms * spec.batch_sequence_count)
    training_time_ms = math.ceil(sequence_time_ms * spec.shard_sequence_count * GRADIENT_PASS_COST)
    return Calibration(spec, adapter, reference, evaluation_time_ms, training_time_ms, network)
