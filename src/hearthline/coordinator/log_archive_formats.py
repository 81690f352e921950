"""The content and names of the log archive's objects, apart from private files."""

from sqlite3 import Connection
from typing import Literal

import msgspec

from hearthline.coordinator.formats import AddressChange, Checkpoint, WriteOff
from hearthline.coordinator.ledger_tables import read_summaries
from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.coordinator.round_tables import (
    list_document_chunks,
    list_record_chunks,
    read_chunk,
    read_last_round_number,
)
from hearthline.pool.log_archive import ROUND_SLOT_PREFIX, format_version
from hearthline.protocol.crypto import Digest, PublicKey, hash_tagged
from hearthline.protocol.genesis import StorageNode, compute_pool_id
from hearthline.protocol.pool_state import PoolState

_MAX_PAGE_SIZE = 2**23  # a page of stored records ends with the one that reaches this size
_SELECT_ROUND_SLOTS = """
SELECT round_number, json_extract(header, '$.body_digest')
FROM rounds WHERE round_number <= ? ORDER BY round_number
"""


class Progress(msgspec.Struct, frozen=True, order=True):
    """Orders the states of a pool across restores, each of which raises `storage_version`.

    A coordinator from before a restore can reach the restored `next_round_number` and finish one
    more round, so `storage_version` must precede `final_round_number`.
    """

    next_round_number: int = 0
    storage_version: int = 0
    final_round_number: int = 0

    def format_version(self, log_index: int) -> str:
        """Return the version of an object that is taken at `log_index`."""
        return format_version(*msgspec.structs.astuple(self), log_index)


def get_progress(pool: PoolState) -> Progress:
    """Return the progress of the state `pool`."""
    return Progress(pool.next_round_number, pool.storage_version, pool.final_round_number)


def parse_progress(version: str) -> Progress:
    """Return the progress in the `version` of a state or of payout addresses."""
    return Progress(*map(int, version.split("-")[:3]))


class OpenRound(msgspec.Struct, frozen=True):
    """What the open round can still affect."""

    batch_count: int = 0  # the most held-out batches that it can still take
    validators: tuple[PublicKey, ...] = ()


class LedgerIndex(msgspec.Struct, frozen=True):
    """The ledger's objects, and the rows that are in none of them."""

    round_slots: dict[int, str]  # by round number
    settlement_slots: list[str]
    write_offs: list[WriteOff]
    address_changes: list[AddressChange]  # since the last round


class SettlementIndex(msgspec.Struct, frozen=True):
    """The objects of the recorded settlements. A restore reads those instead of computing them."""

    slots: list[str]
    write_offs: list[WriteOff]


class CheckpointObject(msgspec.Struct, frozen=True):
    """Where a restore starts to replay the log: `checkpoint`, or else the genesis record."""

    checkpoint: Checkpoint | None
    ledger: LedgerIndex


class HeadObject(msgspec.Struct, frozen=True, kw_only=True):
    """The end of the archived log. The checkpoint and the segments have all before `records`."""

    format_version: Literal[2] = 2
    unix_time_s: float  # only for the operator to read
    genesis_json: bytes
    config_toml: bytes
    storage_nodes: tuple[StorageNode, ...]
    write_quorum: int
    position: LogPosition
    records: list[LogRecord]
    settlements: SettlementIndex


class StateObject(msgspec.Struct, frozen=True, kw_only=True):
    """The effect of a prefix of the log, without the open round, which no restore continues.

    Releases up to 0.5.0 stored it. A restore derives it from a `HeadObject`.
    """

    format_version: Literal[1] = 1
    progress: Progress
    unix_time_s: float  # only for the operator to read
    genesis_json: bytes
    config_toml: bytes
    storage_nodes: tuple[StorageNode, ...]
    write_quorum: int
    machine_state: bytes
    may_lack_settlements: bool
    open_round: OpenRound
    ledger: LedgerIndex

    @property
    def pool_id(self) -> Digest:
        """The hash of `genesis_json`."""
        return compute_pool_id(self.genesis_json)


