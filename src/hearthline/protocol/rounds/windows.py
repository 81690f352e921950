"""A round's deadlines, their extension by outages, and the seal."""

from collections import Counter

from msgspec.structs import replace

from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Deadlines, Extension, ExtensionCause, Phase, RoundOpening
from hearthline.protocol.rounds.storage_health import StorageHealth

SILENT_NODE_FAILOVER_COUNT = 2  # the seal waits this many times `failover_ms` for a silent node


def compute_retry_margin_ms(parameters: Parameters, window_ms: int) -> int:
    """Return the time from the send-by time of a window of `window_ms` to its deadline."""
    return min(parameters.failover_ms, window_ms // 2)


def compute_deadlines(parameters: Parameters, opened_ms: int) -> Deadlines:
    """Return the deadlines that a round publishes when it opens at `opened_ms`."""
    commit_ms = opened_ms + parameters.commit_window_ms
    reveal_ms = commit_ms + parameters.reveal_window_ms
    return Deadlines(
        draw_deadline_ms=opened_ms + parameters.commit_window_ms * parameters.draw_percent // 100,
        commit_deadline_ms=commit_ms,
        send_by_ms=reveal_ms - compute_retry_margin_ms(parameters, parameters.reveal_window_ms),
        reveal_deadline_ms=reveal_ms,
    )


class Windows:
    """One round's deadlines, under the rules of protocol versions 2 and 3.

    The countdown stops during an outage that began by the window's send-by time. No other fault
    moves a deadline, and none moves once a batch has passed it.
    """

    def __init__(self, opening: RoundOpening, storage: StorageHealth) -> None:
        self.deadlines = opening.deadlines
        self._parameters = opening.parameters
        self._rules = opening.protocol_rules
        self._storage = storage
        self._durations_ms: Counter[tuple[Phase, ExtensionCause]] = Counter()
        self._had_write_quorum = True
        self._drain_idle_ms = 0

    @property
    def extension_ms(self) -> int:
        """How far the reveal deadline has moved since the opening."""
        return self._durations_ms.total()

    @property
    def extensions(self) -> tuple[Extension, ...]:
        """The parts of `extension_ms`, in the order of their first occurrence."""
        return tuple(Extension(*key, total_ms) for key, total_ms in self._durations_ms.items())

    @property
    def is_reveal_deadline_final(self) -> bool:
        """Whether no fault can move the reveal deadline once it has passed."""
        return True

    def is_commit_close_due(self, now_ms: int) -> bool:
        """Return whether the commit window is over."""
        return now_ms > self.deadlines.commit_deadline_ms

    def process_heartbeats(self, now_ms: int) -> None:
        """Account for the heartbeats of a batch, on which these versions end no window."""

    def process_interval(self, start_ms: int, end_ms: int, uptime_ms: int) -> None:
        """Account for the time between two batches, of which the log was up for `uptime_ms`."""
        if start_ms > self.deadlines.reveal_deadline_ms:
            self._drain_idle_ms += uptime_ms
        elif uptime_ms == end_ms - start_ms or not self._process_log_gap(start_ms, end_ms):
            self._process_storage_health(start_ms, end_ms)

    def restart_drain_timeout(self) -> None:
        """Note that a timely reveal was logged: slow storage must not make the others late."""
        self._drain_idle_ms = 0

    def is_seal_due(self, now_ms: int) -> bool:
        """Return whether every timely reveal is logged, or the drain has timed out."""
        if now_ms <= self.deadlines.reveal_deadline_ms or self._count_missing_nodes():
            return False
        has_timed_out = self._drain_idle_ms > self._parameters.drain_timeout_ms
        return self.is_reveal_deadline_final and (has_timed_out or not self._get_draining_nodes())

    def describe_missing_quorum(self) -> str | None:
        """Return which storage nodes a write quorum lacks, if any."""
        if missing_count := self._count_missing_nodes():
            down_nodes = ", ".join(self._get_down_nodes())
            return f"{missing_count} more storage nodes for a write quorum (down: {down_nodes})"
        return None

    def describe_drain(self, now_ms: int) -> str | None:
        """Return which storage nodes the seal is waiting for, once the reveal deadline is over."""
        if now_ms > self.deadlines.reveal_deadline_ms:
            return f"storage nodes to log their reveals: {', '.join(self._get_draining_nodes())}"
        return None

    def _process_log_gap(self, start_ms: int, end_ms: int) -> bool:
        """Extend the first window in which the gap prevented a retry; return whether one moved."""
        parameters, commit_ms = self._parameters, self.deadlines.commit_deadline_ms
        for phase, window_ms, deadline_ms, gap_start_ms in (
            (Phase.COMMIT, parameters.commit_window_ms, commit_ms, start_ms),
            (
                Phase.REVEAL,
                parameters.reveal_window_ms,
                self.deadlines.reveal_deadline_ms,
                max(start_ms, commit_ms),
            ),
        ):
            margin_ms = compute_retry_margin_ms(parameters, window_ms)
            if gap_start_ms <= deadline_ms - margin_ms and end_ms - gap_start_ms > margin_ms:
                self._stop_countdown(phase, ExtensionCause.LOG_OUTAGE, gap_start_ms, end_ms)
                return True
        return False

    def _process_storage_health(self, start_ms: int, end_ms: int) -> None:
        """Stop the countdown of a window while no declarations or reveal can be stored."""
        parameters, commit_ms = self._parameters, self.deadlines.commit_deadline_ms
        phase, opened_ms, send_by_ms = Phase.REVEAL, commit_ms, self.deadlines.send_by_ms
        if end_ms <= commit_ms:
            if not self._rules.commits_declarations:
                return
            phase, opened_ms = Phase.COMMIT, commit_ms - parameters.commit_window_ms
            send_by_ms = commit_ms - compute_retry_margin_ms(
                parameters, parameters.commit_window_ms
            )
        timeout_ms = self._get_outage_timeout_ms(phase, end_ms)
        has_write_quorum = not self._count_missing_nodes(timeout_ms)
        if not has_write_quorum:
            if self._had_write_quorum:  # the outage began with the last heartbeat
                start_ms = max(opened_ms, start_ms - timeout_ms)
            if start_ms <= send_by_ms:
                self._stop_countdown(phase, ExtensionCause.NO_WRITE_QUORUM, start_ms, end_ms)
        self._had_write_quorum = has_write_quorum

    def _get_outage_timeout_ms(self, phase: Phase, now_ms: int) -> int:
        """Return the heartbeat age above which a node does not count toward the write quorum.

        In a short reveal window, an outage that began by the send-by time is younger than
        `storage_timeout_ms` at the deadline. A live node sends two heartbeats in half of that.
        """
        timeout_ms, deadlines = self._parameters.storage_timeout_ms, self.deadlines
        is_due = now_ms > deadlines.reveal_deadline_ms or not self._had_write_quorum
        if self._rules.extends_short_windows and phase is Phase.REVEAL and is_due:
            margin_ms = deadlines.reveal_deadline_ms - deadlines.send_by_ms
            return self._limit_storage_timeout_ms(margin_ms)
        return timeout_ms

    def _limit_storage_timeout_ms(self, margin_ms: int) -> int:
        timeout_ms = self._parameters.storage_timeout_ms
        return min(timeout_ms, max(timeout_ms // 2, margin_ms))

    def _stop_countdown(
        self, phase: Phase, cause: ExtensionCause, start_ms: int, end_ms: int
    ) -> None:
        duration_ms, deadlines = end_ms - start_ms, self.deadlines
        self._durations_ms[phase, cause] += duration_ms
        if phase is Phase.COMMIT:
            if start_ms <= deadlines.draw_deadline_ms:
                deadlines = replace(
                    deadlines, draw_deadline_ms=deadlines.draw_deadline_ms + duration_ms
                )
            deadlines = replace(
                deadlines, commit_deadline_ms=deadlines.commit_deadline_ms + duration_ms
            )
        self.deadlines = replace(
            deadlines,
            send_by_ms=deadlines.send_by_ms + duration_ms,
            reveal_deadline_ms=deadlines.reveal_deadline_ms + duration_ms,
        )

    def _get_draining_nodes(self) -> list[str]:
        """Return the nodes that may hold unlogged timely reveals and are expected to log them.

        If `replica_count` or more nodes went down within the reveal window, overloaded
        coordinators are a likelier cause than so many crashes, so those are awaited too. So
        is, briefly, a node that went down after the send-by time: it may only be slow, and its
        senders had no time to choose another.
        """
        down_nodes, deadlines = set(self._get_down_nodes()), self.deadlines
        undrained = self._storage.get_undrained_nodes(deadlines.reveal_deadline_ms)
        live_nodes = [name for name in undrained if name not in down_nodes]
        recently_down = [
            name
            for name in undrained
            if name in down_nodes
            and self._storage.nodes[name].heartbeat_ms > deadlines.commit_deadline_ms
        ]
        is_correlated = self._storage.count_hosts(recently_down) >= self._parameters.replica_count
        awaited = recently_down if is_correlated else []
        parameters = self._parameters
        timeout_ms = SILENT_NODE_FAILOVER_COUNT * parameters.failover_ms
        if self._rules.awaits_silent_storage and self._drain_idle_ms <= timeout_ms:
            since_ms = max(0, deadlines.send_by_ms - parameters.storage_timeout_ms)
            nodes = self._storage.nodes
            awaited += [name for name in undrained if nodes[name].heartbeat_ms > since_ms]
        return list(dict.fromkeys(live_nodes + awaited))

    def _get_down_nodes(self) -> tuple[str, ...]:
        return self._storage.get_down_nodes(self._parameters.storage_timeout_ms)

    def _count_missing_nodes(self, timeout_ms: int | None = None) -> int:
        storage = self._storage
        down_nodes = storage.get_down_nodes(timeout_ms or self._parameters.storage_timeout_ms)
        live_count = storage.count_hosts(storage.nodes.keys() - down_nodes)
        if live_count >= self._parameters.replica_count:
            return 0
        host_count = storage.count_hosts(storage.nodes)
        return max(0, compute_write_quorum(self._parameters.replica_count, host_count) - live_count)
