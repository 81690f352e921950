"""The body of one reveal, which may arrive in several requests."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from hearthline.protocol.arithmetic.preview_codec import PreviewEncoder
from hearthline.protocol.arithmetic.previews import CHUNK_LENGTH
from hearthline.protocol.arithmetic.sketch import ChecksumAndSketchBuilder
from hearthline.protocol.arithmetic.tensors import find_update_header
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.bodies import check_header
from hearthline.storage.context import NodeContext, RoundSeeds
from hearthline.storage.disk import PartialFile
from hearthline.storage.ingress import Chunk

_ByteReserver = Callable[[int], Awaitable[None]]

_VALUES_PER_STEP = 8 * CHUNK_LENGTH  # their part of the preview is in memory at once


class UpdateDescription(NamedTuple):
    """What a node derives from the verified bytes of an update."""

    checksum: int
    sketch: bytes


class Upload:
    """The received prefix of one update."""

    def __init__(self, context: NodeContext, message: Signed[Reveal]) -> None:
        spec, size = context.spec, message.body.size
        if (header := find_update_header(spec, size)) is None:
            raise RefusedError(ErrorCode.MALFORMED, f"no update of this pool has {size} bytes")
        self.message = message
        self.key = (message.body.round_number, message.key)
        self.file = context.store.disk.create_partial_file(size)
        self.stages_ms: dict[str, int] = {}  # the duration of each finished stage
        self.arrival_ms = 0  # an upper bound of the pool time at which the prefix had arrived
        self.next_copy_error: asyncio.Future[RefusedError] = asyncio.Future()
        self._stage_start_s = time.monotonic()
        self._disk = context.store.disk
        self._header = header
        self._value_count = spec.value_count
        self._row_gains_hasher = blake3()
        self._request_scope: asyncio.Timeout | None = None
        self._interruption_reason = ""

    @property
    def has_request(self) -> bool:
        """Whether a request is sending this upload."""
        return self._request_scope is not None

    def finish_stage(self, name: str) -> None:
        """Record the time since the previous stage as the duration of the stage `name`."""
        start_s, self._stage_start_s = self._stage_start_s, time.monotonic()
        self.stages_ms[name] = round(1000 * (self._stage_start_s - start_s))

    def report_copy_error(self, error: RefusedError) -> None:
        """Answer the waiting requests with `error`, so that their senders try another node."""
        self.next_copy_error.set_result(error)
        self.next_copy_error = asyncio.Future()

    def interrupt_request(self, reason: str) -> None:
        """Fail the request that is sending this upload, if any, with a retryable refusal."""
        if self._request_scope is not None:
            self._request_scope.reschedule(0)
            self._request_scope, self._interruption_reason = None, reason

    async def receive_body(
        self, chunks: AsyncIterator[Chunk], offset: int, reserve_bytes: _ByteReserver
    ) -> None:
        """Append `chunks`, which start at `offset`, and return as soon as the last one is read.

        `reserve_bytes` gets the size of each chunk before it is stored, and may refuse it.
        """
        self.interrupt_request("a newer request resumed this upload")
        self._request_scope = scope = asyncio.timeout(None)
        try:
            with contextlib.suppress(TimeoutError):
                async with scope:
                    await self._append_chunks(chunks, offset, reserve_bytes)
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

    async def describe_file(
        self,
        seeds: RoundSeeds,
        encoder: PreviewEncoder | None = None,
        preview_file: PartialFile | None = None,
    ) -> UpdateDescription:
        """Read the complete, flushed file once, and append its preview to `preview_file`.

        The bytes are hashed again, since the disk may not return those that were received.
        """
        hasher = blake3(self._header)
        builder, row_gains = ChecksumAndSketchBuilder(seeds.checksum, seeds.challenge), bytearray()

        def read_values(start: int, end: int) -> list[bytes]:
            preview_parts, buffer = [], np.empty(CHUNK_LENGTH, "<i2")
            with self.file.path.open("rb") as file:
                file.seek(len(self._header) + 2 * start)
                for index in range(start, end, CHUNK_LENGTH):
                    values = buffer[: end - index]
                    data = values.data.cast("B")
                    hasher.update(data[: file.readinto(data)])
                    builder.add_values(values)
                    preview_parts += [encoder.encode_chunk(values)] if encoder else []
                row_gains.extend(file.read() if end == self._value_count else b"")
            return preview_parts

        for start in range(0, self._value_count, _VALUES_PER_STEP):
            end = min(start + _VALUES_PER_STEP, self._value_count)
            preview_parts = await self._disk.run_computation(partial(read_values, start, end))
            if preview_file is not None:
                preview_file.append(b"".join(preview_parts))
                await preview_file.drain()
        if hasher.update(row_gains).hexdigest() != self.message.body.digest:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the node's disk corrupted the upload")
        if encoder and preview_file:
            preview_file.append(encoder.encode_trailer(bytes(row_gains)))
        return UpdateDescription(*builder.compute_results())

    async def _append_chunks(
        self, chunks: AsyncIterator[Chunk], offset: int, reserve_bytes: _ByteReserver
    ) -> None:
        scope, file = self._request_scope, self.file
        async for data, arrival_ms in chunks:
            await reserve_bytes(len(data))
            if self._request_scope is not scope:  # interrupted, and not cancelled yet
                break
            new_bytes = data[file.size - offset :]
            offset += len(data)
            check_header(self._header[file.size :], new_bytes)
            self.arrival_ms = max(self.arrival_ms, arrival_ms if new_bytes else 0)
            gains_offset = max(0, len(self._header) + 2 * self._value_count - file.size)
            self._row_gains_hasher.update(new_bytes[gains_offset:])
            file.append(new_bytes)
            if file.size < self.message.body.size:
                await file.drain()
