"""A model of a slow disk inside one Python process. Its child processes, such as etcd, are exempt.

A limit on the block device would need a cgroup, which outlives a crashed run.
"""

import io
import os
import stat
import threading
import time
from pathlib import Path
from typing import Any

_MIN_OPERATION_SIZE = 50_000  # a seek or a journal commit: 0.5 ms at 100 MB/s


class DiskQueue:
    """Serves operations one at a time, at the bytes per second in `rate_path`; 0 is unlimited."""

    def __init__(self, rate_path: Path) -> None:
        self._rate_descriptor = os.open(rate_path, os.O_RDONLY)
        self._lock = threading.Lock()

    def wait_for_transfer(self, size: int) -> None:
        """Block until the earlier operations and `size` bytes have passed."""
        if self._read_rate():
            with self._lock:
                if bytes_per_s := self._read_rate():
                    time.sleep(max(size, _MIN_OPERATION_SIZE) / bytes_per_s)

    def _read_rate(self) -> int:
        return os.fstat(self._rate_descriptor).st_size


def set_disk_rate(rate_path: Path, bytes_per_s: int) -> None:
    """Store `bytes_per_s` as the size of a sparse file, which changes atomically."""
    with rate_path.open("ab") as file:
        file.truncate(bytes_per_s)


def throttle_syncs(queue: DiskQueue) -> None:
    """Make each `os.fsync` of this process pass the whole file through `queue`."""
    sync_file = os.fsync

    def sync_slowly(descriptor: Any) -> None:
        status = os.fstat(descriptor)
        queue.wait_for_transfer(status.st_size if stat.S_ISREG(status.st_mode) else 0)
        sync_file(descriptor)

    os.fsync = sync_slowly  # type: ignore[assignment]


def throttle_reads(queue: DiskQueue, directory: Path) -> None:
    """Pass `os.pread` and binary reads in `directory` through `queue`, as if uncached."""
    open_file, read_range = io.open, os.pread

    class SlowFile(io.FileIO):
        def read(self, size: int | None = -1) -> bytes:
            queue.wait_for_transfer(len(data := super().read(size)))
            return data

    def open_slowly(path: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if mode == "rb" and isinstance(path, Path) and path.is_relative_to(directory):
            return SlowFile(path)
        return open_file(path, mode, *arguments, **options)

    def read_range_slowly(descriptor: int, size: int, offset: int) -> bytes:
        queue.wait_for_transfer(size)
        return read_range(descriptor, size, offset)

    io.open, os.pread = open_slowly, read_range_slowly  # type: ignore[assignment]
