"""Established workers: the keys whose recent rewards hold a slot for them."""

import itertools
from collections.abc import Iterable, Mapping

import msgspec
import numpy as np

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundBody, RoundHeader

# Holding a slot therefore costs at least a quarter of an honest worker's training.
SLOT_ROUNDS_PER_SHARD = 4
MAX_HELD_PERCENT = 95  # of the capacity, so that no set of keys can exclude all newcomers
FULL_PERCENT = 90  # of the capacity; with this many updates, a held slot can exclude another key


class WorkerStanding(msgspec.Struct, array_like=True, gc=False):
    """One key's claim to a slot."""

    round_count: int  # further training rounds in which the slot is held
    has_vested: bool = False
    has_passed_full_shard: bool = False  # an audit has reproduced a full shard of the key


class EstablishedWorkers(msgspec.Struct):
    """The standing of each established key, oldest key first."""

    standings: dict[str, WorkerStanding] = {}

    def select_slot_holders(self, parameters: Parameters, capacity: int) -> set[PublicKey]:
        """Return the keys that need no ticket in a round with `capacity` slots."""
        holders = set(parameters.reference_workers[:capacity])
        ranking = sorted(
            self.standings.items(),
            key=lambda item: (item[1].has_vested, item[1].round_count),
            reverse=True,
        )
        for key, standing in ranking:
            percent = 100 if standing.has_vested else parameters.reserved_percent
            if len(holders) >= capacity * min(percent, MAX_HELD_PERCENT) // 100:
                break
            holders.add(key)
        return holders

    def list_vested_keys(self) -> set[PublicKey]:
        """Return the established keys that have vested pay."""
        return {key for key, item in self.standings.items() if item.has_vested}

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
        opening, standings = body.opening, self.standings
        shard_size = opening.procedure.shard_sequence_count
        limit = opening.parameters.slot_retention_rounds
        requires_vesting = 100 * len(accepted_counts) >= FULL_PERCENT * opening.capacity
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
        for audit in body.audits:
            shard = audit.target.shard
            if audit.is_passed and shard.worker in accepted_counts:
                standings.setdefault(shard.worker, WorkerStanding(min(limit, 1)))
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                standings.pop(transfer.key, None)
            elif transfer.key in standings and not transfer.refunded:
                standings[transfer.key].has_vested = True
        for audit in body.audits:
            shard = audit.target.shard
            if audit.is_passed and shard.sequence_count >= shard_size and shard.worker in standings:
                standings[shard.worker].has_passed_full_shard = True


def count_accepted_sequences(body: RoundBody) -> dict[PublicKey, int]:
    """Return the sequence count of each key whose update has credit."""
    commits = (update.commit for update in body.updates if update.credit)
    return {commit.key: commit.body.sequence_count for commit in commits}


def encode_key_mask(keys: Iterable[PublicKey], selected_keys: set[PublicKey]) -> bytes:
    """Return one bit for each of `keys`, set for those in `selected_keys`; the highest is first."""
    return np.packbits(np.array([key in selected_keys for key in keys], bool)).tobytes()


def decode_key_mask(keys: Iterable[PublicKey], mask: bytes) -> set[PublicKey]:
    """Return those of `keys` whose bit in `mask` is set."""
    return set(itertools.compress(keys, np.unpackbits(np.frombuffer(mask, np.uint8))))
