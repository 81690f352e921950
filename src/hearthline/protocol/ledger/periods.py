"""Consecutive diluted rounds, and how their forfeits are divided among the remaining keys."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.tranches import Sample
from hearthline.protocol.slices import iterate_slices

# Of a period's shortfall, this share may still await audits when it is refunded. Forfeits of up to
# this share of its awards return to the budget, because a refund costs departed keys' audits.
NEGLIGIBLE_PERCENT = 2

# Whether a key has an unaudited amount from the given round or an earlier one.
AuditPredicate = Callable[[PublicKey, int], bool]


class Award(msgspec.Struct, frozen=True, gc=False):
    """An `amount` for the update `target`, and how much more the full rate would pay."""

    target: AuditTarget
    amount: int
    shortfall: int = 0


class RefundClaim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sums of one key's awards in a period, with a sample in proportion to the shortfalls."""

    amount: int
    shortfall: int
    sample: Sample
    vested_amount: int = 0  # of `amount`, at most; only the rest can be forfeited to the period

    def add_claim(self, other: "RefundClaim", draw: int) -> "RefundClaim":
        """Return the sum of both claims. `draw` is secret."""
        shortfall = self.shortfall + other.shortfall
        is_replaced = other.shortfall and draw % shortfall < other.shortfall
        sample = other.sample if is_replaced else self.sample
        vested_amount = self.vested_amount + other.vested_amount
        return RefundClaim(self.amount + other.amount, shortfall, sample, vested_amount)


