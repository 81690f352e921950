"""Established workers: the keys whose recent rewards hold a slot for them."""

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundBody

# Holding a slot therefore costs at least a quarter of an honest worker's training.
SLOT_ROUNDS_PER_SHARD = 4
MAX_HELD_PERCENT = 95  # of the capacity, so that no set of keys can exclude all newcomers


class WorkerStanding(msgspec.Struct, array_like=True, gc=False):
    """One key's claim to a slot."""

    round_count: int  # further training rounds in which the slot is held
    has_vested: bool = False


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

    def add_round(self, body: RoundBody, *, is_abandoned: bool) -> None:
        """Extend the slots of rewarded keys, and drop expired ones and those of failed audits."""
        opening, standings = body.opening, self.standings
        if opening.capacity and not is_abandoned:
            for standing in standings.values():
                standing.round_count -= 1
        shard_size, limit = (
            opening.procedure.shard_sequence_count,
            opening.parameters.slot_retention_rounds,
        )
        for commit in (update.commit for update in body.updates if update.credit):
            standing = standings.setdefault(commit.key, WorkerStanding(0))
            earned_count = SLOT_ROUNDS_PER_SHARD * commit.body.sequence_count // shard_size
            standing.round_count = min(limit, standing.round_count + earned_count)
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                standings.pop(transfer.key, None)
            elif transfer.key in standings:
                standings[transfer.key].has_vested = True
        self.standings = {key: item for key, item in standings.items() if item.round_count > 0}
