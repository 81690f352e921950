"""Runs one coordinator."""

import asyncio
import gc
import logging
from contextlib import AsyncExitStack, closing, suppress
from functools import cache, partial
from pathlib import Path

import msgspec
from aiohttp import web

from hearthline.client.concurrency import open_task_group
from hearthline.client.sessions import create_session
from hearthline.client.wire import STREAM_PATH
from hearthline.coordinator import (
    alerts,
    dashboard_api,
    internal_api,
    ledger_api,
    membership_api,
    pool_api,
    relay_api,
    round_api,
    round_lengths,
    submission_api,
    validator_api,
)
from hearthline.coordinator.changes import read_snapshot
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.critical_path import (
    YOUNG_OBJECT_COUNT,
    prepare_finality,
    schedule_collections,
    touch_heap,
)
from hearthline.coordinator.dashboard import add_dashboard_routes
from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.endpoints import Endpoint
from hearthline.coordinator.monitoring import CoordinatorCollector, get_health
from hearthline.coordinator.openapi import build_openapi
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.presence import (
    end_validator_wait,
    log_avoided_validators,
    log_evaluations,
    log_offline_validators,
)
from hearthline.coordinator.replica import OutdatedRoundError, Replica
from hearthline.coordinator.replication.factory import open_log
from hearthline.coordinator.replication.log import Log
from hearthline.coordinator.replication.roster import Roster
from hearthline.coordinator.snapshots import run_trimming
from hearthline.coordinator.storage_probes import probe_silent_nodes
from hearthline.coordinator.streams import StreamServer
from hearthline.coordinator.task_timings import log_task_timings
from hearthline.pool.directory import UNSTARTED_FILE, PoolDirectory
from hearthline.pool.files import lock_directory
from hearthline.protocol.entries import AwaitValidators, SetParameters, SetStorageNodes
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.service import METRICS_REGISTRY, Priority, create_application, serve_application
from hearthline.timing import MIN_RETRY_DELAY_S

ENDPOINTS = [
    *submission_api.ENDPOINTS,
    *pool_api.ENDPOINTS,
    *round_api.ENDPOINTS,
    *round_lengths.ENDPOINTS,
    *ledger_api.ENDPOINTS,
    *validator_api.ENDPOINTS,
    *relay_api.ENDPOINTS,
    *alerts.ENDPOINTS,
    *dashboard_api.ENDPOINTS,
    *internal_api.ENDPOINTS,
    *membership_api.ENDPOINTS,
]

_logger = logging.getLogger(__name__)


async def run_coordinator(
    pool: PoolDirectory, name: str, data_directory: Path | None = None
) -> None:
    """Run the coordinator `name` of `pool` until cancelled."""
    with suppress(OSError):  # before pool.toml is read; `pool set` checks it after its write
        (pool.path / UNSTARTED_FILE).unlink()
    configs, tls = {config.name: config for config in pool.config.coordinators}, pool.config.tls
    if name not in configs:
        raise HearthlineError(
            f"{pool.config_path} has no coordinator {name!r}; expected one of {', '.join(configs)}"
        )
    directory = data_directory or pool.get_node_directory(name)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    roster = Roster(pool, name)
    gc.freeze()  # full collections then skip the imported modules
    gc.set_threshold(YOUNG_OBJECT_COUNT)
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        database = stack.enter_context(
            closing(Database(directory / DATABASE_FILE_NAME, pool.pool_id))
        )
        replica = Replica(pool.genesis_json, pool.secret, database)
        try:
            replica.apply_snapshot(await database.run_query(read_snapshot))
        except OutdatedRoundError:
            if len(configs) == 1:  # otherwise a peer may have a later checkpoint
                raise
        log = await stack.enter_async_context(open_log(pool, name, directory, roster))
        session = await stack.enter_async_context(create_session(pool.config.ca_file))
        peers, config = Peers({}, pool.operator_token, session), configs[name]
        roster.add_listener(partial(peers.set_coordinators, name))
        coordinator = Coordinator(pool, name, log, replica, peers, directory, roster)
        collector = CoordinatorCollector(coordinator)
        application = build_application(coordinator)
        application[METRICS_REGISTRY].register(collector)
        async with serve_application(application, config.listen, tls, config.internal_listen):
            _logger.info("%s listens on %s", name, config.listen)
            await run_background_tasks(coordinator, log, peers, collector)


