"""Link probes, by which the log learns of a node whose heartbeats pass but whose link is slow.

A sum has a single copy, so no reader can continue it from another node. The pool must instead
avoid such a node. See journal/slow-transfers.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from typing import NamedTuple

import aiohttp
import psutil
from aiohttp import web

from hearthline.client.concurrency import Notifier
from hearthline.client.failover import REQUEST_ERRORS, cancel_task
from hearthline.client.transfer_rates import SLOWDOWN_FACTOR, TLS_RECORD_SIZE, TransferProgress
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import SlowLinksEntry
from hearthline.protocol.placement import Placement, interleave_groups
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.slow_links import REPORT_LIFETIME_MS, SOURCE_COUNT
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.disk_probes import DiskMonitor
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.link_load import FULL_LINK_SHARE
from hearthline.storage.worker_reports import WorkerReports
from hearthline.timing import CHECK_INTERVAL_S, RESEND_TIMEOUT_S

LINK_PROBE_PATH = "/internal/v1/link-probe"

_MIN_PROBE_SIZE = 2**17  # exceeds the usual burst of a traffic shaper
_MAX_PROBE_SIZE = 2**21
_SLOW_START_ROUND_TRIPS = 8  # for a probe on an idle connection
_REPORT_INTERVAL_S = REPORT_LIFETIME_MS / 3000


def list_probe_sources(placement: Placement, name: str, down_names: frozenset[str]) -> list[str]:
    """Return the successors of `name` in a ring whose neighbors share a site but not a host."""
    live_names = [item for item in placement.hosts if item == name or item not in down_names]
    live_names.sort(key=placement.hosts.__getitem__)
    ring = interleave_groups(live_names, placement.hosts.__getitem__)
    ring.sort(key=placement.sites.__getitem__)
    index = ring.index(name)
    return (ring[index + 1 :] + ring[:index])[:SOURCE_COUNT]


def choose_witness(
    placement: Placement, name: str, sources: list[str], down_names: frozenset[str]
) -> str | None:
    """Return a live peer of `name` in another site, if all `sources` are in one."""
    sites = {placement.sites[source] for source in sources}
    names = (
        peer
        for peer in placement.rank_nodes(compute_digest(name.encode()))
        if peer not in down_names
        and placement.sites[peer] not in sites
        and placement.hosts[peer] != placement.hosts[name]
    )
    return next(names, None) if len(sites) == 1 else None


class _Lag(NamedTuple):
    """A probe from `source` that lagged."""

    source: str
    bytes_per_s: float
    is_link_idle: bool  # otherwise other traffic, which may be a flood, has delayed it


class _InterfaceRate:
    """The rate of the host's busiest network interface in one direction, for all its programs."""

    def __init__(self, counter_name: str) -> None:
        self._counter_name = counter_name
        self._sizes: dict[str, int] = {}
        self._sample_s, self._bytes_per_s = -math.inf, 0.0

    def measure_rate(self) -> float:
        """Return the bytes per second since the last sample, unless that one is recent."""
        if (elapsed_s := time.monotonic() - self._sample_s) >= timing.LINK_PROBE_LAG_S / 2:
            counters = psutil.net_io_counters(pernic=True).items()
            sizes = {name: getattr(item, self._counter_name) for name, item in counters}
            names = (sizes.keys() & self._sizes.keys()) - {"lo", "lo0"}
            size = max((sizes[name] - self._sizes[name] for name in names), default=0)
            self._sizes, self._sample_s = sizes, time.monotonic()
            self._bytes_per_s = size / elapsed_s
        return self._bytes_per_s


