"""Resumable uploads of reveals, from the first byte to the logged receipt.

A reveal is stamped once, with the arrival of its last byte. Nothing before that waits for the log,
for a peer or for another upload. While the node has the bytes, only the seal discards a stamp.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

from aiohttp import web

from hearthline.client.storage_reveals import UploadState
from hearthline.client.storage_transport import CHUNK_SIZE, read_file
from hearthline.protocol.arithmetic.preview_codec import create_preview_encoder
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.records import Phase, Status
from hearthline.service.application import SERVER_TIMING
from hearthline.storage import timing
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext, RoundSeeds
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.ingress import Chunk, Ingress, has_received_body
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.orphans import fetch_earliest_arrival_ms
from hearthline.storage.replication import Replicator, StampedReveal
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.unchecked import UncheckedLimit
from hearthline.storage.upload import UpdateDescription, Upload
from hearthline.timing import CHECK_INTERVAL_S, STALL_TIMEOUT_S

MAX_UNCHECKED_UPLOADS = 4096  # that have bytes, and wait for a coordinator's check
MAX_REQUESTS_PER_REVEAL = 64
MAX_INTERRUPTED_UPLOADS = 1024  # kept for resumption; connections bound the active ones
MAX_CONCURRENT_COPIES = 10  # each has a warm connection; the others wait in order

_UploadKey = tuple[int, PublicKey]  # round number and worker
_Precheck = asyncio.Task[Signed[Receipt] | None]


class RevealReceiver:
    """Acknowledges a reveal once its copies are fsynced and it is in the log."""

    def __init__(
        self,
        context: NodeContext,
        replicator: Replicator,
        heartbeats: HeartbeatLogger,
        ingress: Ingress,
    ) -> None:
        self._context = context
        self._replicator = replicator
        self._heartbeats = heartbeats
        self._arrivals_ms = heartbeats.planner.reveal_arrivals_ms
        self._ingress = ingress
        self._uncopied_count = 0
        self._unchecked_limit = UncheckedLimit(context.store.disk, MAX_UNCHECKED_UPLOADS)
        self._request_limit = ConcurrencyLimit(MAX_REQUESTS_PER_REVEAL, "requests per reveal")
        self._copy_slots: dict[int, asyncio.Semaphore] = {}  # by their count
        self._incomplete: dict[_UploadKey, Upload] = {}
        # Those without a request, oldest first. A refusal of the check still drops the upload.
        self._interrupted: dict[_UploadKey, _Precheck] = {}
        self._complete: dict[_UploadKey, tuple[Upload, asyncio.Task[Signed[Receipt]]]] = {}
        heartbeats.get_upload_sizes = lambda: {
            key: upload.file.size for key, upload in self._incomplete.items()
        }

    @property
    def upload_count(self) -> int:
        """The number of reveals that have started and are not logged."""
        return len(self._incomplete) + len(self._complete)

    def get_upload_state(self, round_number: int, worker: PublicKey) -> UploadState:
        """Return how far the reveal of `worker` has come on this node."""
        key = (round_number, worker)
        if round_number:  # not the node's probe of its own URL
            self._heartbeats.record_worker_contact(worker)
        upload = self._complete[key][0] if key in self._complete else self._incomplete.get(key)
        has_request = self._request_limit.get_count(key) > 0
        offset = upload.file.size if upload else 0
        remaining_ms = max(0, int(1000 * self._ingress.get_remaining_s()))
        if remaining_ms and self._context.status.round_number != round_number:
            remaining_ms = 0
        is_connected = self._heartbeats.is_connected and not self._context.is_slow
        contact_ms = self._heartbeats.planner.worker_contact_ms
        is_delayed = self._heartbeats.planner.allowances.is_delayed_by_link(key)
        return UploadState(offset, has_request, is_connected, remaining_ms, contact_ms, is_delayed)

    async def receive_reveal(
        self,
        request: web.Request,
        message: Signed[Reveal],
        offset: int,
        may_redirect: bool,
        max_backlog_ms: int | None,
    ) -> Signed[Receipt]:
        """Receive the update's bytes from `offset` on, and return its receipt.

        With `may_redirect` or `max_backlog_ms`, the sender prefers another node to a busy one.
        """
        context, key = self._context, (message.body.round_number, message.key)
        context.check_signature(message)
        check_body_size(request, max(0, message.body.size - offset))
        await self._ingress.wait_for_timely_bytes(self._ingress.get_arrival_ms(request))
        with self._request_limit.acquire_slot(key):
            await self._ingress.wait_for_earlier_bytes(request, key)
            if key not in self._complete:
                if may_redirect and self._ingress.get_remaining_s() > STALL_TIMEOUT_S:
                    context.check_link()
                if may_redirect and not has_received_body(request):
                    self._ingress.check_capacity(message.body.size - offset)
                if max_backlog_ms is not None:
                    self._ingress.check_backlog(self._uncopied_count, max_backlog_ms)
                precheck = context.start_task(self._check_reveal(message))
                knows_job = context.has_seen_round(key[0])
                try:
                    await self._receive_upload(request, message, offset, precheck)
                except RefusedError as error:
                    if receipt := await self._resolve_precheck(request, key, precheck, error):
                        return receipt
                    if error.code is ErrorCode.MALFORMED and not knows_job:
                        text = f"the node has not seen round {key[0]}, whose job may be new"
                        raise RefusedError(ErrorCode.UNAVAILABLE, text) from error
                    raise
            upload, task = self._complete[key]
            if upload.message.body != message.body:
                raise RefusedError(ErrorCode.UNAVAILABLE, "another reveal of this key is pending")
            failure = upload.next_copy_error
            futures: list[asyncio.Future[Any]] = [task, failure]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if not task.done():
                raise RefusedError.from_refusal(failure.result().refusal)
            return task.result()

    async def adopt_reveal(self, reveal: StampedReveal) -> None:
        """Treat the local copy of `reveal` as an upload with its stamp, unless it is logged."""

        async def read_chunks() -> AsyncIterator[Chunk]:
            async for data in read_file(context.store.get_whole_file(reveal.digest)):
                yield Chunk(bytes(data), reveal.arrival_ms)

        context = self._context
        if await (precheck := context.start_task(self._check_reveal(reveal.message))):
            return
        upload = Upload(context, reveal.message)
        with contextlib.ExitStack() as stack:
            stack.callback(upload.file.discard)
            await upload.receive_body(read_chunks(), 0, lambda size: asyncio.sleep(0))
            if upload.key not in self._complete:
                stack.pop_all()
                if other := self._incomplete.get(upload.key):
                    self._drop_upload(other, "the node has this reveal; retry for the result")
                self._complete_upload(upload, precheck)
            elif self._complete[upload.key][0].message.body == reveal.message.body:
                with contextlib.suppress(KeyError):  # the round is sealed
                    arrival_ms = self._arrivals_ms[upload.key]
                    self._arrivals_ms[upload.key] = min(arrival_ms, reveal.arrival_ms)

    async def drop_sealed_uploads(self) -> None:
        """Drop incomplete uploads and stamps whenever their round is sealed, until cancelled."""
        while True:
            status = self._context.status
            for upload in list(self._incomplete.values()):
                if _is_sealed(status, upload.message.body.round_number):
                    # Not `reveal_late`: another node may have logged the same reveal.
                    self._drop_upload(upload, "the round is sealed; retry for the result")
            for key in self._complete:
                if _is_sealed(status, key[0]):  # a stalled copy must not delay the next round
                    self._arrivals_ms.pop(key, None)
            await self._context.wait_for_change(status.version)

    async def _check_reveal(self, message: Signed[Reveal]) -> Signed[Receipt] | None:
        """Return the receipt of a logged reveal and None for an acceptable one, or refuse it."""
        outcome = await self._context.check_reveal(message)
        outcome.raise_refusal()
        return outcome.receipt

    async def _resolve_precheck(
        self, request: web.Request, key: _UploadKey, precheck: _Precheck, error: RefusedError
    ) -> Signed[Receipt] | None:
        """Return or raise the coordinator's answer, if it takes precedence over `error`."""
        try:
            if error.code.is_retryable and not precheck.done():
                return None
            buffered_size = min(request.content_length or 1, 2 * CHUNK_SIZE)
            await self._unchecked_limit.reserve_bytes(precheck, buffered_size)
            return await precheck
        finally:
            if self._interrupted.get(key) is not precheck:
                precheck.cancel()

    async def _receive_upload(
        self, request: web.Request, message: Signed[Reveal], offset: int, precheck: _Precheck
    ) -> None:
        def drop_if_decided(_: object) -> None:
            if not precheck.cancelled() and (precheck.exception() or precheck.result()):
                self._drop_upload(upload, "the coordinators need no upload; retry for the result")

        upload = self._open_upload(message, offset)
        request[SERVER_TIMING] = upload.stages_ms
        precheck.add_done_callback(drop_if_decided)
        self._unchecked_limit.record_bytes(precheck, upload.file.size)
        reserve_bytes = partial(self._unchecked_limit.reserve_bytes, precheck)
        try:
            body = self._ingress.read_reveal(request, upload.key, message.body.size - offset)
            async with contextlib.aclosing(body) as chunks:
                await upload.receive_body(chunks, offset, reserve_bytes)
        except RefusedError as error:
            if error.code is ErrorCode.OVERLOADED:  # too many uploads wait for their check
                self._heartbeats.planner.record_need_for_log()
            if upload.file.has_failed or not error.code.is_retryable:
                self._drop_upload(upload, error.refusal.message)
            self._keep_for_resumption(upload, precheck)
            raise
        self._complete_upload(self._incomplete.pop(upload.key), precheck)

    def _complete_upload(self, upload: Upload, precheck: _Precheck) -> None:
        allowances = self._heartbeats.planner.allowances
        self._arrivals_ms[upload.key] = allowances.stamp_reveal(upload.key, upload.arrival_ms)
        upload.finish_stage("body")
        task = self._context.start_task(self._finish_upload(upload, precheck))
        self._complete[upload.key] = (upload, task)

    def _open_upload(self, message: Signed[Reveal], offset: int) -> Upload:
        upload = self._incomplete.get((message.body.round_number, message.key))
        received_size = upload.file.size if upload and upload.message.body == message.body else 0
        if offset > received_size:
            text = f"offset is {offset}, but the node has {received_size} bytes of this update"
            raise RefusedError(ErrorCode.WRONG_OFFSET, text)
        if upload and offset:
            self._cancel_interrupted_check(upload)
            return upload
        if upload:
            self._drop_upload(upload, "a newer request restarted this upload")
        upload = Upload(self._context, message)
        self._incomplete[upload.key] = upload
        return upload

    def _keep_for_resumption(self, upload: Upload, precheck: _Precheck) -> None:
        if self._incomplete.get(upload.key) is upload and not upload.has_request:
            self._interrupted.setdefault(upload.key, precheck)
            if len(self._interrupted) > MAX_INTERRUPTED_UPLOADS:
                oldest = self._incomplete[next(iter(self._interrupted))]
                self._drop_upload(oldest, "it was abandoned")

    def _cancel_interrupted_check(self, upload: Upload) -> None:
        if precheck := self._interrupted.pop(upload.key, None):
            precheck.cancel()

    def _drop_upload(self, upload: Upload, reason: str) -> None:
        if self._incomplete.get(upload.key) is upload:
            del self._incomplete[upload.key]
            self._cancel_interrupted_check(upload)
            upload.interrupt_request(reason)
            upload.file.discard()

    async def _finish_upload(self, upload: Upload, precheck: _Precheck) -> Signed[Receipt]:
        """Decide a complete `upload`, even if its sender disconnects."""
        unlogged_reveals, digest = self._replicator.unlogged_reveals, upload.message.body.digest
        try:
            receipt = await precheck
            if receipt is None and await self._wait_until_timely(upload):
                receipt = await self._log_upload(upload)
            receipt = receipt or await self._check_reveal(upload.message)
        finally:
            upload.file.discard()
            del self._complete[upload.key]
            if (copied := unlogged_reveals.get(digest)) and copied.message is upload.message:
                del unlogged_reveals[digest]
            self._arrivals_ms.pop(upload.key, None)
        if receipt is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the round is sealed; retry for the result")
        return receipt

    async def _wait_until_timely(self, upload: Upload) -> bool:
        """Return True once the arrival is within the deadline, and False once the round is sealed.

        Until the seal, an outage may have moved the deadline, and another node may log the reveal.
        """
        context, arrivals_ms = self._context, self._arrivals_ms
        arrival_ms = upload.arrival_ms
        while not _is_sealed(context.status, upload.message.body.round_number):
            # The clock's upper bound falls when an outage has stopped the pool time.
            arrival_ms = min(arrival_ms, arrivals_ms[upload.key], self._heartbeats.read_clock_ms())
            arrivals_ms[upload.key], status = arrival_ms, context.status
            if arrival_ms <= status.reveal_deadline_ms:
                return True
            arrival_ms = await fetch_earliest_arrival_ms(context, upload.message, arrival_ms)
            if arrival_ms > status.reveal_deadline_ms:
                await context.wait_for_change(status.version, CHECK_INTERVAL_S)
        return False

    async def _log_upload(self, upload: Upload) -> Signed[Receipt] | None:
        context, reveal = self._context, upload.message.body
        arrival_ms = self._arrivals_ms[upload.key]
        stamped_reveal = StampedReveal(upload.message, context.name, arrival_ms)
        self._replicator.unlogged_reveals[reveal.digest] = stamped_reveal
        location = self._replicator.get_update_location(reveal.round_number)
        seeds = await context.wait_for_seeds(reveal.round_number)
        blob = await context.store.add_file(upload.file, location)
        upload.finish_stage("file")
        while not (stored := await self._store_upload(upload, blob, location, seeds)):
            await asyncio.sleep(CHECK_INTERVAL_S)
            if receipt := await self._check_reveal(upload.message):  # refused after the seal
                return receipt
        upload.finish_stage("copies")
        holders, (checksum, sketch), preview = stored
        entry = RevealEntry(upload.message, arrival_ms, holders, checksum, sketch, preview)
        outcome = await context.append_entry(entry)
        upload.finish_stage("log")
        outcome.raise_refusal()
        return outcome.receipt

    async def _store_upload(
        self, upload: Upload, blob: BlobRef, location: Location, seeds: RoundSeeds
    ) -> tuple[tuple[str, ...], UpdateDescription, BlobRef | None] | None:
        """Return the holders, description and preview, or None if too few peers took a copy."""
        context = self._context

        async def store_copies() -> tuple[str, ...]:
            try:
                return (await self._replicator.store_copies(blob, location)).holders
            except RefusedError as error:
                if context.store.get_path(blob.digest) is None:
                    raise
                upload.report_copy_error(error)
                return ()

        slot_count = round(timing.COPY_BACKLOG_S / context.compute_transfer_s(context.update_size))
        slot_count = min(max(2, slot_count), MAX_CONCURRENT_COPIES)
        self._uncopied_count += 1
        try:
            async with self._copy_slots.setdefault(slot_count, asyncio.Semaphore(slot_count)):
                upload.finish_stage("queue")
                holders, derived = await asyncio.gather(
                    store_copies(), self._describe_upload(upload, seeds)
                )
        finally:
            self._uncopied_count -= 1
        return (holders, *derived) if holders else None

    async def _describe_upload(
        self, upload: Upload, seeds: RoundSeeds
    ) -> tuple[UpdateDescription, BlobRef | None]:
        """Return the description of `upload`, and its stored preview if the pool has previews."""
        context, store = self._context, self._context.store
        is_screened = upload.message.key in seeds.screened_workers
        encoder = create_preview_encoder(
            context.parameters, context.spec.value_count, seeds.challenge, is_screened=is_screened
        )
        if encoder is None:
            return await upload.describe_file(seeds), None
        location = Location(BlobKind.SUM, upload.message.body.round_number)
        with store.disk.create_partial_file(0) as file:
            description = await upload.describe_file(seeds, encoder, file)
            preview = await store.add_file(file, location)
        return description, await self._replicator.store_preview(preview, location)


def _is_sealed(status: Status, round_number: int) -> bool:
    return round_number <= status.round_number - (status.phase in (Phase.COMMIT, Phase.REVEAL))
