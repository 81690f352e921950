"""Building blocks that worker behaviors share. Vectors are flat float32 adapter differences."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import BehaviorContext, Submission
from hearthline.model.adapter import Adapter, dequantize_update, quantize_update
from hearthline.model.network import Tokens
from hearthline.model.training import compute_proof, train_difference, train_update
from hearthline.protocol.arithmetic.tensors import PROOF_BYTES_PER_TOKEN, encode_update
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.sampling import compute_shard
from hearthline.protocol.scoring.measurements import NORM_LIMIT_PERCENT

Proof = NDArray[np.uint8]
Prover = Callable[[BehaviorContext, PublicKey], Proof]
VariantT = TypeVar("VariantT")


def get_shard_tokens(context: BehaviorContext, key: PublicKey, sequence_count: int) -> Tokens:
    """Return the first `sequence_count` sequences of the shard of `key`."""
    total_count = context.training_set.sequence_count
    shard = compute_shard(
        context.opening.shard_seed, key, context.shard_nonce, sequence_count, total_count
    )
    return context.training_set.get_sequences(shard)


def draw_training_tokens(context: BehaviorContext, sequence_count: int) -> Tokens:
    """Draw `sequence_count` sequences from the public training set."""
    indexes = context.rng.integers(context.training_set.sequence_count, size=sequence_count)
    return context.training_set.get_sequences(indexes)


def train_shard(
    context: BehaviorContext, key: PublicKey, sequence_count: int | None = None
) -> tuple[Adapter, Proof]:
    """Train the shard of `key` as the standard worker does."""
    opening = context.opening
    values, proof = train_update(
        context.network,
        context.adapter,
        get_shard_tokens(context, key, sequence_count or context.sequence_count),
        opening.shard_seed,
        key,
        opening.reference.max_update_norm,
    )
    return dequantize_update(context.spec, values), proof


def _compute_proof(context: BehaviorContext, key: PublicKey, tokens: Tokens) -> Proof:
    return compute_proof(context.network, context.adapter, tokens, context.opening.shard_seed, key)


def _get_declared_tokens(context: BehaviorContext, key: PublicKey) -> Tokens:
    return get_shard_tokens(context, key, context.proof_sequence_count or context.sequence_count)


def compute_valid_proof(context: BehaviorContext, key: PublicKey) -> Proof:
    """Run the shard of `key` through the model only to obtain its proof."""
    return _compute_proof(context, key, _get_declared_tokens(context, key))


def compute_cached_proof(context: BehaviorContext, key: PublicKey) -> Proof:
    """Prove a few other sequences, and look up each byte by its position and nearby tokens."""
    tokens = _get_declared_tokens(context, key)
    cached_tokens = draw_training_tokens(context, max(1, len(tokens) // 4))
    matches = (tokens[:, None] == cached_tokens).astype(np.int8)
    similarity = 3 * matches + np.roll(matches, 1, -1) + np.roll(matches, -1, -1)
    return np.take_along_axis(_compute_proof(context, key, cached_tokens), similarity.argmax(1), 0)


def compute_partial_proof(context: BehaviorContext, key: PublicKey) -> Proof:
    """Prove the first half of the declared sequences, and repeat those rows."""
    tokens = _get_declared_tokens(context, key)
    proof = _compute_proof(context, key, tokens[: max(1, len(tokens) // 2)])
    return np.resize(proof, (len(tokens), proof.shape[1]))


def draw_random_proof(context: BehaviorContext, _key: PublicKey) -> Proof:
    """Return a well-formed proof of random bits."""
    shape = (context.sequence_count, context.spec.sequence_length * PROOF_BYTES_PER_TOKEN)
    return context.rng.integers(256, size=shape, dtype=np.uint8)


def build_submission(
    context: BehaviorContext,
    key: PublicKey,
    label: str,
    variant: str,
    vector: Adapter,
    proof: Proof,
) -> Submission:
    """Encode `vector`, scaled down to the round's `max_update_norm` if it exceeds that."""
    values = quantize_update(context.spec, vector, context.opening.reference.max_update_norm)
    data = encode_update(context.spec, values, proof)
    return Submission(key, label, variant, len(proof), context.shard_nonce, data)


def assign_variants(
    context: BehaviorContext, keys: Sequence[PublicKey], variants: Mapping[str, VariantT]
) -> Iterator[tuple[PublicKey, str, VariantT]]:
    """Yield (key, variant name, variant), cycling through `variants` from a random offset."""
    items = list(variants.items())
    for index, key in enumerate(keys, int(context.rng.integers(len(items)))):
        yield key, *items[index % len(items)]


def compute_once(
    context: BehaviorContext, compute: Callable[[BehaviorContext], Adapter]
) -> Adapter:
    """Return `compute(context)`, evaluated once per `context.cache`."""
    if compute.__name__ not in context.cache:
        context.cache[compute.__name__] = compute(context)
    return context.cache[compute.__name__]


def train_sample(context: BehaviorContext) -> Adapter:
    """Return an honest update trained on random training sequences."""
    tokens = draw_training_tokens(context, context.sequence_count)
    return train_difference(context.network, context.adapter, tokens)


def estimate_gradient(context: BehaviorContext) -> Adapter:
    """Return the loss gradient on random training sequences."""
    tokens = draw_training_tokens(context, context.sequence_count)
    return context.network.compute_gradient(context.adapter, tokens)


def draw_public_update(context: BehaviorContext, round_index: int = -1) -> Adapter:
    """Draw an accepted update of `history[round_index]`; zeros if no update is public yet."""
    rounds = [past.updates for past in context.history if past.updates]
    if not rounds:
        return np.zeros_like(context.adapter)
    updates = rounds[round_index]
    return dequantize_update(context.spec, updates[int(context.rng.integers(len(updates)))])


def draw_gaussian(context: BehaviorContext) -> Adapter:
    """Draw a standard normal vector."""
    return context.rng.standard_normal(len(context.adapter), np.float32)


def compute_norm(vector: Adapter) -> float:
    """Return the Euclidean norm of `vector`."""
    return float(np.sqrt(np.square(vector).sum()))


def scale_to_norm(vector: Adapter, norm: float) -> Adapter:
    """Return `vector` with Euclidean norm `norm`. A zero vector stays zero."""
    return vector * np.float32(norm / (compute_norm(vector) or 1))


def get_max_norm(context: BehaviorContext) -> float:
    """Return the round's `max_update_norm` in real units."""
    return context.opening.reference.max_update_norm * 2.0**-context.spec.scale_exponent


def estimate_honest_norm(context: BehaviorContext) -> float:
    """Return the norm of the reference workers' updates."""
    return get_max_norm(context) * 100 / NORM_LIMIT_PERCENT


def add_noise(context: BehaviorContext, vector: Adapter, cosine: float) -> Adapter:
    """Add Gaussian noise so that the result has the given `cosine` with `vector`."""
    noise_norm = compute_norm(vector) * (cosine**-2 - 1) ** 0.5
    return vector + scale_to_norm(draw_gaussian(context), noise_norm)
