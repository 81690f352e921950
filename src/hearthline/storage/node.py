"""Starts a storage node, and runs its background loops."""

import asyncio
import contextlib
import functools
import logging
from pathlib import Path

from hearthline import service
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.retries import retry_refusals
from hearthline.client.sessions import create_session
from hearthline.client.storage import (
    StorageClient,
)
from hearthline.client.storage_transport import (
    CHUNK_SIZE,
)
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import lock_directory
from hearthline.storage.candidates import CandidateCollector
from hearthline.storage.components import NodeComponents
from hearthline.storage.context import RESERVED_MODEL_COUNT, NodeContext
from hearthline.storage.coordinator_urls import read_coordinator_urls, save_coordinator_urls
from hearthline.storage.endpoints import StorageServer
from hearthline.storage.former_processes import merge_former_stores
from hearthline.storage.joins import MeanJoiner
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.reachability import ReachabilityMonitor
from hearthline.storage.store import BlobStore

_logger = logging.getLogger(__name__)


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
        server = StorageServer(node := NodeComponents(context, bucket))
        application = server.create_application()
        async with service.serve_application(
            application,
            addresses.listen,
            config.tls,
            read_buffer_size=CHUNK_SIZE // 2,
            is_signed=server.is_signed,
        ):
            _logger.info("%s serves %d blobs on %s", name, store.blob_count, addresses.listen)
            await _run_loops(node)


async def _run_loops(node: NodeComponents) -> None:
    """Run all background loops until cancelled."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(node.context.store.disk.monitor_health())
        tasks.create_task(retry_refusals(node.context.follow_status, "follow the status"))
        tasks.create_task(node.log_archive.mirror_objects())
        await node.context.wait_for_status()
        reachability = ReachabilityMonitor(node.context, node.heartbeats)
        scrub = functools.partial(
            node.log_archive.scrub_objects, node.repairer.idle_time.is_pool_idle
        )
        tasks.create_task(retry_refusals(scrub, "scrub the log archive"))
        for run_loop in (
            node.heartbeats.send_heartbeats,
            node.round_file.record_rounds,
            node.ingress.advance_read_time,
            node.ingress.adjust_queue,
            reachability.probe_own_url,
            reachability.probe_network,
            node.reveals.drop_sealed_uploads,
            node.relay.cache_round_blobs,
            node.warmer.warm_peers,
            node.links.monitor_links,
            MeanJoiner(node.context).follow_rounds,
            node.models.follow_means,
            CandidateCollector(node.context, node.repairer).collect_candidates,
            node.repairer.idle_time.follow_rounds,
            node.repairer.follow_pool,
            node.repairer.run_repairs,
            node.repairer.schedule_full_passes,
            node.scrubber.scrub_suspects,
            node.scrubber.scrub_all_blobs,
        ):
            tasks.create_task(retry_refusals(run_loop, run_loop.__name__.replace("_", " ")))
        if node.archiver is not None:
            tasks.create_task(node.archiver.archive_blobs())
            tasks.create_task(node.archiver.delete_expired_rounds())
