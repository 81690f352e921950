"""Which storage nodes are up, as far as the log shows."""

from collections.abc import Iterable

import msgspec

from hearthline.protocol.entries import HeartbeatEntry, StorageStopped
from hearthline.protocol.genesis import StorageNode


class HeartbeatState(msgspec.Struct):
    """The age and content of one node's last heartbeat."""

    heartbeat_age_ms: int = 0  # without gaps in the log
    drained_ms: int = 0
    heartbeat_ms: int = 0  # the pool time at which it was logged; 0 once the node has stopped
    lost_upload_count: int = 0  # heartbeats that reported a restart or a failed write
    host: str | msgspec.UnsetType = msgspec.UNSET
    sent_ms: int = 0  # the latest pool time at which the node sent a logged heartbeat
    pause_count: int = 0  # the part of `lost_upload_count` that reported only a pause
    last_loss_ms: int = 0  # when `lost_upload_count` last increased


class StorageHealth(msgspec.Struct):
    """Heartbeats of the pool's storage nodes, by name."""

    nodes: dict[str, HeartbeatState] = {}

    def set_nodes(self, nodes: tuple[StorageNode, ...]) -> None:
        """Track exactly `nodes`."""
        self.nodes = {node.name: self.nodes.get(node.name, HeartbeatState()) for node in nodes}
        for node in nodes:
            self.nodes[node.name].host = node.host

    def count_hosts(self, names: Iterable[str]) -> int:
        """Return on how many hosts the nodes `names` run."""
        return len({self.nodes[name].host or name for name in names})

    def add_elapsed_time(self, elapsed_ms: int) -> None:
        """Age every heartbeat by `elapsed_ms`, during which the log accepted entries."""
        for node in self.nodes.values():
            node.heartbeat_age_ms += elapsed_ms

    def process_heartbeat(self, entry: HeartbeatEntry, now_ms: int, max_lead_ms: int) -> None:
        """Record a heartbeat; one from a node outside the pool is ignored.

        The pool time stops while no coordinator runs. If the node's clock is over `max_lead_ms`
        ahead, it has waited out such an outage, in which it gives up commits.
        """
        if node := self.nodes.get(entry.node):
            node.heartbeat_age_ms, node.heartbeat_ms = 0, now_ms
            node.drained_ms = max(node.drained_ms, min(entry.drained_ms, now_ms))
            node.sent_ms = max(node.sent_ms, node.drained_ms, min(entry.sent_ms, now_ms))
            if entry.has_lost_uploads or entry.sent_ms > now_ms + max_lead_ms:
                node.lost_upload_count, node.last_loss_ms = node.lost_upload_count + 1, now_ms
            node.pause_count += entry.has_lost_uploads and entry.was_only_paused

    def process_stop(self, entry: StorageStopped) -> None:
        """Record that no seal needs to wait for the node while it is down."""
        if node := self.nodes.get(entry.node):
            node.heartbeat_ms = 0

    def get_down_nodes(self, timeout_ms: int) -> tuple[str, ...]:
        """Return the nodes whose last heartbeat is older than `timeout_ms`."""
        return tuple(
            name for name, node in self.nodes.items() if node.heartbeat_age_ms > timeout_ms
        )

    def get_silent_nodes(self, timeout_ms: int) -> set[str]:
        """Return the nodes whose last heartbeat is `timeout_ms` / 3 older than that of a third.

        This suspects a node long before it is down, and none if all heartbeats are late.
        """
        ages_ms = sorted(node.heartbeat_age_ms for node in self.nodes.values())
        limit_ms = ages_ms[len(ages_ms) // 3] + timeout_ms // 3
        return {name for name, node in self.nodes.items() if node.heartbeat_age_ms > limit_ms}

    def get_undrained_nodes(self, deadline_ms: int) -> list[str]:
        """Return the nodes that may hold an unlogged reveal that arrived by `deadline_ms`."""
        return [name for name, node in self.nodes.items() if node.drained_ms <= deadline_ms]
