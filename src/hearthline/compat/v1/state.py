"""Converts a version 1 checkpoint, and applies the version 1 log records that follow it.

Replicas hold checkpoints at different positions. So the records are applied under the frozen
rules, and whatever those would advance with time (heartbeats, the status version) is reset.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import asdict

from hearthline.compat.v1 import records
from hearthline.compat.v1.parameters import convert_parameters
from hearthline.compat.v1.views import convert_reference
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.entries import PayoutAddressEntry
from hearthline.protocol.genesis import (
    BlobRef,
    DataSegment,
    StorageNode,
    compute_pool_id,
    decode_genesis,
)
from hearthline.protocol.pool_state import PoolState, build_initial_state, decode_state
from hearthline.protocol.records import Stake
from hearthline.protocol.rounds.established import (
    SLOT_ROUNDS_PER_SHARD,
    EstablishedWorkers,
    WorkerStanding,
)

_BATCHES_PER_ROUND = 2
_VERSIONS_PER_ROUND = 2**20


class _Format(msgspec.Struct):
    format_version: int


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


class V1BatchResult(NamedTuple):
    """The payout addresses of a log record, and whether version 1 opened a round with it."""

    addresses: list[PayoutAddressEntry]
    opens_round: bool


def load_initial_state(genesis_json: bytes) -> PoolState:
    """Return the state before the first log entry, for a genesis record of either version."""
    genesis, pool_id = decode_genesis(genesis_json), compute_pool_id(genesis_json)
    if genesis.configuration is not None:
        return build_initial_state(genesis, pool_id, genesis.configuration)
    v1_genesis = msgspec.json.decode(genesis_json, type=records.Genesis)
    return PoolState(
        protocol_version=1,
        status_version=_VERSIONS_PER_ROUND,
        previous_digest=pool_id,
        model=genesis.initial_model,
        parameters=convert_parameters(v1_genesis.parameters),
        reference=convert_reference(v1_genesis.reference),
        stakes={key: Stake(amount, 1) for key, amount in genesis.stakes.items()},
        data=(genesis.data,),
    )


def convert_paid_workers(keys: Iterable[PublicKey]) -> EstablishedWorkers:
    """Return the standings of `keys`, which had credit in the last round that gave any."""
    return EstablishedWorkers({key: WorkerStanding(SLOT_ROUNDS_PER_SHARD, True) for key in keys})


def load_state(machine_state: bytes) -> PoolState:
    """Decode a checkpoint's state of either version."""
    if msgspec.msgpack.decode(machine_state, type=_Format).format_version != 1:
        return decode_state(machine_state)
    fields = asdict(msgspec.msgpack.decode(machine_state, type=_Checkpoint))
    next_round_number = fields["next_round_number"]
    established = convert_paid_workers(fields.pop("paid_workers"))
    fields["reference"] = convert_reference(fields["reference"])
    fields["parameters"] = convert_parameters(fields["parameters"])
    used_batch_count = fields.pop("used_batch_count")
    state = PoolState(
        protocol_version=1,
        status_version=next_round_number * _VERSIONS_PER_ROUND,
        established=established,
        **fields,
    )
    state.skip_batches(used_batch_count)
    state.storage_health.set_nodes(state.storage_nodes)
    _mark_skipped_rounds(state)
    return state


def apply_v1_batch(state: PoolState, time_ms: int, entries: list[msgspec.Raw]) -> V1BatchResult:
    """Apply the JSON `entries` of a version 1 log record, except those that belong to a round."""
    state.time_ms = max(state.time_ms, time_ms)
    addresses = []
    for entry in map(msgspec.json.decode, entries):
        if entry["type"] == "PayoutAddressEntry":
            addresses.append(msgspec.convert(entry, PayoutAddressEntry))
        elif not (entry.get("is_initial") and state.storage_nodes):
            _apply_entry(state, entry)
    last_round = max([state.final_round_number, *(last for _, last in state.lost_rounds)])
    opens_round = (
        state.next_round_number == last_round + 1
        and not state.is_paused
        and bool(state.storage_nodes)
        and sum(state.count_unused_batches()) >= _BATCHES_PER_ROUND
        and any(_is_active(state, stake) for stake in state.stakes.values())
    )
    if opens_round:  # only a restore continues from here, and it skips the round
        state.next_round_number += 1
        state.skip_batches(_BATCHES_PER_ROUND)
        state.status_version += _VERSIONS_PER_ROUND
    return V1BatchResult(addresses, opens_round)


def _apply_entry(state: PoolState, entry: dict[str, Any]) -> None:
    match entry["type"]:
        case "SetParameters":
            state.parameters = convert_parameters(entry["parameters"])
        case "SetPaused":
            state.is_paused = entry["is_paused"]
        case "SetStorageNodes":
            nodes = msgspec.convert(entry["nodes"], tuple[StorageNode, ...])
            if nodes != state.storage_nodes and 0 < len({node.name for node in nodes}) == len(
                nodes
            ):
                state.storage_nodes = nodes
                state.storage_version += 1
                state.storage_health.set_nodes(nodes)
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
            state.skip_batches(skipped_count * _BATCHES_PER_ROUND)
            state.status_version += skipped_count * _VERSIONS_PER_ROUND
            _mark_skipped_rounds(state)


def _mark_skipped_rounds(state: PoolState) -> None:
    """Record the gap after the last final round. The upgrade adds the earlier gaps."""
    if state.next_round_number > state.final_round_number + 1:
        state.lost_rounds = ((state.final_round_number + 1, state.next_round_number - 1),)


def _is_active(state: PoolState, stake: Stake) -> bool:
    return stake.release_round is None and stake.amount >= state.parameters.minimum_stake


def _register_validator(state: PoolState, key: PublicKey, amount: int, deposit_id: str) -> None:
    stake, first_round = state.stakes.get(key, Stake(0, 0)), state.next_round_number
    is_released = stake.release_round is not None and stake.release_round <= first_round
    if deposit_id in state.deposit_ids or stake.is_ejected or is_released:
        return
    state.deposit_ids.append(deposit_id)
    if _is_active(state, stake):
        first_round = stake.first_round
    elif any(
        _is_active(state, other) and other.first_round < first_round
        for other in state.stakes.values()
    ):
        first_round += state.parameters.stake_delay_rounds
    state.stakes[key] = Stake(stake.amount + amount, first_round)
