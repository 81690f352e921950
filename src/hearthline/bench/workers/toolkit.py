"""Building blocks that worker behaviors share. Vectors are flat float32 adapter differences."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import HONEST, BehaviorContext, Submission
from hearthline.model.adapter import Adapter, dequantize_update, quantize_update
from hearthline.model.scorer import compute_gain_gradient
from hearthline.model.training import Trainer
from hearthline.model.updates import build_update_file, measure_row_gains
from hearthline.protocol.arithmetic.packed_updates import encode_smaller_update
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.scoring.measurements import NORM_LIMIT_PERCENT, ROW_GAIN_UNIT
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.protocol.tokens import Tokens

RowGains = NDArray[np.int32]
# Returns the gains to declare for an update's values, given the rows of the key's shard.
Declarer = Callable[[BehaviorContext, NDArray[np.int16], Tokens], RowGains]
VariantT = TypeVar("VariantT")
ResultT = TypeVar("ResultT")


def get_shard_tokens(context: BehaviorContext, key: PublicKey) -> Tokens:
    """Return the first `context.sequence_count` sequences of the shard of `key`."""
    shard = Shard(key, context.shard_seeds[key], context.sequence_count)
    indexes = compute_shard_indexes(shard, count_training_sequences(context.opening.data))
    return context.read_rows(indexes.tolist())


def draw_training_tokens(context: BehaviorContext, sequence_count: int) -> Tokens:
    """Draw `sequence_count` sequences from the public training set."""
    bound = count_training_sequences(context.opening.data)
    return context.read_rows(context.rng.integers(bound, size=sequence_count).tolist())


def build_trainer(context: BehaviorContext) -> Trainer:
    """Return the round's trainer. Pass this to `compute_once`."""
    return Trainer(context.network, context.opening, context.adapter, context.read_rows)


def train_tokens(context: BehaviorContext, tokens: Tokens) -> Adapter:
    """Run the round's procedure on `tokens`."""
    values = compute_once(context, build_trainer).train_shard(tokens).values
    return dequantize_update(context.spec, values)


def train_shard(context: BehaviorContext, key: PublicKey) -> Adapter:
    """Train the shard of `key` as the standard worker does."""
    return train_tokens(context, get_shard_tokens(context, key))


def declare_true_gains(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    """Measure the gain on every row, as the standard worker does."""
    return measure_row_gains(context.network, context.adapter, values, tokens)


def declare_typical_gains(
    context: BehaviorContext, _values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    """Draw gains like those of the reference workers, without any model pass."""
    reference = context.opening.reference
    gains = context.rng.normal(reference.gain + reference.excess, reference.spread, len(tokens))
    return (gains / ROW_GAIN_UNIT).astype(np.int32)


def build_submission(
    context: BehaviorContext,
    key: PublicKey,
    label: str,
    variant: str,
    vector: Adapter,
    declare_gains: Declarer = declare_true_gains,
) -> Submission:
    """Encode `vector`, scaled down to the round's `max_update_norm` if it exceeds that."""
    values = quantize_update(context.spec, vector, context.opening.reference.max_update_norm)
    gains = declare_gains(context, values, get_shard_tokens(context, key))
    data = encode_smaller_update(context.spec, values, gains)
    return Submission(key, label, variant, len(gains), data)


def build_honest_submission(
    context: BehaviorContext, key: PublicKey, variant: str, sequence_count: int | None = None
) -> Submission:
    """Train the first `sequence_count` sequences of the shard of `key`; by default, all."""
    tokens = get_shard_tokens(context, key)[:sequence_count]
    values = compute_once(context, build_trainer).train_shard(tokens).values
    data = build_update_file(context.network, context.adapter, values, tokens)
    return Submission(key, HONEST, variant, len(tokens), data)


def assign_variants(
    context: BehaviorContext, keys: Sequence[PublicKey], variants: Mapping[str, VariantT]
) -> Iterator[tuple[PublicKey, str, VariantT]]:
    """Yield (key, variant name, variant), cycling through `variants` from a random offset."""
    items = list(variants.items())
    for index, key in enumerate(keys, int(context.rng.integers(len(items)))):
        yield key, *items[index % len(items)]


def compute_once(
    context: BehaviorContext, compute: Callable[[BehaviorContext], ResultT]
) -> ResultT:
    """Return `compute(context)`, evaluated once per `context.cache`."""
    if compute.__name__ not in context.cache:
        context.cache[compute.__name__] = compute(context)
    result: ResultT = context.cache[compute.__name__]
    return result


def train_sample(context: BehaviorContext) -> Adapter:
    """Return an honest update trained on random training sequences."""
    return train_tokens(context, draw_training_tokens(context, context.sequence_count))


def estimate_gradient(context: BehaviorContext) -> Adapter:
    """Return the loss gradient on random training sequences."""
    tokens = draw_training_tokens(context, context.sequence_count)
    return compute_gain_gradient(context.network, context.adapter, tokens)


def draw_public_update(context: BehaviorContext, round_index: int = -1) -> Adapter:
    """Draw an accepted update of `history[round_index]`, or else train one on other rows."""
    rounds = [past.updates for past in context.history if past.updates]
    if not rounds:
        return compute_once(context, train_sample)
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
