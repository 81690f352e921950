"""Established workers: the keys whose recent rewards hold a slot for them."""

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundBody

# Holding a slot therefore costs at least a quarter of an honest worker's training.
SLOT_ROUNDS_PER_SHARD = 4


class WorkerStanding(msgspec.Struct, array_like=True, gc=False):
    """One key's claim to a slot."""

    last_round: int  # in which the slot is held
    has_vested: bool = False


class EstablishedWorkers(msgspec.Struct):
    """The standing of each established key, oldest key first."""

    standings: dict[str, WorkerStanding] = {}

    def list_slot_holders(self, parameters: Parameters, capacity: int) -> list[PublicKey]:
        """Return the keys that need no ticket in a round with `capacity` slots."""
        vested_keys = [key for key, standing in self.standings.items() if standing.has_vested]
        keys = dict.fromkeys([*parameters.reference_workers, *vested_keys])
        count = min(capacity, max(len(keys), capacity * parameters.reserved_percent // 100))
        return list(keys | dict.fromkeys(self.standings))[:count]

    def add_round(self, body: RoundBody) -> None:
        """Extend the slots of rewarded keys, and drop expired ones and those of failed audits."""
        opening, standings = body.opening, self.standings
        number, shard_size = opening.round_number, opening.procedure.shard_sequence_count
        latest_round = number + opening.parameters.slot_retention_rounds
        accepted = [update.commit for update in body.updates if update.credit]
        for commit in accepted:
            standing = standings.setdefault(commit.key, WorkerStanding(number))
            earned_count = SLOT_ROUNDS_PER_SHARD * commit.body.sequence_count // shard_size
            standing.last_round = min(latest_round, max(number, standing.last_round) + earned_count)
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                standings.pop(transfer.key, None)
            elif transfer.key in standings:
                standings[transfer.key].has_vested = True
        if accepted:  # an idle, stopped or abandoned round costs no key its slot
            self.standings = {
                key: item for key, item in standings.items() if item.last_round > number
            }
