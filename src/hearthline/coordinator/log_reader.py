"""Follows the log, and proves with read barriers that the replica is current."""

import asyncio
import logging
import time
from collections.abc import Callable, Hashable

from hearthline.client.concurrency import open_task_group
from hearthline.coordinator.concurrency import Waiters
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.read_ahead import ReadAheadBuffer
from hearthline.coordinator.replica import OutdatedRoundError, Replica
from hearthline.coordinator.replication.log import (
    Log,
    LogPosition,
    LogTrimmedError,
    LogUnavailableError,
    check_page,
)
from hearthline.coordinator.snapshots import restore_from_peers
from hearthline.coordinator.timing import MIN_BATCH_INTERVAL_S, PROBE_INTERVAL_S
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.timing import COORDINATOR_TIMEOUT_S, MIN_RETRY_DELAY_S, REQUEST_TIMEOUT_S

MAX_LONG_POLLS = 40_000

NO_QUORUM_REASON = "this coordinator cannot reach a quorum of the log"

_logger = logging.getLogger(__name__)


class LogReader:
    """Keeps `replica` at the head of `log`. Without a recent barrier, it is unavailable."""

    def __init__(self, log: Log, replica: Replica, peers: Peers) -> None:
        self.failure: str | None = "this coordinator is starting"  # why the last barrier failed
        # Until the log continues the replica, its database may be from before a restore.
        self.is_replica_verified = False
        self._append_failure: tuple[LogPosition, str] | None = None
        self._log = log
        self._replica = replica
        self._peers = peers
        self._waiters = Waiters()
        self._requested_time = 0.0
        self._barrier_timeout_s = COORDINATOR_TIMEOUT_S
        self._barrier_time = -1.0  # when the last successful barrier started

    def describe_failure(self) -> str | None:
        """Return why the last barrier failed, or an append at the current position; else None."""
        position, reason = self._append_failure or (None, None)
        return self.failure or (reason if position == self._replica.position else None)

    def require_available(self) -> None:
        """Refuse with `unavailable` if this coordinator cannot use the log."""
        if (failure := self.describe_failure()) is not None:
            raise RefusedError(ErrorCode.UNAVAILABLE, failure)

    def record_append_failure(self, position: LogPosition, reason: str) -> None:
        """Be unavailable until a record follows `position`. A barrier succeeds on a full disk."""
        was_available, self._append_failure = self.describe_failure() is None, (position, reason)
        if was_available and self.describe_failure() is not None:
            _logger.warning("unavailable: %s", reason)
            self._replica.notify_all()

    async def wait_for_barrier(self, since: float | None = None) -> None:
        """Wait until the replica is current as of `since` (or now), and may serve its state."""
        await self.wait_for_head(since)
        while self._replica.has_unconfirmed_round:
            self.require_available()
            await self._replica.waiters.wait_for_topic("applied")

    async def wait_for_head(self, since: float | None = None) -> None:
        """Wait until the replica has applied every append acknowledged before `since` (or now)."""
        since = time.monotonic() if since is None else since
        # Until the first record, an empty replica cannot tell a new pool from a restored one.
        while self._barrier_time <= since or self._replica.position.index == 0:
            if self.failure is not None or self._replica.position.index == 0:
                self.require_available()  # a takeover must be able to repeat a failed append
            self._requested_time = max(self._requested_time, since)
            self._waiters.notify_topic("requested")
            await self._waiters.wait_for_topic("finished")

    def record_barrier(self, start_time: float) -> None:
        """Note that the replica has applied a record that was appended after `start_time`."""
        if start_time > self._barrier_time and not self._is_outage_long():
            self._barrier_time = start_time
            self._waiters.notify_topic("finished")

    async def wait_until(
        self, predicate: Callable[[], bool], waiters: Waiters, topic: Hashable, timeout_s: float
    ) -> bool:
        """Serve a long poll: return whether `predicate` became true within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while not predicate():
            self.require_available()
            if (remaining_s := deadline - time.monotonic()) <= 0:
                return False
            is_public = waiters is self._replica.public_waiters  # the others have limits per key
            if is_public and waiters.waiter_count >= MAX_LONG_POLLS:
                raise RefusedError(ErrorCode.OVERLOADED, f"{MAX_LONG_POLLS} long polls are waiting")
            await waiters.wait_for_topic(topic, remaining_s)
        return True

    async def follow_log(self) -> None:
        """Apply new records until cancelled."""
        async with open_task_group() as tasks:
            await self._apply_records(tasks)

    async def _apply_records(self, tasks: asyncio.TaskGroup) -> None:
        replica, buffer = self._replica, ReadAheadBuffer(self._log)
        while True:
            delay_s = MIN_RETRY_DELAY_S
            try:
                if not replica.database.is_backlogged:
                    replica.apply_records(buffer.stop_reading(replica.position))
                    records = await self._log.read_records(replica.position, COORDINATOR_TIMEOUT_S)
                    replica.apply_records(records)
                    self.is_replica_verified, delay_s = True, 0
            except OutdatedRoundError as error:
                if not self._peers.urls:
                    raise
                await restore_from_peers(replica, self._peers)
                if replica.has_outdated_round:
                    _logger.error("no running peer has finished the round: %s", error)
                    delay_s = COORDINATOR_TIMEOUT_S
            except LogTrimmedError:
                buffer.start_reading(tasks)
                await restore_from_peers(replica, self._peers)
            except LogUnavailableError as error:
                _logger.debug("cannot read the log: %s", error)
            await asyncio.sleep(delay_s)

    async def run_barriers(self) -> None:
        """Run one barrier at a time for all waiting requests, until cancelled."""
        while True:
            start_time = time.monotonic()
            if (failure := await self._run_barrier()) is None:
                self.is_replica_verified = True
                clock = self._replica.clock
                # In a pause, no barrier fails. Slow ones must not restart each synchronization.
                if self.failure is not None or (clock.is_synchronized and self._is_outage_long()):
                    clock.record_outage(self._replica.position.index, start_time)
                self._barrier_time = max(self._barrier_time, start_time)
            self._set_failure(failure)
            self._waiters.notify_topic("finished")
            if self.failure is not None:
                await asyncio.sleep(MIN_RETRY_DELAY_S)
            else:
                await self._wait_until_barrier_due()
                await asyncio.sleep(start_time + MIN_BATCH_INTERVAL_S - time.monotonic())

    async def _wait_until_barrier_due(self) -> None:
        while self._requested_time < self._barrier_time:
            if (delay_s := self._barrier_time + PROBE_INTERVAL_S - time.monotonic()) <= 0:
                return
            await self._waiters.wait_for_topic("requested", delay_s)

    async def _run_barrier(self) -> str | None:
        """Wait until the replica reaches the current head; return the reason if it does not."""
        replica = self._replica
        if reason := self._describe_blocked_replica():
            return reason
        failure = NO_QUORUM_REASON
        start_time = time.monotonic()

        # A slow barrier is reported but not restarted: under overload, none would ever finish.
        async def report_timeouts() -> None:
            await asyncio.sleep(self._barrier_timeout_s)
            while True:
                self._set_failure(self._describe_blocked_replica() or failure)
                self._waiters.notify_topic("finished")
                await asyncio.sleep(PROBE_INTERVAL_S)

        reporter = asyncio.create_task(report_timeouts())
        try:
            position = replica.position
            head = await self._log.read_head()
            if head.index <= position.index:
                check_page(position, [], head)  # halts on a rollback or a fork
            failure, head_time = "this coordinator is catching up with the log", time.monotonic()
            while replica.position.index < head.index:
                await replica.waiters.wait_for_topic("applied")
        except LogUnavailableError as error:
            return f"{failure}: {error}"
        finally:
            reporter.cancel()
        # After a long catch-up, `head` is old and the replica may still be far behind.
        is_head_old = time.monotonic() - head_time > self._barrier_timeout_s
        timeout_s = max(COORDINATOR_TIMEOUT_S, 2 * (time.monotonic() - start_time))
        self._barrier_timeout_s = min(timeout_s, REQUEST_TIMEOUT_S)
        return failure if is_head_old else replica.describe_outdated_round()

    def _describe_blocked_replica(self) -> str | None:
        if self._replica.database.is_backlogged:
            return "this coordinator's database is behind: its disk is slow or full"
        return self._replica.describe_outdated_round()

    def _is_outage_long(self) -> bool:
        return time.monotonic() - self._barrier_time > COORDINATOR_TIMEOUT_S + PROBE_INTERVAL_S

    def _set_failure(self, failure: str | None) -> None:
        was_available, self.failure = self.failure is None, failure
        if was_available and failure is not None:
            _logger.warning("unavailable: %s", failure)
            self._replica.notify_all()
        elif not was_available and failure is None:
            _logger.info("available at log index %d", self._replica.position.index)
