"""A storage node: its HTTP endpoints and its background loops."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import RawRequestMessage
from prometheus_client import Gauge

from hearthline import service
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.retries import retry_refusals
from hearthline.client.sessions import create_session
from hearthline.client.storage import (
    MAX_BATCHED_BLOB_COUNT,
    MAX_ITEM_COUNT,
    Digests,
    ItemsRequest,
    StorageClient,
)
from hearthline.client.storage_transport import (
    CHUNK_SIZE,
    HEALTH_DETAILS_PATH,
    MESSAGE_HEADER,
    NODE_HEADER,
)
from hearthline.client.uplink import PROBE_PATH
from hearthline.client.warmup import PEER_WARMUP_PATH, WARMUP_PATH
from hearthline.client.wire import SLOW_NODES_PATH, STAMP_PATH
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import lock_directory
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.service.application import ADMISSION_QUEUES
from hearthline.service.relay import LongPollQuery
from hearthline.storage import timing
from hearthline.storage.archive import Archiver
from hearthline.storage.batch_reads import send_blobs
from hearthline.storage.candidates import CandidateCollector
from hearthline.storage.context import RESERVED_MODEL_COUNT, NodeContext
from hearthline.storage.coordinator_urls import read_coordinator_urls, save_coordinator_urls
from hearthline.storage.description import PreviewCache
from hearthline.storage.disk_probes import DISK_PROBE_PATH
from hearthline.storage.former_processes import merge_former_stores
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.home import HomeService
from hearthline.storage.ingress import Ingress
from hearthline.storage.joins import MeanJoiner
from hearthline.storage.limits import ConcurrencyLimit, convert_token_refusal, wait_for_coordinator
from hearthline.storage.link_probes import LINK_PROBE_PATH, LinkMonitor
from hearthline.storage.log_archive import LogArchiveService
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.means import MeanSender
from hearthline.storage.models import ModelBuilder
from hearthline.storage.orphans import OrphanMonitor, RevealPath
from hearthline.storage.probes import ProbeReceiver
from hearthline.storage.progress import ProgressReporter
from hearthline.storage.reachability import ReachabilityMonitor
from hearthline.storage.reads import BlobSender
from hearthline.storage.relay import BlobRelay
from hearthline.storage.repair import MAX_INVENTORY_LENGTH, InventoryRequest, LossNotice, Repairer
from hearthline.storage.replication import Replicator
from hearthline.storage.restore import RestoreLimit, UpdateLocator, find_recorded_blob
from hearthline.storage.reveal_copies import REVEAL_COPIES_PATH, RevealCopier
from hearthline.storage.reveals import RevealQuery, RevealReceiver
from hearthline.storage.round_file import RoundFile
from hearthline.storage.scrub import Scrubber
from hearthline.storage.store import PERMANENT, BlobKind, BlobStore, Copyset, Location
from hearthline.storage.sums import SumReceiver
from hearthline.storage.transfers import TransferKind, TransferQueue
from hearthline.storage.warmup import ConnectionWarmer

MessageT = TypeVar("MessageT")

MAX_RECORD_SEARCHES = 32


_logger = logging.getLogger(__name__)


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
    """Connects the parts of one node."""

    def __init__(self, context: NodeContext, bucket: LogBucket | None) -> None:
        self._context = context
        self._round_file = RoundFile(context)
        self._heartbeats = HeartbeatLogger(context, self._round_file.round_number)
        self._ingress = ingress = Ingress(context, self._heartbeats)
        transfers = TransferQueue(context, ingress)
        self._replicator = replicator = Replicator(context, transfers)
        self._relay = relay = BlobRelay(context)
        self._previews = previews = PreviewCache(context)
        self._copier = copier = RevealCopier(context, replicator, transfers)
        self._reveals = RevealReceiver(context, copier, self._heartbeats, ingress, previews)
        self._orphans = OrphanMonitor(
            context,
            self._heartbeats,
            self._reveals.get_stamp,
            self._reveals.adopt_reveal,
            copier.is_overloaded,
        )
        self._sender = BlobSender(context, transfers, relay, previews, bucket)
        self._means = MeanSender(context, relay, self._sender)
        self._warmer = ConnectionWarmer(context, replicator, self._sender)
        self._links = LinkMonitor(context, self._heartbeats, ingress.get_rate)
        self._sums = SumReceiver(context, transfers)
        self._models = ModelBuilder(context, relay, replicator)
        self._repairer = Repairer(context, replicator, copier.is_overloaded)
        self._scrubber = Scrubber(context.store, self._repairer)
        self._archiver = Archiver(context, bucket, self._repairer) if bucket else None
        self._log_archive = LogArchiveService(context, bucket, self._round_file)
        self._restore_limit = RestoreLimit(context.store.disk)
        self._locator = UpdateLocator(context)
        self._search_limit = ConcurrencyLimit(MAX_RECORD_SEARCHES, "searches for a restored blob")

    def create_application(self) -> web.Application:
        """Return the node's HTTP application."""
        application = service.create_application(
            "storage", self._get_health, self._get_priority, self._context.pool_id
        )
        application.add_routes(
            [
                web.get(HEALTH_DETAILS_PATH, self._get_health_details),
                web.put("/v1/reveals", self._put_reveal),
                web.get(STAMP_PATH, self._orphans.serve_stamp),
                web.get("/v1/reveals/{round_number}/{worker}", self._get_upload_state),
                web.put(PROBE_PATH, ProbeReceiver().discard_probe),
                web.post(SLOW_NODES_PATH, self._links.worker_reports.receive_report),
                web.get(WARMUP_PATH, self._warmer.answer_request),
                web.get("/v1/updates/{round_number}", self._list_updates),
                web.put("/v1/sums", self._put_sum),
                web.get("/v1/means/{round_number}", self._get_mean),
                web.post("/v1/blobs", self._get_blobs),
                web.get("/v1/blobs/{digest}", self._get_blob),
                web.put("/v1/blobs/{digest}", self._restore_blob),
                web.post("/v1/blobs/{digest}/items", self._get_items),
                web.post("/v1/blobs/{digest}/scrub", self._scrub_blob),
                web.put("/internal/v1/files/{digest}", self._put_public_file),
                web.put("/internal/v1/replicas/{digest}", self._put_replica),
                web.put(REVEAL_COPIES_PATH, self._put_reveal_copies),
                web.post("/internal/v1/replicas/{digest}", self._retain_replica),
                web.get("/internal/v1/copysets/{digest}", self._get_copyset),
                web.post("/internal/v1/inventory", self._compare_inventory),
                web.put(PEER_WARMUP_PATH, self._put_warmup),
                web.get(LINK_PROBE_PATH, self._get_link_probe),
                web.post(DISK_PROBE_PATH, self._probe_disk),
                web.post("/internal/v1/losses", self._receive_loss_notice),
            ]
        )
        home = HomeService(self._context, self._replicator, self._heartbeats, self._ingress)
        home.add_routes(application)
        self._log_archive.add_routes(application)
        self._orphans.add_routes(application, self._require_peer)
        application[ADMISSION_QUEUES].update(self._ingress.admission_queues)
        store, registry = self._context.store, application[service.METRICS_REGISTRY]
        gauges: list[tuple[str, str, Callable[[], float]]] = [
            ("blobs", "Stored blobs.", lambda: store.blob_count),
            ("free_bytes", "Free disk space.", lambda: store.disk.free_size),
            ("uploads", "Reveals started and not logged.", lambda: self._reveals.upload_count),
            ("pulled_bytes", "Bytes pulled from peers.", lambda: self._context.peers.byte_count),
            ("corrupt_blobs", "Corrupt files found.", lambda: self._scrubber.corrupt_count),
            ("repairs", "Directories to compare.", self._repairer.count_pending_repairs),
        ]
        if archiver := self._archiver:
            description = "Consecutive failures to move blobs to the object store."
            gauges.append(("archive_failures", description, lambda: archiver.failure_count))
            description, mirror = "The same for the log archive.", self._log_archive
            gauges.append(("log_archive_failures", description, lambda: mirror.failure_count))
            description = "Updates that stay here, since the object store does not serve them."
            gauges.append(("unreadable_updates", description, lambda: archiver.unreadable_count))
        for name, description, get_value in gauges:
            gauge = Gauge(f"hearthline_storage_{name}", description, registry=registry)
            gauge.set_function(get_value)
        return application

    async def run_loops(self) -> None:
        """Run all background loops until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._context.store.disk.monitor_health())
            tasks.create_task(retry_refusals(self._context.follow_status, "follow the status"))
            tasks.create_task(self._log_archive.mirror_objects())
            await self._context.wait_for_status()
            reachability = ReachabilityMonitor(self._context, self._heartbeats)
            scrub = functools.partial(self._log_archive.scrub_objects, self._repairer.is_pool_idle)
            tasks.create_task(retry_refusals(scrub, "scrub the log archive"))
            for run_loop in (
                self._heartbeats.send_heartbeats,
                self._round_file.record_rounds,
                self._ingress.advance_read_time,
                reachability.probe_own_url,
                reachability.probe_network,
                self._reveals.drop_sealed_uploads,
                self._relay.cache_round_blobs,
                self._warmer.warm_peers,
                self._links.monitor_links,
                MeanJoiner(self._context).follow_rounds,
                self._models.follow_means,
                CandidateCollector(self._context, self._repairer).collect_candidates,
                self._repairer.follow_pool,
                self._repairer.run_repairs,
                self._repairer.schedule_full_passes,
                self._scrubber.scrub_suspects,
                self._scrubber.scrub_all_blobs,
            ):
                tasks.create_task(retry_refusals(run_loop, run_loop.__name__.replace("_", " ")))
            if self._archiver is not None:
                tasks.create_task(self._archiver.archive_blobs())
                tasks.create_task(self._archiver.delete_expired_rounds())

    def is_signed(self, head: RawRequestMessage) -> bool:
        """Return whether `head` has the peer token, or the signature of an upload."""
        message_type = Signed[SumClaim] if head.url.path == "/v1/sums" else Signed[Reveal]
        with contextlib.suppress(RefusedError):
            self._context.check_signature(_read_header_message(head, message_type))
            return True
        return self._is_peer(head) or self._log_archive.is_signed(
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
            self._heartbeats.check_connection()
        return self._describe_node()

    async def _get_health_details(self, request: web.Request) -> web.Response:
        return service.encode_response(self._describe_node())

    def _describe_node(self) -> dict[str, object]:
        store = self._context.store
        return {
            "name": self._context.name,
            "round_number": self._context.status.round_number,
            "highest_round_number": self._round_file.round_number,
            "phase": self._context.status.phase,
            "is_connected": self._heartbeats.is_connected,
            "blob_count": store.blob_count,
            "free_bytes": store.disk.free_size,
            "pending_repair_count": self._repairer.count_pending_repairs(),
        }

    async def _put_reveal(self, request: web.Request) -> web.StreamResponse:
        message = _read_header_message(request, Signed[Reveal])
        query = service.read_parameters(request, RevealQuery)

        async def receive_reveal() -> Signed[Receipt]:
            with convert_token_refusal():
                return await self._reveals.receive_reveal(request, message, query)

        if query.report_ms is None:
            return service.encode_response(await receive_reveal())
        get_state = functools.partial(
            self._reveals.get_upload_state, message.body.round_number, message.key
        )
        reporter = ProgressReporter(request, get_state, query.report_ms / 1000)
        return await reporter.send_result(receive_reveal())

    async def _get_upload_state(self, request: web.Request) -> web.Response:
        query = service.read_parameters(request, RevealPath)
        if query.round_number:  # not the node's probe of its own URL
            self._heartbeats.record_worker_contact(query.worker)
        state = self._reveals.get_upload_state(query.round_number, query.worker)
        return service.encode_response(state)

    async def _put_sum(self, request: web.Request) -> web.Response:
        message = _read_header_message(request, Signed[SumClaim])
        with convert_token_refusal():
            return service.encode_response(await self._sums.receive_sum(request, message))

    async def _get_mean(self, request: web.Request) -> web.StreamResponse:
        query = service.read_parameters(request, _MeanQuery)
        return await self._means.send_mean(
            request, query.round_number, query.wait_ms / 1000, query.may_pack
        )

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        query = service.read_parameters(request, _BlobQuery)
        kind = TransferKind.COPY if self._is_peer(request) else TransferKind.READ
        return await self._sender.send_blob(request, query.digest, query.size, kind)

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
        return await send_blobs(self._sender, self._context.store, request, digests)

    async def _get_items(self, request: web.Request) -> web.StreamResponse:
        digest = service.read_parameters(request, _BlobQuery).digest
        items = await service.read_message(request, ItemsRequest, 20 * MAX_ITEM_COUNT)
        if self._archiver is not None:
            await self._archiver.restore_permanent_blob(digest)
        return await self._sender.send_items(request, digest, items)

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
            await self._replicator.receive_blob(request, blob, location)
        return await self._replicate_blob(blob, location)

    async def _scrub_blob(self, request: web.Request) -> web.Response:
        self._context.store.add_suspect(service.read_parameters(request, _BlobQuery).digest)
        return service.encode_response(None)

    async def _put_public_file(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        digest = service.read_parameters(request, _BlobQuery).digest
        blob = BlobRef(digest, request.content_length or 0)
        await self._replicator.receive_blob(request, blob, PERMANENT)
        return await self._replicate_blob(blob, PERMANENT)

    async def _replicate_blob(self, blob: BlobRef, location: Location) -> web.Response:
        try:
            return service.encode_response(await self._replicator.store_copies(blob, location))
        finally:
            self._repairer.pending_locations.add(location)

    async def _put_replica(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        blob = BlobRef(query.digest, request.content_length or 0)
        await self._replicator.receive_blob(request, blob, query.location)
        await self._context.store.sync_blob(blob.digest)
        return service.encode_response(None)

    async def _put_reveal_copies(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _CopiesQuery)
        blob = BlobRef(query.digest, query.size) if query.digest else None
        location = Location(BlobKind.UPDATE, query.round_number, query.copyset)
        reveals = await self._copier.receive_reveals(request, location, blob)
        for entry in reveals.entries:
            self._previews.record_source(entry)
        self._orphans.record_copies(reveals)
        if blob is not None:
            await self._context.store.sync_blob(blob.digest)
        return service.encode_response(self._copier.backlog.age_s)

    async def _retain_replica(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        return service.encode_response(
            await self._replicator.retain_blob(query.digest, query.location)
        )

    async def _get_copyset(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        query = service.read_parameters(request, _BlobQuery)
        return service.encode_response(self._locator.get_copyset(query.digest, query.round_number))

    async def _get_link_probe(self, request: web.Request) -> web.StreamResponse:
        self._require_peer(request)
        return await self._links.send_probe(request)

    async def _probe_disk(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        return service.encode_response(await self._links.disk_monitor.measure_probe_s())

    async def _put_warmup(self, request: web.Request) -> web.StreamResponse:
        self._require_peer(request)
        return await self._warmer.answer_request(request)

    async def _compare_inventory(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        message = await service.read_message(request, InventoryRequest, 70 * MAX_INVENTORY_LENGTH)
        return service.encode_response(self._repairer.list_missing_digests(message))

    async def _receive_loss_notice(self, request: web.Request) -> web.Response:
        self._require_peer(request)
        self._repairer.process_loss(await service.read_message(request, LossNotice))
        return service.encode_response(None)


async def run_storage(pool: PoolDirectory, name: str, data_directory: Path | None = None) -> None:
    """Run the storage node `name` of `pool` until cancelled."""
    config = pool.config
    addresses, token = config.get_storage_config(name), pool.get_storage_token(name)
    bucket = LogBucket(config.object_store, pool.pool_id) if config.object_store else None
    async with contextlib.AsyncExitStack() as stack:
        directory = data_directory or pool.get_node_directory(name)
        stack.enter_context(lock_directory(directory))
        merge_former_stores(config, name, directory, data_directory or directory.parent)
        reserved_size = RESERVED_MODEL_COUNT * pool.genesis.initial_model.size
        store = BlobStore(directory, pool.public_directory, reserved_size)
        stack.callback(store.disk.close)
        session = create_session(config.ca_file)
        await stack.enter_async_context(session)
        urls, nodes = (
            [*config.coordinator_urls, *read_coordinator_urls(directory)],
            config.storage_nodes,
        )
        coordinator = CoordinatorClient(urls, operator_token=token, session=session, role="storage")
        stack.push_async_callback(coordinator.close)
        stack.callback(asyncio.create_task(save_coordinator_urls(coordinator, directory)).cancel)
        peers = StorageClient(nodes, session=session, timeout_s=0)
        peers.site = addresses.site
        stack.callback(peers.routes.close)
        context = NodeContext(pool, name, store, coordinator, peers)
        stack.push_async_callback(context.cancel_tasks)
        server = StorageServer(context, bucket)
        application = server.create_application()
        async with service.serve_application(
            application,
            addresses.listen,
            config.tls,
            read_buffer_size=CHUNK_SIZE // 2,
            is_signed=server.is_signed,
        ):
            _logger.info("%s serves %d blobs on %s", name, store.blob_count, addresses.listen)
            await server.run_loops()


def _read_header_message(
    request: web.Request | RawRequestMessage, message_type: type[MessageT]
) -> MessageT:
    if MESSAGE_HEADER not in request.headers:
        message = f"the request is unsigned: it lacks the {MESSAGE_HEADER} header"
        raise RefusedError(ErrorCode.MALFORMED, message)
    return service.decode_message(request.headers[MESSAGE_HEADER], message_type)
