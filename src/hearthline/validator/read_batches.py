"""Collects the reads of small updates that have the same holders into one request."""

import asyncio
from typing import NamedTuple

from hearthline.client.storage import MAX_BATCHED_BLOB_COUNT, StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.genesis import BlobRef

# No report waits for it, since a score task sends all batches at once.
MAX_DELAY_S = 1.5


class _Batch(NamedTuple):
    blobs: list[BlobRef]
    is_due: asyncio.Event
    task: asyncio.Task[list[Buffer | None]]


class ReadBatches:
    """The open batch of each set of holders. Its request runs in `group`."""

    def __init__(self, storage: StorageClient, group: asyncio.TaskGroup) -> None:
        self._storage = storage
        self._group = group
        self._batches: dict[frozenset[str], _Batch] = {}

    async def fetch_blob(self, blob: BlobRef, *, is_urgent: bool) -> Buffer | None:
        """Return the verified `blob`, or None if its batch did not deliver it."""
        holders = frozenset(blob.holders)
        if holders not in self._batches:
            task = self._group.create_task(self._fetch_batch(holders))
            self._batches[holders] = _Batch([], asyncio.Event(), task)
        batch = self._batches[holders]
        index = len(batch.blobs)
        batch.blobs.append(blob)
        if is_urgent:
            batch.is_due.set()
        return (await asyncio.shield(batch.task))[index]

    def flush_batches(self) -> None:
        """Send every open batch now."""
        for batch in self._batches.values():
            batch.is_due.set()

    async def _fetch_batch(self, holders: frozenset[str]) -> list[Buffer | None]:
        blobs, is_due, _ = self._batches[holders]
        timer = asyncio.get_running_loop().call_later(MAX_DELAY_S, is_due.set)
        try:
            await is_due.wait()
        finally:
            timer.cancel()
            del self._batches[holders]
        results: list[Buffer | None] = []
        for start in range(0, len(blobs), MAX_BATCHED_BLOB_COUNT):
            results += await self._storage.fetch_blobs(blobs[start:][:MAX_BATCHED_BLOB_COUNT])
        return results
