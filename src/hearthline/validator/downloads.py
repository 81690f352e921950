"""Downloads of a round's blobs. Updates are kept for confirmations and for their leaf's sum."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable

from hearthline.client.failover import compute_backoff_s
from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.validator.buffers import BufferStore

MAX_CONCURRENT_DOWNLOADS = 32  # only bounds memory: a burst needs about 4 on warm connections

_logger = logging.getLogger(__name__)


class Downloads:
    """Fetches blobs until it succeeds: a validator that cannot fetch gives no answer."""

    def __init__(self, storage: StorageClient, buffers: BufferStore) -> None:
        self._storage = storage
        self._buffers = buffers
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOADS)

    async def fetch_blob(self, blob: BlobRef, *, is_relayed: bool = False) -> Buffer:
        """Download `blob` without keeping it."""
        return await _repeat_fetch(
            blob, lambda: self._storage.fetch_blob(blob, is_relayed=is_relayed)
        )

    async def fetch_part(self, blob: BlobRef, part: SumPart) -> Buffer:
        """Download `part` of the sum `blob`."""
        return await _repeat_fetch(blob, lambda: self._storage.fetch_part(blob, part))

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
        if (kept := self._buffers.get_buffer(blob.digest)) is not None:
            return kept
        async with contextlib.nullcontext() if is_high_priority else self._semaphore:
            if compute_preview is None:
                data = await self.fetch_blob(blob)
            else:
                data = await self._storage.fetch_preview(blob) or await compute_preview()
            return await self._buffers.add_buffer(blob.digest, data)


async def _repeat_fetch(blob: BlobRef, fetch: Callable[[], Awaitable[Buffer]]) -> Buffer:
    """Repeat `fetch` while no node has `blob`, since repair or a new upload may restore it."""
    retry_counts = itertools.count()
    while True:
        try:
            return await fetch()
        except RefusedError as error:
            _logger.warning("cannot fetch blob %s yet: %s", blob.digest, error)
            await asyncio.sleep(compute_backoff_s(next(retry_counts)))
