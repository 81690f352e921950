"""Version 5's checkpoints, and its log entries that do not belong to a round.

An entry whose rule has not changed since is applied by the live code. Replicas hold checkpoints at
different positions, so what advances with heartbeats is reset instead of followed.
"""

from typing import Any, get_args

import msgspec
from msgspec.structs import replace

from hearthline.compat.v5 import VERSION
from hearthline.compat.v5.ledger import VestingLedger, upgrade_ledger
from hearthline.protocol import entries
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.genesis import Genesis
from hearthline.protocol.machine import VERSIONS_PER_ROUND
from hearthline.protocol.operator_entries import process_operator_entry, start_job
from hearthline.protocol.pool_state import EVALUATION_BLOCKER, PoolState
from hearthline.protocol.version import PROTOCOL_VERSION

_RESET_FIELDS = {"format_version", "storage_health", "slow_links"}
_Entry = (
    entries.OperatorEntry
    | entries.MembershipEntry
    | entries.AwaitValidators
    | entries.LeaveEntry
    | entries.PayoutAddressEntry
)
_ENTRY_TAGS = {entry_type.__name__ for entry_type in get_args(_Entry)}


def decode_state(checkpoint: bytes) -> PoolState:
    """Return the live form of a checkpoint. A field that version 5 lacks gets its default."""
    stored = msgspec.msgpack.decode(checkpoint, type=dict[str, msgspec.Raw])
    values = {
        field.name: msgspec.msgpack.decode(stored[field.name], type=field.type)
        for field in msgspec.structs.fields(PoolState)
        if field.name in stored.keys() - _RESET_FIELDS - {"vesting"}
    }
    vesting = upgrade_ledger(msgspec.msgpack.decode(stored["vesting"], type=VestingLedger))
    pool = PoolState(**values, vesting=vesting)
    pool.storage_health.set_nodes(pool.storage_nodes)
    return pool


def reset_status_version(pool: PoolState) -> None:
    """Set it above any that an earlier release has published between two rounds."""
    pool.status_version = pool.next_round_number * VERSIONS_PER_ROUND + VERSIONS_PER_ROUND * 3 // 4


def has_open_round(pool: PoolState) -> bool:
    """Return whether the last round that opened is neither final nor lost."""
    last_number = max([pool.final_round_number, *(last for _, last in pool.lost_rounds)])
    return pool.next_round_number > last_number + 1


def apply_batch(
    pool: PoolState, genesis: Genesis, batch: list[dict[str, Any]], max_round_number: int | None
) -> tuple[list[dict[str, Any]], tuple[PublicKey, ...]]:
    """Return the accepted entries of `batch`, and the validators of the round that it opens."""
    # The live rules refuse to run a pool of another version than their own.
    pool.protocol_version = _swap_versions(pool.protocol_version)
    accepted = [
        entry
        for entry in batch
        if entry["type"] in _ENTRY_TAGS and _apply_entry(pool, genesis, _decode_entry(entry))
    ]
    may_open = max_round_number is None or pool.next_round_number <= max_round_number
    is_due = (
        may_open
        and not has_open_round(pool)
        and pool.get_opening_blocker() in (None, EVALUATION_BLOCKER)
    )
    pool.protocol_version = _swap_versions(pool.protocol_version)
    drawn_keys = _open_round(pool) if is_due else ()
    reset_status_version(pool)
    return accepted, drawn_keys


def _swap_versions(version: int) -> int:
    return {VERSION: PROTOCOL_VERSION, PROTOCOL_VERSION: VERSION}.get(version, version)


def _decode_entry(entry: dict[str, Any]) -> _Entry:
    decoded: _Entry = msgspec.convert(entry, _Entry)
    return decoded


def _apply_entry(pool: PoolState, genesis: Genesis, entry: _Entry) -> bool:
    """Apply `entry` as version 5 did, and return whether it was accepted."""
    match entry:
        case entries.AwaitValidators():
            if not (entry.is_waiting and pool.storage_nodes):
                pool.awaits_validators = entry.is_waiting
            return True
        case entries.LeaveEntry():
            number = pool.next_round_number - 1 if has_open_round(pool) else pool.final_round_number
            is_recent = number - 1 <= entry.message.body.round_number <= number
            return is_recent and pool.retire_validator(entry.message.key) is None
        case entries.PayoutAddressEntry():
            return entry.pattern in (msgspec.UNSET, pool.parameters.payout_address_pattern)
        case entries.StartJob():
            return start_job(pool, entry, pool.list_jobs(genesis)[-1].model, 0) is None
        case entries.UpgradeProtocol() | entries.SetProtocolVersion():
            entry = replace(entry, protocol_version=_swap_versions(entry.protocol_version))
    return process_operator_entry(pool, entry) is None


def _open_round(pool: PoolState) -> tuple[PublicKey, ...]:
    """Only a restore continues from here. It skips the round, so its batches count as used.

    The round can have taken all of them from any one segment.
    """
    keys, usage = pool.get_active_validators(), pool.batch_usage
    pool.advance_round_number()
    for segment in pool.data:
        count = usage.get_used_count(segment) + pool.batches_per_round
        usage.raise_used_counts({segment.held_out_root: count})
    return keys
