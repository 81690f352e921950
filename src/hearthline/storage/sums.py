"""Uploads of partial sums, and the mean that the root sum yields."""

from typing import Any

from aiohttp import web
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.merge import compute_mean
from hearthline.protocol.arithmetic.sketch import (
    MAX_CHECKED_MAGNITUDE,
    ChecksumBuilder,
    SketchBuilder,
)
from hearthline.protocol.arithmetic.tensors import build_mean_header, build_sum_header
from hearthline.protocol.crypto import Signed
from hearthline.protocol.entries import SumEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import SumClaim
from hearthline.storage.appender import EntryAppender
from hearthline.storage.bodies import VectorParser, check_body_size, read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.disk import PartialFile
from hearthline.storage.limits import ConcurrencyLimit, wait_for_coordinator
from hearthline.storage.store import BlobKind, Location

MAX_PRECHECKS = 1024
MAX_UPLOADS_PER_VALIDATOR = 16


class SumWriter:
    """Checksums a sum and appends it to `file`; for a root sum, it appends the mean instead."""

    def __init__(self, context: NodeContext, claim: SumClaim, file: PartialFile) -> None:
        self._claim = claim
        self._file = file
        self._root_hasher = blake3()
        self._checksum_builder = ChecksumBuilder(context.sketch_key)
        self._sketch_builder = SketchBuilder(context.sketch_key)
        spec = context.genesis.model
        sizes = {build_sum_header(spec, dtype)[1]: dtype for dtype in ("<i4", "<i8")}
        if claim.size not in sizes:
            code = ErrorCode.TOO_LARGE if claim.size > max(sizes) else ErrorCode.MALFORMED
            message = f"the sum has {claim.size} bytes, expected {min(sizes)} or {max(sizes)}"
            raise RefusedError(code, message)
        header, _ = build_sum_header(spec, sizes[claim.size])
        self._parser = VectorParser(header, sizes[claim.size], spec.value_count, self._add_block)
        if claim.divisor:
            file.append(build_mean_header(spec)[0])

    def add_chunk(self, chunk: bytes) -> None:
        """Consume the next `chunk` of the sum's file."""
        self._parser.parse_chunk(chunk)
        if self._claim.divisor:
            self._root_hasher.update(chunk)
        else:
            self._file.append(chunk)

    def build_entry(self, message: Signed[SumClaim], holder: str) -> SumEntry:
        """Return the log entry of the complete sum, or refuse it if its digest differs."""
        blob, is_root = self._file.get_blob(), self._claim.divisor > 0
        digest = self._root_hasher.hexdigest() if is_root else blob.digest
        if digest != self._claim.digest:
            text = f"the body has digest {digest}, but the claim has {self._claim.digest}"
            raise RefusedError(ErrorCode.MALFORMED, text)
        return SumEntry(
            message,
            BlobRef(blob.digest, blob.size, (holder,)),
            self._checksum_builder.checksum,
            self._sketch_builder.compute_sketch() if is_root else b"",
        )

    def _add_block(self, block: NDArray[Any]) -> None:
        if block.itemsize == 8 and max(-int(block.min()), block.max()) >= MAX_CHECKED_MAGNITUDE:
            message = f"the sum has a value of magnitude {MAX_CHECKED_MAGNITUDE} or more"
            raise RefusedError(ErrorCode.MALFORMED, message)
        self._checksum_builder.add_block(block)
        if self._claim.divisor:
            mean = compute_mean(block, self._claim.divisor)
            self._sketch_builder.add_block(mean)
            self._file.append(mean.tobytes())


class SumReceiver:
    """Keeps one copy of each sum, without fsync: a lost sum is recomputed."""

    def __init__(self, context: NodeContext, appender: EntryAppender) -> None:
        self._context = context
        self._appender = appender
        self._precheck_limit = ConcurrencyLimit(MAX_PRECHECKS, "sum checks")
        self._upload_limit = ConcurrencyLimit(MAX_UPLOADS_PER_VALIDATOR, "sums per validator")

    async def receive_sum(self, request: web.Request, message: Signed[SumClaim]) -> BlobRef:
        """Store and log the sum in the body of `request`, and return the stored blob."""
        context, claim = self._context, message.body
        context.check_signature(message)
        with self._precheck_limit.acquire_slot():
            outcome = await wait_for_coordinator(context.coordinator.check_sum(message))
            outcome.raise_refusal()
        check_body_size(request, claim.size)
        with (
            self._upload_limit.acquire_slot(message.key),
            context.store.disk.create_partial_file(0) as file,
        ):
            writer = SumWriter(context, claim, file)
            async for chunk in read_chunks(request, claim.size):
                writer.add_chunk(chunk)
                await file.drain()
            entry = writer.build_entry(message, context.name)
            kind = BlobKind.RELAYED if claim.divisor else BlobKind.SUM
            await context.store.add_file(file, Location(kind, claim.round_number))
        outcome = await wait_for_coordinator(self._appender.append_entry(entry))
        outcome.raise_refusal()
        return entry.blob
