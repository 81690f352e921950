"""Downloads of a round's blobs. A screened update is kept for repeated row checks."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial

from hearthline.client.retries import retry_refusals
from hearthline.client.storage import MAX_BATCHED_BLOB_SIZE, StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.genesis import BlobRef
from hearthline.validator.buffers import BufferStore
from hearthline.validator.read_batches import ReadBatches

MAX_CONCURRENT_DOWNLOADS = 32  # only bounds memory: a burst needs about 4 on warm connections
# Of measured updates. Only the repeated row checks of the last wave have no time for a download.
MAX_RETAINED_SIZE = 2**29


class Downloads:
    """Fetches blobs until it succeeds: a validator that cannot fetch gives no answer."""

    def __init__(self, storage: StorageClient, buffers: BufferStore) -> None:
        self._storage = storage
        self._buffers = buffers
        self._retained: deque[BlobRef] = deque()
        self._retained_size = 0
        self.batches: ReadBatches | None = None  # set if a round has enough updates to fill them
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOADS)

    async def fetch_blob(self, blob: BlobRef, *, is_relayed: bool = False) -> Buffer:
        """Download `blob` without keeping it."""
        fetch = partial(self._storage.fetch_blob, blob, is_relayed=is_relayed)
        return await retry_refusals(fetch, f"fetch blob {blob.digest}")

    async def fetch_part(self, blob: BlobRef, part: SumPart) -> Buffer:
        """Download `part` of the sum `blob`."""
        fetch = partial(self._storage.fetch_part, blob, part)
        return await retry_refusals(fetch, f"fetch blob {blob.digest}")

    async def fetch_update(
        self,
        blob: BlobRef,
        *,
        is_high_priority: bool = False,
        compute_preview: Callable[[], Awaitable[Buffer]] | None = None,
    ) -> Buffer:
        """Return the update `blob`, downloading it unless it is kept.

        With `compute_preview`, `blob` is a preview, which storage nodes may lose.
        """
        if (kept := await self._buffers.get_buffer(blob.digest)) is not None:
            return kept
        async with contextlib.nullcontext() if is_high_priority else self._semaphore:
            if compute_preview is None:
                data = await self.fetch_blob(blob)
            else:
                data = await self._storage.fetch_preview(blob) or await compute_preview()
            with contextlib.suppress(OSError):  # on a full disk, each use downloads it again
                await self._buffers.add_buffer(blob.digest, data)
            return data

    async def prefetch_in_batch(self, blob: BlobRef, *, is_urgent: bool) -> None:
        """Try to keep the update `blob` for `fetch_update`, if it can share a request."""
        if self.batches and blob.holders and blob.size <= MAX_BATCHED_BLOB_SIZE:
            with contextlib.suppress(OSError):
                if data := await self.batches.fetch_blob(blob, is_urgent=is_urgent):
                    await self._buffers.add_buffer(blob.digest, data)

    def retire_update(self, blob: BlobRef) -> None:
        """Keep the measured `blob` only until MAX_RETAINED_SIZE later bytes have been measured."""
        self._retained.append(blob)
        self._retained_size += blob.size
        while self._retained_size > MAX_RETAINED_SIZE:
            self.release_update(oldest := self._retained.popleft())
            self._retained_size -= oldest.size

    def release_update(self, blob: BlobRef) -> None:
        """Stop keeping `blob`."""
        self._buffers.remove_buffer(blob.digest)
