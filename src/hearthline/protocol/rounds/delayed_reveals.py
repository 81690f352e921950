"""The reveals that storage nodes delay, and the time that their workers get if a node fails."""

from collections.abc import Container

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.storage_health import StorageHealth

MIN_ALLOWANCE_LIMIT_MS = 300_000

_ALLOWANCE_WINDOW_COUNT = 10


def compute_allowance_limit_ms(parameters: Parameters) -> int:
    """Return for how long past the reveal deadline an upload that storage delays may end."""
    return max(MIN_ALLOWANCE_LIMIT_MS, _ALLOWANCE_WINDOW_COUNT * parameters.reveal_window_ms)


class DelayedReveals:
    """What each node's latest heartbeat says about them. Workers leave a node in `timeout_ms`."""

    def __init__(self, storage: StorageHealth, timeout_ms: int) -> None:
        self.timeout_ms = timeout_ms
        self.resend_ms = 0  # the time left for the workers of a node that has restarted
        self._storage = storage
        self._heartbeats: dict[str, HeartbeatEntry] = {}

    def add_elapsed_time(self, uptime_ms: int) -> None:
        """Count down `resend_ms` by `uptime_ms`, during which the log accepted entries."""
        self.resend_ms = max(0, self.resend_ms - uptime_ms)

    def process_heartbeat(self, entry: HeartbeatEntry) -> bool:
        """Record `entry`, and return whether its node has sent no later one."""
        if entry.has_lost_uploads and self.has_reveals(entry.node):
            age_ms = self._storage.nodes[entry.node].heartbeat_age_ms
            self.resend_ms = max(self.resend_ms, self.timeout_ms - age_ms)
        latest = self._heartbeats.get(entry.node)
        if is_latest := latest is None or entry.sent_ms > latest.sent_ms or entry.has_lost_uploads:
            self._heartbeats[entry.node] = entry
        return is_latest

    def has_reveals(self, name: str) -> bool:
        """Return whether the workers of `name` would need time past the deadline if it failed."""
        entry = self._heartbeats.get(name)
        return entry is not None and (entry.has_delayed_uploads or entry.has_delayed_reveals)

    def awaits_workers(self, name: str, unrevealed_keys: Container[PublicKey]) -> bool:
        """Like `has_reveals`, but not once the log has each reveal that the node has named."""
        if not self.has_reveals(name):
            return False
        keys = self._heartbeats[name].delayed_keys
        return not keys or any(key in unrevealed_keys for key in keys)

    def list_receiving_nodes(self) -> list[str]:
        """Return the nodes that had an incomplete upload within its allowance."""
        return [name for name, entry in self._heartbeats.items() if entry.has_delayed_uploads]
