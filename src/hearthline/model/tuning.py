"""Chooses a pool's training settings for its model, its data and its commit window."""

import math
import time

import numpy as np
import torch
from msgspec.structs import replace

from hearthline.model.adapter import Adapter
from hearthline.model.kernels import limit_thread_count, use_reproducible_kernels
from hearthline.model.network import Network, count_targets, trim_padding
from hearthline.model.parallel import count_pass_threads
from hearthline.model.preconditioner import Preconditioner
from hearthline.model.presets import ModelOptions
from hearthline.model.training import UPDATE_RMS_UNITS, count_public_sequences, run_steps
from hearthline.protocol.arithmetic.previews import limit_default_shard
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.tokens import Tokens, split_tokens
from hearthline.protocol.training.procedure import TRAINING_SHARE, TrainingConfig
from hearthline.protocol.training.schedule import estimate_update_rms

_MIN_SHARD_COUNT = 64  # in the training data; with fewer, shards overlap too much to tell apart
_MIN_SHARD_SIZE = 16
_FULL_RATE_SHARD_SIZE = 64
_MIN_BATCH_SIZE = 4
_TIMED_PASS_COUNT = 3
_TRIAL_SEQUENCE_COUNT = 16
_FIRST_TRIAL_RATE = 2e-3
_MAX_TRIAL_RATE = 0.02
_MAX_TRIAL_COUNT = 5
_MAX_RATE_CHANGE = 8.0  # from one trial to the next
_FINAL_RATE_CHANGE = 1.5  # a smaller change needs no further trial
_MAX_RATE_RATIO = 20  # of an operator's rate to the tuned one
_TARGET_DIVERGENCE = 0.1  # in nats per token; near the best rate on three models
# Above this loss, the target grows in proportion: new labels or formats have far to move, and
# their first steps would otherwise set too low a rate for the rest (journal/small-pool.md).
_MAX_TYPICAL_LOSS = 3.0
_MIN_NEW_TASK_LOSS = 6.0
_NEW_TASK_RATE_FACTOR = 3.0  # over the searched rate, which suits only the first steps


def draw_trial_rows(tokens: Tokens) -> Tokens:
    """Return the rows of `tokens` on which the training is timed and tuned."""
    row_count = 3 * _TRIAL_SEQUENCE_COUNT
    return tokens[np.random.default_rng(0).choice(len(tokens), row_count, len(tokens) < row_count)]


def measure_sequence_time_s(network: Network, adapter: Adapter, tokens: Tokens) -> float:
    """Return the CPU time that one thread of this machine needs to train one sequence."""
    passes = network.split_passes(tokens)[:_TIMED_PASS_COUNT]
    with limit_thread_count(1):
        network.compute_gradient(adapter, passes[0])  # compiles the kernels
        start_s = time.thread_time()
        for rows in passes:
            network.compute_gradient(adapter, rows)
        return max(1e-6, time.thread_time() - start_s) / sum(map(len, passes))


def is_new_task(network: Network, adapter: Adapter, tokens: Tokens, config: TrainingConfig) -> bool:
    """Return whether `tokens` have prompts, and answers that the model cannot guess yet.

    Such a job needs a few long steps. Open training gets none: only its limits keep poison out.
    """
    if config.mode == "open" or split_tokens(tokens)[1][:, 1:].all():
        return False
    with use_reproducible_kernels():
        loss = network.compute_loss(adapter, draw_trial_rows(tokens)[:_TRIAL_SEQUENCE_COUNT])
    return loss > _MIN_NEW_TASK_LOSS * LOSS_SCALE


def choose_scale_exponent(config: TrainingConfig) -> int:
    """Return the `scale_exponent` of a new pool that trains with `config`."""
    return math.floor(
        math.log2(UPDATE_RMS_UNITS / (config.update_rms or estimate_update_rms(config)))
    )


def choose_batch_size(shard_sequence_count: int) -> int:
    """Return a power of 2 near the square root of a quarter of `shard_sequence_count`."""
    return max(_MIN_BATCH_SIZE, 1 << max(0, round(math.log2(shard_sequence_count / 4) / 2)))


