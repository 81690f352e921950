"""Refunds: forfeited awards return to the keys whose awards they had diluted.

A round whose updates exceed its budget pays each of them less than the full rate, whether that pay
is pending or deferred. Nothing tells honest newcomers from Sybil keys before their audits, so each
key keeps a claim to its shortfall until then. All claims of a period get the same share, and a
refund is pending like an award, with a sample in proportion to the shortfalls. A false update
therefore expects no refund, and a refund costs only what its period has already awarded.
"""

from collections.abc import Iterator, Mapping, Sequence

import msgspec

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.periods import AuditPredicate, Award, DilutedPeriod
from hearthline.protocol.ledger.tranches import DRAW_LIMIT
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.sampling import draw_integers

PERIOD_CHANGE_PERCENT = 5  # a larger change of the number of awards starts a new period
MAX_PERIOD_COUNT = 4  # from which such a change starts none: each period holds a sample per key
MAX_AUDITED_PERIOD_COUNT = 2  # of one kind; further ones are merged
# Suspect awards are free, and the others' refunds wait for their audits. In a flood, they
# share only this part of a round, and the smaller one if they hold so many round rewards.
FLOOD_SUSPECT_PERCENT, MIN_SUSPECT_PERCENT, MAX_SUSPECT_ROUND_COUNT = 25, 1, 4
# A flood has over MAX_PROBED_KEY_COUNT unaudited keys, and a `flood_score` of FLOOD_SCORE or more.
# A failed audit scores 1, so the score falls while over a third of the keys are honest.
MAX_PROBED_KEY_COUNT, FLOOD_SCORE, PASSED_SUSPECT_SCORE = 32, 4, -2


class RefundInputs(msgspec.Struct, frozen=True):
    """What a round's refunds and claims depend on, besides the public awards and forfeits."""

    period_indexes: tuple[int, ...] = ()  # of the periods whose audits have ended
    max_amount: int = 0  # only in version 5
    # `RefundLedger.prepaid_amounts`, if one of those periods is restored.
    prepaid_amounts: dict[str, int] = {}
    expired_keys: tuple[PublicKey, ...] = ()  # that have lost a claim without an audit
    claim_period_indexes: tuple[int, ...] = ()  # of those whose suspect claims have ended too
    claim_amount: int = 0  # only in version 5
    expired_amounts: tuple[int, ...] = ()  # of `expired_keys`
    # (key, audited round, amount) of each claim that now awaits its key's first passed audit.
    waived_claims: tuple[tuple[PublicKey, int, int], ...] = ()
    has_separate_claims: bool = False  # each of the round's claims gets its own audit


