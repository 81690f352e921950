"""Uploads that need no token, because a public record names the blob.

That is how anyone restores a lost blob, and how a removed node, whose token is revoked, hands over.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from aiohttp import ClientTimeout, web

from hearthline.client.concurrency import run_concurrently
from hearthline.client.failover import REQUEST_ERRORS
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.service.eviction import EvictingLimit
from hearthline.storage.context import NodeContext
from hearthline.storage.disk import Disk
from hearthline.storage.store import PERMANENT, BlobKind, Copyset, Location
from hearthline.timing import NODE_TIMEOUT_S

MAX_RESTORES = 32

_CONCURRENT_UPLOADS = 8
_CONCURRENT_LOOKUPS = 64  # of all restores together
_LOOKUP_TIMEOUT = ClientTimeout(total=NODE_TIMEOUT_S)
_FREE_SPACE_SHARE = 0.25  # for concurrent restores; several processes may share the disk


class RestoreLimit:
    """Bounds the number and the total size of the bodies whose digest is not checked yet."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._limit = EvictingLimit(MAX_RESTORES, "concurrent restores")

    @contextlib.asynccontextmanager
    async def acquire_slot(self, request: web.Request, size: int) -> AsyncIterator[None]:
        """Reserve `size` bytes for the body of `request`. A large body gets the only slot."""
        self._disk.check_writable(2 * size)
        share = min(1, size / (_FREE_SPACE_SHARE * max(1, self._disk.free_size)))
        weight = max(1, share * MAX_RESTORES)
        async with self._limit.acquire_slot(lambda: request.content.total_bytes, weight):
            yield


class UpdateLocator:
    """Finds the copyset of an update, which no record names, so that a restore joins its copies."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._lookup_slots = asyncio.Semaphore(_CONCURRENT_LOOKUPS)

    def get_copyset(self, digest: Digest, round_number: int) -> Copyset:
        """Return the copyset of this node's copy of an update; empty if there is none."""
        location = self._context.store.get_location(digest)
        return location.copyset if location and location.round_number == round_number else ""

    async def find_location(self, digest: Digest, round_number: int) -> Location:
        """Return where a live node keeps an update, or else its rendezvous location."""
        context, peers = self._context, self._context.peers
        path = f"/internal/v1/copysets/{digest}?round_number={round_number}"

        async def fetch_copyset(name: str) -> str:
            with contextlib.suppress(*REQUEST_ERRORS):
                async with self._lookup_slots:
                    return copyset or await peers.send_request(
                        name, "GET", path, str, timeout=_LOOKUP_TIMEOUT
                    )
            return ""

        copyset = self.get_copyset(digest, round_number)
        names = () if copyset else peers.urls.keys() - peers.health.down_names - {context.name}
        # Cancelling the remaining lookups would close their connections.
        for lookup in asyncio.as_completed(
            [context.start_task(fetch_copyset(name)) for name in names]
        ):
            if copyset := await lookup:
                break
        return Location(BlobKind.UPDATE, round_number, copyset)


async def find_recorded_blob(
    context: NodeContext, digest: Digest, round_number: int, worker: PublicKey | None
) -> BlobRef:
    """Return the blob `digest` if the record of `round_number` names it, or raise `not_found`."""
    coordinator = context.coordinator
    blobs: list[BlobRef | None] = []
    if worker is not None:
        reveal = await coordinator.get_logged_reveal(round_number, worker)
        blobs += [BlobRef(reveal.digest, reveal.size)] if reveal else []
    else:
        blobs += await list_public_blobs(context)
    if worker is None and round_number:
        opening = await coordinator.get_opening(round_number)
        blobs += [opening.model, opening.velocity]
        for header in await coordinator.get_headers(round_number, 1):
            blobs += [header.model, header.velocity]
    for blob in blobs:
        if blob is not None and blob.digest == digest:
            return blob
    message = f"the record of round {round_number} does not name blob {digest}"
    raise RefusedError(ErrorCode.NOT_FOUND, message)


class Handover:
    """Uploads the recorded blobs of a node that the pool does not list to the pool's nodes."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._finished_digests: set[Digest] = set()

    async def upload_location(self, location: Location, may_continue: Callable[[], bool]) -> bool:
        """Return whether all blobs of `location` are handed over."""
        context, store = self._context, self._context.store
        blobs = [
            blob for blob in store.list_blobs(location) if blob.digest not in self._finished_digests
        ]
        if not blobs or context.is_expired(location):
            return True
        if location.round_number > context.status.final_round_number:
            return False
        references = await _list_references(context, location)

        async def upload_blob(blob: BlobRef) -> bool:
            if not may_continue():
                return False
            if blob.digest in references and await store.verify_blob(blob.digest):
                path = store.get_whole_file(blob.digest)
                await context.peers.restore_blob(path, *references[blob.digest])
                self._finished_digests.add(blob.digest)
            return True

        return await run_concurrently(upload_blob, blobs, _CONCURRENT_UPLOADS)


async def list_public_blobs(context: NodeContext) -> list[BlobRef]:
    """Return the public files of all jobs and their logged segments."""
    blobs: list[BlobRef] = []
    for progress in await context.coordinator.list_job_progress():
        blobs += (await context.coordinator.get_job(progress.number)).model_blobs
        blobs += (blob for segment in progress.data for blob in segment.public_blobs)
    return blobs


async def _list_references(
    context: NodeContext, location: Location
) -> dict[Digest, tuple[int, PublicKey | None]]:
    """Return the round and the worker under which each recorded blob of `location` is restored."""
    coordinator, number = context.coordinator, location.round_number
    references: dict[Digest, tuple[int, PublicKey | None]] = {}
    if location == PERMANENT:
        for header in await coordinator.get_headers(1, context.status.final_round_number):
            for blob in filter(None, (header.model, header.velocity)):
                references[blob.digest] = (header.round_number, None)
        references |= {blob.digest: (0, None) for blob in await list_public_blobs(context)}
    elif any(header.round_number == number for header in await coordinator.get_headers(number, 1)):
        for update in (await coordinator.get_record(number)).body.updates:
            if update.reveal is not None:
                references[update.reveal.digest] = (number, update.commit.key)
    return references
