"""Refunds: forfeited awards return to the keys whose awards they had diluted.

A round whose accepted updates exceed its budget pays each of them less than the full rate. Nothing
tells honest newcomers from Sybil keys before their audits, so each key keeps a claim to its
shortfall until then. All claims of a period get the same share, and a refund is pending like an
award, with a sample in proportion to the shortfalls. A false update therefore expects no refund.
Deferred pay is refunded in the same way, by the amounts that a `ClaimPeriod` computes.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.claim_periods import (
    NEGLIGIBLE_PERCENT,
    ClaimPeriod,
    RoundShares,
    Share,
    Tier,
    select_refunded_tiers,
)
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.slices import iterate_slices

PERIOD_CHANGE_PERCENT = 5  # a larger change of the number of awards starts a new period
MAX_PERIOD_COUNT = 4  # from which such a change starts none: each period holds a sample per key

# Whether a key has an unaudited amount from the given round or an earlier one.
AuditPredicate = Callable[[PublicKey, int], bool]


class Award(msgspec.Struct, frozen=True, gc=False):
    """A pending `amount` for the update `target`, and how much more the full rate would pay."""

    target: AuditTarget
    amount: int
    shortfall: int = 0


class RefundClaim(msgspec.Struct, array_like=True, gc=False):
    """The sums of one key's awards in a period, with one of their updates."""

    amount: int
    shortfall: int
    sample: AuditTarget


class DilutedPeriod(msgspec.Struct):
    """Consecutive diluted rounds, and the claims of the keys that have not failed an audit."""

    award_count: int  # of its first round; 0 once it has been refunded and takes no further round
    last_round: int = 0  # of its awards and refunds
    awarded_amount: int = 0
    forfeited_amount: int = 0  # and not yet refunded
    claims: dict[str, RefundClaim] = {}
    is_restored: bool = False  # from a backup, so a lost round may have refunded it

    def is_audited(self, awaits_audit: AuditPredicate) -> bool:
        """Return whether the claims of keys that await an audit of this period are negligible."""
        limit = sum(claim.shortfall for claim in self.claims.values()) * NEGLIGIBLE_PERCENT // 100
        for key, claim in self.claims.items():
            if awaits_audit(key, self.last_round) and (limit := limit - claim.shortfall) < 0:
                return False
        return True

    def divide_forfeits(self, round_number: int, max_amount: int) -> list[Award]:
        """Return refunds of at most `max_amount` in all, in proportion to the shortfalls."""
        if 100 * self.forfeited_amount <= NEGLIGIBLE_PERCENT * self.awarded_amount:
            return []
        total_shortfall = sum(claim.shortfall for claim in self.claims.values())
        total_amount = min(self.forfeited_amount, total_shortfall, max_amount)
        refunds = []
        for claim in self.claims.values():
            if amount := total_amount * claim.shortfall // max(1, total_shortfall):
                refunds.append(Award(claim.sample, amount))
                claim.amount += amount
                claim.shortfall -= amount
        self.award_count, self.last_round, self.forfeited_amount = 0, round_number, 0
        return refunds


Period = TypeVar("Period", DilutedPeriod, ClaimPeriod)


class RefundInputs(msgspec.Struct, frozen=True):
    """What a round's refunds depend on, besides the public awards and forfeits."""

    period_indexes: tuple[int, ...] = ()  # of the periods whose audits have ended
    max_amount: int = 0
    # `RefundLedger.prepaid_amounts`, if one of those periods is restored.
    prepaid_amounts: dict[str, int] = {}
    expired_keys: tuple[PublicKey, ...] = ()  # that have lost a claim without an audit
    claim_period_indexes: tuple[int, ...] = ()  # of the claim periods whose audits have ended
    claim_amount: int = 0  # of their refunds, which is spent like released pay


