"""Sends workers elsewhere if this node needs far longer than its peers to deliver their means.

Only peers can tell a slow node from a busy pool, in which every move would waste a handshake and
the bytes sent so far. See journal/slow-homes.md.
"""

import asyncio
import contextlib
import logging
import math
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec

from hearthline.client.failover import REQUEST_ERRORS, cancel_task
from hearthline.protocol.crypto import Digest
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.link_probes import list_probe_sources
from hearthline.timing import CHECK_INTERVAL_S, NODE_TIMEOUT_S

MEAN_BACKLOG_PATH = "/internal/v1/mean-backlogs/{digest}"
MIN_KEPT_COUNT = 8  # of started responses; fewer may all be limited by their workers' own links

_MAX_PROGRESS = 0.5  # of a response that is given up
_PEER_BACKLOG_FACTOR = 1.25  # allows for the error of both estimates

_logger = logging.getLogger(__name__)


class BacklogReport(msgspec.Struct, frozen=True):
    """A node's answer at `MEAN_BACKLOG_PATH`."""

    backlog_s: float | None  # None while it lacks the mean, or has not measured its rate


@dataclass(eq=False)
class Delivery:
    """One worker's response, from its request until the worker has acknowledged all its bytes."""

    count_unacknowledged_bytes: Callable[[], int | None]  # None once the connection is closed
    reject_worker: Callable[[], None]
    size: int = 0
    written_size: int = 0
    progress: float = 0.0  # the acknowledged share of `size`


class MeanBacklog:
    """The unfinished deliveries of one mean. It has no I/O, and every time is an argument."""

    def __init__(self) -> None:
        self.deliveries: list[Delivery] = []  # oldest first
        self._delivered_count = 0.0  # in whole responses
        self._sending_s = 0.0  # for which a started delivery was unfinished
        self._waiting_s = 0.0  # the same for any delivery
        self._sample_s = 0.0

    def add_delivery(self, delivery: Delivery, now_s: float) -> None:
        """Count `delivery` until it is complete, or its connection is closed."""
        if not self.deliveries:
            self._sample_s = now_s
        self.deliveries.append(delivery)

    def measure_backlog_s(self, now_s: float) -> float:
        """Return the time that the deliveries need at the rate so far; inf while that is unknown.

        Unlike the current rate, that one stays high when only slow workers remain.
        """
        elapsed_s, self._sample_s = now_s - self._sample_s, now_s
        self._waiting_s += elapsed_s * bool(self.deliveries)
        self._sending_s += elapsed_s * any(item.written_size for item in self.deliveries)
        remaining = []
        for item in self.deliveries:
            if (unacknowledged_size := item.count_unacknowledged_bytes()) is not None:
                progress = (item.written_size - unacknowledged_size) / max(1, item.size)
                self._delivered_count += max(0.0, progress - item.progress)
                item.progress = max(item.progress, progress)
                remaining += [item] * (item.progress < 1)
        self.deliveries = remaining
        if not remaining:
            return 0.0
        if self._sending_s < timing.MEAN_RATE_SAMPLE_S or not self._delivered_count:
            return math.inf
        remaining_count = sum(1 - item.progress for item in remaining)
        return self._sending_s * remaining_count / self._delivered_count

    def list_excess(self, now_s: float, peer_backlog_s: float) -> list[Delivery]:
        """Return the deliveries that would end sooner after a peer's `peer_backlog_s`.

        They still count until they end, since a response can start just before its refusal.
        """
        backlog_s = self.measure_backlog_s(now_s)
        limit_s = _PEER_BACKLOG_FACTOR * peer_backlog_s + timing.MEAN_MOVE_S
        if math.isinf(backlog_s):  # such as while the relay of the mean stalls
            backlog_s = self._waiting_s
        if backlog_s <= limit_s:
            return []
        kept_count = int(len(self.deliveries) * limit_s / backlog_s)
        ranking = sorted(self.deliveries, key=lambda item: (-item.progress, -item.written_size))
        return [
            item
            for index, item in enumerate(ranking)
            if index >= max(kept_count, MIN_KEPT_COUNT * bool(item.written_size))
            and item.progress < _MAX_PROGRESS
        ]


