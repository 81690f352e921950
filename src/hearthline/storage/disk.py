"""Blocking file operations in threads, disk health, and files that are still being written."""

import asyncio
import contextlib
import errno
import itertools
import logging
import math
import os
import shutil
import sys
import threading
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Self, TypeVar

from blake3 import blake3

from hearthline.client.concurrency import Notifier
from hearthline.client.storage_transport import read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.timing import CHECK_INTERVAL_S

ResultT = TypeVar("ResultT")

WRITE_BUFFER_SIZE = 2**20
MAX_DEFERRED_FILES = 128

_SPEED_PROBE_SIZE = 2**20
_WRITEBACK_ERRORS = (errno.EIO, errno.ENOSPC, errno.EDQUOT)
_MAX_BUFFERED_CHUNKS = 512  # at most IOV_MAX
_WRITEBACK_SIZE = 2**22  # after this many bytes of a file, the disk starts to write them
# Uploads wait for a write slot, which bounds the bytes read per iteration of the event loop. A
# saturated node therefore still sends heartbeats and answers small requests promptly.
_WRITE_SLOT_COUNT = 8
_WRITE_THREAD_COUNT = 4
_SYNC_THREAD_COUNT = 32  # concurrent fsync calls share one journal commit
_READ_THREAD_COUNT = 4  # for clients' reads, which must not delay an fsync
_COMPUTE_THREAD_COUNT = 1  # more contend for the GIL; further cores get their own processes

_logger = logging.getLogger(__name__)


class Disk:
    """The file system that holds `partial_directory`. Its errors become retryable refusals."""

    def __init__(self, partial_directory: Path, reserved_size: int) -> None:
        shutil.rmtree(partial_directory, ignore_errors=True)
        partial_directory.mkdir(parents=True, exist_ok=True)
        self.error: OSError | None = None  # why the disk refuses writes
        self.is_slow = False  # compared with the disks of the peers
        self.free_size = shutil.disk_usage(partial_directory).free
        self.partial_files: set[PartialFile] = set()
        self.deferred_files: set[PartialFile] = set()  # that keep a full buffer for their one write
        self.write_slots = asyncio.Semaphore(_WRITE_SLOT_COUNT)
        self.partial_directory = partial_directory
        self.reserved_size = reserved_size
        self._sync_count = 0  # of operations in progress
        self._sync_progress_s = 0.0  # when one last ended, or the first of them started
        self._sync_failure_s = -math.inf
        self._check_start_s = math.inf  # of the running health check
        self._file_numbers = itertools.count()
        self._write_executor = ThreadPoolExecutor(_WRITE_THREAD_COUNT, "write")
        self._sync_executor = ThreadPoolExecutor(_SYNC_THREAD_COUNT, "sync")
        self._read_executor = ThreadPoolExecutor(_READ_THREAD_COUNT, "read")
        self._compute_executor = ThreadPoolExecutor(_COMPUTE_THREAD_COUNT, "compute")

    @property
    def has_lagging_check(self) -> bool:
        """Whether the running health check has waited long for the disk."""
        return time.monotonic() - self._check_start_s > timing.DISK_PROBE_LAG_S

    def close(self) -> None:
        """Let the threads exit once their operations have finished."""
        self._write_executor.shutdown(wait=False)
        self._sync_executor.shutdown(wait=False)
        self._read_executor.shutdown(wait=False)
        self._compute_executor.shutdown(wait=False)

    def check_writable(self, size: int = 0) -> None:
        """Refuse unless the disk accepts writes and has `size` free bytes."""
        if self.error is not None:
            raise _convert_error(self.error)
        if size > self.free_size:
            message = f"{size} bytes are needed, and {self.free_size} are free"
            raise _convert_error(OSError(errno.ENOSPC, message))

    def create_partial_file(self, size: int) -> "PartialFile":
        """Return a new file for `size` bytes, or with `size` 0, one that will not be fsynced."""
        self.check_writable(size)
        return PartialFile(self, self.partial_directory / str(next(self._file_numbers)), size)

    def run_operation(
        self, operation: Callable[[], ResultT], *, is_slow: bool = False
    ) -> asyncio.Future[ResultT]:
        """Run `operation` in a thread. Set `is_slow` if it waits for the device."""
        return _run_in_executor(self._sync_executor if is_slow else self._write_executor, operation)

    async def run_sync(self, operation: Callable[[], None]) -> None:
        """Run `operation`, which calls fsync. If it hangs or fails, the disk refuses writes."""
        if not self._sync_count:
            self._sync_progress_s = time.monotonic()
        self._sync_count += 1
        future = self.run_operation(operation, is_slow=True)
        future.add_done_callback(self._finish_sync)
        await asyncio.shield(future)  # the thread outlasts a cancelled request

    async def run_read(self, operation: Callable[[], ResultT]) -> ResultT:
        """Run `operation`, a short read for a client, in a thread that no write needs."""
        return await _run_in_executor(self._read_executor, operation)

    async def run_computation(self, operation: Callable[[], ResultT]) -> ResultT:
        """Run `operation`, which reads files and then needs the processor, in a thread."""
        return await _run_in_executor(self._compute_executor, operation)

    def start_operation(self, operation: Callable[[], None]) -> None:
        """Run `operation` in the background, unless the disk is closed."""
        with contextlib.suppress(RuntimeError):
            self._write_executor.submit(operation)

    def start_speed_probe(self) -> Future[None]:
        """Write a file to the device and read it back, in the background."""
        path = self.partial_directory / f"probe-{next(self._file_numbers)}"
        return self._sync_executor.submit(_write_and_read, path, _SPEED_PROBE_SIZE)

    async def monitor_health(self) -> None:
        """Keep `error` and `free_size` current, until cancelled."""
        loop = asyncio.get_running_loop()
        while True:
            try:
                self._check_start_s = time.monotonic()
                probe = loop.run_in_executor(self._write_executor, self._probe_disk)
                while not (await asyncio.wait([probe], timeout=timing.DISK_TIMEOUT_S))[0]:
                    self.error = OSError(
                        errno.ETIMEDOUT, f"no write in {timing.DISK_TIMEOUT_S:g} s"
                    )
                    _logger.error("the disk hangs: %s", self.error)
                probe.result()
                start_s = time.monotonic() - timing.DISK_TIMEOUT_S
                if self._sync_count and self._sync_progress_s < start_s:
                    raise OSError(errno.ETIMEDOUT, f"no fsync in {timing.DISK_TIMEOUT_S:g} s")
                if self._sync_failure_s < start_s:  # by then, the log counts the node as down
                    self.error = None
            except OSError as error:
                self._set_error(error)
            self._check_start_s = math.inf
            await asyncio.sleep(CHECK_INTERVAL_S)

    def _finish_sync(self, future: asyncio.Future[None]) -> None:
        self._sync_count -= 1
        self._sync_progress_s = time.monotonic()
        error = None if future.cancelled() else future.exception()
        cause = error and error.__cause__
        if isinstance(cause, OSError) and cause.errno in _WRITEBACK_ERRORS:
            self._sync_failure_s = time.monotonic()
            self._set_error(cause)

    def _set_error(self, error: OSError) -> None:
        if self.error is None:
            _logger.error("the disk refuses writes: %s", error)
        self.error = error

    def _probe_disk(self) -> None:
        self.partial_directory.mkdir(parents=True, exist_ok=True)
        self.free_size = shutil.disk_usage(self.partial_directory).free
        if self.free_size < self.reserved_size:
            message = f"{self.free_size} bytes are free, below the reserve of {self.reserved_size}"
            raise OSError(errno.ENOSPC, message)
        _write_and_read(self.partial_directory / "probe", 1)


