"""Converts a version 1 checkpoint, and applies the version 1 log records that follow it."""

from typing import Any

import msgspec
from msgspec.structs import asdict

from hearthline.compat.v1 import records
from hearthline.compat.v1.parameters import convert_parameters
from hearthline.compat.v1.views import convert_reference
from hearthline.compat.v4.genesis import (
    BlobRef,
    DataSegment,
    StorageNode,
    compute_pool_id,
    decode_genesis,
)
from hearthline.compat.v4.ledger import convert_paid_workers
from hearthline.compat.v4.records import Stake
from hearthline.compat.v4.state import Entry, PoolState
from hearthline.protocol.crypto import Digest, PublicKey

_BATCHES_PER_ROUND = 2


class _Checkpoint(msgspec.Struct):
    time_ms: int
    final_round_number: int
    next_round_number: int
    previous_digest: Digest
    model: BlobRef
    velocity: BlobRef | None
    reference: records.Reference
    parameters: dict[str, Any]
    is_paused: bool
    stakes: dict[PublicKey, Stake]
    deposit_ids: list[str]
    storage_nodes: tuple[StorageNode, ...]
    storage_version: int
    data: tuple[DataSegment, ...]
    used_batch_count: int
    paid_workers: list[str]


def build_initial_state(genesis_json: bytes) -> PoolState:
    """Return the state before the first log entry, for a genesis record of version 1."""
    genesis, pool_id = decode_genesis(genesis_json), compute_pool_id(genesis_json)
    v1_genesis = msgspec.json.decode(genesis_json, type=records.Genesis)
    return PoolState(
        protocol_version=1,
        previous_digest=pool_id,
        model=genesis.initial_model,
        parameters=convert_parameters(v1_genesis.parameters),
        reference=convert_reference(v1_genesis.reference),
        stakes={key: Stake(amount, 1) for key, amount in genesis.stakes.items()},
        data=(genesis.data,),
    )


def decode_state(machine_state: bytes) -> PoolState:
    """Decode the state in a version 1 checkpoint."""
    fields = asdict(msgspec.msgpack.decode(machine_state, type=_Checkpoint))
    established = convert_paid_workers(fields.pop("paid_workers"))
    fields["reference"] = convert_reference(fields["reference"])
    fields["parameters"] = convert_parameters(fields["parameters"])
    state = PoolState(
        protocol_version=1,
        established=established,
        **fields,
    )
    _mark_skipped_rounds(state)
    return state


def apply_v1_entries(state: PoolState, entries: list[Entry]) -> bool:
    """Apply a log record's `entries`, except those of a round. Return whether a round opened."""
    for entry in entries:
        if not (entry.get("is_initial") and state.storage_nodes):
            _apply_entry(state, entry)
    batch_count = sum(segment.held_out_batch_count for segment in state.data)
    last_round = max([state.final_round_number, *(last for _, last in state.lost_rounds)])
    opens_round = (
        state.next_round_number == last_round + 1
        and not state.is_paused
        and bool(state.storage_nodes)
        and batch_count - state.used_batch_count >= _BATCHES_PER_ROUND
        and any(state.is_active(stake) for stake in state.stakes.values())
    )
    if opens_round:  # only a restore continues from here, and it skips the round
        state.next_round_number += 1
        state.used_batch_count += _BATCHES_PER_ROUND
    return opens_round


def _apply_entry(state: PoolState, entry: Entry) -> None:
    match entry["type"]:
        case "SetParameters":
            state.parameters = convert_parameters(entry["parameters"])
        case "SetPaused":
            state.is_paused = entry["is_paused"]
        case "SetStorageNodes":
            state.set_storage_nodes(entry)
        case "RegisterValidator":
            _register_validator(state, entry["key"], entry["amount"], entry["deposit_id"])
        case "RetireValidator":
            state.retire_validator(entry["key"])
        case "LeaveEntry":
            if entry["message"]["body"]["round_number"] >= state.final_round_number - 1:
                state.retire_validator(entry["message"]["key"])
        case "AddData":
            segment = msgspec.convert(entry["segment"], DataSegment)
            if all(segment.held_out_root != known.held_out_root for known in state.data):
                state.data += (segment,)
        case "SkipRounds":
            skipped_count = max(0, entry["next_round_number"] - state.next_round_number)
            state.next_round_number += skipped_count
            state.used_batch_count += skipped_count * _BATCHES_PER_ROUND
            _mark_skipped_rounds(state)


def _mark_skipped_rounds(state: PoolState) -> None:
    """Record the gap after the last final round. The upgrade adds the earlier gaps."""
    if state.next_round_number > state.final_round_number + 1:
        state.lost_rounds = ((state.final_round_number + 1, state.next_round_number - 1),)


def _register_validator(state: PoolState, key: PublicKey, amount: int, deposit_id: str) -> None:
    stake, first_round = state.stakes.get(key, Stake(0, 0)), state.next_round_number
    is_released = stake.release_round is not None and stake.release_round <= first_round
    if deposit_id in state.deposit_ids or stake.is_ejected or is_released:
        return
    state.deposit_ids.append(deposit_id)
    if state.is_active(stake):
        first_round = stake.first_round
    elif any(
        state.is_active(other) and other.first_round < first_round
        for other in state.stakes.values()
    ):
        first_round += state.parameters.stake_delay_rounds
    state.stakes[key] = Stake(stake.amount + amount, first_round)
