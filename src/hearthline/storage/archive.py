"""Moves the updates of final rounds to a bucket, and keeps a copy of permanent blobs there."""

import asyncio
import logging
import random

from hearthline.client.concurrency import run_concurrently
from hearthline.client.retries import compute_backoff_s
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.storage.bucket import Bucket
from hearthline.storage.context import NodeContext
from hearthline.storage.repair import Repairer
from hearthline.storage.store import PERMANENT, BlobKind, Location
from hearthline.timing import CHECK_INTERVAL_S

_CONCURRENT_UPLOADS = 4

_logger = logging.getLogger(__name__)


class Archiver:
    """Deletes a local update only after the bucket has acknowledged it."""

    def __init__(self, context: NodeContext, bucket: Bucket, repairer: Repairer) -> None:
        self.failure_count = 0  # of consecutive passes
        self._context = context
        self._bucket = bucket
        self._repairer = repairer
        self._permanent_digests: set[Digest] = set()  # that the bucket is known to hold
        self._expiry_round_number = 0  # the final round when retention was last applied
        repairer.set_archiving(True)

    async def archive_blobs(self) -> None:
        """Run until cancelled. While the bucket fails, the nodes repair their own copies."""
        while True:
            await asyncio.sleep(
                CHECK_INTERVAL_S + compute_backoff_s(self.failure_count, timing.SCRUB_INTERVAL_S)
            )
            if not (self._context.is_member and self._repairer.is_pool_idle()):
                continue
            try:
                await self._run_pass()
                self.failure_count = 0
            except RefusedError as error:
                _logger.error("cannot move blobs to the object store: %s", error.__cause__ or error)
                self.failure_count += 1
            self._repairer.set_archiving(not self.failure_count)

    async def _run_pass(self) -> None:
        context, final_round_number = self._context, self._context.status.final_round_number
        for location in context.store.list_locations():
            is_final = location.round_number <= final_round_number
            is_archived = location.kind in (BlobKind.UPDATE, BlobKind.PERMANENT)
            if is_final and is_archived and not context.is_expired(location):
                await self._archive_location(location)
        is_first_node = context.peers.rank_live_nodes(context.pool_id)[:1] == [context.name]
        if is_first_node and self._expiry_round_number < final_round_number:
            for number in await self._bucket.list_round_numbers():
                if context.is_expired(Location(BlobKind.UPDATE, number)):
                    await self._bucket.delete_round(number)
            self._expiry_round_number = final_round_number

    async def _archive_location(self, location: Location) -> None:
        context, store, number = self._context, self._context.store, location.round_number

        def is_first_holder(blob: BlobRef) -> bool:
            holders = self._repairer.list_holders(blob, location, context.peers.health.down_names)
            return holders[:1] == [context.name]

        async def archive_blob(blob: BlobRef) -> bool:
            if not self._repairer.is_pool_idle():
                return False
            # The first holder always uploads, so a restored update replaces a corrupt object.
            if (number and is_first_holder(blob)) or not await self._bucket.has_blob(blob, number):
                if not await store.verify_blob(blob.digest):
                    return False
                await self._bucket.upload_blob(
                    store.get_whole_file(blob.digest), blob.digest, number
                )
            if location == PERMANENT:
                self._permanent_digests.add(blob.digest)
            else:
                await store.remove_blob(blob.digest, location)
            return True

        blobs = [
            blob
            for blob in store.list_blobs(location)
            if blob.digest not in self._permanent_digests
        ]
        random.shuffle(blobs)
        blobs.sort(key=is_first_holder, reverse=True)  # by the end, the others have uploaded theirs
        await run_concurrently(archive_blob, blobs, _CONCURRENT_UPLOADS)
