"""Pending accounts, and the standing of workers."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

import msgspec
import numpy as np

from hearthline.compat.v4.committees import compute_audits_per_round
from hearthline.compat.v4.messages import AuditProgress, AuditTarget, TransferReason
from hearthline.compat.v4.parameters import Parameters
from hearthline.compat.v4.records import RoundBody, RoundHeader, RoundOpening, UpdateResult
from hearthline.compat.v4.refunds import RefundLedger
from hearthline.protocol.crypto import PublicKey

# An audit needs only `audit_size` auditors if a failure would forfeit a held amount of at least
# 1 / MAX_COLLATERAL_RATIO of the audited one, which far exceeds what colluding auditors can win.
MAX_COLLATERAL_RATIO = 4
RETRY_BACKOFF_FACTOR = 3  # an audit that has stalled n times is deferred for this ** n rounds
MAX_RETRY_DELAY = 27  # rounds
MAX_AUDIT_BACKLOG_ROUNDS = 10  # with more pending audits, a key's awards share one
MAX_BACKLOG_ACCOUNT_COUNT = 50_000  # pending accounts beyond the capacity; bounds a checkpoint
AccountId = str  # KEY for a key's shared account, or KEY/ROUND for a separate one
# Holding a slot therefore costs at least a quarter of an honest worker's training.
SLOT_ROUNDS_PER_SHARD = 4
FULL_PERCENT = 90  # of the capacity; with this many updates, a held slot can exclude another key


class TranchePart(msgspec.Struct, array_like=True, gc=False):
    """One award of a tranche. A refund belongs to the round of its sample."""

    round_number: int
    amount: int
    sample: AuditTarget | None  # of this and all later parts; None: that of the next part


class Tranche(msgspec.Struct, array_like=True, gc=False):
    """A pending amount, with independent samples of the updates that earned it."""

    amount: int
    first_round: int
    award_count: int
    samples: list[AuditTarget]
    parts: list[TranchePart] = []  # by round, for waivers; about ln(n) of n parts hold a sample


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """Pending amounts of one key, from the newest to the oldest, with one audit at a time."""

    unaudited: Tranche | None = None
    in_audit: Tranche | None = None  # takes no further award, since auditors know its first sample
    held: Tranche | None = None  # half of the amount that passed last; the next pass vests it
    progress: AuditProgress | None = None
    is_held_sampled: bool = False  # the audit of `in_audit` replays the sample of `held`
    stall_count: int = 0  # of the current audit
    retry_round: int = 0  # until which the current audit is deferred

    @property
    def amount(self) -> int:
        """The key's pending amount."""
        return sum(tranche.amount for tranche in self.tranches)

    @property
    def tranches(self) -> Iterator[Tranche]:
        """The tranches that exist."""
        return filter(None, (self.unaudited, self.in_audit, self.held))


class VestingLedger(msgspec.Struct):
    """The accounts of all keys that have a pending amount."""

    accounts: dict[str, PendingAccount] = {}
    pending_amount: int = 0
    refunds: RefundLedger = msgspec.field(default_factory=RefundLedger)
    past_tolerances: list[tuple[int, float]] = []  # (last round, `audit_tolerance`), oldest first

    def sum_amounts_by_key(self) -> dict[PublicKey, int]:
        """Return each key's pending amount."""
        amounts: Counter[PublicKey] = Counter()
        for account_id, account in self.accounts.items():
            amounts[_get_key(account_id)] += account.amount
        return dict(amounts)

    def convert_version_3(self, final_round: int) -> None:
        """Convert the accounts of version 3, which do not know the rounds of their awards."""
        for account in self.accounts.values():
            account.retry_round = min(account.retry_round, final_round + MAX_RETRY_DELAY)
            for tranche in account.tranches:
                sample = tranche.samples[-1]
                last_round = sample.round_number if tranche.award_count == 1 else final_round
                tranche.parts = [TranchePart(last_round, max(1, tranche.amount), sample)]


def get_auditor_count(parameters: Parameters, amount: int, collateral: int) -> int:
    """Return the matching replays that vest `amount`, if a failure also forfeits `collateral`."""
    has_collateral = collateral * MAX_COLLATERAL_RATIO >= amount
    return parameters.audit_size if has_collateral else parameters.first_audit_size


def count_first_audits(opening: RoundOpening) -> int:
    """Return how many audits of accounts without held pay a round's budget covers."""
    parameters, validator_count = opening.parameters, len(opening.validators)
    return compute_audits_per_round(parameters, validator_count, parameters.first_audit_size)


