"""The order in which an audit draws its validators. Its start fixes it, and `verify` repeats it."""

import functools
from collections.abc import Iterable, Mapping, Sequence

import numpy as np

from hearthline.protocol.committees.draws import iterate_rotation
from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.sampling import compute_shuffle


@functools.lru_cache(maxsize=8)
def _shuffle_auditors(seed: Seed, validator_count: int) -> list[int]:
    return compute_shuffle(seed, validator_count, "auditors")


def list_auditor_order(seed: Seed, validators: Sequence[PublicKey], offset: int) -> list[PublicKey]:
    """Return the order of an audit that starts in the round with `seed` and `validators`."""
    indexes = iterate_rotation(_shuffle_auditors(seed, len(validators)), offset)
    return [validators[index] for index in indexes]


def derive_state_seed(seed: Seed) -> Seed:
    """Return the `state_seed` of the audits of earlier rounds that start in the round with `seed`.

    Only a replay gives the state's sketch under it, whatever the earlier records contain.
    """
    return hash_tagged("audit-state", seed)


def convert_auditor_order(
    order: Iterable[PublicKey], indexes: Mapping[PublicKey, int]
) -> list[int]:
    """Return `order` as the validator `indexes` of a later round, with its newcomers last."""
    return [indexes[key] for key in dict.fromkeys((*order, *indexes)) if key in indexes]


def find_least_drawn_offset(draw_counts: Sequence[int], auditor_count: int) -> int:
    """Return the start of the `auditor_count` cyclically consecutive counts with the least sum."""
    totals = np.cumsum([0, *draw_counts, *draw_counts[: auditor_count - 1]])
    return int(np.argmin(totals[auditor_count:] - totals[:-auditor_count]))
