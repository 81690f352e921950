"""What a node tells the log about deadlines: its interruptions and its unlogged messages.

This has no I/O and no clock, so that a simulation can run it. `heartbeat` supplies both.
"""

import math
import sys
from collections.abc import Hashable
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import HeartbeatEntry, Interval
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.outages import merge_intervals
from hearthline.protocol.rounds.storage_health import (
    compute_heartbeat_interval_ms,
    compute_heartbeat_lag_ms,
    is_heartbeat_current,
)
from hearthline.protocol.rounds.windows import compute_retry_margin_ms
from hearthline.storage.allowances import MIN_DELAY_MS, UploadAllowances, UploadKey, UploadTick

TICK_INTERVAL_MS = 100  # the longest time between two ticks of an idle process
MAX_PENDING_KEYS = 1024  # in one heartbeat; with more, a node closes the deadline later
# A longer list is not repeated in every heartbeat: that would delay the reveals in it.
MAX_REPEATED_KEYS = 16
MAX_DELAYED_KEYS = 32  # in one heartbeat; with more, its node's failure costs the seal a timeout

_MAX_INTERRUPTIONS = 64  # the latest ones are kept while the log is down
_MIN_BUSY_CPU_SHARE = 0.1  # a stalled process that used less of one core was paused or starved


class Tick(NamedTuple):
    """One reading of a node's clocks and state."""

    monotonic_ms: float
    cpu_ms: float
    pool_ms: int  # 0 until a heartbeat has been acknowledged
    read_until_ms: float  # bytes that arrived later may still wait in a socket
    round_number: int
    phase: Phase
    deadline_ms: int  # of the commits in their phase, else of the reveals
    parameters: Parameters
    can_store: bool = True
    uploads: UploadTick = UploadTick()
    is_log_behind: bool = False  # reveals wait for it, and a long list of keys would displace them


class Heartbeat(NamedTuple):
    """An entry to append, and the node's state that its acknowledgement refers to."""

    entry: HeartbeatEntry
    busy_ms: float
    loss_count: int


class _Moment(NamedTuple):
    idle_clock_ms: float  # monotonic time without the stalls that the node's own work causes
    pool_ms: int


class _Acknowledgement(NamedTuple):
    pool_ms: int
    uptime_ms: int
    busy_ms: float


