"""How many accounts may await an audit, and what a round does if more wait."""

from collections.abc import Sequence

from hearthline.protocol.committees.audits import compute_audits_per_round
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import RoundOpening, UpdateResult

MAX_AUDIT_BACKLOG_ROUNDS = 10  # with more pending audits, a key's awards share one
MAX_BACKLOG_ACCOUNT_COUNT = 50_000  # pending accounts beyond the capacity; bounds a checkpoint


def count_first_audits(opening: RoundOpening) -> int:
    """Return how many audits of accounts without held pay a round's budget covers."""
    parameters, validator_count = opening.parameters, len(opening.validators)
    return compute_audits_per_round(parameters, validator_count, parameters.first_audit_size)


def select_separate_keys(
    opening: RoundOpening, updates: Sequence[UpdateResult], account_count: int, claim_count: int
) -> set[PublicKey]:
    """Return the keys of `updates` that get separate accounts or claims beside the existing ones.

    Claims are free, so they take no room from pending pay.
    """
    room = MAX_AUDIT_BACKLOG_ROUNDS * count_first_audits(opening) - account_count
    paid = [update for update in updates if update.reward]
    if len(paid) > room:
        return set()
    deferred = [update for update in updates if update.deferred_reward]
    has_room = claim_count + len(paid) + len(deferred) <= room
    return {update.commit.key for update in (paid + deferred if has_room else paid)}


def describe_backlog(opening: RoundOpening, departed_count: int) -> str | None:
    """Return the remedy if the `departed_count` accounts of absent keys are a long backlog."""
    round_count = departed_count // count_first_audits(opening)
    if round_count <= MAX_AUDIT_BACKLOG_ROUNDS:
        return None
    return (
        f"keys that have left await {departed_count} audits, which take at least {round_count} "
        "rounds. Add validators, or raise replays_per_validator"
    )
