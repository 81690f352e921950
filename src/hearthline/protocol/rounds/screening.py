"""Which of a round's updates get row checks and a divergence, which cost model passes."""

from collections.abc import Container, Sequence

from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.sampling import compute_shuffle
from hearthline.protocol.scoring.decisions import Standing

ALWAYS_SCREENED = (Standing.UNVETTED, Standing.REFERENCE)


def select_screened_indexes(
    seed: Seed,
    keys: Sequence[PublicKey],
    standings: Sequence[Standing],
    flagged_keys: Container[PublicKey],
    vetted_quota: int,
) -> set[int]:
    """Return the indexes of all unvetted and reference keys, and of `vetted_quota` others.

    Screening makes an account in the audit queue cost real training, which a vetted key has done.
    The draw is independent of the sample, so a member learns nothing about that.
    """
    indexes = {index for index, standing in enumerate(standings) if standing in ALWAYS_SCREENED}
    order = (item for item in compute_shuffle(seed, len(keys), "screening") if item not in indexes)
    ranking = sorted(order, key=lambda index: keys[index] not in flagged_keys)
    return indexes.union(ranking[:vetted_quota])
