"""What a node derives from an update: its checksum, its sketch and its preview.

A preview is never copied or fsynced. Each holder of the update derives it when a reader asks.
"""

import asyncio
import contextlib
from collections import deque
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.client.storage import MAX_SMALL_PREVIEW_SIZE
from hearthline.protocol.arithmetic.packed_updates import PackedUpdateParser
from hearthline.protocol.arithmetic.preview_codec import create_preview_encoder
from hearthline.protocol.arithmetic.previews import CHUNK_LENGTH
from hearthline.protocol.arithmetic.tensors import (
    PACKED_UPDATE_HEADER,
    build_update_header,
    find_update_header,
)
from hearthline.protocol.arithmetic.update_sketch import ChecksumAndSketchBuilder
from hearthline.protocol.crypto import Digest, Signed, compute_digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import Reveal
from hearthline.storage.bodies import VectorParser
from hearthline.storage.context import NodeContext, RoundSeeds
from hearthline.storage.disk import WRITE_BUFFER_SIZE, PartialFile
from hearthline.storage.store import BlobKind, Location, MemoryCache

MAX_CACHED_SIZE = 2**26  # of all small previews

_DERIVATION_STEP_SIZE = 4 * WRITE_BUFFER_SIZE  # its part of the preview is in memory at once


class UpdateDescription(NamedTuple):
    """The fields of a `RevealEntry` that depend on the update's values."""

    checksum: int
    sketch: bytes
    preview: BlobRef | None


def find_update_layout(spec: ModelSpec, reveal: Reveal) -> tuple[bytes, int]:
    """Return the header of the file of `reveal`, and the offset of its row gains."""
    if (count := reveal.packed_sequence_count) is msgspec.UNSET:
        if header := find_update_header(spec, reveal.size):
            return header, len(header) + 2 * spec.value_count
    elif spec.value_count < reveal.size - 4 * count and (
        reveal.size <= build_update_header(spec, count)[1]
    ):
        return PACKED_UPDATE_HEADER, reveal.size - 4 * count
    raise RefusedError(ErrorCode.MALFORMED, f"no update of this pool has {reveal.size} bytes")


