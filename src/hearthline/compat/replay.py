"""Follows the part of a log that earlier releases wrote, as far as no round runs in it."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from hearthline.compat.conversion import upgrade_state
from hearthline.compat.v1 import state as version_1
from hearthline.compat.v4 import state as version_4
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import PayoutAddressEntry, RecordSettlement
from hearthline.protocol.genesis import compute_pool_id, decode_genesis
from hearthline.protocol.pool_state import PoolState, build_initial_state, decode_state
from hearthline.protocol.version import PROTOCOL_VERSION

_LAST_FROZEN_FORMAT = 2  # of a checkpoint's state


class _Format(msgspec.Struct):
    format_version: int


class LedgerEffect(NamedTuple):
    """An accepted entry that the database stores, and the `restored_refunds` before it."""

    entry: PayoutAddressEntry | RecordSettlement
    restored_refunds: tuple[tuple[int, str, int], ...]


class FrozenReplay:
    """The frozen state after the records so far, and its live form `pool`."""

    def __init__(self, state: version_4.PoolState) -> None:
        self.state = state
        self.pool = upgrade_state(state)
        self.has_opened_round = False
        self.drawn_keys: tuple[PublicKey, ...] = ()  # the validators of that round

    def apply_batch(
        self, writer_version: int, time_ms: int, entries: list[msgspec.Raw]
    ) -> list[LedgerEffect]:
        """Apply the JSON `entries` of a log record, except those that belong to a round."""
        state, decoded = self.state, list(map(msgspec.json.decode, entries))
        state.time_ms = self.pool.time_ms = max(state.time_ms, time_ms)
        refunds, number = tuple(state.vesting.refunds.restored_refunds), state.next_round_number
        if writer_version == 1:
            accepted = decoded
            self.has_opened_round |= version_1.apply_v1_entries(state, decoded)
        else:
            accepted = [entry for entry in decoded if state.apply_entry(entry, writer_version)]
            self.drawn_keys += state.open_due_round(writer_version)
            self.has_opened_round = state.has_open_round
        if accepted or state.next_round_number != number:
            self.pool = upgrade_state(state)
        return [LedgerEffect(entry, refunds) for entry in _select_ledger_entries(accepted)]


def load_initial_state(genesis_json: bytes) -> tuple[PoolState, FrozenReplay | None]:
    """Return the state before the first log entry, and its replay if an earlier release made it."""
    genesis = decode_genesis(genesis_json)
    if genesis.format_version == PROTOCOL_VERSION:
        assert genesis.configuration is not None
        pool_id = compute_pool_id(genesis_json)
        return build_initial_state(genesis, pool_id, genesis.configuration), None
    module = version_1 if genesis.format_version == 1 else version_4
    replay = FrozenReplay(module.build_initial_state(genesis_json))
    return replay.pool, replay


def load_state(machine_state: bytes) -> tuple[PoolState, FrozenReplay | None]:
    """Return a checkpoint's state, and its replay if an earlier release wrote it."""
    format_version = msgspec.msgpack.decode(machine_state, type=_Format).format_version
    if format_version > _LAST_FROZEN_FORMAT:
        return decode_state(machine_state), None
    if format_version == 1:
        replay = FrozenReplay(version_1.decode_state(machine_state))
    else:
        replay = FrozenReplay(msgspec.msgpack.decode(machine_state, type=version_4.PoolState))
    return replay.pool, replay


def _select_ledger_entries(
    entries: list[version_4.Entry],
) -> Iterator[PayoutAddressEntry | RecordSettlement]:
    for entry in entries:
        if entry["type"] == "PayoutAddressEntry":
            yield msgspec.convert(entry, PayoutAddressEntry)
        elif entry["type"] == "RecordSettlement":
            yield msgspec.convert(entry, RecordSettlement)