class LinkMonitor:
    """Downloads probes from two peers, and logs those that lag although neither link is busy.

    The same report has the node's slow disk, the peers from which it is cut off, and whether its
    downlink is *congested*: all probes lag, although `get_body_rate` shows little useful traffic.
    """

    def __init__(
        self, context: NodeContext, heartbeats: HeartbeatLogger, get_body_rate: Callable[[], float]
    ) -> None:
        self._context = context
        self._heartbeats = heartbeats
        self._get_body_rate = get_body_rate
        self._lags: list[_Lag | None] = [None] * SOURCE_COUNT
        self._witness_bytes_per_s = math.inf  # of a lagging probe from a further site
        self._sources_changed = Notifier()
        self.disk_monitor = DiskMonitor(context, self._list_sources)
        self.worker_reports = WorkerReports(context)
        self._latencies_s: dict[str, float] = {}  # the least of each source
        self._sent = _InterfaceRate("bytes_sent")
        self._received = _InterfaceRate("bytes_recv")

    @property
    def _min_bytes_per_s(self) -> float:
        return self._context.parameters.storage_bytes_per_s / SLOWDOWN_FACTOR

    def choose_probe_size(self, is_required: bool = False) -> int:
        """Return 0 if the link is busy, which shows that it is not slow, unless `is_required`."""
        size = round(timing.LINK_PROBE_S * self._context.parameters.storage_bytes_per_s)
        size = min(max(size, _MIN_PROBE_SIZE), _MAX_PROBE_SIZE)
        return size if self._sent.measure_rate() < self._min_bytes_per_s or is_required else 0

    async def send_probe(self, request: web.Request) -> web.StreamResponse:
        """Send the headers in their own packet, since a full queue drops mostly large packets."""
        body = bytes(self.choose_probe_size("is_required" in request.query))
        response = web.StreamResponse()
        response.content_length = len(body)
        with contextlib.suppress(ConnectionError):  # the observer closes a probe that lags
            await response.prepare(request)
            await response.write_eof(body)
        return response

    async def monitor_links(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for index in range(SOURCE_COUNT):
                tasks.create_task(self._monitor_source(index))
            tasks.create_task(self.disk_monitor.monitor_disk(self._sources_changed.notify_all))
            await self._log_reports()

    def _list_sources(self) -> list[str]:
        context, peers = self._context, self._context.peers
        if not context.is_member:
            return []
        return list_probe_sources(peers.placement, context.name, peers.health.down_names)

    def _build_report(self) -> SlowLinksEntry:
        context = self._context
        return SlowLinksEntry(
            context.name,
            tuple(sorted({lag.source for lag in self._lags if lag and lag.is_link_idle})),
            context.store.disk.is_slow,
            tuple(sorted(context.peers.health.cut_names)),
            self._heartbeats.is_congested,
            self.worker_reports.count_reports(),
        )

    def _record_link_state(self) -> None:
        """Tell the heartbeats whether all probes lag, and whether valid bytes are the cause."""
        lags = self._lags[: len(self._list_sources())]
        rate = max((lag.bytes_per_s if lag else math.inf for lag in lags), default=math.inf)
        # After the seal, validators on this host may fill its link.
        is_needed = self._context.status.phase is Phase.REVEAL or all(
            lag and lag.is_link_idle for lag in lags
        )
        rate = max(rate, self._witness_bytes_per_s) if is_needed else math.inf
        self._heartbeats.link_bytes_per_s = rate
        self._heartbeats.is_congested = rate < math.inf and not self._is_loaded()

    def _is_loaded(self) -> bool:
        return self._get_body_rate() >= self._min_bytes_per_s

    async def _probe_witness(self) -> None:
        """If both sources lag and share a site, confirm with another that the fault is here."""
        names, peers = self._list_sources(), self._context.peers
        if not all(self._lags[: len(names)]):
            self._witness_bytes_per_s = math.inf
        elif name := choose_witness(
            peers.placement, self._context.name, names, peers.health.down_names
        ):
            lag = await self._run_probe(name, self._lags[0])
            self._witness_bytes_per_s = lag.bytes_per_s if lag else math.inf
        else:
            self._witness_bytes_per_s = 0.0

    async def _log_reports(self) -> None:
        logged, logged_s = SlowLinksEntry(self._context.name, ()), 0.0

        def is_due() -> bool:
            is_expiring = not logged.is_empty and time.monotonic() > logged_s + _REPORT_INTERVAL_S
            return is_expiring or self._build_report() != logged

        while True:
            if await self._sources_changed.wait_until(is_due, CHECK_INTERVAL_S):
                logged, logged_s = self._build_report(), time.monotonic()
                with contextlib.suppress(*REQUEST_ERRORS):  # a report expires, and is repeated
                    await self._context.append_entry(logged)

    async def _monitor_source(self, index: int) -> None:
        probe_s = -math.inf
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if time.monotonic() - probe_s < self._choose_interval_s(index):
                continue
            probe_s = time.monotonic()
            await self._probe_source(index)

    async def _probe_source(self, index: int) -> None:
        names = self._list_sources()
        self._lags[index] = await self._find_lag(names[index]) if index < len(names) else None
        self._sources_changed.notify_all()
        await self._probe_witness()
        self._record_link_state()
        self._sources_changed.notify_all()

    def _choose_interval_s(self, index: int) -> float:
        """Probe often only while a round ends, and spare a link that is known to be slow."""
        context, status = self._context, self._context.status
        if ((lag := self._lags[index]) and lag.is_link_idle) or status.phase is Phase.COMMIT:
            return timing.LINK_PROBE_INTERVAL_S
        if status.phase is Phase.FINAL:
            return math.inf
        if self._get_body_rate() >= FULL_LINK_SHARE * context.parameters.storage_bytes_per_s:
            return timing.LINK_PROBE_INTERVAL_S
        if context.coordinator.get_pool_time_ms() >= status.send_by_ms:
            return 0.0
        is_busy = self._may_be_full() or self._heartbeats.planner.allowances.has_many_uploads
        return timing.LOAD_PROBE_INTERVAL_S if is_busy else timing.LINK_PROBE_INTERVAL_S

    def _may_be_full(self) -> bool:
        """Return whether reveals could fill a link that is slower than `storage_bytes_per_s`."""
        return self._context.status.phase is Phase.REVEAL and self._is_loaded()

    async def _find_lag(self, name: str) -> _Lag | None:
        """A probe without an answer accuses no node, but on a congested link it confirms a lag."""
        known_lag = next((lag for lag in self._lags if lag and lag.source == name), None)
        if not (first_lag := known_lag or await self._run_probe(name, None)):
            return None
        lag = await self._run_probe(name, first_lag)
        if not lag or lag.is_link_idle == first_lag.is_link_idle:
            return lag
        if lag.is_link_idle:  # an accusation takes two probes
            return await self._run_probe(name, lag)
        return lag._replace(is_link_idle=bool(known_lag))  # a busy downlink clears nobody

    async def _run_probe(self, name: str, default: _Lag | None) -> _Lag | None:
        """Return the lag of a probe from `name`, if any, or `default` without a response."""
        start_s, path = time.monotonic(), LINK_PROBE_PATH + "?is_required" * self._may_be_full()
        with contextlib.suppress(*REQUEST_ERRORS):
            async with (
                asyncio.timeout(RESEND_TIMEOUT_S) as scope,  # a full queue delays each round trip
                self._context.peers.open_response(name, "GET", path) as response,
            ):
                scope.reschedule(None)
                latency_s = min(time.monotonic() - start_s, self._latencies_s.get(name, math.inf))
                self._latencies_s[name] = latency_s
                self._received.measure_rate()
                max_lag_s = timing.LINK_PROBE_LAG_S + _SLOW_START_ROUND_TRIPS * latency_s
                if not await self._detect_lag(response, max_lag_s):
                    return None
                size = max(TLS_RECORD_SIZE, response.content.total_bytes)
                is_link_idle = self._received.measure_rate() < self._min_bytes_per_s
                is_link_idle &= not self._is_loaded()
                return _Lag(name, size / (time.monotonic() - start_s), is_link_idle)
        return default

    async def _detect_lag(self, response: aiohttp.ClientResponse, max_lag_s: float) -> bool:
        """Time advances by one step per poll, so a stall of this process is no lag."""
        transfer, time_s = TransferProgress(self._min_bytes_per_s), 0.0
        reading = asyncio.create_task(response.read())
        try:
            while not reading.done():
                transfer.record_bytes(response.content.total_bytes - transfer.size, time_s)
                if transfer.compute_lag_s(time_s) >= max_lag_s:
                    return True
                await asyncio.wait([reading], timeout=(step_s := timing.LINK_PROBE_LAG_S / 5))
                time_s += step_s
            reading.result()
            return False
        finally:
            cancel_task(reading)
