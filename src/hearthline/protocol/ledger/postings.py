"""Adds a round's pay to a copy of the ledger, which can be done before the round is final."""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.records import AuditResult, AuditTarget, SampleDispute
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.audit_samples import attach_draws, build_credited_account
from hearthline.protocol.ledger.claim_periods import RoundShares
from hearthline.protocol.ledger.pending import PendingAccount, build_claim_id, build_separate_id
from hearthline.protocol.ledger.refunds import Award, RefundLedger
from hearthline.protocol.ledger.tranches import DRAW_LIMIT
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.slices import iterate_slices


class Deferral(msgspec.Struct, frozen=True, gc=False):
    """A claim to `amount` for the update `target`."""

    target: AuditTarget
    amount: int
    is_suspect: bool
    dispute: SampleDispute | None = None


class RoundPay(NamedTuple):
    """All that a round's postings depend on, besides the ledger."""

    round_number: int
    sample_seed: Seed
    awards: Sequence[Award]
    replayed_keys: Set[PublicKey]  # whose awards vest at once
    separate_keys: Set[PublicKey]
    deferrals: Sequence[Deferral]
    shares: RoundShares | None


def select_replayed_keys(round_number: int, audits: Iterable[AuditResult]) -> set[PublicKey]:
    """Return the keys whose update of round `round_number` has passed one of `audits`."""
    targets = (audit.target for audit in audits if audit.is_passed)
    return {target.shard.worker for target in targets if target.round_number == round_number}


class Postings:
    """A ledger's accounts, claims and periods with `pay`, once `slices` is exhausted.

    The arguments are left unchanged: the copies share their unchanged items, and replace the rest.
    """

    def __init__(
        self,
        pay: RoundPay,
        accounts: Mapping[str, PendingAccount],
        claims: Mapping[str, PendingAccount],
        refunds: RefundLedger,
    ) -> None:
        self.pay = pay
        self.accounts, self.claims = dict(accounts), dict(claims)
        self.refunds = RefundLedger(
            list(map(replace, refunds.periods)), list(map(replace, refunds.claim_periods))
        )
        self.replayed_awards: list[Award] = []
        self.pending_amount = self.deferred_amount = 0  # of `pay`
        # Freeing the replaced items when the ledger adopts the copies would delay the header.
        self._originals = (accounts, claims, refunds.periods, refunds.claim_periods)
        self.slices = self._post_pay_in_slices()

    def _post_pay_in_slices(self) -> Iterator[None]:
        number, seed, awards = self.pay.round_number, self.pay.sample_seed, self.pay.awards
        yield from self._add_awards_in_slices()
        draws = draw_integers(seed, len(awards), DRAW_LIMIT, "claims").tolist()
        yield from self.refunds.add_claims_in_slices(number, awards, draws)
        yield from self._add_deferrals_in_slices()
        if shares := self.pay.shares:
            draws = draw_integers(seed, len(shares.shares), DRAW_LIMIT, "shares").tolist()
            yield from self.refunds.add_shares_in_slices(number, shares, draws)

    def _add_awards_in_slices(self) -> Iterator[None]:
        pay, accounts, new_account = self.pay, self.accounts, PendingAccount()
        for part in iterate_slices(attach_draws(pay.awards, pay.sample_seed)):
            yield
            self.pending_amount += sum([award.amount for award, _ in part])
            keys = [award.target.shard.worker for award, _ in part]
            for key, (award, draws) in zip(keys, part, strict=True):
                if key in pay.replayed_keys:
                    self.replayed_awards.append(award)
                    continue
                account_id = build_separate_id(award.target) if key in pay.separate_keys else key
                account = accounts.get(account_id, new_account)
                accounts[account_id] = build_credited_account(
                    account, pay.round_number, award, draws, 1
                )

    def _add_deferrals_in_slices(self) -> Iterator[None]:
        """A disputed sample has its own claim, so that its audit replays that update."""
        pay, claims = self.pay, self.claims
        awards = [Award(item.target, item.amount) for item in pay.deferrals]
        rows = zip(pay.deferrals, attach_draws(awards, pay.sample_seed, "deferrals"), strict=True)
        for part in iterate_slices(rows):
            yield
            for deferral, (award, draws) in part:
                target, dispute = deferral.target, deferral.dispute
                account_id = build_separate_id(target) if dispute else target.shard.worker
                claim_id = build_claim_id(account_id)
                claim = claims.get(claim_id) or PendingAccount(is_suspect=True, dispute=dispute)
                claim = build_credited_account(claim, pay.round_number, award, draws, 1)
                claim.is_suspect &= deferral.is_suspect
                claims[claim_id] = claim
                self.deferred_amount += deferral.amount
