"""The body of one reveal, which may arrive in several requests."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Iterator
from typing import BinaryIO

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.previews import encode_preview
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH, ChecksumBuilder, SketchBuilder
from hearthline.protocol.arithmetic.tensors import find_update_header
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.storage.bodies import check_header
from hearthline.storage.context import NodeContext, RoundSeeds

_VALUES_PER_READ = 2 * BLOCK_LENGTH


class _FileValues:
    """The `count` values at `offset` of `file`. A memory map would turn disk errors into SIGBUS."""

    def __init__(self, file: BinaryIO, offset: int, count: int) -> None:
        self._file, self._offset, self._count = file, offset, count

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, indexes: slice) -> NDArray[np.int16]:
        start, end, _ = indexes.indices(self._count)
        data = os.pread(self._file.fileno(), 2 * (end - start), self._offset + 2 * start)
        return np.frombuffer(data, "<i2", end - start)


class Upload:
    """The received prefix of one update."""

    def __init__(self, context: NodeContext, message: Signed[Reveal]) -> None:
        spec, size = context.genesis.model, message.body.size
        if (header := find_update_header(spec, size)) is None:
            raise RefusedError(ErrorCode.MALFORMED, f"no update of this pool has {size} bytes")
        self.message = message
        self.key = (message.body.round_number, message.key)
        self.file = context.store.disk.create_partial_file(size)
        self._header = header
        self._value_count = spec.value_count
        self._row_gains_hasher = blake3()
        self._request_scope: asyncio.Timeout | None = None
        self._interruption_reason = ""

    @property
    def has_request(self) -> bool:
        """Whether a request is sending this upload."""
        return self._request_scope is not None

    def interrupt_request(self, reason: str) -> None:
        """Fail the request that is sending this upload, if any, with a retryable refusal."""
        if self._request_scope is not None:
            self._request_scope.reschedule(0)
            self._request_scope, self._interruption_reason = None, reason

    async def receive_body(self, chunks: AsyncIterator[bytes], offset: int) -> None:
        """Append `chunks`, which start at `offset`, and return as soon as the last one is read."""
        self.interrupt_request("a newer request resumed this upload")
        self._request_scope = scope = asyncio.timeout(None)
        try:
            with contextlib.suppress(TimeoutError):
                async with scope:
                    await self._append_chunks(chunks, offset)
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

    def compute_checksum_and_sketch(self, seeds: RoundSeeds) -> tuple[int, bytes]:
        """Read the values of the complete, flushed file. This blocks."""
        checksum_builder = ChecksumBuilder(seeds.checksum)
        sketch_builder = SketchBuilder(seeds.challenge)
        with self.file.path.open("rb") as file:
            all_values = _FileValues(file, len(self._header), self._value_count)
            for start in range(0, self._value_count, _VALUES_PER_READ):
                values = all_values[start : start + _VALUES_PER_READ]
                checksum_builder.add_values(values)
                sketch_builder.add_values(values)
        return checksum_builder.checksum, sketch_builder.compute_sketch()

    def iterate_preview(self, seeds: RoundSeeds) -> Iterator[bytes]:
        """Yield the parts of the preview of the complete, flushed file. Each step blocks."""
        with self.file.path.open("rb") as file:
            values = _FileValues(file, len(self._header), self._value_count)
            file.seek(len(self._header) + 2 * self._value_count)
            yield from encode_preview(seeds.challenge, values, np.frombuffer(file.read(), "<i4"))

    async def _append_chunks(self, chunks: AsyncIterator[bytes], offset: int) -> None:
        scope, file = self._request_scope, self.file
        async for chunk in chunks:
            if self._request_scope is not scope:  # interrupted, and not cancelled yet
                break
            new_bytes = chunk[file.size - offset :]
            offset += len(chunk)
            check_header(self._header[file.size :], new_bytes)
            gains_offset = max(0, len(self._header) + 2 * self._value_count - file.size)
            self._row_gains_hasher.update(new_bytes[gains_offset:])
            file.append(new_bytes)
            if file.size < self.message.body.size:
                await file.drain()
