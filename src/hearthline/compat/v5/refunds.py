"""Version 5's refunds: forfeits of pending pay were divided, and claims were priced again."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec

from hearthline.compat.v5.claim_periods import (
    NEGLIGIBLE_PERCENT,
    ClaimPeriod,
    RoundShares,
    select_refunded_tiers,
)
from hearthline.compat.v5.rewards import recompute_worker_rewards
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.periods import AuditPredicate
from hearthline.protocol.ledger.refunds import RefundInputs
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import RoundBody

PERIOD_CHANGE_PERCENT = 5
MAX_PERIOD_COUNT = 4


class RefundClaim(msgspec.Struct, array_like=True, gc=False):
    """The sums of one key's awards in a period. Only a checkpoint has a `sample`."""

    amount: int
    shortfall: int
    sample: AuditTarget | None = None


class DilutedPeriod(msgspec.Struct):
    """Consecutive diluted rounds, and the claims of the keys that have not failed an audit."""

    award_count: int  # of its first round; 0 once it has been refunded and takes no further round
    last_round: int = 0  # of its awards and refunds
    awarded_amount: int = 0
    forfeited_amount: int = 0  # and not yet refunded
    claims: dict[str, RefundClaim] = {}
    is_restored: bool = False

    def is_audited(self, awaits_audit: AuditPredicate) -> bool:
        """Return whether the claims of keys that await an audit of this period are negligible."""
        limit = sum(claim.shortfall for claim in self.claims.values()) * NEGLIGIBLE_PERCENT // 100
        for key, claim in self.claims.items():
            if awaits_audit(key, self.last_round) and (limit := limit - claim.shortfall) < 0:
                return False
        return True

    def issue_refunds(self, round_number: int, max_amount: int) -> list[tuple[PublicKey, int]]:
        """Return refunds of at most `max_amount` in all, in proportion to the shortfalls."""
        if 100 * self.forfeited_amount <= NEGLIGIBLE_PERCENT * self.awarded_amount:
            return []
        total_shortfall = sum(claim.shortfall for claim in self.claims.values())
        total_amount = min(self.forfeited_amount, total_shortfall, max_amount)
        refunds = []
        for key, claim in self.claims.items():
            if amount := total_amount * claim.shortfall // max(1, total_shortfall):
                refunds.append((key, amount))
                claim.amount += amount
                claim.shortfall -= amount
        self.award_count, self.last_round, self.forfeited_amount = 0, round_number, 0
        return refunds


Period = TypeVar("Period", DilutedPeriod, ClaimPeriod)


