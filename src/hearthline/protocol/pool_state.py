"""The state that outlasts a round, and the operator's entries that change it."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from hearthline.protocol import entries
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, DataSegment, Genesis, StorageNode, compute_pool_id
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Stake
from hearthline.protocol.rounds.storage_health import StorageHealth
from hearthline.protocol.scoring.measurements import Reference

BATCHES_PER_ROUND = 2


class PoolState(msgspec.Struct, kw_only=True):
    """The content of a checkpoint."""

    format_version: Literal[1] = 1
    time_ms: int = 0
    status_version: int = 0
    final_round_number: int = 0
    next_round_number: int = 1
    previous_digest: Digest
    model: BlobRef
    velocity: BlobRef | None = None
    reference: Reference
    parameters: Parameters
    is_paused: bool = False
    stakes: dict[PublicKey, Stake]
    deposit_ids: list[str] = []
    storage_nodes: tuple[StorageNode, ...] = ()
    storage_version: int = 0
    storage_health: StorageHealth = msgspec.field(default_factory=StorageHealth)
    data: tuple[DataSegment, ...]
    used_batch_count: int = 0
    paid_workers: list[str] = []  # of the last round that paid any, highest credit first
    update_sketches: list[bytes] = []  # one concatenation per recent round
    mean_sketches: list[bytes] = []  # per round: of its mean, direction and velocity

    @property
    def remaining_round_count(self) -> int:
        """The number of rounds that the unused held-out batches can serve."""
        batch_count = sum(segment.held_out_batch_count for segment in self.data)
        return max(0, batch_count - self.used_batch_count) // BATCHES_PER_ROUND

    def take_batch(self) -> tuple[int, int]:
        """Mark the next held-out batch as used and return its (segment index, batch index)."""
        segment_index, batch_index = 0, self.used_batch_count
        while batch_index >= self.data[segment_index].held_out_batch_count:
            batch_index -= self.data[segment_index].held_out_batch_count
            segment_index += 1
        self.used_batch_count += 1
        return segment_index, batch_index

    def get_active_validators(self) -> tuple[PublicKey, ...]:
        """Return the validators of the next round, sorted.

        If all stake is waiting, it is drawn at once: no round would open to end its delay.
        """
        keys = [key for key, stake in sorted(self.stakes.items()) if self._is_seated(stake)]
        due_keys = [key for key in keys if self.stakes[key].first_round <= self.next_round_number]
        return tuple(due_keys or keys)

    def advance_round_number(self) -> None:
        """Record that round `next_round_number` has opened, which ends its validators' delays."""
        for key in self.get_active_validators():
            if self.stakes[key].first_round > self.next_round_number:
                self.stakes[key] = replace(self.stakes[key], first_round=self.next_round_number)
        self.next_round_number += 1

    def get_opening_blocker(self) -> str | None:
        """Return what the next round is waiting for, if it cannot open."""
        if self.is_paused:
            return "the operator to resume the paused pool"
        if not self.storage_nodes:
            return "a storage node to be registered"
        if not self.remaining_round_count:
            return "the operator to add data: every held-out batch has been used"
        if not self.get_active_validators():
            return "a validator with active stake"
        return None

    def retire_validator(self, key: PublicKey) -> Refusal | None:
        """Stop drawing `key` and start the delay after which its stake is free."""
        stake = self.stakes.get(key)
        if stake is None:
            return Refusal(ErrorCode.NOT_FOUND, f"key {key} has no stake")
        if stake.release_round is None:
            self.stakes[key] = replace(stake, release_round=self._get_delayed_round())
        return None

    def slash_validator(self, key: PublicKey, percent: int) -> int:
        """Eject `key`, take `percent` of its stake, and return the amount taken."""
        self.retire_validator(key)
        stake = self.stakes[key]
        amount = stake.amount * percent // 100
        self.stakes[key] = replace(stake, amount=stake.amount - amount, is_ejected=True)
        return amount

    def process_operator_entry(self, entry: entries.OperatorEntry) -> Refusal | None:
        """Apply one of the operator's entries to the state that outlasts a round."""
        match entry:
            case entries.SetParameters():
                if not (entry.is_initial and self.storage_nodes):
                    self.parameters = entry.parameters
            case entries.SetPaused():
                self.is_paused = entry.is_paused
            case entries.SetStorageNodes():
                return self._set_storage_nodes(entry)
            case entries.RegisterValidator():
                return self._register_validator(entry)
            case entries.RetireValidator():
                return self.retire_validator(entry.key)
            case entries.AddData():
                if all(entry.segment.held_out_root != known.held_out_root for known in self.data):
                    self.data += (entry.segment,)
            case entries.SkipRounds():
                skipped_count = max(0, entry.next_round_number - self.next_round_number)
                self.next_round_number += skipped_count
                self.used_batch_count += skipped_count * BATCHES_PER_ROUND
        return None

    def _is_seated(self, stake: Stake) -> bool:
        return stake.release_round is None and stake.amount >= self.parameters.minimum_stake

    def _get_delayed_round(self) -> int:
        return self.next_round_number + self.parameters.stake_delay_rounds

    def _set_storage_nodes(self, entry: entries.SetStorageNodes) -> Refusal | None:
        if not entry.nodes or len({node.name for node in entry.nodes}) < len(entry.nodes):
            return Refusal(ErrorCode.MALFORMED, "nodes must be non-empty and have unique names")
        if entry.nodes != self.storage_nodes and not (entry.is_initial and self.storage_nodes):
            self.storage_nodes = entry.nodes
            self.storage_version += 1
            self.storage_health.set_nodes(entry.nodes)
        return None

    def _register_validator(self, entry: entries.RegisterValidator) -> Refusal | None:
        if entry.deposit_id in self.deposit_ids:
            return None
        stake = self.stakes.get(entry.key, Stake(0, 0))
        if stake.is_ejected:
            return Refusal(ErrorCode.UNAUTHORIZED, f"key {entry.key} was ejected; use a new key")
        if stake.release_round is not None and stake.release_round <= self.next_round_number:
            # The ledger does not record withdrawals, so `stake.amount` may have been refunded.
            message = f"the stake of key {entry.key} is free from round {stake.release_round}"
            return Refusal(ErrorCode.UNAUTHORIZED, f"{message}; use a new key")
        self.deposit_ids.append(entry.deposit_id)
        if self._is_seated(stake):
            first_round = stake.first_round
        elif any(self._has_served(other) for other in self.stakes.values()):
            first_round = self._get_delayed_round()
        else:  # without serving validators no round would pass, so a delay would never end
            first_round = self.next_round_number
        self.stakes[entry.key] = Stake(stake.amount + entry.amount, first_round)
        return None

    def _has_served(self, stake: Stake) -> bool:
        return self._is_seated(stake) and stake.first_round < self.next_round_number


def build_initial_state(genesis: Genesis) -> PoolState:
    """Return the state before the first log entry."""
    return PoolState(
        previous_digest=compute_pool_id(genesis),
        model=genesis.initial_model,
        reference=genesis.reference,
        parameters=genesis.parameters,
        stakes={key: Stake(amount, 1) for key, amount in genesis.stakes.items()},
        data=(genesis.data,),
    )
