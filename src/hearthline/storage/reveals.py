"""The path of a reveal from its first byte to its receipt, in the order of this file.

1. `receive_reveal` admits a request, and `_read_body` passes once over each chunk: hash, write,
   checksum, sketch and preview. A large update is forwarded to its replicas meanwhile.
2. The last byte gets the reveal's only stamp. Nothing before that waits for the log or for a peer,
   and a wait for another upload stops its clock. Only the seal discards a stamp.
3. `_decide_reveal` finishes the copies, each of which carries the log entry, and logs that.

A replica enters at `adopt_reveal` if the receiver fails. See journal/one-pass-storage.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any

import msgspec
from aiohttp import web
from msgspec.structs import replace

from hearthline.client.reveal_sender import Referral, UploadState
from hearthline.client.storage_transport import CHUNK_SIZE, RECEIPT_HEADER
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.crypto import Count, PublicKey, Signed
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.records import Phase, Status
from hearthline.service.application import SERVER_TIMING
from hearthline.storage import timing
from hearthline.storage.allowances import MIN_DELAY_MS
from hearthline.storage.bodies import check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.description import PreviewCache
from hearthline.storage.disk import WRITE_BUFFER_SIZE
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.ingress import Ingress, get_round_trip_s, is_asking_for_turn
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.orphans import RevealKey, Stamp, fetch_stamps_ms, get_reveal_key
from hearthline.storage.reveal_copies import MAX_BATCHED_SIZE, RevealCopier, RevealCopies
from hearthline.storage.start_proofs import StartProofs
from hearthline.storage.unchecked import UncheckedLimit
from hearthline.storage.upload import IncompleteUploads, Precheck, StageTimer, Upload
from hearthline.timing import CHECK_INTERVAL_S, POLL_INTERVAL_S

MAX_UNCHECKED_UPLOADS = 4096  # that have bytes, and wait for a coordinator's check
MAX_REQUESTS_PER_REVEAL = 64
MAX_INTERRUPTED_UPLOADS = 1024  # kept for resumption; connections bound the active ones

_MIN_REFERRED_SIZE = 2**19  # a smaller update costs a node little more than a TLS handshake
_MIN_FORWARDED_SIZE = 4 * WRITE_BUFFER_SIZE  # a smaller update fits into one round trip anyway


class RevealQuery(msgspec.Struct, frozen=True):
    """The parameters of `PUT /v1/reveals`."""

    offset: Count = 0
    previous_node: str = ""  # to which the worker has sent the same reveal, perhaps in time
    start_proof: str = ""  # the latest `UploadState.start_proof` of a node that has failed
    report_ms: Count | None = None  # the interval of `ProgressReporter`
    may_move: bool = False  # the worker accepts a `Referral` instead of its turn


@dataclass(eq=False)
class _StampedReveal:
    """A reveal of which the node has all bytes, until it is logged or refused."""

    message: Signed[Reveal]
    copies: RevealCopies
    timer: StageTimer = field(default_factory=StageTimer)
    read_lag_s: float = 0.0  # from the arrival of its last byte until the node had read that
    previous_node: str = ""
    task: asyncio.Task[Signed[Receipt]] = field(init=False)
    next_copy_error: asyncio.Future[RefusedError] = field(default_factory=asyncio.Future)
    copy_scope: asyncio.Timeout | None = None  # the seal ends it


class RevealReceiver:
    """Acknowledges a reveal once its copies are fsynced and it is in the log."""

    def __init__(
        self,
        context: NodeContext,
        copier: RevealCopier,
        heartbeats: HeartbeatLogger,
        ingress: Ingress,
        previews: PreviewCache,
    ) -> None:
        self._context = context
        self._copier = copier
        self._heartbeats = heartbeats
        self._arrivals_ms = heartbeats.planner.reveal_arrivals_ms
        self._ingress = ingress
        self._previews = previews
        self._allowances = heartbeats.planner.allowances
        self._proofs = StartProofs(context, heartbeats)
        self._unchecked_limit = UncheckedLimit(context.store.disk, MAX_UNCHECKED_UPLOADS)
        self._request_limit = ConcurrencyLimit(MAX_REQUESTS_PER_REVEAL, "requests per reveal")
        self._incomplete = IncompleteUploads(context, self._allowances, MAX_INTERRUPTED_UPLOADS)
        self._forwarded_keys: set[RevealKey] = set()  # a worker can make its early copies fail
        self._stamped: dict[RevealKey, _StampedReveal] = {}

    def refer_reveal(self, request: web.Request, message: Signed[Reveal]) -> Referral | None:
        """Return a less busy node for `request`, unless the move would lose bytes or time."""
        key = get_reveal_key(message)
        has_begun = key in self._stamped or key in self._incomplete.uploads
        is_small = message.body.size < _MIN_REFERRED_SIZE
        if has_begun or is_small or not is_asking_for_turn(request):
            return None
        arrival_ms = self._ingress.get_arrival_ms(request)
        if self._heartbeats.read_clock_ms() - arrival_ms >= MIN_DELAY_MS:  # it may be leaving
            return None
        if not (name := self._copier.balancer.choose_next_home(get_round_trip_s(request))):
            return None
        self._context.check_signature(message)
        proof = self._proofs.issue_referral(key, arrival_ms)
        return Referral(name, proof) if proof else None

    async def receive_reveal(
        self, request: web.Request, message: Signed[Reveal], query: RevealQuery
    ) -> Signed[Receipt]:
        """Receive the update's bytes from `query.offset` on, and return its receipt."""
        context, key = self._context, get_reveal_key(message)
        context.check_signature(message)
        check_body_size(request, max(0, message.body.size - query.offset))
        await self._ingress.wait_for_timely_bytes(start_ms := self._ingress.get_arrival_ms(request))
        with self._request_limit.acquire_slot(key):
            await self._ingress.wait_for_earlier_bytes(request, key)
            if key not in self._stamped:
                precheck = context.start_task(self._check_reveal(message))
                knows_job = context.has_seen_round(key[0])
                try:
                    upload = await self._read_body(request, message, query, start_ms, precheck)
                except RefusedError as error:
                    if receipt := await self._resolve_precheck(request, key, precheck, error):
                        return receipt
                    if error.code is ErrorCode.MALFORMED and not knows_job:
                        text = f"the node has not seen round {key[0]}, whose job may be new"
                        raise RefusedError(ErrorCode.UNAVAILABLE, text) from error
                    raise
                self._stamp_upload(upload, precheck)
            reveal = self._stamped[key]
            if reveal.message.body != message.body:
                raise RefusedError(ErrorCode.UNAVAILABLE, "another reveal of this key is pending")
            reveal.previous_node = query.previous_node or reveal.previous_node
            copy_error = reveal.next_copy_error
            futures: list[asyncio.Future[Any]] = [reveal.task, copy_error]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
            if not reveal.task.done():
                raise RefusedError.from_refusal(copy_error.result().refusal)
            return reveal.task.result()

    async def _check_reveal(self, message: Signed[Reveal]) -> Signed[Receipt] | None:
        """Return the receipt of a logged reveal and None for an acceptable one, or refuse it."""
        outcome = await self._context.check_reveal(message)
        outcome.raise_refusal()
        return outcome.receipt

    async def _read_body(
        self,
        request: web.Request,
        message: Signed[Reveal],
        query: RevealQuery,
        start_ms: int,
        precheck: Precheck,
    ) -> Upload:
        """Return the complete and verified upload. Until `precheck` ends, it is only stored."""

        async def admit_chunk(size: int) -> None:
            await self._unchecked_limit.reserve_bytes(precheck, size, has_receipt)
            if precheck.done() and not is_decided() and upload.has_request:
                if seeds := self._context.get_seeds(message.body.round_number):
                    upload.start_description(seeds)
                self._forward_upload(upload)

        def is_decided() -> bool:
            return not precheck.cancelled() and bool(precheck.exception() or precheck.result())

        def drop_if_decided(_: object) -> None:
            if is_decided():
                reason = "the coordinators need no upload; retry for the result"
                self._incomplete.drop_upload(upload, reason)
            elif not precheck.cancelled():
                self._allowances.confirm_upload(upload.key)

        receipt_text, offset = request.headers.get(RECEIPT_HEADER, ""), query.offset
        has_receipt = cache(partial(self._context.is_commit_receipt, receipt_text, message))
        upload = self._incomplete.open_upload(message, offset, start_ms)
        self._proofs.redeem_proof(message, query.start_proof)
        request[SERVER_TIMING] = upload.timer.stages_ms
        precheck.add_done_callback(drop_if_decided)
        self._unchecked_limit.record_bytes(precheck, upload.file.size)
        try:
            body = self._ingress.read_reveal(
                request, upload.key, message.body.size - offset, offset
            )
            async with contextlib.aclosing(body) as chunks:
                await upload.receive_body(chunks, offset, admit_chunk)
        except RefusedError as error:
            if error.code is ErrorCode.OVERLOADED:  # too many uploads wait for their check
                self._heartbeats.planner.record_need_for_log()
            if upload.file.has_failed or not error.code.is_retryable:
                self._incomplete.drop_upload(upload, error.refusal.message)
            self._incomplete.keep_for_resumption(upload, precheck)
            raise
        return self._incomplete.uploads.pop(upload.key)

    def _forward_upload(self, upload: Upload) -> None:
        """Start the copies of a large `upload`, once its rate shows that it ends soon."""
        reveal, size = upload.message.body, upload.file.written_size
        if (
            not size
            or reveal.size - size < _MIN_FORWARDED_SIZE
            or upload.key in self._forwarded_keys
        ):
            return
        remaining_s = (time.monotonic() - upload.start_s) * (reveal.size - size) / size
        if self._copier.is_overloaded():  # earlier reveals go first
            return
        if remaining_s < timing.MAX_EARLY_COPY_S and self._context.is_member:
            self._forwarded_keys.add(upload.key)
            location = self._copier.get_update_location(reveal.round_number)
            blob = BlobRef(reveal.digest, reveal.size)
            self._copier.start_early_copies(upload.copies, upload.file, blob, location)

    async def _resolve_precheck(
        self, request: web.Request, key: RevealKey, precheck: Precheck, error: RefusedError
    ) -> Signed[Receipt] | None:
        """Return or raise the coordinator's answer, if it takes precedence over `error`."""
        try:
            if error.code.is_retryable and not precheck.done():
                return None
            buffered_size = min(request.content_length or 1, 2 * CHUNK_SIZE)
            await self._unchecked_limit.reserve_bytes(precheck, buffered_size)
            return await precheck
        finally:
            if self._incomplete.prechecks.get(key) is not precheck:
                precheck.cancel()

    def _stamp_upload(self, upload: Upload, precheck: Precheck) -> None:
        upload.timer.finish_stage("body")
        now_ms = self._context.coordinator.get_max_pool_time_ms() or 0
        read_lag_s = max(0, now_ms - upload.arrival_ms) / 1000
        reveal = _StampedReveal(upload.message, upload.copies, upload.timer, read_lag_s)
        store_reveal = partial(self._store_upload, reveal, upload)
        self._allowances.finish_upload(upload.key, upload.arrival_ms)
        arrival_ms = self._allowances.get_stamp_ms(upload.key, upload.arrival_ms)
        self._start_decision(reveal, arrival_ms, precheck, store_reveal)
        reveal.task.add_done_callback(lambda _: upload.close())

    async def adopt_reveal(self, entry: RevealEntry) -> None:
        """Finish the reveal of `entry`, which is in the store, unless it is logged."""
        key = get_reveal_key(entry.message)
        if await (precheck := self._context.start_task(self._check_reveal(entry.message))):
            return
        if key not in self._stamped:
            if upload := self._incomplete.uploads.get(key):
                self._incomplete.drop_upload(
                    upload, "the node has this reveal; retry for the result"
                )
            reveal = _StampedReveal(entry.message, RevealCopies(is_cached=True))
            store_reveal = partial(self._copy_reveal, reveal, entry)
            self._start_decision(reveal, entry.arrival_ms, precheck, store_reveal)
        elif self._stamped[key].message.body == entry.message.body:
            self._lower_stamp(key, entry.arrival_ms)

    def _start_decision(
        self,
        reveal: _StampedReveal,
        arrival_ms: int,
        precheck: Precheck,
        store_reveal: Callable[[], Awaitable[RevealEntry | None]],
    ) -> None:
        key = get_reveal_key(reveal.message)
        self._arrivals_ms[key], self._stamped[key] = arrival_ms, reveal
        reveal.task = self._context.start_task(self._decide_reveal(reveal, precheck, store_reveal))

    async def _decide_reveal(
        self,
        reveal: _StampedReveal,
        precheck: Precheck,
        store_reveal: Callable[[], Awaitable[RevealEntry | None]],
    ) -> Signed[Receipt]:
        """Log or refuse `reveal`, even if its sender disconnects."""
        key = get_reveal_key(reveal.message)
        try:
            receipt = await precheck
            if (
                not receipt
                and await self._wait_until_timely(reveal)
                and (entry := await store_reveal())
            ):
                outcome = await self._context.append_entry(entry)
                reveal.timer.finish_stage("log")
                outcome.raise_refusal()
                receipt = outcome.receipt
            receipt = receipt or await self._check_reveal(reveal.message)
        finally:
            del self._stamped[key]
            self._allowances.close_upload(key)
            self._arrivals_ms.pop(key, None)
        if receipt is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the round is sealed; retry for the result")
        return receipt

    async def _wait_until_timely(self, reveal: _StampedReveal) -> bool:
        """Return True once the stamp is within the deadline, and False once the round is sealed.

        Until the seal, an outage may move the deadline, and another node may have an earlier stamp.
        """
        context, key = self._context, get_reveal_key(reveal.message)

        async def borrow_stamps() -> None:
            while True:
                names = {*context.peers.health.slow_names, reveal.previous_node} - {
                    context.name,
                    "",
                }
                for arrival_ms in await fetch_stamps_ms(context, reveal.message, names):
                    self._lower_stamp(key, arrival_ms)
                await asyncio.sleep(CHECK_INTERVAL_S)

        with contextlib.ExitStack() as stack:
            borrowing = None
            while not _is_sealed(status := context.status, key[0]):
                # The clock's upper bound falls when an outage has stopped the pool time.
                self._lower_stamp(key, self._heartbeats.read_clock_ms())
                if self._arrivals_ms[key] <= status.reveal_deadline_ms:
                    return True
                if borrowing is None:
                    stack.callback((borrowing := context.start_task(borrow_stamps())).cancel)
                await context.wait_for_change(status.version, POLL_INTERVAL_S)
        return False

    async def _store_upload(self, reveal: _StampedReveal, upload: Upload) -> RevealEntry | None:
        """Write and describe the last chunk of `upload`, and copy it."""
        context, store, round_number = self._context, self._context.store, upload.key[0]
        arrival_ms = self._arrivals_ms[upload.key]
        describer = upload.start_description(await context.wait_for_seeds(round_number))
        with self._copier.backlog.track_operation(reveal.copies, reveal.read_lag_s):
            blob = upload.file.get_blob()
            if blob.size <= MAX_BATCHED_SIZE and (data := upload.file.get_unwritten_bytes()):
                describer.add_chunks(0, [data])
                reveal.copies.data = data  # its batch writes it
            else:
                await store.add_file(upload.file, self._copier.get_update_location(round_number))
            description = await describer.finish_description(self._previews)
            reveal.timer.finish_stage("file")
            entry = RevealEntry(upload.message, arrival_ms, (), *description)
            self._previews.record_source(entry)
            copied_entry = await self._copy_reveal(reveal, entry)
        # A replica would have hashed what the disk returns.
        if copied_entry and len(copied_entry.holders) == 1 and reveal.copies.data is None:
            stored = await store.disk.run_computation(partial(compute_blob_ref, upload.file.path))
            if stored != blob:
                store.add_suspect(blob.digest)
                raise RefusedError(ErrorCode.UNAVAILABLE, "the node's disk corrupted the upload")
        return copied_entry

    async def _copy_reveal(self, reveal: _StampedReveal, entry: RevealEntry) -> RevealEntry | None:
        """Return `entry` with its holders, or None once it is logged elsewhere or sealed."""
        store, body, copies = self._context.store, entry.message.body, reveal.copies
        location = self._copier.get_update_location(body.round_number)
        if copies.is_cached and (stored := store.get_location(body.digest)):
            location = replace(location, copyset=stored.copyset)  # that of the receiver
        check_receipt = partial(self._check_reveal, entry.message)
        try:
            async with asyncio.timeout(None) as reveal.copy_scope:
                while True:
                    try:
                        holders = await self._copier.store_reveal(
                            copies, entry, location, check_receipt
                        )
                        break
                    except RefusedError as error:
                        if not error.code.is_retryable or not (
                            copies.data or store.get_path(body.digest)
                        ):
                            raise
                        reveal.next_copy_error.set_result(error)  # its senders try another node
                        reveal.next_copy_error = asyncio.Future()
                        await asyncio.sleep(CHECK_INTERVAL_S)
                        if await check_receipt():
                            return None
        except TimeoutError:
            return None
        finally:
            reveal.copy_scope = None
            reveal.copies.cancel_early_copies()
        reveal.timer.finish_stage("queue", reveal.copies.latest_start_s)
        reveal.timer.finish_stage("copies")
        preview = entry.preview and replace(entry.preview, holders=holders)
        return replace(entry, holders=holders, preview=preview) if holders else None

    async def drop_sealed_uploads(self) -> None:
        """Drop the uploads, stamps and copies of each round that is sealed, until cancelled."""
        while True:
            status = self._context.status
            for key, upload in list(self._incomplete.uploads.items()):
                if _is_sealed(status, key[0]):
                    # Not `reveal_late`: another node may have logged the same reveal.
                    self._incomplete.drop_upload(
                        upload, "the round is sealed; retry for the result"
                    )
            for key, reveal in self._stamped.items():
                if _is_sealed(status, key[0]):
                    self._arrivals_ms.pop(key, None)
                    if reveal.copy_scope and not reveal.copy_scope.expired():
                        reveal.copy_scope.reschedule(0)
            self._allowances.clear_uploads(_get_sealed_number(status))
            if status.phase is not Phase.REVEAL:
                self._forwarded_keys.clear()
            await self._context.wait_for_change(status.version)

    @property
    def upload_count(self) -> int:
        """The number of reveals that have started and are not logged."""
        return len(self._incomplete.uploads) + len(self._stamped)

    def get_stamp(self, key: RevealKey) -> Stamp | None:
        """Return the stamp of a reveal that the node has completely, and has not logged."""
        arrival_ms = self._arrivals_ms.get(key)
        return None if arrival_ms is None else Stamp(self._stamped[key].message, arrival_ms)

    def get_upload_state(self, round_number: int, worker: PublicKey) -> UploadState:
        """Return how far the reveal of `worker` has come on this node."""
        key = (round_number, worker)
        reveal, upload = self._stamped.get(key), self._incomplete.uploads.get(key)
        offset = reveal.message.body.size if reveal else upload.file.size if upload else 0
        remaining_ms = max(0, int(1000 * self._ingress.get_remaining_s()))
        if remaining_ms and self._context.status.round_number != round_number:
            remaining_ms = 0
        return UploadState(
            offset,
            self._request_limit.get_count(key) > 0,
            self._heartbeats.is_connected and not self._context.is_slow,
            remaining_ms,
            self._heartbeats.planner.worker_contact_ms,
            self._allowances.has_allowance(key) or bool(reveal and self._copier.backlog.is_shared),
            reveal is not None and "copies" in reveal.timer.stages_ms,
            self._proofs.issue_proof(key) if reveal or upload else "",
            self._heartbeats.planner.interrupted_ms,
        )

    def _lower_stamp(self, key: RevealKey, arrival_ms: int) -> None:
        if key in self._arrivals_ms:  # else the round is sealed
            self._arrivals_ms[key] = min(self._arrivals_ms[key], arrival_ms)


def _get_sealed_number(status: Status) -> int:
    return status.round_number - (status.phase in (Phase.COMMIT, Phase.REVEAL))


def _is_sealed(status: Status, round_number: int) -> bool:
    return round_number <= _get_sealed_number(status)
