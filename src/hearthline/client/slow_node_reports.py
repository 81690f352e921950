"""Tells a storage node that another one's response lagged, so that the operator learns of it."""

import asyncio
import time

import aiohttp
import msgspec

from hearthline.client.failover import cancel_task
from hearthline.client.storage import StorageClient
from hearthline.client.transfer_rates import SLOWDOWN_FACTOR, TLS_RECORD_SIZE
from hearthline.client.wire import SLOW_NODES_PATH, Accepted, SlowNodeReport
from hearthline.protocol.rounds.slow_links import WORKER_REPORT_LIFETIME_S
from hearthline.timing import RESEND_TIMEOUT_S

_MAX_TIMEOUT_COUNT = 8  # of polls that were never answered


class SlowNodeReporter:
    """Reports each node at most once per `WORKER_REPORT_LIFETIME_S`, without a retry."""

    def __init__(self, storage: StorageClient) -> None:
        self._storage = storage
        storage.health.report_slow_node = self.report_node
        self._reports: dict[str, tuple[float, asyncio.Task[Accepted]]] = {}  # with their expiry
        self._timeouts: dict[str, tuple[str, float, float]] = {}  # (node, time, rate) by path

    def record_timeout(self, path: str, name: str, timeout_s: float) -> None:
        """Record that a long poll of `path` got no response from the node `name`."""
        if len(self._timeouts) >= _MAX_TIMEOUT_COUNT:
            self._timeouts.clear()
        self._timeouts.setdefault(path, (name, time.monotonic(), TLS_RECORD_SIZE / timeout_s))

    def record_response(self, path: str, name: str, size: int) -> None:
        """Report the node at which `path` timed out, if the node `name` was far faster."""
        if size and (timeout := self._timeouts.pop(path, None)):
            slow_name, time_s, bytes_per_s = timeout
            slow_size = max(TLS_RECORD_SIZE, bytes_per_s * (time.monotonic() - time_s))
            if name != slow_name and size > SLOWDOWN_FACTOR * slow_size:
                self.report_node(slow_name, name)

    def report_node(self, name: str, receiver_name: str) -> None:
        """Report the node `name` to the node `receiver_name` in the background."""
        if name in self._reports and time.monotonic() < self._reports[name][0]:
            return
        request = self._storage.send_request(
            receiver_name,
            "POST",
            SLOW_NODES_PATH,
            Accepted,
            data=msgspec.json.encode(SlowNodeReport(name)),
            timeout=aiohttp.ClientTimeout(RESEND_TIMEOUT_S),
        )
        task = asyncio.create_task(request)
        task.add_done_callback(cancel_task)  # which discards a failure
        self._reports[name] = (time.monotonic() + WORKER_REPORT_LIFETIME_S, task)
