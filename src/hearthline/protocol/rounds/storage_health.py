"""Which storage nodes are up, as far as the log shows."""

from collections.abc import Iterable
from functools import cached_property

import msgspec

from hearthline.protocol.entries import HeartbeatEntry, StorageStopped
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters

MAX_HEARTBEAT_INTERVAL_MS = 500


def compute_heartbeat_interval_ms(parameters: Parameters) -> int:
    """Return the time between two periodic heartbeats of a node."""
    return min(MAX_HEARTBEAT_INTERVAL_MS, parameters.storage_timeout_ms // 4)


def compute_heartbeat_lag_ms(parameters: Parameters) -> int:
    """Return the time from a node's last sign of life by which its silence has surely begun."""
    return 3 * compute_heartbeat_interval_ms(parameters) // 2


def compute_connection_timeout_ms(parameters: Parameters) -> int:
    """Return the heartbeat age from which workers leave a node, well before it counts as down."""
    return 2 * parameters.storage_timeout_ms // 3


def is_heartbeat_current(
    acknowledged_ms: int | None, deadline_ms: int, logged_ms: int, parameters: Parameters
) -> bool:
    """Return whether a heartbeat can report every interruption that began by `deadline_ms`.

    One that a cut has delayed until `logged_ms` does not know of that cut.
    """
    if acknowledged_ms is None or acknowledged_ms > deadline_ms:
        return True
    return logged_ms - acknowledged_ms <= parameters.storage_timeout_ms // 2


class HeartbeatState(msgspec.Struct):
    """The age and content of one node's last heartbeat."""

    heartbeat_age_ms: int = 0  # without gaps in the log
    drained_ms: int = 0
    heartbeat_ms: int = 0  # the pool time at which it was logged
    lost_upload_count: int = 0  # heartbeats that reported lost uploads or an interruption
    host: str | msgspec.UnsetType = msgspec.UNSET
    is_stopped: bool = False  # since then, its port has accepted no connection
    probed_ms: int = 0  # the start of the latest probe that showed that


class StorageLags(msgspec.Struct, frozen=True):
    """How far each storage node that is not down is behind, so that the others can spare it."""

    backlogs_ms: dict[str, int]  # `HeartbeatEntry.backlog_ms`
    silences_ms: dict[str, int]  # the age of the last heartbeat, if that of most others is far less


class StorageHealth(msgspec.Struct, dict=True):
    """Heartbeats of the pool's storage nodes, by name."""

    nodes: dict[str, HeartbeatState] = {}
    uptime_ms: int = 0  # the pool time without gaps in the log

    def set_nodes(self, nodes: tuple[StorageNode, ...]) -> None:
        """Track exactly `nodes`."""
        self.nodes = {node.name: self.nodes.get(node.name, HeartbeatState()) for node in nodes}
        for node in nodes:
            self.nodes[node.name].host = node.host
        self.__dict__.pop("_hosts", None)

    @cached_property
    def _hosts(self) -> dict[str, str]:
        return {name: node.host or name for name, node in self.nodes.items()}

    @cached_property
    def _backlogs_ms(self) -> dict[str, int]:
        """Not part of the state: each heartbeat renews it."""
        return {}

    def get_host(self, name: str) -> str:
        """Return the host of the node `name`."""
        return self._hosts[name]

    def count_hosts(self, names: Iterable[str]) -> int:
        """Return on how many hosts the nodes `names` run."""
        return len(set(map(self._hosts.__getitem__, names)))

    def add_elapsed_time(self, elapsed_ms: int) -> None:
        """Age every heartbeat by `elapsed_ms`, during which the log accepted entries."""
        self.uptime_ms += elapsed_ms
        for node in self.nodes.values():
            node.heartbeat_age_ms += elapsed_ms

    def process_heartbeat(self, entry: HeartbeatEntry, now_ms: int) -> None:
        """Record a heartbeat; one from a node outside the pool is ignored."""
        if node := self.nodes.get(entry.node):
            node.heartbeat_age_ms, node.heartbeat_ms, node.is_stopped = 0, now_ms, False
            node.drained_ms = max(node.drained_ms, min(entry.drained_ms, now_ms))
            node.lost_upload_count += entry.has_lost_uploads or bool(entry.interruptions)
            self._backlogs_ms[entry.node] = entry.backlog_ms

    def process_stop(self, entry: StorageStopped) -> None:
        """Record that no seal needs to wait for the node while it is silent."""
        if node := self.nodes.get(entry.node):
            node.is_stopped, node.probed_ms = True, max(node.probed_ms, entry.probed_ms)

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

    def describe_lags(self, timeout_ms: int) -> StorageLags:
        """Return the lags of the nodes whose last heartbeat is at most `timeout_ms` old."""
        ages_ms = {name: node.heartbeat_age_ms for name, node in self.nodes.items()}
        ages_ms = {name: age_ms for name, age_ms in ages_ms.items() if age_ms <= timeout_ms}
        silent_names = self.get_silent_nodes(timeout_ms) if ages_ms else set()
        return StorageLags(
            {name: ms for name, ms in self._backlogs_ms.items() if ms and name in ages_ms},
            {name: age_ms for name, age_ms in ages_ms.items() if name in silent_names},
        )

    def get_undrained_nodes(self, deadline_ms: int) -> list[str]:
        """Return the nodes that have not reported on all messages that arrived by `deadline_ms`."""
        return [name for name, node in self.nodes.items() if node.drained_ms <= deadline_ms]
