"""Sends a validator's reports in few requests."""

import asyncio
import logging

from hearthline.client.coordinator import MAX_REPORTS_PER_REQUEST, CoordinatorClient
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Report

MAX_CONCURRENT_REQUESTS = 2
MAX_ROWS_PER_REQUEST = 2048  # a request ends with the report that reaches this count

_logger = logging.getLogger(__name__)


class ReportSender:
    """Combines the reports that are ready together, or while earlier requests are in flight."""

    def __init__(self, coordinator: CoordinatorClient) -> None:
        self._coordinator = coordinator
        self._queue: list[Signed[Report]] = []
        self._senders: set[asyncio.Task[None]] = set()

    def send_report(self, message: Signed[Report]) -> None:
        """Send `message` in the background. A refusal is logged."""
        self._queue.append(message)
        if len(self._senders) < MAX_CONCURRENT_REQUESTS:
            self._senders.add(asyncio.create_task(self._send_batches()))

    async def _send_batches(self) -> None:
        try:
            while batch := self._pop_batch():
                try:
                    await self._coordinator.submit_reports(batch)
                except RefusedError as error:
                    task_ids = [message.body.task_id for message in batch]
                    _logger.warning("a report for tasks %s was refused: %s", task_ids, error)
        finally:
            self._senders -= {asyncio.current_task()}

    def _pop_batch(self) -> list[Signed[Report]]:
        batch: list[Signed[Report]] = []
        row_count = 0
        while self._queue and len(batch) < MAX_REPORTS_PER_REQUEST:
            batch.append(self._queue.pop(0))
            if (row_count := row_count + len(batch[-1].body.rows)) >= MAX_ROWS_PER_REQUEST:
                break
        return batch
