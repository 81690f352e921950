"""The tables of a coordinator's SQLite database, and the migration from format version 1.

That migration only adds tables. Release 0.1.0 can open the database until `finish_migration`, so
an operator can go back to it to finish a round that it left open.
"""

import sqlite3

from hearthline.protocol.crypto import Digest

FORMAT_VERSION = 2

_VERSION_1_TABLES = """
CREATE TABLE pool (pool_id TEXT NOT NULL, checkpoint BLOB);
CREATE TABLE records (log_index INTEGER PRIMARY KEY, digest TEXT NOT NULL, data BLOB NOT NULL);
CREATE TABLE rounds (
    round_number INTEGER PRIMARY KEY,
    header TEXT NOT NULL,
    body TEXT NOT NULL  -- with placeholders for what `results`, `transfers` and `documents` hold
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
CREATE TABLE address_changes (
    key TEXT NOT NULL,
    sequence_number INTEGER NOT NULL,
    address TEXT,  -- NULL: revoked by a restore
    after_round INTEGER NOT NULL,
    PRIMARY KEY (key, sequence_number)
) WITHOUT ROWID;
"""
_VERSION_2_TABLES = """
CREATE TABLE IF NOT EXISTS transfers (
    round_number INTEGER NOT NULL,
    key TEXT NOT NULL,
    transfer_index INTEGER NOT NULL,
    vested INTEGER NOT NULL,
    forfeited INTEGER NOT NULL,
    transfer TEXT NOT NULL,
    PRIMARY KEY (round_number, key, transfer_index)
);
CREATE TABLE IF NOT EXISTS documents (  -- JSON in chunks, so that a download needs little memory
    name TEXT NOT NULL,
    chunk_index INTEGER NOT NULL,
    content BLOB NOT NULL,
    PRIMARY KEY (name, chunk_index)
);
CREATE TABLE IF NOT EXISTS settlements (number INTEGER PRIMARY KEY, summary TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS write_offs (
    settlement_number INTEGER NOT NULL,
    key TEXT NOT NULL,
    amount INTEGER NOT NULL,
    PRIMARY KEY (settlement_number, key)
) WITHOUT ROWID;
-- The last two tables are derived from the awards in `results`, the transfers and the settlements.
DROP TABLE IF EXISTS ledger_entries;
CREATE TABLE ledger_entries (
    round_number INTEGER NOT NULL,
    key TEXT NOT NULL,
    worker_reward INTEGER NOT NULL,
    validator_reward INTEGER NOT NULL,
    slashed INTEGER NOT NULL,
    vested INTEGER NOT NULL,
    forfeited INTEGER NOT NULL,
    previous_round INTEGER,  -- of the key's previous entry; an index would rewrite a page per key
    PRIMARY KEY (round_number, key)
) WITHOUT ROWID;
DROP TABLE IF EXISTS accounts;
CREATE TABLE accounts (
    key TEXT PRIMARY KEY,
    awarded INTEGER NOT NULL,
    vested INTEGER NOT NULL,
    forfeited INTEGER NOT NULL,
    paid INTEGER NOT NULL,
    last_round INTEGER NOT NULL  -- of the key's latest entry
) WITHOUT ROWID;
"""
_CONVERT_LEDGER = """
INSERT INTO ledger_entries
SELECT *, worker_reward + validator_reward, 0,
    lag(round_number) OVER (PARTITION BY key ORDER BY round_number)
FROM ledger ORDER BY round_number, key;
INSERT INTO accounts
SELECT key, sum(vested), sum(vested), 0, 0, max(round_number) FROM ledger_entries GROUP BY key;
"""


def prepare_schema(connection: sqlite3.Connection, pool_id: Digest) -> None:
    """Create or migrate the tables; raise if the database has a later version or another pool."""
    connection.execute("PRAGMA journal_mode = WAL")
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA cache_size = -32768")  # KiB; holds the index pages of one round
    version = _read_format_version(connection)
    if version > FORMAT_VERSION:
        raise sqlite3.DatabaseError(
            f"its format version is {version}, expected at most {FORMAT_VERSION}; "
            "upgrade Hearthline"
        )
    with connection:
        if version == 0:
            tables = _VERSION_1_TABLES + _VERSION_2_TABLES
            connection.executescript(f"BEGIN; {tables} PRAGMA user_version = {FORMAT_VERSION};")
            connection.execute("INSERT INTO pool VALUES (?, NULL)", (pool_id,))
        (stored_id,) = connection.execute("SELECT pool_id FROM pool").fetchone()
        if stored_id != pool_id:
            raise sqlite3.DatabaseError(f"it belongs to pool {stored_id}, expected {pool_id}")
        if version == 1:
            connection.executescript(f"BEGIN; {_VERSION_2_TABLES} {_CONVERT_LEDGER}")


def finish_migration(connection: sqlite3.Connection) -> None:
    """Drop the tables of format version 1, in the transaction that first writes later data."""
    if _read_format_version(connection) == 1:
        connection.execute("DROP TABLE ledger")
        connection.execute("DROP TABLE balances")
        connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")


def _read_format_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])
