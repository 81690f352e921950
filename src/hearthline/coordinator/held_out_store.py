"""The private held-out files: disclosed batches, uploads, and repair from peers."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from blake3 import blake3
from msgspec import Raw

from hearthline.coordinator.concurrency import StallDetector, TaskCache
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.pool.files import create_temporary_file, replace_durably
from hearthline.pool.held_out import read_held_out_batch
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import DataSegment, ModelSpec
from hearthline.timing import ABANDON_TIMEOUT_S

_CACHED_BATCH_COUNT = 8

_logger = logging.getLogger(__name__)


class HeldOutStore:
    """A directory of held-out files, named by digest."""

    def __init__(self, directory: Path, peers: Peers) -> None:
        self.directory = directory
        self.stall_detector = StallDetector("a read of a held-out file")
        self._peers = peers
        self._batches = TaskCache[Raw](_CACHED_BATCH_COUNT)
        self._unreadable_digests: set[Digest] = set()

    async def get_batch(
        self, spec: ModelSpec, segment: DataSegment, segment_index: int, batch_index: int
    ) -> Raw:
        """Return an encoded batch. The caller must have checked that it is disclosed."""
        digest = segment.held_out_digest
        arguments = (self.directory / digest, spec, segment, segment_index, batch_index)

        async def read_batch() -> Raw:
            try:
                call = partial(read_held_out_batch, *arguments)
                batch = await asyncio.to_thread(self.stall_detector.run_call, call)
            except (OSError, HearthlineError) as error:
                _logger.error("cannot read a held-out batch: %s", error)
                self._unreadable_digests.add(digest)
                raise RefusedError(
                    ErrorCode.UNAVAILABLE, f"held-out file {digest} is missing or corrupt here"
                ) from error
            return Raw(msgspec.json.encode(batch))

        return await self._batches.get_value((digest, segment_index, batch_index), read_batch)

    async def store_file(self, digest: Digest, stream: aiohttp.StreamReader) -> None:
        """Durably store the content of `stream` if it matches `digest`."""
        hasher = blake3()
        try:
            with create_temporary_file(self.directory) as path:
                with path.open("wb") as file:
                    while chunk := await asyncio.wait_for(stream.readany(), ABANDON_TIMEOUT_S):
                        hasher.update(chunk)
                        await asyncio.to_thread(file.write, chunk)
                if hasher.hexdigest() != digest:
                    raise RefusedError(
                        ErrorCode.MALFORMED,
                        f"the digest is {hasher.hexdigest()}, expected {digest}",
                    )
                await asyncio.to_thread(replace_durably, path, self.directory / digest, 0o600)
        except OSError as error:
            raise RefusedError(
                ErrorCode.UNAVAILABLE, f"cannot store the file: {error!r}"
            ) from error
        self._unreadable_digests.discard(digest)

    async def run_repairs(self, get_segments: Callable[[], Sequence[DataSegment]]) -> None:
        """Fetch missing and corrupt files from peers until cancelled."""
        while True:
            for segment in get_segments():
                digest = segment.held_out_digest
                if digest in self._unreadable_digests or not (self.directory / digest).exists():
                    await self.fetch_file(digest)
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)

    async def fetch_file(self, digest: Digest) -> None:
        """Store the file `digest` from the first peer that sends it intact, if one does."""
        path = f"/internal/v1/held-out/{digest}"
        for name in await self._peers.fetch_durable_indexes():
            try:
                async with self._peers.open_response(name, path, ABANDON_TIMEOUT_S) as reply:
                    return await self.store_file(digest, reply.content)
            except RefusedError as error:
                _logger.warning("cannot fetch held-out file %s from %s: %s", digest, name, error)