@torch.inference_mode()
@use_reproducible_kernels()
def _measure_divergence(network: Network, old: Adapter, new: Adapter, tokens: Tokens) -> float:
    """Return the mean KL divergence of the predictions of two adapters, in nats."""
    factors = [network.split_adapter(network.load_vector(adapter)) for adapter in (old, new)]
    total = 0.0
    for rows in map(trim_padding, network.split_passes(tokens)):
        before, after = (network.compute_logits(item, rows).log_softmax(-1) for item in factors)
        by_token = (before.exp() * (before - after)).sum(-1).cpu().numpy()
        total += float(by_token[:, :-1][split_tokens(rows)[1][:, 1:]].sum())
    return total / count_targets(tokens) if math.isfinite(total) else math.inf


def search_learning_rate(network: Network, adapter: Adapter, tokens: Tokens) -> float:
    """Return the rate at which a few steps change the predictions by `_TARGET_DIVERGENCE`.

    The loss after those steps is no guide: it is noisy, and on a trained model it only rises.
    """
    public_tokens, training_tokens, test_tokens = np.array_split(tokens, 3)
    preconditioner = Preconditioner(network, adapter, public_tokens)
    with use_reproducible_kernels():
        loss = network.compute_loss(adapter, test_tokens) / LOSS_SCALE
    target, rate = _TARGET_DIVERGENCE * max(1.0, loss / _MAX_TYPICAL_LOSS), _FIRST_TRIAL_RATE
    for _ in range(_MAX_TRIAL_COUNT):
        result = run_steps(network, preconditioner, adapter, training_tokens, _MIN_BATCH_SIZE, rate)
        divergence = _measure_divergence(network, adapter, adapter + result.difference, test_tokens)
        change = math.sqrt(target / max(1e-12, divergence))
        change = max(1 / _MAX_RATE_CHANGE, min(change, _MAX_RATE_CHANGE, _MAX_TRIAL_RATE / rate))
        rate *= change
        if 1 / _FINAL_RATE_CHANGE < change < _FINAL_RATE_CHANGE:
            break
    return rate


def tune_training(
    network: Network,
    adapter: Adapter,
    tokens: Tokens,
    parameters: Parameters,
    training_sequence_count: int,
    options: ModelOptions | None = None,
    max_shard_size: int | None = None,
    sequence_time_s: float | None = None,
) -> TrainingConfig:
    """Return `parameters.training` with the values of `options`, and tuned ones for the rest.

    `tokens` is a sample of the pool's `training_sequence_count` sequences. `max_shard_size` limits
    a tuned shard to what the validators can replay. `sequence_time_s` saves its measurement.
    """
    options = options or ModelOptions()
    rows = draw_trial_rows(tokens)
    shard_size, batch_size = options.shard_sequence_count, options.training_batch_size
    if shard_size is None:
        window_s = TRAINING_SHARE * parameters.commit_window_ms / 1000
        size = int(window_s / (sequence_time_s or measure_sequence_time_s(network, adapter, rows)))
        size -= count_public_sequences(replace(parameters.training, shard_sequence_count=size))
        size = limit_default_shard(parameters, len(adapter), size)
        size = min(size, max_shard_size or size, training_sequence_count // _MIN_SHARD_COUNT)
        size = max(_MIN_SHARD_SIZE, size)
        batch_size = batch_size or choose_batch_size(size)
        shard_size = max(1, size // batch_size) * batch_size
    # More steps carry an update further, so a long shard needs shorter ones.
    rate_share = min(1.0, _FULL_RATE_SHARD_SIZE / shard_size) ** 0.25
    with limit_thread_count(count_pass_threads(network)):
        if is_new_task(network, adapter, tokens, parameters.training):
            rate_share *= _NEW_TASK_RATE_FACTOR
        rate = float(f"{rate_share * search_learning_rate(network, adapter, rows):.2g}")
    if options.learning_rate and options.learning_rate > _MAX_RATE_RATIO * rate:
        raise HearthlineError(
            f"learning_rate ({options.learning_rate:g}) is over {_MAX_RATE_RATIO} times the rate "
            f"that suits this model ({rate:g}); lower it, or leave it unset"
        )
    config = replace(
        parameters.training,
        shard_sequence_count=shard_size,
        training_batch_size=batch_size or choose_batch_size(shard_size),
        learning_rate=options.learning_rate or rate,
    )
    if options.update_rms is not None:
        return replace(config, update_rms=options.update_rms)
    return fit_update_rms(network, config)


def fit_update_rms(network: Network, config: TrainingConfig) -> TrainingConfig:
    """Return `config` with the `update_rms` that its rate gives, as far as int16 holds that."""
    max_rms = UPDATE_RMS_UNITS * 2.0**-network.spec.scale_exponent
    return replace(config, update_rms=float(f"{min(estimate_update_rms(config), max_rms):.3g}"))