class RoundObject(msgspec.Struct, frozen=True):
    """A final round, and the payout addresses that were logged since its predecessor."""

    record_json: bytes
    address_changes: list[AddressChange]


class _Format(msgspec.Struct):
    format_version: int


def decode_state_slot(content: bytes) -> HeadObject | StateObject:
    """Decode the `content` of an object in `STATE_SLOT`."""
    if msgspec.msgpack.decode(content, type=_Format).format_version == 1:
        return msgspec.msgpack.decode(content, type=StateObject)
    return msgspec.msgpack.decode(content, type=HeadObject)


def format_round_slot(round_number: int, body_digest: Digest) -> str:
    """Return the slot of a final round. A fork of the pool has other slots."""
    return f"{ROUND_SLOT_PREFIX}{round_number}-{body_digest[:16]}"


def read_round_slots(connection: Connection, last_round: int) -> dict[int, str]:
    """Return the slots of the rounds up to `last_round`."""
    rows = connection.execute(_SELECT_ROUND_SLOTS, (last_round,))
    return {number: format_round_slot(number, digest) for number, digest in rows}


def read_settlement_index(connection: Connection, settlement_count: int) -> SettlementIndex:
    """Return the index of the first `settlement_count` settlements."""
    write_offs = (WriteOff(*row) for row in connection.execute("SELECT * FROM write_offs"))
    return SettlementIndex(
        [  # after a restore, another settlement can get the number of an unacknowledged one
            f"settlement-{summary.number}-{hash_tagged('archived-settlement', summary)[:32]}"
            for summary in read_summaries(connection)[:settlement_count]
        ],
        [item for item in write_offs if item.settlement_number <= settlement_count],
    )


def read_records(connection: Connection, after_index: int) -> list[LogRecord]:
    """Return a page of the stored records after `after_index`; none if the next is not stored."""
    query = "SELECT log_index, digest, data FROM records WHERE log_index > ? ORDER BY log_index"
    records: list[LogRecord] = []
    size = 0
    for index, digest, data in connection.execute(query, (after_index,)):
        if index != after_index + 1 + len(records) or size >= _MAX_PAGE_SIZE:
            break
        records.append(LogRecord(LogPosition(index, digest), data))
        size += len(data)
    return records


def read_ledger_index(
    connection: Connection, final_round_number: int, settlement_count: int
) -> LedgerIndex:
    """Return the index of the ledger up to `final_round_number` and `settlement_count`."""
    settlements = read_settlement_index(connection, settlement_count)
    return LedgerIndex(
        read_round_slots(connection, final_round_number),
        settlements.slots,
        settlements.write_offs,
        read_address_changes(connection, final_round_number, final_round_number),
    )


def read_address_changes(
    connection: Connection, first_round: int, last_round: int
) -> list[AddressChange]:
    """Return the changes whose `after_round` is in an inclusive range."""
    query = "SELECT * FROM address_changes WHERE after_round BETWEEN ? AND ?"
    return [AddressChange(*row) for row in connection.execute(query, (first_round, last_round))]


def encode_round_object(connection: Connection, round_number: int) -> bytes:
    """Return the `RoundObject` of a stored round."""
    chunks = list_record_chunks(connection, round_number)
    previous_number = read_last_round_number(connection, round_number - 1)
    return msgspec.msgpack.encode(
        RoundObject(
            b"".join(read_chunk(connection, chunk) for chunk in chunks),
            read_address_changes(connection, previous_number, round_number - 1),
        )
    )


def read_settlement_json(connection: Connection, number: int) -> bytes:
    """Return the stored settlement `number`."""
    chunks = list_document_chunks(connection, f"settlements/{number}")
    return b"".join(read_chunk(connection, chunk) for chunk in chunks)