class BacklogMonitor:
    """Compares the backlog of the latest mean with those of a few peers, while it is long."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._backlogs: dict[Digest, MeanBacklog] = {}
        self._monitors: dict[MeanBacklog, asyncio.Task[None]] = {}

    @contextlib.contextmanager
    def track_delivery(self, digest: Digest, delivery: Delivery) -> Iterator[None]:
        """Count `delivery` of the mean `digest`; also after the block, if that wrote all of it."""
        if digest not in self._backlogs:
            self._backlogs = {digest: MeanBacklog()}
        (backlog := self._backlogs[digest]).add_delivery(delivery, time.monotonic())
        if backlog not in self._monitors:
            self._monitors[backlog] = self._context.start_task(self._run_monitor(digest, backlog))
        try:
            yield
        finally:
            if not 0 < delivery.size == delivery.written_size and delivery in backlog.deliveries:
                backlog.deliveries.remove(delivery)

    def build_report(self, digest: Digest) -> BacklogReport:
        """Return the backlog of the mean `digest` for a peer."""
        status = self._context.status
        is_named = any(blob and blob.digest == digest for blob in (status.mean, status.final_mean))
        if not (is_named and self._context.store.get_path(digest)):
            return BacklogReport(None)
        backlog_s = self._backlogs.get(digest, MeanBacklog()).measure_backlog_s(time.monotonic())
        return BacklogReport(None if math.isinf(backlog_s) else backlog_s)

    async def _run_monitor(self, digest: Digest, backlog: MeanBacklog) -> None:
        peer_backlogs_s: dict[str, float] = {}
        polls: dict[str, tuple[float, asyncio.Task[None]]] = {}  # with the time of the next one

        async def poll_peer(name: str) -> None:
            path, backlog_s = MEAN_BACKLOG_PATH.format(digest=digest), None
            with contextlib.suppress(*REQUEST_ERRORS):
                async with asyncio.timeout(NODE_TIMEOUT_S):
                    report = await self._context.peers.send_request(
                        name, "GET", path, BacklogReport
                    )
                backlog_s = report.backlog_s
            peer_backlogs_s[name] = math.inf if backlog_s is None else backlog_s

        try:
            while backlog.deliveries:
                await asyncio.sleep(timing.MEAN_BACKLOG_INTERVAL_S)
                now_s = time.monotonic()
                if backlog.measure_backlog_s(now_s) <= timing.MEAN_MOVE_S:
                    continue
                for name in (names := self._list_peers()):
                    if name not in polls or (polls[name][0] <= now_s and polls[name][1].done()):
                        polls[name] = now_s + CHECK_INTERVAL_S, asyncio.create_task(poll_peer(name))
                backlogs_s = [peer_backlogs_s.get(name, math.inf) for name in names]
                peer_backlog_s = statistics.median_low(backlogs_s or [math.inf])
                if excess := backlog.list_excess(now_s, peer_backlog_s):
                    _logger.info(
                        "sending %d workers elsewhere for the mean, which peers deliver in %.1f s",
                        *(len(excess), peer_backlog_s),
                    )
                for delivery in excess:
                    delivery.reject_worker()
        finally:
            del self._monitors[backlog]
            for _, task in polls.values():
                cancel_task(task)

    def _list_peers(self) -> set[str]:
        """Return the nodes of other hosts to which link probes and copies keep connections."""
        name, peers = self._context.name, self._context.peers
        placement, down_names = peers.placement, peers.health.down_names
        if not self._context.is_member:
            return set()
        names = {*list_probe_sources(placement, name, down_names), *placement.copysets[name]}
        return {
            item for item in names - down_names if placement.hosts[item] != placement.hosts[name]
        }
