"""Moves the updates of final rounds to a bucket, and keeps a copy of permanent blobs there."""

import asyncio
import contextlib
import logging
import random

from hearthline.client.concurrency import run_concurrently
from hearthline.client.retries import compute_backoff_s
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import timing
from hearthline.storage.bucket import Bucket, UnreadableObjectError
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.reads import MAX_BUCKET_SEARCHES
from hearthline.storage.repair import Repairer
from hearthline.storage.store import PERMANENT, BlobKind, Location
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S

_CONCURRENT_UPLOADS = 4

_logger = logging.getLogger(__name__)


class Archiver:
    """Deletes a local update only after it has read the update back from the bucket."""

    def __init__(self, context: NodeContext, bucket: Bucket, repairer: Repairer) -> None:
        self._upload_failure_count = 0  # of consecutive passes
        self.unreadable_count = 0  # of updates that the bucket listed but did not serve in a pass
        self._retry_count = 0  # of consecutive passes with a failure or an unreadable update
        self._context = context
        self._bucket = bucket
        self._repairer = repairer
        self._permanent_digests: set[Digest] = set()  # that the bucket is known to hold
        self._expiry_round_number = 0  # the final round when retention was last applied
        self._retention_failure_count = 0
        self._search_limit = ConcurrencyLimit(MAX_BUCKET_SEARCHES, "searches of the object store")
        self._downloads: dict[Digest, asyncio.Task[None]] = {}
        repairer.is_archived = self._is_archived

    @property
    def failure_count(self) -> int:
        """The number of consecutive attempts to upload or to delete that have failed."""
        return max(self._upload_failure_count, self._retention_failure_count)

    async def archive_blobs(self) -> None:
        """Run until cancelled. The nodes repair whatever the bucket does not hold."""
        while True:
            await self._wait_until_due(self._retry_count)
            try:
                self.unreadable_count = await self._run_pass()
                self._upload_failure_count = 0
            except RefusedError as error:
                _logger.error("cannot move blobs to the object store: %s", error.__cause__ or error)
                self._upload_failure_count += 1
            has_failed = self._upload_failure_count or self.unreadable_count
            self._retry_count = self._retry_count + 1 if has_failed else 0
            if self._retry_count == 1:  # repairs may have relied on the bucket
                self._repairer.pending_locations.update(
                    filter(self._is_final_update, self._context.store.list_locations())
                )

    async def delete_expired_rounds(self) -> None:
        """Run until cancelled, apart from the uploads: those fail while the bucket is full."""
        while True:
            await self._wait_until_due(self._retention_failure_count)
            try:
                await self._apply_retention()
                self._retention_failure_count = 0
            except RefusedError as error:
                _logger.error("cannot delete from the object store: %s", error.__cause__ or error)
                self._retention_failure_count += 1

    async def _wait_until_due(self, retry_count: int) -> None:
        delay_s = CHECK_INTERVAL_S + compute_backoff_s(retry_count, timing.SCRUB_INTERVAL_S)
        await asyncio.sleep(delay_s)
        while not (self._context.is_member and self._repairer.idle_time.is_pool_idle()):
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def restore_permanent_blob(self, digest: Digest) -> None:
        """Download the permanent blob `digest` from the bucket, if this holder lacks it."""
        context = self._context
        if context.store.get_path(digest):
            return
        await context.store.verify_blob_once(digest)  # finds a new file of the public directory
        down_names = context.peers.health.down_names
        holders = self._repairer.list_holders(BlobRef(digest, 0), PERMANENT, down_names)
        if context.store.get_path(digest) or context.name not in holders:
            return
        if digest not in self._downloads:
            self._downloads[digest] = task = context.start_task(self._download_blob(digest))
            task.add_done_callback(lambda _: self._downloads.pop(digest))
        await asyncio.shield(self._downloads[digest])

    async def delete_permanent_blob(self, digest: Digest) -> None:
        """Delete the bucket's copy of the permanent blob `digest`."""
        self._permanent_digests.discard(digest)
        await self._bucket.delete_permanent_object(digest)

    async def _download_blob(self, digest: Digest) -> None:
        store = self._context.store
        with self._search_limit.acquire_slot():
            if (found := await self._bucket.find_permanent_object(digest)) is None:
                return
        key, size = found
        with store.disk.create_partial_file(size) as file:
            async with contextlib.aclosing(self._bucket.read_object(key, 0, size)) as chunks:
                async for chunk in chunks:
                    file.append(chunk)
                    await file.drain()
            if file.get_blob().digest != digest:
                message = f"the object store's copy of {digest} is corrupt"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            await store.add_file(file, PERMANENT)
        await store.sync_blob(digest)
        self._repairer.pending_locations.add(PERMANENT)

    def _is_final_update(self, location: Location) -> bool:
        is_final = location.round_number <= self._context.status.final_round_number
        return is_final and location.kind is BlobKind.UPDATE

    async def _is_archived(self, blob: BlobRef, location: Location) -> bool:
        if self._is_final_update(location) and not self._retry_count:
            with contextlib.suppress(RefusedError, TimeoutError):
                async with asyncio.timeout(NODE_TIMEOUT_S):
                    return await self._bucket.has_blob(blob, location.round_number)
        return False

    async def _run_pass(self) -> int:
        """Return the number of updates that stay here because the bucket does not serve them."""
        unreadable_count = 0
        for location in self._context.store.list_locations():
            is_due = location == PERMANENT or self._is_final_update(location)
            if is_due and not self._context.is_expired(location):
                unreadable_count += await self._archive_location(location)
        return unreadable_count

    async def _apply_retention(self) -> None:
        context, final_round_number = self._context, self._context.status.final_round_number
        names = context.peers.rank_live_nodes(context.pool_id)
        if context.name in names and self._expiry_round_number < final_round_number:
            # Each host waits a round longer than its predecessor, so it deletes only if that fails.
            delay_rounds = names.index(context.name)
            for number in await self._bucket.list_round_numbers():
                if context.is_expired(Location(BlobKind.UPDATE, number), delay_rounds):
                    await self._bucket.delete_round(number)
            self._expiry_round_number = final_round_number

    async def _archive_location(self, location: Location) -> int:
        context, store, number = self._context, self._context.store, location.round_number
        is_in_bucket = self._bucket.has_blob if location == PERMANENT else self._bucket.verify_blob

        read_errors: list[UnreadableObjectError] = []

        def is_first_holder(blob: BlobRef) -> bool:
            holders = self._repairer.list_holders(blob, location, context.peers.health.down_names)
            return holders[:1] == [context.name]

        async def archive_blob(blob: BlobRef) -> bool:
            if not self._repairer.idle_time.is_pool_idle():
                return False
            if not await is_in_bucket(blob, number):
                if not (store.get_path(blob.digest) and await store.verify_blob(blob.digest)):
                    return False
                await self._bucket.upload_blob(
                    store.get_whole_file(blob.digest), blob.digest, number
                )
                if not await self._bucket.verify_blob(blob, number):
                    message = f"the object store accepted {blob.digest}, but does not return it"
                    raise RefusedError(ErrorCode.UNAVAILABLE, message)
            if location == PERMANENT:
                self._permanent_digests.add(blob.digest)
            else:
                await store.remove_blob(blob.digest, location)
            return True

        async def archive_readable_blob(blob: BlobRef) -> bool:
            try:
                return await archive_blob(blob)
            except UnreadableObjectError as error:  # which must not hold back the other blobs
                read_errors.append(error)
                return False

        blobs = store.list_blobs(
            location,
            include_damaged=location != PERMANENT,
            excluded_digests=self._permanent_digests,
        )
        random.shuffle(blobs)
        blobs.sort(key=is_first_holder, reverse=True)  # by the end, the others have uploaded theirs
        await run_concurrently(archive_readable_blob, blobs, _CONCURRENT_UPLOADS)
        for error in read_errors[:1]:
            _logger.error("cannot read updates back from the object store: %s", error.__cause__)
        return len(read_errors)
