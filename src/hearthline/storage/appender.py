"""Batches a node's log entries into few requests to the coordinators."""

import asyncio

from hearthline.client.coordinator import Outcome
from hearthline.protocol.entries import StorageEntry
from hearthline.protocol.errors import RefusedError
from hearthline.storage.context import NodeContext

_MAX_CONCURRENT_REQUESTS = 4


class EntryAppender:
    """Sends an entry at once while few requests are in flight, and else with the next batch."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._queue: list[tuple[StorageEntry, asyncio.Future[Outcome]]] = []
        self._sender_count = 0

    async def append_entry(self, entry: StorageEntry) -> Outcome:
        """Return the outcome of `entry`, however long the coordinators are unavailable."""
        future: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._queue.append((entry, future))
        if self._sender_count < _MAX_CONCURRENT_REQUESTS:
            self._sender_count += 1
            self._context.start_task(self._send_batches())
        return await future

    async def _send_batches(self) -> None:
        try:
            while self._queue:
                batch, self._queue = self._queue, []
                entries = [entry for entry, _ in batch]
                try:
                    outcomes = await self._context.coordinator.append_entries(entries)
                except RefusedError as error:
                    outcomes = [Outcome(refusal=error.refusal)] * len(batch)
                for (_, future), outcome in zip(batch, outcomes, strict=True):
                    if not future.done():
                        future.set_result(outcome)
        finally:
            self._sender_count -= 1
