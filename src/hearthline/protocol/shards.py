"""Shards: the private training sequences that a reservation assigns to a key."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.sampling import draw_integers


class Shard(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The first `sequence_count` sequences that `seed` selects for `worker`."""

    worker: PublicKey
    seed: Seed
    sequence_count: int


def derive_shard_seed(round_seed: Seed, worker: PublicKey) -> Seed:
    """Return the seed of `worker`'s shard. `round_seed` is secret until the round is final."""
    return hash_tagged("shard-seed", round_seed, worker)


def compute_shard_indexes(shard: Shard, training_sequence_count: int) -> NDArray[np.int64]:
    """Return the indexes of the training sequences of `shard`, in training order."""
    return draw_integers(shard.seed, shard.sequence_count, training_sequence_count, "shard")
