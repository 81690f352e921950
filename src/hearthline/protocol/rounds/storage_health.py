"""Which storage nodes are up, as far as the log shows."""

import msgspec

from hearthline.protocol.genesis import StorageNode


class NodeHealth(msgspec.Struct):
    """The age and content of one node's last heartbeat."""

    silence_ms: int = 0
    drained_ms: int = 0
    heartbeat_ms: int = 0  # the pool time at which it was logged


class StorageHealth(msgspec.Struct):
    """Heartbeats of the pool's storage nodes, by name."""

    nodes: dict[str, NodeHealth] = {}

    def set_nodes(self, nodes: tuple[StorageNode, ...]) -> None:
        """Track exactly `nodes`."""
        self.nodes = {node.name: self.nodes.get(node.name, NodeHealth()) for node in nodes}

    def add_elapsed_time(self, elapsed_ms: int) -> None:
        """Count `elapsed_ms`, during which the log accepted heartbeats, as silence."""
        for health in self.nodes.values():
            health.silence_ms += elapsed_ms

    def process_heartbeat(self, name: str, drained_ms: int, now_ms: int) -> None:
        """Record a heartbeat; one from a node outside the pool is ignored."""
        if health := self.nodes.get(name):
            health.silence_ms, health.heartbeat_ms = 0, now_ms
            health.drained_ms = max(health.drained_ms, min(drained_ms, now_ms))

    def get_down_nodes(self, timeout_ms: int) -> tuple[str, ...]:
        """Return the nodes that have been silent for more than `timeout_ms`."""
        return tuple(name for name, node in self.nodes.items() if node.silence_ms > timeout_ms)

    def get_undrained_nodes(self, deadline_ms: int) -> list[str]:
        """Return the nodes that may hold an unlogged reveal that arrived by `deadline_ms`."""
        return [name for name, node in self.nodes.items() if node.drained_ms <= deadline_ms]
