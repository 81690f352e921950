"""Accounts of amounts that await an audit, and their identifiers."""

from collections.abc import Iterator, Mapping
from math import inf

import msgspec

from hearthline.protocol.committees.records import AuditProgress, AuditTarget, SampleDispute
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.tranches import Tranche

# KEY for a key's shared account, and KEY/ROUND for a separate one. A claim's ends in /deferred.
AccountId = str
CLAIM_SUFFIX = "/deferred"


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """Pending amounts of one key, from the newest to the oldest, with one audit at a time."""

    unaudited: Tranche | None = None
    in_audit: Tranche | None = None  # takes no further award, since auditors know its first sample
    held: Tranche | None = None  # half of the amount that passed last; the next pass vests it
    progress: AuditProgress | None = None
    is_held_sampled: bool = False  # the audit of `in_audit` replays the sample of `held`
    stall_count: int = 0  # of the current audit
    retry_round: int = 0  # until which the current audit is postponed
    is_suspect: bool = False  # of a claim: each of its updates failed a test
    dispute: SampleDispute | None = None  # of a claim for a sampled update

    @property
    def amount(self) -> int:
        """The key's pending amount."""
        amount = self.unaudited.amount if self.unaudited else 0
        amount += self.in_audit.amount if self.in_audit else 0
        return amount + (self.held.amount if self.held else 0)

    @property
    def tranches(self) -> Iterator[Tranche]:
        """The tranches that exist."""
        return filter(None, (self.unaudited, self.in_audit, self.held))

    @property
    def next_tranche(self) -> Tranche:
        """The tranche of the key's current or next audit."""
        tranche = self.in_audit or self.unaudited or self.held
        assert tranche is not None
        return tranche

    @property
    def sampled_tranche(self) -> Tranche:
        """The tranche whose sample the key's current or next audit replays."""
        return self.held if self.held and self.is_held_sampled else self.next_tranche

    @property
    def audit_target(self) -> AuditTarget:
        """The update that the key's current or next audit replays."""
        return self.sampled_tranche.samples[0]

    def reset_audit(self) -> None:
        """Discard the state of the current audit."""
        self.progress, self.is_held_sampled = None, False
        self.stall_count = self.retry_round = 0


def build_separate_id(target: AuditTarget) -> AccountId:
    """Return the ID of the account that has only the award of `target`."""
    return f"{target.shard.worker}/{target.round_number}"


def build_claim_id(account_id: AccountId) -> AccountId:
    """Return the ID of the claim that corresponds to the shared or separate `account_id`."""
    return account_id + CLAIM_SUFFIX


class AccountIndex:
    """Finds a key's accounts among those that exist now. `suffix` ends each of their IDs."""

    def __init__(self, accounts: Mapping[AccountId, PendingAccount], suffix: str = "") -> None:
        self._accounts, self._suffix = accounts, suffix
        self._separate_ids: dict[PublicKey, list[AccountId]] = {}
        for account_id in [item for item in accounts if "/" in item.removesuffix(suffix)]:
            self._separate_ids.setdefault(get_key(account_id), []).append(account_id)

    def __contains__(self, key: PublicKey) -> bool:
        return key + self._suffix in self._accounts or key in self._separate_ids

    def list_ids(self, key: PublicKey) -> list[AccountId]:
        """Return the IDs of the accounts of `key`."""
        shared_id = key + self._suffix
        return [shared_id] * (shared_id in self._accounts) + self._separate_ids.get(key, [])

    def awaits_audit(self, key: PublicKey, last_round: int, max_stall_count: float = inf) -> bool:
        """Return whether `key` has an unaudited amount from `last_round` or an earlier one."""
        for account in map(self._accounts.__getitem__, self.list_ids(key)):
            tranche = account.in_audit or account.unaudited
            if (
                tranche
                and tranche.first_round <= last_round
                and account.stall_count <= max_stall_count
            ):
                return True
        return False


def get_key(account_id: AccountId) -> PublicKey:
    """Return the key that owns `account_id`."""
    return account_id.partition("/")[0]
