"""Downloads of a round's blobs. Updates are kept for confirmations and for their leaf's sum."""

import asyncio
import contextlib
import itertools
import logging
import mmap
import tempfile
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np

from hearthline.client.hedging import compute_backoff_s
from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef

MEMORY_LIMIT = 2**30  # bytes of updates held in memory; the rest go to a temporary file
MAX_CONCURRENT_DOWNLOADS = 8

_logger = logging.getLogger(__name__)


class Downloads:
    """Fetches blobs until it succeeds: a validator that cannot fetch gives no answer."""

    def __init__(self, storage: StorageClient, directory: Path) -> None:
        self._storage = storage
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOADS)
        self._in_memory: dict[Digest, Buffer] = {}
        self._memory_size = 0
        self._free_buffers: list[memoryview] = []
        self._spill_offsets: dict[Digest, int] = {}
        self._spill_lock = threading.Lock()
        self._spill_file = tempfile.TemporaryFile(dir=directory, buffering=0)  # noqa: SIM115

    def close(self) -> None:
        """Free the kept updates."""
        self._in_memory.clear()
        self._free_buffers.clear()
        with self._spill_lock:
            self._spill_file.close()

    async def reserve_buffers(self, count: int, size: int) -> None:
        """Prepare memory for `count` updates of at most `size` bytes, within MEMORY_LIMIT.

        Writing to it now keeps page faults, which are slow in virtual machines, out of the burst.
        """
        count = min(count, (MEMORY_LIMIT - self._memory_size) // size)
        self._memory_size += count * size
        buffers = await asyncio.to_thread(np.ones, (count, size), np.uint8)
        self._free_buffers += [buffer.data for buffer in buffers]

    async def fetch_blob(self, blob: BlobRef, *, is_popular: bool = False) -> Buffer:
        """Download `blob` without keeping it."""
        return await _repeat_fetch(
            blob, lambda: self._storage.fetch_blob(blob, is_popular=is_popular)
        )

    async def fetch_part(self, blob: BlobRef, part: SumPart) -> Buffer:
        """Download `part` of the sum `blob`."""
        return await _repeat_fetch(blob, lambda: self._storage.fetch_part(blob, part))

    async def fetch_update(self, blob: BlobRef, *, is_high_priority: bool = False) -> Buffer:
        """Return the update `blob`, downloading it unless it is kept."""
        if blob.digest in self._in_memory:
            return self._in_memory[blob.digest]
        if blob.digest not in self._spill_offsets:
            async with contextlib.nullcontext() if is_high_priority else self._semaphore:
                data = await self.fetch_blob(blob)
                if self._free_buffers and blob.size <= len(self._free_buffers[-1]):
                    buffer = self._free_buffers.pop()[: blob.size]
                    buffer[:] = data
                    return self._in_memory.setdefault(blob.digest, buffer)
                if self._memory_size + blob.size <= MEMORY_LIMIT:
                    self._memory_size += blob.size
                    return self._in_memory.setdefault(blob.digest, data)
                await asyncio.to_thread(self._spill_update, blob.digest, data)
        offset = self._spill_offsets[blob.digest]
        mapping = mmap.mmap(self._spill_file.fileno(), 0, access=mmap.ACCESS_READ)
        return memoryview(mapping)[offset : offset + blob.size]

    def _spill_update(self, digest: Digest, data: Buffer) -> None:
        with self._spill_lock:
            offset, remaining = self._spill_file.tell(), memoryview(data)
            while remaining:
                remaining = remaining[self._spill_file.write(remaining) :]
            self._spill_offsets[digest] = offset


async def _repeat_fetch(blob: BlobRef, fetch: Callable[[], Awaitable[Buffer]]) -> Buffer:
    """Repeat `fetch` while no node has `blob`, since repair or a new upload may restore it."""
    retry_counts = itertools.count()
    while True:
        try:
            return await fetch()
        except RefusedError as error:
            _logger.warning("cannot fetch blob %s yet: %s", blob.digest, error)
            await asyncio.sleep(compute_backoff_s(next(retry_counts)))
