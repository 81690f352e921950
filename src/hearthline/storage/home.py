"""What a node does as the home of workers: it forwards their messages and fetches their rows."""

import asyncio
import contextlib
from collections.abc import Hashable, Iterable
from weakref import WeakValueDictionary

from aiohttp import web

from hearthline import service
from hearthline.client.coordinator import Outcome
from hearthline.client.home import MAX_FORWARDED_ITEMS_SIZE
from hearthline.client.storage import MAX_ITEM_COUNT, ItemsRequest
from hearthline.client.wire import CommitRequest
from hearthline.protocol.crypto import Digest, PublicKey, Signed, compute_digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, DataSegment, StorageNode
from hearthline.protocol.messages import Commit, Receipt, Reservation
from hearthline.protocol.records import Phase, RoundOpening
from hearthline.protocol.rounds.admission import (
    compute_backlog_limit_ms,
    count_ticket_bits,
    estimate_cutoff_time_ms,
)
from hearthline.service.relay import PublicationQuery, PublicationRelay
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.ingress import Ingress
from hearthline.storage.limits import ConcurrencyLimit, wait_for_coordinator
from hearthline.storage.replication import Replicator
from hearthline.storage.reservation_backlog import ReservationBacklog
from hearthline.storage.store import BlobKind, Location

MAX_FORWARDED_MESSAGES = 1024  # of each kind at once, so reservations cannot starve commits
MAX_WEAK_TICKETS = 32  # forwarded at once; only a coordinator knows whose ticket it ignores
MAX_RESERVATIONS_PER_KEY = 16  # at once
MAX_ROW_REQUESTS = 512
# Further commits wait in order. Otherwise all copies slow down together, time out and are repeated.
MAX_DECLARATION_WRITES = 64

_MAX_AWAITED_ATTEMPTS = 2  # concurrent ones of one commit that delay the confirmation of a deadline
_MIN_COMMIT_SIZE_LIMIT = 2**16  # a repeated commit may be of a round with longer shards
_BASE64_SIZE_PER_GAIN = 6  # 4 bytes in base64, rounded up


