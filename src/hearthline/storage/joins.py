"""Joins the range sums of a round into its mean. A few nodes do so, and the first one counts."""

import asyncio
import itertools
import logging
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from hearthline.client.retries import compute_backoff_s
from hearthline.client.storage import JOIN_NODE_COUNT
from hearthline.protocol.arithmetic.merge import compute_mean
from hearthline.protocol.arithmetic.tensors import build_mean_header, find_sum_dtype
from hearthline.protocol.committees.entries import MeanEntry
from hearthline.protocol.committees.input_digests import compute_mean_digest
from hearthline.protocol.committees.messages import PART_ALIGNMENT
from hearthline.protocol.committees.tasks import MeanInputs
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase, Status
from hearthline.service.logs import log_timing
from hearthline.storage.context import NodeContext
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.vectors import iterate_blocks
from hearthline.timing import LOG_TIMEOUT_S

_BLOCKS_PER_STEP = 8  # of the thread that adds the sums

_logger = logging.getLogger(__name__)


class MeanJoiner:
    """Copies each range sum as soon as it is logged, so that a failed peer costs no time."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._pulls: dict[BlobRef, asyncio.Task[None]] = {}

    async def follow_rounds(self) -> None:
        """Run until cancelled."""
        context = self._context

        def is_joiner(status: Status) -> bool:
            names = self._list_join_nodes(status.round_number)
            return status.phase not in (Phase.COMMIT, Phase.FINAL) and context.name in names

        while True:
            await context.wait_for_status(is_joiner)
            status = context.status
            try:
                await self._follow_inputs(status.round_number)
            except RefusedError as error:
                if error.code is not ErrorCode.NOT_FOUND:
                    raise
            await context.wait_for_change(status.version)

    def _list_join_nodes(self, round_number: int) -> list[str]:
        context = self._context
        return context.peers.rank_join_nodes(context.spec, round_number)[:JOIN_NODE_COUNT]

    async def _follow_inputs(self, round_number: int) -> None:
        """Run until the coordinators refuse, since the round is over."""
        context, inputs = self._context, MeanInputs()
        task = context.start_task(self._serve_inputs(round_number, inputs))
        try:
            while True:
                latest = await context.coordinator.get_mean_inputs(round_number, inputs.version)
                if latest != inputs:
                    task.cancel()
                    task = context.start_task(self._serve_inputs(round_number, inputs := latest))
        finally:
            for item in (task, *self._pulls.values()):
                item.cancel()
            self._pulls.clear()

    async def _serve_inputs(self, round_number: int, inputs: MeanInputs) -> None:
        """Copy the sums. If they are complete, keep their mean, and log it while none is live."""
        context, mean = self._context, None
        get_time_ms = context.coordinator.get_pool_time_ms
        times_ms = {"received": get_time_ms()}
        await self._pull_sums(round_number, inputs)
        while inputs.total_weight:
            status = context.status
            try:
                if is_new := mean is None or context.store.get_path(mean.digest) is None:
                    await self._pull_sums(round_number, inputs)
                    times_ms["downloaded"] = get_time_ms()
                    mean = await self._build_mean(round_number, inputs)
                    log_timing(round_number, "join", times_ms | {"computed": get_time_ms()})
                assert mean is not None
                holders = set(status.mean.holders if status.mean else ())
                is_needed = is_new or holders <= context.peers.health.avoided_names
                if is_needed and not context.is_slow:
                    entry = MeanEntry(round_number, compute_mean_digest(inputs), mean)
                    await context.append_entry(entry)
            except RefusedError as error:
                _logger.warning("cannot join the sums of round %d: %s", round_number, error)
                for item in inputs.sums:
                    await context.store.verify_blob(item.blob.digest)
            await context.wait_for_change(status.version, LOG_TIMEOUT_S)

    async def _pull_sums(self, round_number: int, inputs: MeanInputs) -> None:
        context, pulls = self._context, self._pulls
        blobs = [item.blob for item in inputs.sums if not context.store.get_size(item.blob.digest)]
        for blob in blobs:
            if blob not in pulls or pulls[blob].done():
                pulls[blob] = context.start_task(self._pull_sum(round_number, blob))
        if blobs:
            await asyncio.wait([pulls[blob] for blob in blobs])

    async def _pull_sum(self, round_number: int, blob: BlobRef) -> None:
        """Copy `blob` from its holder, or else from another node that joins the sums."""
        store, peers, source = self._context.store, self._context.peers, blob

        async def store_chunks(chunks: AsyncIterator[bytes]) -> None:
            with store.disk.create_partial_file(0) as file:
                async for chunk in chunks:
                    file.append(chunk)
                    await file.drain()
                await store.add_file(file, Location(BlobKind.SUM, round_number))

        for retry_count in itertools.count():
            try:
                return await peers.read_blob(source, store_chunks)
            except RefusedError as error:
                _logger.warning("cannot copy sum %s yet: %s", blob.digest, error)
            source = replace(blob, holders=(*blob.holders, *self._list_join_nodes(round_number)))
            await asyncio.sleep(compute_backoff_s(retry_count))

    async def _build_mean(self, round_number: int, inputs: MeanInputs) -> BlobRef:
        context, store, spec = self._context, self._context.store, self._context.spec
        paths = [store.get_whole_file(item.blob.digest) for item in inputs.sums]
        means = iterate_mean_blocks(inputs, paths, spec.value_count)
        with store.disk.create_partial_file(0) as file:
            chunk = build_mean_header(spec)[0]
            while chunk:
                file.append(chunk)
                await file.drain()
                step = partial(b"".join, itertools.islice(means, _BLOCKS_PER_STEP))
                chunk = await store.disk.run_computation(step)
            mean = await store.add_file(file, Location(BlobKind.RELAYED, round_number))
        return replace(mean, holders=(context.name,))


def iterate_mean_blocks(inputs: MeanInputs, paths: list[Path], value_count: int) -> Iterator[bytes]:
    """Yield the values of the mean of `inputs`, whose sums are at `paths`. Each step blocks."""
    readers = []
    for item, path in zip(inputs.sums, paths, strict=True):
        dtype = find_sum_dtype(item.value_count, item.blob.size)
        blocks = iterate_blocks(path, item.blob, dtype, item.value_count, PART_ALIGNMENT)
        readers.append((range(item.start, item.start + item.value_count), blocks))
    for start in range(0, value_count, PART_ALIGNMENT):
        total = np.zeros(min(PART_ALIGNMENT, value_count - start), np.int64)
        for coordinates, blocks in readers:
            if start in coordinates:
                total += next(blocks)
        yield compute_mean(total, inputs.total_weight).tobytes()
