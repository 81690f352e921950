"""The one transaction that writes a coordinator's database, and the snapshot that reads it back."""

from collections.abc import Callable
from dataclasses import dataclass, field
from sqlite3 import Connection

import msgspec

from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot, WriteOff
from hearthline.coordinator.ledger_tables import (
    count_settlements,
    insert_entries,
    insert_settlement,
    insert_write_off,
)
from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.coordinator.round_tables import ArchivedRound, insert_round
from hearthline.coordinator.schema import finish_migration
from hearthline.protocol.ledger.settlements import RecordedSettlement

LedgerChange = (
    ArchivedRound | AddressChange | RecordedSettlement | WriteOff | Callable[[Connection], None]
)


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
        encoded = msgspec.msgpack.encode(changes.checkpoint)
        connection.execute("UPDATE pool SET checkpoint = ?", (encoded,))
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


def read_snapshot(connection: Connection, after_index: int = 0) -> Snapshot:
    """Return the checkpoint, the log records after it and every payout address.

    The result omits what a replica at `after_index` has applied.
    """
    (first_index,) = connection.execute("SELECT min(log_index) FROM records").fetchone()
    checkpoint = None
    if not (after_index and first_index and first_index <= after_index + 1):
        (checkpoint,) = connection.execute("SELECT checkpoint FROM pool").fetchone()
    query = "SELECT log_index, digest, data FROM records WHERE log_index > ? ORDER BY log_index"
    records = connection.execute(query, (after_index,))
    return Snapshot(
        msgspec.msgpack.decode(checkpoint, type=Checkpoint) if checkpoint else None,
        [LogRecord(LogPosition(index, digest), data) for index, digest, data in records],
        [AddressChange(*row) for row in connection.execute("SELECT * FROM address_changes")],
        count_settlements(connection),
        [WriteOff(*row) for row in connection.execute("SELECT * FROM write_offs")],
    )
