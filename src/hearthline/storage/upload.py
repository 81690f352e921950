"""The bodies of reveals, each of which may arrive in several requests."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from blake3 import blake3

from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.storage.allowances import UploadAllowances
from hearthline.storage.bodies import check_header
from hearthline.storage.context import NodeContext, RoundSeeds
from hearthline.storage.description import UpdateDescriber, find_update_layout
from hearthline.storage.ingress import Chunk
from hearthline.storage.orphans import RevealKey, get_reveal_key
from hearthline.storage.reveal_copies import RevealCopies

Precheck = asyncio.Task[Signed[Receipt] | None]  # the check of a reveal, beside its upload

_ChunkAdmission = Callable[[int], Awaitable[None]]


class StageTimer:
    """The durations of the consecutive stages of a reveal."""

    def __init__(self) -> None:
        self.stages_ms: dict[str, int] = {}
        self._start_s = time.monotonic()

    def finish_stage(self, name: str, end_s: float | None = None) -> None:
        """Record the time from the previous stage until `end_s` or now as the stage `name`."""
        end_s = time.monotonic() if end_s is None else end_s
        start_s, self._start_s = self._start_s, max(self._start_s, end_s)
        self.stages_ms[name] = round(1000 * (self._start_s - start_s))


class Upload:
    """The received prefix of one update, and the work that has begun on it."""

    def __init__(self, context: NodeContext, message: Signed[Reveal]) -> None:
        self._header, self._row_gains_offset = find_update_layout(context.spec, message.body)
        self.message = message
        self.key = get_reveal_key(message)
        self.file = context.store.disk.create_partial_file(message.body.size)
        self.describer: UpdateDescriber | None = None
        self.copies = RevealCopies()
        self.timer = StageTimer()
        self.start_s = time.monotonic()
        self.arrival_ms = 0  # an upper bound of the pool time at which the prefix had arrived
        self._context = context
        self._row_gains_hasher = blake3()
        self._request_scope: asyncio.Timeout | None = None
        self._interruption_reason = ""

    @property
    def has_request(self) -> bool:
        """Whether a request is sending this upload."""
        return self._request_scope is not None

    def start_description(self, seeds: RoundSeeds) -> UpdateDescriber:
        """Describe each further write in its thread. The first also describes earlier bytes."""
        if self.describer is None:
            self.describer = UpdateDescriber(self._context, seeds, self.message, self.file.path)
            self.file.consume_chunks = self.describer.add_chunks
        return self.describer

    def close(self) -> None:
        """Stop the copies, and delete the temporary files."""
        self.copies.cancel_early_copies()
        self.file.discard()
        if self.describer is not None:
            self.describer.close()

    def interrupt_request(self, reason: str) -> None:
        """Fail the request that is sending this upload, if any, with a retryable refusal."""
        if self._request_scope is not None:
            self._request_scope.reschedule(0)
            self._request_scope, self._interruption_reason = None, reason

    async def receive_body(
        self, chunks: AsyncIterator[Chunk], offset: int, admit_chunk: _ChunkAdmission
    ) -> None:
        """Append `chunks`, which start at `offset`, and return as soon as the last one is read.

        `admit_chunk` gets the size of each chunk before it is stored, and may refuse it.
        """
        self.interrupt_request("a newer request resumed this upload")
        self._request_scope = scope = asyncio.timeout(None)
        try:
            with contextlib.suppress(TimeoutError):
                async with scope:
                    await self._append_chunks(chunks, offset, admit_chunk)
            if self._request_scope is not scope:
                raise RefusedError(ErrorCode.UNAVAILABLE, self._interruption_reason)
        finally:
            if self._request_scope is scope:
                self._request_scope = None
        digest, expected_digest = self.file.get_blob().digest, self.message.body.digest
        if digest != expected_digest:
            text = f"the body has digest {digest}, but {expected_digest} was committed"
            raise RefusedError(ErrorCode.REVEAL_MISMATCH, text)
        if self._row_gains_hasher.hexdigest() != self.message.body.declarations_digest:
            raise RefusedError(ErrorCode.REVEAL_MISMATCH, "row_gains are not the committed ones")

    async def _append_chunks(
        self, chunks: AsyncIterator[Chunk], offset: int, admit_chunk: _ChunkAdmission
    ) -> None:
        scope, file = self._request_scope, self.file
        async for data, arrival_ms in chunks:
            await admit_chunk(len(data))
            if self._request_scope is not scope:  # interrupted, and not cancelled yet
                break
            new_bytes = data[file.size - offset :]
            offset += len(data)
            check_header(self._header[file.size :], new_bytes)
            self.arrival_ms = max(self.arrival_ms, arrival_ms if new_bytes else 0)
            gains_offset = max(0, self._row_gains_offset - file.size)
            self._row_gains_hasher.update(new_bytes[gains_offset:])
            file.append(new_bytes)
            if file.size < self.message.body.size:
                await file.drain()
                if self.describer is not None and self._request_scope is scope:
                    await self.describer.drain_preview()


class IncompleteUploads:
    """Keeps at most `max_interrupted_count` uploads without a request, for their resumption."""

    def __init__(
        self, context: NodeContext, allowances: UploadAllowances, max_interrupted_count: int
    ) -> None:
        self.uploads: dict[RevealKey, Upload] = {}
        # Of those without a request, oldest first. A refusal of the check still drops the upload.
        self.prechecks: dict[RevealKey, Precheck] = {}
        self._context = context
        self._allowances = allowances
        self._max_interrupted_count = max_interrupted_count

    def open_upload(self, message: Signed[Reveal], offset: int, arrival_ms: int) -> Upload:
        """Return the upload that continues at `offset`; at 0, a new one from `arrival_ms` on."""
        upload = self.uploads.get(get_reveal_key(message))
        received_size = upload.file.size if upload and upload.message.body == message.body else 0
        if offset > received_size:
            text = f"offset is {offset}, but the node has {received_size} bytes of this update"
            raise RefusedError(ErrorCode.WRONG_OFFSET, text)
        if upload and offset:
            self._cancel_precheck(upload)
            return upload
        if upload:
            self.drop_upload(upload, "a newer request restarted this upload")
        upload = Upload(self._context, message)
        self.uploads[upload.key] = upload
        self._allowances.open_upload(upload.key, message.body.size, arrival_ms)
        return upload

    def keep_for_resumption(self, upload: Upload, precheck: Precheck) -> None:
        """Note that the request of `upload` has ended early."""
        if self.uploads.get(upload.key) is upload and not upload.has_request:
            self.prechecks.setdefault(upload.key, precheck)
            if len(self.prechecks) > self._max_interrupted_count:
                self.drop_upload(self.uploads[next(iter(self.prechecks))], "it was abandoned")

    def drop_upload(self, upload: Upload, reason: str) -> None:
        """Delete `upload` unless it is complete, and refuse its request with `reason`."""
        if self.uploads.get(upload.key) is upload:
            del self.uploads[upload.key]
            self._allowances.close_upload(upload.key)
            self._cancel_precheck(upload)
            upload.interrupt_request(reason)
            upload.close()

    def _cancel_precheck(self, upload: Upload) -> None:
        if precheck := self.prechecks.pop(upload.key, None):
            precheck.cancel()
