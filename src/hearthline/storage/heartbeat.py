"""Sends the heartbeats that `closing` plans."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Iterator

from msgspec.structs import replace

from hearthline.client.coordinator import is_stale_request
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.storage_health import StorageLags, compute_connection_timeout_ms
from hearthline.storage.allowances import UploadTick
from hearthline.storage.balancing import LoadBalancer
from hearthline.storage.closing import TICK_INTERVAL_MS, Heartbeat, HeartbeatPlanner, Tick
from hearthline.storage.context import NodeContext
from hearthline.storage.timing import TRANSFER_POLL_S
from hearthline.timing import LOG_TIMEOUT_S, NEAR_LATENCY_MS

_logger = logging.getLogger(__name__)


class HeartbeatLogger:
    """Connects a `HeartbeatPlanner` to the node's clocks and to the log."""

    def __init__(self, context: NodeContext, seen_round_number: int = 0) -> None:
        stored_numbers = (item.round_number for item in context.store.list_locations())
        self.planner = HeartbeatPlanner(context.name, max(seen_round_number, *stored_numbers))
        self.read_until_ms = math.inf  # bytes that arrived later may still wait in a socket
        self.link_bytes_per_s = math.inf  # of the faster probe, while those show a full downlink
        self.is_congested = False  # they do so although few valid bytes arrive
        self.balancer: LoadBalancer | None = None  # heartbeats carry the backlogs for it
        self._context = context
        self._logged_s = -math.inf
        self._log_id: int | None = None  # of the log whose times the planner has

    @property
    def is_connected(self) -> bool:
        """False from well before the log marks this node as down."""
        heartbeat_age_ms = 1000 * (time.monotonic() - self._logged_s)
        return heartbeat_age_ms < compute_connection_timeout_ms(self._context.parameters)

    @property
    def deadline_ms(self) -> int:
        """The deadline that the next heartbeats are to close."""
        status = self._context.status
        is_commit = status.phase is Phase.COMMIT
        return status.commit_deadline_ms if is_commit else status.reveal_deadline_ms

    @contextlib.contextmanager
    def track_operation(self) -> Iterator[None]:
        """Count the node as interrupted if the block outlasts `storage_timeout_ms`."""
        self.planner.start_operation(key := object())
        try:
            yield
        finally:
            self.planner.finish_operation(key)

    def record_worker_contact(self, key: PublicKey) -> None:
        """Note a request of the worker `key`. A reference worker may share the node's network."""
        if key in self._context.parameters.reference_workers:
            self.planner.record_contact()
        else:
            self.planner.record_worker_contact()

    def check_connection(self) -> None:
        """Refuse if no heartbeat has been logged for longer than a failover takes."""
        if 1000 * (time.monotonic() - self._logged_s) > (timeout_ms := self._log_timeout_ms):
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
            tick = self._read_tick()
            backlog_ms = 0
            if self.balancer and tick.phase not in (Phase.COMMIT, Phase.FINAL):
                backlog_ms = 1 + int(1000 * self.balancer.measure_backlog_s())
            if heartbeat := self.planner.process_tick(tick):
                entry = replace(heartbeat.entry, backlog_ms=backlog_ms)
                heartbeat = heartbeat._replace(entry=entry)
                self._context.start_task(self._send_heartbeat(heartbeat, self._log_id))
            delay_ms, remaining_ms = TICK_INTERVAL_MS, tick.deadline_ms + 1 - tick.pool_ms
            if tick.phase in (Phase.COMMIT, Phase.REVEAL) and remaining_ms > -self._log_timeout_ms:
                delay_ms = min(delay_ms, remaining_ms)
            await asyncio.sleep(max(TRANSFER_POLL_S, delay_ms / 1000))

    @property
    def _log_timeout_ms(self) -> int:
        return self._context.parameters.storage_timeout_ms + self._context.parameters.failover_ms

    def _read_tick(self) -> Tick:
        context, status = self._context, self._context.status
        # The slow uplinks of a probe's sources look the same, so most hosts must agree.
        is_credible = not self.is_congested or context.name in status.congested_storage_nodes
        link_bytes_per_s = self.link_bytes_per_s if is_credible else math.inf
        return Tick(
            1000 * time.monotonic(),
            1000 * time.process_time(),
            max(0, (context.coordinator.get_max_pool_time_ms() or 0) - NEAR_LATENCY_MS),
            self.read_until_ms,
            status.round_number,
            status.phase,
            self.deadline_ms,
            context.parameters,
            can_store=context.store.disk.error is None and context.is_member,
            uploads=UploadTick(
                status.upload_grace_ms,
                link_bytes_per_s,
                self.is_connected,
                context.has_peer_hosts,
                status.commit_count / max(1, len(context.peers.urls)),
            ),
            is_log_behind=context.coordinator.reveal_wait_s > LOG_TIMEOUT_S,
        )

    async def _send_heartbeat(self, heartbeat: Heartbeat, log_id: int | None) -> None:
        coordinator = self._context.coordinator
        try:
            async with asyncio.timeout(self._log_timeout_ms / 1000):
                (outcome,) = await coordinator.append_entries([heartbeat.entry], log_id)
            outcome.raise_refusal()
        except TimeoutError:
            return
        except RefusedError as error:
            if not is_stale_request(error):
                _logger.error("a heartbeat was refused: %s", error.refusal.message)
            elif log_id == self._log_id:
                _logger.info("the pool was restored, so its time starts again")
                self._log_id = None
                self.planner.reset_pool_times()
            return
        assert outcome.log_time_ms is not None
        self._logged_s = time.monotonic()
        self._log_id = outcome.log_id if self._log_id is None else self._log_id
        self.planner.process_acknowledgement(heartbeat, *outcome.log_time_ms)
        if self.balancer and (outcome.storage_lags or not heartbeat.entry.backlog_ms):
            self.balancer.record_lags(outcome.storage_lags or StorageLags({}, {}))
