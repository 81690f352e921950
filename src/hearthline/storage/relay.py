"""Spreads the blobs that every client needs over all nodes, through a tree.

A node forwards a blob while it receives it. It relays only what the status or its job
names, so no request can make it transfer anything that it would not keep.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, AsyncIterator

from hearthline.client.failover import cancel_task
from hearthline.client.storage_transport import CHUNK_SIZE, read_file
from hearthline.protocol.arithmetic.tensors import Buffer, build_mean_header
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase, Status
from hearthline.service.logs import log_timing
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import estimate_relay_s


class _Pull:
    """A download into `file`, whose first `readable_size` bytes can be read meanwhile."""

    def __init__(self, context: NodeContext, blob: BlobRef) -> None:
        self.file = context.store.disk.create_partial_file(0)
        self.readable_size = 0
        self.has_progressed = asyncio.Event()
        self._blob = blob

    def wake_readers(self) -> None:
        self.has_progressed.set()
        self.has_progressed.clear()

    async def append_chunks(self, chunks: AsyncIterator[bytes]) -> None:
        """Append what no concurrent attempt has delivered yet."""
        file, offset = self.file, 0
        async for chunk in chunks:
            file.append(chunk[file.size - offset :])
            offset += len(chunk)
            if offset >= min(self.readable_size + CHUNK_SIZE, self._blob.size):
                await file.flush()
                self.readable_size = max(self.readable_size, offset)
                self.wake_readers()


class BlobRelay:
    """Pulls each blob once, however many requests need it."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._pulls: dict[Digest, tuple[_Pull, asyncio.Task[None]]] = {}

    @property
    def _mean_size(self) -> int:
        return build_mean_header(self._context.spec)[1]

    async def find_blob(self, digest: Digest, claimed_size: int) -> BlobRef | None:
        """Return the blob `digest` if this node relays it."""
        context = self._context

        def find_in_status(status: Status) -> BlobRef | None:
            blobs = (*self._list_round_blobs(status), *context.job.model_blobs)
            return next((blob for blob in blobs if blob.digest == digest), None)

        is_round_ending = context.status.phase not in (Phase.COMMIT, Phase.FINAL)
        if is_round_ending and claimed_size in (self._mean_size, context.job.initial_model.size):
            await context.wait_for_status(find_in_status, timing.STATUS_LAG_S)
        return find_in_status(context.status)

    async def cache_round_blobs(self) -> None:
        """Pull whatever the status names, until cancelled."""
        while True:
            status = self._context.status
            for blob in self._list_round_blobs(status) if self._context.is_member else ():
                self._context.start_task(self.cache_blob(blob))
            await self._context.wait_for_change(status.version)

    async def cache_blob(self, blob: BlobRef) -> None:
        """Return once `blob` is in the store."""
        self._start_pull(blob)
        if blob.digest in self._pulls:
            await asyncio.shield(self._pulls[blob.digest][1])

    async def read_blob(self, blob: BlobRef, offset: int, end: int) -> AsyncGenerator[Buffer, None]:
        """Yield the bytes from `offset` to `end` of `blob` as they arrive, not yet verified."""
        store = self._context.store
        self._start_pull(blob)
        if blob.digest in self._pulls:
            pull, task = self._pulls[blob.digest]
            # A node that joins the sums may finish its own copy of the mean first.
            while offset < end and not (task.done() or store.get_path(blob.digest)):
                if offset >= pull.readable_size:
                    await pull.has_progressed.wait()
                    continue
                start, offset = offset, min(end, pull.readable_size)
                async with contextlib.aclosing(read_file(pull.file.path, start, offset)) as chunks:
                    async for chunk in chunks:
                        yield chunk
            if offset == end:
                return
            if task.done():
                task.result()
        path = store.get_whole_file(blob.digest)
        async with contextlib.aclosing(read_file(path, offset, end)) as chunks:
            async for chunk in chunks:
                yield chunk

    def _start_pull(self, blob: BlobRef) -> None:
        context = self._context
        if blob.digest not in self._pulls and context.store.get_path(blob.digest) is None:
            pull = _Pull(context, blob)
            self._pulls[blob.digest] = (pull, context.start_task(self._run_pull(pull, blob)))

    async def _run_pull(self, pull: _Pull, blob: BlobRef) -> None:
        context, peers = self._context, self._context.peers
        try:
            if blob.size != self._mean_size:  # a build reads a mean, and may yield any other blob
                async with context.build_lock:
                    if context.store.get_path(blob.digest) is not None:
                        return
            parents = peers.placement.build_relay_tree(blob.size).get(context.name, [])
            times_ms = {"requested": context.coordinator.get_pool_time_ms()}
            await self._read_from_parents(pull, blob, parents)
            if pull.file.get_blob().digest != blob.digest:
                raise RefusedError(ErrorCode.UNAVAILABLE, f"a source of {blob.digest} was corrupt")
            location = Location(BlobKind.RELAYED, context.status.round_number)
            await context.store.add_file(pull.file, location)
            times_ms["stored"] = context.coordinator.get_pool_time_ms()
            log_timing(location.round_number, "relay", times_ms, size=blob.size, parents=parents)
        finally:
            del self._pulls[blob.digest]
            pull.file.discard()
            pull.wake_readers()

    async def _read_from_parents(self, pull: _Pull, blob: BlobRef, parents: list[str]) -> None:
        """Also read a late mean from the parent's substitute: a starved parent is not silent."""
        context = self._context

        async def read_from_substitute() -> None:
            await asyncio.sleep(timing.RELAY_HEDGE_S + estimate_relay_s(context, blob))
            await context.peers.read_blob(blob, pull.append_chunks, parents[1:])

        read = asyncio.create_task(context.peers.read_blob(blob, pull.append_chunks, parents))
        tasks = [read]
        if parents and blob.size == self._mean_size:
            tasks.append(asyncio.create_task(read_from_substitute()))
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if all(task.exception() for task in done):
                await read
        finally:
            for task in tasks:
                cancel_task(task)

    def _list_round_blobs(self, status: Status) -> list[BlobRef]:
        blobs = (status.mean, status.gradient, status.model, self._context.velocity)
        return [blob for blob in blobs if blob is not None]
