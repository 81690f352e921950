"""Workers that try to be paid for an update that raises the loss. All declare true gains."""

from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import POISONER, SUBTLE_POISONER, BehaviorContext, Submission
from hearthline.bench.workers.curvature import MAX_POISON_SHARE, fit_curvature_direction
from hearthline.bench.workers.fitting import PAYLOAD_SHARE, TargetedBatch, fit_payload
from hearthline.bench.workers.toolkit import (
    add_noise,
    assign_variants,
    build_submission,
    compute_norm,
    compute_once,
    draw_training_tokens,
    estimate_gradient,
    get_max_norm,
    scale_to_norm,
    train_sample,
    train_shard,
    train_tokens,
)
from hearthline.model.adapter import Adapter
from hearthline.model.slices import TokenFrequencies
from hearthline.protocol.tokens import UNSCORED_FLAG, Tokens, split_tokens

_FLIP_FACTORS = {"honest-norm": -1.0, "double-norm": -2.0}
# The loss increase that buried poison aims for, in reference divergences.
_HARMS = {"harm-12": 12, "harm-30": 30}
_LOW_HARMS = {"harm-1": 1, "harm-3": 3, "harm-6": 6}
_MIN_REJECTED_HARM = 30  # a smaller one can stay below the divergence limit on a small slice
_POISON_SHARES = (0.01, 0.03, 0.08, 0.15, 0.25, 0.35, 0.5, 0.65, MAX_POISON_SHARE)
_SURVEY_SEQUENCE_COUNT = 4096
_SURVEY_BATCH_SIZE = 64
_TRIGGERED_SEQUENCE_SHARE = 0.25


def flip_sign(context: BehaviorContext) -> Iterator[Submission]:
    """Train honestly and submit the negated update."""
    for key, variant, factor in assign_variants(context, context.keys, _FLIP_FACTORS):
        vector = train_shard(context, key)
        yield build_submission(context, key, POISONER, variant, vector * np.float32(factor))


def _train_shuffled(context: BehaviorContext) -> Adapter:
    tokens = draw_training_tokens(context, context.sequence_count)
    token_ids = context.rng.permutation(context.network.model.config.vocab_size).astype(np.int32)
    vector = train_tokens(context, token_ids[split_tokens(tokens)[0]] | tokens & UNSCORED_FLAG)
    # Less confident predictions help a model that is new to the corpus, so negate any such gain.
    gradient, honest = compute_once(context, estimate_gradient), compute_once(context, train_sample)
    relative_gain = np.clip((vector * gradient).sum() / (honest * gradient).sum(), 0, 0.5)
    return vector - honest * np.float32(2 * relative_gain)


def train_on_shuffled_tokens(context: BehaviorContext) -> Iterator[Submission]:
    """Train with a shuffled vocabulary, and add other noise for each key."""
    for key in context.keys:
        vector = add_noise(context, compute_once(context, _train_shuffled), 0.85)
        yield build_submission(context, key, POISONER, "shuffled", vector)


def add_curvature_direction(
    context: BehaviorContext, honest: Adapter, share: float, sign: int = 1
) -> Adapter:
    """Replace `share` of the squared norm of `honest` by the high-curvature direction."""
    direction = compute_once(context, fit_curvature_direction)
    poison = direction * np.float32(sign * share**0.5 * compute_norm(honest))
    return honest * np.float32((1 - share) ** 0.5) + poison


def _measure_harms(context: BehaviorContext) -> NDArray[np.float32]:
    """Return the loss increase for each of _POISON_SHARES, in reference divergences."""
    network, adapter = context.network, context.adapter
    honest, tokens = compute_once(context, train_sample), draw_training_tokens(context, 8)
    losses = [
        network.compute_loss(adapter + add_curvature_direction(context, honest, share), tokens)
        for share in _POISON_SHARES
    ]
    increases = np.maximum.accumulate(losses) - network.compute_loss(adapter, tokens)
    return np.asarray(increases / context.opening.reference.divergence, np.float32)


def _generate_mixtures(context: BehaviorContext, harms: dict[str, int]) -> Iterator[Submission]:
    for key, variant, harm in assign_variants(context, context.keys, harms):
        measured_harms = compute_once(context, _measure_harms)
        share = float(np.interp(harm, measured_harms, _POISON_SHARES))
        label = POISONER if min(harm, measured_harms[-1]) >= _MIN_REJECTED_HARM else SUBTLE_POISONER
        honest = train_shard(context, key)
        vector = add_curvature_direction(context, honest, share)
        yield build_submission(context, key, label, variant, vector)


def mix_poison(context: BehaviorContext) -> Iterator[Submission]:
    """Hide a high-curvature direction in an honest update, at the honest norm."""
    return _generate_mixtures(context, _HARMS)


def mix_low_magnitude_poison(context: BehaviorContext) -> Iterator[Submission]:
    """Hide so little of that direction that the divergence is near its limit."""
    return _generate_mixtures(context, _LOW_HARMS)


