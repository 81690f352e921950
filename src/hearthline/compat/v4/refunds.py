"""Refunds: forfeited awards return to the keys whose awards they had diluted."""

from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec

from hearthline.compat.v4.messages import AuditTarget
from hearthline.protocol.crypto import PublicKey

PERIOD_CHANGE_PERCENT = 5  # a larger change of the number of awards starts a new period
MAX_PERIOD_COUNT = 4  # from which such a change starts none: each period holds a sample per key
# Of a period's claims, this share may still await audits when it is refunded. Forfeits of up to
# this share of its awards return to the budget, because a refund costs departed keys' audits.
NEGLIGIBLE_PERCENT = 2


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

    def is_audited(self, awaits_audit: Callable[[PublicKey, int], bool]) -> bool:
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


class RefundInputs(msgspec.Struct, frozen=True):
    """What a round's refunds depend on, besides the public awards and forfeits."""

    period_indexes: tuple[int, ...] = ()  # of the periods whose audits have ended
    max_amount: int = 0
    # `RefundLedger.prepaid_amounts`, if one of those periods is restored.
    prepaid_amounts: dict[str, int] | msgspec.UnsetType = msgspec.UNSET


class RefundLedger(msgspec.Struct):
    """The diluted periods whose awards or refunds can still be forfeited, oldest first."""

    periods: list[DilutedPeriod] = []
    # By key: what settlements may have paid as refunds of restored periods, in lost rounds.
    prepaid_amounts: dict[str, int] = {}
    # (round, key, amount) of the restored periods' refunds since the last settlement.
    restored_refunds: list[tuple[int, str, int]] = []

    @property
    def reserved_amount(self) -> int:
        """The forfeits that may still be refunded."""
        return sum(period.forfeited_amount for period in self.periods)

    def add_claims(self, round_number: int, awards: Sequence[Award], draws: Sequence[int]) -> None:
        """Record the shortfalls of a round's `awards`, given one secret draw for each."""
        if not any(award.shortfall for award in awards):
            return
        period = self._select_period(len(awards))
        period.last_round, claims = round_number, period.claims
        for award, draw in zip(awards, draws, strict=True):
            key, shortfall = award.target.shard.worker, award.shortfall
            period.awarded_amount += award.amount
            if (claim := claims.get(key)) is None:
                claims[key] = RefundClaim(award.amount, shortfall, award.target)
                continue
            claim.amount += award.amount
            claim.shortfall += shortfall
            if shortfall and draw % claim.shortfall < shortfall:
                claim.sample = award.target

    def forfeit_claims(self, key: PublicKey, amount: int) -> None:
        """End the claims of `key`, and attribute its forfeited `amount` to the latest periods."""
        for period in reversed(self.periods):
            if claim := period.claims.pop(key, None):
                period.forfeited_amount += min(amount, claim.amount)
                amount = max(0, amount - claim.amount)

    def add_lost_payments(self, amounts: Mapping[PublicKey, int]) -> None:
        """Count `amounts`, which were paid for lost rounds, toward the present claims' refunds."""
        claimants = {key for period in self.periods for key in period.claims}
        for key in sorted(claimants & amounts.keys()):
            self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + amounts[key]
        for period in self.periods:
            period.is_restored = True

    def prepay_restored_claims(self) -> None:
        """Count the restored periods' claims as refunded by an export whose amounts are unknown."""
        for period in self.periods:
            for key, claim in period.claims.items() if period.is_restored else ():
                self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + claim.shortfall

    def build_inputs(
        self, awaits_audit: Callable[[PublicKey, int], bool], max_amount: int
    ) -> RefundInputs:
        """Return the inputs of the refunds that are due, up to `max_amount`."""
        periods = enumerate(self.periods)
        indexes = tuple(index for index, period in periods if period.is_audited(awaits_audit))
        if self.prepaid_amounts and any(self.periods[index].is_restored for index in indexes):
            return RefundInputs(indexes, max_amount, dict(self.prepaid_amounts))
        return RefundInputs(indexes, max_amount)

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
        if not any(period.is_restored for period in self.periods):
            self.prepaid_amounts = {}
        return refunds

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

    def _select_period(self, award_count: int) -> DilutedPeriod:
        """The oldest period takes no further round, so that its audits can end."""
        unrefunded_periods = [period for period in self.periods if period.award_count]
        if len(unrefunded_periods) > 1:
            period = unrefunded_periods[-1]
            change = abs(award_count - period.award_count)
            is_similar = 100 * change <= PERIOD_CHANGE_PERCENT * period.award_count
            if is_similar or len(self.periods) >= MAX_PERIOD_COUNT:
                return period
        self.periods.append(DilutedPeriod(award_count))
        return self.periods[-1]
