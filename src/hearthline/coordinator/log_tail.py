"""The latest checkpoint and the last log records of a replica, which the log archive uploads."""

import itertools
from collections import deque
from typing import NamedTuple

from hearthline.coordinator.formats import Checkpoint
from hearthline.coordinator.log_archive_formats import Progress
from hearthline.coordinator.replication.log import LogRecord

MAX_TAIL_SIZE = 2**24  # bytes; the database has the earlier records since the checkpoint


class ReplayStart(NamedTuple):
    """A `checkpoint`, or None for the genesis record, and what the ledger held at that time."""

    checkpoint: Checkpoint | None
    progress: Progress
    settlement_count: int

    @property
    def log_index(self) -> int:
        """The index of the last record that the checkpoint includes."""
        return self.checkpoint.position.index if self.checkpoint else 0


class LogTail:
    """Consecutive records that end at the replica's position."""

    def __init__(self, start: ReplayStart) -> None:
        self.start = start
        self.last_index = 0
        self._items: deque[tuple[LogRecord, int]] = deque()  # each with the size of those before it
        self._total_size = 0

    @property
    def first_index(self) -> int:
        """The index of the first record in memory, or of the next one if there is none."""
        return self.last_index + 1 - len(self._items)

    def add_record(self, record: LogRecord) -> None:
        """Append the record that the replica has just applied."""
        self._items.append((record, self._total_size))
        self._total_size += len(record.data)
        self.last_index = record.position.index
        while self._total_size - self._items[0][1] > MAX_TAIL_SIZE:
            self._items.popleft()

    def set_start(self, start: ReplayStart) -> None:
        """Note a new checkpoint. One from a peer can be after the last record."""
        self.start = start
        if start.log_index != self.last_index:
            self._items.clear()
            self.last_index = start.log_index

    def compute_size(self, after_index: int) -> int:
        """Return the size of the records after `after_index`, but at most MAX_TAIL_SIZE."""
        if after_index >= self.last_index:
            return 0
        if after_index + 1 < self.first_index:
            return MAX_TAIL_SIZE
        return self._total_size - self._items[after_index - self.last_index][1]

    def list_records(self, after_index: int) -> list[LogRecord]:
        """Return the records after `after_index`, which must be in memory."""
        assert after_index + 1 >= self.first_index
        items = itertools.islice(reversed(self._items), max(0, self.last_index - after_index))
        return [record for record, _ in items][::-1]
