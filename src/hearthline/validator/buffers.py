"""Keeps a round's large buffers: in memory up to a limit, and the rest in a temporary file."""

import asyncio
import contextlib
import os
import tempfile
import threading
from collections.abc import Hashable
from functools import cached_property
from io import FileIO
from pathlib import Path

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest, compute_digest

MEMORY_LIMIT = 3 * 2**29  # bytes of previews and row gradients


class BufferStore:
    """Maps keys to buffers that never change."""

    def __init__(self, directory: Path, memory_limit: int | None = None) -> None:
        self._memory_limit = MEMORY_LIMIT if memory_limit is None else memory_limit
        self._in_memory: dict[Hashable, Buffer] = {}
        self._memory_size = 0
        self._file_spans: dict[Hashable, tuple[int, int, Digest]] = {}  # offset, size, digest
        self._file_lock = threading.Lock()
        self._directory = directory
        self._open_files = contextlib.ExitStack()

    @cached_property
    def _file(self) -> FileIO:
        """Created at the first spill, so that a round which fits in memory needs no disk."""
        return self._open_files.enter_context(
            tempfile.TemporaryFile(buffering=0, dir=self._directory)
        )

    def close(self) -> None:
        """Free all buffers."""
        self._in_memory.clear()
        with self._file_lock:
            self._open_files.close()

    async def get_buffer(self, key: Hashable) -> Buffer | None:
        """Return the buffer of `key`, if it is intact. One in the file is copied to memory."""
        if key not in self._file_spans:
            return self._in_memory.get(key)
        return await asyncio.to_thread(self._read_from_file, *self._file_spans[key])

    async def add_buffer(self, key: Hashable, data: Buffer) -> None:
        """Keep `data` under `key`."""
        if key in self._in_memory:
            return
        if self._memory_size + len(data) <= self._memory_limit:
            self._memory_size += len(data)
            self._in_memory[key] = data
        else:
            await asyncio.to_thread(self._append_to_file, key, data)

    def remove_buffer(self, key: Hashable) -> None:
        """Free the memory of `key` for later buffers, which then cause no page faults."""
        self._memory_size -= len(self._in_memory.pop(key, b""))

    def _read_from_file(self, offset: int, size: int, digest: Digest) -> bytes | None:
        with contextlib.suppress(OSError):
            with self._file_lock:
                self._file.seek(offset)
                data = self._file.read(size)
            return data if compute_digest(data) == digest else None
        return None

    def _append_to_file(self, key: Hashable, data: Buffer) -> None:
        with self._file_lock:
            offset, remaining = self._file.seek(0, os.SEEK_END), memoryview(data)
            while remaining:
                remaining = remaining[self._file.write(remaining) :]
            self._file_spans[key] = offset, len(data), compute_digest(data)
