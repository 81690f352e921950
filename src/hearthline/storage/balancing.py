"""Sends new reveals and copies away from a node that is further behind than its neighbors.

Work moves only before its first byte, and only to a node whose backlog is much shorter, so a
general overload adds no traffic. See journal/load-balancing.md.
"""

import math
import statistics
import time
from collections.abc import Callable, Sequence

from aiohttp import web

from hearthline.client.retries import SYSTEM_RANDOM
from hearthline.client.storage_transport import LAGGING_HEADER, OVERLOAD_HEADER
from hearthline.protocol.placement import SUBSTITUTE_COUNT
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.storage_health import StorageLags
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.timing import RESEND_TIMEOUT_S, STALL_TIMEOUT_S

_NORMAL_BACKLOG_COUNT = 10  # transfers of an update
_MARGINS_UNTIL_DEADLINE = 8  # a move has a cost, and an early backlog may still drain
_BACKLOG_RATIO = 1.5  # to the backlog of the other node, above which work begins to move
_MAX_ACCEPT_S = 4.0
_MAX_LAGGING_COUNT = 16  # in a header
_MOVE_ROUND_TRIPS = 3  # the referral, a handshake, and the next request


class LoadBalancer:
    """Knows the recent peak of each node's backlog, from the answers to heartbeats and copies."""

    def __init__(
        self,
        context: NodeContext,
        get_backlog_s: Callable[[], float],
        get_remaining_s: Callable[[], float],
    ) -> None:
        self.lagging_names: list[str] = []  # far behind the median node; readers avoid them
        self._overload_ms = 0
        self._context = context
        self._get_backlog_s = get_backlog_s  # of this node
        self._get_remaining_s = get_remaining_s  # until the reveal deadline
        self._peaks: dict[str, tuple[float, float]] = {}  # each with its time

    @property
    def normal_backlog_s(self) -> float:
        """The age that a backlog reaches without overload: copies share the link, and pause."""
        return _NORMAL_BACKLOG_COUNT * self._context.compute_transfer_s(self._context.update_size)

    def measure_backlog_s(self) -> float:
        """Sample the backlog of this node, and return its recent peak."""
        self.record_backlog(self._context.name, self._get_backlog_s())
        return self._get_peak_s(self._context.name)

    def record_backlog(self, name: str, backlog_s: float) -> None:
        """Note that the oldest reveal at the node `name` has waited for `backlog_s`."""
        self._peaks[name] = (max(backlog_s, self._get_peak_s(name)), time.monotonic())

    def record_lags(self, lags: StorageLags) -> None:
        """Adopt the log's view. A silent node gets no copy long before it counts as down."""
        for name, backlog_ms in lags.backlogs_ms.items():
            self.record_backlog(name, backlog_ms / 1000)
        peaks_s = {name: self._get_peak_s(name) for name in lags.backlogs_ms}
        limit_s = self._compute_limit_s(median_s := statistics.median_low(peaks_s.values() or [0]))
        overload_s = max(0.0, median_s - self.normal_backlog_s - STALL_TIMEOUT_S)
        self._overload_ms = int(1000 * overload_s) * (self._context.status.phase is Phase.REVEAL)
        if self._overload_ms:
            self._context.peers.health.record_overload(self._overload_ms / 1000)
        names = [name for name, peak_s in peaks_s.items() if peak_s > limit_s]
        names.sort(key=peaks_s.__getitem__)
        for name, silence_ms in lags.silences_ms.items():
            if name != self._context.name and silence_ms > 1000 * self._compute_margin_s():
                self._context.peers.health.suspect_node(name)
                names.append(name)
        self.lagging_names = names[-_MAX_LAGGING_COUNT:]

    async def add_header(self, request: web.Request, response: web.StreamResponse) -> None:
        """Describe the lags in `response`, since only storage nodes send heartbeats."""
        if self.lagging_names:
            response.headers[LAGGING_HEADER] = ",".join(self.lagging_names)
        if self._overload_ms:
            response.headers[OVERLOAD_HEADER] = str(self._overload_ms)

    def choose_next_home(self, round_trip_s: float) -> str | None:
        """Return the node of this site to which a worker at `round_trip_s` should send instead."""
        context, sites = self._context, self._context.peers.placement.sites
        move_s = _MOVE_ROUND_TRIPS * round_trip_s
        spare_s = self._get_remaining_s() - move_s - timing.MOVE_MARGIN_S
        if move_s > STALL_TIMEOUT_S or spare_s <= 0:
            return None
        if self.measure_backlog_s() < self._compute_margin_s():
            return None
        names = self._list_neighbors(context.name, list(sites))
        # The better of two random nodes: all workers would otherwise rush to the same one.
        names = SYSTEM_RANDOM.sample(names, min(2, len(names)))
        name = self._choose_other_node(context.name, names)
        # A node with a long backlog is also slow to accept a connection.
        accept_s = min(self._get_peak_s(name or "") - STALL_TIMEOUT_S, _MAX_ACCEPT_S)
        return name if spare_s > accept_s else None

    def replace_peers(self, names: list[str], fixed_names: Sequence[str]) -> list[str]:
        """Swap each lagging one of the first `replica_count` `names` with a substitute."""
        names, count = list(names), self._context.parameters.replica_count
        for index, name in enumerate(names[:count]):
            if name not in fixed_names and self._get_peak_s(name) >= self._compute_margin_s():
                others = self._list_neighbors(name, names[count:])
                warm_names = SYSTEM_RANDOM.sample(
                    others[:SUBSTITUTE_COUNT], min(SUBSTITUTE_COUNT, len(others))
                )
                for candidate in (*warm_names, *others[SUBSTITUTE_COUNT:][:SUBSTITUTE_COUNT]):
                    if self._choose_other_node(name, [candidate]):
                        names[names.index(candidate)], names[index] = name, candidate
                        break
        return names

    def _list_neighbors(self, name: str, names: list[str]) -> list[str]:
        """Return the other healthy nodes of `names` in the site of `name`."""
        sites, health = self._context.peers.placement.sites, self._context.peers.health
        return [
            other
            for other in names
            if other != name and sites[other] == sites.get(name) and not any(health.get_rank(other))
        ]

    def _choose_other_node(self, name: str, other_names: list[str]) -> str | None:
        """The share of the work that moves grows with the backlog, which damps oscillation."""
        if not other_names:
            return None
        other = min(other_names, key=self._get_peak_s)
        limit_s = self._compute_limit_s(self._get_peak_s(other))
        limit_s += SYSTEM_RANDOM.uniform(0, timing.BACKLOG_RAMP_S)
        return other if self._get_peak_s(name) > limit_s else None

    def _compute_limit_s(self, other_backlog_s: float) -> float:
        return self._compute_margin_s() + _BACKLOG_RATIO * other_backlog_s

    def _compute_margin_s(self) -> float:
        margin_s = min(self._get_remaining_s() / _MARGINS_UNTIL_DEADLINE, RESEND_TIMEOUT_S)
        return max(margin_s, timing.MIN_BACKLOG_MARGIN_S) + self.normal_backlog_s

    def _get_peak_s(self, name: str) -> float:
        peak_s, time_s = self._peaks.get(name, (0.0, -math.inf))
        return peak_s * math.exp((time_s - time.monotonic()) / timing.BACKLOG_DECAY_S)
