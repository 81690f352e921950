"""Finds corrupt and missing files by hashing them again."""

import asyncio
import logging
from pathlib import Path

from hearthline.client.retries import compute_backoff_s
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.storage.blob_files import FileState
from hearthline.storage.repair import Repairer
from hearthline.storage.store import BlobKind, BlobStore, Location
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
        store.report_state = self._process_state

    async def scrub_suspects(self) -> None:
        """Run until cancelled."""
        while True:
            digest = await self._store.pop_suspect()
            blob = BlobRef(digest, self._store.get_size(digest))
            await self._scrub_blob(blob, SUSPECT_BYTES_PER_S)

    async def scrub_all_blobs(self) -> None:
        """Run until cancelled."""
        await asyncio.gather(self._scrub_unverified_blobs(), self._run_passes())

    async def _scrub_unverified_blobs(self) -> None:
        """Verify the files that were found at start, and retry unreadable ones."""
        store, retry_count = self._store, 0
        while True:
            for digest in store.list_unverified_digests():
                await self._repairer.idle_time.wait_until_idle()
                await store.verify_blob_once(digest)
                await asyncio.sleep(store.get_size(digest) / SUSPECT_BYTES_PER_S)
            retry_count = retry_count + 1 if store.has_unverified_files else 0
            backoff_s = compute_backoff_s(retry_count, timing.SCRUB_INTERVAL_S)
            await asyncio.sleep(CHECK_INTERVAL_S + backoff_s)

    async def _run_passes(self) -> None:
        """Each pass starts with the models and the newest updates."""
        store = self._store
        while True:
            for location in store.list_locations():
                if location.kind >= BlobKind.UPDATE:
                    for blob in store.list_blobs(location, include_damaged=True):
                        await self._repairer.idle_time.wait_until_idle()
                        await self._scrub_blob(blob, BYTES_PER_S)
            await asyncio.sleep(timing.SCRUB_INTERVAL_S)

    async def _scrub_blob(self, blob: BlobRef, bytes_per_s: int) -> None:
        await self._store.verify_blob(blob.digest)
        await asyncio.sleep(blob.size / bytes_per_s)

    def _process_state(self, path: Path, location: Location, state: FileState) -> None:
        level = logging.ERROR if state.is_damaged else logging.INFO
        _logger.log(level, "%s is %s", path, state.value)
        self.corrupt_count += state.is_damaged
        if location.kind < BlobKind.UPDATE:
            return
        if state.is_damaged:
            self._repairer.announce_loss(location)
        else:  # repairs have skipped the file meanwhile
            self._repairer.pending_locations.add(location)
