"""The time past the reveal deadline that a node allows an upload which storage itself delayed.

Each upload has a clock, which stops while the node makes it wait, while it shares a full link, and
for the time that it lost on a failed node. Like `closing`, this has no I/O, and every time is an
argument in pool time. See journal/upload-clocks.md.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import Interval
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.delayed_reveals import compute_allowance_limit_ms
from hearthline.protocol.rounds.windows import compute_retry_margin_ms
from hearthline.storage.link_load import LinkLoad
from hearthline.storage.overload import OverloadDetector
from hearthline.timing import ABANDON_TIMEOUT_S, REQUEST_TIMEOUT_S

UploadKey = tuple[int, PublicKey]  # round number and worker

MIN_DELAY_MS = 1000  # a shorter one fits into the retry margin, even after a move

_MAX_RATE_RATIO = 8  # of the fastest flow on a full link to the slowest
_MIN_KEY_SHARE = 0.25  # of `UploadTick.expected_count`; a few keys can pick an unused node
_COPY_FLOW_COUNT = 4  # that share the link with the uploads
_MAX_TICK_GAP_MS = 200  # the process was stalled for the rest of a longer one


class UploadTick(NamedTuple):
    """One reading of the faults that delay a node's uploads."""

    grace_ms: int = 0  # `Status.upload_grace_ms`
    link_bytes_per_s: float = math.inf  # of a probe, while that shows a full link
    has_log: bool = True  # without it, no upload can be checked, so the bytes of all count
    has_peers: bool = True  # on other hosts, whose probes can reveal a slow link
    expected_count: float = 0.0  # the round's commits per storage node


class UploadStart(NamedTuple):
    """An upload would be timely if it were repeated from `start_ms`. It was so at `issued_ms`."""

    start_ms: int
    issued_ms: int


@dataclass
class _Clock:
    total_size: int
    start_ms: int  # at this node
    advanced_ms: int  # when `size` last grew, or the node last made it wait
    size: int = 0  # the greatest over all restarts, so that repeated bytes earn nothing
    sending_ms: int = 0  # from its first byte to `advanced_ms`, without the waits
    is_checked: bool = False  # it matches a commitment
    has_asked: bool = False  # it has waited for `100 Continue`
    is_queued: bool = False  # it does so now
    wait_start_ms: int | None = None  # while the node makes it wait
    arrival_ms: int | None = None  # of the last byte
    delay_ms: float = 0.0  # for which the clock has stopped at this node
    link_ms: float = 0.0  # the part of that on a full link
    moved_ms: int = 0  # lost on a failed node
    has_moved: bool = False  # each node credits one move, so that no sender can go in circles
    claimed_ms: int = 0  # the same, until that failure is confirmed or refuted
    unearned_ms: float = 0.0  # of a full link, for which its bytes do not account yet
    earned_ms: float = 0.0  # the further time that its bytes account for
    idle_ms: float = 0.0  # since `advanced_ms`, without the time of a full link
    gap_ms: Interval = (0, 0)  # its latest long time without a byte
    stall_ms: float = 0.0  # of this process, since `advanced_ms`

    @property
    def is_delayed(self) -> bool:
        """Whether it has an allowance that the retry margin does not cover."""
        return self.delay_ms + self.moved_ms >= MIN_DELAY_MS


