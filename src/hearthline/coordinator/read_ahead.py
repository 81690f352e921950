"""Buffers new log records during a catch-up, which can take longer than the log keeps them."""

import asyncio
from collections import deque
from contextlib import suppress

from hearthline.coordinator.replication.log import (
    Log,
    LogPosition,
    LogRecord,
    LogTrimmedError,
    LogUnavailableError,
    check_page,
)
from hearthline.timing import COORDINATOR_TIMEOUT_S, MIN_RETRY_DELAY_S

MAX_BUFFER_SIZE = 512 * 2**20  # beyond it, the oldest records are dropped and need another snapshot


class ReadAheadBuffer:
    """Holds the consecutive records of `log` that were appended since `start_reading`."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._records: deque[LogRecord] = deque()
        self._task: asyncio.Task[None] | None = None

    def start_reading(self, tasks: asyncio.TaskGroup) -> None:
        """Start to fill the buffer in a task of `tasks`, unless that is running."""
        self._task = self._task or tasks.create_task(self._read_records())

    def stop_reading(self, after: LogPosition) -> list[LogRecord]:
        """Stop, and return the records that follow `after`; if there is a gap, do nothing."""
        if self._task is None or not self._records:
            return []
        if self._records[0].position.index > after.index + 1:
            return []
        self._task.cancel()
        records = [record for record in self._records if record.position.index > after.index]
        self._task, self._records = None, deque()
        if records:
            check_page(after, records, records[-1].position)
        return records

    async def _read_records(self) -> None:
        records = self._records
        while True:
            with suppress(LogTrimmedError, LogUnavailableError):
                position, size = await self._log.read_head(), 0
                records.clear()
                while True:
                    for record in await self._log.read_records(position, COORDINATOR_TIMEOUT_S):
                        records.append(record)
                        position, size = record.position, size + len(record.data)
                    while size > MAX_BUFFER_SIZE:
                        size -= len(records.popleft().data)
            await asyncio.sleep(MIN_RETRY_DELAY_S)