class RefundLedger(msgspec.Struct):
    """The diluted periods whose awards or refunds can still be forfeited, oldest first."""

    periods: list[DilutedPeriod] = []
    claim_periods: list[ClaimPeriod] = []
    # By key: what settlements may have paid as refunds of restored periods, in lost rounds.
    prepaid_amounts: dict[str, int] = {}
    # (round, key, amount) of the restored periods' refunds since the last settlement.
    restored_refunds: list[tuple[int, str, int]] = []

    @property
    def reserved_amount(self) -> int:
        """The forfeits that may still be refunded."""
        return sum(period.forfeited_amount for period in self.periods)

    def add_claims_in_slices(
        self, round_number: int, awards: Sequence[Award], draws: Sequence[int]
    ) -> Iterator[None]:
        """Record the shortfalls of a round's `awards`, given one secret draw for each.

        A shallow copy of the period is unchanged.
        """
        if not any(award.shortfall for award in awards):
            return
        period = _select_period(self.periods, DilutedPeriod(len(awards)))
        period.last_round = round_number
        period.claims = claims = dict(period.claims)
        for part in iterate_slices(zip(awards, draws, strict=True)):
            yield
            for award, draw in part:
                key, shortfall, sample = award.target.shard.worker, award.shortfall, award.target
                period.awarded_amount += award.amount
                if (claim := claims.get(key)) is None:
                    claims[key] = RefundClaim(award.amount, shortfall, sample)
                    continue
                total = claim.shortfall + shortfall
                sample = sample if shortfall and draw % total < shortfall else claim.sample
                claims[key] = RefundClaim(claim.amount + award.amount, total, sample)

    def forfeit_claims(self, key: PublicKey, amount: int) -> None:
        """End the claims of `key`, and attribute its forfeited `amount` to the latest periods."""
        for period in reversed(self.periods):
            if claim := period.claims.pop(key, None):
                period.forfeited_amount += min(amount, claim.amount)
                amount = max(0, amount - claim.amount)

    def add_shares_in_slices(
        self, round_number: int, round_: RoundShares, draws: Sequence[int]
    ) -> Iterator[None]:
        """Record the shares of a round with diluted claims, given one secret draw for each.

        Suspect claims are free and dilute no other tier, so they get a period of their own, whose
        wait delays no other refund. Only `total_budget` makes the other tiers depend on them.
        """
        if round_.max_amount is not None:
            self.claim_periods.append(period := ClaimPeriod(0, round_number, round_.max_amount))
            yield from period.add_round_in_slices(round_number, round_, draws)
            return
        for is_suspect in (False, True):
            rows: list[tuple[Tier, PublicKey, Share]] = []
            for shares in iterate_slices(round_.shares):
                yield
                rows += select_refunded_tiers(shares, is_suspect=is_suspect)
            part = round_._replace(shares=rows)
            if any(share.shortfall for _, _, share in part.shares):
                new_period = ClaimPeriod(len(part.shares), round_number, is_suspect=is_suspect)
                periods = [item for item in self.claim_periods if item.is_suspect == is_suspect]
                if (period := _select_period(periods, new_period)) is new_period:
                    self.claim_periods.append(period)
                yield from period.add_round_in_slices(round_number, part, draws[: len(part.shares)])

    def update_shares(
        self, transfers: Sequence[Transfer], expired_keys: Iterable[PublicKey]
    ) -> None:
        """Apply a round's audits and expired claims to the claim periods."""
        for period in self.claim_periods:
            for transfer in transfers:
                if transfer.reason is TransferReason.AUDIT_FAILED:
                    period.remove_key(transfer.key)
                elif transfer.vested:
                    period.add_vesting(transfer.key, transfer.vested, transfer.audited_round)
            for key in expired_keys:
                period.remove_key(key)

    def sum_claim_refunds(self) -> int:
        """Return what the claim periods would refund now."""
        return self.limit_amounts(range(len(self.claim_periods)), None)[1]

    def list_samples(self) -> list[AuditTarget]:
        """Return the updates with which refunds may be audited."""
        samples = [claim.sample for period in self.periods for claim in period.claims.values()]
        for shares in (item for period in self.claim_periods for item in period.shares):
            samples += (share.sample for share in shares.values() if share.sample)
        return samples

    def add_lost_payments(self, amounts: Mapping[PublicKey, int]) -> None:
        """Count `amounts`, which were paid for lost rounds, toward the present claims' refunds."""
        for period in self._list_periods():
            period.is_restored = True
        claimants = {key for key, _ in self._iterate_restored_shortfalls()}
        for key in sorted(claimants & amounts.keys()):
            self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + amounts[key]

    def prepay_restored_claims(self) -> None:
        """Count the restored periods' claims as refunded by an export whose amounts are unknown."""
        for key, shortfall in self._iterate_restored_shortfalls():
            self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + shortfall

    def build_inputs(
        self, has_claim: AuditPredicate, awaits_audit: AuditPredicate, remaining_budget: int | None
    ) -> RefundInputs:
        """Return the inputs of the refunds that are due, within `remaining_budget` if any."""
        ended = {i: item for i, item in enumerate(self.periods) if item.is_audited(awaits_audit)}
        repriced = {
            index: period
            for index, period in enumerate(self.claim_periods)
            if period.is_audited(has_claim, awaits_audit)
        }
        max_amount, claim_amount = self.limit_amounts(repriced, remaining_budget)
        is_restored = any(item.is_restored for item in ended.values())
        is_restored |= any(item.is_restored for item in repriced.values())
        prepaid_amounts = dict(self.prepaid_amounts) if is_restored else {}
        return RefundInputs(
            tuple(ended), max_amount, prepaid_amounts, (), tuple(repriced), claim_amount
        )

    def limit_amounts(
        self, claim_period_indexes: Iterable[int], remaining_budget: int | None
    ) -> tuple[int, int]:
        """Return `max_amount` and `claim_amount` of the `RefundInputs` with these indexes."""
        periods = (self.claim_periods[index] for index in claim_period_indexes)
        claim_amount = sum(amount for item in periods for _, _, amount in item.iterate_refunds())
        if remaining_budget is None:
            return self.reserved_amount, claim_amount
        max_amount = min(self.reserved_amount, remaining_budget)
        return max_amount, min(claim_amount, remaining_budget - max_amount)

    def issue_refunds(self, round_number: int, inputs: RefundInputs) -> list[Award]:
        """Refund the audited periods. Such a period stays, since refunds can be forfeited too."""
        refunds: list[Award] = []
        remaining_periods, max_amount = [], inputs.max_amount
        for index, period in enumerate(self.periods):
            if index in inputs.period_indexes:
                awards = period.divide_forfeits(round_number, max_amount)
                max_amount -= sum(award.amount for award in awards)
                is_restored = period.is_restored
                refunds += self._reissue_refunds(round_number, awards) if is_restored else awards
                if not awards or not any(claim.shortfall for claim in period.claims.values()):
                    continue
            remaining_periods.append(period)
        self.periods = remaining_periods
        refunds += self._reprice_claims(round_number, inputs)
        if not any(period.is_restored for period in self._list_periods()):
            self.prepaid_amounts = {}
        return refunds

    def _reprice_claims(self, round_number: int, inputs: RefundInputs) -> list[Award]:
        refunds: list[Award] = []
        remaining_periods, max_amount = [], inputs.claim_amount
        for index, period in enumerate(self.claim_periods):
            if index in inputs.claim_period_indexes:
                awards = [Award(*item) for item in period.issue_refunds(round_number, max_amount)]
                max_amount -= sum(award.amount for award in awards)
                is_restored = period.is_restored
                refunds += self._reissue_refunds(round_number, awards) if is_restored else awards
                if not awards:
                    continue
            remaining_periods.append(period)
        self.claim_periods = remaining_periods
        return refunds

    def _list_periods(self) -> list[DilutedPeriod | ClaimPeriod]:
        return [*self.periods, *self.claim_periods]

    def _iterate_restored_shortfalls(self) -> Iterator[tuple[PublicKey, int]]:
        for period in (item for item in self._list_periods() if item.is_restored):
            for claims in period.shares if isinstance(period, ClaimPeriod) else [period.claims]:
                yield from ((key, claim.shortfall) for key, claim in claims.items())

    def _reissue_refunds(self, round_number: int, refunds: Sequence[Award]) -> Iterator[Award]:
        """Yield and record the parts of a restored period's `refunds` that are not prepaid."""
        for refund in refunds:
            key = refund.target.shard.worker
            amount = refund.amount - self.prepaid_amounts.pop(key, 0)
            if amount > 0:
                self.restored_refunds.append((round_number, key, amount))
                yield Award(refund.target, amount)
            elif amount:
                self.prepaid_amounts[key] = -amount


def _select_period(periods: list[Period], new_period: Period) -> Period:
    """Return the last open one of `periods`, or else append `new_period`.

    The oldest period takes no further round, so that its audits can end.
    """
    open_periods = [period for period in periods if period.award_count]
    if len(open_periods) > 1:
        period = open_periods[-1]
        change = abs(new_period.award_count - period.award_count)
        is_similar = 100 * change <= PERIOD_CHANGE_PERCENT * period.award_count
        if is_similar or len(periods) >= MAX_PERIOD_COUNT:
            return period
    periods.append(new_period)
    return new_period
