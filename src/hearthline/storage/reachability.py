"""Probes a node's own URL and peers, which can fail while its heartbeats still reach the log."""

import asyncio
import contextlib
import logging
from collections.abc import Collection
from pathlib import Path

from hearthline.client.concurrency import run_with_timeout
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeRequest,
    cancel_task,
)
from hearthline.client.reveal_sender import UploadState
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.timing import CHECK_INTERVAL_S, POLL_INTERVAL_S, RESEND_TIMEOUT_S, STALL_TIMEOUT_S

NODE_STATE_PATH = f"/v1/reveals/0/{'0' * 64}"  # a route that every proxy must forward

_logger = logging.getLogger(__name__)


def _read_url(path: Path) -> bytes:
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return b""


async def probe_write_quorum(context: NodeContext) -> None:
    """Refuse unless enough of the other live hosts answer to form a write quorum with this node."""
    while True:
        down_names = context.status.down_storage_nodes
        probe = asyncio.create_task(_probe_peers(context, down_names, context.write_quorum - 1))
        try:
            while not probe.done() and context.status.down_storage_nodes == down_names:
                await asyncio.wait([probe], timeout=CHECK_INTERVAL_S)
            if probe.done():
                probe.result()
                return
        finally:
            cancel_task(probe)


async def probe_remote_peer(context: NodeContext) -> int:
    """Return the `worker_contact_ms` of another live host: of another site, if there is any."""
    sites, down_names = context.peers.placement.sites, set(context.status.down_storage_nodes)
    near_names = {name for name, site in sites.items() if site == sites.get(context.name)}
    has_remote_peer = bool(sites.keys() - near_names - down_names)
    excluded_names = down_names | near_names if has_remote_peer else down_names
    return max(await _probe_peers(context, excluded_names, 1), default=0)


async def _probe_peers(
    context: NodeContext, excluded_names: Collection[str], count: int
) -> list[int]:
    """Return the `worker_contact_ms` of `count` hosts, or refuse."""
    peers = context.peers
    live_names = [name for name in peers.urls if name not in excluded_names]
    names = peers.placement.spread_nodes([context.name, *peers.sort_by_distance(live_names)])
    names.remove(context.name)
    # Any hosts will do, and the log entry of a sum waits for their answers.
    site = (sites := peers.placement.sites).get(context.name)
    names.sort(key=lambda name: (peers.health.get_rank(name), sites[name] != site))

    async def run_attempt(attempt: NodeRequest) -> int:
        try:
            state = await peers.send_request(attempt.name, "GET", NODE_STATE_PATH, UploadState)
            return state.worker_contact_ms
        except RefusedError as error:
            if error.code is ErrorCode.UNAVAILABLE:  # any other refusal shows a working link
                raise
            return 0

    if count := min(count, len(names)):
        policy = FailoverPolicy(STALL_TIMEOUT_S, required_count=count, is_urgent=True)
        operation = FailoverOperation(names, run_attempt, policy, peers.health)
        return await operation.collect_results(f"answers of {count} other storage hosts")
    return []


class ReachabilityMonitor:
    """Detects that workers cannot reach the node before a deadline.

    Behind NAT, a node may never reach its own URL, so that probe starts with the first HTTP
    response. A file records the URL for later starts.
    """

    def __init__(self, context: NodeContext, heartbeats: HeartbeatLogger) -> None:
        self._context = context
        self._heartbeats = heartbeats

    async def probe_own_url(self) -> None:
        """Run until cancelled."""
        context = self._context
        path, url = (
            context.store.directory / "reachable-url",
            context.peers.urls.get(context.name, ""),
        )
        if not (url and await asyncio.to_thread(_read_url, path) == url.encode()):
            await self._wait_for_response(accepts_refusal=True)
            with contextlib.suppress(OSError):  # the store reports a failed disk
                await asyncio.to_thread(path.write_text, context.peers.urls.get(context.name, ""))
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            timeout_ms = context.parameters.failover_ms + context.parameters.storage_timeout_ms
            remaining_ms = self._heartbeats.deadline_ms - context.coordinator.get_pool_time_ms()
            is_open = context.is_member and context.status.phase in (Phase.COMMIT, Phase.REVEAL)
            if not is_open or remaining_ms > timeout_ms:
                continue
            with self._heartbeats.track_operation():
                while context.is_member and not await self._is_reachable(timeout_ms):
                    _logger.warning(
                        "this node's URL did not answer for %d ms; if only other machines can "
                        "reach it, delete %s and restart",
                        timeout_ms,
                        path,
                    )

    async def probe_network(self) -> None:
        """While the log is silent, find out whether the network is too, until cancelled."""
        planner = self._heartbeats.planner
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if planner.needs_peer_answer and self._context.is_member:
                with contextlib.suppress(RefusedError, TimeoutError):
                    probe = probe_remote_peer(self._context)
                    planner.record_peer_answer(await run_with_timeout(probe, RESEND_TIMEOUT_S))

    async def _is_reachable(self, timeout_ms: int) -> bool:
        with contextlib.suppress(TimeoutError):
            await run_with_timeout(self._wait_for_response(), timeout_ms / 1000)
            return True
        return False

    async def _wait_for_response(self, accepts_refusal: bool = False) -> None:
        context = self._context
        while True:
            try:
                await context.peers.send_request(context.name, "GET", NODE_STATE_PATH, UploadState)
                return
            except REQUEST_ERRORS as error:
                if accepts_refusal and context.is_member and isinstance(error, RefusedError):
                    return
            await asyncio.sleep(CHECK_INTERVAL_S)
