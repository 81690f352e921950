"""Pending awards, the choice of updates to audit, and what an audit vests or forfeits.

An audit replays one update, drawn secretly and in proportion to its award. It therefore passes
with a probability equal to the honest share of the amount, so no mix of honest and dishonest
updates can expect more than its honest awards.
"""

from collections.abc import Iterator, Sequence

import msgspec

from hearthline.protocol.committees.records import (
    AuditProgress,
    AuditRequest,
    AuditResult,
    AuditTarget,
)
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_integers

SAMPLE_COUNT = 2  # one for the audit of an amount, and one for its held half if the key leaves
# An audit needs only `audit_size` auditors if a failure would forfeit a held amount of at least
# 1 / MAX_COLLATERAL_RATIO of the audited one, which far exceeds what colluding auditors can win.
MAX_COLLATERAL_RATIO = 4


class Tranche(msgspec.Struct, array_like=True, gc=False):
    """A pending amount, with independent samples of the updates that earned it."""

    amount: int
    first_round: int
    award_count: int
    samples: list[AuditTarget]


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """One key's pending amounts, from the newest to the oldest."""

    unaudited: Tranche | None = None
    in_audit: Tranche | None = None  # takes no further award, since auditors know its first sample
    held: Tranche | None = None  # half of the amount that passed last; the next pass vests it
    progress: AuditProgress | None = None

    @property
    def amount(self) -> int:
        """The key's pending amount."""
        return sum(item.amount for item in (self.unaudited, self.in_audit, self.held) if item)

    @property
    def next_tranche(self) -> Tranche:
        """The tranche of the key's current or next audit."""
        tranche = self.in_audit or self.unaudited or self.held
        assert tranche is not None
        return tranche


class VestingLedger(msgspec.Struct):
    """The accounts of all keys that have a pending amount."""

    accounts: dict[str, PendingAccount] = {}
    pending_amount: int = 0

    def list_audit_queue(self, round_number: int) -> list[PublicKey]:
        """Return the keys in audit order: unfinished audits, then by amount times squared age.

        The age lets a small amount of a departed key overtake the growing amounts of active ones.
        """

        def get_priority(key: PublicKey) -> tuple[bool, int]:
            account = self.accounts[key]
            tranche = account.next_tranche
            age = round_number - tranche.first_round
            return account.in_audit is not None, tranche.amount * age**2

        return sorted(self.accounts, key=get_priority, reverse=True)

    def build_requests(
        self, keys: Sequence[PublicKey], parameters: Parameters
    ) -> Iterator[AuditRequest]:
        """Yield the next audit of each of `keys`."""
        for account in map(self.accounts.__getitem__, keys):
            tranche, held = account.next_tranche, account.held
            collateral = held.amount if held and held is not tranche else 0
            has_collateral = collateral * MAX_COLLATERAL_RATIO >= tranche.amount
            size = parameters.audit_size if has_collateral else parameters.first_audit_size
            yield AuditRequest(tranche.samples[0], size, account.progress)

    def start_audits(self, keys: Sequence[PublicKey]) -> None:
        """Record that the requests of `keys` have been disclosed to auditors."""
        for account in map(self.accounts.__getitem__, keys):
            account.in_audit = account.next_tranche
            if account.in_audit is account.unaudited:
                account.unaudited = None
            elif account.in_audit is account.held:
                account.held = None

    def settle_round(
        self,
        round_number: int,
        sample_seed: Seed,
        awards: Sequence[tuple[AuditTarget, int]],
        audits: Sequence[AuditResult],
        unfinished_audits: Sequence[AuditRequest],
    ) -> list[Transfer]:
        """Add a round's `awards`, apply its `audits`, and return the transfers.

        `sample_seed` is never disclosed, so no key knows which of its updates will be replayed.
        """
        for request in unfinished_audits:
            self.accounts[request.target.shard.worker].progress = request.progress
        replayed = {audit.target for audit in audits if audit.is_passed}
        draws = draw_integers(sample_seed, SAMPLE_COUNT * len(awards), 2**63)
        transfers = []
        for (target, amount), row in zip(
            awards, draws.reshape(-1, SAMPLE_COUNT).tolist(), strict=True
        ):
            self.pending_amount += amount
            if target in replayed:
                transfers.append(_build_vesting(target, amount))
            else:
                self._add_award(target, amount, row)
        # Failures come first, so that they also forfeit what another audit of the key would vest.
        for audit in sorted(audits, key=lambda audit: audit.is_passed):
            target, key = audit.target, audit.target.shard.worker
            if not audit.is_passed:
                amount = self.accounts.pop(key, PendingAccount()).amount
                reason = TransferReason.AUDIT_FAILED
                transfers.append(Transfer(key, 0, amount, reason, target.round_number))
            elif target.round_number < round_number and key in self.accounts:
                transfers.append(_build_vesting(target, self._release_audited(key, round_number)))
        self.pending_amount -= sum(item.vested + item.forfeited for item in transfers)
        return transfers

    def waive_audits(self, last_round: int) -> list[Transfer]:
        """Vest each open audit's amount whose target is from `last_round` or earlier."""
        transfers = []
        for key, account in list(self.accounts.items()) if last_round else ():
            if (tranche := account.in_audit) and tranche.samples[0].round_number <= last_round:
                reason, number = TransferReason.AUDIT_WAIVED, tranche.samples[0].round_number
                transfers.append(Transfer(key, tranche.amount, 0, reason, number))
                self.pending_amount -= tranche.amount
                account.in_audit = account.progress = None
                if not account.amount:
                    del self.accounts[key]
        return transfers

    def _add_award(self, target: AuditTarget, amount: int, draws: Sequence[int]) -> None:
        """Add to the key's unaudited tranche, by weighted reservoir sampling."""
        account = self.accounts.setdefault(target.shard.worker, PendingAccount())
        if (tranche := account.unaudited) is None:
            account.unaudited = Tranche(amount, target.round_number, 1, [target] * SAMPLE_COUNT)
            return
        tranche.amount += amount
        tranche.award_count += 1
        for index, draw in enumerate(draws):
            if draw % tranche.amount < amount:
                tranche.samples[index] = target

    def _release_audited(self, key: PublicKey, round_number: int) -> int:
        """Close the passed audit of `key`, and return the amount that vests."""
        account = self.accounts[key]
        tranche, previous_amount = account.next_tranche, account.amount
        account.in_audit = account.held = account.progress = None
        if tranche.award_count > 1 and len(tranche.samples) > 1:
            account.held = Tranche(
                tranche.amount // 2, round_number, tranche.award_count, tranche.samples[1:]
            )
        if not account.amount:
            del self.accounts[key]
        return previous_amount - account.amount


def _build_vesting(target: AuditTarget, amount: int) -> Transfer:
    reason = TransferReason.AUDIT_PASSED
    return Transfer(target.shard.worker, amount, 0, reason, target.round_number)
