"""Version 5's stored ledger, and its conversion. No amount changes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from hearthline.compat.v5 import refunds as frozen
from hearthline.compat.v5.claim_periods import ClaimPeriod, Share, Tier
from hearthline.protocol.committees.records import AuditProgress, AuditTarget, SampleDispute
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger import pending, tranches, vesting
from hearthline.protocol.ledger.periods import DilutedPeriod, RefundClaim
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.ledger.suspects import FAILED_AUDIT_COST
from hearthline.protocol.ledger.tranches import Sample

_NO_SAMPLE = Sample(0, b"", 0, b"")  # for `verify`, and for claims without a shortfall


class TranchePart(msgspec.Struct, array_like=True, gc=False):
    """One award of a tranche."""

    round_number: int
    amount: int
    sample: AuditTarget | None  # of this and all later parts; None: that of the next part


class Tranche(msgspec.Struct, array_like=True, gc=False):
    """A pending amount, with one part per award."""

    amount: int
    first_round: int
    award_count: int
    samples: list[AuditTarget]
    parts: list[TranchePart] = []


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """Pending or deferred amounts of one key."""

    unaudited: Tranche | None = None
    in_audit: Tranche | None = None
    held: Tranche | None = None
    progress: AuditProgress | None = None
    is_held_sampled: bool = False
    stall_count: int = 0
    retry_round: int = 0
    is_suspect: bool = False
    dispute: SampleDispute | None = None


class VestingLedger(msgspec.Struct):
    """The accounts of all keys that have a pending or deferred amount."""

    accounts: dict[str, PendingAccount] = {}
    pending_amount: int = 0
    claims: dict[str, PendingAccount] = {}
    deferred_amount: int = 0
    failed_keys: list[PublicKey] = []
    refunds: frozen.RefundLedger = msgspec.field(default_factory=frozen.RefundLedger)
    past_tolerances: list[tuple[int, float]] = []
    suspect_credit: int = FAILED_AUDIT_COST
    false_claim_count: int = 0


def upgrade_ledger(ledger: VestingLedger) -> vesting.VestingLedger:
    """Return the live form of `ledger`."""
    fields = msgspec.structs.asdict(ledger)
    for name in ("accounts", "claims"):
        fields[name] = {key: _upgrade_account(item) for key, item in fields[name].items()}
    pending_amounts: Counter[PublicKey] = Counter()
    separate_amounts: defaultdict[PublicKey, dict[int, int]] = defaultdict(dict)
    for account_id, account in fields["accounts"].items():
        key, _, round_number = account_id.partition("/")
        pending_amounts[key] += account.amount
        if round_number:
            separate_amounts[key][int(round_number)] = account.amount
    fields["refunds"] = upgrade_refunds(ledger.refunds, pending_amounts, separate_amounts)
    return vesting.VestingLedger(**fields)


def upgrade_refunds(
    ledger: frozen.RefundLedger,
    pending_amounts: Mapping[PublicKey, int],
    separate_amounts: Mapping[PublicKey, Mapping[int, int]],
) -> RefundLedger:
    """Return the live form of `ledger`. What repricing would add now counts as forfeits.

    `separate_amounts` has, by round, the parts of `pending_amounts` that await their own audits.
    """
    periods = [
        DilutedPeriod(
            period.award_count,
            last_round=period.last_round,
            last_award_round=period.last_round,
            awarded_amount=period.awarded_amount,
            forfeited_amount=period.forfeited_amount,
            claims=_upgrade_claims(period.claims.items()),
            is_restored=period.is_restored,
        )
        for period in ledger.periods
    ]
    _add_vested_amounts(periods, pending_amounts, separate_amounts)
    periods += map(_upgrade_claim_period, ledger.claim_periods)
    prepaid_amounts = {key: amount for key, amount in ledger.prepaid_amounts.items() if amount}
    return RefundLedger(periods, prepaid_amounts, ledger.restored_refunds)


def _add_vested_amounts(
    periods: list[DilutedPeriod],
    pending_amounts: Mapping[PublicKey, int],
    separate_amounts: Mapping[PublicKey, Mapping[int, int]],
) -> None:
    """Count as vested what no pending pay can be of. Each pending unit counts for one period.

    A separate account counts for the first that ends after its round, a shared one for the latest.
    """
    used_amounts: Counter[PublicKey] = Counter()
    for period in sorted(periods, key=lambda item: item.last_round):
        for key, claim in period.claims.items():
            amounts = separate_amounts.get(key, {})
            amount = sum(item for number, item in amounts.items() if number <= period.last_round)
            used_amounts[key] += (part := min(claim.amount, amount - used_amounts[key]))
            period.claims[key] = replace(claim, vested_amount=claim.amount - part)
    used_amounts.clear()
    for period in reversed(periods):
        for key, claim in period.claims.items():
            amount = pending_amounts.get(key, 0) - sum(separate_amounts.get(key, {}).values())
            used_amounts[key] += (part := min(claim.vested_amount, amount - used_amounts[key]))
            period.claims[key] = replace(claim, vested_amount=claim.vested_amount - part)


def _upgrade_claim_period(period: ClaimPeriod) -> DilutedPeriod:
    claims, suspect_claims = (
        _upgrade_claims(row for shares in tiers for row in shares.items() if row[1].shortfall)
        for tiers in (period.shares[: Tier.SUSPECT], period.shares[Tier.SUSPECT :])
    )
    suspect_amount = sum(claim.amount for claim in suspect_claims.values())
    forfeited_amount = sum(amount for _, _, amount in period.iterate_refunds())
    amount = suspect_amount + forfeited_amount + sum(claim.amount for claim in claims.values())
    return DilutedPeriod(
        0,
        last_round=max(period.last_round, period.refund_round),
        last_award_round=period.last_round,
        awarded_amount=amount,
        forfeited_amount=forfeited_amount,
        claims=claims,
        suspect_claims=suspect_claims,
        suspect_amount=suspect_amount,
        max_suspect_amount=amount,
        is_restored=period.is_restored,
    )


def _upgrade_claims(
    rows: Iterable[tuple[PublicKey, frozen.RefundClaim | Share]],
) -> dict[PublicKey, RefundClaim]:
    claims: dict[PublicKey, RefundClaim] = {}
    for key, row in rows:
        sample = Sample.from_target(row.sample) if row.sample else _NO_SAMPLE
        vested_amount = row.vested_amount if isinstance(row, Share) else 0
        claim = RefundClaim(row.amount, row.shortfall, sample, vested_amount)
        claims[key] = claims[key].add_claim(claim, 0) if key in claims else claim
    return claims


def _upgrade_account(account: PendingAccount) -> pending.PendingAccount:
    fields = msgspec.structs.asdict(account)
    for name in ("unaudited", "in_audit", "held"):
        fields[name] = fields[name] and _upgrade_tranche(fields[name])
    return pending.PendingAccount(**fields)


def _upgrade_tranche(tranche: Tranche) -> tranches.Tranche:
    """Merge each part without a sample into the next. A priority is the expected lowest one."""
    parts, amount = [], 0
    remaining_amount = sum(part.amount for part in tranche.parts)
    for part in tranche.parts:
        amount += part.amount
        if target := part.sample or (part is tranche.parts[-1] and tranche.samples[0]):
            priority, sample = 1 / max(1, remaining_amount), Sample.from_target(target)
            parts.append(tranches.TranchePart(part.round_number, amount, priority, sample))
            remaining_amount, amount = remaining_amount - amount, 0
    return tranches.Tranche(
        tranche.amount, tranche.first_round, tranche.award_count, tranche.samples, parts
    )
