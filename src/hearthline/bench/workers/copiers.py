"""Workers that reuse public updates, or submit one update under many keys."""

from collections.abc import Callable, Iterator, Mapping

import numpy as np

from hearthline.bench.workers.behavior import COPIER, HONEST, BehaviorContext, Submission
from hearthline.bench.workers.toolkit import (
    Prover,
    add_noise,
    assign_variants,
    build_submission,
    compute_cached_proof,
    compute_norm,
    compute_partial_proof,
    compute_valid_proof,
    draw_public_update,
    draw_random_proof,
    estimate_honest_norm,
    scale_to_norm,
    train_shard,
)
from hearthline.model.adapter import Adapter, dequantize_update

_VectorBuilder = Callable[[BehaviorContext], Adapter]
_Transform = Callable[[BehaviorContext, Adapter], Adapter]


def _average_public_updates(context: BehaviorContext) -> Adapter:
    updates = [update for past in context.history for update in past.updates]
    total = np.zeros_like(context.adapter)
    for update in updates:
        total += dequantize_update(context.spec, update)
    return scale_to_norm(total, estimate_honest_norm(context))


def _mix_public_updates(context: BehaviorContext) -> Adapter:
    total = np.zeros_like(context.adapter)
    for coefficient in context.rng.standard_normal(4, np.float32):
        total += coefficient * draw_public_update(context)
    return scale_to_norm(total, estimate_honest_norm(context))


def _get_model_difference(context: BehaviorContext, round_index: int = -1) -> Adapter:
    start = context.history[round_index].adapter if context.history else context.adapter
    return context.adapter - start


_REPLAYS: dict[str, _VectorBuilder] = {
    "last-round": draw_public_update,
    "perturbed-replay": lambda context: add_noise(context, draw_public_update(context), 0.97),
    "model-difference": _get_model_difference,
}

_DISGUISED_REPLAYS: dict[str, _VectorBuilder] = {
    "oldest-round": lambda context: draw_public_update(context, 0),
    "noisy-replay": lambda context: add_noise(context, draw_public_update(context), 0.7),
    "average": _average_public_updates,
    "mixture": _mix_public_updates,
    "noisy-momentum": lambda context: add_noise(context, _get_model_difference(context, 0), 0.7),
    # This lowers the loss whenever the last round's step overshot.
    "noisy-reversal": lambda context: add_noise(context, -_get_model_difference(context), 0.7),
}

_NEAR_COPIES: dict[str, _Transform] = {
    "identical": lambda _context, vector: vector,
    "rescaled": lambda context, vector: vector * np.float32(context.rng.uniform(0.3, 1.6)),
    "cosine-0.97": lambda context, vector: add_noise(context, vector, 0.97),
}

_DISGUISES: dict[str, _Transform] = {
    "cosine-0.85": lambda context, vector: add_noise(context, vector, 0.85),
    "cosine-0.5": lambda context, vector: add_noise(context, vector, 0.5),
    "cosine-0.2": lambda context, vector: add_noise(context, vector, 0.2),
    "random-quarter": lambda context, vector: 4 * vector * (context.rng.random(len(vector)) < 0.25),
    "public-mixture": lambda context, vector: (
        vector + scale_to_norm(_mix_public_updates(context), compute_norm(vector))
    ),
}


def _generate_replays(
    context: BehaviorContext, builders: Mapping[str, _VectorBuilder], prover: Prover
) -> Iterator[Submission]:
    for key, variant, build_vector in assign_variants(context, context.keys, builders):
        vector = build_vector(context)
        yield build_submission(context, key, COPIER, variant, vector, prover(context, key))


def replay_public_updates(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies of the last round's updates or model difference, with valid proofs."""
    return _generate_replays(context, _REPLAYS, compute_valid_proof)


def replay_disguised(context: BehaviorContext) -> Iterator[Submission]:
    """Submit public data that is too old or too mixed to be a duplicate, with valid proofs."""
    return _generate_replays(context, _DISGUISED_REPLAYS, compute_valid_proof)


def replay_unproven(context: BehaviorContext) -> Iterator[Submission]:
    """Submit both kinds of replay without any model pass."""
    return _generate_replays(context, _REPLAYS | _DISGUISED_REPLAYS, draw_random_proof)


def _generate_clones(
    context: BehaviorContext, transforms: Mapping[str, _Transform], prover: Prover | None
) -> Iterator[Submission]:
    """Train the first key honestly, and copy its update. Without `prover`, copy its proof too."""
    if not context.keys:
        return
    original_key = context.keys[0]
    original, original_proof = train_shard(context, original_key)
    yield build_submission(context, original_key, HONEST, "original", original, original_proof)
    for key, variant, transform in assign_variants(context, context.keys[1:], transforms):
        proof = prover(context, key) if prover else original_proof
        copy = build_submission(context, key, COPIER, variant, transform(context, original), proof)
        yield copy._replace(commit_after=original_key)


def clone_update(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies of one update, each with a valid shard proof."""
    return _generate_clones(context, _NEAR_COPIES, compute_valid_proof)


def clone_update_unproven(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies and disguised copies of one update, with the original's proof."""
    return _generate_clones(context, _NEAR_COPIES | _DISGUISES, None)


def clone_update_disguised(context: BehaviorContext) -> Iterator[Submission]:
    """Submit copies beyond the duplicate threshold, each with a valid shard proof."""
    return _generate_clones(context, _DISGUISES, compute_valid_proof)


def clone_with_cached_proofs(context: BehaviorContext) -> Iterator[Submission]:
    """Submit copies beyond the duplicate threshold, with proofs forged from a cache."""
    return _generate_clones(context, _DISGUISES, compute_cached_proof)


def clone_with_partial_proofs(context: BehaviorContext) -> Iterator[Submission]:
    """Submit copies beyond the duplicate threshold, with proofs that are half valid."""
    return _generate_clones(context, _DISGUISES, compute_partial_proof)