class RefundLedger(msgspec.Struct):
    """The diluted periods whose awards or refunds can still be forfeited, oldest first."""

    periods: list[DilutedPeriod] = []
    claim_periods: list[ClaimPeriod] = []
    prepaid_amounts: dict[str, int] = {}
    restored_refunds: list[tuple[int, str, int]] = []  # only a checkpoint has them

    @property
    def reserved_amount(self) -> int:
        """The forfeits that may still be refunded."""
        return sum(period.forfeited_amount for period in self.periods)

    def add_round(self, body: RoundBody) -> None:
        """Apply the awards, audits and expired claims of a round that was not abandoned."""
        rewards, number = recompute_worker_rewards(body), body.opening.round_number
        awards = [
            (update.commit.key, update.reward, shortfall)
            for update, shortfall in zip(body.updates, rewards.forfeit_shortfalls, strict=True)
            if update.reward and body.opening.procedure.mode != "open"
        ]
        if any(shortfall for _, _, shortfall in awards):
            period = _select_period(self.periods, DilutedPeriod(len(awards)))
            period.last_round = number
            for key, amount, shortfall in awards:
                claim = period.claims.setdefault(key, RefundClaim(0, 0))
                period.awarded_amount += amount
                claim.amount += amount
                claim.shortfall += shortfall
        if shares := rewards.build_shares([update.commit.key for update in body.updates]):
            self._add_shares(number, shares)
        for transfer in body.transfers:
            is_failure = transfer.reason is TransferReason.AUDIT_FAILED
            if is_failure:
                self._forfeit_claims(transfer.key, transfer.forfeited)
            for item in self.claim_periods:
                if is_failure:
                    item.remove_key(transfer.key)
                elif transfer.vested:
                    item.add_vesting(transfer.key, transfer.vested, transfer.audited_round)
        for item in self.claim_periods:
            for key in body.refund_inputs.expired_keys:
                item.remove_key(key)

    def sum_claim_refunds(self) -> int:
        """Return what the claim periods would refund now."""
        return self.limit_amounts(range(len(self.claim_periods)), None)[1]

    def mark_restored(self) -> None:
        """Record that a lost round may have refunded the present periods."""
        for period in self._list_periods():
            period.is_restored = True

    def build_inputs(self, has_claim: AuditPredicate, awaits_audit: AuditPredicate) -> RefundInputs:
        """Return the indexes of the periods whose audits have ended."""
        ended = (i for i, item in enumerate(self.periods) if item.is_audited(awaits_audit))
        periods = enumerate(self.claim_periods)
        repriced = (i for i, item in periods if item.is_audited(has_claim, awaits_audit))
        return RefundInputs(period_indexes=tuple(ended), claim_period_indexes=tuple(repriced))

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

    def issue_refunds(self, round_number: int, inputs: RefundInputs) -> Counter[PublicKey]:
        """Refund the audited periods, and return each key's amount."""
        amounts: Counter[PublicKey] = Counter()
        self.periods = self._refund_periods(
            self.periods, inputs.period_indexes, round_number, inputs.max_amount, amounts
        )
        self.claim_periods = self._refund_periods(
            self.claim_periods,
            inputs.claim_period_indexes,
            round_number,
            inputs.claim_amount,
            amounts,
        )
        if not any(period.is_restored for period in self._list_periods()):
            self.prepaid_amounts = {}
        return amounts

    def _refund_periods(
        self,
        periods: list[Period],
        indexes: Sequence[int],
        round_number: int,
        max_amount: int,
        amounts: Counter[PublicKey],
    ) -> list[Period]:
        """Add the refunds that are not prepaid to `amounts`, and return the remaining periods."""
        remaining_periods = []
        for index, period in enumerate(periods):
            if index in indexes:
                refunds = period.issue_refunds(round_number, max_amount)
                for key, amount in refunds:
                    max_amount -= amount
                    prepaid_amount = self.prepaid_amounts.pop(key, 0) if period.is_restored else 0
                    amounts[key] += max(0, amount - prepaid_amount)
                    if prepaid_amount > amount:
                        self.prepaid_amounts[key] = prepaid_amount - amount
                if not refunds or not _may_refund_again(period):
                    continue
            remaining_periods.append(period)
        return remaining_periods

    def _forfeit_claims(self, key: PublicKey, amount: int) -> None:
        for period in reversed(self.periods):
            if claim := period.claims.pop(key, None):
                period.forfeited_amount += min(amount, claim.amount)
                amount = max(0, amount - claim.amount)

    def _add_shares(self, round_number: int, round_: RoundShares) -> None:
        if round_.max_amount is not None:
            self.claim_periods.append(period := ClaimPeriod(0, round_number, round_.max_amount))
            period.add_round(round_number, round_)
            return
        for is_suspect in (False, True):
            shares = select_refunded_tiers(round_.shares, is_suspect=is_suspect)
            if any(share.shortfall for _, _, share in shares):
                new_period = ClaimPeriod(len(shares), round_number, is_suspect=is_suspect)
                periods = [item for item in self.claim_periods if item.is_suspect == is_suspect]
                if (period := _select_period(periods, new_period)) is new_period:
                    self.claim_periods.append(period)
                period.add_round(round_number, round_._replace(shares=shares))

    def _list_periods(self) -> list[DilutedPeriod | ClaimPeriod]:
        return [*self.periods, *self.claim_periods]


def _may_refund_again(period: DilutedPeriod | ClaimPeriod) -> bool:
    return isinstance(period, ClaimPeriod) or any(x.shortfall for x in period.claims.values())


def _select_period(periods: list[Period], new_period: Period) -> Period:
    """Return the last open one of `periods`, or else append `new_period`."""
    open_periods = [period for period in periods if period.award_count]
    if len(open_periods) > 1:
        period = open_periods[-1]
        change = abs(new_period.award_count - period.award_count)
        is_similar = 100 * change <= PERIOD_CHANGE_PERCENT * period.award_count
        if is_similar or len(periods) >= MAX_PERIOD_COUNT:
            return period
    periods.append(new_period)
    return new_period
