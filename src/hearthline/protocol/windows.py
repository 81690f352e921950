"""The commit and reveal deadlines, their extension after outages, and the seal."""

from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.storage_health import StorageHealth

MAX_RETRY_GRANTS = 2  # per round, so that a log that is always slow still ends rounds


class Windows:
    """One round's deadlines. Only faults on the operator's side move them."""

    def __init__(self, parameters: Parameters, storage: StorageHealth, opened_ms: int) -> None:
        self.commit_deadline_ms = opened_ms + parameters.commit_window_ms
        self.reveal_deadline_ms = self.commit_deadline_ms + parameters.reveal_window_ms
        self.extension_ms = 0
        self._parameters = parameters
        self._storage = storage
        self._drain_extension_ms = 0
        self._retry_grant_count = 0
        self._failed_nodes: set[str] = set()
        self._interrupted_nodes: set[str] = set()

    def process_log_outage(self, start_ms: int, duration_ms: int) -> None:
        """Extend the window that was open at `start_ms` by `duration_ms`."""
        duration_ms += self._grant_retry_time(start_ms, duration_ms)
        if start_ms <= self.commit_deadline_ms:
            self.commit_deadline_ms += duration_ms
        if start_ms <= self.reveal_deadline_ms:
            self._extend_reveal_window(duration_ms)
        else:
            self._drain_extension_ms += duration_ms

    def open_reveal_window(self) -> None:
        """Note the storage nodes that are already down; clients avoid them from the start."""
        self._failed_nodes = set(self.get_down_nodes())

    def process_storage_faults(self, now_ms: int, elapsed_ms: int) -> None:
        """Stop the reveal window's countdown while no reveal can be stored.

        A node that fails near the deadline may lose uploads in flight, so their senders get
        `storage_timeout_ms` to retry, once per node and round.
        """
        down_nodes = self.get_down_nodes()
        if not down_nodes:
            return
        if self._count_missing_nodes():
            self._extend_reveal_window(elapsed_ms)
        undrained_nodes = self._storage.get_undrained_nodes(self.reveal_deadline_ms)
        if failed_nodes := set(down_nodes).intersection(undrained_nodes) - self._failed_nodes:
            self._failed_nodes |= failed_nodes
            retry_end_ms = now_ms + self._parameters.storage_timeout_ms
            self._extend_reveal_window(max(0, retry_end_ms - self.reveal_deadline_ms))

    def process_storage_interruption(self, name: str, retry_end_ms: int) -> None:
        """Allow retries after a fault too short to mark node `name` down, once per round."""
        undrained_nodes = set(self._storage.get_undrained_nodes(self.reveal_deadline_ms))
        duration_ms = retry_end_ms - self.reveal_deadline_ms
        if duration_ms > 0 and name in undrained_nodes - self._interrupted_nodes:
            self._interrupted_nodes.add(name)
            self._extend_reveal_window(duration_ms)

    def restart_drain_timeout(self, now_ms: int) -> None:
        """Note a timely reveal logged at `now_ms`: slow storage must not make the others late."""
        self._drain_extension_ms = max(self._drain_extension_ms, now_ms - self.reveal_deadline_ms)

    def is_seal_due(self, now_ms: int) -> bool:
        """Return whether every timely reveal is logged, or the drain has timed out."""
        if now_ms <= self.reveal_deadline_ms or self._count_missing_nodes():
            return False
        drain_ms = now_ms - self.reveal_deadline_ms - self._drain_extension_ms
        return drain_ms > self._parameters.drain_timeout_ms or not self._get_draining_nodes()

    def describe_delay(self, now_ms: int) -> str | None:
        """Return what the reveal phase is waiting for, other than its deadline."""
        if missing_count := self._count_missing_nodes():
            down_nodes = ", ".join(self.get_down_nodes())
            return f"{missing_count} more storage nodes for a write quorum (down: {down_nodes})"
        if now_ms > self.reveal_deadline_ms:
            return f"storage nodes to log their reveals: {', '.join(self._get_draining_nodes())}"
        return None

    def _grant_retry_time(self, start_ms: int, duration_ms: int) -> int:
        """Return the extra time for retries after an outage that began just before a deadline."""
        is_commit = start_ms <= self.commit_deadline_ms
        deadline_ms = self.commit_deadline_ms if is_commit else self.reveal_deadline_ms
        retry_end_ms = start_ms + min(duration_ms, self._parameters.storage_timeout_ms)
        if (
            self._retry_grant_count == MAX_RETRY_GRANTS
            or not start_ms <= deadline_ms < retry_end_ms
        ):
            return 0
        self._retry_grant_count += 1
        return retry_end_ms - deadline_ms

    def _extend_reveal_window(self, duration_ms: int) -> None:
        self.reveal_deadline_ms += duration_ms
        self.extension_ms += duration_ms

    def get_down_nodes(self) -> tuple[str, ...]:
        """Return the storage nodes without a recent heartbeat."""
        return self._storage.get_down_nodes(self._parameters.storage_timeout_ms)

    def _get_draining_nodes(self) -> list[str]:
        down_nodes = self.get_down_nodes()
        undrained_nodes = self._storage.get_undrained_nodes(self.reveal_deadline_ms)
        return [name for name in undrained_nodes if name not in down_nodes]

    def _count_missing_nodes(self) -> int:
        node_count = len(self._storage.nodes)
        quorum = compute_write_quorum(self._parameters.replica_count, node_count)
        return max(0, quorum - node_count + len(self.get_down_nodes()))
