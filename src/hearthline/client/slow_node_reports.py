"""Tells a storage node that another one's response lagged, so that the operator learns of it."""

import asyncio
import time

import aiohttp
import msgspec

from hearthline.client.failover import cancel_task
from hearthline.client.storage import StorageClient
from hearthline.client.wire import SLOW_NODES_PATH, Accepted, SlowNodeReport
from hearthline.protocol.rounds.slow_links import WORKER_REPORT_LIFETIME_S
from hearthline.timing import RESEND_TIMEOUT_S


class SlowNodeReporter:
    """Reports each node at most once per `WORKER_REPORT_LIFETIME_S`, without a retry."""

    def __init__(self, storage: StorageClient) -> None:
        self._storage = storage
        self._reports: dict[str, tuple[float, asyncio.Task[Accepted]]] = {}  # with their expiry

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
