"""Uploads of whole files: the operator's public files, and lost blobs from anyone."""

from aiohttp import web

from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage.bodies import check_body_size, read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit, wait_for_coordinator
from hearthline.storage.repair import Repairer
from hearthline.storage.replication import Replicator
from hearthline.storage.store import PERMANENT, BlobKind, Location

MAX_RESTORES = 32


class FileReceiver:
    """Stores an uploaded file on a write quorum."""

    def __init__(self, context: NodeContext, replicator: Replicator, repairer: Repairer) -> None:
        self._context = context
        self._replicator = replicator
        self._repairer = repairer
        self._restore_limit = ConcurrencyLimit(MAX_RESTORES, "restores")

    async def receive_file(
        self, request: web.Request, blob: BlobRef, location: Location
    ) -> BlobRef:
        """Store the body of `request`, which must match `blob`, and return it with its holders."""
        check_body_size(request, blob.size)
        store = self._context.store
        with store.disk.create_partial_file(blob.size) as file:
            async for chunk in read_chunks(request, blob.size):
                file.append(chunk)
                await file.drain()
            if (digest := file.get_blob().digest) != blob.digest:
                message = f"the body has digest {digest}, expected {blob.digest}"
                raise RefusedError(ErrorCode.MALFORMED, message)
            await store.add_file(file, location)
        self._repairer.pending_locations.add(location)
        return await self._replicator.store_on_quorum(blob, location)

    async def restore_blob(
        self, request: web.Request, digest: Digest, round_number: int, worker: PublicKey | None
    ) -> BlobRef:
        """Store the body of `request` if the record of `round_number` names `digest`."""
        location = Location(BlobKind.UPDATE, round_number) if worker else PERMANENT
        if self._repairer.is_expired(location):
            message = f"the updates of round {round_number} are past retention_rounds"
            raise RefusedError(ErrorCode.WRONG_ROUND, message)
        with self._restore_limit.acquire_slot():
            for blob in await wait_for_coordinator(self._list_recorded_blobs(round_number, worker)):
                if blob.digest == digest:
                    return await self.receive_file(request, blob, location)
        message = f"the record of round {round_number} does not name blob {digest}"
        raise RefusedError(ErrorCode.NOT_FOUND, message)

    async def _list_recorded_blobs(
        self, round_number: int, worker: PublicKey | None
    ) -> list[BlobRef]:
        coordinator, genesis = self._context.coordinator, self._context.genesis
        if worker is not None:
            reveal = (await coordinator.get_update_result(round_number, worker)).reveal
            return [BlobRef(reveal.digest, reveal.size)] if reveal else []
        if round_number == 0:
            blobs = [genesis.initial_model, genesis.data.training, genesis.evaluation_set]
            return [*blobs, *genesis.model.base_files.values()]
        opening = await coordinator.get_opening(round_number)
        recorded = [
            opening.model,
            opening.velocity,
            *(segment.training for segment in opening.data),
        ]
        for header in await coordinator.get_headers(round_number, 1):
            recorded += [header.model, header.velocity]
        return [blob for blob in recorded if blob is not None]
