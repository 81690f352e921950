"""A coordinator's database: buffered writes and reads, all off the event loop.

Acknowledgements rest on the log, so no write here is on a request's path. The log is trimmed only
below the `durable_index` of a majority.
"""

import asyncio
import logging
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal, TypeVar, TypeVarTuple, get_args

from hearthline.coordinator.changes import Changes, LedgerChange, read_snapshot, write_changes
from hearthline.coordinator.concurrency import StallDetector, Waiters
from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot
from hearthline.coordinator.replication.log import LogRecord
from hearthline.coordinator.round_tables import ArchivedRound, ChunkQuery, read_chunk
from hearthline.coordinator.schema import prepare_schema
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.timing import CHECK_INTERVAL_S, MAX_RETRY_DELAY_S

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")
ReaderName = Literal["internal", "history"]  # for the archive and entries; for `settle` to read

DATABASE_FILE_NAME = "coordinator.db"
MAX_BUFFERED_ROUNDS = 4
MAX_BUFFERED_RECORDS = 100_000

_logger = logging.getLogger(__name__)


class _ConnectionThread:
    """One SQLite connection and the only thread that runs transactions on it."""

    def __init__(self, path: Path) -> None:
        self.connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self.stall_detector = StallDetector("a database transaction")
        self._executor = ThreadPoolExecutor(1, "database")

    async def run_transaction(
        self, function: Callable[[sqlite3.Connection, *Arguments], T], *arguments: *Arguments
    ) -> T:
        """Return `function(connection, *arguments)`; a database error is `unavailable`."""
        call = partial(self.call_in_transaction, function, *arguments)
        try:
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, self.stall_detector.run_call, call
            )
        except sqlite3.DatabaseError as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"database error: {error}") from error

    def call_in_transaction(
        self, function: Callable[[sqlite3.Connection, *Arguments], T], *arguments: *Arguments
    ) -> T:
        """Return `function(connection, *arguments)`, computed on the calling thread."""
        with self.connection:
            self.connection.execute("BEGIN")
            return function(self.connection, *arguments)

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
        self._snapshot_reader = _ConnectionThread(path)
        self._reserved_readers = {name: _ConnectionThread(path) for name in get_args(ReaderName)}
        self.durable_index = 0
        self.earliest_write_time = 0.0  # of a buffered round; monotonic
        self._changes = Changes()
        self._waiters = Waiters()
        self.ledger_version = 0  # the number of ledger changes since the start
        self._durable_ledger_version = 0
        self._write_failure: str | None = None

    def close(self) -> None:
        """Close the connections. Buffered changes are recovered from the log at the next start."""
        readers = (self._reader, self._bulk_reader, self._snapshot_reader)
        for thread in (*readers, *self._reserved_readers.values(), self._writer):
            thread.close()

    @property
    def is_backlogged(self) -> bool:
        """Whether the replica must stop applying records until the disk has caught up."""
        changes = self._changes
        return (
            changes.round_count >= MAX_BUFFERED_ROUNDS
            or len(changes.records) >= MAX_BUFFERED_RECORDS
        )

    def describe_failure(self) -> str | None:
        """Return the error of the last write, or a stall of a write or small read; else None."""
        return self._describe_write_failure() or self._reader.stall_detector.describe_stall()

    def add_record(self, record: LogRecord, format_version: int) -> None:
        """Buffer an applied log record."""
        self._changes.records.append(record)
        self._changes.is_version_1 &= format_version == 1

    def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Buffer a checkpoint, which replaces the records up to its position."""
        self._changes.checkpoint = checkpoint
        self._changes.is_version_1 &= checkpoint.format_version == 1

    def add_ledger_change(self, change: LedgerChange) -> None:
        """Buffer a final round, a payout address or a settlement. Later queries see it."""
        self._changes.ledger_changes.append(change)
        self._changes.round_count += isinstance(change, ArchivedRound)
        self._changes.is_version_1 &= isinstance(change, AddressChange)
        self.ledger_version += 1
        self._waiters.notify_topic("requested")

    def add_snapshot_rows(self, snapshot: Snapshot) -> None:
        """Buffer the payout addresses and write-offs of another database's `snapshot`."""
        changes: list[LedgerChange] = [*snapshot.address_changes, *snapshot.write_offs]
        for change in changes:
            self.add_ledger_change(change)

    def flush_changes(self) -> None:
        """Write the buffered changes now. Only for a database without `run_flushes`."""
        changes, self._changes = self._changes, Changes()
        self._writer.call_in_transaction(write_changes, changes)
        self._durable_ledger_version = self.ledger_version

    async def stream_chunks(self, chunks: Iterable[bytes | ChunkQuery]) -> AsyncIterator[bytes]:
        """Yield the content of `chunks`, reading one at a time."""
        for chunk in chunks:
            yield chunk if isinstance(chunk, bytes) else await self.run_query(read_chunk, chunk)

    async def run_query(
        self,
        query: Callable[[sqlite3.Connection, *Arguments], T],
        *arguments: *Arguments,
        is_bulk: bool = False,
    ) -> T:
        """Run `query` on a state that includes every ledger change added before this call."""
        await self._wait_for_flush()
        reader = self._bulk_reader if is_bulk else self._reader
        return await reader.run_transaction(query, *arguments)

    async def run_reserved_query(
        self,
        reader_name: ReaderName,
        query: Callable[[sqlite3.Connection, *Arguments], T],
        *arguments: *Arguments,
    ) -> T:
        """Like a bulk `run_query`, but on a connection whose queue no client can fill."""
        await self._wait_for_flush()
        return await self._reserved_readers[reader_name].run_transaction(query, *arguments)

    async def read_snapshot(self, after_index: int = 0) -> Snapshot:
        """Return a snapshot with every earlier ledger change. No public query delays it."""
        await self._wait_for_flush()
        return await self._snapshot_reader.run_transaction(read_snapshot, after_index)

    async def run_flushes(self) -> None:
        """Write buffered changes until cancelled."""
        while True:
            if self._durable_ledger_version == self.ledger_version:
                await self._waiters.wait_for_topic("requested", MAINTENANCE_INTERVAL_S)
            if self._changes.round_count:  # its write would take the GIL from the waiting polls
                await asyncio.sleep(self.earliest_write_time - time.monotonic())
            changes, self._changes, version = self._changes, Changes(), self.ledger_version
            await self._write_until_durable(changes)
            self.durable_index = max(self.durable_index, changes.last_index)
            self._durable_ledger_version, self._write_failure = version, None
            self._waiters.notify_topic("flushed")

    async def _wait_for_flush(self) -> None:
        version = self.ledger_version
        while self._durable_ledger_version < version:
            if failure := self._describe_write_failure():
                raise RefusedError(ErrorCode.UNAVAILABLE, failure)
            await self._waiters.wait_for_topic("flushed", CHECK_INTERVAL_S)

    def _describe_write_failure(self) -> str | None:
        return self._write_failure or self._writer.stall_detector.describe_stall()

    async def _write_until_durable(self, changes: Changes) -> None:
        while True:
            try:
                return await self._writer.run_transaction(write_changes, changes)
            except RefusedError as error:
                if self._write_failure is None:
                    _logger.error("cannot write the database; retrying: %s", error.refusal.message)
                self._write_failure = error.refusal.message
                self._waiters.notify_topic("flushed")
                await asyncio.sleep(MAX_RETRY_DELAY_S)
