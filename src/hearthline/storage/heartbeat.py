"""Heartbeats, which tell the log that a node is up and which of its reveals are drained."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque

from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.records import Phase
from hearthline.storage.arrivals import UnloggedArrivals
from hearthline.storage.context import NodeContext

HEARTBEAT_INTERVAL_S = 0.5

_HEARTBEAT_TIMEOUT_S = 3.0
_TICK_S = 0.1
_DRAIN_POLL_S = 0.002
_MIN_STALL_S = 0.5
_MAX_STALL_COUNT = 8  # per heartbeat

_logger = logging.getLogger(__name__)


class HeartbeatSender:
    """Logs a heartbeat periodically, and at once when the reveal window has drained."""

    def __init__(self, context: NodeContext, arrivals: UnloggedArrivals) -> None:
        self._context = context
        self._arrivals = arrivals
        self._sent_s = self._logged_s = -math.inf
        self._sent_drained_ms = 0
        self._unlogged_stalls: deque[tuple[int, int]] = deque(maxlen=_MAX_STALL_COUNT)
        self._loss_count, self._logged_loss_count = 1, 0  # a restart loses all uploads
        self._stored_round_number = max(
            item.round_number for item in context.store.list_locations()
        )

    @property
    def is_connected(self) -> bool:
        """False from shortly before the log marks this node as down."""
        silence_ms = 1000 * (time.monotonic() - self._logged_s)
        return silence_ms < 0.8 * self._context.parameters.storage_timeout_ms

    def report_lost_uploads(self) -> None:
        """Tell the log that senders must repeat uploads because of a fault of this node."""
        self._loss_count += 1

    async def send_heartbeats(self) -> None:
        """Run until cancelled."""
        while True:
            start_s = time.monotonic()
            await asyncio.sleep(await self._send_due_heartbeat())
            if (elapsed_s := time.monotonic() - start_s) > _MIN_STALL_S:
                end_ms = self._context.coordinator.get_pool_time_ms()
                self._unlogged_stalls.append((max(0, end_ms - int(1000 * elapsed_s)), end_ms))

    async def _send_due_heartbeat(self) -> float:
        """Start a heartbeat if one is due, and return the seconds until the next check."""
        context, status = self._context, self._context.status
        if context.store.disk.error is not None:
            self.report_lost_uploads()
            return _TICK_S
        now_ms, deadline_ms = context.coordinator.get_pool_time_ms(), status.reveal_deadline_ms
        is_awaited = status.phase is Phase.REVEAL and self._sent_drained_ms <= deadline_ms
        interval_s = min(HEARTBEAT_INTERVAL_S, context.parameters.storage_timeout_ms / 3000)
        is_periodic = time.monotonic() - self._sent_s >= interval_s
        is_closed = is_awaited and now_ms > deadline_ms
        if is_periodic or (is_closed and not self._arrivals.has_timely_reveal(deadline_ms)):
            drained_ms = await self._arrivals.compute_drained_ms(deadline_ms)
            self._sent_s, self._sent_drained_ms = time.monotonic(), drained_ms
            has_lost_uploads = self._loss_count > self._logged_loss_count
            stalls = tuple(self._unlogged_stalls)
            round_number = max(status.round_number, self._stored_round_number)
            entry = HeartbeatEntry(context.name, drained_ms, has_lost_uploads, stalls, round_number)
            context.start_task(self._send_heartbeat(entry, self._loss_count))
        elif is_awaited:
            return min(_TICK_S, max(_DRAIN_POLL_S, (deadline_ms + 1 - now_ms) / 1000))
        return _DRAIN_POLL_S if is_awaited else _TICK_S

    async def _send_heartbeat(self, entry: HeartbeatEntry, loss_count: int) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HEARTBEAT_TIMEOUT_S):
                (outcome,) = await self._context.coordinator.append_entries([entry])
            if outcome.refusal is not None:
                _logger.error("a heartbeat was refused: %s", outcome.refusal.message)
                return
            self._logged_s = time.monotonic()
            self._logged_loss_count = max(self._logged_loss_count, loss_count)
            while self._unlogged_stalls and self._unlogged_stalls[0] in entry.stalls:
                self._unlogged_stalls.popleft()
