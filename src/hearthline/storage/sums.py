"""Uploads of sums and gradients, and the mean that a sum with a divisor yields."""

import contextlib
from dataclasses import dataclass, field
from typing import Any

from aiohttp import web
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.merge import combine_checksums, compute_mean
from hearthline.protocol.arithmetic.sketch import (
    MAX_CHECKED_MAGNITUDE,
    ChecksumBuilder,
    SketchBuilder,
)
from hearthline.protocol.arithmetic.tensors import SUM_DTYPES, build_mean_header, build_sum_header
from hearthline.protocol.committees.entries import SumEntry, SumPart
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Seed, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.service.logs import log_timing
from hearthline.storage.bodies import VectorParser, check_body_size
from hearthline.storage.context import NodeContext
from hearthline.storage.disk import PartialFile
from hearthline.storage.limits import ConcurrencyLimit, wait_for_coordinator
from hearthline.storage.reachability import probe_write_quorum
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferQueue

MAX_PRECHECKS = 64  # of each validator, and of all other keys together
MAX_UPLOADS_PER_TASK = 2  # of one validator; the first that reaches the log ends further checks


@dataclass
class _Part:
    """The received prefix of one range of a sum's coordinates."""

    offset: int
    checksum_builder: ChecksumBuilder
    size: int = 0
    hasher: blake3 = field(default_factory=blake3)


class SumWriter:
    """Describes a sum and appends it to `file`; with a divisor, it appends the mean instead."""

    def __init__(self, spec: ModelSpec, seed: Seed, claim: SumClaim, file: PartialFile) -> None:
        dtypes = {build_sum_header(claim.value_count, dtype)[1]: dtype for dtype in SUM_DTYPES}
        if claim.size not in dtypes:
            code = ErrorCode.TOO_LARGE if claim.size > max(dtypes) else ErrorCode.MALFORMED
            raise RefusedError(
                code, f"the sum has {claim.size} bytes, expected one of {list(dtypes)}"
            )
        dtype = dtypes[claim.size]
        header, _ = build_sum_header(claim.value_count, dtype)
        may_be_gradient = dtype == "<i2" and not (claim.divisor or claim.part_length or claim.start)
        self._seed = seed
        self._claim = claim
        self._file = file
        self._hasher = blake3()
        self._parts = [_Part(len(header), ChecksumBuilder(seed, claim.start))]
        self._sketch_builder = SketchBuilder(seed) if may_be_gradient else None
        self._parser = VectorParser(header, dtype, claim.value_count, self._add_block)
        if claim.divisor:
            file.append(build_mean_header(spec)[0])

    def add_chunk(self, chunk: bytes) -> None:
        """Consume the next `chunk` of the sum's file."""
        self._parser.parse_chunk(chunk)
        if self._claim.divisor:
            self._hasher.update(chunk)
        else:
            self._file.append(chunk)

    def build_entry(self, message: Signed[SumClaim], holder: str) -> SumEntry:
        """Return the log entry of the complete sum, or refuse it if its digest differs."""
        blob, claim = self._file.get_blob(), self._claim
        digest = self._hasher.hexdigest() if claim.divisor else blob.digest
        if digest != claim.digest:
            text = f"the body has digest {digest}, but the claim has {claim.digest}"
            raise RefusedError(ErrorCode.MALFORMED, text)
        parts = self._parts if claim.part_length else []
        return SumEntry(
            message,
            BlobRef(blob.digest, blob.size, (holder,)),
            combine_checksums((part.checksum_builder.checksum, 1) for part in self._parts),
            self._sketch_builder.compute_sketch() if self._sketch_builder else b"",
            tuple(SumPart(part.offset, part.size, part.hasher.hexdigest()) for part in parts),
            tuple(part.checksum_builder.checksum for part in parts),
        )

    def _add_block(self, block: NDArray[Any]) -> None:
        claim, part = self._claim, self._parts[-1]
        if block.itemsize == 8 and max(-int(block.min()), block.max()) >= MAX_CHECKED_MAGNITUDE:
            message = f"the sum has a value of magnitude {MAX_CHECKED_MAGNITUDE} or more"
            raise RefusedError(ErrorCode.MALFORMED, message)
        if claim.part_length:
            if part.size >= claim.part_length * block.itemsize:
                start_index = claim.start + len(self._parts) * claim.part_length
                part = _Part(part.offset + part.size, ChecksumBuilder(self._seed, start_index))
                self._parts.append(part)
            part.size += block.nbytes
            part.hasher.update(block.data.cast("B"))
        part.checksum_builder.add_values(block)
        if self._sketch_builder is not None:
            self._sketch_builder.add_values(block)
        if claim.divisor:
            self._file.append(compute_mean(block, claim.divisor).tobytes())


class SumReceiver:
    """Keeps one copy of each sum, without fsync: a lost sum is recomputed."""

    def __init__(self, context: NodeContext, transfers: TransferQueue) -> None:
        self._context = context
        self._transfers = transfers
        self._precheck_limit = ConcurrencyLimit(MAX_PRECHECKS, "sum checks")
        self._upload_limit = ConcurrencyLimit(MAX_UPLOADS_PER_TASK, "uploads of one sum")

    async def receive_sum(self, request: web.Request, message: Signed[SumClaim]) -> BlobRef:
        """Store and log the sum in the body of `request`, and return the stored blob."""
        context, claim = self._context, message.body
        times_ms = {"requested": context.coordinator.get_pool_time_ms()}
        context.check_signature(message)
        is_validator = context.opening is not None and message.key in context.opening.validators
        with self._precheck_limit.acquire_slot(message.key if is_validator else ""):
            outcome = await wait_for_coordinator(context.coordinator.check_sum(message))
            outcome.raise_refusal()
            seeds = await wait_for_coordinator(context.wait_for_seeds(claim.round_number))
        check_body_size(request, claim.size)
        self._transfers.ingress.enlarge_receive_buffer(request, is_copy=True)
        with (
            self._upload_limit.acquire_slot((message.key, claim.round_number, claim.task_id)),
            context.store.disk.create_partial_file(0) as file,
        ):
            probe = context.start_task(probe_write_quorum(context))
            writer = SumWriter(context.spec, seeds.checksum, claim, file)
            async with contextlib.aclosing(
                self._transfers.read_chunks(request, claim.size)
            ) as chunks:
                async for chunk in chunks:
                    writer.add_chunk(chunk)
                    await file.drain()
            entry = writer.build_entry(message, context.name)
            await probe  # a node that its peers cannot reach must not hold the only copy
            kind = BlobKind.RELAYED if claim.divisor else BlobKind.SUM
            await context.store.add_file(file, Location(kind, claim.round_number))
            times_ms["stored"] = context.coordinator.get_pool_time_ms()
            outcome = await wait_for_coordinator(context.append_entry(entry))
        times_ms["logged"] = context.coordinator.get_pool_time_ms()
        is_range = claim.value_count < context.spec.value_count
        description = f"upload of a {'range' if is_range else 'leaf'} sum"
        log_timing(claim.round_number, description, times_ms, task_id=claim.task_id)
        outcome.raise_refusal()
        return entry.blob