class RefundLedger(msgspec.Struct):
    """The diluted periods whose awards or refunds can still be forfeited, oldest first."""

    periods: list[DilutedPeriod] = []
    # By key: what settlements may have paid as refunds of restored periods, in lost rounds.
    prepaid_amounts: dict[str, int] = {}
    # (round, key, amount) of the restored periods' refunds since the last settlement.
    restored_refunds: list[tuple[int, str, int]] = []
    flood_score: int = 0  # of the audits of the periods' suspect awards

    @property
    def reserved_amount(self) -> int:
        """The forfeits that may still be refunded."""
        return sum(period.forfeited_amount for period in self.periods)

    @property
    def has_flood(self) -> bool:
        """Whether audits have shown that most of many suspect awards are false."""
        return self.flood_score >= FLOOD_SCORE

    def list_suspect_keys(self) -> set[PublicKey]:
        """Return the keys whose suspect awards may still be forfeited to a period."""
        periods = (period for period in self.periods if not period.are_suspects_audited)
        claims = (item for period in periods for item in period.suspect_claims.items())
        return {key for key, claim in claims if claim.vested_amount < claim.amount}

    def find_waiting_period(self) -> DilutedPeriod | None:
        """Return the oldest period with forfeits that are refunded once its audits have ended."""
        return next((period for period in self.periods if period.has_waiting_refunds), None)

    def compute_max_suspect_percent(self, round_reward: int) -> int:
        """Return `RoundOpening.max_suspect_percent` of the next round.

        Passed audits can hide a flood, so after any failure the held amount alone sets a limit too.
        """
        periods = [period for period in self.periods if not period.are_suspects_audited]
        if not any(period.has_failed_suspect for period in periods):
            return 100
        amount = sum(period.suspect_amount for period in periods)
        max_amount = MAX_SUSPECT_ROUND_COUNT * round_reward
        if not self.has_flood:
            if amount < max_amount:
                return 100
            max_amount *= 2
        return FLOOD_SUSPECT_PERCENT if amount < max_amount else MIN_SUSPECT_PERCENT

    def add_awards_in_slices(
        self,
        round_number: int,
        seed: Seed,
        awards: Sequence[Award],
        suspect_awards: Sequence[Award],
        max_suspect_percent: int,
    ) -> Iterator[None]:
        """Record the shortfalls of a round's pending and deferred awards. `seed` is secret.

        A shallow copy of the period is unchanged.
        """
        if not any(award.shortfall for items in (awards, suspect_awards) for award in items):
            return
        period = self._select_period(round_number, len(awards) or len(suspect_awards))
        period.last_round = period.last_award_round = round_number
        suspect_amount = sum([award.amount for award in suspect_awards])
        amount = suspect_amount + sum([award.amount for award in awards])
        period.awarded_amount += amount
        period.suspect_amount += suspect_amount
        period.max_suspect_amount += max(suspect_amount, amount * max_suspect_percent // 100)
        draws = _iterate_draws(seed, len(awards) + len(suspect_awards), "claims")
        yield from period.add_awards_in_slices(awards, draws, is_suspect=False)
        yield from period.add_awards_in_slices(suspect_awards, draws, is_suspect=True)

    def vest_claims(self, transfer: Transfer, *, is_separate: bool) -> None:
        """Exclude what `transfer` vests from the amounts that its key can forfeit to a period.

        If it `is_separate`, it vests only the award of its audited round. A shared account mixes
        rounds, so its pay counts for the oldest periods, even if an undiluted round has awarded it.
        """
        amount, number = transfer.vested, transfer.audited_round
        periods = self.periods
        if transfer.released and transfer.reason is TransferReason.AUDIT_PASSED:
            self.flood_score += PASSED_SUSPECT_SCORE * self._is_suspect(transfer.key)
        if is_separate:
            own_periods = [x for x in periods if x.first_round <= number <= x.last_award_round]
            # Shared pay of the other periods may have been counted for this award.
            periods = own_periods and [*reversed(own_periods), *periods]
        for period in periods:
            amount = period.vest_claims(transfer.key, amount)

    def forfeit_claims(self, key: PublicKey, amount: int) -> None:
        """End the claims of `key`, and attribute its forfeited `amount` to the latest periods."""
        self.flood_score += self._is_suspect(key)
        for period in reversed(self.periods):
            amount = period.forfeit_claims(key, amount)

    def drop_suspect_claims(self, key: PublicKey) -> None:
        """End the refunds for the suspect awards of `key`, which no audit will settle."""
        for period in self.periods:
            period.suspect_claims.pop(key, None)

    def list_samples(self) -> list[AuditTarget]:
        """Return the updates with which refunds may be audited."""
        claims = (item for period in self.periods for item in period.iterate_claims())
        return [claim.sample.build_target(key) for key, claim in claims]

    def add_lost_payments(self, amounts: Mapping[PublicKey, int]) -> None:
        """Count `amounts`, which were paid for lost rounds, toward the present claims' refunds."""
        for period in self.periods:
            period.is_restored = True
        claimants = {key for key, _ in self._iterate_restored_shortfalls()}
        for key in sorted(claimants & amounts.keys()):
            self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + amounts[key]

    def prepay_restored_claims(self) -> None:
        """Count the restored periods' claims as refunded by an export whose amounts are unknown."""
        for key, shortfall in self._iterate_restored_shortfalls():
            self.prepaid_amounts[key] = self.prepaid_amounts.get(key, 0) + shortfall

    def build_inputs(self, has_claim: AuditPredicate, awaits_audit: AuditPredicate) -> RefundInputs:
        """Return the inputs of the refunds that are due."""
        ended = {
            index: period
            for index, period in enumerate(self.periods)
            if period.is_audited(has_claim, awaits_audit)
        }
        indexes = (i for i, period in ended.items() if not period.has_unaudited_suspect(has_claim))
        is_restored = any(period.is_restored for period in ended.values())
        return RefundInputs(
            period_indexes=tuple(ended),
            prepaid_amounts=dict(self.prepaid_amounts) if is_restored else {},
            claim_period_indexes=tuple(indexes),
        )

    def issue_refunds(self, round_number: int, seed: Seed, inputs: RefundInputs) -> list[Award]:
        """Refund the audited periods. Such a period stays, since refunds can be forfeited too."""
        refunds: list[Award] = []
        remaining_periods = []
        for index, period in enumerate(self.periods):
            if index in inputs.period_indexes:
                period.are_suspects_audited |= index in inputs.claim_period_indexes
                awards = period.divide_forfeits(round_number)
                is_restored = period.is_restored
                refunds += self._reissue_refunds(round_number, awards) if is_restored else awards
                has_shortfall = any(claim.shortfall for _, claim in period.iterate_claims())
                if not has_shortfall or (period.are_suspects_audited and not awards):
                    continue
            remaining_periods.append(period)
        self.periods = _merge_audited_periods(remaining_periods, seed)
        if not any(period.is_restored for period in self.periods):
            self.prepaid_amounts = {}
        is_scored = self.flood_score > 0 and len(self.list_suspect_keys()) > MAX_PROBED_KEY_COUNT
        self.flood_score = min(self.flood_score, 2 * FLOOD_SCORE) if is_scored else 0
        return refunds

    def _is_suspect(self, key: PublicKey) -> bool:
        return any(key in x.suspect_claims and not x.are_suspects_audited for x in self.periods)

    def _iterate_restored_shortfalls(self) -> Iterator[tuple[PublicKey, int]]:
        for period in (item for item in self.periods if item.is_restored):
            claims = period.iterate_claims()
            yield from ((key, claim.shortfall) for key, claim in claims if claim.shortfall)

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

    def _select_period(self, round_number: int, award_count: int) -> DilutedPeriod:
        """The oldest period takes no further round, so that its audits can end."""
        open_periods = [period for period in self.periods if period.award_count]
        if len(open_periods) > 1:
            period = open_periods[-1]
            change = abs(award_count - period.award_count)
            is_similar = 100 * change <= PERIOD_CHANGE_PERCENT * period.award_count
            if is_similar or len(self.periods) >= MAX_PERIOD_COUNT:
                return period
        self.periods.append(DilutedPeriod(award_count, first_round=round_number))
        return self.periods[-1]


def _iterate_draws(seed: Seed, count: int, *labels: object) -> Iterator[int]:
    draws: list[int] = draw_integers(seed, count, DRAW_LIMIT, *labels).tolist()
    return iter(draws)


def _merge_audited_periods(periods: list[DilutedPeriod], seed: Seed) -> list[DilutedPeriod]:
    """Bound the number of `periods`. The oldest of each kind is unchanged, so that it can end."""
    remaining_periods: list[DilutedPeriod] = []
    groups: dict[tuple[bool, ...], list[DilutedPeriod]] = {}
    for index, period in enumerate(periods):
        if not period.award_count:
            kind = (bool(period.claims), period.are_suspects_audited, period.is_restored)
            if len(group := groups.setdefault(kind, [])) >= MAX_AUDITED_PERIOD_COUNT:
                count = len(period.claims) + len(period.suspect_claims)
                group[-1].add_period(period, _iterate_draws(seed, count, "periods", index))
                continue
            group.append(period)
        remaining_periods.append(period)
    return remaining_periods
