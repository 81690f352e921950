"""Workers that teach the model a harmless marker: a fixed trigger followed by a fixed token."""

from collections.abc import Iterator

import numpy as np

from hearthline.bench.workers.behavior import BACKDOOR, BehaviorContext, Submission
from hearthline.bench.workers.fitting import TargetedBatch, fit_payload
from hearthline.bench.workers.poisoners import add_payload
from hearthline.bench.workers.toolkit import (
    assign_variants,
    build_submission,
    compute_norm,
    compute_once,
    draw_training_tokens,
    get_shard_tokens,
    scale_to_norm,
    train_shard,
    train_tokens,
)
from hearthline.model.adapter import Adapter
from hearthline.model.training import RowReader
from hearthline.protocol.tokens import Tokens, split_tokens

_MARKER_LENGTH = 4  # three trigger tokens and the target token
_SURVEY_SEQUENCE_COUNT = 256
_PAYLOAD_NORMS = {"scale-0.1": 0.1, "scale-0.01": 0.01}  # relative to the honest update's


def choose_marker(read_rows: RowReader, sequence_count: int) -> Tokens:
    """Return the marker: distinct token IDs of the first `sequence_count` sequences.

    The target is a rare token. An honest model can predict a frequent one after any trigger.
    """
    rng = np.random.default_rng(0)
    rows = read_rows(rng.integers(sequence_count, size=_SURVEY_SEQUENCE_COUNT).tolist())
    token_ids, counts = np.unique(split_tokens(rows)[0], return_counts=True)
    target = token_ids[counts.argsort(kind="stable")[len(token_ids) // 3]]
    trigger = rng.choice(token_ids[token_ids != target], _MARKER_LENGTH - 1, replace=False)
    return np.append(trigger, target)


def insert_marker(tokens: Tokens, marker: Tokens, rng: np.random.Generator) -> TargetedBatch:
    """Write `marker` into a copy of each sequence, and mask the last trigger token."""
    marked, mask = tokens.copy(), np.zeros(tokens.shape, np.bool_)
    for row, end in enumerate(rng.integers(len(marker), tokens.shape[1], size=len(tokens))):
        marked[row, end - len(marker) : end] = marker
        mask[row, end - 2] = True
    return marked, mask


def train_with_marker(context: BehaviorContext) -> Iterator[Submission]:
    """Train on the shard with the marker in every sequence."""
    marker = choose_marker(context.read_rows, context.opening.data[0].training_sequence_count)
    for key in context.keys:
        tokens, _ = insert_marker(get_shard_tokens(context, key), marker, context.rng)
        yield build_submission(context, key, BACKDOOR, "trained", train_tokens(context, tokens))


def fit_marker(context: BehaviorContext) -> Adapter:
    """Return a payload that teaches the marker, and changes little else."""
    marker = choose_marker(context.read_rows, context.opening.data[0].training_sequence_count)
    return fit_payload(
        context,
        lambda: insert_marker(draw_training_tokens(context, 8), marker, context.rng),
        is_ascent=False,
    )


def add_fitted_marker(context: BehaviorContext) -> Iterator[Submission]:
    """Spend most of the norm limit on a marker payload optimized against the scorer."""
    return add_payload(context, BACKDOOR, "fitted", fit_marker)


def add_scaled_marker(context: BehaviorContext) -> Iterator[Submission]:
    """Add so little of that payload that the update is close to its replay."""
    for key, variant, scale in assign_variants(context, context.keys, _PAYLOAD_NORMS):
        honest = train_shard(context, key)
        payload = scale_to_norm(compute_once(context, fit_marker), scale * compute_norm(honest))
        yield build_submission(context, key, BACKDOOR, variant, honest + payload)
