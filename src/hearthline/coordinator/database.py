"""A coordinator's database: buffered writes and reads, all off the event loop.

Acknowledgements rest on the log, so no write here is on a request's path. The log is trimmed only
below the `durable_index` of a majority.
"""

import asyncio
import logging
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from hearthline.coordinator.concurrency import Waiters
from hearthline.coordinator.formats import AddressChange, Checkpoint
from hearthline.coordinator.replication.log import LogRecord
from hearthline.coordinator.schema import Changes, prepare_schema, write_changes
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.records import RoundRecord

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

DATABASE_FILE_NAME = "coordinator.db"
FLUSH_INTERVAL_S = 1.0
MAX_BUFFERED_ROUNDS = 4
MAX_BUFFERED_RECORDS = 100_000

_logger = logging.getLogger(__name__)


class _ConnectionThread:
    """One SQLite connection and the only thread that runs transactions on it."""

    def __init__(self, path: Path) -> None:
        self.connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self._executor = ThreadPoolExecutor(1, "database")

    async def run_transaction(
        self, function: Callable[[sqlite3.Connection, *Arguments], T], *arguments: *Arguments
    ) -> T:
        """Return `function(connection, *arguments)`; a database error is `unavailable`."""

        def call_function() -> T:
            with self.connection:
                self.connection.execute("BEGIN")
                return function(self.connection, *arguments)

        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, call_function)
        except sqlite3.DatabaseError as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"database error: {error}") from error

    def close(self) -> None:
        """Finish the running transaction and close the connection."""
        self._executor.shutdown(cancel_futures=True)
        self.connection.close()


class Database:
    """Buffers the replica's changes and writes them in the background."""

    def __init__(self, path: Path, pool_id: Digest) -> None:
        try:
            self._writer = _ConnectionThread(path)
            prepare_schema(self._writer.connection, pool_id)
        except sqlite3.DatabaseError as error:
            raise HearthlineError(f"cannot use the database {path}: {error}") from error
        self._reader = _ConnectionThread(path)
        self._bulk_reader = _ConnectionThread(path)
        self.durable_index = 0
        self._changes = Changes()
        self._waiters = Waiters()
        self._ledger_version = 0
        self._durable_ledger_version = 0
        self._write_failure: str | None = None

    def close(self) -> None:
        """Close the connections. Buffered changes are recovered from the log at the next start."""
        for thread in (self._reader, self._bulk_reader, self._writer):
            thread.close()

    @property
    def is_backlogged(self) -> bool:
        """Whether the replica must stop applying records until the disk has caught up."""
        changes = self._changes
        return (
            len(changes.rounds) >= MAX_BUFFERED_ROUNDS
            or len(changes.records) >= MAX_BUFFERED_RECORDS
        )

    def add_record(self, record: LogRecord) -> None:
        """Buffer an applied log record."""
        self._changes.records.append(record)

    def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Buffer a checkpoint, which replaces the records up to its position."""
        self._changes.checkpoint = checkpoint

    def add_round(self, record: RoundRecord) -> None:
        """Buffer a final round with its ledger entries."""
        self._changes.rounds.append(record)
        self._request_flush()

    def add_address_change(self, change: AddressChange) -> None:
        """Buffer a payout address."""
        self._changes.address_changes.append(change)
        self._request_flush()

    async def run_query(
        self,
        query: Callable[[sqlite3.Connection, *Arguments], T],
        *arguments: *Arguments,
        is_bulk: bool = False,
    ) -> T:
        """Run `query` on a state that includes every round and address added before this call."""
        version = self._ledger_version
        while self._durable_ledger_version < version:
            if self._write_failure is not None:
                raise RefusedError(ErrorCode.UNAVAILABLE, self._write_failure)
            await self._waiters.wait_for_topic("flushed")
        reader = self._bulk_reader if is_bulk else self._reader
        return await reader.run_transaction(query, *arguments)

    async def run_flushes(self) -> None:
        """Write buffered changes until cancelled."""
        while True:
            if self._durable_ledger_version == self._ledger_version:
                await self._waiters.wait_for_topic("requested", FLUSH_INTERVAL_S)
            changes, self._changes, version = self._changes, Changes(), self._ledger_version
            await self._write_until_durable(changes)
            self.durable_index = max(self.durable_index, changes.last_index)
            self._durable_ledger_version, self._write_failure = version, None
            self._waiters.notify_topic("flushed")

    async def _write_until_durable(self, changes: Changes) -> None:
        while True:
            try:
                return await self._writer.run_transaction(write_changes, changes)
            except RefusedError as error:
                if self._write_failure is None:
                    _logger.error("cannot write the database; retrying: %s", error.refusal.message)
                self._write_failure = error.refusal.message
                self._waiters.notify_topic("flushed")
                await asyncio.sleep(FLUSH_INTERVAL_S)

    def _request_flush(self) -> None:
        self._ledger_version += 1
        self._waiters.notify_topic("requested")
