"""Claims that will get no audit: those of waived rounds, and those that expire in a flood."""

from collections import Counter
from collections.abc import Callable, Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.pending import CLAIM_SUFFIX, AccountId, AccountIndex, get_key
from hearthline.protocol.ledger.suspects import compute_last_expiring_round
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.records import RoundOpening

MAX_CLAIM_COUNT = 50_000  # of unproven keys without pending pay; more expire, suspect ones first


@dataclass
class EndedClaims:
    """What one round has done with such claims."""

    transfers: list[Transfer] = field(default_factory=list)
    expired_amounts: Counter[PublicKey] = field(default_factory=Counter)
    waived_claims: list[tuple[PublicKey, int, int]] = field(default_factory=list)
    has_waived_dispute: bool = False


def end_unaudited_claims(
    ledger: VestingLedger,
    opening: RoundOpening,
    is_proven: Callable[[PublicKey], bool],
    paid_keys: Set[PublicKey] = frozenset(),
) -> EndedClaims:
    """Apply the waiver and the limits of `opening` to `ledger`. No claim of `paid_keys` expires."""
    ended, last_round = EndedClaims(), opening.parameters.last_waived_round
    for key in [key for key in ledger.waived_amounts if is_proven(key)]:
        amount = ledger.waived_amounts.pop(key)
        ledger.deferred_amount -= amount
        ended.transfers += _build_releases(key, amount, last_round)
    for claim_id, claim in list(ledger.claims.items()) if last_round else ():
        if claim.stall_count > 1 and claim.audit_target.round_number <= last_round:
            _waive_claim(ledger, claim_id, last_round, is_proven, ended)
    if ledger.claims:
        _expire_claims(ledger, opening, lambda key: key in paid_keys or is_proven(key), ended)
    for transfer in ended.transfers:
        ledger.refunds.vest_claims(transfer, is_separate=False)
    for key, amount in ended.expired_amounts.items():
        ledger.refunds.forfeit_claims(key, amount)
    for key, _, _ in ended.waived_claims:
        ledger.refunds.drop_suspect_claims(key)
    return ended


def _waive_claim(
    ledger: VestingLedger,
    claim_id: AccountId,
    last_round: int,
    is_proven: Callable[[PublicKey], bool],
    ended: EndedClaims,
) -> None:
    """End an audit that has stalled repeatedly. A later round of the claim is audited instead.

    An update that failed a test may be noise, so it is paid only once its key is proven.
    """
    claim, key = ledger.claims[claim_id], get_key(claim_id)
    tranche, number = claim.next_tranche, claim.audit_target.round_number
    if later := tranche.select_later_rounds(last_round):
        claim.in_audit = replace(later, amount=tranche.amount)
        claim.reset_audit()
        return
    ledger.close_claim_audit(claim_id)
    ended.has_waived_dispute |= claim.dispute is not None
    if claim.dispute and claim.dispute.is_refuted:
        ended.expired_amounts[key] += tranche.amount
    elif claim.is_suspect and tranche.amount and not is_proven(key):
        ledger.waived_amounts[key] = ledger.waived_amounts.get(key, 0) + tranche.amount
        ledger.deferred_amount += tranche.amount
        ended.waived_claims.append((key, number, tranche.amount))
    else:
        ended.transfers += _build_releases(key, tranche.amount, number)


def _build_releases(key: PublicKey, amount: int, round_number: int) -> list[Transfer]:
    reason = TransferReason.AUDIT_WAIVED
    return [Transfer(key, amount, 0, reason, round_number, released=amount)] if amount else []


def _expire_claims(
    ledger: VestingLedger,
    opening: RoundOpening,
    is_exempt: Callable[[PublicKey], bool],
    ended: EndedClaims,
) -> None:
    """Drop all claims of some keys without other pay, which may be any number of Sybils."""
    claims = ledger.claims
    last_round = compute_last_expiring_round(opening, ledger.false_claim_count)
    if last_round <= 0 and len(claims) <= MAX_CLAIM_COUNT:
        return
    accounts = AccountIndex(ledger.accounts)
    keys = {item: get_key(item) for item in claims}
    keys = {item: key for item, key in keys.items() if not (is_exempt(key) or key in accounts)}
    if last_round <= 0 and len(keys) <= MAX_CLAIM_COUNT:
        return
    index = AccountIndex(claims, CLAIM_SUFFIX)
    kept_keys = {key for item, key in keys.items() if claims[item].in_audit or claims[item].dispute}
    credible_keys = {key for item, key in keys.items() if not claims[item].is_suspect}
    max_count = MAX_CLAIM_COUNT + len(claims) - len(keys)
    for claim_id, key in sorted(keys.items(), key=lambda item: item[1] in credible_keys):
        if claim_id not in claims or key in kept_keys:
            continue
        is_old = claims[claim_id].next_tranche.first_round <= last_round
        if (is_old and key not in credible_keys) or len(claims) > max_count:
            amount = sum(claims.pop(item).amount for item in index.list_ids(key))
            ledger.deferred_amount -= amount
            ended.expired_amounts[key] += amount
