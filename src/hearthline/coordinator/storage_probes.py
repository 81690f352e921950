"""Asks storage nodes what their heartbeats do not tell: whether they crashed, or lost the model.

The seal waits for a silent node, which may hold timely reveals. Those of a process that has exited
are gone, so the writer logs that fact and spares the round the wait.
"""

import asyncio
import errno
import random
from contextlib import suppress
from http import HTTPStatus

import aiohttp

from hearthline.client.wire import POOL_HEADER
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.timing import PROBE_INTERVAL_S
from hearthline.protocol.entries import StorageStopped
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase

PROBE_TIMEOUT = aiohttp.ClientTimeout(total=2 * PROBE_INTERVAL_S)
MAX_CONCURRENT_PROBES = 8  # all nodes look silent when the coordinators are overloaded


async def probe_silent_nodes(coordinator: Coordinator) -> None:
    """As the writer, probe the nodes that are about to count as down, until cancelled."""
    replica = coordinator.replica
    while True:
        await asyncio.sleep(PROBE_INTERVAL_S)
        if replica.writer != coordinator.name or replica.get_status().phase is not Phase.REVEAL:
            continue
        pool, timeout_ms = replica.machine.pool, replica.machine.parameters.storage_timeout_ms
        silent_names = pool.storage_health.get_down_nodes(timeout_ms // 2)
        nodes = [
            node
            for node in pool.storage_nodes
            if node.name in silent_names and pool.storage_health.nodes[node.name].heartbeat_ms
        ]
        nodes = random.sample(nodes, min(len(nodes), MAX_CONCURRENT_PROBES))
        await asyncio.gather(*(_probe_node(coordinator, node) for node in nodes))


async def _probe_node(coordinator: Coordinator, node: StorageNode) -> None:
    url = f"{node.url.rstrip('/')}/healthz"
    with suppress(aiohttp.ClientError, OSError, HearthlineError):
        try:
            async with coordinator.peers.session.get(url, timeout=PROBE_TIMEOUT) as response:
                # A proxy cannot reach the node. One that reports a hung disk itself may recover.
                has_stopped = (
                    response.status >= HTTPStatus.INTERNAL_SERVER_ERROR
                    and POOL_HEADER not in response.headers
                )
        except aiohttp.ClientConnectorError as error:
            has_stopped = error.errno == errno.ECONNREFUSED
        if has_stopped:
            await coordinator.writer.propose_entries([StorageStopped(node.name)])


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
