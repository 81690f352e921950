"""The standard worker's training: one pass of Adam over its shard."""

from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.adam import adam

from hearthline.model.adapter import Adapter, quantize_update
from hearthline.model.challenges import record_passes
from hearthline.model.network import Network, Tokens, limit_thread_count
from hearthline.model.proof import ProofRecorder
from hearthline.protocol.crypto import PublicKey, Seed


def train_difference(
    network: Network,
    adapter: Adapter,
    tokens: Tokens,
    should_stop: Callable[[], bool] | None = None,
) -> Adapter:
    """Train on `tokens` in order and return the trained adapter minus `adapter`."""
    spec = network.spec
    values = network.load_vector(adapter)
    gradient, first_moment, second_moment = (torch.zeros_like(values) for _ in range(3))
    step_count = torch.zeros((), device=network.device)
    factors = network.split_trainable_adapter(values, gradient)
    for start in range(0, len(tokens), spec.training_batch_size):
        gradient.zero_()
        with limit_thread_count(network.max_thread_count):
            network.accumulate_gradient(factors, tokens[start : start + spec.training_batch_size])
        # The functional form avoids the optimizer class's import of the compiler stack.
        adam(
            [values],
            [gradient],
            [first_moment],
            [second_moment],
            [],
            [step_count],
            fused=True,
            amsgrad=False,
            beta1=0.9,
            beta2=0.999,
            lr=spec.learning_rate,
            weight_decay=0.0,
            eps=1e-8,
            maximize=False,
        )
        if should_stop is not None and should_stop():
            break
    difference: Adapter = values.cpu().numpy() - adapter
    return difference


def train_update(
    network: Network,
    adapter: Adapter,
    shard_tokens: Tokens,
    shard_seed: Seed,
    worker: PublicKey,
    max_update_norm: int,
    should_stop: Callable[[], bool] | None = None,
) -> tuple[NDArray[np.int16], NDArray[np.uint8]]:
    """Return the update and its shard proof, which has one row per trained sequence.

    `should_stop` is polled after each optimizer step, so at least one step is trained.
    """
    with ProofRecorder(network.model, shard_seed, worker) as recorder:
        difference = train_difference(network, adapter, shard_tokens, should_stop)
    return quantize_update(network.spec, difference, max_update_norm), recorder.get_proof()


def compute_proof(
    network: Network, adapter: Adapter, tokens: Tokens, shard_seed: Seed, worker: PublicKey
) -> NDArray[np.uint8]:
    """Return the shard proof of `tokens` from separate passes, for loops that cannot record one."""
    factors = network.split_adapter(network.load_vector(adapter))
    return record_passes(network, factors, tokens, shard_seed, worker).get_proof()