def select_separate_keys(
    opening: RoundOpening, updates: Iterable[UpdateResult], account_count: int
) -> set[PublicKey]:
    """Return the keys of `updates` that get separate accounts beside `account_count` others.

    An update without weight has failed a test of its round, so no other update may vouch for it.
    """
    if not opening.protocol_rules.audits_awards_separately:
        return set()
    weights = {update.commit.key: update.weight for update in updates if update.reward}
    if account_count + len(weights) <= MAX_AUDIT_BACKLOG_ROUNDS * count_first_audits(opening):
        return set(weights)
    keys = {key for key, weight in weights.items() if not weight}
    return keys if account_count + len(keys) <= MAX_BACKLOG_ACCOUNT_COUNT else set()


def _get_key(account_id: AccountId) -> PublicKey:
    return account_id.partition("/")[0]


class WorkerStanding(msgspec.Struct, array_like=True, gc=False):
    """One key's claim to a slot."""

    round_count: int  # further training rounds in which the slot is held
    has_vested: bool = False
    has_passed_full_shard: bool = False  # an audit has reproduced a full shard of the key


class EstablishedWorkers(msgspec.Struct):
    """The standing of each established key, oldest key first."""

    standings: dict[str, WorkerStanding] = {}

    def list_audited_keys(self) -> set[PublicKey]:
        """Return the established keys that have passed the audit of a full shard."""
        return {key for key, item in self.standings.items() if item.has_passed_full_shard}

    def add_round(
        self, body: RoundBody, header: RoundHeader, accepted_counts: Mapping[PublicKey, int]
    ) -> None:
        """Extend the slots of rewarded keys, and drop expired ones and those of failed audits.

        An unaudited update may have cost nothing. In a full round, it therefore holds a slot only
        for a key that has just won one with a ticket.
        """
        opening, standings, rules = body.opening, self.standings, body.opening.protocol_rules
        shard_size = opening.procedure.shard_sequence_count
        limit = opening.parameters.slot_retention_rounds
        count = len(accepted_counts) if rules.counts_accepted_updates else header.reveal_count
        is_full = 100 * count >= FULL_PERCENT * opening.capacity
        requires_vesting = is_full and rules.renews_only_vested_slots
        elapsed_count = bool(opening.capacity and header.abandon_reason is None)
        new_counts, expired_keys = dict(accepted_counts), []
        for key, standing in standings.items():
            round_count = standing.round_count - elapsed_count
            sequence_count = new_counts.pop(key, 0)
            if sequence_count and (standing.has_vested or not requires_vesting):
                round_count += SLOT_ROUNDS_PER_SHARD * sequence_count // shard_size
                round_count = min(limit, round_count)
            standing.round_count = round_count
            if round_count <= 0:
                expired_keys.append(key)
        for key in expired_keys:
            del standings[key]
        for key, sequence_count in new_counts.items():
            if round_count := SLOT_ROUNDS_PER_SHARD * sequence_count // shard_size:
                standings[key] = WorkerStanding(min(limit, round_count))
        for audit in body.audits if rules.counts_accepted_updates else ():
            shard = audit.target.shard
            if audit.is_passed and shard.worker in accepted_counts:
                standings.setdefault(shard.worker, WorkerStanding(min(limit, 1)))
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                standings.pop(transfer.key, None)
            elif transfer.key in standings and not transfer.refunded:
                standings[transfer.key].has_vested = True
        for audit in body.audits if rules.pays_partial_shards_by_median else ():
            shard = audit.target.shard
            if audit.is_passed and shard.sequence_count >= shard_size and shard.worker in standings:
                standings[shard.worker].has_passed_full_shard = True


def count_accepted_sequences(body: RoundBody) -> dict[PublicKey, int]:
    """Return the sequence count of each key whose update has credit."""
    commits = (update.commit for update in body.updates if update.credit)
    return {commit.key: commit.body.sequence_count for commit in commits}


def decode_key_mask(keys: Iterable[PublicKey], mask: bytes) -> set[PublicKey]:
    """Return those of `keys` whose bit in `mask` is set."""
    return set(itertools.compress(keys, np.unpackbits(np.frombuffer(mask, np.uint8))))


def convert_paid_workers(keys: Iterable[PublicKey]) -> EstablishedWorkers:
    """Return the standings of `keys`, which had credit in the last round that gave any."""
    return EstablishedWorkers({key: WorkerStanding(SLOT_ROUNDS_PER_SHARD, True) for key in keys})
