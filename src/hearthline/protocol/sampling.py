"""Seeded sampling of shards, leaves and committees."""

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import PublicKey, Seed, expand_seed


def draw_integers(seed: Seed, count: int, bound: int, *labels: object) -> NDArray[np.int64]:
    """Draw `count` integers in [0, `bound`) with replacement."""
    words = np.frombuffer(expand_seed(seed, 8 * count, *labels), dtype="<u8")
    return np.asarray(words % np.uint64(bound), np.int64)


def compute_shuffle(seed: Seed, count: int, *labels: object) -> list[int]:
    """Return a permutation of range(`count`)."""
    order: list[int] = draw_integers(seed, count, 2**63, *labels).argsort(kind="stable").tolist()
    return order


def compute_shard(
    shard_seed: Seed,
    worker: PublicKey,
    shard_nonce: int,
    sequence_count: int,
    training_sequence_count: int,
) -> NDArray[np.int64]:
    """Return the indexes of the first `sequence_count` training sequences of `worker`."""
    return draw_integers(
        shard_seed, sequence_count, training_sequence_count, "shard", worker, shard_nonce
    )


def compute_leaf_count(validator_count: int, committee_size: int, seats_per_validator: int) -> int:
    """Return the number of leaves, which does not depend on the number of workers."""
    if validator_count <= committee_size:
        return 1
    return validator_count * seats_per_validator // committee_size


def deal_committees(
    seed: Seed, validator_count: int, committee_count: int, committee_size: int, *labels: object
) -> list[list[int]]:
    """Deal committees of distinct validators from consecutive shuffles.

    Seat counts of any two validators differ by at most one.
    """
    size = min(committee_size, validator_count)
    committees: list[list[int]] = []
    remaining: list[int] = []
    for committee_index in range(committee_count):
        members, remaining = remaining[:size], remaining[size:]
        if len(members) < size:
            shuffle = compute_shuffle(seed, validator_count, "seats", committee_index, *labels)
            added = [index for index in shuffle if index not in members][: size - len(members)]
            remaining = [index for index in shuffle if index not in added]
            members += added
        committees.append(members)
    return committees


def deal_leaves(seed: Seed, commitment_count: int, leaf_count: int) -> list[list[int]]:
    """Deal commitment indexes into `leaf_count` leaves whose sizes differ by at most one."""
    shuffle = compute_shuffle(seed, commitment_count, "leaves")
    return [sorted(shuffle[index::leaf_count]) for index in range(leaf_count)]
