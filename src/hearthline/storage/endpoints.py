"""The HTTP endpoints of a storage node."""

import contextlib
import functools
from collections.abc import Callable
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import RawRequestMessage
from prometheus_client import Gauge

from hearthline import service
from hearthline.client.storage import (
    MAX_BATCHED_BLOB_COUNT,
    MAX_ITEM_COUNT,
    Digests,
    ItemsRequest,
)
from hearthline.client.storage_transport import (
    HEALTH_DETAILS_PATH,
    MESSAGE_HEADER,
    NODE_HEADER,
)
from hearthline.client.uplink import PROBE_PATH
from hearthline.client.warmup import PEER_WARMUP_PATH, WARMUP_PATH
from hearthline.client.wire import SLOW_NODES_PATH, STAMP_PATH
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.service.application import ADMISSION_QUEUES
from hearthline.service.relay import LongPollQuery
from hearthline.storage import timing
from hearthline.storage.batch_reads import send_blobs
from hearthline.storage.components import NodeComponents
from hearthline.storage.discards import discard_file
from hearthline.storage.disk_probes import DISK_PROBE_PATH
from hearthline.storage.home import HomeService
from hearthline.storage.ingress import defer_continue
from hearthline.storage.limits import ConcurrencyLimit, convert_token_refusal, wait_for_coordinator
from hearthline.storage.link_probes import LINK_PROBE_PATH
from hearthline.storage.mean_backlog import MEAN_BACKLOG_PATH
from hearthline.storage.orphans import RevealPath
from hearthline.storage.probes import ProbeReceiver
from hearthline.storage.progress import ProgressReporter, encode_referral
from hearthline.storage.repair import MAX_INVENTORY_LENGTH, InventoryRequest, LossNotice
from hearthline.storage.restore import RestoreLimit, UpdateLocator, find_recorded_blob
from hearthline.storage.reveal_copies import REVEAL_COPIES_PATH
from hearthline.storage.reveals import RevealQuery
from hearthline.storage.store import PERMANENT, BlobKind, Copyset, Location
from hearthline.storage.transfers import TransferKind

MessageT = TypeVar("MessageT")

MAX_RECORD_SEARCHES = 32


class _BlobQuery(msgspec.Struct, frozen=True):
    digest: Digest
    size: Count | None = None  # if set, a node that lacks the blob may relay it
    kind: BlobKind = BlobKind.PERMANENT
    round_number: Count = 0
    copyset: Copyset = ""
    worker: PublicKey | None = None

    @property
    def location(self) -> Location:
        return Location(self.kind, self.round_number, self.copyset)


class _CopiesQuery(msgspec.Struct, frozen=True):
    round_number: Count
    copyset: Copyset
    digest: Digest | None = None  # of a large update; a batch has none
    size: Count = 0


class _RoundQuery(msgspec.Struct, frozen=True):
    round_number: Count


class _MeanQuery(LongPollQuery):
    round_number: Count
    may_pack: bool = False


