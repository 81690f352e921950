"""The commit and reveal deadlines, their extension after faults, and the seal."""

from dataclasses import dataclass

from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from hearthline.protocol.rounds.storage_health import StorageHealth


@dataclass(slots=True)
class _Window:
    """A window of `phase`. Retries have the time from `base_ms` to `deadline_ms`."""

    phase: Phase
    base_ms: int
    deadline_ms: int


class Windows:
    """One round's deadlines. Only faults on the operator's side move them.

    An outage stops the countdown. Any other fault only grants time for retries, which is counted
    from the base deadline. All grants therefore overlap, and none adds to another.
    """

    def __init__(self, parameters: Parameters, storage: StorageHealth, opened_ms: int) -> None:
        commit_ms = opened_ms + parameters.commit_window_ms
        reveal_ms = commit_ms + parameters.reveal_window_ms
        self._commit = _Window(Phase.COMMIT, commit_ms, commit_ms)
        self._reveal = _Window(Phase.REVEAL, reveal_ms, reveal_ms)
        self._parameters = parameters
        self._storage = storage
        self._durations_ms: dict[tuple[Phase, ExtensionCause, str | None], int] = {}
        self._drain_extension_ms = 0
        self._down_nodes: tuple[str, ...] = ()
        self._wait_for_silent_until_ms = -1

    @property
    def commit_deadline_ms(self) -> int:
        """The last pool time at which a commit is timely."""
        return self._commit.deadline_ms

    @property
    def reveal_deadline_ms(self) -> int:
        """The last pool time at which the arrival of a reveal is timely."""
        return self._reveal.deadline_ms

    @property
    def extension_ms(self) -> int:
        """How far the reveal deadline has moved since the opening."""
        return sum(self._durations_ms.values())

    @property
    def extensions(self) -> tuple[Extension, ...]:
        """The parts of `extension_ms`, in the order of their first occurrence."""
        return tuple(Extension(*key, total_ms) for key, total_ms in self._durations_ms.items())

    def process_log_gap(self, start_ms: int, end_ms: int, outage_ms: int) -> None:
        """Account for `outage_ms` without appends between the batches at `start_ms` and `end_ms`.

        A short gap loses nothing: workers train meanwhile, and storage nodes stop the arrival
        clocks of waiting uploads. A busy writer causes many, so they must not add up.
        """
        window = self._commit if start_ms <= self.commit_deadline_ms else self._reveal
        if start_ms > window.deadline_ms:
            self._drain_extension_ms += outage_ms
            return
        failover_ms, cause = self._parameters.failover_ms, ExtensionCause.LOG_STALL
        if end_ms - start_ms > failover_ms // 2:
            cause = ExtensionCause.LOG_OUTAGE
            self._stop_countdown(window, outage_ms, cause)
        retry_end_ms = end_ms + min(outage_ms, failover_ms)
        self._allow_retries(window, min(retry_end_ms, window.base_ms + failover_ms), cause)

    def open_reveal_window(self) -> None:
        """Note the storage nodes that are already down; clients avoid them from the start."""
        self._down_nodes = self.get_down_nodes()

    def process_storage_faults(self, now_ms: int, elapsed_ms: int) -> None:
        """React to nodes that went down, and stop the countdown while no reveal can be stored."""
        previous_nodes, self._down_nodes = set(self._down_nodes), self.get_down_nodes()
        for name in self._down_nodes:
            if name not in previous_nodes:
                self._process_lost_uploads(name, now_ms, ExtensionCause.STORAGE_DOWN)
        # One silent node has probably failed. Several probably wait for overloaded coordinators,
        # with timely reveals that their senders could not repeat on another node.
        if len(self._get_silent_nodes()) > 1:
            self._wait_for_silent_until_ms = now_ms + self._parameters.failover_ms
        window, cause = self._reveal, ExtensionCause.NO_WRITE_QUORUM
        if self._count_missing_nodes() and self._storage.get_undrained_nodes(window.deadline_ms):
            self._stop_countdown(window, elapsed_ms, cause)
            self._allow_retries(window, now_ms + self._parameters.failover_ms, cause)

    def process_heartbeat(self, entry: HeartbeatEntry, now_ms: int) -> None:
        """Allow retries after the faults that `entry` reports, before `StorageHealth` has it."""
        if entry.node not in self._storage.nodes:
            return
        if entry.has_lost_uploads:
            self._process_lost_uploads(entry.node, now_ms, ExtensionCause.STORAGE_ERROR)
        base_ms = self._reveal.base_ms
        for start_ms, end_ms in entry.stalls:
            if start_ms <= base_ms:
                duration_ms = min(end_ms - start_ms, self._parameters.failover_ms)
                retry_end_ms = min(end_ms, base_ms) + duration_ms
                self._allow_retries(
                    self._reveal, retry_end_ms, ExtensionCause.STORAGE_STALL, entry.node
                )

    def restart_drain_timeout(self, now_ms: int) -> None:
        """Note a timely reveal logged at `now_ms`: slow storage must not make the others late."""
        self._drain_extension_ms = max(self._drain_extension_ms, now_ms - self.reveal_deadline_ms)

    def is_seal_due(self, now_ms: int) -> bool:
        """Return whether every timely reveal is logged, or the drain has timed out."""
        if now_ms <= self.reveal_deadline_ms or self._count_missing_nodes():
            return False
        drain_ms = now_ms - self.reveal_deadline_ms - self._drain_extension_ms
        return drain_ms > self._parameters.drain_timeout_ms or not self._get_draining_nodes(now_ms)

    def describe_missing_quorum(self) -> str | None:
        """Return which storage nodes a write quorum lacks, if any."""
        if missing_count := self._count_missing_nodes():
            down_nodes = ", ".join(self.get_down_nodes())
            return f"{missing_count} more storage nodes for a write quorum (down: {down_nodes})"
        return None

    def describe_drain(self, now_ms: int) -> str | None:
        """Return which storage nodes the seal is waiting for, once the reveal deadline is over."""
        if now_ms > self.reveal_deadline_ms:
            names = ", ".join(self._get_draining_nodes(now_ms))
            return f"storage nodes to log their reveals: {names}"
        return None

    def get_down_nodes(self) -> tuple[str, ...]:
        """Return the storage nodes without a recent heartbeat."""
        return self._storage.get_down_nodes(self._parameters.storage_timeout_ms)

    def _process_lost_uploads(self, name: str, now_ms: int, cause: ExtensionCause) -> None:
        """Give the last worker that can have sent a timely upload to `name` time to fail over."""
        health, base_ms = self._storage.nodes[name], self._reveal.base_ms
        if health.drained_ms > self.reveal_deadline_ms:
            return
        start_ms = min(now_ms, base_ms)
        if health.drained_ms <= base_ms:  # senders wait for as long as the node logs its backlog
            latest_ms = base_ms + self._parameters.drain_timeout_ms
            start_ms = max(start_ms, min(health.heartbeat_ms, latest_ms))
        self._allow_retries(self._reveal, start_ms + self._parameters.failover_ms, cause, name)

    def _stop_countdown(self, window: _Window, duration_ms: int, cause: ExtensionCause) -> None:
        window.base_ms += duration_ms
        self._allow_retries(window, window.deadline_ms + duration_ms, cause)

    def _allow_retries(
        self, window: _Window, end_ms: int, cause: ExtensionCause, node: str | None = None
    ) -> None:
        """Keep `window` open until `end_ms`. The reveal window follows the commit window."""
        if (duration_ms := end_ms - window.deadline_ms) <= 0:
            return
        window.deadline_ms = end_ms
        if window is self._commit:
            self._reveal.base_ms += duration_ms
            self._reveal.deadline_ms += duration_ms
        key = (window.phase, cause, node)
        self._durations_ms[key] = self._durations_ms.get(key, 0) + duration_ms

    def _get_silent_nodes(self) -> list[str]:
        """Return the undrained down nodes that were up shortly before the deadline, or after it."""
        earliest_ms = self._reveal.base_ms - self._parameters.drain_timeout_ms
        return [
            name
            for name in self._down_nodes
            if (health := self._storage.nodes.get(name))
            and health.heartbeat_ms > max(earliest_ms, 0)
            and health.drained_ms <= self.reveal_deadline_ms
        ]

    def _get_draining_nodes(self, now_ms: int) -> list[str]:
        ignored_nodes = set(self.get_down_nodes())
        if now_ms <= self._wait_for_silent_until_ms:
            ignored_nodes.difference_update(self._get_silent_nodes())
        undrained_nodes = self._storage.get_undrained_nodes(self.reveal_deadline_ms)
        return [name for name in undrained_nodes if name not in ignored_nodes]

    def _count_missing_nodes(self) -> int:
        node_count = len(self._storage.nodes)
        quorum = compute_write_quorum(self._parameters.replica_count, node_count)
        return max(0, quorum - node_count + len(self.get_down_nodes()))
