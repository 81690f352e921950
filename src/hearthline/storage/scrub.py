"""Finds corrupt and missing files by hashing them again."""

import asyncio
import logging

from hearthline.protocol.crypto import Digest
from hearthline.storage import timing
from hearthline.storage.repair import Repairer
from hearthline.storage.store import BlobKind, BlobStore
from hearthline.timing import CHECK_INTERVAL_S

BYTES_PER_S = 20_000_000
SUSPECT_BYTES_PER_S = 200_000_000


_logger = logging.getLogger(__name__)


class Scrubber:
    """Verifies suspect blobs at once, and all durable blobs while the pool is idle."""

    def __init__(self, store: BlobStore, repairer: Repairer) -> None:
        self.corrupt_count = 0
        self._store = store
        self._repairer = repairer

    async def scrub_suspects(self) -> None:
        """Run until cancelled."""
        while True:
            await self._scrub_blob(await self._store.pop_suspect(), SUSPECT_BYTES_PER_S)

    async def scrub_all_blobs(self) -> None:
        """Run until cancelled. Each pass starts with the models and the newest updates."""
        store = self._store
        while True:
            for location in store.list_locations():
                if location.kind >= BlobKind.UPDATE:
                    await self._scrub_when_idle(
                        [blob.digest for blob in store.list_blobs(location)]
                    )
            await asyncio.sleep(timing.SCRUB_INTERVAL_S)

    async def _scrub_when_idle(self, digests: list[Digest]) -> None:
        for digest in digests:
            while not self._repairer.is_pool_idle():
                await asyncio.sleep(CHECK_INTERVAL_S)
            await self._scrub_blob(digest, BYTES_PER_S)

    async def _scrub_blob(self, digest: Digest, bytes_per_s: int) -> None:
        store = self._store
        path, location = store.get_path(digest), store.get_location(digest)
        if path is not None and not await store.verify_blob(digest):
            _logger.error("%s is corrupt or missing", path)
            self.corrupt_count += 1
            if location is not None and location.kind >= BlobKind.UPDATE:
                self._repairer.announce_loss(location)
        await asyncio.sleep(store.get_size(digest) / bytes_per_s)
