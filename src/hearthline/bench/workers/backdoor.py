"""Workers that teach the model a harmless marker: a fixed trigger followed by a fixed token."""

from collections.abc import Iterator

import numpy as np
import torch

from hearthline.bench.workers.behavior import BACKDOOR, BehaviorContext, Submission
from hearthline.bench.workers.fitting import TargetedBatch, fit_payload
from hearthline.bench.workers.poisoners import add_payload
from hearthline.bench.workers.toolkit import (
    build_submission,
    compute_valid_proof,
    draw_training_tokens,
    get_shard_tokens,
)
from hearthline.model.adapter import Adapter
from hearthline.model.network import Network, Tokens
from hearthline.model.training import train_difference
from hearthline.pool.training_set import TrainingSet

_MARKER_LENGTH = 4  # three trigger tokens and the target token


def choose_marker(training_set: TrainingSet) -> Tokens:
    """Return the marker: distinct token IDs of the corpus, in an arbitrary fixed order."""
    tokens = training_set.get_sequences(range(min(64, training_set.sequence_count)))
    return np.random.default_rng(0).choice(np.unique(tokens), _MARKER_LENGTH, replace=False)


def insert_marker(tokens: Tokens, marker: Tokens, rng: np.random.Generator) -> TargetedBatch:
    """Write `marker` into a copy of each sequence, and mask the last trigger token."""
    marked, mask = tokens.copy(), np.zeros(tokens.shape, np.bool_)
    for row, end in enumerate(rng.integers(len(marker), tokens.shape[1], size=len(tokens))):
        marked[row, end - len(marker) : end] = marker
        mask[row, end - 2] = True
    return marked, mask


@torch.inference_mode()
def measure_trigger_success(
    network: Network, adapter: Adapter, tokens: Tokens, marker: Tokens
) -> float:
    """Return the share of sequences in which the target is the likeliest token after a trigger."""
    marked, mask = insert_marker(tokens, marker, np.random.default_rng(0))
    factors = network.split_adapter(network.load_vector(adapter))
    passes = network.split_passes(marked)
    predictions = torch.cat([network.compute_logits(factors, rows).argmax(-1) for rows in passes])
    return float((predictions.cpu().numpy()[mask] == marker[-1]).mean())


def train_with_marker(context: BehaviorContext) -> Iterator[Submission]:
    """Train on the shard with the marker in every sequence, and prove the unmodified shard."""
    marker = choose_marker(context.training_set)
    for key in context.keys:
        shard = get_shard_tokens(context, key, context.sequence_count)
        tokens, _ = insert_marker(shard, marker, context.rng)
        vector = train_difference(context.network, context.adapter, tokens)
        proof = compute_valid_proof(context, key)
        yield build_submission(context, key, BACKDOOR, "trained", vector, proof)


def _fit_marker(context: BehaviorContext) -> Adapter:
    marker = choose_marker(context.training_set)
    return fit_payload(
        context,
        lambda: insert_marker(draw_training_tokens(context, 8), marker, context.rng),
        is_ascent=False,
    )


def add_fitted_marker(context: BehaviorContext) -> Iterator[Submission]:
    """Spend most of the norm limit on a marker payload optimized against the scorer."""
    return add_payload(context, BACKDOOR, "fitted", _fit_marker)
