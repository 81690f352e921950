"""Downloads of a round's blobs, which are kept until their leaf is summed."""

import asyncio
import contextlib
import logging
import mmap
import tempfile
from pathlib import Path

import numpy as np

from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef

MEMORY_LIMIT = 2**30  # bytes of updates held in memory; the rest go to a temporary file
MAX_CONCURRENT_DOWNLOADS = 8
RETRY_DELAY_S = 0.25

_logger = logging.getLogger(__name__)


class Downloads:
    """Fetches blobs until it succeeds: a validator that cannot fetch stays silent."""

    def __init__(self, storage: StorageClient, directory: Path) -> None:
        self._storage = storage
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOADS)
        self._in_memory: dict[Digest, Buffer] = {}
        self._memory_size = 0
        self._free_buffers: list[memoryview] = []
        self._spill_offsets: dict[Digest, int] = {}
        self._spill_file = tempfile.TemporaryFile(dir=directory)  # noqa: SIM115

    def close(self) -> None:
        """Free the kept updates."""
        self._in_memory.clear()
        self._free_buffers.clear()
        self._spill_file.close()

    async def reserve_buffers(self, count: int, size: int) -> None:
        """Prepare memory for `count` updates of at most `size` bytes, within MEMORY_LIMIT.

        Writing to it now keeps page faults out of the reveal burst (journal/storm.md).
        """
        count = min(count, (MEMORY_LIMIT - self._memory_size) // size)
        self._memory_size += count * size
        buffers = await asyncio.to_thread(np.ones, (count, size), np.uint8)
        self._free_buffers += [buffer.data for buffer in buffers]

    async def fetch_blob(self, blob: BlobRef, *, is_popular: bool = False) -> Buffer:
        """Download `blob` without keeping it."""
        while True:
            try:
                return await self._storage.fetch_blob(blob, is_popular=is_popular)
            except RefusedError as error:
                _logger.warning("cannot fetch blob %s yet: %s", blob.digest, error)
                await asyncio.sleep(RETRY_DELAY_S)

    async def fetch_update(self, blob: BlobRef, *, is_urgent: bool = False) -> Buffer:
        """Return the update `blob`, downloading it unless it is kept."""
        if blob.digest in self._in_memory:
            return self._in_memory[blob.digest]
        if blob.digest not in self._spill_offsets:
            async with contextlib.nullcontext() if is_urgent else self._semaphore:
                data = await self.fetch_blob(blob)
            if self._free_buffers:
                buffer = self._free_buffers.pop()[: blob.size]
                buffer[:] = data
                return self._in_memory.setdefault(blob.digest, buffer)
            if self._memory_size + blob.size <= MEMORY_LIMIT:
                self._memory_size += blob.size
                return self._in_memory.setdefault(blob.digest, data)
            self._spill_offsets[blob.digest] = self._spill_file.tell()
            self._spill_file.write(data)
            self._spill_file.flush()
        offset = self._spill_offsets[blob.digest]
        mapping = mmap.mmap(self._spill_file.fileno(), 0, access=mmap.ACCESS_READ)
        return memoryview(mapping)[offset : offset + blob.size]