class HeartbeatPlanner:
    """Decides when a node sends which heartbeat.

    A node is *interrupted* while uploads cannot reach it. Any client can make it busy, so time
    that it spends working never counts: a flood could otherwise move a deadline.
    """

    def __init__(self, name: str, stored_round_number: int = 0) -> None:
        # Of complete reveals, by round and key, until they are logged or refused.
        self.reveal_arrivals_ms: dict[UploadKey, int] = {}
        self.commit_arrivals_ms: dict[Hashable, int] = {}  # likewise, by request
        self.allowances = UploadAllowances()
        self._name = name
        self._stored_round_number = stored_round_number
        self._tick: Tick | None = None
        self._busy_ms = 0.0
        self._has_contact = self._has_answer = self._needs_log = False
        self._operations: dict[Hashable, _Moment] = {}
        self._loss_count, self._acknowledged_loss_count = 1, 0  # a restart loses uploads
        self._next_listing_ms = -math.inf  # of more than MAX_REPEATED_KEYS
        self.reset_pool_times()

    def reset_pool_times(self) -> None:
        """Forget every pool time. A restore sets that clock back."""
        # The latest pool time at which a worker reached this node or a peer without the log.
        self.worker_contact_ms = 0
        self.interrupted_ms = 0  # when it was last interrupted, or had lost its uploads
        self._now = self._contact = self._answer = _Moment(math.inf, 0)
        self._acknowledgement: _Acknowledgement | None = None
        self._interruptions: list[Interval] = []  # that no acknowledged heartbeat has reported
        self._reachable_ms = 0  # the latest `worker_contact_ms` that a peer's answer followed
        self._silences: list[Interval] = []  # long times without the log and workers, before that
        self._early_cut: Interval | None = None
        self._sent_ms = -math.inf
        self._sent_closing: Hashable = None

    @property
    def needs_peer_answer(self) -> bool:
        """Whether the node should ask a peer, to learn if it is still connected to a network."""
        if self._tick is None:
            return False
        silence_ms = self._now.idle_clock_ms - self._contact.idle_clock_ms
        is_silent = silence_ms > compute_heartbeat_lag_ms(self._tick.parameters)
        return is_silent or self._is_log_missed(self._now.pool_ms, self._reachable_ms)

    def record_contact(self) -> None:
        """Note that bytes from a worker or a peer have arrived."""
        self._has_contact = True

    def record_worker_contact(self) -> None:
        """Like `record_contact`, for a worker that may be anywhere."""
        self.record_contact()
        self._note_worker(self._now.pool_ms)

    def record_peer_answer(self, worker_contact_ms: int) -> None:
        """Note the answer of a peer. Without one, the node's workers may be inside its own cut."""
        self.record_contact()
        self._note_worker(min(worker_contact_ms, self._now.pool_ms))
        if self.worker_contact_ms > self._reachable_ms:
            self._silences += self._list_silence(self.worker_contact_ms)
            self._reachable_ms = self.worker_contact_ms

    def record_need_for_log(self) -> None:
        """Note that the node refuses reveals until the log answers."""
        self._needs_log = True

    def record_interruption(self, start_ms: int) -> None:
        """Note that workers could not use the node from the pool time `start_ms` until now."""
        self._add_interruption(start_ms, self._now.pool_ms)

    def start_operation(self, key: Hashable) -> None:
        """Note the start of an operation that interrupts the node if it does not finish soon."""
        self._operations[key] = self._now

    def finish_operation(self, key: Hashable) -> None:
        """Note the end of the operation `key`."""
        del self._operations[key]

    def process_tick(self, tick: Tick) -> Heartbeat | None:
        """Return the heartbeat that is due, if any. Call this at least every `TICK_INTERVAL_MS`."""
        self._advance_clock(tick)
        reveal_deadline_ms = tick.deadline_ms if tick.phase is Phase.REVEAL else sys.maxsize
        self.allowances.process_tick(
            tick.uploads, tick.pool_ms, reveal_deadline_ms, tick.parameters
        )
        self._loss_count += not tick.can_store
        if self._loss_count > self._acknowledged_loss_count:
            self.interrupted_ms = tick.pool_ms
        if not tick.can_store:
            return None
        max_key_count = MAX_REPEATED_KEYS if tick.is_log_behind else MAX_PENDING_KEYS
        drained_ms, pending_keys = self._find_unlogged_messages(tick, max_key_count)
        acknowledged_ms = self._acknowledgement.pool_ms if self._acknowledgement else 0
        closing = None
        if tick.phase in (Phase.COMMIT, Phase.REVEAL) and drained_ms > tick.deadline_ms:
            closing = (tick.deadline_ms, bool(pending_keys))
        interval_ms = compute_heartbeat_interval_ms(tick.parameters)
        is_due = tick.monotonic_ms - self._sent_ms >= interval_ms
        if not is_due and closing in (None, self._sent_closing):
            return None
        if len(pending_keys) > MAX_REPEATED_KEYS:
            if closing == self._sent_closing and tick.monotonic_ms < self._next_listing_ms:
                drained_ms, pending_keys = self._find_unlogged_messages(tick, 0)
            else:
                self._next_listing_ms = tick.monotonic_ms + tick.parameters.storage_timeout_ms
        self._sent_ms, self._sent_closing = tick.monotonic_ms, closing
        oldest_ms = min(self.reveal_arrivals_ms.values(), default=math.inf)
        is_delayed = oldest_ms <= min(tick.pool_ms - MIN_DELAY_MS, tick.deadline_ms)
        entry = HeartbeatEntry(
            self._name,
            drained_ms,
            self._loss_count > self._acknowledged_loss_count,
            max(tick.round_number, self._stored_round_number),
            pending_keys,
            tuple(self._interruptions),
            acknowledged_ms,
            tick.pool_ms,
            self._early_cut,
            self.allowances.has_delayed_uploads() or (is_delayed and self.allowances.is_link_full),
            is_delayed,
        )
        if is_delayed and not entry.has_delayed_uploads:
            entry = replace(entry, delayed_keys=self._list_delayed_keys(tick))
        return Heartbeat(entry, self._busy_ms, self._loss_count)

    def process_acknowledgement(self, heartbeat: Heartbeat, pool_ms: int, uptime_ms: int) -> None:
        """Note that `heartbeat` is logged, and that the log had `uptime_ms` at time `pool_ms`."""
        assert self._tick is not None
        self._has_contact = self._has_answer = True
        if heartbeat.entry.has_lost_uploads:
            self.interrupted_ms = max(self.interrupted_ms, pool_ms)
        self._acknowledged_loss_count = max(self._acknowledged_loss_count, heartbeat.loss_count)
        reported = heartbeat.entry.interruptions
        self._interruptions = [item for item in self._interruptions if item not in reported]
        if pool_ms <= self._tick.deadline_ms:  # it has closed nothing
            self._next_listing_ms = -math.inf
        previous, parameters = self._acknowledgement, self._tick.parameters
        if previous and pool_ms < previous.pool_ms:
            return
        silences, self._silences = self._silences + self._list_silence(pool_ms), []
        self._acknowledgement = _Acknowledgement(pool_ms, uptime_ms, heartbeat.busy_ms)
        if previous is None:
            return
        known_ms = heartbeat.entry.acknowledged_ms
        if not is_heartbeat_current(known_ms, self._tick.deadline_ms, pool_ms, parameters):
            self._sent_closing = None
        # If the log ran without this node, the node may have been cut off together with its peers.
        # Only a worker shows that it was not.
        missed_ms = uptime_ms - previous.uptime_ms
        if missed_ms - (self._busy_ms - previous.busy_ms) > MIN_DELAY_MS:
            self.allowances.record_cut(previous.pool_ms, pool_ms, missed_ms)
        had_log_gap = missed_ms < pool_ms - previous.pool_ms
        timeout_ms = parameters.storage_timeout_ms + had_log_gap * parameters.failover_ms
        if not silences or missed_ms - (self._busy_ms - previous.busy_ms) <= timeout_ms:
            return
        margin_ms = compute_retry_margin_ms(parameters, parameters.reveal_window_ms)
        if self._tick.phase is Phase.REVEAL and pool_ms < self._tick.deadline_ms - margin_ms:
            # An upload that the cut has delayed can still show itself.
            self._early_cut = (silences[0][0] + compute_heartbeat_lag_ms(parameters), pool_ms)
        else:
            for start_ms, end_ms in silences:
                self._add_interruption(start_ms + compute_heartbeat_lag_ms(parameters), end_ms)

    def _list_delayed_keys(self, tick: Tick) -> tuple[PublicKey, ...]:
        """Return the keys that the seal must wait for if this node fails, or none for any key.

        Those are the delayed reveals, and all uploads that began by send-by.
        """
        parameters, arrivals_ms = tick.parameters, self.reveal_arrivals_ms
        margin_ms = compute_retry_margin_ms(parameters, parameters.reveal_window_ms)
        send_by_ms = tick.deadline_ms - margin_ms
        read_ms = min(tick.pool_ms, tick.read_until_ms)
        if tick.phase is not Phase.REVEAL or read_ms <= send_by_ms + MIN_DELAY_MS:
            return ()  # such an upload may still arrive
        end_ms = min(tick.pool_ms - MIN_DELAY_MS, tick.deadline_ms)
        keys = {key for key, arrival_ms in arrivals_ms.items() if arrival_ms <= end_ms}
        keys |= self.allowances.list_early_uploads(arrivals_ms, send_by_ms)
        return tuple(sorted(key for _, key in keys)) if len(keys) <= MAX_DELAYED_KEYS else ()

    def _note_worker(self, time_ms: int) -> None:
        if self._is_log_missed(time_ms):
            self.worker_contact_ms = max(self.worker_contact_ms, time_ms)

    def _is_log_missed(self, time_ms: int, since_ms: int = 0) -> bool:
        """Return whether the log was silent at `time_ms`, in a phase that only needs workers."""
        tick, acknowledgement = self._tick, self._acknowledgement
        if not (tick and acknowledgement) or tick.phase is not Phase.REVEAL or self._needs_log:
            return False
        silence_ms = time_ms - max(acknowledgement.pool_ms, since_ms)
        return silence_ms > compute_heartbeat_lag_ms(tick.parameters)

    def _list_silence(self, end_ms: int) -> list[Interval]:
        """Return the time until `end_ms` without the log and the workers, if that is long."""
        if not (self._tick and self._acknowledgement):
            return []
        start_ms = max(self._acknowledgement.pool_ms, self._reachable_ms)
        return [(start_ms, end_ms)] * (end_ms - start_ms > self._tick.parameters.storage_timeout_ms)

    def _advance_clock(self, tick: Tick) -> None:
        """Record every wait that has lasted too long as an interruption until now."""
        previous_tick, self._tick, previous = self._tick or tick, tick, self._now
        elapsed_ms = tick.monotonic_ms - previous_tick.monotonic_ms
        if tick.cpu_ms - previous_tick.cpu_ms > _MIN_BUSY_CPU_SHARE * elapsed_ms:
            self._busy_ms += max(0, elapsed_ms - 2 * TICK_INTERVAL_MS)
        self._now = now = _Moment(tick.monotonic_ms - self._busy_ms, tick.pool_ms)
        parameters, timeout_ms = tick.parameters, tick.parameters.storage_timeout_ms
        # Near the deadline, no time is left to make up for a short fault.
        is_urgent = now.pool_ms > tick.deadline_ms - timeout_ms // 2
        short_timeout_ms = timeout_ms // 2 if is_urgent else timeout_ms
        lag_ms = compute_heartbeat_lag_ms(parameters)
        contact_timeout_ms = short_timeout_ms + compute_heartbeat_interval_ms(parameters)
        waits = [
            (previous, previous.pool_ms, short_timeout_ms),
            (self._contact, self._contact.pool_ms + lag_ms, contact_timeout_ms),
            *((start, start.pool_ms, timeout_ms) for start in self._list_oldest_operation()),
        ]
        if self._needs_log or tick.phase is Phase.COMMIT:
            start_ms = min(self._answer.pool_ms + lag_ms, tick.deadline_ms)
            waits.append((self._answer, start_ms, timeout_ms + parameters.failover_ms))
        for start, start_ms, limit_ms in waits:
            if start.pool_ms and now.idle_clock_ms - start.idle_clock_ms > limit_ms:
                self._add_interruption(start_ms, now.pool_ms)
        if self._has_contact:
            self._contact, self._has_contact = now, False
        if self._has_answer:
            self._answer, self._has_answer, self._needs_log = now, False, False

    def _list_oldest_operation(self) -> list[_Moment]:
        return [next(iter(self._operations.values()))] if self._operations else []

    def _add_interruption(self, start_ms: int, end_ms: int) -> None:
        intervals = merge_intervals([*self._interruptions, (min(start_ms, end_ms), end_ms)])
        self._interruptions = intervals[-_MAX_INTERRUPTIONS:]
        self.interrupted_ms = max(self.interrupted_ms, end_ms)

    def _find_unlogged_messages(
        self, tick: Tick, max_key_count: int
    ) -> tuple[int, tuple[PublicKey, ...]]:
        """Return the `drained_ms` and the `pending_keys` of a heartbeat."""
        times_ms = [tick.pool_ms, tick.read_until_ms, *self.commit_arrivals_ms.values()]
        for start in self._list_oldest_operation():  # it may still become an interruption
            duration_ms = self._now.idle_clock_ms - start.idle_clock_ms
            times_ms += [start.pool_ms] * (duration_ms <= tick.parameters.storage_timeout_ms)
        arrivals_ms, pending_keys = self.reveal_arrivals_ms, []
        for key, arrival_ms in arrivals_ms.items() if tick.pool_ms > tick.deadline_ms else ():
            arrivals_ms[key] = self.allowances.get_stamp_ms(key, arrival_ms)  # after a late credit
        if delayed_keys := self.allowances.list_pending_uploads():
            arrivals_ms = arrivals_ms | dict.fromkeys(delayed_keys, tick.deadline_ms)
        if tick.phase is Phase.REVEAL and min(times_ms) > tick.deadline_ms:
            pending_keys = [key for key, ms in arrivals_ms.items() if ms <= tick.deadline_ms]
        listed_keys = set(pending_keys if len(pending_keys) <= max_key_count else ())
        times_ms += [time_ms for key, time_ms in arrivals_ms.items() if key not in listed_keys]
        return max(0, int(min(times_ms))), tuple(sorted(key for _, key in listed_keys))