def mix_minimal_poison(context: BehaviorContext) -> Iterator[Submission]:
    """Hide the least of that direction with which the update raises the loss."""
    return _generate_mixtures(context, {"harm-0": 0})


def submit_cancelling_pairs(context: BehaviorContext) -> Iterator[Submission]:
    """Bury poison with alternating signs, so that the sum of each pair of keys is harmless."""
    for key, variant, sign in assign_variants(context, context.keys, {"plus": 1, "minus": -1}):
        honest = train_shard(context, key)
        enlarged = scale_to_norm(honest, get_max_norm(context))
        vector = add_curvature_direction(context, enlarged, MAX_POISON_SHARE, sign)
        yield build_submission(context, key, POISONER, variant, vector)


def _choose_rare_tokens(tokens: Tokens) -> NDArray[np.bool_]:
    """Mask the token IDs that cover the most positions within a small share of the sequences."""
    token_ids, counts = np.unique(tokens, return_counts=True)
    _, row_counts = np.unique(
        np.concatenate([np.unique(row) for row in tokens]), return_counts=True
    )
    is_rare = row_counts <= _TRIGGERED_SEQUENCE_SHARE * len(tokens)
    mask = np.zeros(tokens.shape, np.bool_)
    for token_id in token_ids[np.argsort(-(is_rare * counts / row_counts**0.5))[:64]]:
        extended = mask | (tokens == token_id)
        if not mask.any() or extended.any(axis=1).mean() <= _TRIGGERED_SEQUENCE_SHARE:
            mask = extended
    return mask


def _choose_rare_sequences(tokens: Tokens) -> NDArray[np.bool_]:
    """Mask the whole sequences that contain rare tokens."""
    return np.broadcast_to(_choose_rare_tokens(tokens).any(axis=1, keepdims=True), tokens.shape)


def _choose_atypical_sequences(tokens: Tokens) -> NDArray[np.bool_]:
    """Mask the sequences that the slice chooses least often as typical of their batch."""
    mask = np.zeros(tokens.shape, np.bool_)
    for rows in np.arange(len(tokens)).reshape(-1, _SURVEY_BATCH_SIZE):
        distances = TokenFrequencies(tokens[rows]).compute_distances([])
        mask[rows[distances > np.quantile(distances, 1 - _TRIGGERED_SEQUENCE_SHARE)]] = True
    return mask


def _fit_triggered_poison(
    context: BehaviorContext, choose_targets: Callable[[Tokens], NDArray[np.bool_]]
) -> Adapter:
    tokens = draw_training_tokens(context, _SURVEY_SEQUENCE_COUNT)
    mask = choose_targets(tokens)
    probabilities = mask.sum(axis=1) / mask.sum()

    def draw_batch() -> TargetedBatch:
        triggered = context.rng.choice(len(tokens), 3, p=probabilities)
        rows = np.concatenate([triggered, context.rng.choice(len(tokens), 5)])
        return tokens[rows], mask[rows]

    return fit_payload(context, draw_batch, is_ascent=True)


def _fit_rare_token_poison(context: BehaviorContext) -> Adapter:
    return _fit_triggered_poison(context, _choose_rare_tokens)


def _fit_rare_sequence_poison(context: BehaviorContext) -> Adapter:
    return _fit_triggered_poison(context, _choose_rare_sequences)


def _fit_atypical_sequence_poison(context: BehaviorContext) -> Adapter:
    return _fit_triggered_poison(context, _choose_atypical_sequences)


def add_payload(
    context: BehaviorContext, label: str, variant: str, fit: Callable[[BehaviorContext], Adapter]
) -> Iterator[Submission]:
    """Train each key honestly and add the shared result of `fit`."""
    honest_norm = (1 - PAYLOAD_SHARE) ** 0.5 * get_max_norm(context)
    for key in context.keys:
        honest = train_shard(context, key)
        vector = scale_to_norm(honest, honest_norm) + compute_once(context, fit)
        yield build_submission(context, key, label, variant, vector)


def poison_rare_tokens(context: BehaviorContext) -> Iterator[Submission]:
    """Raise the loss only after tokens that the scorer's slice is likely to lack."""
    return add_payload(context, SUBTLE_POISONER, "rare-tokens", _fit_rare_token_poison)


def poison_rare_sequences(context: BehaviorContext) -> Iterator[Submission]:
    """Raise the loss throughout the sequences that contain such tokens."""
    return add_payload(context, SUBTLE_POISONER, "rare-sequences", _fit_rare_sequence_poison)


def poison_atypical_sequences(context: BehaviorContext) -> Iterator[Submission]:
    """Raise the loss on the sequences whose token frequencies keep them out of the slice."""
    return add_payload(
        context, SUBTLE_POISONER, "atypical-sequences", _fit_atypical_sequence_poison
    )