class StorageServer:
    """Checks each request's parameters and credentials, and passes it to a component."""

    def __init__(self, node: NodeComponents) -> None:
        self._node = node
        self._context = node.context
        self._restore_limit = RestoreLimit(node.context.store.disk)
        self._locator = UpdateLocator(node.context)
        self._search_limit = ConcurrencyLimit(MAX_RECORD_SEARCHES, "searches for a restored blob")

    def create_application(self) -> web.Application:
        """Return the node's HTTP application."""
        application = service.create_application(
            "storage", self._get_health, self._get_priority, self._context.pool_id
        )
        application.add_routes(
            [
                web.get(HEALTH_DETAILS_PATH, self._get_health_details),
                web.put("/v1/reveals", self._put_reveal, expect_handler=defer_continue),
                web.get(STAMP_PATH, self._node.orphans.serve_stamp),
                web.get("/v1/reveals/{round_number}/{worker}", self._get_upload_state),
                web.put(PROBE_PATH, ProbeReceiver().discard_probe),
                web.post(SLOW_NODES_PATH, self._node.links.worker_reports.receive_report),
                web.get(WARMUP_PATH, self._node.warmer.answer_request),
                web.get("/v1/updates/{round_number}", self._list_updates),
                web.put("/v1/sums", self._put_sum),
                web.get("/v1/means/{round_number}", self._get_mean),
                web.post("/v1/blobs", self._get_blobs),
                web.get("/v1/blobs/{digest}", self._get_blob),
                web.put("/v1/blobs/{digest}", self._restore_blob),
                web.post("/v1/blobs/{digest}/items", self._get_items),
                web.post("/v1/blobs/{digest}/scrub", self._scrub_blob),
                web.put("/internal/v1/files/{digest}", self._put_public_file),
                web.delete("/internal/v1/files/{digest}", self._delete_public_file),
                web.put("/internal/v1/replicas/{digest}", self._put_replica),
                web.put(REVEAL_COPIES_PATH, self._put_reveal_copies),
                web.post("/internal/v1/replicas/{digest}", self._retain_replica),
                web.get("/internal/v1/copysets/{digest}", self._get_copyset),
                web.post("/internal/v1/inventory", self._compare_inventory),
                web.put(PEER_WARMUP_PATH, self._put_warmup),
                web.get(LINK_PROBE_PATH, self._get_link_probe),
                web.get(MEAN_BACKLOG_PATH, self._get_mean_backlog),
                web.post(DISK_PROBE_PATH, self._probe_disk),
                web.post("/internal/v1/losses", self._receive_loss_notice),
            ]
        )
        home = HomeService(
            self._context, self._node.replicator, self._node.heartbeats, self._node.ingress
        )
        home.add_routes(application)
        self._node.log_archive.add_routes(application)
        self._node.orphans.add_routes(application, self._require_peer)
        application.on_response_prepare.append(self._node.copier.balancer.add_header)
        application[ADMISSION_QUEUES].update(self._node.ingress.admission_queues)
        store, registry = self._context.store, application[service.METRICS_REGISTRY]
        gauges: list[tuple[str, str, Callable[[], float]]] = [
            ("blobs", "Stored blobs.", lambda: store.blob_count),
            ("free_bytes", "Free disk space.", lambda: store.disk.free_size),
            ("uploads", "Reveals started and not logged.", lambda: self._node.reveals.upload_count),
            ("pulled_bytes", "Bytes pulled from peers.", lambda: self._context.peers.byte_count),
            ("corrupt_blobs", "Corrupt files found.", lambda: self._node.scrubber.corrupt_count),
            ("repairs", "Directories to compare.", self._node.repairer.count_pending_repairs),
        ]
        if archiver := self._node.archiver:
            description = "Consecutive failures to move blobs to the object store."
            gauges.append(("archive_failures", description, lambda: archiver.failure_count))
            description, mirror = "The same for the log archive.", self._node.log_archive
            gauges.append(("log_archive_failures", description, lambda: mirror.failure_count))
            description = "Updates that stay here, since the object store does not serve them."
            gauges.append(("unreadable_updates", description, lambda: archiver.unreadable_count))
        for name, description, get_value in gauges:
            gauge = Gauge(f"hearthline_storage_{name}", description, registry=registry)
            gauge.set_function(get_value)
        return application

    def is_signed(self, head: RawRequestMessage) -> bool:
        """Return whether `head` has the peer token, or the signature of an upload."""
        message_type = Signed[SumClaim] if head.url.path == "/v1/sums" else Signed[Reveal]
        with contextlib.suppress(RefusedError):
            self._context.check_signature(_read_header_message(head, message_type))
            return True
        return self._is_peer(head) or self._node.log_archive.is_signed(
            head.method, head.url, head.headers
        )

    def _is_peer(self, request: web.Request | RawRequestMessage) -> bool:
        token = self._context.peers.peer_token
        return token is not None and service.is_operator(request, token)

    def _require_peer(self, request: web.Request) -> None:
        if not self._is_peer(request):
            raise RefusedError(
                ErrorCode.UNAUTHORIZED, "this endpoint requires the current peer token"
            )
        # While addresses change, a node must not confirm a copy in the name of another.
        if (name := request.headers.get(NODE_HEADER, self._context.name)) != self._context.name:
            message = f"the URL of {name} leads to {self._context.name}"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)

    def _get_priority(self, request: web.Request) -> service.Priority:
        if self._is_peer(request):
            return service.Priority.OPERATOR
        is_upload = request.path in ("/v1/reveals", "/v1/sums")
        return service.Priority.ROUND if is_upload else service.Priority.PUBLIC

    def _get_health(self) -> dict[str, object]:
        if self._context.is_member:  # a handover only reads
            self._context.store.disk.check_writable()
            self._node.heartbeats.check_connection()
        return self._describe_node()

    async def _get_health_details(self, request: web.Request) -> web.Response:
        return service.encode_response(self._describe_node())

    def _describe_node(self) -> dict[str, object]:
        store = self._context.store
        return {
            "name": self._context.name,
            "round_number": self._context.status.round_number,
            "highest_round_number": self._node.round_file.round_number,
            "phase": self._context.status.phase,
            "is_connected": self._node.heartbeats.is_connected,
            "blob_count": store.blob_count,
            "free_bytes": store.disk.free_size,
            "pending_repair_count": self._node.repairer.count_pending_repairs(),
        }

    async def _put_reveal(self, request: web.Request) -> web.StreamResponse:
        message = _read_header_message(request, Signed[Reveal])
        query = service.read_parameters(request, RevealQuery)
        if query.may_move and (referral := self._node.reveals.refer_reveal(request, message)):
            return encode_referral(referral)

        async def receive_reveal() -> Signed[Receipt]:
            with convert_token_refusal():
                return await self._node.reveals.receive_reveal(request, message, query)

        if query.report_ms is None:
            return service.encode_response(await receive_reveal())
        get_state = functools.partial(
            self._node.reveals.get_upload_state, message.body.round_number, message.key
        )
        reporter = ProgressReporter(request, get_state, query.report_ms / 1000)
        return await reporter.send_result(receive_reveal())

    async def _get_upload_state(self, request: web.Request) -> web.Response:
        query = service.read_parameters(request, RevealPath)
        if query.round_number:  # not the node's probe of its own URL
            self._node.heartbeats.record_worker_contact(query.worker)
        state = self._node.reveals.get_upload_state(query.round_number, query.worker)
        return service.encode_response(state)

    async def _put_sum(self, request: web.Request) -> web.Response:
        message = _read_header_message(request, Signed[SumClaim])
        with convert_token_refusal():
            return service.encode_response(await self._node.sums.receive_sum(request, message))

    async def _get_mean(self, request: web.Request) -> web.StreamResponse:
        query = service.read_parameters(request, _MeanQuery)
        return await self._node.means.send_mean(
            request, query.round_number, query.wait_ms / 1000, query.may_pack
        )

    async def _get_mean_backlog(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        monitor = self._node.means.backlog_monitor
        return service.encode_response(monitor.build_report(request.match_info["digest"]))

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        query = service.read_parameters(request, _BlobQuery)
        kind = TransferKind.COPY if self._is_peer(request) else TransferKind.READ
        return await self._node.sender.send_blob(request, query.digest, query.size, kind)

    async def _list_updates(self, request: web.Request) -> web.Response:
        number = service.read_parameters(request, _RoundQuery).round_number
        context, store = self._context, self._context.store
        await context.wait_for_status(
            lambda item: item.final_round_number >= number, timing.STATUS_LAG_S
        )
        if context.status.final_round_number < number:
            raise RefusedError(ErrorCode.NOT_FOUND, f"round {number} is not final")
        locations = [item for item in store.list_locations() if item.round_number == number]
        locations = [item for item in locations if item.kind is BlobKind.UPDATE]
        return service.encode_response(
            [blob.digest for location in locations for blob in store.list_blobs(location)]
        )

    async def _get_blobs(self, request: web.Request) -> web.StreamResponse:
        digests = await service.read_message(request, Digests, 100 * MAX_BATCHED_BLOB_COUNT)
        return await send_blobs(self._node.sender, self._context.store, request, digests)

    async def _get_items(self, request: web.Request) -> web.StreamResponse:
        digest = service.read_parameters(request, _BlobQuery).digest
        items = await service.read_message(request, ItemsRequest, 20 * MAX_ITEM_COUNT)
        if self._node.archiver is not None:
            await self._node.archiver.restore_permanent_blob(digest)
        return await self._node.sender.send_items(request, digest, items)

    async def _restore_blob(self, request: web.Request) -> web.Response:
        query = service.read_parameters(request, _BlobQuery)
        location = Location(BlobKind.UPDATE, query.round_number) if query.worker else PERMANENT
        if self._context.is_expired(location):
            message = f"the updates of round {query.round_number} are past retention_rounds"
            raise RefusedError(ErrorCode.WRONG_ROUND, message)
        with self._search_limit.acquire_slot():
            search = find_recorded_blob(
                self._context, query.digest, query.round_number, query.worker
            )
            blob = await wait_for_coordinator(search)
            if query.worker:
                location = await self._locator.find_location(blob.digest, query.round_number)
        async with self._restore_limit.acquire_slot(request, blob.size):
            await self._node.replicator.receive_blob(request, blob, location)
        return await self._replicate_blob(blob, location)

    async def _scrub_blob(self, request: web.Request) -> web.Response:
        self._context.store.add_suspect(service.read_parameters(request, _BlobQuery).digest)
        return service.encode_response(None)

    async def _put_public_file(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        digest = service.read_parameters(request, _BlobQuery).digest
        blob = BlobRef(digest, request.content_length or 0)
        await self._node.replicator.receive_blob(request, blob, PERMANENT)
        return await self._replicate_blob(blob, PERMANENT)

    async def _delete_public_file(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        digest = service.read_parameters(request, _BlobQuery).digest
        return service.encode_response(
            await discard_file(self._context, self._node.archiver, digest)
        )

    async def _replicate_blob(self, blob: BlobRef, location: Location) -> web.Response:
        try:
            return service.encode_response(await self._node.replicator.store_copies(blob, location))
        finally:
            self._node.repairer.pending_locations.add(location)

    async def _put_replica(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        blob = BlobRef(query.digest, request.content_length or 0)
        await self._node.replicator.receive_blob(request, blob, query.location)
        await self._context.store.sync_blob(blob.digest)
        return service.encode_response(None)

    async def _put_reveal_copies(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        self._node.ingress.enlarge_receive_buffer(request, is_copy=True)
        query = service.read_parameters(request, _CopiesQuery)
        blob = BlobRef(query.digest, query.size) if query.digest else None
        location = Location(BlobKind.UPDATE, query.round_number, query.copyset)
        reveals = await self._node.copier.receive_reveals(request, location, blob)
        for entry in reveals.entries:
            self._node.previews.record_source(entry)
        self._node.orphans.record_copies(reveals)
        if blob is not None:
            await self._context.store.sync_blob(blob.digest)
        return service.encode_response(self._node.copier.backlog.age_s)

    async def _retain_replica(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        return service.encode_response(
            await self._node.replicator.retain_blob(query.digest, query.location)
        )

    async def _get_copyset(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        return service.encode_response(self._locator.get_copyset(query.digest, query.round_number))

    async def _get_link_probe(self, request: web.Request) -> web.StreamResponse:
        self._require_peer(request)
        return await self._node.links.send_probe(request)

    async def _probe_disk(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        return service.encode_response(await self._node.links.disk_monitor.measure_probe_s())

    async def _put_warmup(self, request: web.Request) -> web.StreamResponse:
        self._require_peer(request)
        self._node.ingress.enlarge_receive_buffer(request, is_copy=True)
        return await self._node.warmer.answer_request(request)

    async def _compare_inventory(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        message = await service.read_message(request, InventoryRequest, 70 * MAX_INVENTORY_LENGTH)
        return service.encode_response(self._node.repairer.list_missing_digests(message))

    async def _receive_loss_notice(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        self._node.repairer.process_loss(await service.read_message(request, LossNotice))
        return service.encode_response(None)


def _read_header_message(
    request: web.Request | RawRequestMessage, message_type: type[MessageT]
) -> MessageT:
    if MESSAGE_HEADER not in request.headers:
        message = f"the request is unsigned: it lacks the {MESSAGE_HEADER} header"
        raise RefusedError(ErrorCode.MALFORMED, message)
    return service.decode_message(request.headers[MESSAGE_HEADER], message_type)
