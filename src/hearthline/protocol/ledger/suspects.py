"""The audit share and the expiry of suspect claims, whose updates have all failed a test.

An unproven key can make such a claim for free, and only an audit tells it from an honest one. These
claims are therefore audited like pending pay while their audits pass, and get a small share of the
audits while those fail. See journal/deferred-pay.md.
"""

from collections.abc import Callable, Sequence

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.backlog import count_first_audits
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundOpening

FAILED_AUDIT_COST = 64  # credit for a suspect claim's failed audit; any other audit earns 1
FLOOD_THRESHOLD = 8  # the `false_claim_count` from which claims can expire for `total_budget`
_MAX_FALSE_CLAIM_COUNT = 2 * FLOOD_THRESHOLD


def compute_max_credit(opening: RoundOpening) -> int:
    """Return the credit that covers the failure of a quarter of a round's audits."""
    return FAILED_AUDIT_COST * max(1, count_first_audits(opening) // 4)


def compute_suspect_quota(opening: RoundOpening, credit: int, false_claim_count: int) -> int:
    """Return how many suspect claims are queued like pending pay.

    If training waits for their room in `total_budget`, that is enough to show a flood.
    """
    min_quota = 0 if _has_budget_room(opening) else FLOOD_THRESHOLD - false_claim_count
    return max(min_quota, credit // FAILED_AUDIT_COST)


def count_false_claims(
    previous_count: int,
    opening: RoundOpening,
    transfers: Sequence[Transfer],
    is_proven: Callable[[PublicKey], bool],
) -> int:
    """Return the failures of keys that had only claims, less releases to unproven keys.

    Only those count since `total_budget` lacks room: earlier cheaters show no present flood.
    """
    if _has_budget_room(opening):
        return 0
    failures = [item for item in transfers if item.reason is TransferReason.AUDIT_FAILED]
    failed_keys = {item.key for item in failures if item.audited_round < opening.round_number}
    failed_keys.difference_update(item.key for item in failures if item.forfeited)
    released_keys = {item.key for item in transfers if item.released and not is_proven(item.key)}
    count = previous_count + len(failed_keys) - len(released_keys)
    return min(max(0, count), _MAX_FALSE_CLAIM_COUNT)


def compute_last_expiring_round(opening: RoundOpening, false_claim_count: int) -> int:
    """Return the last round whose suspect claims give up their room in `total_budget`, or 0.

    They do so only if the budget lacks room for a round, and audits have shown a flood. Auditing
    all of a flood would pause training, and spend the rest of the budget on validators.
    """
    if _has_budget_room(opening) or false_claim_count < FLOOD_THRESHOLD:
        return 0
    return opening.round_number - opening.parameters.slot_retention_rounds - 1


def _has_budget_room(opening: RoundOpening) -> bool:
    remaining_budget = opening.remaining_budget
    return remaining_budget is None or remaining_budget >= opening.parameters.round_reward
