"""Seeded sampling of leaves and committees."""

from hearthline.protocol.crypto import Seed
from hearthline.protocol.sampling import compute_shuffle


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
