"""Tells a directory that its owner has left from a copy of an earlier state of it."""

import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hearthline.timing import SILENCE_TIMEOUT_S

_MAX_CHANGE_DURATION_NS = int(SILENCE_TIMEOUT_S * 10**9)


class DirectoryStamp:
    """Records the inode and the change time of the directory `path` in a file beside it.

    No tool that copies files can set these, so only a snapshot of the device keeps them. The file
    needs no fsync: without a matching stamp, a restore only asks for more evidence.
    """

    def __init__(self, path: Path) -> None:
        self.is_valid = False  # only the owner has changed the directory since `mark_valid`
        self._path = path
        self._stamp_path = path.with_suffix(".stamp")
        self._lock = threading.Lock()
        self._change_count = 0  # in progress
        with suppress(OSError, ValueError):
            inode, min_ns, max_ns = map(int, self._stamp_path.read_bytes().split())
            status = path.stat()
            self.is_valid = status.st_ino == inode and min_ns <= status.st_ctime_ns <= max_ns

    def mark_valid(self) -> None:
        """Record that the directory's content is current."""
        self.is_valid = True
        self._write_stamp(0)

    @contextmanager
    def record_change(self) -> Iterator[None]:
        """Keep a valid stamp valid, also if the process is killed during the change."""
        self._write_stamp(1)
        try:
            yield
        finally:
            self._write_stamp(-1)

    def _write_stamp(self, added_count: int) -> None:
        with self._lock, suppress(OSError):
            self._change_count += added_count
            if self.is_valid:
                status = self._path.stat()
                end_ns = time.time_ns() + _MAX_CHANGE_DURATION_NS
                max_ns = end_ns if self._change_count else status.st_ctime_ns
                content = b"%020d %020d %020d\n" % (status.st_ino, status.st_ctime_ns, max_ns)
                # A truncation would leave no stamp for a moment.
                with open(os.open(self._stamp_path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                    file.write(content)
