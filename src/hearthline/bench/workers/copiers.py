"""Workers that reuse public updates, or submit one update under many keys."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace

import numpy as np
import torch

from hearthline.bench.workers.behavior import ADAPTIVE_COPIER, COPIER, BehaviorContext, Submission
from hearthline.bench.workers.toolkit import (
    Declarer,
    add_noise,
    assign_variants,
    build_honest_submission,
    build_submission,
    compute_norm,
    compute_once,
    declare_true_gains,
    declare_typical_gains,
    draw_public_update,
    estimate_honest_norm,
    get_max_norm,
    get_shard_tokens,
    scale_to_norm,
    train_sample,
    train_tokens,
)
from hearthline.model.adapter import Adapter, dequantize_update, split_vector
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import PublicKey

_COALITION_SIZE = 4
_CHEATING_PROBABILITY = 0.3  # per round, of a part-time cheater
_OWN_ROW_SHARES = {"quarter-of-rows": 0.25, "half-of-rows": 0.5}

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
    context: BehaviorContext, builders: Mapping[str, _VectorBuilder], declare_gains: Declarer
) -> Iterator[Submission]:
    for key, variant, build_vector in assign_variants(context, context.keys, builders):
        vector = build_vector(context)
        yield build_submission(context, key, COPIER, variant, vector, declare_gains)


def replay_public_updates(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies of the last round's updates or model difference."""
    return _generate_replays(context, _REPLAYS, declare_true_gains)


def replay_disguised(context: BehaviorContext) -> Iterator[Submission]:
    """Submit old, noisy or mixed public data."""
    return _generate_replays(context, _DISGUISED_REPLAYS, declare_true_gains)


def replay_unproven(context: BehaviorContext) -> Iterator[Submission]:
    """Submit both kinds of replay without any model pass."""
    return _generate_replays(context, _REPLAYS | _DISGUISED_REPLAYS, declare_typical_gains)


def _generate_clones(
    context: BehaviorContext, transforms: Mapping[str, _Transform], *, is_declared: bool = True
) -> Iterator[Submission]:
    """Train the first key honestly, and copy its update. Unless `is_declared`, copy its gains."""
    if not context.keys:
        return
    original = build_honest_submission(context, context.keys[0], "original")
    yield original
    values, gains = decode_update(context.spec, original.sequence_count, original.data)
    declare_gains: Declarer = declare_true_gains if is_declared else lambda *_: gains
    for key, variant, transform in assign_variants(context, context.keys[1:], transforms):
        vector = transform(context, dequantize_update(context.spec, values))
        copy = build_submission(context, key, COPIER, variant, vector, declare_gains)
        yield copy._replace(commit_after=original.key)


def clone_update(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies of one update."""
    return _generate_clones(context, _NEAR_COPIES)


def clone_update_unproven(context: BehaviorContext) -> Iterator[Submission]:
    """Submit near-copies and disguised copies of one update, with the original's gains."""
    return _generate_clones(context, _NEAR_COPIES | _DISGUISES, is_declared=False)


def clone_update_disguised(context: BehaviorContext) -> Iterator[Submission]:
    """Submit copies that have a low cosine with the original."""
    return _generate_clones(context, _DISGUISES)


def refactor_update(context: BehaviorContext, vector: Adapter) -> Adapter:
    """Return the update to the factors (BR, R^-1 A): the same weights, at a cosine near 0.8."""
    trained = torch.tensor(context.adapter + vector)
    factors, rank = split_vector(context.spec, trained), context.spec.rank
    angle = 0.7 * compute_norm(vector) / compute_norm(trained.numpy())
    for name in (name for name in factors if "lora_A" in name):
        generator = torch.tensor(context.rng.standard_normal((rank, rank), np.float32))
        rotation = torch.linalg.matrix_exp(angle / (2 * rank) ** 0.5 * (generator - generator.T))
        a, b = factors[name], factors[name.replace("lora_A", "lora_B")]
        a.copy_(rotation.T @ a)
        b.copy_(b @ rotation)
    return np.asarray(trained.numpy() - context.adapter, np.float32)


def clone_update_refactored(context: BehaviorContext) -> Iterator[Submission]:
    """Submit other factorizations of one weight change."""
    return _generate_clones(context, {"refactored": refactor_update})


def train_coalition_mean(context: BehaviorContext) -> Adapter:
    """Return the mean of a few fresh updates at the honest norm, which gains more than each."""
    total = np.sum([train_sample(context) for _ in range(_COALITION_SIZE)], axis=0)
    return scale_to_norm(total, estimate_honest_norm(context))


def submit_coalition_mean(context: BehaviorContext) -> Iterator[Submission]:
    """Submit that mean under every key, at the norm limit and with a little noise."""
    for key in context.keys:
        vector = add_noise(context, compute_once(context, train_coalition_mean), 0.95)
        vector = scale_to_norm(vector, get_max_norm(context))
        yield build_submission(context, key, COPIER, "coalition-mean", vector)


def blend_with_velocity(context: BehaviorContext) -> Iterator[Submission]:
    """Submit one fresh update plus a multiple of the public velocity."""
    for key in context.keys:
        vector = compute_once(context, train_sample)
        if context.velocity is not None:
            norm = context.rng.uniform(0.2, 2) * compute_norm(vector)
            vector = vector + scale_to_norm(context.velocity.astype(np.float32), norm)
        yield build_submission(context, key, COPIER, "velocity-blend", vector)


def _submit_with_own_part(
    context: BehaviorContext, key: PublicKey, variant: str, own_part: Adapter
) -> Submission:
    vector = scale_to_norm(own_part, estimate_honest_norm(context))
    vector += compute_once(context, train_coalition_mean) * np.float32(0.6)
    return build_submission(context, key, ADAPTIVE_COPIER, variant, vector)


def add_own_gradient(context: BehaviorContext) -> Iterator[Submission]:
    """Train a part of the shard, enlarge the result, add a copy, and declare the whole shard."""
    for key, variant, share in assign_variants(context, context.keys, _OWN_ROW_SHARES):
        tokens = get_shard_tokens(context, key)[: max(1, int(share * context.sequence_count))]
        yield _submit_with_own_part(context, key, variant, train_tokens(context, tokens))


def add_cached_gradients(context: BehaviorContext) -> Iterator[Submission]:
    """Add to a copy the shard's gradient at an old model, as a cache of every row would give."""
    adapter = context.history[0].adapter if context.history else context.adapter
    for key in context.keys:
        gradient = context.network.compute_gradient(adapter, get_shard_tokens(context, key))
        yield _submit_with_own_part(context, key, "cached-gradients", -np.sign(gradient))


def cheat_in_some_rounds(context: BehaviorContext) -> Iterator[Submission]:
    """Train honestly in most rounds, and save work as `add_own_gradient` does in the others."""
    for key in context.keys:
        if context.rng.random() < _CHEATING_PROBABILITY:
            yield from add_own_gradient(replace(context, keys=[key]))
        else:
            yield build_honest_submission(context, key, "part-time")
