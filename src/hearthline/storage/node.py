"""A storage node: its HTTP endpoints and its background loops."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from prometheus_client import Gauge

from hearthline import service
from hearthline.client.coordinator import MAX_WAIT_MS, CoordinatorClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import MESSAGE_HEADER
from hearthline.client.uplink import PROBE_PATH
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import lock_directory
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Reveal, SumClaim
from hearthline.storage.appender import EntryAppender
from hearthline.storage.arrivals import UnloggedArrivals
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatSender
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.means import MeanSender
from hearthline.storage.models import ModelBuilder
from hearthline.storage.probes import ProbeReceiver
from hearthline.storage.reads import BlobSender
from hearthline.storage.repair import MAX_INVENTORY_LENGTH, InventoryRequest, LossNotice, Repairer
from hearthline.storage.replication import ReplicaRequest, Replicator
from hearthline.storage.restore import FileReceiver
from hearthline.storage.reveals import RevealReceiver
from hearthline.storage.scrub import Scrubber
from hearthline.storage.store import PERMANENT, BlobStore
from hearthline.storage.sums import SumReceiver
from hearthline.storage.upload_queue import UploadQueue

MessageT = TypeVar("MessageT")

RESERVED_MODEL_COUNT = 4  # a disk with less free space than this many models is full
MAX_RELAY_WAITERS = 16_384

_MAX_HOLDER_COUNT = 9
_LOOP_RETRY_S = 0.5

_logger = logging.getLogger(__name__)


class _BlobQuery(msgspec.Struct, frozen=True):
    digest: Digest
    size: Count | None = None  # if set, a node without the blob pulls it from `holders`
    holders: Annotated[str, msgspec.Meta(max_length=1000)] = ""
    for_relay: bool = False
    round_number: Count = 0
    worker: PublicKey | None = None


class _UploadQuery(msgspec.Struct, frozen=True):
    round_number: Count
    worker: PublicKey


class _MeanQuery(msgspec.Struct, frozen=True):
    round_number: Count
    wait_ms: Annotated[int, msgspec.Meta(ge=0, le=MAX_WAIT_MS)] = 0


class _OffsetQuery(msgspec.Struct, frozen=True):
    offset: Count = 0


class StorageServer:
    """Connects the parts of one node."""

    def __init__(self, context: NodeContext) -> None:
        appender = EntryAppender(context)
        self._context = context
        self._replicator = replicator = Replicator(context)
        arrivals = UnloggedArrivals(context.coordinator.get_pool_time_ms)
        self._heartbeats = HeartbeatSender(context, arrivals)
        self._queue = UploadQueue(context.store.disk)
        self._reveals = RevealReceiver(
            context, replicator, appender, self._heartbeats, arrivals, self._queue
        )
        self._sender = BlobSender(context, arrivals)
        self._means = MeanSender(context, replicator, self._sender)
        self._sums = SumReceiver(context, appender)
        self._models = ModelBuilder(context, replicator, appender)
        self._repairer = Repairer(context, replicator)
        self._scrubber = Scrubber(context.store, self._repairer)
        self._files = FileReceiver(context, replicator, self._repairer)
        self._relay_limit = ConcurrencyLimit(MAX_RELAY_WAITERS, "requests for uncached blobs")

    def create_application(self) -> web.Application:
        """Return the node's HTTP application."""
        application = service.create_application("storage", self._get_health, self._get_priority)
        application.add_routes(
            [
                web.put("/v1/reveals", self._put_reveal),
                web.get("/v1/reveals/{round_number}/{worker}", self._get_upload_state),
                web.put(PROBE_PATH, ProbeReceiver().discard_probe),
                web.put("/v1/sums", self._put_sum),
                web.get("/v1/means/{round_number}", self._get_mean),
                web.get("/v1/blobs/{digest}", self._get_blob),
                web.put("/v1/blobs/{digest}", self._restore_blob),
                web.post("/v1/blobs/{digest}/scrub", self._scrub_blob),
                web.put("/internal/v1/files/{digest}", self._put_public_file),
                web.post("/internal/v1/replicas", self._store_replica),
                web.post("/internal/v1/inventory", self._compare_inventory),
                web.post("/internal/v1/losses", self._receive_loss_notice),
            ]
        )
        store, registry = self._context.store, application[service.METRICS_REGISTRY]
        gauges: list[tuple[str, str, Callable[[], float]]] = [
            ("blobs", "Stored blobs.", lambda: store.blob_count),
            ("free_bytes", "Free disk space.", lambda: store.disk.free_size),
            ("uploads", "Reveals started and not logged.", lambda: self._reveals.upload_count),
            ("queued", "Reveals that wait for their turn.", lambda: self._queue.waiting_count),
            ("pulled_bytes", "Bytes pulled from peers.", lambda: self._context.peers.byte_count),
            ("corrupt_blobs", "Corrupt files found.", lambda: self._scrubber.corrupt_count),
            ("repairs", "Directories to compare.", self._repairer.count_pending_repairs),
        ]
        for name, description, get_value in gauges:
            gauge = Gauge(f"hearthline_storage_{name}", description, registry=registry)
            gauge.set_function(get_value)
        return application

    async def run_loops(self) -> None:
        """Run all background loops until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._context.store.disk.monitor_health())
            tasks.create_task(_restart_after_refusals(self._context.follow_status))
            await self._context.wait_for_status()
            for run_loop in (
                self._heartbeats.send_heartbeats,
                self._reveals.drop_sealed_uploads,
                self._queue.admit_while_idle,
                self._models.follow_recipes,
                self._repairer.follow_pool,
                self._repairer.run_repairs,
                self._repairer.schedule_full_passes,
                self._scrubber.scrub_suspects,
                self._scrubber.scrub_all_blobs,
            ):
                tasks.create_task(_restart_after_refusals(run_loop))

    def _get_priority(self, request: web.Request) -> service.Priority:
        if service.is_operator(request, self._context.operator_token):
            return service.Priority.OPERATOR
        is_upload = request.path in ("/v1/reveals", "/v1/sums")
        return service.Priority.ROUND if is_upload else service.Priority.PUBLIC

    def _get_health(self) -> dict[str, object]:
        store = self._context.store
        store.disk.check_writable()
        return {
            "name": self._context.name,
            "round_number": self._context.status.round_number,
            "phase": self._context.status.phase,
            "is_connected": self._heartbeats.is_connected,
            "blob_count": store.blob_count,
            "free_bytes": store.disk.free_size,
            "pending_repair_count": self._repairer.count_pending_repairs(),
        }

    async def _put_reveal(self, request: web.Request) -> web.Response:
        message = _read_header_message(request, Signed[Reveal])
        offset = service.read_parameters(request, _OffsetQuery).offset
        return service.encode_response(await self._reveals.receive_reveal(request, message, offset))

    async def _get_upload_state(self, request: web.Request) -> web.Response:
        query = service.read_parameters(request, _UploadQuery)
        state = self._reveals.get_upload_state(query.round_number, query.worker)
        return service.encode_response(state)

    async def _put_sum(self, request: web.Request) -> web.Response:
        message = _read_header_message(request, Signed[SumClaim])
        return service.encode_response(await self._sums.receive_sum(request, message))

    async def _get_mean(self, request: web.Request) -> web.StreamResponse:
        query = service.read_parameters(request, _MeanQuery)
        return await self._means.send_mean(request, query.round_number, query.wait_ms / 1000)

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        query, store = service.read_parameters(request, _BlobQuery), self._context.store
        if query.size is not None:
            holders = tuple(query.holders.split(",")[:_MAX_HOLDER_COUNT]) if query.holders else ()
            blob = BlobRef(query.digest, query.size, holders)
            with self._relay_limit.acquire_slot():
                await self._replicator.cache_popular_blob(blob)
        path = store.get_path(query.digest)
        is_peer = service.is_operator(request, self._context.operator_token)

        def record_progress() -> None:
            if is_peer:
                self._replicator.record_pull(query.digest)

        if path is not None and (not query.for_relay or store.is_popular(query.digest)):
            try:
                with self._means.prioritize_read(query.digest, is_peer):
                    return await self._sender.send_file(request, path, record_progress)
            except FileNotFoundError:
                self._scrubber.add_suspect(query.digest)
        raise RefusedError(ErrorCode.NOT_FOUND, f"the node does not have blob {query.digest}")

    async def _restore_blob(self, request: web.Request) -> web.Response:
        query = service.read_parameters(request, _BlobQuery)
        return service.encode_response(
            await self._files.restore_blob(request, query.digest, query.round_number, query.worker)
        )

    async def _scrub_blob(self, request: web.Request) -> web.Response:
        self._scrubber.add_suspect(service.read_parameters(request, _BlobQuery).digest)
        return service.encode_response(None)

    async def _put_public_file(self, request: web.Request) -> web.Response:
        service.require_operator(request, self._context.operator_token)
        digest = service.read_parameters(request, _BlobQuery).digest
        blob = BlobRef(digest, request.content_length or 0)
        return service.encode_response(await self._files.receive_file(request, blob, PERMANENT))

    async def _store_replica(self, request: web.Request) -> web.Response:
        service.require_operator(request, self._context.operator_token)
        await self._replicator.store_replica(await service.read_message(request, ReplicaRequest))
        return service.encode_response(None)

    async def _compare_inventory(self, request: web.Request) -> web.Response:
        service.require_operator(request, self._context.operator_token)
        message = await service.read_message(request, InventoryRequest, 70 * MAX_INVENTORY_LENGTH)
        return service.encode_response(self._repairer.list_missing_digests(message))

    async def _receive_loss_notice(self, request: web.Request) -> web.Response:
        service.require_operator(request, self._context.operator_token)
        self._repairer.schedule_repair((await service.read_message(request, LossNotice)).location)
        return service.encode_response(None)


async def run_storage(pool: PoolDirectory, name: str, data_directory: Path | None = None) -> None:
    """Run the storage node `name` of `pool` until cancelled."""
    config = pool.config
    addresses = next((node for node in config.storage if node.name == name), None)
    if addresses is None:
        names = ", ".join(node.name for node in config.storage)
        raise HearthlineError(f"the pool has no storage node {name!r}; its nodes are {names}")
    async with contextlib.AsyncExitStack() as stack:
        directory = data_directory or pool.get_node_directory(name)
        stack.enter_context(lock_directory(directory))
        reserved_size = RESERVED_MODEL_COUNT * pool.genesis.initial_model.size
        store = BlobStore(directory, pool.public_directory, reserved_size)
        stack.callback(store.disk.close)
        session = create_session(config.ca_file)
        await stack.enter_async_context(session)
        urls, nodes = config.coordinator_urls, config.storage_nodes
        coordinator = CoordinatorClient(urls, operator_token=pool.operator_token, session=session)
        peers = StorageClient(nodes, operator_token=pool.operator_token, session=session)
        context = NodeContext(pool, StorageNode(name, addresses.url), store, coordinator, peers)
        stack.push_async_callback(context.cancel_tasks)
        server = StorageServer(context)
        async with service.serve_application(
            server.create_application(), addresses.listen, config.tls
        ):
            _logger.info("%s serves %d blobs on %s", name, store.blob_count, addresses.listen)
            await server.run_loops()


def _read_header_message(request: web.Request, message_type: type[MessageT]) -> MessageT:
    if MESSAGE_HEADER not in request.headers:
        message = f"the request is unsigned: it lacks the {MESSAGE_HEADER} header"
        raise RefusedError(ErrorCode.MALFORMED, message)
    return service.decode_message(request.headers[MESSAGE_HEADER], message_type)


async def _restart_after_refusals(run_loop: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await run_loop()
        except RefusedError as error:
            _logger.warning("%s restarts after a refusal: %s", run_loop.__name__, error)
            await asyncio.sleep(_LOOP_RETRY_S)
