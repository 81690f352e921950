"""The private held-out files: disclosed batches, uploads, and repair from the archive or peers."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from blake3 import blake3
from msgspec import Raw

from hearthline.client.concurrency import run_with_timeout
from hearthline.client.log_archive import ArchiveWriter
from hearthline.client.private_files import read_held_out_parts
from hearthline.coordinator.concurrency import StallDetector, TaskCache
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.pool.files import create_temporary_file, replace_durably
from hearthline.pool.held_out import read_held_out_batch
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import DataSegment, ModelSpec
from hearthline.timing import ABANDON_TIMEOUT_S, RESEND_TIMEOUT_S

HELD_OUT_DIGESTS_PATH = "/internal/v1/held-out-digests"

_CACHED_BATCH_COUNT = 8

_logger = logging.getLogger(__name__)


class HeldOutStore:
    """A directory of held-out files, named by digest."""

    def __init__(self, directory: Path, peers: Peers) -> None:
        self.directory = directory
        self.stall_detector = StallDetector("a read of a held-out file")
        self.lost_digests: set[Digest] = set()  # that the last repair found nowhere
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

        async def read_chunks() -> AsyncIterator[bytes]:
            while chunk := await run_with_timeout(stream.readany(), ABANDON_TIMEOUT_S):
                yield chunk

        await self._store_chunks(digest, read_chunks())

    def list_intact_digests(self, segments: Sequence[DataSegment]) -> set[Digest]:
        """Return the files of `segments` that are here, and not known to be corrupt."""
        digests = {segment.held_out_digest for segment in segments} - self._unreadable_digests
        return {digest for digest in digests if (self.directory / digest).exists()}

    async def fetch_peer_digests(self) -> dict[str, set[Digest]]:
        """Return the intact files of each peer that answers."""
        digests: dict[str, set[Digest]] = {}

        async def fetch_digests(name: str) -> None:
            with suppress(RefusedError):
                data = await self._peers.send_request(name, HELD_OUT_DIGESTS_PATH, RESEND_TIMEOUT_S)
                digests[name] = msgspec.json.decode(data, type=set[Digest])

        await asyncio.gather(*map(fetch_digests, self._peers.urls))
        return digests

    async def run_repairs(
        self,
        get_segments: Callable[[], Sequence[DataSegment]],
        create_writer: Callable[[], ArchiveWriter | None],
    ) -> None:
        """Fetch missing and corrupt files until cancelled.

        The archive comes first, because the peers' links carry the log.
        """
        while True:
            for segment in (segments := get_segments()):
                if not self.list_intact_digests([segment]) and (writer := create_writer()):
                    await self._fetch_archived_file(segment.held_out_digest, writer)
                if not self.list_intact_digests([segment]):
                    await self.fetch_file(segment.held_out_digest)
            digests = {segment.held_out_digest for segment in segments}
            self.lost_digests = digests - self.list_intact_digests(segments)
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

    async def _fetch_archived_file(self, digest: Digest, writer: ArchiveWriter) -> None:
        try:
            await writer.list_holders()
            await self._store_chunks(digest, read_held_out_parts(writer, digest))
        except RefusedError as error:
            if digest not in self.lost_digests:
                _logger.warning("cannot fetch held-out file %s from the archive: %s", digest, error)

    async def _store_chunks(self, digest: Digest, chunks: AsyncIterator[bytes]) -> None:
        hasher = blake3()
        try:
            with create_temporary_file(self.directory) as path:
                with path.open("wb") as file:
                    async for chunk in chunks:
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
