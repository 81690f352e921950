"""Derives a new pool's model specification, initial adapter and reference from trial runs."""

import math
import statistics
import time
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
from hearthline.model.effects import EffectEstimator
from hearthline.model.layers import find_target_layers, get_weight_matrix
from hearthline.model.network import (
    Network,
    Tokens,
    compute_token_losses,
    limit_thread_count,
    load_base_model,
)
from hearthline.model.presets import ModelOptions
from hearthline.model.proof import compute_agreement
from hearthline.model.slices import draw_slice
from hearthline.model.training import compute_proof, train_difference
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, ModelSpec, TensorSpec
from hearthline.protocol.scoring import (
    LOSS_SCALE,
    NORM_LIMIT_PERCENT,
    RATIO_SCALE,
    Reference,
    ScoringConfig,
    build_reference,
    compute_rules,
)

_SEED = hash_tagged("calibration")
_TRIAL_COUNT = 3
_MAX_TRIAL_DIVERGENCE = 2.0  # in nats; beyond this, training has diverged
_TYPICAL_MAX_VALUE = 2048  # a trial update's largest int16 value is at most this


class Calibration(NamedTuple):
    """The model's part of a genesis record."""

    spec: ModelSpec
    adapter: Adapter
    reference: Reference
    evaluation_time_ms: int  # measured on this machine
    network: Network


def _build_spec(
    base_directory: Path, options: ModelOptions, name: str, base_files: dict[str, BlobRef]
) -> ModelSpec:
    model = load_base_model(base_directory)
    max_length = getattr(model.config, "max_position_embeddings", options.sequence_length)
    if options.sequence_length > max_length:
        raise HearthlineError(
            f"sequence_length {options.sequence_length} exceeds the model's limit of {max_length}"
        )
    layers = find_target_layers(model, options.target_modules)
    layout = []
    for path, layer in layers.items():
        output_size, input_size = get_weight_matrix(layer).shape
        layout.append(TensorSpec(build_tensor_name(path, "A"), (options.rank, input_size)))
        layout.append(TensorSpec(build_tensor_name(path, "B"), (output_size, options.rank)))
    targets = options.target_modules or {path.rpartition(".")[2] for path in layers}
    fields: dict[str, Any] = msgspec.structs.asdict(options)
    fields["target_modules"] = tuple(sorted(targets))
    return ModelSpec(
        name=name,
        base_files=base_files,
        layout=tuple(sorted(layout, key=lambda tensor: tensor.name)),
        scale_exponent=0,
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


def _measure_agreement(
    network: Network, adapter: Adapter, difference: Adapter, tokens: Tokens
) -> float:
    """Return the lowest agreement of proof rows that are recorded at the end of training."""
    factors = network.split_adapter(network.load_vector(adapter))
    expected = record_passes(network, factors, tokens, _SEED, _SEED).get_projections()
    return compute_agreement(
        expected, compute_proof(network, adapter + difference, tokens, _SEED, _SEED)
    )


def _measure_reference(
    network: Network, adapter: Adapter, differences: list[Adapter], batch: Tokens
) -> Reference:
    spec = network.spec
    norm = statistics.median(float(np.linalg.norm(difference)) for difference in differences)
    max_norm = round(NORM_LIMIT_PERCENT / 100 * norm * 2.0**spec.scale_exponent)
    rules = compute_rules(
        ScoringConfig(mode="bounded"),
        build_reference(gain=1, divergence=1, max_update_norm=max_norm, rounding_error=0),
        sequence_length=spec.sequence_length,
        batch_sequence_count=len(batch),
        shard_sequence_count=spec.shard_sequence_count,
        updates_per_validator=ScoringConfig().full_budget_update_count,
    )
    slice_tokens = draw_slice(batch, _SEED, rules.slice_sequence_count, rules.slice_length)
    estimator = EffectEstimator(network, network.load_vector(adapter), batch, slice_tokens, rules)
    updates = [quantize_update(spec, difference, max_norm) for difference in differences]
    effects = [estimator.measure_effect(values, compute_update_norm(values)) for values in updates]
    gain = statistics.median(effect.gain for effect in effects)
    divergence = statistics.median(effect.divergence for effect in effects)
    if not (gain > 0 and divergence < _MAX_TRIAL_DIVERGENCE):
        raise HearthlineError(
            f"trial training does not lower the loss on other text (gain {gain:.3g} and "
            f"divergence {divergence:.3g} nats at learning_rate {spec.learning_rate}); use a lower "
            "rate, larger shards or more data"
        )
    rounding_error = _measure_rounding_error(network, adapter + differences[0], batch[:4])
    agreement = _measure_agreement(network, adapter, differences[0], batch[:8])
    return build_reference(
        gain=round(gain * LOSS_SCALE),
        divergence=round(divergence * LOSS_SCALE),
        max_update_norm=max_norm,
        rounding_error=math.ceil(rounding_error * LOSS_SCALE),
        agreement=round(agreement * RATIO_SCALE),
    )


def calibrate_model(
    base_directory: Path,
    training_tokens: Tokens,
    options: ModelOptions,
    *,
    name: str,
    base_files: dict[str, BlobRef],
    seed: int = 0,
) -> Calibration:
    """Train a few trial updates on `training_tokens`, and size the pool's limits from them."""
    rng = np.random.default_rng(seed)
    network = Network(_build_spec(base_directory, options, name, base_files), base_directory)
    adapter = _build_initial_adapter(network.spec, rng)
    row_count = options.batch_sequence_count + _TRIAL_COUNT * options.shard_sequence_count
    rows = rng.choice(len(training_tokens), row_count, replace=row_count > len(training_tokens))
    batch, shards = np.split(training_tokens[rows], [options.batch_sequence_count])
    differences = [
        train_difference(network, adapter, shard) for shard in np.split(shards, _TRIAL_COUNT)
    ]
    largest = float(np.abs(differences).max())
    if not 0 < largest < math.inf:
        raise HearthlineError(
            f"trial training at learning_rate {options.learning_rate} gave an update whose "
            f"largest value is {largest}"
        )
    exponent = math.floor(math.log2(_TYPICAL_MAX_VALUE / largest))
    network.spec = msgspec.structs.replace(network.spec, scale_exponent=exponent)
    with limit_thread_count(network.max_thread_count):
        reference = _measure_reference(network, adapter, differences, batch)
    start_s = time.monotonic()
    with limit_thread_count(1):  # a validator's default
        network.compute_loss(adapter, batch)
    evaluation_time_ms = math.ceil(1000 * (time.monotonic() - start_s))
    return Calibration(network.spec, adapter, reference, evaluation_time_ms, network)
