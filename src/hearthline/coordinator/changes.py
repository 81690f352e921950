"""The one transaction that writes a coordinator's database, and the snapshot that reads it back."""

from collections.abc import Callable
from dataclasses import dataclass, field
from sqlite3 import SQLITE_LIMIT_LENGTH, Connection

import msgspec

from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot, WriteOff
from hearthline.coordinator.ledger_tables import (
    count_settlements,
    insert_entries,
    insert_settlement,
    insert_write_off,
)
from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.coordinator.round_tables import ArchivedRound, insert_document, insert_round
from hearthline.coordinator.schema import finish_migration
from hearthline.protocol.ledger.settlements import RecordedSettlement

LedgerChange = (
    ArchivedRound | AddressChange | RecordedSettlement | WriteOff | Callable[[Connection], None]
)
_CHECKPOINT_DOCUMENT = "checkpoint"  # the bytes that exceed the column `pool.checkpoint`
_POOL_ROW_OVERHEAD = 128  # SQLite's length limit applies to the whole row


@dataclass
class Changes:
    """The effects of consecutive log records, which become durable together."""

    records: list[LogRecord] = field(default_factory=list)
    ledger_changes: list[LedgerChange] = field(default_factory=list)  # in the order of the log
    checkpoint: Checkpoint | None = None
    round_count: int = 0
    is_version_1: bool = True  # release 0.1.0 could have written all of them

    @property
    def last_index(self) -> int:
        """The log index that these changes reach, or 0."""
        record_index = self.records[-1].position.index if self.records else 0
        return max(record_index, self.checkpoint.position.index if self.checkpoint else 0)


def write_changes(connection: Connection, changes: Changes) -> None:
    """Write `changes` in the open transaction. Rows that are already stored are left unchanged."""
    # Otherwise the page cache would grow with the database until it reaches `cache_size`.
    connection.execute("PRAGMA shrink_memory")
    if not changes.is_version_1:
        finish_migration(connection)
    checkpoint_index = 0
    if changes.checkpoint is not None:
        checkpoint_index = changes.checkpoint.position.index
        write_checkpoint(connection, changes.checkpoint)
        connection.execute("DELETE FROM records WHERE log_index <= ?", (checkpoint_index,))
    connection.executemany(
        "INSERT OR IGNORE INTO records VALUES (?, ?, ?)",
        (
            (record.position.index, record.position.digest, record.data)
            for record in changes.records
            if record.position.index > checkpoint_index
        ),
    )
    for change in changes.ledger_changes:
        if isinstance(change, ArchivedRound):
            if insert_round(connection, change):
                insert_entries(connection, change)
        elif isinstance(change, AddressChange):
            statement = "INSERT OR IGNORE INTO address_changes VALUES (?, ?, ?, ?)"
            connection.execute(statement, msgspec.structs.astuple(change))
        elif isinstance(change, RecordedSettlement):
            insert_settlement(connection, change)
        elif isinstance(change, WriteOff):
            insert_write_off(connection, change)
        else:
            change(connection)


def write_checkpoint(connection: Connection, checkpoint: Checkpoint) -> None:
    """Replace the stored checkpoint. One that fits a single value stays readable by 0.5.0."""
    encoded = memoryview(msgspec.msgpack.encode(checkpoint))
    max_size = connection.getlimit(SQLITE_LIMIT_LENGTH) - _POOL_ROW_OVERHEAD
    connection.execute("UPDATE pool SET checkpoint = ?", (encoded[:max_size],))
    connection.execute("DELETE FROM documents WHERE name = ?", (_CHECKPOINT_DOCUMENT,))
    insert_document(connection, _CHECKPOINT_DOCUMENT, encoded[max_size:])


def read_checkpoint(connection: Connection) -> Checkpoint | None:
    """Return the stored checkpoint, if there is one."""
    (start,) = connection.execute("SELECT checkpoint FROM pool").fetchone()
    if not start:
        return None
    query = "SELECT content FROM documents WHERE name = ? ORDER BY chunk_index"
    chunks = (chunk for (chunk,) in connection.execute(query, (_CHECKPOINT_DOCUMENT,)))
    return msgspec.msgpack.decode(b"".join((start, *chunks)), type=Checkpoint)


def read_snapshot(connection: Connection, after_index: int = 0) -> Snapshot:
    """Return the checkpoint, the log records after it and every payout address.

    The result omits what a replica at `after_index` has applied.
    """
    (first_index,) = connection.execute("SELECT min(log_index) FROM records").fetchone()
    checkpoint = None
    if not (after_index and first_index and first_index <= after_index + 1):
        checkpoint = read_checkpoint(connection)
    query = "SELECT log_index, digest, data FROM records WHERE log_index > ? ORDER BY log_index"
    records = connection.execute(query, (after_index,))
    return Snapshot(
        checkpoint,
        [LogRecord(LogPosition(index, digest), data) for index, digest, data in records],
        [AddressChange(*row) for row in connection.execute("SELECT * FROM address_changes")],
        count_settlements(connection),
        [WriteOff(*row) for row in connection.execute("SELECT * FROM write_offs")],
    )
