"""Chooses a pool's training settings for its model, its data and its commit window."""

import math
import time

from msgspec.structs import replace

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network, limit_thread_count
from hearthline.model.presets import ModelOptions
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import TrainingConfig

_TRAINING_SHARE = 0.6  # of the commit window
_MIN_SHARD_COUNT = 64  # in the training data


def measure_sequence_time_s(network: Network, adapter: Adapter, tokens: Tokens) -> float:
    """Return the CPU time that one thread of this machine needs to train one sequence."""
    times_s = []
    with limit_thread_count(1):
        for rows in network.split_passes(tokens)[:3]:
            start_s = time.thread_time()
            network.compute_gradient(adapter, rows)
            times_s.append((time.thread_time() - start_s) / len(rows))
    return max(1e-6, min(times_s))


def choose_scale_exponent(config: TrainingConfig) -> int:
    """Return the `scale_exponent` of a new pool that trains with `config`."""
    step_count = math.ceil(config.shard_sequence_count / config.training_batch_size)
    return math.floor(math.log2(2048 / (step_count * config.learning_rate)))


def tune_training(
    network: Network,
    adapter: Adapter,
    tokens: Tokens,
    parameters: Parameters,
    training_sequence_count: int,
    options: ModelOptions | None = None,
) -> TrainingConfig:
    """Return `parameters.training` with the values of `options`, and tuned ones for the rest."""
    options = options or ModelOptions()
    window_s = _TRAINING_SHARE * parameters.commit_window_ms / 1000
    shard_size = options.shard_sequence_count or max(
        16,
        min(
            int(window_s / measure_sequence_time_s(network, adapter, tokens)),
            training_sequence_count // _MIN_SHARD_COUNT,
        ),
    )
    return replace(
        parameters.training,
        shard_sequence_count=shard_size,
        training_batch_size=options.training_batch_size or math.ceil(shard_size / 8),
        learning_rate=options.learning_rate or parameters.training.learning_rate,
    )
