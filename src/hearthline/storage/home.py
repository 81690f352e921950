"""Takes workers' reservations and commits, and forwards them to the coordinators."""

from aiohttp import web

from hearthline import service
from hearthline.client.wire import CommitRequest
from hearthline.protocol.crypto import Signed, compute_digest
from hearthline.protocol.entries import CommitEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Commit, Receipt, Reservation
from hearthline.storage.context import NodeContext
from hearthline.storage.replication import Replicator
from hearthline.storage.store import BlobKind, Location

_MAX_MESSAGE_SIZE = 4096
_BASE64_SIZE_PER_GAIN = 6  # 4 bytes in base64, rounded up


class HomeService:
    """Only the log decides whether a message is timely, and the pool signs each answer."""

    def __init__(self, context: NodeContext, replicator: Replicator) -> None:
        self._context = context
        self._replicator = replicator

    def add_routes(self, application: web.Application) -> None:
        """Add the routes that only workers use."""
        application.router.add_post("/v1/reservations", self._forward_reservation)
        application.router.add_post("/v1/commits", self._forward_commit)

    async def _forward_reservation(self, request: web.Request) -> web.Response:
        message = await service.read_message(request, Signed[Reservation])
        self._context.check_signature(message)
        return service.encode_response(await self._context.coordinator.submit_reservation(message))

    async def _forward_commit(self, request: web.Request) -> web.Response:
        context = self._context
        max_size = _BASE64_SIZE_PER_GAIN * context.parameters.training.shard_sequence_count
        body = await service.read_message(request, CommitRequest, _MAX_MESSAGE_SIZE + max_size)
        context.check_signature(message := Signed(body.body, body.key, body.signature))
        outcome = await context.coordinator.check_commit(message)
        outcome.raise_refusal()
        return service.encode_response(
            outcome.receipt or await self._log_commit(message, body.declarations)
        )

    async def _log_commit(self, message: Signed[Commit], declarations: bytes) -> Signed[Receipt]:
        """Make `declarations` durable, and only then log `message`, whose key has a slot."""
        commit, store = message.body, self._context.store
        actual = (len(declarations), compute_digest(declarations))
        if actual != (expected := (4 * commit.sequence_count, commit.declarations_digest)):
            text = f"the size and digest of declarations are {actual}, expected {expected}"
            raise RefusedError(ErrorCode.MALFORMED, text)
        location = Location(BlobKind.SUM, commit.round_number)
        with store.disk.create_partial_file(len(declarations)) as file:
            file.append(declarations)
            blob = await store.add_file(file, location)
        blob = await self._replicator.store_copies(blob, location)
        entry, path = CommitEntry(message, blob.holders), "/internal/v1/commits"
        return await self._context.coordinator.send_request(path, Signed[Receipt], entry)