def build_application(coordinator: Coordinator) -> web.Application:
    """Return the application with every route of `coordinator`."""

    def get_priority(request: web.Request) -> Priority:
        if coordinator.tokens.find_principal(request) is not None:
            return Priority.OPERATOR
        return Priority.PUBLIC

    application = create_application(
        "coordinator", partial(get_health, coordinator), get_priority, coordinator.pool.pool_id
    )
    streams = StreamServer(coordinator, ENDPOINTS, application[METRICS_REGISTRY])
    application.cleanup_ctx.append(streams.run_keepalives)
    application.on_shutdown.append(streams.close_streams)
    stream_endpoint = Endpoint("GET", STREAM_PATH, streams.serve_stream, bytes, caller="validator")
    for endpoint in (*ENDPOINTS, stream_endpoint):
        handler = partial(endpoint.handle_request, coordinator)
        application.router.add_route(endpoint.method, endpoint.path, handler)
    application.router.add_get("/openapi.json", _send_openapi)
    add_dashboard_routes(application)
    return application


@cache
def _encode_openapi() -> bytes:
    return msgspec.json.encode(build_openapi(ENDPOINTS))


async def _send_openapi(request: web.Request) -> web.Response:
    return web.Response(body=_encode_openapi(), content_type="application/json")


async def run_background_tasks(
    coordinator: Coordinator, log: Log, peers: Peers, collector: CoordinatorCollector
) -> None:
    """Run until cancelled. The first task that fails halts the coordinator."""
    replica = coordinator.replica
    async with open_task_group() as tasks:
        tasks.create_task(coordinator.reader.follow_log())
        tasks.create_task(coordinator.reader.run_barriers())
        tasks.create_task(coordinator.writer.run_appends())
        tasks.create_task(replica.database.run_flushes())
        tasks.create_task(coordinator.archiver.run_uploads())
        tasks.create_task(coordinator.archiver.run_delegations())
        tasks.create_task(coordinator.archiver.run_checkpoints())
        tasks.create_task(coordinator.archiver.run_repairs())
        tasks.create_task(run_trimming(coordinator.name, log, replica, peers))
        tasks.create_task(_repair_held_out_files(coordinator))
        tasks.create_task(collector.follow_rounds())
        tasks.create_task(peers.run_streams())
        tasks.create_task(membership_api.follow_coordinator_list(coordinator))
        tasks.create_task(coordinator.peer_health.monitor_peers())
        tasks.create_task(schedule_collections(replica))
        tasks.create_task(touch_heap(replica))
        tasks.create_task(prepare_finality(replica))
        tasks.create_task(log_task_timings(coordinator))
        tasks.create_task(probe_silent_nodes(coordinator))
        tasks.create_task(log_offline_validators(coordinator))
        tasks.create_task(log_avoided_validators(coordinator))
        tasks.create_task(log_evaluations(coordinator))
        tasks.create_task(_register_storage_nodes(coordinator))
        tasks.create_task(end_validator_wait(coordinator))


async def _repair_held_out_files(coordinator: Coordinator) -> None:
    """Start once the replica knows the storage nodes, which hold the archive's copies."""
    replica, create_writer = coordinator.replica, coordinator.archiver.create_writer
    while not replica.machine.pool.storage_nodes:
        await asyncio.sleep(MIN_RETRY_DELAY_S)
    await coordinator.held_out.run_repairs(
        lambda: replica.machine.pool.list_all_segments(), create_writer
    )


async def _register_storage_nodes(coordinator: Coordinator) -> None:
    """Log the configured parameters and storage nodes if the pool has no storage nodes yet."""
    parameters = SetParameters(coordinator.pool.config.parameters, is_initial=True)
    nodes, timeout_s = (
        coordinator.pool.config.storage_nodes,
        coordinator.pool.config.validator_start_timeout_s,
    )
    wait = AwaitValidators(bool(timeout_s and coordinator.pool.genesis.stakes))
    while not coordinator.replica.machine.pool.storage_nodes:
        await asyncio.sleep(MIN_RETRY_DELAY_S)
        with suppress(RefusedError):
            await coordinator.writer.propose_entries(
                [parameters, wait, SetStorageNodes(nodes, is_initial=True)]
            )
