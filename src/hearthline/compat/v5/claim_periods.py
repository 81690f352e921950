"""Version 5's repricing: claims get the rate of their rounds without the false updates."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey

# Of a period's claims, this share may still await audits when it is refunded. Forfeits of up to
# this share of its awards return to the budget, because a refund costs departed keys' audits.
NEGLIGIBLE_PERCENT = 2


class Tier(IntEnum):
    """An update shares a round's budget with those of its own and of lower tiers."""

    PENDING = 0
    VETTED = 1  # a vetted key's claim
    UNTESTED = 2
    SUSPECT = 3  # an unvetted key's claim for an update that failed a test


class Share(msgspec.Struct, array_like=True, gc=False):
    """The sums of one key's updates of one tier."""

    full_amount: int  # at the undiluted rate
    amount: int
    shortfall: int  # the most that repricing can add
    sample: AuditTarget | None = None  # in proportion to the shortfalls; only a checkpoint has it
    vested_amount: int = 0  # of the key, by audits of these or later rounds


class RoundShares(NamedTuple):
    """The shares of a round in which repricing can add something."""

    budget: int
    max_amount: int | None  # of all tiers, if `total_budget` has limited them
    shares: Sequence[tuple[Tier, PublicKey, Share]]


def select_refunded_tiers(
    shares: Sequence[tuple[Tier, PublicKey, Share]], *, is_suspect: bool
) -> list[tuple[Tier, PublicKey, Share]]:
    """Return the shares that price the suspect tier or the others, with only its shortfalls."""
    if not is_suspect:
        return [row for row in shares if row[0] < Tier.SUSPECT]
    return [
        (tier, key, share if tier is Tier.SUSPECT else replace(share, shortfall=0))
        for tier, key, share in shares
    ]


class ClaimPeriod(msgspec.Struct):
    """Consecutive rounds with diluted claims. Each list has one item per `Tier`."""

    award_count: int  # of its first round; 0 if it takes no further round
    first_round: int
    max_amount: int | None = None
    last_round: int = 0  # of its updates
    refund_round: int = 0
    budget: int = 0
    shares: list[dict[str, Share]] = msgspec.field(default_factory=lambda: [{} for _ in Tier])
    # With what has vested for keys that failed later, so that nothing is paid twice.
    full_amounts: list[int] = msgspec.field(default_factory=lambda: [0] * len(Tier))
    # The full amounts of the shares that have failed or expired since the last refund.
    removed_amounts: list[int] = msgspec.field(default_factory=lambda: [0] * len(Tier))
    is_restored: bool = False  # from a backup, so a lost round may have refunded it
    is_suspect: bool = False  # it refunds only that tier, and another period the others

    def add_round(self, round_number: int, round_: RoundShares) -> None:
        """Add the shares of `round_`."""
        self.last_round = round_number
        self.budget += round_.budget
        for tier, key, new in round_.shares:
            self.full_amounts[tier] += new.full_amount
            share = self.shares[tier].setdefault(key, Share(0, 0, 0))
            share.full_amount += new.full_amount
            share.amount += new.amount
            share.shortfall += new.shortfall

    def add_vesting(self, key: PublicKey, amount: int, audited_round: int) -> None:
        """Count `amount` toward the shares of `key`, unless an earlier update has earned it."""
        for shares in self.shares if audited_round >= self.first_round else ():
            if share := shares.get(key):
                share.vested_amount = min(share.amount, share.vested_amount + amount)

    def remove_key(self, key: PublicKey) -> None:
        """End the shares of `key`. The part that has vested still dilutes the others."""
        for tier, shares in enumerate(self.shares):
            if share := shares.pop(key, None):
                kept_amount = share.full_amount * share.vested_amount // max(1, share.amount)
                self.full_amounts[tier] -= share.full_amount - kept_amount
                self.removed_amounts[tier] += share.full_amount - kept_amount

    def is_audited(
        self,
        has_claim: Callable[[PublicKey, int], bool],
        awaits_audit: Callable[[PublicKey, int], bool],
    ) -> bool:
        """Return whether all claims have ended, and the unaudited pending shares are negligible.

        A refund is pending pay, which a waiver vests, so no unaudited claim may get one.
        """
        keys = itertools.chain.from_iterable(self.shares[Tier.VETTED :])
        if any(has_claim(key, self.last_round) for key in keys):
            return False
        limit = sum(self.full_amounts) * NEGLIGIBLE_PERCENT // 100
        last_round = max(self.last_round, self.refund_round)
        for key, share in itertools.chain.from_iterable(map(dict.items, self.shares)):
            if awaits_audit(key, last_round) and (limit := limit - share.full_amount) < 0:
                return False
        return True

    def iterate_refunds(self) -> Iterator[tuple[Tier, PublicKey, int]]:
        """Yield what repricing adds to each share. A tier's shortfalls all get the same part."""
        if not any(self.removed_amounts):
            return
        divisors = list(itertools.accumulate(self.full_amounts))
        totals = [
            min(full_amount, self.budget * full_amount // max(1, divisor))
            for full_amount, divisor in zip(self.full_amounts, divisors, strict=True)
        ]
        total_amount = max(1, sum(totals))
        max_amount = min(total_amount, self.max_amount or total_amount)
        for tier, shares in zip(Tier, self.shares, strict=True):
            last_tier = Tier.SUSPECT if self.max_amount else tier
            removed_amount = sum(self.removed_amounts[: last_tier + 1])
            if 100 * removed_amount <= NEGLIGIBLE_PERCENT * divisors[last_tier]:
                continue
            if not (shortfall := sum(share.shortfall for share in shares.values())):
                continue
            total = totals[tier] * max_amount // total_amount
            total *= sum(share.full_amount for share in shares.values())
            total //= max(1, self.full_amounts[tier])
            total = min(shortfall, total - sum(share.amount for share in shares.values()))
            for key, share in shares.items():
                if (amount := total * share.shortfall // shortfall) > 0:
                    yield tier, key, amount

    def issue_refunds(self, round_number: int, max_amount: int) -> list[tuple[PublicKey, int]]:
        """Apply and return the refunds, scaled to at most `max_amount`."""
        refunds, amounts = list(self.iterate_refunds()), []
        total = sum(amount for _, _, amount in refunds)
        for tier, key, due_amount in refunds:
            if amount := due_amount * min(total, max_amount) // total:
                share = self.shares[tier][key]
                share.amount += amount
                share.shortfall -= amount
                amounts.append((key, amount))
        self.award_count, self.refund_round = 0, round_number
        self.removed_amounts = [0] * len(Tier)
        return amounts
