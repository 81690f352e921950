"""Group commit. One coordinator appends for all; any other takes over if it is unresponsive.

The writer is whoever appended the last record. That only avoids contention: every append is
conditional on its predecessor, so two coordinators that both act as the writer lose nothing.
"""

import asyncio
import itertools
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Sequence
from contextlib import ExitStack
from typing import NamedTuple

import msgspec
from msgspec import Raw

from hearthline.client.failover import cancel_task
from hearthline.client.wire import STALE_REQUEST_MESSAGE
from hearthline.coordinator.clock import MAX_APPENDS_IN_FLIGHT
from hearthline.coordinator.formats import MAX_BATCH_SIZE, LogBatch, Proposal, RequestIdentity
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import AppliedProposal, Replica, list_deadlines
from hearthline.coordinator.replication.log import (
    LOG_START,
    Log,
    LogPosition,
    LogRecord,
    LogUnavailableError,
    chain_record,
)
from hearthline.coordinator.snapshots import check_origin
from hearthline.coordinator.timing import (
    BACKLOG_TIMEOUT_S,
    FINALIZING_BATCH_INTERVAL_S,
    MAX_BATCH_INTERVAL_S,
    MIN_BATCH_INTERVAL_S,
    TIMER_MARGIN_S,
)
from hearthline.protocol.entries import Entry, HeartbeatEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase, Status
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.scheduler import Scheduler
from hearthline.timing import LOG_CYCLE_S, MIN_RETRY_DELAY_S, RESEND_TIMEOUT_S, STALL_TIMEOUT_S

MAX_PROPOSAL_SIZE = 2**20
MAX_PIPELINED_SIZE = 2**21  # no append starts behind this many uncommitted bytes
# Less than etcd's gateway parses. An append that overtakes its predecessor there is repeated.
LOG_BYTES_PER_S = 16e6
BATCHES_UNTIL_DEADLINE = 100  # between its bounds, the batch interval shrinks as a deadline nears

_NO_IDENTITY = RequestIdentity()

_logger = logging.getLogger(__name__)


class _Append(NamedTuple):
    """An append in flight, and the `position` that its record has if it commits."""

    position: LogPosition
    proposal_ids: list[str]
    start_time: float
    size: int
    is_confirmation: bool
    result: Awaitable[LogRecord | None]


class ArchiveGates:
    """What the log archive allows the writer. This base class is a pool without an archive."""

    is_enabled = False

    def get_max_round_number(self) -> int | None:
        """Return the last round that may open; None without a limit."""
        return None

    def may_finalize_round(self) -> bool:
        """Return whether the open round is decided, and a restore would make it final too."""
        return False

    def request_final_upload(self) -> bool:
        """Archive a decided round, if any; return whether the next append must wait for that."""
        return False