class UploadAllowances:
    """An upload is timely if its start plus its own sending time is within the deadline.

    Time on a full link is not its own only as far as its bytes keep pace with the other flows, so
    a trickle, a withheld byte or a repeated upload earns nothing.
    """

    def __init__(self) -> None:
        self.link = LinkLoad()
        self._overload = OverloadDetector()
        self._clocks: dict[UploadKey, _Clock] = {}  # of the latest round, until the seal
        self._open_clocks: dict[UploadKey, _Clock] = {}
        self._parameters = Parameters()
        self._now_ms = self._deadline_ms = self._grace_ms = self._sealed_number = 0
        self._has_log = True
        self._log_ms = 0  # the time of the latest tick with the log
        self._ms_per_byte = 0.0  # that an upload earns, by the latest tick with a full link

    @property
    def is_link_full(self) -> bool:
        """Whether valid bytes fill the node's downlink, or a bottleneck on the way to it."""
        return self.link.is_full or self._overload.is_overloaded

    @property
    def has_many_uploads(self) -> bool:
        """Whether their flows would make a probe lag if they filled the link."""
        return len(self._open_clocks) >= _MAX_RATE_RATIO

    def open_upload(self, key: UploadKey, total_size: int, arrival_ms: int) -> None:
        """Start the clock of `key` at the arrival of its request, unless it has one."""
        clock = self._clocks.get(key)
        if clock is None or clock.total_size != total_size:
            clock = self._clocks[key] = _Clock(total_size, arrival_ms, arrival_ms)
        clock.arrival_ms, self._open_clocks[key] = None, clock

    def confirm_upload(self, key: UploadKey) -> None:
        """Note that `key` matches a commitment."""
        if (clock := self._clocks.get(key)) and not clock.is_checked:
            clock.is_checked = True
            self.link.record_bytes(clock.size * self._has_log)

    def close_upload(self, key: UploadKey) -> None:
        """Note that `key` is discarded or decided. A repetition of a valid one keeps its clock."""
        self.cancel_wait(key)
        self._open_clocks.pop(key, None)
        if (clock := self._clocks.get(key)) and not clock.is_checked:
            del self._clocks[key]

    def clear_uploads(self, round_number: int) -> None:
        """Forget the clocks of the rounds up to `round_number`, which are sealed."""
        if round_number > self._sealed_number:
            self._sealed_number = round_number
            self.link.clear_capacity()
            self._overload = OverloadDetector()
        for clocks in (self._clocks, self._open_clocks):
            for key in [key for key in clocks if key[0] <= round_number]:
                del clocks[key]

    def start_wait(self, key: UploadKey, time_ms: int, has_asked: bool = False) -> None:
        """Stop the clock of `key`, whose sender cannot send until the node lets it."""
        clock = self._open_clocks.get(key)
        # Keys that ask again and again could keep each other waiting on an idle link.
        if clock and not (has_asked and clock.has_asked and not self.is_link_full):
            self._check_idle_time(clock, time_ms)
            clock.is_queued = has_asked
            clock.has_asked |= has_asked
            if clock.wait_start_ms is None:
                clock.wait_start_ms = max(time_ms, clock.advanced_ms)

    def finish_wait(self, key: UploadKey, time_ms: int) -> None:
        """Let the clock of `key` run again."""
        if (clock := self._clocks.get(key)) and clock.wait_start_ms is not None:
            clock.delay_ms += max(0, time_ms - clock.wait_start_ms)
            clock.advanced_ms = max(clock.advanced_ms, time_ms)
            clock.wait_start_ms, clock.stall_ms, clock.is_queued = None, 0.0, False

    def cancel_wait(self, key: UploadKey) -> None:
        """Let the clock of `key` run as if it had not stopped: its sender was free to send."""
        if (clock := self._clocks.get(key)) and clock.is_queued:  # it was not
            self.finish_wait(key, self._now_ms)
        elif clock:
            clock.wait_start_ms = None

    def record_bytes(self, size: int) -> None:
        """Note that `size` bytes of a copy or a sum have arrived."""
        self.link.record_bytes(size)

    def record_progress(
        self, key: UploadKey, size: int, arrival_ms: int, is_buffer_full: bool = False
    ) -> None:
        """Note that the node has `size` bytes of `key`.

        With `is_buffer_full`, the last of them had filled the socket, so a stall of this process
        has stopped the sender.
        """
        if not (clock := self._open_clocks.get(key)) or (new_size := size - clock.size) <= 0:
            self.cancel_wait(key)
            return
        if is_buffer_full and clock.wait_start_ms is None:
            stall_ms = arrival_ms - max(self._now_ms, clock.advanced_ms) - _MAX_TICK_GAP_MS
            clock.delay_ms += clock.stall_ms + max(0, stall_ms)
            clock.stall_ms = 0.0
        self.finish_wait(key, arrival_ms)
        self._check_idle_time(clock, arrival_ms)
        sending_ms = max(0, arrival_ms - clock.advanced_ms) if clock.size else 0
        clock.sending_ms += sending_ms
        if self._is_valid(clock):
            self.link.record_bytes(new_size)
            is_lagging = self._is_lagging(clock, size, arrival_ms)
            self._overload.record_bytes(new_size, sending_ms, is_lagging)
        # The first gap that ends without the log may be a cut, which is credited later.
        if arrival_ms - clock.advanced_ms > MIN_DELAY_MS and (
            self._has_log or clock.gap_ms[1] <= self._log_ms
        ):
            clock.gap_ms = (clock.advanced_ms, arrival_ms)
        clock.size, clock.advanced_ms = size, max(clock.advanced_ms, arrival_ms)
        clock.earned_ms += new_size * self._ms_per_byte
        clock.idle_ms = clock.stall_ms = 0.0
        self._settle_time(clock)

    def record_cut(self, start_ms: int, end_ms: int, uptime_ms: float = math.inf) -> None:
        """Credit a cut or pause of this node, while the log ran, to uploads that stopped with it.

        The log ran for `uptime_ms` of that time. A delayed upload may have been in a retransmission
        backoff, and may have ended since.
        """
        for key, clock in self._clocks.items():
            has_resumed = clock.gap_ms[1] > start_ms
            first_ms, last_ms = clock.gap_ms if has_resumed else (clock.advanced_ms, end_ms)
            backoff_ms = min(clock.link_ms, self._parameters.storage_timeout_ms)
            if (
                (key in self._open_clocks or (has_resumed and clock.is_delayed))
                and -MIN_DELAY_MS - backoff_ms <= first_ms - start_ms <= MIN_DELAY_MS
                and clock.wait_start_ms is None
            ):
                duration_ms = min(last_ms, end_ms) - max(first_ms, start_ms)
                clock.delay_ms += max(0, min(duration_ms, uptime_ms))

    def claim_start(self, key: UploadKey, start: UploadStart) -> bool:
        """Return whether `start`, from another node, would add to the allowance of `key`.

        If so, the upload counts as pending until `decide_claim`.
        """
        if not (clock := self._open_clocks.get(key)) or clock.claimed_ms or clock.has_moved:
            return False
        is_recent = clock.start_ms - start.issued_ms <= 1000 * ABANDON_TIMEOUT_S
        if is_recent and (lost_ms := clock.start_ms - start.start_ms) > clock.moved_ms:
            clock.claimed_ms = lost_ms
        return bool(clock.claimed_ms)

    def decide_claim(self, key: UploadKey, has_node_failed: bool) -> None:
        """Credit the time of `claim_start` if its node has failed."""
        if clock := self._clocks.get(key):
            clock.moved_ms = max(clock.moved_ms, clock.claimed_ms * has_node_failed)
            clock.has_moved, clock.claimed_ms = clock.has_moved or clock.moved_ms > 0, 0

    def credit_referral(self, key: UploadKey, start: UploadStart) -> None:
        """Credit the time since `start` at a node that declined `key`, if it has moved at once."""
        clock = self._open_clocks.get(key)
        if clock and clock.start_ms - start.issued_ms <= MIN_DELAY_MS:
            clock.moved_ms = max(clock.moved_ms, clock.start_ms - start.start_ms)

    def get_start(self, key: UploadKey, now_ms: int) -> UploadStart | None:
        """Return what another node may credit if this one fails, if `key` is timely at its pace."""
        if not (clock := self._clocks.get(key)) or clock.claimed_ms:
            return None
        start_ms = clock.start_ms - clock.moved_ms
        if clock.arrival_ms is not None:
            is_timely = self.get_stamp_ms(key, clock.arrival_ms) <= self._deadline_ms
            return UploadStart(start_ms, now_ms) if is_timely else None
        delay_ms = self._get_delay_ms(clock, now_ms) + clock.unearned_ms
        own_ms = now_ms - clock.start_ms - delay_ms
        available_ms = self._deadline_ms + self._grace_ms - start_ms
        is_delayed = clock.is_queued or clock.has_moved or delay_ms >= MIN_DELAY_MS
        if own_ms > MIN_DELAY_MS or not is_delayed:  # else it had no time to show its rate
            own_ms = max(own_ms, MIN_DELAY_MS) * clock.total_size / max(1, clock.size)
        is_advancing = clock.idle_ms <= MIN_DELAY_MS
        return UploadStart(start_ms, now_ms) if is_advancing and own_ms <= available_ms else None

    def has_allowance(self, key: UploadKey) -> bool:
        """Return whether the clock of `key` stops here, so that another node would not help."""
        if not (clock := self._open_clocks.get(key)):
            return self.is_link_full and key in self._clocks
        is_delayed = self._get_delay_ms(clock, self._now_ms) + clock.moved_ms >= MIN_DELAY_MS
        is_delayed |= self.is_link_full or clock.wait_start_ms is not None or self._grace_ms > 0
        return is_delayed and self._is_pending(clock) and not self._is_idle(clock)

    def list_early_uploads(self, complete_keys: Iterable[UploadKey], end_ms: int) -> set[UploadKey]:
        """Return the open uploads and `complete_keys` that began by `end_ms`, at any node."""
        return {
            key
            for key in (*self._open_clocks, *complete_keys)
            if not (clock := self._clocks.get(key))
            or clock.start_ms - max(clock.moved_ms, clock.claimed_ms) <= end_ms
        }

    def has_delayed_uploads(self) -> bool:
        """Return whether an incomplete upload may end well past the deadline."""
        return any(
            self._get_delay_ms(clock, self._now_ms) + clock.moved_ms >= MIN_DELAY_MS
            and self._is_pending(clock)
            for clock in self._open_clocks.values()
        )

    def process_tick(
        self, tick: UploadTick, now_ms: int, deadline_ms: int, parameters: Parameters
    ) -> None:
        """Account for the time since the previous tick."""
        if (stopped_ms := self._now_ms - now_ms) >= MIN_DELAY_MS:
            for clock in self._clocks.values():  # the pool time stood still, but no sender did
                clock.delay_ms = max(0.0, clock.delay_ms - stopped_ms)
                clock.link_ms = min(clock.link_ms, clock.delay_ms)
        elapsed_ms, self._now_ms = max(0, now_ms - self._now_ms), now_ms
        self._deadline_ms, self._grace_ms, self._parameters = deadline_ms, tick.grace_ms, parameters
        self._has_log, self._log_ms = tick.has_log, now_ms if tick.has_log else self._log_ms
        clocks = [clock for clock in self._open_clocks.values() if clock.wait_start_ms is None]
        full_ms = self._measure_full_time_ms(elapsed_ms, tick)
        if self.is_link_full:
            bytes_per_s = (self.link if self.link.is_full else self._overload).bytes_per_s
            self._full_ms, flow_count = now_ms, len(clocks) + _COPY_FLOW_COUNT
            self._ms_per_byte = 1000 * _MAX_RATE_RATIO * flow_count / max(1.0, bytes_per_s)
        if self._is_overload_credited:
            self._credit_intervals(self._overload.pop_intervals())
        for clock in clocks:
            running_ms = min(elapsed_ms, max(0, now_ms - clock.start_ms))
            silent_ms = min(running_ms, max(0, now_ms - clock.advanced_ms))
            stall_ms = max(0, silent_ms - _MAX_TICK_GAP_MS)
            clock.stall_ms += stall_ms
            if not self._may_be_cut(clock):
                clock.idle_ms += max(0, silent_ms - stall_ms - full_ms)
            clock.unearned_ms += min(full_ms, running_ms - stall_ms)
            if (earlier_ms := full_ms - elapsed_ms) > 0:
                own_ms = now_ms - clock.start_ms - clock.delay_ms - clock.unearned_ms
                clock.unearned_ms += max(0, min(earlier_ms, own_ms))
                clock.earned_ms += clock.size * self._ms_per_byte
            self._settle_time(clock)
            self._check_idle_time(clock, now_ms)

    def list_pending_uploads(self) -> list[UploadKey]:
        """Return the uploads that can still become timely, once the deadline has passed."""
        if self._now_ms <= self._deadline_ms:
            return []
        return [
            key
            for key, clock in self._clocks.items()
            if clock.claimed_ms
            or (
                (key in self._open_clocks or self._may_await_credit(clock))
                and self._is_pending(clock)
            )
        ]

    def finish_upload(self, key: UploadKey, arrival_ms: int) -> None:
        """Note that the last byte of `key` arrived at `arrival_ms`."""
        if clock := self._open_clocks.pop(key, None):
            clock.arrival_ms = arrival_ms

    def get_stamp_ms(self, key: UploadKey, arrival_ms: int) -> int:
        """Return the stamp of a complete upload: the deadline, if it arrived in its allowance."""
        if arrival_ms <= self._deadline_ms or not (clock := self._clocks.get(key)):
            return arrival_ms
        # One that was absent for most of the link's full time did not need the rest either.
        delay_ms = clock.delay_ms - clock.link_ms * (clock.unearned_ms > 2 * clock.delay_ms)
        is_allowed = arrival_ms <= self._compute_expiry_ms(clock, delay_ms)
        return self._deadline_ms if is_allowed else arrival_ms

    @property
    def _is_overload_credited(self) -> bool:
        """Until the deadline is near, the bytes of other keys may still refute an overload."""
        return self._now_ms >= self._deadline_ms - MIN_DELAY_MS

    @property
    def _min_lag_ms(self) -> float:
        return compute_retry_margin_ms(self._parameters, self._parameters.reveal_window_ms) / 2

    def _is_valid(self, clock: _Clock) -> bool:
        return clock.is_checked or not self._has_log

    def _is_lagging(self, clock: _Clock, size: int, arrival_ms: int) -> bool:
        """Return whether an upload has shown a pace at which it would end long after send-by."""
        end_ms = arrival_ms + clock.sending_ms * (clock.total_size - size) / size
        return clock.sending_ms >= self._min_lag_ms > self._deadline_ms - end_ms

    def _measure_full_time_ms(self, elapsed_ms: int, tick: UploadTick) -> float:
        parameters = self._parameters
        clocks = [item for item in self._open_clocks.values() if self._is_valid(item)]
        recent_ms = self._now_ms - parameters.storage_timeout_ms
        advancing_count = sum(clock.size > 0 and clock.advanced_ms > recent_ms for clock in clocks)
        full_ms = self.link.measure_full_time_ms(
            elapsed_ms, tick.link_bytes_per_s, advancing_count, parameters, tick.has_peers
        )
        key_count = len(self._clocks) - len(self._open_clocks) + len(clocks)
        advancing_count *= key_count >= _MIN_KEY_SHARE * tick.expected_count
        if self._overload.is_overloaded and self._is_overload_credited:
            full_ms = max(full_ms, elapsed_ms)
        self._overload.process_tick(
            elapsed_ms, self._now_ms, advancing_count, full_ms > 0, self._min_lag_ms
        )
        return full_ms

    def _credit_intervals(self, intervals: list[Interval]) -> None:
        """Account for past times of a full link, as far as each upload was sending then."""
        for clock in self._open_clocks.values() if intervals else ():
            first_ms, last_ms = clock.advanced_ms - clock.sending_ms, clock.advanced_ms
            sending_ms = _compute_overlap_ms(intervals, first_ms, last_ms)
            silent_ms = _compute_overlap_ms(intervals, last_ms, self._now_ms)
            silent_ms *= clock.wait_start_ms is None
            clock.unearned_ms += sending_ms + silent_ms
            clock.earned_ms += min(sending_ms, clock.size * self._ms_per_byte)
            clock.idle_ms = max(0.0, clock.idle_ms - silent_ms)
            self._settle_time(clock)

    def _settle_time(self, clock: _Clock) -> None:
        settled_ms = min(clock.earned_ms, clock.unearned_ms)
        clock.delay_ms += settled_ms
        clock.link_ms += settled_ms
        clock.unearned_ms -= settled_ms
        clock.earned_ms = min(clock.earned_ms - settled_ms, _MAX_TICK_GAP_MS)

    def _get_delay_ms(self, clock: _Clock, now_ms: int) -> float:
        start_ms = now_ms if clock.wait_start_ms is None else clock.wait_start_ms
        return clock.delay_ms + max(0, now_ms - start_ms)

    def _get_earnable_ms(self, clock: _Clock) -> float:
        """Return the time of a full link for which the remaining bytes could still account."""
        return min(clock.unearned_ms, (clock.total_size - clock.size) * self._ms_per_byte)

    def _may_await_credit(self, clock: _Clock) -> bool:
        return self._may_be_cut(clock) and (clock.arrival_ms or 0) > self._log_ms

    def _may_be_cut(self, clock: _Clock) -> bool:
        """Return whether only the log can tell if a delayed upload has stopped by its own doing."""
        return not self._has_log and clock.is_delayed

    def _compute_expiry_ms(self, clock: _Clock, delay_ms: float) -> float:
        """Half of the retry margin is for a connection on a full link, or for a move."""
        parameters, deadline_ms = self._parameters, self._deadline_ms
        margin_ms = compute_retry_margin_ms(parameters, parameters.reveal_window_ms)
        start_ms = clock.start_ms - clock.moved_ms
        is_early = start_ms <= deadline_ms - margin_ms // 2
        if not (is_early or (start_ms <= deadline_ms and (clock.has_asked or clock.moved_ms))):
            return deadline_ms
        allowance_ms = min(delay_ms + clock.moved_ms, compute_allowance_limit_ms(parameters))
        return deadline_ms + allowance_ms + self._grace_ms * is_early

    def _is_pending(self, clock: _Clock) -> bool:
        delay_ms = self._get_delay_ms(clock, self._now_ms) + self._get_earnable_ms(clock)
        time_ms = min(clock.advanced_ms, self._log_ms) if self._may_be_cut(clock) else self._now_ms
        return time_ms <= self._compute_expiry_ms(clock, delay_ms)

    def _is_idle(self, clock: _Clock) -> bool:
        """One that a link has delayed may be in a retransmission backoff of that length.

        After `REQUEST_TIMEOUT_S`, its client resumes on a new connection.
        """
        timeout_ms, delay_ms = self._parameters.storage_timeout_ms, clock.delay_ms
        backoff_ms = delay_ms + clock.stall_ms + self._get_earnable_ms(clock) / 2
        backoff_ms += timeout_ms * bool(self._grace_ms or clock.moved_ms or clock.claimed_ms)
        return clock.idle_ms > min(backoff_ms, timeout_ms + 1000 * REQUEST_TIMEOUT_S) + (
            _MAX_TICK_GAP_MS * clock.has_asked
        )

    def _check_idle_time(self, clock: _Clock, time_ms: int) -> None:
        """An allowance cannot be spent idle: after the deadline, that restarts the clock."""
        if time_ms > self._deadline_ms and self._is_idle(clock):
            clock.start_ms, clock.delay_ms, clock.unearned_ms = time_ms, 0.0, 0.0
            clock.link_ms = clock.moved_ms = clock.claimed_ms = 0


def _compute_overlap_ms(intervals: list[Interval], start_ms: int, end_ms: int) -> int:
    return sum(max(0, min(last, end_ms) - max(first, start_ms)) for first, last in intervals)
