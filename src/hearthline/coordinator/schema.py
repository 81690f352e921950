"""The tables of a coordinator's SQLite database, and the one transaction that writes them."""

import sqlite3
from dataclasses import dataclass, field

import msgspec

from hearthline.coordinator.formats import AddressChange, Checkpoint
from hearthline.coordinator.replication.log import LogRecord
from hearthline.protocol.crypto import Digest
from hearthline.protocol.records import RoundRecord

FORMAT_VERSION = 1

_SCHEMA = """
CREATE TABLE pool (pool_id TEXT NOT NULL, checkpoint BLOB);
CREATE TABLE records (log_index INTEGER PRIMARY KEY, digest TEXT NOT NULL, data BLOB NOT NULL);
CREATE TABLE rounds (
    round_number INTEGER PRIMARY KEY,
    header TEXT NOT NULL,
    body TEXT NOT NULL  -- with empty lists of updates and validators, which are in `results`
);
CREATE TABLE results (
    round_number INTEGER NOT NULL,
    kind TEXT NOT NULL CHECK (kind IN ('updates', 'validators')),
    key TEXT NOT NULL,
    result_index INTEGER NOT NULL,
    reward INTEGER NOT NULL,
    slashed INTEGER NOT NULL,
    result TEXT NOT NULL,
    PRIMARY KEY (round_number, kind, key)
);
CREATE TABLE ledger (
    round_number INTEGER NOT NULL,
    key TEXT NOT NULL,
    worker_reward INTEGER NOT NULL,
    validator_reward INTEGER NOT NULL,
    slashed INTEGER NOT NULL,
    PRIMARY KEY (round_number, key)
) WITHOUT ROWID;
CREATE TABLE balances (key TEXT PRIMARY KEY, balance INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE address_changes (
    key TEXT NOT NULL,
    sequence_number INTEGER NOT NULL,
    address TEXT,  -- NULL: revoked by a restore
    after_round INTEGER NOT NULL,
    PRIMARY KEY (key, sequence_number)
) WITHOUT ROWID;
"""

# `executemany` would reacquire the GIL for every row, and one statement would copy the whole round.
_RESULTS_PER_STATEMENT = 500
_INSERT_RESULTS = """
INSERT INTO results
SELECT :round_number, :kind, json_extract(value, :key_path), :start + key,
    json_extract(value, '$.reward'), coalesce(json_extract(value, '$.slashed'), 0), value
FROM json_each(CAST(:results AS TEXT))
"""
_INSERT_LEDGER = """
INSERT INTO ledger
SELECT round_number, key, sum(reward * (kind = 'updates')), sum(reward * (kind = 'validators')),
    sum(slashed)
FROM results WHERE round_number = ? GROUP BY key
"""
_UPDATE_BALANCES = """
INSERT INTO balances
SELECT key, worker_reward + validator_reward AS reward
FROM ledger WHERE round_number = ? AND reward > 0
ON CONFLICT (key) DO UPDATE SET balance = balance + excluded.balance
"""


@dataclass
class Changes:
    """The effects of consecutive log records, which become durable together."""

    records: list[LogRecord] = field(default_factory=list)
    rounds: list[RoundRecord] = field(default_factory=list)
    address_changes: list[AddressChange] = field(default_factory=list)
    checkpoint: Checkpoint | None = None

    @property
    def last_index(self) -> int:
        """The log index that these changes reach, or 0."""
        record_index = self.records[-1].position.index if self.records else 0
        return max(record_index, self.checkpoint.position.index if self.checkpoint else 0)


def prepare_schema(connection: sqlite3.Connection, pool_id: Digest) -> None:
    """Create the tables in an empty database; raise if it has another version or pool."""
    connection.execute("PRAGMA journal_mode = WAL")
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA cache_size = -32768")  # KiB; holds the index pages of one round
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        with connection:
            connection.executescript(f"BEGIN; {_SCHEMA} PRAGMA user_version = {FORMAT_VERSION};")
            connection.execute("INSERT INTO pool VALUES (?, NULL)", (pool_id,))
    elif version != FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"its format version is {version}, expected {FORMAT_VERSION}")
    (stored_id,) = connection.execute("SELECT pool_id FROM pool").fetchone()
    if stored_id != pool_id:
        raise sqlite3.DatabaseError(f"it belongs to pool {stored_id}, expected {pool_id}")


def write_changes(connection: sqlite3.Connection, changes: Changes) -> None:
    """Write `changes` in the open transaction. Rows that are already stored are left unchanged."""
    # Otherwise the page cache would grow with the database until it reaches `cache_size`.
    connection.execute("PRAGMA shrink_memory")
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
    connection.executemany(
        "INSERT OR IGNORE INTO address_changes VALUES (?, ?, ?, ?)",
        map(msgspec.structs.astuple, changes.address_changes),
    )
    for round_record in changes.rounds:
        _insert_round(connection, round_record)


def _insert_round(connection: sqlite3.Connection, record: RoundRecord) -> None:
    round_number = record.header.round_number
    body = msgspec.structs.replace(record.body, updates=[], validators=[])
    cursor = connection.execute(
        "INSERT OR IGNORE INTO rounds VALUES (?, CAST(? AS TEXT), CAST(? AS TEXT))",
        (round_number, msgspec.json.encode(record.header), msgspec.json.encode(body)),
    )
    if cursor.rowcount == 0:
        return
    for kind, key_path in (("updates", "$.commit.key"), ("validators", "$.key")):
        results = getattr(record.body, kind)
        values = {"round_number": round_number, "kind": kind, "key_path": key_path}
        for start in range(0, len(results), _RESULTS_PER_STATEMENT):
            chunk = msgspec.json.encode(results[start : start + _RESULTS_PER_STATEMENT])
            connection.execute(_INSERT_RESULTS, values | {"start": start, "results": chunk})
    connection.execute(_INSERT_LEDGER, (round_number,))
    connection.execute(_UPDATE_BALANCES, (round_number,))
