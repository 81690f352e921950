"""Follows the part of a log that earlier releases wrote, as far as no round runs in it."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from hearthline.compat.conversion import upgrade_state
from hearthline.compat.v1 import state as version_1
from hearthline.compat.v4 import state as version_4
from hearthline.compat.v5 import state as version_5
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import PayoutAddressEntry, RecordSettlement
from hearthline.protocol.genesis import Genesis, compute_pool_id, decode_genesis
from hearthline.protocol.pool_state import PoolState, build_initial_state, decode_state
from hearthline.protocol.version import PROTOCOL_VERSION


class _Format(msgspec.Struct):
    format_version: int


class LedgerEffect(NamedTuple):
    """An accepted entry that the database stores, and the `restored_refunds` before it."""

    entry: PayoutAddressEntry | RecordSettlement
    restored_refunds: tuple[tuple[int, str, int], ...]


class FrozenReplay:
    """The state after the records so far: `pool`, and its frozen form `state` before version 5."""

    def __init__(self, state: version_4.PoolState | PoolState) -> None:
        self.state = None if isinstance(state, PoolState) else state
        self.pool = state if isinstance(state, PoolState) else upgrade_state(state)
        self.has_opened_round = False
        self.drawn_keys: tuple[PublicKey, ...] = ()  # the validators of that round
        version_5.reset_status_version(self.pool)

    def apply_batch(
        self, writer_version: int, time_ms: int, entries: list[msgspec.Raw]
    ) -> list[LedgerEffect]:
        """Apply the JSON `entries` of a record before version 5, except those of a round."""
        state, decoded = self.state, list(map(msgspec.json.decode, entries))
        assert state is not None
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
            version_5.reset_status_version(self.pool)
        return [LedgerEffect(entry, refunds) for entry in _select_ledger_entries(accepted)]

    def apply_version_5_batch(
        self,
        genesis: Genesis,
        time_ms: int,
        entries: list[msgspec.Raw],
        max_round_number: int | None,
    ) -> list[LedgerEffect]:
        """Apply the JSON `entries` of a record of version 5, except those of a round."""
        self.state, pool, decoded = None, self.pool, list(map(msgspec.json.decode, entries))
        pool.time_ms = max(pool.time_ms, time_ms)
        refunds = tuple(pool.vesting.refunds.restored_refunds)
        accepted, drawn_keys = version_5.apply_batch(pool, genesis, decoded, max_round_number)
        self.drawn_keys += drawn_keys
        self.has_opened_round = version_5.has_open_round(pool)
        return [LedgerEffect(entry, refunds) for entry in _select_ledger_entries(accepted)]


def load_initial_state(genesis_json: bytes) -> tuple[PoolState, FrozenReplay | None]:
    """Return the state before the first log entry, and its replay if an earlier release made it."""
    genesis = decode_genesis(genesis_json)
    if genesis.configuration is None:
        module = version_1 if genesis.format_version == 1 else version_4
        replay = FrozenReplay(module.build_initial_state(genesis_json))
        return replay.pool, replay
    pool = build_initial_state(genesis, compute_pool_id(genesis_json), genesis.configuration)
    return pool, None if genesis.format_version == PROTOCOL_VERSION else FrozenReplay(pool)


def load_state(machine_state: bytes) -> tuple[PoolState, FrozenReplay | None]:
    """Return a checkpoint's state, and its replay if an earlier release wrote it."""
    match msgspec.msgpack.decode(machine_state, type=_Format).format_version:
        case 1:
            replay = FrozenReplay(version_1.decode_state(machine_state))
        case 2:
            replay = FrozenReplay(msgspec.msgpack.decode(machine_state, type=version_4.PoolState))
        case 3:
            replay = FrozenReplay(version_5.decode_state(machine_state))
        case _:
            return decode_state(machine_state), None
    return replay.pool, replay


def _select_ledger_entries(
    entries: list[version_4.Entry],
) -> Iterator[PayoutAddressEntry | RecordSettlement]:
    for entry in entries:
        if entry["type"] == "PayoutAddressEntry":
            yield msgspec.convert(entry, PayoutAddressEntry)
        elif entry["type"] == "RecordSettlement":
            yield msgspec.convert(entry, RecordSettlement)
