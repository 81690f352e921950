"""Resumable uploads of reveals, from the precheck to the logged receipt."""

import asyncio
import time
from collections import Counter

from aiohttp import web

from hearthline.client.storage_reveals import UploadState
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.crypto import Digest, PublicKey, Signed
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.records import Phase
from hearthline.storage.appender import EntryAppender
from hearthline.storage.arrivals import ArrivalClock, UnloggedArrivals
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatSender
from hearthline.storage.limits import ConcurrencyLimit, wait_for_coordinator
from hearthline.storage.replication import Replicator
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.upload import Upload
from hearthline.storage.upload_queue import UploadQueue

MAX_PRECHECKS = 4096
MAX_REQUESTS_PER_REVEAL = 64
MAX_INCOMPLETE_UPLOADS = 2048
MAX_UPLOADS_PER_DIGEST = 8  # further copies of one update go to the next nodes
MIN_EVICTION_AGE_S = 30.0
MAX_CONCURRENT_COPIES = 64  # an unbounded number shares the processor until all time out

_LATE_RETRY_S = 0.5
_REPEATED_REQUEST_POLL_S = 0.05

_UploadKey = tuple[int, PublicKey]  # round number and worker


class RevealReceiver:
    """Acknowledges a reveal once it is fsynced on a write quorum and in the log."""

    def __init__(
        self,
        context: NodeContext,
        replicator: Replicator,
        appender: EntryAppender,
        heartbeats: HeartbeatSender,
        arrivals: UnloggedArrivals,
        queue: UploadQueue,
    ) -> None:
        self._context = context
        self._replicator = replicator
        self._appender = appender
        self._heartbeats = heartbeats
        self._arrivals = arrivals
        self._queue = queue
        spec = context.genesis.model
        headers = (build_update_header(spec, n + 1) for n in range(spec.shard_sequence_count))
        self._headers_by_size = {size: header for header, size in headers}
        self._precheck_limit = ConcurrencyLimit(MAX_PRECHECKS, "reveal checks")
        self._request_limit = ConcurrencyLimit(MAX_REQUESTS_PER_REVEAL, "requests per reveal")
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)
        self._incomplete: dict[_UploadKey, Upload] = {}
        self._digest_counts: Counter[Digest] = Counter()  # of the incomplete uploads
        self._finishing: dict[_UploadKey, asyncio.Task[Signed[Receipt]]] = {}
        self._finishing_sizes: dict[_UploadKey, int] = {}

    @property
    def upload_count(self) -> int:
        """The number of reveals that have started and are not logged."""
        return len(self._incomplete) + len(self._finishing)

    def get_upload_state(self, round_number: int, worker: PublicKey) -> UploadState:
        """Return how far the reveal of `worker` has come on this node."""
        key = (round_number, worker)
        upload = self._incomplete.get(key)
        offset = upload.file.size if upload else self._finishing_sizes.get(key, 0)
        has_request = self._request_limit.get_count(f"{round_number}/{worker}") > 0
        return UploadState(offset, has_request, self._heartbeats.is_connected)

    async def receive_reveal(
        self, request: web.Request, message: Signed[Reveal], offset: int
    ) -> Signed[Receipt]:
        """Receive the update's bytes from `offset` on, and return its receipt."""
        self._context.check_signature(message)
        with self._request_limit.acquire_slot(f"{message.body.round_number}/{message.key}"):
            return await self._serve_request(request, message, offset)

    async def _serve_request(
        self, request: web.Request, message: Signed[Reveal], offset: int
    ) -> Signed[Receipt]:
        context, key = self._context, (message.body.round_number, message.key)
        await wait_for_coordinator(context.wait_for_status())
        clock = self._arrivals.add_request(request, key)
        task = None
        try:
            # No timeout: a refusal would discard `clock`, and the sender's retry could be late.
            with self._precheck_limit.acquire_slot():
                outcome = await context.coordinator.check_reveal(message)
            outcome.raise_refusal()
            check_body_size(request, max(0, message.body.size - offset))
            if outcome.receipt is not None:
                return outcome.receipt
            # A repeated request must not replace an earlier arrival.
            while key not in self._finishing and self._arrivals.has_earlier_arrival(clock):
                clock.start()  # the sender causes this wait
                await asyncio.sleep(_REPEATED_REQUEST_POLL_S)
                clock.stop()
            if key not in self._finishing:
                upload = await self._receive_upload(request, message, offset, clock)
                task = self._start_finishing(upload, clock)
        finally:
            if task is None:
                self._arrivals.remove_clock(clock)
        return await asyncio.shield(self._finishing[key])

    async def drop_sealed_uploads(self) -> None:
        """Drop incomplete uploads whenever their round is sealed, until cancelled."""
        while True:
            status = self._context.status
            is_open = status.phase in (Phase.COMMIT, Phase.REVEAL)
            for upload in list(self._incomplete.values()):
                if upload.message.body.round_number <= status.round_number - is_open:
                    # Not `reveal_late`: another node may have logged the same reveal.
                    self._drop_upload(upload, "the round is sealed; retry for the result")
            await self._context.wait_for_change(status.version)

    async def _receive_upload(
        self, request: web.Request, message: Signed[Reveal], offset: int, clock: ArrivalClock
    ) -> Upload:
        upload = self._open_upload(message, offset)
        try:
            await upload.receive_body(request, offset, clock)
            digest = upload.file.get_blob().digest
            if digest != message.body.digest:
                text = f"the body has digest {digest}, but {message.body.digest} was committed"
                raise RefusedError(ErrorCode.REVEAL_MISMATCH, text)
        except RefusedError as error:
            if upload.file.has_failed:
                self._heartbeats.report_lost_uploads()
            if upload.file.has_failed or not error.code.is_retryable:
                self._drop_upload(upload, error.refusal.message)
            raise
        self._unregister_upload(upload)
        return upload

    def _open_upload(self, message: Signed[Reveal], offset: int) -> Upload:
        upload = self._incomplete.get((message.body.round_number, message.key))
        received_size = upload.file.size if upload else 0
        if offset > received_size:
            text = f"offset is {offset}, but the node has {received_size} bytes of this update"
            raise RefusedError(ErrorCode.WRONG_OFFSET, text)
        if upload and offset:
            return upload
        if upload:
            self._drop_upload(upload, "a newer request restarted this upload")
        self._check_capacity(message.body.digest)
        header = self._headers_by_size[message.body.size]
        upload = Upload(self._context, self._queue, message, header)
        self._incomplete[upload.key] = upload
        self._digest_counts[message.body.digest] += 1
        return upload

    def _check_capacity(self, digest: Digest) -> None:
        """At a limit, evict the oldest competing upload if it is old enough, and else refuse."""
        uploads = iter(self._incomplete.values())
        # After an outage of the coordinators, all waiting prechecks enter the queue at once.
        queued_count = min(self._queue.waiting_count, MAX_PRECHECKS)
        if self._digest_counts[digest] >= MAX_UPLOADS_PER_DIGEST:
            oldest = next(upload for upload in uploads if upload.message.body.digest == digest)
            text = f"the node has {MAX_UPLOADS_PER_DIGEST} incomplete uploads of digest {digest}"
        elif len(self._incomplete) - queued_count >= MAX_INCOMPLETE_UPLOADS:
            oldest = next(uploads)
            text = f"the node has {MAX_INCOMPLETE_UPLOADS} incomplete uploads"
        else:
            return
        if time.monotonic() - oldest.created_s < MIN_EVICTION_AGE_S:
            raise RefusedError(ErrorCode.OVERLOADED, text)
        self._drop_upload(oldest, f"{text}, and this was the oldest")

    def _drop_upload(self, upload: Upload, reason: str) -> None:
        upload.interrupt_request(reason)
        upload.file.discard()
        self._unregister_upload(upload)

    def _unregister_upload(self, upload: Upload) -> None:
        if self._incomplete.get(upload.key) is upload:
            del self._incomplete[upload.key]
            digest = upload.message.body.digest
            self._digest_counts[digest] -= 1
            if not self._digest_counts[digest]:
                del self._digest_counts[digest]

    def _start_finishing(
        self, upload: Upload, clock: ArrivalClock
    ) -> asyncio.Task[Signed[Receipt]]:
        """Replicate and log `upload` in a task that outlives the sender's connection."""

        def release_upload(_: object) -> None:
            del self._finishing[upload.key], self._finishing_sizes[upload.key]
            self._arrivals.remove_clock(clock)

        task = self._context.start_task(self._finish_upload(upload, clock))
        self._finishing[upload.key], self._finishing_sizes[upload.key] = task, upload.file.size
        task.add_done_callback(release_upload)
        return task

    async def _finish_upload(self, upload: Upload, clock: ArrivalClock) -> Signed[Receipt]:
        blob = await self._store_upload(upload)
        checksum, sketch = upload.checksum_builder.checksum, upload.sketch_builder.compute_sketch()
        while True:
            version = self._context.status.version
            entry = RevealEntry(upload.message, clock.read_ms(), blob.holders, checksum, sketch)
            outcome = await self._appender.append_entry(entry)
            if outcome.receipt is not None:
                return outcome.receipt
            if outcome.refusal is not None and not outcome.refusal.code.is_retryable:
                outcome.raise_refusal()
            # The reveal is late unless the deadline moves. Its arrival time is past the deadline,
            # so it does not hold back the seal.
            await self._context.wait_for_change(version, _LATE_RETRY_S)

    async def _store_upload(self, upload: Upload) -> BlobRef:
        location = Location(BlobKind.UPDATE, upload.message.body.round_number)
        try:
            with upload.file:
                blob = await self._context.store.add_file(upload.file, location)
            async with self._copy_slots:
                return await self._replicator.store_on_quorum(blob, location)
        except RefusedError:
            self._heartbeats.report_lost_uploads()
            raise
