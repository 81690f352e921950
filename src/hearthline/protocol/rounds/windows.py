"""A round's deadlines, their extension by outages, and the seal."""

from collections import Counter
from collections.abc import Collection
from copy import deepcopy

from msgspec.structs import replace

from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Deadlines, Extension, ExtensionCause, Phase, RoundOpening
from hearthline.protocol.rounds.storage_health import HeartbeatState, StorageHealth

MAX_REPEATED_WINDOWS = 4  # without a limit, outages that recur within a window would end no round
MAX_HARMLESS_SILENCE_MS = 10_000  # a worker cancels its upload to a silent node after 15 s at most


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
    """A window ends when a quorum of storage hosts has confirmed its deadline.

    A node confirms it with a heartbeat that is drained past it, unless the node was interrupted
    after the send-by time. Until then, an outage moves the deadline, even one that has passed,
    unless heartbeats show that it began after the reveal deadline.
    """

    def __init__(self, opening: RoundOpening, storage: StorageHealth) -> None:
        self.deadlines = opening.deadlines
        self._parameters = opening.parameters
        self._storage = storage
        self._durations_ms: Counter[tuple[Phase, ExtensionCause]] = Counter()
        self._had_write_quorum = True
        self._drain_idle_ms = 0
        self._opened_ms = self.deadlines.commit_deadline_ms - self._parameters.commit_window_ms
        self._phase = Phase.COMMIT  # of the first unconfirmed deadline; SCORE after both
        self._commit_close_ms = 0  # the latest, once the commit deadline is confirmed
        self._confirming_nodes: set[str] = set()
        self._interrupted_nodes: set[str] = set()
        self._lost_upload_counts: dict[str, int] = {}  # at the send-by time
        self._initial_nodes: dict[str, HeartbeatState] = {}  # when the reveal window last began
        self._abandoned_nodes: set[str] = set()  # since then, silent until uploads were cancelled
        self._log_downtime_ms = 0  # after the send-by time of the commit window
        self._repeated_ms = 0  # the parts of the reveal window that outages have repeated
        self._unobserved_ms = 0  # log gaps after the send-by time, which heartbeat ages omit
        self._has_log_stalled = False  # after the send-by time, as in a failover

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
        """Whether a quorum has confirmed the reveal deadline."""
        return self._phase is Phase.SCORE

    def is_commit_close_due(self, now_ms: int) -> bool:
        """Return whether a quorum has confirmed the commit deadline, and other nodes had time to.

        They may hold timely commits. That wait is brief, since it shortens the reveal window.
        """
        if self._phase is Phase.COMMIT:
            return False
        undrained_nodes = self._storage.get_undrained_nodes(self.deadlines.commit_deadline_ms)
        return now_ms > self._commit_close_ms or set(undrained_nodes) <= set(self._get_down_nodes())

    def process_interval(self, start_ms: int, end_ms: int, uptime_ms: int) -> None:
        """Account for the time between two batches, of which the log was up for `uptime_ms`."""
        if self.is_reveal_deadline_final:
            has_quorum = not self._count_missing_nodes()
            self._drain_idle_ms = self._drain_idle_ms + uptime_ms if has_quorum else 0
            return
        # Nodes keep their timely reveals through an outage, or else report that they lost some.
        has_ended = self._is_quorum(self._get_nodes_past_deadline() - self._interrupted_nodes)
        has_gap = uptime_ms < end_ms - start_ms
        if has_gap and not has_ended and self._record_log_gap(start_ms, end_ms):
            self._extend_window(ExtensionCause.LOG_OUTAGE, start_ms, end_ms)
            return
        self._drain_idle_ms += max(0, min(uptime_ms, end_ms - self._deadline_ms))
        if has_ended and self._count_missing_nodes():  # no node can log a reveal meanwhile
            self._drain_idle_ms = 0
        if end_ms > self._send_by_ms:
            self._unobserved_ms += end_ms - start_ms - uptime_ms
            self._has_log_stalled |= 2 * (end_ms - start_ms) > self._parameters.outage_threshold_ms
            if start_ms <= self._send_by_ms:
                self._lost_upload_counts = self._get_lost_upload_counts()
            self._classify_nodes(end_ms)
        is_short = end_ms > self._send_by_ms or not self._had_write_quorum
        timeout_ms = self._short_timeout_ms if is_short else self._parameters.storage_timeout_ms
        failed_nodes = set(self._interrupted_nodes)
        if end_ms <= self._send_by_ms:
            failed_nodes.update(self._storage.get_down_nodes(timeout_ms))
        may_repeat = self._phase is Phase.REVEAL and (
            self._repeated_ms < MAX_REPEATED_WINDOWS * self._window_ms
        )
        failed_sets = [failed_nodes]
        if may_repeat:  # simultaneous faults add up, and so do losses of partial uploads
            self._record_abandoned_nodes(end_ms)
            failed_nodes.update(self._get_recovered_nodes(end_ms))
            failed_sets.append(self._get_nodes_with_lost_uploads())
        names = self._storage.nodes.keys()
        if not (has_quorum := all(self._is_quorum(names - failed) for failed in failed_sets)):
            window_start_ms = self._deadline_ms - self._window_ms
            if may_repeat:
                self._repeated_ms += max(0, start_ms - window_start_ms)
                self._initial_nodes, self._abandoned_nodes = deepcopy(self._storage.nodes), set()
                start_ms = window_start_ms
            elif self._had_write_quorum:  # the outage began with the last heartbeat
                start_ms = max(window_start_ms, start_ms - timeout_ms)
            self._extend_window(ExtensionCause.NO_WRITE_QUORUM, start_ms, end_ms)
        self._had_write_quorum = has_quorum

    def process_heartbeats(self, now_ms: int) -> None:
        """Confirm the open window's deadline if the heartbeats of the last batch allow it."""
        if self.is_reveal_deadline_final or (delay_ms := now_ms - self._deadline_ms) <= 0:
            return
        self._classify_nodes(now_ms)
        if not self._is_quorum(self._confirming_nodes):
            return
        if self._phase is Phase.REVEAL:
            self._phase = Phase.SCORE
            return
        self._phase, self._initial_nodes = Phase.REVEAL, deepcopy(self._storage.nodes)
        self._commit_close_ms = now_ms + self._margin_ms // 4
        if delay_ms > self._margin_ms:  # no worker could reveal in that part of its window
            had_log_gap = self._drain_idle_ms < delay_ms
            cause = ExtensionCause.LOG_OUTAGE if had_log_gap else ExtensionCause.NO_WRITE_QUORUM
            self._stop_countdown(Phase.REVEAL, cause, now_ms - delay_ms, now_ms)
        self._reset_confirmation()

    def describe_drain(self, now_ms: int) -> str | None:
        """Return which storage nodes a window whose deadline has passed is waiting for."""
        if now_ms <= self._deadline_ms:
            return None
        if self._phase is not Phase.COMMIT:
            return f"storage nodes to log their reveals: {', '.join(self._get_draining_nodes())}"
        names = ", ".join(self._storage.get_undrained_nodes(self._deadline_ms))
        return f"storage nodes to confirm the commit deadline: {names}"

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
        if self._had_write_quorum:
            return None
        return "a majority of the storage hosts to recover, or their workers to leave them"

    @property
    def _window_ms(self) -> int:
        is_commit = self._phase is Phase.COMMIT
        return self._parameters.commit_window_ms if is_commit else self._parameters.reveal_window_ms

    @property
    def _deadline_ms(self) -> int:
        is_commit = self._phase is Phase.COMMIT
        return self.deadlines.commit_deadline_ms if is_commit else self.deadlines.reveal_deadline_ms

    @property
    def _margin_ms(self) -> int:
        return compute_retry_margin_ms(self._parameters, self._window_ms)

    @property
    def _send_by_ms(self) -> int:
        return self._deadline_ms - self._margin_ms

    @property
    def _short_timeout_ms(self) -> int:
        return self._limit_storage_timeout_ms(self._margin_ms)

    def _get_lost_upload_counts(self) -> dict[str, int]:
        return {name: node.lost_upload_count for name, node in self._storage.nodes.items()}

    def _get_recovered_nodes(self, now_ms: int) -> set[str]:
        """Return the nodes that have just reported a fault, whose duration a log gap can hide."""
        since_ms = now_ms - self._parameters.storage_timeout_ms
        return {
            name
            for name, initial in self._initial_nodes.items()
            if (node := self._storage.nodes.get(name))
            and node.lost_upload_count > initial.lost_upload_count
            and node.last_loss_ms >= since_ms
        }

    def _record_abandoned_nodes(self, now_ms: int) -> None:
        """Record the nodes that became silent in this reveal window for longer than workers wait.

        A worker cancels its upload after three probe intervals, which shrink toward send-by.
        """
        if (remaining_ms := self._send_by_ms - now_ms) < 0:
            return
        timeout_ms = min(MAX_HARMLESS_SILENCE_MS, 2 * self._margin_ms, remaining_ms)
        self._abandoned_nodes.update(
            name
            for name in self._storage.get_down_nodes(
                max(timeout_ms, self._parameters.storage_timeout_ms)
            )
            if (initial := self._initial_nodes.get(name))
            and self._storage.nodes[name].heartbeat_ms != initial.heartbeat_ms
        )

    def _get_nodes_with_lost_uploads(self) -> set[str]:
        """Return the nodes whose workers may need the whole reveal window to upload again."""
        restarted_nodes = {
            name
            for name, initial in self._initial_nodes.items()
            if (node := self._storage.nodes.get(name))
            and node.lost_upload_count - initial.lost_upload_count
            > node.pause_count - initial.pause_count
        }
        return restarted_nodes | self._abandoned_nodes | self._interrupted_nodes

    def _get_nodes_past_deadline(self) -> set[str]:
        """Return the nodes that have reached the log since the reveal deadline."""
        deadline_ms, nodes = self.deadlines.reveal_deadline_ms, self._storage.nodes
        is_reveal = self._phase is Phase.REVEAL
        return {name for name in nodes if is_reveal and nodes[name].sent_ms > deadline_ms}

    def _record_log_gap(self, start_ms: int, end_ms: int) -> bool:
        """Return whether the gap is an outage.

        A commit needs the log, so shorter gaps count if together they take half of its margin. They
        do so only once, or a log that is always slow would end no window.
        """
        if (
            self._phase is Phase.COMMIT
            and not self._durations_ms[self._phase, ExtensionCause.LOG_OUTAGE]
        ):
            timeout_ms = start_ms + self._parameters.outage_threshold_ms
            self._log_downtime_ms += max(0, end_ms - max(timeout_ms, self._send_by_ms))
            if 2 * self._log_downtime_ms > self._margin_ms:
                return True
        return end_ms - start_ms > self._margin_ms

    def _extend_window(self, cause: ExtensionCause, start_ms: int, end_ms: int) -> None:
        """Stop the countdown from `start_ms` to `end_ms`, and leave at least `failover_ms`."""
        start_ms = min(start_ms, self._deadline_ms - self._parameters.failover_ms)
        if start_ms < end_ms:
            self._stop_countdown(self._phase, cause, start_ms, end_ms)
        self._reset_confirmation()

    def _reset_confirmation(self) -> None:
        self._confirming_nodes, self._interrupted_nodes, self._drain_idle_ms = set(), set(), 0
        self._unobserved_ms, self._has_log_stalled = 0, False

    def _classify_nodes(self, now_ms: int) -> None:
        """A node is interrupted once it is silent, reports lost uploads, or fails to drain."""
        timeout_ms, deadline_ms = self._short_timeout_ms, self._deadline_ms
        has_timed_out = self._drain_idle_ms > max(timeout_ms, self._parameters.drain_timeout_ms)
        nodes, past_nodes = self._storage.nodes, self._get_nodes_past_deadline()
        self._confirming_nodes &= nodes.keys()
        for name in nodes.keys() - self._confirming_nodes - self._interrupted_nodes:
            has_lost_uploads = nodes[name].lost_upload_count != self._lost_upload_counts.get(name)
            max_age_ms = self._get_max_heartbeat_age_ms(nodes[name].heartbeat_ms, now_ms)
            may_be_silent = name in past_nodes and nodes[name].heartbeat_ms > 0  # 0: it stopped
            is_silent = nodes[name].heartbeat_age_ms > max_age_ms and not may_be_silent
            if has_timed_out or has_lost_uploads or is_silent:
                self._interrupted_nodes.add(name)
            elif nodes[name].drained_ms > deadline_ms:
                self._confirming_nodes.add(name)

    def _get_max_heartbeat_age_ms(self, heartbeat_ms: int, now_ms: int) -> int:
        """Return for how long a node may be silent after send-by, from `heartbeat_ms` on."""
        parameters, timeout_ms = self._parameters, self._parameters.storage_timeout_ms
        if now_ms <= self._deadline_ms or self._has_log_stalled:  # a failover delays heartbeats
            remaining_ms = parameters.failover_ms - self._unobserved_ms
            return self._limit_storage_timeout_ms(min(self._margin_ms, remaining_ms))
        if heartbeat_ms < self._deadline_ms - timeout_ms // 4:  # it missed one before the deadline
            return timeout_ms // 2
        # It may only be busy since the deadline. If it was paused before, it will report that.
        return max(timeout_ms, min(parameters.failover_ms, parameters.drain_timeout_ms // 2))

    def _is_quorum(self, names: Collection[str]) -> bool:
        """Return whether `names` are a write quorum, on half of the hosts that workers may use.

        Workers have left a host that has been silent for `drain_timeout_ms`, unless that began
        after the reveal deadline.
        """
        storage, parameters = self._storage, self._parameters
        if len(names) == len(storage.nodes):
            return True
        recent_nodes = storage.nodes.keys() - storage.get_down_nodes(parameters.drain_timeout_ms)
        recent_nodes |= self._get_nodes_past_deadline()
        quorum = compute_write_quorum(parameters.replica_count, storage.count_hosts(storage.nodes))
        host_count = storage.count_hosts(names)
        return host_count >= quorum and 2 * host_count >= storage.count_hosts(recent_nodes)

    def _get_draining_nodes(self) -> list[str]:
        """Return the undrained nodes that are up, or were in this round and have not stopped."""
        nodes, timeout_ms = self._storage.nodes, self._parameters.storage_timeout_ms
        return [
            name
            for name in self._storage.get_undrained_nodes(self.deadlines.reveal_deadline_ms)
            if nodes[name].heartbeat_ms > self._opened_ms
            or nodes[name].heartbeat_age_ms <= timeout_ms
        ]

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

    def _get_down_nodes(self) -> tuple[str, ...]:
        return self._storage.get_down_nodes(self._parameters.storage_timeout_ms)

    def _count_missing_nodes(self) -> int:
        storage = self._storage
        down_nodes = self._get_down_nodes()
        live_count = storage.count_hosts(storage.nodes.keys() - down_nodes)
        if live_count >= self._parameters.replica_count:
            return 0
        host_count = storage.count_hosts(storage.nodes)
        return max(0, compute_write_quorum(self._parameters.replica_count, host_count) - live_count)
