"""The state between rounds, and the log entries that change it without belonging to a round.

Replicas hold checkpoints at different positions. So the log records after a checkpoint are applied
under the frozen rules, and what those advance with time (heartbeats, the status version) is
omitted.
"""

import re
from typing import Any, Literal

import msgspec
from msgspec import convert
from msgspec.structs import replace

from hearthline.compat.v4.batch_usage import BatchUsage, LostBatches
from hearthline.compat.v4.flags import ProtocolRules, get_rules
from hearthline.compat.v4.genesis import (
    BlobRef,
    Configuration,
    DataSegment,
    RowTree,
    StorageNode,
    compute_pool_id,
    count_training_sequences,
    decode_genesis,
)
from hearthline.compat.v4.ledger import EstablishedWorkers, VestingLedger
from hearthline.compat.v4.parameters import (
    Measurement,
    Parameters,
    Reference,
    ReplayTest,
    ScheduleState,
)
from hearthline.compat.v4.records import Stake
from hearthline.compat.v4.schedule import TrainingProgress
from hearthline.protocol.crypto import Digest, PublicKey

Entry = dict[str, Any]  # the decoded JSON of a log entry


class PoolState(msgspec.Struct, kw_only=True):
    """The content of a checkpoint."""

    format_version: Literal[2] = 2
    protocol_version: int
    time_ms: int = 0
    final_round_number: int = 0
    next_round_number: int = 1
    lost_rounds: tuple[tuple[int, int], ...] = ()
    previous_digest: Digest
    model: BlobRef
    velocity: BlobRef | None = None
    parameters: Parameters
    reference: Reference
    self_test: tuple[Measurement, ...] = ()
    replay_test: ReplayTest | None = None
    schedule: ScheduleState = msgspec.field(default_factory=ScheduleState)
    progress: TrainingProgress = msgspec.field(default_factory=TrainingProgress)
    is_paused: bool = False
    stakes: dict[PublicKey, Stake]
    deposit_ids: list[str] = []
    deposit_keys: dict[str, PublicKey] = {}
    storage_nodes: tuple[StorageNode, ...] = ()
    storage_version: int = 0
    data: tuple[DataSegment, ...]
    restored_round_reward: int = 0
    used_batch_count: int = 0  # before version 4: the next batch, counted through all segments
    batch_usage: BatchUsage = msgspec.field(default_factory=BatchUsage)
    ticket_bits: int = 0
    established: EstablishedWorkers = msgspec.field(default_factory=EstablishedWorkers)
    vesting: VestingLedger = msgspec.field(default_factory=VestingLedger)
    audit_warning: str | None = None
    settled_rounds: list[int] = []

    @property
    def has_open_round(self) -> bool:
        """Whether the last round that opened is neither final nor lost."""
        return self.next_round_number > self._get_last_closed_round() + 1

    def apply_entry(self, entry: Entry, writer_version: int) -> bool:
        """Apply `entry`. Return whether it was accepted, and does not belong to a round."""
        match entry["type"]:
            case "SetParameters":
                self._set_parameters(entry)
            case "SetPaused":
                self._set_paused(entry["is_paused"], writer_version)
            case "SetStorageNodes":
                self.set_storage_nodes(entry)
            case "RegisterValidator":
                self._register_validator(entry, get_rules(writer_version))
            case "RetireValidator":
                self.retire_validator(entry["key"])
            case "LeaveEntry":
                number = self.next_round_number - 1
                number = number if self.has_open_round else self.final_round_number
                if number - 1 <= entry["message"]["body"]["round_number"] <= number:
                    self.retire_validator(entry["message"]["key"])
            case "ConfirmStakes":
                for key in entry["keys"] if set(entry["keys"]) <= self.stakes.keys() else ():
                    self.stakes[key] = self.stakes[key].unconfirmed or self.stakes[key]
            case "AddData":
                self._add_data(convert(entry["segment"], DataSegment))
            case "WithdrawData":
                self.data = tuple(
                    replace(item, is_withdrawn=True) if index == entry["segment_index"] else item
                    for index, item in enumerate(self.data)
                )
            case "UpgradeProtocol" | "SetProtocolVersion":
                self._upgrade_protocol(entry, writer_version)
            case "SkipRounds":
                self._skip_rounds(entry["next_round_number"])
            case "SkipMixedBatches":
                self.convert_used_batch_count().skip_mixed_batches(self.data, entry["batch_count"])
            case "RecordSettlement":
                return self._record_settlement(entry)
            case "PayoutAddressEntry":
                pattern, body = self.parameters.payout_address_pattern, entry["message"]["body"]
                is_checked = get_rules(self.protocol_version).checks_addresses_before_logging
                return is_checked or bool(re.fullmatch(pattern, body["address"], re.ASCII))
            case _:
                return False
        return True

    def open_due_round(self, writer_version: int) -> tuple[PublicKey, ...]:
        """Open the next round unless something blocks it, and return its validators.

        Only a restore continues from here. It skips the round, so all its batches count as used.
        """
        parameters, number = self.parameters, self.next_round_number
        if self.has_open_round or self.is_paused or self.protocol_version != writer_version:
            return ()
        keys = [key for key, stake in sorted(self.stakes.items()) if self.is_active(stake)]
        batch_count = parameters.scoring.gradient_batch_count + 1
        may_train = (
            sum(len(unused) for _, unused in self._list_unused_batches()) >= batch_count
            and count_training_sequences(self.data)
            and not self.progress.get_stop_reason(parameters)
        )
        has_work = may_train or self.vesting.pending_amount
        if not (self.storage_nodes and has_work and len(keys) >= parameters.quorum_size):
            return ()
        due_keys = [key for key in keys if self.stakes[key].first_round <= number]
        keys = due_keys if len(due_keys) >= parameters.quorum_size else keys
        for key in keys:
            first_round = min(number, self.stakes[key].first_round)
            self.stakes[key] = replace(self.stakes[key], first_round=first_round)
        self.next_round_number += 1
        if get_rules(self.protocol_version).mixes_segments:
            usage = self.convert_used_batch_count()
            usage.take_batches(self.data, batch_count, self.previous_digest)  # any seed will do
        else:
            self._skip_batches(batch_count)
        return tuple(keys)

    def convert_used_batch_count(self) -> BatchUsage:
        """Make `batch_usage` include the batches of `used_batch_count`, and return it."""
        remaining_count = self.used_batch_count
        for segment in self.data:
            count = min(remaining_count, segment.held_out_batch_count)
            self.batch_usage.raise_used_counts({segment.held_out_root: count})
            remaining_count -= count
        if remaining_count:
            self.batch_usage.lost_batches.append(LostBatches(remaining_count, {}))
            self.used_batch_count -= remaining_count
        return self.batch_usage

    def is_active(self, stake: Stake) -> bool:
        """Return whether `stake` is neither retired nor below the minimum."""
        return stake.release_round is None and stake.amount >= self.parameters.minimum_stake

    def retire_validator(self, key: PublicKey) -> None:
        """Stop drawing `key` and start the delay after which its stake is free."""
        stake = self.stakes.get(key)
        if stake and (current := stake.unconfirmed or stake).release_round is None:
            retired = replace(current, release_round=self._get_delayed_round())
            self.stakes[key] = replace(stake, unconfirmed=retired) if stake.unconfirmed else retired

    def set_storage_nodes(self, entry: Entry) -> None:
        """Apply a `SetStorageNodes` entry."""
        nodes, current = convert(entry["nodes"], tuple[StorageNode, ...]), self.storage_nodes
        if "previous" in entry and convert(entry["previous"], tuple[StorageNode, ...]) != current:
            return
        is_valid = 0 < len({node.name for node in nodes}) == len(nodes)
        if is_valid and nodes != current and not (entry.get("is_initial") and current):
            self.storage_nodes = nodes
            self.storage_version += 1

    def _get_last_closed_round(self) -> int:
        return max([self.final_round_number, *(last for _, last in self.lost_rounds)])

    def _get_delayed_round(self) -> int:
        return self.next_round_number + self.parameters.stake_delay_rounds

    def _set_parameters(self, entry: Entry) -> None:
        parameters, tolerance = (
            convert(entry["parameters"], Parameters),
            self.parameters.audit_tolerance,
        )
        if (
            (entry.get("is_initial") and self.storage_nodes)
            or ("previous" in entry and convert(entry["previous"], Parameters) != self.parameters)
            or parameters.last_waived_round >= self.next_round_number
        ):
            return
        is_changed = parameters.audit_tolerance != tolerance
        if is_changed and get_rules(self.protocol_version).keeps_audit_tolerances:
            self.vesting.past_tolerances.append((self.next_round_number - 1, tolerance))
        if self.restored_round_reward:
            self.restored_round_reward = max(self.restored_round_reward, parameters.round_reward)
        self.parameters = parameters

    def _set_paused(self, is_paused: bool, writer_version: int) -> None:
        if not is_paused:
            if self.protocol_version != writer_version:
                return
            if self.progress.plateau_round_count >= self.parameters.plateau_rounds:
                self.progress.plateau_round_count = 0
        self.is_paused = is_paused

    def _add_data(self, segment: DataSegment) -> None:
        if all(segment.held_out_root != known.held_out_root for known in self.data):
            self.batch_usage.add_segment(segment, self.data)
            self.data += (segment,)
            if get_rules(self.protocol_version).mixes_segments:
                self.progress.defer_plateau(self.parameters)

    def _register_validator(self, entry: Entry, rules: ProtocolRules) -> None:
        key, deposit_id = entry["key"], entry["deposit_id"]
        stake = self.stakes.get(key, Stake(0, 0))
        amount = stake.amount + entry["amount"]
        is_retired = stake.release_round is not None and (
            rules.keeps_retirements or stake.release_round <= self.next_round_number
        )
        is_closed = stake.unconfirmed or stake.is_ejected or is_retired
        if deposit_id in self.deposit_ids or is_closed or amount < self.parameters.minimum_stake:
            return
        self.deposit_ids.append(deposit_id)
        if rules.records_deposit_keys:
            self.deposit_keys[deposit_id] = key
        first_round = self.next_round_number
        serving_count = sum(
            self.is_active(item) and item.first_round < first_round for item in self.stakes.values()
        )
        if self.is_active(stake):
            first_round = stake.first_round
        elif serving_count >= self.parameters.quorum_size:
            first_round = self._get_delayed_round()
        self.stakes[key] = Stake(amount, first_round)

    def _record_settlement(self, entry: Entry) -> bool:
        count, rules = len(self.settled_rounds), get_rules(self.protocol_version)
        settled_round = self.settled_rounds[-1] if count else 0
        paid_round = last_round = entry["last_round"]
        is_export = entry.get("is_paid") and not count
        first_rounds = [first for first, last in self.lost_rounds if first <= paid_round <= last]
        if is_export and first_rounds and rules.records_lost_exports:
            last_round = min(last_round, self.final_round_number)
        is_in_range = settled_round <= last_round <= self.final_round_number
        if entry["number"] != count + 1 or not is_in_range:
            return False
        self.settled_rounds.append(last_round)
        for first_round in first_rounds if is_export and rules.counts_lost_payouts else ():
            progress = self.progress
            reward = max(self.parameters.round_reward, self.restored_round_reward)
            progress.spent_amount += (paid_round - first_round + 1) * reward
            progress.spent_amount += progress.reserved_amount
            progress.prepaid_amounts = self.vesting.sum_amounts_by_key()
            self.vesting.refunds.prepay_restored_claims()
        self.vesting.refunds.restored_refunds = []
        return True

    def _upgrade_protocol(self, entry: Entry, writer_version: int) -> None:
        if not self.protocol_version < entry["protocol_version"] == writer_version:
            return
        if self.protocol_version == 1:
            if entry["type"] == "SetProtocolVersion":
                return
            configuration = convert(entry["configuration"], Configuration)
            self.parameters, self.reference = configuration.parameters, configuration.reference
            self.self_test, self.replay_test = configuration.self_test, configuration.replay_test
            self.progress.spent_amount = entry["spent_amount"]
            self.lost_rounds = tuple(map(tuple, entry.get("lost_rounds", ())))
            row_trees = dict(enumerate(convert(entry.get("row_trees", ()), list[RowTree])))
            self.data = tuple(
                replace(segment, row_tree=row_trees.get(index, segment.row_tree))
                for index, segment in enumerate(self.data)
            )
        self.vesting.convert_version_3(self.final_round_number)
        self.protocol_version, self.is_paused = writer_version, True

    def _skip_rounds(self, next_round_number: int) -> None:
        skipped_count = max(0, next_round_number - self.next_round_number)
        self.next_round_number += skipped_count
        self._skip_batches(skipped_count * (self.parameters.scoring.gradient_batch_count + 1))
        if (first := self._get_last_closed_round() + 1) < next_round_number:
            self.lost_rounds += ((first, next_round_number - 1),)

    def _skip_batches(self, count: int) -> None:
        for offset, unused in self._list_unused_batches():
            if taken := unused[:count]:
                self.used_batch_count, count = offset + taken.stop, count - len(taken)
        if count:
            batch_count = sum(segment.held_out_batch_count for segment in self.data)
            self.used_batch_count = max(self.used_batch_count, batch_count) + count

    def _list_unused_batches(self) -> list[tuple[int, range]]:
        """Return (first batch's overall index, unused batches) of each usable segment."""
        segments, offset = [], 0
        for segment in self.data:
            if not segment.is_withdrawn:
                used_count = self.batch_usage.get_used_count(segment)
                first = max(used_count, self.used_batch_count - offset)
                segments.append((offset, range(first, segment.held_out_batch_count)))
            offset += segment.held_out_batch_count
        return segments


def build_initial_state(genesis_json: bytes) -> PoolState:
    """Return the state before the first log entry, for a genesis record of version 2, 3 or 4."""
    genesis = decode_genesis(genesis_json)
    assert genesis.configuration is not None
    return PoolState(
        protocol_version=genesis.format_version,
        previous_digest=compute_pool_id(genesis_json),
        model=genesis.initial_model,
        stakes={key: Stake(amount, 1) for key, amount in genesis.stakes.items()},
        data=(genesis.data,),
        **msgspec.structs.asdict(genesis.configuration),
    )