class PartialFile:
    """An append-only temporary file with its digest. At most two buffers are in memory."""

    def __init__(self, disk: Disk, path: Path, expected_size: int) -> None:
        self.path = path
        self.size = 0
        self.written_size = 0
        # Gets the offset and the chunks of each write, in its thread and while they are cached.
        self.consume_chunks: Callable[[int, list[bytes]], None] | None = None
        self._disk = disk
        self._has_early_writeback = expected_size > 2 * _WRITEBACK_SIZE
        self._may_defer_write = 0 < expected_size <= 2 * WRITE_BUFFER_SIZE
        self._descriptor: int | None = None  # kept open: each system call hands over the GIL
        self._writeback_offset = 0
        self._hasher = blake3()
        self._unhashed_chunks = deque[bytes]()
        self._hash_lock = threading.Lock()  # never held during a disk operation
        self._chunks: list[bytes] = []
        self._buffered_size = 0
        self._write: asyncio.Future[None] | None = None
        self._write_lock = asyncio.Lock()
        self._write_finished = Notifier()
        disk.partial_files.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.discard()

    @property
    def has_failed(self) -> bool:
        """Whether the disk refused a write to this file."""
        return self._write is not None and self._write.done() and bool(self._write.exception())

    def get_blob(self) -> BlobRef:
        """Return the digest and size of the bytes appended so far."""
        self._hash_chunks()
        return BlobRef(self._hasher.hexdigest(), self.size)

    def append(self, chunk: bytes) -> None:
        """Buffer `chunk`. Await `drain` before appending much more."""
        self._unhashed_chunks.append(chunk)
        self._chunks.append(chunk)
        self._buffered_size += len(chunk)
        self.size += len(chunk)

    def get_unwritten_bytes(self) -> bytes | None:
        """Return the whole content, unless a part has left the buffer."""
        return b"".join(self._chunks) if self._buffered_size == self.size else None

    async def drain(self) -> None:
        """Start writing the buffer if it is full. A file that fits both buffers gets one write."""
        deferred_files = self._disk.deferred_files
        if len(self._chunks) >= _MAX_BUFFERED_CHUNKS:
            await self._start_write()
        elif self._buffered_size >= WRITE_BUFFER_SIZE and self not in deferred_files:
            if self._may_defer_write and len(deferred_files) < MAX_DEFERRED_FILES:
                deferred_files.add(self)
            else:
                await self._start_write()

    async def flush(self, finish: Callable[[], None] | None = None) -> None:
        """Write all appended bytes without fsync, and then call `finish` in the same thread."""
        if not await self._start_write(finish):
            raise RefusedError(ErrorCode.UNAVAILABLE, "the temporary file was discarded")
        await self._wait_for_write()

    async def read_chunks(self, size: int) -> AsyncGenerator[Buffer, None]:
        """Yield the first `size` bytes as they are written. Cancel this before `discard`."""

        def has_further_bytes() -> bool:
            return self.written_size > offset

        offset = 0
        while offset < size:
            await self._write_finished.wait_until(has_further_bytes)
            start, offset = offset, min(size, self.written_size)
            async with contextlib.aclosing(read_file(self.path, start, offset)) as chunks:
                async for chunk in chunks:
                    yield chunk

    def discard(self) -> None:
        """Delete the file once its pending write has finished."""

        def delete_file(write: asyncio.Future[None]) -> None:
            if not write.cancelled():  # else its thread may still use the descriptor
                write.exception()  # retrieved, so that asyncio does not log it
                self._disk.start_operation(self._delete_file)

        self._may_defer_write = False
        self._disk.deferred_files.discard(self)
        if self in self._disk.partial_files:
            self._disk.partial_files.remove(self)
            if self._write is not None:
                self._write.add_done_callback(delete_file)

    def _delete_file(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self.path.unlink(missing_ok=True)

    def _hash_chunks(self) -> None:
        """Each write calls this in its thread, so the event loop hashes only the last buffer."""
        with self._hash_lock:
            while self._unhashed_chunks:
                self._hasher.update(self._unhashed_chunks.popleft())

    def _write_chunks(self, chunks: list[bytes], end_offset: int) -> None:
        if self._descriptor is None:
            self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
        size = os.writev(self._descriptor, chunks[:_MAX_BUFFERED_CHUNKS]) if chunks else 0
        if size < sum(map(len, chunks)):
            remainder = memoryview(b"".join(chunks))[size:]
            while remainder:
                remainder = remainder[os.write(self._descriptor, remainder) :]
        # Otherwise the disk is idle until the fsync, and the link is idle during it. This advice
        # starts the writeback of dirty pages, and leaves them in the cache.
        size = end_offset - self._writeback_offset
        if sys.platform == "linux" and self._has_early_writeback and size >= _WRITEBACK_SIZE:
            os.posix_fadvise(self._descriptor, self._writeback_offset, size, os.POSIX_FADV_DONTNEED)
            self._writeback_offset = end_offset

    async def _wait_for_write(self) -> None:
        while self._write is not None and not self._write.done():
            await asyncio.wait([self._write])
        if self._write is not None:
            self._write.result()

    async def _start_write(self, finish: Callable[[], None] | None = None) -> bool:
        """Pass the buffer to a thread; return False if the file is discarded."""

        def write_chunks() -> None:
            self._hash_chunks()
            self._write_chunks(chunks, end_offset)
            if consume_chunks is not None:
                consume_chunks(offset, chunks)
            chunks.clear()
            if finish is not None:
                finish()

        def record_write(write: asyncio.Future[None]) -> None:
            self._disk.write_slots.release()
            if not write.cancelled() and write.exception() is None:
                self.written_size = end_offset
                self._write_finished.notify_all()

        async with self._write_lock:  # an interrupted request may overlap with its successor
            await self._wait_for_write()
            await self._disk.write_slots.acquire()
            offset, end_offset = self.size - self._buffered_size, self.size
            chunks, self._chunks, self._buffered_size = self._chunks, [], 0
            self._disk.deferred_files.discard(self)
            if self not in self._disk.partial_files:
                self._disk.write_slots.release()
                return False
            consume_chunks = self.consume_chunks
            self._write = self._disk.run_operation(write_chunks)
            self._write.add_done_callback(record_write)
            return True


def _write_and_read(path: Path, size: int) -> None:
    try:
        with path.open("wb", buffering=0) as file:
            file.write(os.urandom(size))  # a file system may compress zeros
            os.fsync(file.fileno())  # the page cache accepts writes while the device hangs
            if sys.platform == "linux":
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        path.read_bytes()
    finally:
        path.unlink(missing_ok=True)


def _run_in_executor(
    executor: ThreadPoolExecutor, operation: Callable[[], ResultT]
) -> asyncio.Future[ResultT]:
    def run_operation() -> ResultT:
        try:
            return operation()
        except OSError as error:
            raise _convert_error(error) from error

    return asyncio.get_running_loop().run_in_executor(executor, run_operation)


def _convert_error(error: OSError) -> RefusedError:
    if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
        return RefusedError(ErrorCode.STORAGE_FULL, f"the node's disk is full: {error.strerror}")
    return RefusedError(ErrorCode.UNAVAILABLE, f"the node's disk failed: {error.strerror}")
