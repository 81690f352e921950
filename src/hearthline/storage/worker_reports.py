"""Counts the workers that left a peer for this node, because that peer's responses lagged.

Probes between nodes miss a route that is slow only towards workers. Reports are anonymous, so they
only raise an alert. See journal/slow-transfers.md.
"""

import time
from collections import Counter, deque

from aiohttp import web

from hearthline import service
from hearthline.client.wire import Accepted, SlowNodeReport
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.rounds.slow_links import WORKER_REPORT_LIFETIME_S
from hearthline.storage.context import NodeContext

_INTERVAL_S = 2  # counts change once per interval, so a flood of reports adds few log entries


class WorkerReports:
    """The reports of the last `WORKER_REPORT_LIFETIME_S`, by interval and reported node."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._intervals = deque[tuple[float, Counter[str]]]()  # with their ends, oldest first

    async def receive_report(self, request: web.Request) -> web.Response:
        """Count a `SlowNodeReport`."""
        name, now_s = (await service.read_message(request, SlowNodeReport)).node, time.monotonic()
        if name not in self._context.peers.placement.hosts:
            raise RefusedError(ErrorCode.NOT_FOUND, "node is no storage node of this pool")
        if not self._intervals or self._intervals[-1][0] <= now_s:
            self._intervals.append((now_s + _INTERVAL_S, Counter()))
        self._intervals[-1][1][name] += 1
        return service.encode_response(Accepted())

    def count_reports(self) -> dict[str, int]:
        """Return the counts by node. Drop those of a node whose failure the log already has."""
        health, now_s = self._context.peers.health, time.monotonic()
        while self._intervals and self._intervals[0][0] + WORKER_REPORT_LIFETIME_S <= now_s:
            self._intervals.popleft()
        totals = Counter[str]()
        for end_s, counts in self._intervals:
            for name in counts.keys() & (health.down_names | health.slow_names):
                del counts[name]
            if end_s <= now_s:
                totals.update(counts)
        return dict(sorted(totals.items()))