class DilutedPeriod(msgspec.Struct):
    """The pending and deferred awards of the keys that have not failed an audit.

    Suspect awards, which are unvetted keys' failed tests, can wait much longer for their audits.
    The other keys are refunded meanwhile, except for the share that those awards may still get.
    """

    award_count: int  # of its first round; 0 once it has been audited and takes no further round
    first_round: int = 0
    last_round: int = 0  # of its awards and refunds
    last_award_round: int = 0
    awarded_amount: int = 0
    forfeited_amount: int = 0  # and not yet refunded
    claims: dict[str, RefundClaim] = {}
    suspect_claims: dict[str, RefundClaim] = {}
    suspect_amount: int = 0  # of `awarded_amount`
    max_suspect_amount: int = 0  # with their refunds, unless the others have the full rate
    has_failed_suspect: bool = False
    has_new_pay: bool = True  # awards or refunds, since it was last audited
    are_suspects_audited: bool = False
    is_restored: bool = False  # from a backup, so a lost round may have refunded it
    has_partial_refund: bool = False  # the rest follows the suspect awards' audits, however small

    @property
    def has_waiting_refunds(self) -> bool:
        """Whether a refund waits for the audits of its pay."""
        return self.has_new_pay and not _is_negligible(self.forfeited_amount, self.awarded_amount)

    def iterate_claims(self) -> Iterator[tuple[PublicKey, RefundClaim]]:
        """Yield the items of `claims`, then those of `suspect_claims`."""
        yield from self.claims.items()
        yield from self.suspect_claims.items()

    def add_awards_in_slices(
        self, awards: Sequence[Award], draws: Iterator[int], *, is_suspect: bool
    ) -> Iterator[None]:
        """Add `awards`, each with the next of the secret `draws`. A shallow copy is unchanged."""
        if is_suspect:
            claims = self.suspect_claims = dict(self.suspect_claims)
        else:
            claims = self.claims = dict(self.claims)
        for part in iterate_slices(zip(awards, draws, strict=False)):
            yield
            for award, draw in part:
                key, sample = award.target.shard.worker, Sample.from_target(award.target)
                claim = RefundClaim(award.amount, award.shortfall, sample)
                claims[key] = old.add_claim(claim, draw) if (old := claims.get(key)) else claim

    def add_period(self, later: "DilutedPeriod", draws: Iterator[int]) -> None:
        """Merge `later` into this period, with one of the secret `draws` for each of its claims."""
        pairs = ((self.claims, later.claims), (self.suspect_claims, later.suspect_claims))
        for claims, later_claims in pairs:
            for (key, claim), draw in zip(later_claims.items(), draws, strict=False):
                claims[key] = old.add_claim(claim, draw) if (old := claims.get(key)) else claim
        self.first_round = min(self.first_round, later.first_round)
        self.last_round = max(self.last_round, later.last_round)
        self.last_award_round = max(self.last_award_round, later.last_award_round)
        self.awarded_amount += later.awarded_amount
        self.forfeited_amount += later.forfeited_amount
        self.suspect_amount += later.suspect_amount
        self.max_suspect_amount += later.max_suspect_amount
        self.has_failed_suspect |= later.has_failed_suspect
        self.has_new_pay |= later.has_new_pay
        self.has_partial_refund |= later.has_partial_refund

    def vest_claims(self, key: PublicKey, amount: int) -> int:
        """Count `amount` as vested of the claims of `key`, and return the part beyond them."""
        for claims in (self.claims, self.suspect_claims):
            if amount and (claim := claims.get(key)):
                part = min(amount, claim.amount - claim.vested_amount)
                claims[key] = replace(claim, vested_amount=claim.vested_amount + part)
                amount -= part
        return amount

    def forfeit_claims(self, key: PublicKey, amount: int) -> int:
        """End the claims of `key`, and return the part of its forfeited `amount` beyond them."""
        self.has_failed_suspect |= key in self.suspect_claims
        for claims in (self.suspect_claims, self.claims):
            if claim := claims.pop(key, None):
                part = min(amount, claim.amount - claim.vested_amount)
                self.forfeited_amount += part
                amount -= part
        return amount

    def is_audited(self, has_claim: AuditPredicate, awaits_audit: AuditPredicate) -> bool:
        """Return whether the shortfall of the keys that await an audit of it is negligible."""
        if not self.has_new_pay:
            return True
        groups = (self.claims, self.suspect_claims if self.are_suspects_audited else {})
        shortfall = sum([claim.shortfall for claims in groups for claim in claims.values()])
        limit = shortfall * NEGLIGIBLE_PERCENT // 100
        for key, claim in itertools.chain.from_iterable(map(dict.items, groups)):
            is_waiting = awaits_audit(key, self.last_round) or has_claim(key, self.last_award_round)
            if is_waiting and (limit := limit - claim.shortfall) < 0:
                return False
        return True

    def has_unaudited_suspect(self, has_claim: AuditPredicate) -> bool:
        """Return whether a suspect award is still deferred."""
        keys = () if self.are_suspects_audited else self.suspect_claims
        return any(has_claim(key, self.last_award_round) for key in keys)

    def divide_forfeits(self, round_number: int) -> list[Award]:
        """Return the refunds that are due, in proportion to the shortfalls."""
        amount, shortfall = _sum_claims(self.claims.values())
        suspect_amount, suspect_shortfall = _sum_claims(self.suspect_claims.values())
        full_amount = amount + shortfall + suspect_amount + suspect_shortfall
        forfeits = self.forfeited_amount
        share = (forfeits + amount + suspect_amount) * (suspect_amount + suspect_shortfall)
        share = min(share // max(1, full_amount), self.max_suspect_amount) - suspect_amount
        suspect_refund = min(max(0, share, forfeits - shortfall), forfeits, suspect_shortfall)
        refunds: list[Award] = []
        free_amount = forfeits if self.are_suspects_audited else forfeits - suspect_refund
        is_last_part = self.are_suspects_audited and self.has_partial_refund
        if is_due := is_last_part or not _is_negligible(free_amount, self.awarded_amount):
            refunds += _refund_claims(self.claims, min(shortfall, forfeits - suspect_refund))
        if self.are_suspects_audited:
            if is_due or not _is_negligible(suspect_refund, suspect_amount):
                refunds += _refund_claims(self.suspect_claims, suspect_refund)
            self.forfeited_amount, self.has_partial_refund = 0, False
        elif refunds:
            self.forfeited_amount, self.has_partial_refund = suspect_refund, True
        elif self.claims and (
            not shortfall or _is_negligible(suspect_amount + forfeits, self.awarded_amount)
        ):
            self._keep_only_suspects()
        self.award_count, self.has_new_pay = 0, bool(refunds)
        self.last_round = round_number if refunds else self.last_round
        return refunds

    def _keep_only_suspects(self) -> None:
        """Drop the claims that can get no further refund, and limit the others to their rate."""
        amount, shortfall = _sum_claims(self.claims.values())
        suspect_amount, old_shortfall = _sum_claims(self.suspect_claims.values())
        max_amount = (suspect_amount + old_shortfall) * amount // max(1, amount + shortfall)
        new_shortfall = max(0, max_amount - suspect_amount)
        self.claims = {}
        self.suspect_claims = {
            key: replace(claim, shortfall=claim.shortfall * new_shortfall // max(1, old_shortfall))
            for key, claim in self.suspect_claims.items()
        }


def _is_negligible(amount: int, total_amount: int) -> bool:
    return 100 * amount <= NEGLIGIBLE_PERCENT * total_amount


def _sum_claims(claims: Iterable[RefundClaim]) -> tuple[int, int]:
    """Return the amount and the shortfall of `claims`."""
    amount = shortfall = 0
    for claim in claims:
        amount += claim.amount
        shortfall += claim.shortfall
    return amount, shortfall


def _refund_claims(claims: dict[PublicKey, RefundClaim], total_amount: int) -> list[Award]:
    """Divide `total_amount` among `claims` by shortfall, and return the refunds."""
    total_shortfall, refunds = max(1, _sum_claims(claims.values())[1]), []
    for key, claim in claims.items():
        if amount := total_amount * claim.shortfall // total_shortfall:
            refunds.append(Award(claim.sample.build_target(key), amount))
            claims[key] = replace(
                claim, amount=claim.amount + amount, shortfall=claim.shortfall - amount
            )
    return refunds
