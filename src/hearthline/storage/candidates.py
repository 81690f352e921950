"""Keeps the model and velocity that a final round names, and deletes its other candidates.

The directory of a candidate records its round, so a restart or a late copy leaks nothing.
"""

import asyncio

from hearthline.storage.context import NodeContext
from hearthline.storage.repair import Repairer
from hearthline.storage.store import PERMANENT, BlobKind, Location
from hearthline.timing import CHECK_INTERVAL_S


class CandidateCollector:
    """Works only while the pool is idle, because retaining a model hashes it."""

    def __init__(self, context: NodeContext, repairer: Repairer) -> None:
        self._context = context
        self._repairer = repairer

    async def collect_candidates(self) -> None:
        """Run until cancelled."""
        context = self._context
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            await self._repairer.idle_time.wait_until_idle()
            for location in context.store.list_locations():
                is_final = location.round_number <= context.status.final_round_number
                if location.kind is BlobKind.CANDIDATE and is_final:
                    await self._collect_location(location)

    async def _collect_location(self, location: Location) -> None:
        store, number = self._context.store, location.round_number
        headers = await self._context.coordinator.get_headers(number, 1)
        if headers and headers[0].round_number == number:
            blobs = list(filter(None, (headers[0].model, headers[0].velocity)))
        else:  # a restore skipped the round, so any of its candidates may have been published
            blobs = store.list_blobs(location, include_damaged=True)
        for blob in blobs:
            await store.make_permanent(blob.digest, location)
        remaining_digests = {
            item.digest for item in store.list_blobs(location, include_damaged=True)
        }
        if any(blob.digest in remaining_digests for blob in blobs):  # its file is missing
            self._repairer.announce_loss(PERMANENT)
        await store.remove_location(location)
        self._repairer.pending_locations.add(PERMANENT)