class Writer:
    """Gets proposals into the log, and appends the empty batches that advance the pool time."""

    def __init__(
        self,
        name: str,
        log: Log,
        replica: Replica,
        reader: LogReader,
        peers: Peers,
        gates: ArchiveGates | None = None,
    ) -> None:
        self.conflict_count = 0
        self._name = name
        self._log = log
        self._replica = replica
        self._reader = reader
        self._peers = peers
        self._gates = gates or ArchiveGates()
        self._id_prefix = secrets.token_urlsafe(9)
        self._id_counter = itertools.count()
        # A proposal stays in `_queued` or `_forwarded` until the replica applies it.
        self._queued: dict[str, Raw] = {}
        self._forwarded: dict[str, tuple[Raw, float]] = {}  # with the time of forwarding
        # Behind a backlog, heartbeats would be hedged, and live nodes would count as down.
        self._heartbeat_ids: dict[str, None] = {}  # of the proposals that are selected first
        self._forward_target: str | None = None
        self._has_forward_failed = False
        self._append_time = 0.0
        self._was_batch_full = False
        self._may_have_batch = asyncio.Event()  # wakes `_pipeline_appends`
        self._next_forward_time = 0.0
        self._futures: dict[str, tuple[asyncio.Future[AppliedProposal], float]] = {}
        self._scheduler = Scheduler()
        self._scheduler_proposal_id = ""
        self._planned_index = 0
        replica.on_applied = self._resolve_proposal

    @property
    def pending_count(self) -> int:
        """The number of proposals that are waiting for the log."""
        return len(self._queued) + len(self._forwarded)

    def propose_entries(
        self, entries: list[Entry], identity: RequestIdentity = _NO_IDENTITY
    ) -> asyncio.Future[AppliedProposal]:
        """Log `entries`. After `unavailable`, they may or may not be in the log."""
        if identity.log_id not in (None, self._replica.log_id):
            self._reader.require_available()  # the replica may not have the log's first record
            raise _create_stale_error()
        proposal_id = self._create_proposal_id()
        self.enqueue_proposal(
            Proposal(proposal_id, entries, identity.idempotency_key, identity.log_index)
        )
        future: asyncio.Future[AppliedProposal] = asyncio.get_running_loop().create_future()
        self._futures[proposal_id] = (future, time.monotonic())
        return future

    def enqueue_proposal(self, proposal: Proposal[Entry]) -> None:
        """Queue a proposal of this coordinator or of a peer."""
        self._reader.require_available()
        encoded = msgspec.json.encode(proposal)
        if len(encoded) > MAX_PROPOSAL_SIZE:
            raise RefusedError(
                ErrorCode.TOO_LARGE, f"the entries exceed the limit of {MAX_PROPOSAL_SIZE} bytes"
            )
        if proposal.entries and isinstance(heartbeat := proposal.entries[0], HeartbeatEntry):
            status, self._heartbeat_ids[proposal.id] = self._replica.get_status(), None
            if status.phase is Phase.REVEAL:  # reveals have arrived while the pool time stood still
                time_ms = min(heartbeat.sent_ms, status.reveal_deadline_ms + 1)
                self._replica.clock.observe_storage_time(time_ms)
            delay_s = compute_closing_delay_s(status, heartbeat)
            if delay_s and self._forward_target is None:  # a follower's clock lags the writer's
                loop = asyncio.get_running_loop()
                loop.call_later(delay_s, self._add_proposal, proposal.id, encoded)
                return
        self._add_proposal(proposal.id, encoded)

    async def run_appends(self) -> None:
        """Append or forward proposals until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                if self._reader.failure is not None:
                    self._fail_proposals(self._reader.failure)
                    await self._replica.waiters.wait_for_topic("writer", MIN_RETRY_DELAY_S)
                    continue
                self._start_forwarding(tasks)
                self._run_scheduler()
                if (wake_time := self._compute_append_time()) > (now := time.monotonic()):
                    if self._forward_target and self._queued:
                        wake_time = min(wake_time, self._next_forward_time)
                    await self._replica.waiters.wait_for_topic("writer", wake_time - now)
                elif self._forward_target is None or await self._confirm_takeover():
                    if self._gates.request_final_upload():
                        await self._replica.waiters.wait_for_topic("writer", STALL_TIMEOUT_S)
                        continue
                    position = self._replica.position
                    try:
                        await self._append_batches()
                    except LogUnavailableError as error:
                        reason = f"cannot append to the log: {error}"
                        self._reader.record_append_failure(position, reason)
                        self._fail_proposals(reason)
                        await asyncio.sleep(MIN_RETRY_DELAY_S)

    def _add_proposal(self, proposal_id: str, encoded: bytes) -> None:
        if proposal_id not in self._forwarded:
            if not self._queued:
                self._wake_appender()
            self._queued[proposal_id] = Raw(encoded)
            self._may_have_batch.set()

    @property
    def _backlog_end_time(self) -> float:
        return self._replica.full_batch_time + BACKLOG_TIMEOUT_S

    def _get_max_round_number(self) -> int | None:
        """Return the last round that may open. An opening blocks the loop, so results go first."""
        if time.monotonic() < self._replica.publication_end_time:
            return self._replica.machine.pool.next_round_number - 1
        return self._gates.get_max_round_number()

    def _get_batch_interval_s(self) -> float:
        """Return the least time between two appends."""
        if self._replica.machine.is_finalizing:
            return FINALIZING_BATCH_INTERVAL_S
        if self._was_batch_full:
            return MIN_BATCH_INTERVAL_S
        status = self._replica.get_status()
        deadlines_ms = [item for item in list_deadlines(status) if item >= status.now_ms]
        interval_s = (min(deadlines_ms, default=0) - status.now_ms) / 1000 / BATCHES_UNTIL_DEADLINE
        return min(max(interval_s, MIN_BATCH_INTERVAL_S), MAX_BATCH_INTERVAL_S)

    def _create_proposal_id(self) -> str:
        return f"{self._id_prefix}{next(self._id_counter)}"

    def _run_scheduler(self) -> None:
        """As the writer, plan once per applied record, unless the last plan is still queued."""
        replica = self._replica
        is_writer = replica.writer == self._name and self._reader.describe_failure() is None
        is_planned = self._planned_index == replica.position.index
        is_planned |= replica.machine.is_round_decided
        if is_writer and not is_planned and self._scheduler_proposal_id not in self._queued:
            self._planned_index = replica.position.index
            try:
                entries = self._scheduler.plan_entries(replica.machine)
            except Exception:  # otherwise each writer would halt in turn
                _logger.exception("the scheduler failed")
                return
            if entries:
                self._scheduler_proposal_id = self._create_proposal_id()
                self.enqueue_proposal(Proposal(self._scheduler_proposal_id, [*entries]))

    def _wake_appender(self) -> None:
        self._replica.waiters.notify_topic("writer")

    def _choose_forward_target(self) -> str | None:
        """Return the peer that should append. The log's leader appends itself, saving one hop.

        With a backlog, another writer would leave no gap, and the leader's appends would all fail.
        """
        writer, leader = self._replica.writer, self._log.get_leader_name()
        if leader == self._name:
            return None
        if (
            leader
            and time.monotonic() < self._backlog_end_time
            and self._peers.is_connected(leader)
        ):
            return leader
        return writer if writer in self._peers.urls else None

    def _start_forwarding(self, tasks: asyncio.TaskGroup) -> None:
        if (target := self._choose_forward_target()) != self._forward_target:
            self._forward_target = target
            self._requeue_forwarded()
        if (now := time.monotonic()) < self._next_forward_time:
            return
        while target and self._queued:
            self._next_forward_time = now + self._get_batch_interval_s() / 2
            proposals = self._select_proposals(())
            for proposal_id in proposals:
                self._forwarded[proposal_id] = (self._queued.pop(proposal_id), now)
            tasks.create_task(self._forward_proposals(target, proposals))

    def _compute_append_time(self) -> float:
        """Return the monotonic time at which this coordinator should append."""
        replica = self._replica
        is_urgent = replica.has_unconfirmed_round or self._reader.describe_failure() is not None
        is_urgent |= self._gates.may_finalize_round()
        tick_times = [
            max(replica.applied_time + replica.machine.get_tick_interval_ms(number) / 1000, start)
            for number, start in (
                (self._get_max_round_number(), 0),
                (self._gates.get_max_round_number(), replica.publication_end_time),
            )
        ]
        tick_time = replica.applied_time if is_urgent else min(tick_times)
        if self._forward_target is None:
            batch_time = self._append_time + self._get_batch_interval_s()
            return min(tick_time, batch_time) if self._queued else tick_time
        if self._has_forward_failed:
            return 0.0
        _, forward_time = next(iter(self._forwarded.values()), (None, math.inf))
        due_time = min(tick_time, max(forward_time, replica.applied_time))
        takeover_time = min(due_time + STALL_TIMEOUT_S, forward_time + RESEND_TIMEOUT_S)
        return max(takeover_time, self._backlog_end_time)  # a second writer would only conflict

    async def _confirm_takeover(self) -> bool:
        """Return whether the takeover is still due on a current replica; this one may only lag."""
        try:
            await self._reader.wait_for_head()
        except RefusedError:
            return False
        is_same_writer = self._choose_forward_target() == self._forward_target
        return is_same_writer and self._compute_append_time() <= time.monotonic()

    async def _append_batches(self) -> None:
        """Append one batch, and those that can be pipelined behind it."""
        replica = self._replica
        if replica.position == LOG_START:
            await check_origin(replica, self._peers)
        self._requeue_forwarded()
        previous, appends = replica.position, [self._build_append(())]
        pipelining = asyncio.create_task(self._pipeline_appends(appends))
        try:
            while appends and (record := await appends[0].result) is not None:
                replica.apply_records([record])
                self._reader.record_barrier(appends.pop(0).start_time)
                self._may_have_batch.set()
        finally:
            pipelining.cancel()
        self.conflict_count += bool(appends)
        if replica.position == previous:
            await replica.waiters.wait_for_topic("applied", STALL_TIMEOUT_S)

    async def _pipeline_appends(self, appends: list[_Append]) -> None:
        """Start further appends and add them to `appends`, until cancelled."""
        with ExitStack() as stack:
            while True:
                if appends and not self._replica.has_unconfirmed_round:
                    transfer_s = appends[-1].size / LOG_BYTES_PER_S
                    interval_s = max(MIN_BATCH_INTERVAL_S, transfer_s, self._get_batch_interval_s())
                    await asyncio.sleep(self._append_time + interval_s - time.monotonic())
                self._may_have_batch.clear()
                if self._may_pipeline(appends):
                    self._run_scheduler()
                    if self._replica.has_unconfirmed_round or self._select_proposals(appends):
                        append = self._build_append(appends)
                        stack.callback(cancel_task, task := asyncio.ensure_future(append.result))
                        appends.append(append._replace(result=task))
                        continue
                await self._may_have_batch.wait()

    def _may_pipeline(self, appends: Sequence[_Append]) -> bool:
        """Return whether a batch of the open round, or its confirmation, may follow `appends`.

        A writer other than the log's leader must leave gaps, in which that one takes over.
        """
        replica = self._replica
        return (
            0 < len(appends) < MAX_APPENDS_IN_FLIGHT
            and sum(append.size for append in appends) < MAX_PIPELINED_SIZE
            and not (appends[-1].is_confirmation or replica.machine.is_round_decided)
            and (replica.has_unconfirmed_round or replica.machine.get_opening() is not None)
            and self._log.get_leader_name() == self._name
            and self._reader.failure is None
        )

    def _select_proposals(self, appends: Sequence[_Append]) -> dict[str, Raw]:
        """Return the proposals of the batch that follows `appends`."""
        sent_ids = {proposal_id for append in appends for proposal_id in append.proposal_ids}
        batch, size = {}, 0
        for proposal_id in itertools.chain(self._heartbeat_ids, self._queued):
            if proposal_id in self._queued and proposal_id not in sent_ids:
                sent_ids.add(proposal_id)
                batch[proposal_id] = encoded = self._queued[proposal_id]
                if (size := size + len(encoded)) >= MAX_BATCH_SIZE:
                    break
        return batch

    def _build_append(self, appends: Sequence[_Append]) -> _Append:
        """Return an append that is conditional on the last of `appends`, else on the replica."""
        replica, is_finalization = self._replica, self._gates.may_finalize_round()
        proposals = {} if is_finalization else self._select_proposals(appends)
        previous = appends[-1].position if appends else replica.position
        batch = LogBatch(
            protocol_version=PROTOCOL_VERSION,
            time_ms=replica.clock.create_timestamp(),
            writer=self._name,
            origin=replica.origin,
            final_round_number=replica.machine.pool.final_round_number,
            header_digest=replica.machine.pool.previous_digest,
            proposals=[] if replica.has_unconfirmed_round else list(proposals.values()),
            is_confirmation=replica.has_unconfirmed_round,
            applied_index=replica.position.index if appends else msgspec.UNSET,
            max_round_number=self._get_max_round_number(),
            unix_time_s=int(time.time()),
            defers_finality=self._gates.is_enabled,
            is_finalization=is_finalization,
        )
        data, self._append_time = msgspec.json.encode(batch), time.monotonic()
        position = chain_record(previous, data).position
        self._was_batch_full = len(data) >= MAX_BATCH_SIZE
        return _Append(
            position,
            [*proposals],
            self._append_time,
            len(data),
            batch.is_confirmation,
            self._log.append_record(previous, data),
        )

    async def _forward_proposals(self, target: str, proposals: dict[str, Raw]) -> None:
        body = msgspec.json.encode(list(proposals.values()))
        try:
            await self._peers.send_call(target, "/internal/v1/proposals", RESEND_TIMEOUT_S, body)
        except RefusedError:
            if target == self._forward_target and not proposals.keys().isdisjoint(self._forwarded):
                self._has_forward_failed = True
                self._wake_appender()

    def _requeue_forwarded(self) -> None:
        self._has_forward_failed = False
        if self._forwarded:
            forwarded = {key: encoded for key, (encoded, _) in self._forwarded.items()}
            self._queued, self._forwarded = forwarded | self._queued, {}

    def _resolve_proposal(self, proposal_id: str, result: AppliedProposal | None) -> None:
        self._queued.pop(proposal_id, None)
        self._forwarded.pop(proposal_id, None)
        self._heartbeat_ids.pop(proposal_id, None)
        if proposal_id in self._futures:
            future, creation_time = self._futures.pop(proposal_id)
            self._reader.record_barrier(creation_time)
            if future.done():
                return
            if result is None:
                future.set_exception(_create_stale_error())
            else:
                future.set_result(result)

    def _fail_proposals(self, reason: str) -> None:
        futures, self._futures, self._queued, self._forwarded = self._futures, {}, {}, {}
        self._heartbeat_ids.clear()
        for future, _ in futures.values():
            if not future.done():
                future.set_exception(RefusedError(ErrorCode.UNAVAILABLE, reason))


def _create_stale_error() -> RefusedError:
    return RefusedError(ErrorCode.STALE_SEQUENCE_NUMBER, STALE_REQUEST_MESSAGE)


def compute_closing_delay_s(status: Status, heartbeat: HeartbeatEntry) -> float:
    """Return how long `heartbeat` must wait for the deadline that it closes, or 0.

    A storage node's clock errs late. Logged before the deadline, its heartbeat would close nothing,
    and the round would wait for the next periodic one.
    """
    for deadline_ms in (status.commit_deadline_ms, status.reveal_deadline_ms):
        delay_s = (deadline_ms + 1 - status.now_ms) / 1000
        if heartbeat.drained_ms > deadline_ms and 0 < delay_s <= LOG_CYCLE_S:
            return delay_s + TIMER_MARGIN_S
    return 0.0
