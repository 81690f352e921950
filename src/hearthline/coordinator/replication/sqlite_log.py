"""The log of a pool with one coordinator, in an SQLite file."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from hearthline.coordinator.replication.log import (
    LOG_START,
    MAX_RECORD_SIZE,
    LogPosition,
    LogRecord,
    LogUnavailableError,
    chain_record,
    check_page,
)
from hearthline.protocol.errors import HearthlineError

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS records (log_index INTEGER PRIMARY KEY, digest TEXT, data BLOB);
CREATE TABLE IF NOT EXISTS head (id INTEGER PRIMARY KEY, log_index INTEGER, digest TEXT);
INSERT OR IGNORE INTO head VALUES (0, {LOG_START.index}, '{LOG_START.digest}');
PRAGMA user_version = {FORMAT_VERSION};
"""


class SqliteLog:
    """Implements `Log`. The file is locked exclusively, and one thread runs every statement."""

    def __init__(self, path: Path, name: str) -> None:
        self._name = name
        self._connection = _open_database(path)
        self._executor = ThreadPoolExecutor(1, "sqlite-log")
        self._appended = asyncio.Event()
        self._last_error = ""

    def close(self) -> None:
        """Finish the queued statements and close the file."""
        self._executor.shutdown()
        self._connection.close()

    async def append_record(self, previous: LogPosition, data: bytes) -> LogRecord | None:
        record = chain_record(previous, data)
        try:
            return await self._run_transaction(lambda: self._insert_record(previous, record))
        finally:
            self._appended.set()
            self._appended = asyncio.Event()

    async def read_head(self) -> LogPosition:
        return await self._run_transaction(self._select_head)

    async def read_records(self, after: LogPosition, timeout_s: float = 0.0) -> list[LogRecord]:
        appended = self._appended
        records = await self._run_transaction(lambda: self._select_page(after))
        if records or timeout_s <= 0:
            return records
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await appended.wait()
        return await self.read_records(after)

    async def trim_records(self, index: int) -> None:
        statement = "DELETE FROM records WHERE log_index <= ?"
        await self._run_transaction(lambda: self._connection.execute(statement, (index,)).close())

    def get_leader_name(self) -> str | None:
        return self._name

    async def _run_transaction(self, function: Callable[[], ResultT]) -> ResultT:
        def run_and_commit() -> ResultT:
            with self._connection:
                return function()

        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, run_and_commit)
        except sqlite3.DatabaseError as error:  # SQLite reports EIO on a read as corruption
            if str(error) != self._last_error:
                self._last_error = str(error)
                _logger.error("the log file is not usable: %s", error)
            raise LogUnavailableError(f"the log file is not usable: {error}") from error

    def _select_head(self) -> LogPosition:
        return LogPosition(
            *self._connection.execute("SELECT log_index, digest FROM head").fetchone()
        )

    def _insert_record(self, previous: LogPosition, record: LogRecord) -> LogRecord | None:
        position = (record.position.index, record.position.digest)
        if self._select_head() != previous:
            query = "SELECT 1 FROM records WHERE log_index = ? AND digest = ?"
            return record if self._connection.execute(query, position).fetchone() else None
        self._connection.execute("INSERT INTO records VALUES (?, ?, ?)", (*position, record.data))
        self._connection.execute("UPDATE head SET log_index = ?, digest = ?", position)
        return record

    def _select_page(self, after: LogPosition) -> list[LogRecord]:
        query = "SELECT log_index, digest, data FROM records WHERE log_index > ? ORDER BY log_index"
        records = []
        byte_count = 0
        with closing(self._connection.execute(query, (after.index,))) as rows:
            for index, digest, data in rows:
                records.append(LogRecord(LogPosition(index, digest), data))
                byte_count += len(digest) + len(data)
                if byte_count >= MAX_RECORD_SIZE:
                    break
        check_page(after, records, self._select_head())
        return records


def _open_database(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, timeout=1, check_same_thread=False)
    try:
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            raise sqlite3.DatabaseError(f"format version {version}, expected {FORMAT_VERSION}")
        connection.executescript(_SCHEMA)
    except sqlite3.DatabaseError as error:
        connection.close()
        raise HearthlineError(f"cannot open the log {path}: {error}") from error
    return connection
