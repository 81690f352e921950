"""Asks storage nodes what their heartbeats do not tell: whether they are gone, or lost the model.

The kernel of a paused or busy node still accepts connections and timely reveals, so the seal waits
for that node. For one that accepts none, the writer logs that fact and spares the round the wait.
"""

import asyncio
from contextlib import suppress
from http import HTTPStatus

import aiohttp

from hearthline.client.sessions import is_port_open
from hearthline.client.wire import POOL_HEADER
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.timing import PROBE_INTERVAL_S
from hearthline.protocol.entries import StorageStopped
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.timing import MIN_RETRY_DELAY_S

PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2 * PROBE_INTERVAL_S)
MAX_CONCURRENT_PROBES = 8  # over HTTP; all nodes look silent when the coordinators are overloaded
CONNECTION_ATTEMPT_COUNT = 2  # one packet may be lost, or this process may have stalled


async def probe_silent_nodes(coordinator: Coordinator) -> None:
    """As the writer, probe the nodes that have missed a heartbeat, until cancelled."""
    replica, http_slots = coordinator.replica, asyncio.Semaphore(MAX_CONCURRENT_PROBES)
    # By node, and by whether it began after the deadline.
    probes: dict[tuple[str, bool], asyncio.Task[None]] = {}

    async def probe_node(node: StorageNode, start_ms: int) -> None:
        if await has_node_stopped(coordinator.peers.session, node.url, http_slots):
            with suppress(HearthlineError):
                await coordinator.writer.propose_entries([StorageStopped(node.name, start_ms)])

    delay_s = PROBE_INTERVAL_S
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(delay_s)
            status, delay_s = replica.get_status(), PROBE_INTERVAL_S
            if replica.writer != coordinator.name or status.phase is not Phase.REVEAL:
                continue
            # A node may have returned since an earlier probe, so the seal needs a later one.
            now_ms, deadline_ms = status.now_ms, status.reveal_deadline_ms
            if not (is_late := now_ms >= deadline_ms):
                delay_s = min(delay_s, (deadline_ms - now_ms) / 1000 + MIN_RETRY_DELAY_S)
            pool, timeout_ms = replica.machine.pool, replica.machine.parameters.storage_timeout_ms
            probes = {key: probe for key, probe in probes.items() if not probe.done()}
            names = set(pool.storage_health.get_down_nodes(timeout_ms // 3))
            for node in pool.storage_nodes:
                health, key = pool.storage_health.nodes[node.name], (node.name, is_late)
                is_due = not health.is_stopped or (is_late and health.probed_ms < deadline_ms)
                if node.name in names and is_due and key not in probes:
                    probes[key] = tasks.create_task(probe_node(node, now_ms))


async def has_node_stopped(
    session: aiohttp.ClientSession, url: str, http_slots: asyncio.Semaphore
) -> bool:
    """Return whether the port of `url` accepts no connection, or its proxy reaches no node."""
    for _ in range(CONNECTION_ATTEMPT_COUNT):
        if await is_port_open(url):
            break
    else:
        return True
    if not http_slots.locked():
        with suppress(aiohttp.ClientError, OSError):
            request = session.get(f"{url.rstrip('/')}/healthz", timeout=PROBE_TIMEOUT)
            async with http_slots, request as response:
                # A node that reports a hung disk itself may recover.
                is_error = response.status >= HTTPStatus.INTERNAL_SERVER_ERROR
                return is_error and POOL_HEADER not in response.headers
    return False


async def is_blob_lost(coordinator: Coordinator, blob: BlobRef) -> bool:
    """Return whether every storage node that is not down answers that it lacks `blob`."""
    replica = coordinator.replica
    nodes, down_names = replica.machine.pool.storage_nodes, replica.get_status().down_storage_nodes
    urls = {node.name: f"{node.url.rstrip('/')}/v1/blobs/{blob.digest}" for node in nodes}
    names = [name for name in Placement(nodes).rank_nodes(blob.digest) if name not in down_names]

    async def lacks_blob(name: str) -> bool:
        with suppress(aiohttp.ClientError, OSError):
            async with coordinator.peers.session.head(
                urls[name], timeout=PROBE_TIMEOUT
            ) as response:
                return response.status == HTTPStatus.NOT_FOUND and POOL_HEADER in response.headers
        return False

    for start in range(0, len(names), MAX_CONCURRENT_PROBES):
        batch = names[start : start + MAX_CONCURRENT_PROBES]
        if not all(await asyncio.gather(*map(lacks_blob, batch))):
            return False
    return bool(names)