class HomeService:
    """Only the log decides whether a message is timely, and the pool signs each answer."""

    def __init__(
        self,
        context: NodeContext,
        replicator: Replicator,
        heartbeats: HeartbeatLogger,
        ingress: Ingress,
    ) -> None:
        self._context = context
        self._coordinator = context.coordinator
        self._replicator = replicator
        self._heartbeats = heartbeats
        self._ingress = ingress
        self._relay = PublicationRelay(context.coordinator, heartbeats.record_worker_contact)
        self._message_limit = ConcurrencyLimit(MAX_FORWARDED_MESSAGES, "forwarded messages")
        self._key_limit = ConcurrencyLimit(MAX_RESERVATIONS_PER_KEY, "reservations per key")
        self._backlog = ReservationBacklog(
            heartbeats.planner.commit_arrivals_ms, heartbeats.read_clock_ms
        )
        self._row_limit = ConcurrencyLimit(MAX_ROW_REQUESTS, "requests for rows")
        self._weak_ticket_slots = asyncio.Semaphore(MAX_WEAK_TICKETS)
        self._write_slots = asyncio.Semaphore(MAX_DECLARATION_WRITES)
        self._declarations: dict[int, dict[PublicKey, Digest]] = {}  # of the latest round
        self._nodes: dict[int, tuple[StorageNode, ...]] = {}  # of the latest storage version
        self._commit_locks: WeakValueDictionary[Hashable, asyncio.Lock] = WeakValueDictionary()
        self._writes: dict[tuple[int, Digest], asyncio.Task[BlobRef]] = {}  # of declarations
        self._nodes_lock = asyncio.Lock()

    def add_routes(self, application: web.Application) -> None:
        """Add the routes that only workers use."""
        self._relay.add_routes(application)
        application.router.add_get("/v1/storage-nodes", self._get_nodes)
        application.router.add_post("/v1/reservations", self._post_reservation)
        application.router.add_post("/v1/commits", self._post_commit)
        application.router.add_post("/v1/training-files/{digest}/items", self._get_training_items)

    async def _get_opening(self) -> RoundOpening | None:
        return (await self._relay.wait_for_publication(PublicationQuery()))[0].opening

    async def _get_nodes(self, request: web.Request) -> web.Response:
        publication, _ = await self._relay.wait_for_publication(PublicationQuery())
        async with self._nodes_lock:
            if (version := publication.status.storage_version) not in self._nodes:
                pool = await wait_for_coordinator(self._coordinator.get_pool())
                self._nodes = {version: pool.storage_nodes}
            return service.encode_response(self._nodes[version])

    async def _get_training_items(self, request: web.Request) -> web.StreamResponse:
        items = await service.read_message(request, ItemsRequest, 20 * MAX_ITEM_COUNT)
        if (size := items.item_size * len(items.indexes)) > MAX_FORWARDED_ITEMS_SIZE:
            text = f"the items have {size} bytes, above the limit of {MAX_FORWARDED_ITEMS_SIZE}"
            raise RefusedError(ErrorCode.TOO_LARGE, text)
        with self._row_limit.acquire_slot():  # not while sending: a client can prolong that
            blob = await self._find_training_file(request.match_info["digest"])
            selection = (items.offset, items.item_size, items.indexes)
            return web.Response(body=await self._context.peers.fetch_items(blob, *selection))

    async def _find_training_file(self, digest: str) -> BlobRef:
        def find_blob(segments: Iterable[DataSegment]) -> BlobRef | None:
            for segment in segments:
                for blob in (
                    segment.training,
                    segment.row_tree.nodes if segment.row_tree else None,
                ):
                    if blob is not None and blob.digest == digest:
                        return blob
            return None

        opening = await self._get_opening()
        blob = find_blob(opening.data if opening else ())
        blob = blob or find_blob(await wait_for_coordinator(self._coordinator.get_segments()))
        if blob is None:
            raise RefusedError(ErrorCode.NOT_FOUND, "no training file or row tree has this digest")
        return blob

    async def _post_reservation(self, request: web.Request) -> web.Response:
        message = await service.read_message(request, Signed[Reservation])
        self._context.check_signature(message)
        publication, _ = await self._relay.wait_for_publication(PublicationQuery())
        opening, nonce = publication.opening, message.body.ticket_nonce
        cutoff_ms = end_ms = 0
        if opening is not None and publication.status.phase is Phase.COMMIT:
            cutoff_ms = estimate_cutoff_time_ms(opening, publication.status)
            end_ms = cutoff_ms + compute_backlog_limit_ms(opening.parameters)
        is_weak = opening is None or (
            count_ticket_bits(opening.public_seed, message.key, nonce) < opening.ticket_bits
        )
        # An established key needs no ticket, and has usually just committed through this node.
        is_weak &= not any(message.key in keys for keys in self._declarations.values())
        with (
            self._key_limit.acquire_slot(message.key),
            self._backlog.track_reservation(
                self._ingress.get_arrival_ms(request), cutoff_ms, end_ms
            ),
            self._message_limit.acquire_slot((request.path, is_weak)),
        ):
            async with self._weak_ticket_slots if is_weak else contextlib.nullcontext():
                slot = await wait_for_coordinator(self._coordinator.submit_reservation(message))
        return service.encode_response(slot)

    async def _post_commit(self, request: web.Request) -> web.Response:
        max_count = self._context.parameters.training.shard_sequence_count
        max_size = max(_MIN_COMMIT_SIZE_LIMIT, 2 * _BASE64_SIZE_PER_GAIN * max_count)
        body = await service.read_message(request, CommitRequest, max_size)
        self._context.check_signature(message := Signed(body.body, body.key, body.signature))
        # Repetitions wait for the receipt: their copies would look like a storage outage, and a
        # queue of them would delay the confirmation of the deadline. They have their own slots.
        key = (message.body.round_number, message.key)  # anyone can replay an earlier round's
        lock = self._commit_locks.setdefault(key, asyncio.Lock())
        with contextlib.ExitStack() as stack, contextlib.ExitStack() as slot:
            slot.enter_context(self._message_limit.acquire_slot((request.path, lock.locked())))
            stack.enter_context(self._message_limit.acquire_slot(key))
            if self._message_limit.get_count(key) <= _MAX_AWAITED_ATTEMPTS:
                arrival_ms = stack.enter_context(self._ingress.stamp_request(request))
            else:
                arrival_ms = self._ingress.get_arrival_ms(request)
            async with lock:
                (outcome := await self._check_commit(message, arrival_ms)).raise_refusal()
                slot.close()  # the round's reservations bound the commits that pass the check
                receipt = outcome.receipt or await self._log_commit(
                    message, body.declarations, arrival_ms
                )
        self._relay.add_key(message.body.round_number, message.key)
        self._ingress.enlarge_receive_buffer(request)  # for the key's reveal
        return service.encode_response(receipt)

    async def _check_commit(self, message: Signed[Commit], arrival_ms: int) -> Outcome:
        return await wait_for_coordinator(self._coordinator.check_commit(message, arrival_ms))

    async def _log_commit(
        self, message: Signed[Commit], declarations: bytes, arrival_ms: int
    ) -> Signed[Receipt]:
        """Make `declarations` durable, and only then log `message`, whose key has a slot."""
        commit = message.body
        actual = (len(declarations), compute_digest(declarations))
        if actual != (expected := (4 * commit.sequence_count, commit.declarations_digest)):
            text = f"the size and digest of declarations are {actual}, expected {expected}"
            raise RefusedError(ErrorCode.MALFORMED, text)
        if commit.round_number > max(self._declarations, default=0):
            self._declarations.clear()
        digests = self._declarations.setdefault(commit.round_number, {})
        if digests.setdefault(message.key, actual[1]) != actual[1]:
            # Only the log knows of a conflict: this commit may still win at another node.
            text = f"this node holds other declarations of this key for round {commit.round_number}"
            raise RefusedError(ErrorCode.UNAVAILABLE, text)
        result = await self._write_declarations(message, declarations, arrival_ms)
        if isinstance(result, Outcome):
            result.raise_refusal()
            assert result.receipt is not None
            return result.receipt
        request = self._coordinator.submit_commit(message, result.holders, arrival_ms)
        receipt = await wait_for_coordinator(request)
        self._context.unrevealed_commits[message.key] = commit
        return receipt

    async def _write_declarations(
        self, message: Signed[Commit], declarations: bytes, arrival_ms: int
    ) -> BlobRef | Outcome:
        """Return the durable `declarations`, or the outcome that `message` got while it was queued.

        A long queue interrupts the node: it may be too busy to accept timely connections.
        """
        key = (message.body.round_number, compute_digest(declarations))
        is_queued = self._write_slots.locked()
        with self._heartbeats.track_operation():
            await self._write_slots.acquire()
        try:
            if is_queued:  # its sender may have repeated it on another node
                outcome = await self._check_commit(message, arrival_ms)
                if outcome.receipt or outcome.refusal:
                    return outcome
            # Equal declarations share one write, since writes of one digest run in sequence.
            if (write := self._writes.get(key)) is None:
                write = self._context.start_task(self._store_declarations(key[0], declarations))
                write.add_done_callback(lambda _: self._writes.pop(key))
                self._writes[key] = write
            return await asyncio.shield(write)
        except RefusedError:
            self._heartbeats.planner.record_interruption(arrival_ms)
            raise
        finally:
            self._write_slots.release()

    async def _store_declarations(self, round_number: int, declarations: bytes) -> BlobRef:
        store, location = self._context.store, Location(BlobKind.SUM, round_number)
        with store.disk.create_partial_file(len(declarations)) as file:
            file.append(declarations)
            blob = await store.add_file(file, location)
        return await self._replicator.store_copies(blob, location, is_urgent=True)
