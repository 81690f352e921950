"""Batches a node's log entries into few requests to the coordinators."""

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator import MAX_ENTRIES_PER_REQUEST, Outcome
from hearthline.protocol.entries import StorageEntry
from hearthline.protocol.errors import RefusedError
from hearthline.storage.context import NodeContext

_MAX_CONCURRENT_REQUESTS = 4


class EntryAppender:
    """Logs single entries."""

    def __init__(self, context: NodeContext) -> None:
        self._batcher = RequestBatcher[StorageEntry, Outcome](
            lambda entries: context.start_task(context.coordinator.append_entries(entries)),
            _MAX_CONCURRENT_REQUESTS,
            MAX_ENTRIES_PER_REQUEST,
        )

    async def append_entry(self, entry: StorageEntry) -> Outcome:
        """Return the outcome of `entry`, however long the coordinators are unavailable."""
        try:
            return await self._batcher.submit_item(entry)
        except RefusedError as error:
            return Outcome(refusal=error.refusal)
