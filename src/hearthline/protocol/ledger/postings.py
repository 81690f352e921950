"""Adds a round's pay to a copy of the ledger, which can be done before the round is final."""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.records import AuditResult, AuditTarget, SampleDispute
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.audit_samples import attach_draws, build_credited_account
from hearthline.protocol.ledger.pending import (
    PendingAccount,
    build_claim_id,
    build_separate_id,
    get_key,
)
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.slices import iterate_slices


class Deferral(msgspec.Struct, frozen=True, gc=False):
    """A claim to `amount` for the update `target`. Without an amount, it only gets an audit."""

    target: AuditTarget
    amount: int
    is_suspect: bool  # it failed a test
    dispute: SampleDispute | None = None
    shortfall: int = 0
    is_vetted: bool = False


class RoundPay(NamedTuple):
    """All that a round's postings depend on, besides the ledger."""

    round_number: int
    sample_seed: Seed
    awards: Sequence[Award]
    replayed_keys: Set[PublicKey]  # whose awards vest at once
    separate_keys: Set[PublicKey]
    deferrals: Sequence[Deferral]
    max_suspect_percent: int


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
        self.refunds = RefundLedger(list(map(replace, refunds.periods)))
        self.replayed_awards: list[Award] = []
        self.pending_amount = self.deferred_amount = 0  # of `pay`
        # Freeing the replaced items when the ledger adopts the copies would delay the header.
        self._originals = (accounts, claims, refunds.periods)
        self.slices = self._post_pay_in_slices()

    def _post_pay_in_slices(self) -> Iterator[None]:
        pay = self.pay
        yield from self._add_awards_in_slices()
        yield from self._add_deferrals_in_slices()
        awards, suspect_awards = list(pay.awards), list[Award]()
        for item in (item for item in pay.deferrals if item.amount):
            group = suspect_awards if item.is_suspect and not item.is_vetted else awards
            group.append(Award(item.target, item.amount, item.shortfall))
        yield from self.refunds.add_awards_in_slices(
            pay.round_number, pay.sample_seed, awards, suspect_awards, pay.max_suspect_percent
        )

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
        pay, claims, deferrals = self.pay, self.claims, self._select_deferrals()
        awards = [Award(item.target, item.amount) for item in deferrals]
        rows = zip(deferrals, attach_draws(awards, pay.sample_seed, "deferrals"), strict=True)
        for part in iterate_slices(rows):
            yield
            for deferral, (award, draws) in part:
                target, dispute, key = award.target, deferral.dispute, award.target.shard.worker
                is_separate = dispute or key in pay.separate_keys or not award.amount
                claim_id = build_claim_id(build_separate_id(target) if is_separate else key)
                claim = claims.get(claim_id) or PendingAccount(is_suspect=True, dispute=dispute)
                claim = build_credited_account(claim, pay.round_number, award, draws, 1)
                claim.is_suspect &= deferral.is_suspect
                claims[claim_id] = claim
                self.deferred_amount += deferral.amount

    def _select_deferrals(self) -> Sequence[Deferral]:
        """Omit the unpaid updates of keys that have or await another audit."""
        deferrals = self.pay.deferrals
        if all(item.amount or item.dispute for item in deferrals):
            return deferrals
        keys = {*map(get_key, self.accounts), *map(get_key, self.claims), *self.pay.replayed_keys}
        return [
            item
            for item in deferrals
            if item.amount or item.dispute or item.target.shard.worker not in keys
        ]