class UpdateDescriber:
    """Consumes the update of `message`, which is being written to `path` or is already there."""

    def __init__(
        self, context: NodeContext, seeds: RoundSeeds, message: Signed[Reveal], path: Path
    ) -> None:
        spec, is_screened = context.spec, message.key in seeds.screened_workers
        header, self._row_gains_offset = find_update_layout(spec, message.body)
        self._store, self._reveal, self._path = context.store, message.body, path
        self._builder = ChecksumAndSketchBuilder(seeds.checksum, seeds.challenge)
        self._encoder = create_preview_encoder(
            context.parameters, spec.value_count, seeds.challenge, is_screened=is_screened
        )
        self._parser: VectorParser | PackedUpdateParser | None = (
            PackedUpdateParser(spec.value_count, self._row_gains_offset, self._add_values)
            if header == PACKED_UPDATE_HEADER
            else VectorParser(header, "<i2", spec.value_count, self._add_values, CHUNK_LENGTH)
        )
        self._size = 0
        self._row_gains = bytearray()
        self._hasher: blake3 | None = None  # only if the first bytes came from the disk
        self._results: tuple[int, bytes] | None = None
        self._preview_parts = deque[bytes]()  # a thread appends, and the event loop pops
        self._preview_file: PartialFile | None = None

    def add_chunks(self, offset: int, chunks: list[bytes]) -> None:
        """Consume `chunks`, which start at `offset`, and any earlier bytes of the file. Blocks."""
        if self._size < offset:
            self._hasher = self._hasher or blake3()
            with self._path.open("rb") as file:
                file.seek(self._size)
                while data := file.read(min(WRITE_BUFFER_SIZE, offset - self._size)):
                    self._add_chunk(data)
        self._add_chunk(b"".join(chunks))  # each call of a kernel hands over the GIL
        if self._size == self._reveal.size and self._results is None:
            self._results = self._builder.compute_results()
            if self._encoder is not None:
                self._preview_parts.append(self._encoder.encode_trailer(bytes(self._row_gains)))

    async def drain_preview(self) -> None:
        """Move the encoded parts to a file, once the preview is too large for the memory."""
        parts = self._preview_parts
        if self._preview_file is None:
            if sum(map(len, parts.copy())) <= MAX_SMALL_PREVIEW_SIZE:
                return
            self._preview_file = self._store.disk.create_partial_file(0)
        while parts:
            self._preview_file.append(parts.popleft())
        await self._preview_file.drain()

    async def finish_description(self, previews: "PreviewCache") -> UpdateDescription:
        """Return the description after the last chunk, and make the preview readable."""
        is_intact = self._hasher is None or self._hasher.hexdigest() == self._reveal.digest
        if self._results is None or not is_intact:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the node's disk corrupted the update")
        await self.drain_preview()
        preview = None
        if self._preview_file is not None:
            location = Location(BlobKind.SUM, self._reveal.round_number)
            preview = await self._store.add_file(self._preview_file, location)
        elif self._encoder is not None:
            preview = previews.add_preview(b"".join(self._preview_parts))
        self.close()
        return UpdateDescription(*self._results, preview)

    def close(self) -> None:
        """Free the temporary file and the buffers. A running `add_chunks` has no effect."""
        self._parser = self._encoder = None  # the parser refers to this object
        self._preview_parts.clear()
        if self._preview_file is not None:
            self._preview_file.discard()

    def _add_chunk(self, chunk: bytes) -> None:
        if self._hasher is not None:
            self._hasher.update(chunk)
        if (parser := self._parser) is not None:
            parser.parse_chunk(chunk)
        self._row_gains += chunk[max(0, self._row_gains_offset - self._size) :]
        self._size += len(chunk)

    def _add_values(self, values: NDArray[np.int16]) -> None:
        self._builder.add_values(values)
        if (encoder := self._encoder) is not None:
            self._preview_parts.append(encoder.encode_chunks(values))


class PreviewCache:
    """Keeps small previews in memory, and derives those of the open round that the node lacks."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._previews = MemoryCache(MAX_CACHED_SIZE)
        self._round_number = 0
        self._messages: dict[Digest, Signed[Reveal]] = {}  # of that round, by their preview
        self._derivations: dict[Digest, asyncio.Task[None]] = {}

    def add_preview(self, data: bytes) -> BlobRef:
        """Keep `data` until newer previews displace it."""
        self._previews.add_blob(digest := compute_digest(data), data)
        return BlobRef(digest, len(data))

    def record_source(self, entry: RevealEntry) -> None:
        """Note that the store has the update of `entry`."""
        if (round_number := entry.message.body.round_number) > self._round_number:
            self._round_number, self._messages = round_number, {}
        if entry.preview is not None:
            self._messages[entry.preview.digest] = entry.message

    async def fetch_preview(self, digest: Digest) -> bytes | None:
        """Return `digest` if it is a small preview. A large one is in the store afterwards."""
        context, message = self._context, self._messages.get(digest)
        if message is None or message.body.round_number <= context.status.final_round_number:
            return None
        if not self._previews.get_blob(digest) and not context.store.get_path(digest):
            if digest not in self._derivations:
                task = context.start_task(self._derive_preview(message))
                task.add_done_callback(lambda _: self._derivations.pop(digest))
                self._derivations[digest] = task
            await asyncio.shield(self._derivations[digest])
        return self._previews.get_blob(digest)

    async def _derive_preview(self, message: Signed[Reveal]) -> None:
        context, reveal = self._context, message.body
        seeds = await context.wait_for_seeds(reveal.round_number)
        path = context.store.get_whole_file(reveal.digest)
        with contextlib.closing(UpdateDescriber(context, seeds, message, path)) as describer:
            for start in range(0, reveal.size, _DERIVATION_STEP_SIZE):
                end = min(start + _DERIVATION_STEP_SIZE, reveal.size)
                await context.store.disk.run_computation(partial(describer.add_chunks, end, []))
                await describer.drain_preview()
            await describer.finish_description(self)
