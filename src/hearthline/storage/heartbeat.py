"""Heartbeats, which tell the log that a node is up and which of its reveals are logged."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Hashable, Iterator

from hearthline.protocol.entries import HeartbeatEntry, RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase
from hearthline.storage.context import NodeContext
from hearthline.storage.timing import TRANSFER_POLL_S
from hearthline.timing import CHECK_INTERVAL_S, NEAR_LATENCY_MS, POLL_INTERVAL_S

_MAX_REPEATED_REVEALS = 2  # more are unlogged only if the log is slow, which repeats would worsen
_MIN_BUSY_CPU_SHARE = 0.1  # a stalled process that used less of one core was paused or starved

_logger = logging.getLogger(__name__)


class _FaultClock:
    """Monotonic time without the stalls that the process's own work causes.

    Any client can make a node busy, so such a stall must not count as a fault and move a deadline.
    """

    def __init__(self) -> None:
        self._time_s = 0.0
        self._read_s, self._cpu_s = time.monotonic(), time.process_time()

    def read_time_ms(self) -> float:
        """Return the time. Call this at least every `POLL_INTERVAL_S`."""
        previous_s, previous_cpu_s = self._read_s, self._cpu_s
        self._read_s, self._cpu_s = time.monotonic(), time.process_time()
        elapsed_s = self._read_s - previous_s
        is_busy = self._cpu_s - previous_cpu_s > _MIN_BUSY_CPU_SHARE * elapsed_s
        self._time_s += min(elapsed_s, 2 * POLL_INTERVAL_S) if is_busy else elapsed_s
        return 1000 * self._time_s


class HeartbeatLogger:
    """Logs a heartbeat periodically, at a deadline, and once the last timely reveal is sent."""

    def __init__(self, context: NodeContext, seen_round_number: int = 0) -> None:
        self.unlogged_arrivals_ms: dict[Hashable, int] = {}  # by reveal or tracked operation
        self.read_until_ms = math.inf  # bytes that arrived later may still wait in a socket
        self._context = context
        self._sent_s = self._logged_s = -math.inf
        self._fault_clock = _FaultClock()
        self._previous_check_ms = (0.0, 0)  # by `_fault_clock`, and in pool time
        self._drained_ms = 0  # what the log knows, or will when the latest heartbeat arrives
        self._sent_ms = 0  # likewise
        self._loss_count, self._logged_loss_count = 1, 0  # a restart may lose uploads
        self._last_fault_number = 1  # `_loss_count` after the latest loss that was no pause
        self._stored_round_number = max(
            seen_round_number, *(item.round_number for item in context.store.list_locations())
        )

    @property
    def is_connected(self) -> bool:
        """False from well before the log marks this node as down."""
        heartbeat_age_ms = 1000 * (time.monotonic() - self._logged_s)
        return heartbeat_age_ms < 2 / 3 * self._context.parameters.storage_timeout_ms

    @property
    def deadline_ms(self) -> int:
        """The deadline that the next heartbeats are to confirm."""
        status = self._context.status
        is_commit = status.phase is Phase.COMMIT
        return status.commit_deadline_ms if is_commit else status.reveal_deadline_ms

    @contextlib.contextmanager
    def track_operation(self) -> Iterator[None]:
        """Confirm no deadline during a block that workers depend on.

        If it began by the deadline, and is refused or outlasts `storage_timeout_ms`, the next
        heartbeat reports lost uploads.
        """
        context, key, start_ms = self._context, object(), self._fault_clock.read_time_ms()
        self.unlogged_arrivals_ms[key] = context.coordinator.get_pool_time_ms()
        has_failed = False
        try:
            yield
        except RefusedError:
            has_failed = True
            raise
        finally:
            duration_ms = self._fault_clock.read_time_ms() - start_ms
            has_failed |= duration_ms > context.parameters.storage_timeout_ms
            if self.unlogged_arrivals_ms.pop(key) <= self.deadline_ms and has_failed:
                self._record_fault()

    def check_connection(self) -> None:
        """Refuse if no heartbeat has been logged for longer than a failover takes."""
        parameters = self._context.parameters
        timeout_ms = parameters.storage_timeout_ms + parameters.failover_ms
        if 1000 * (time.monotonic() - self._logged_s) > timeout_ms:
            message = f"the coordinators have logged no heartbeat of this node for {timeout_ms} ms"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)

    def read_clock_ms(self) -> int:
        """Return an upper bound of the pool time, which logged heartbeats establish."""
        time_ms = self._context.coordinator.get_max_pool_time_ms()
        if time_ms is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the node has not logged a heartbeat yet")
        return time_ms

    async def send_heartbeats(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(self._send_due_heartbeat())

    def _send_due_heartbeat(self) -> float:
        """Start a heartbeat if one is due, and return the seconds until the next check."""
        context, status = self._context, self._context.status
        if context.store.disk.error is not None or not context.is_member:
            self._record_fault()
            return POLL_INTERVAL_S
        now_ms = (context.coordinator.get_max_pool_time_ms() or 0) - NEAR_LATENCY_MS
        self._loss_count += self._detect_pause(now_ms)
        deadline_ms, arrivals_ms = self.deadline_ms, self.unlogged_arrivals_ms
        read_ms = max(0, int(min(now_ms, self.read_until_ms)))
        is_awaited = (
            status.phase in (Phase.COMMIT, Phase.REVEAL) and self._drained_ms <= deadline_ms
        )
        unsent_keys = arrivals_ms.keys() - context.sent_reveals.keys()
        drained_ms = min([read_ms, *(arrivals_ms[key] for key in unsent_keys)])
        # A sent reveal may be lost in a failover, so a heartbeat covers it only by repeating it.
        can_repeat = len(context.sent_reveals) <= _MAX_REPEATED_REVEALS
        if is_drained := is_awaited and can_repeat and drained_ms > deadline_ms:
            reveals = list(context.sent_reveals.values())
        else:
            reveals, drained_ms = [], min([drained_ms, *arrivals_ms.values()])
        interval_s = min(CHECK_INTERVAL_S, context.parameters.storage_timeout_ms / 4000)
        is_at_deadline = is_awaited and self._sent_ms <= deadline_ms < read_ms
        if is_drained or is_at_deadline or time.monotonic() - self._sent_s >= interval_s:
            self._sent_s, self._drained_ms = time.monotonic(), drained_ms
            # Unread bytes have no stamp yet, and lose their arrival time if the sender disconnects.
            self._sent_ms = max(0, now_ms if read_ms > deadline_ms else min(now_ms, deadline_ms))
            has_lost_uploads = self._loss_count > self._logged_loss_count
            has_fault = self._last_fault_number > self._logged_loss_count
            round_number = max(status.round_number, self._stored_round_number)
            entry = HeartbeatEntry(
                context.name,
                drained_ms,
                has_lost_uploads,
                round_number,
                self._sent_ms,
                was_only_paused=has_lost_uploads and not has_fault,
            )
            context.start_task(self._send_heartbeat(reveals, entry, self._loss_count))
        if is_awaited:
            return min(POLL_INTERVAL_S, max(TRANSFER_POLL_S, (deadline_ms + 1 - now_ms) / 1000))
        return POLL_INTERVAL_S

    def _record_fault(self) -> None:
        self._loss_count = self._last_fault_number = self._loss_count + 1

    def _detect_pause(self, now_ms: int) -> bool:
        """Return whether a pause that began by the deadline has just ended.

        The log cannot see one that began after the last heartbeat, or while the log was down.
        """
        previous_ms, start_ms = self._previous_check_ms
        self._previous_check_ms = (clock_ms := self._fault_clock.read_time_ms(), now_ms)
        timeout_ms = self._context.parameters.storage_timeout_ms
        if now_ms > self.deadline_ms:  # no time is left to make up for it
            timeout_ms //= 2
        return start_ms <= self.deadline_ms and clock_ms - previous_ms > timeout_ms

    async def _send_heartbeat(
        self, reveals: list[RevealEntry], entry: HeartbeatEntry, loss_count: int
    ) -> None:
        try:
            async with asyncio.timeout(self._context.parameters.storage_timeout_ms / 1000):
                *_, outcome = await self._context.coordinator.append_entries([*reveals, entry])
            outcome.raise_refusal()
        except TimeoutError:
            return
        except RefusedError as error:
            _logger.error("a heartbeat was refused: %s", error.refusal.message)
            return
        if outcome.time_ms is not None and outcome.time_ms < entry.drained_ms:
            self._drained_ms = outcome.time_ms
        if outcome.time_ms is not None and outcome.time_ms < entry.sent_ms:
            self._sent_ms = outcome.time_ms
        self._logged_s = time.monotonic()
        self._logged_loss_count = max(self._logged_loss_count, loss_count)
