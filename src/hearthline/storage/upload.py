"""The body of one reveal, which may arrive in several requests."""

import asyncio
import contextlib
import time

import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.sketch import ChecksumBuilder, SketchBuilder
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.arrivals import ArrivalClock
from hearthline.storage.bodies import VectorParser, read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.upload_queue import UploadQueue


class Upload:
    """The received prefix of one update, with its running digest, sketch and checksum."""

    def __init__(
        self, context: NodeContext, queue: UploadQueue, message: Signed[Reveal], header: bytes
    ) -> None:
        self.message = message
        self.key = (message.body.round_number, message.key)
        self.file = context.store.disk.create_partial_file(message.body.size)
        self.sketch_builder = SketchBuilder(context.sketch_key)
        self.checksum_builder = ChecksumBuilder(context.sketch_key)
        self.created_s = time.monotonic()
        self._queue = queue
        self._queue_timeout_s = context.parameters.drain_timeout_ms / 1000
        self._request_scope: asyncio.Timeout | None = None
        self._interruption_reason = ""
        builders = (self.sketch_builder, self.checksum_builder)

        def add_block(block: NDArray[np.int16]) -> None:
            for builder in builders:
                builder.add_block(block)

        self._parser = VectorParser(header, "<i2", context.genesis.model.value_count, add_block)

    def interrupt_request(self, reason: str) -> None:
        """Fail the request that is sending this upload, if any, with a retryable refusal."""
        if self._request_scope is not None:
            self._request_scope.reschedule(0)
            self._request_scope, self._interruption_reason = None, reason

    async def receive_body(self, request: web.Request, offset: int, clock: ArrivalClock) -> None:
        """Read the bytes from `offset` on. `clock` runs only while the sender is awaited."""
        self.interrupt_request("a newer request resumed this upload")
        self._request_scope = scope = asyncio.timeout(None)
        try:
            with contextlib.suppress(TimeoutError):
                async with scope, self._queue.admit_upload(self._queue_timeout_s):
                    await self._append_chunks(request, offset, clock)
            if self._request_scope is not scope:
                raise RefusedError(ErrorCode.UNAVAILABLE, self._interruption_reason)
        finally:
            if self._request_scope is scope:
                self._request_scope = None

    async def _append_chunks(self, request: web.Request, offset: int, clock: ArrivalClock) -> None:
        scope = self._request_scope
        clock.start()
        async for chunk in read_chunks(request, self.message.body.size - offset):
            clock.stop()
            if self._request_scope is not scope:  # interrupted, and not cancelled yet
                break
            new_bytes = chunk[self.file.size - offset :]
            offset += len(chunk)
            self._parser.parse_chunk(new_bytes)
            self.file.append(new_bytes)
            await self.file.drain()
            clock.start()
        clock.stop()
