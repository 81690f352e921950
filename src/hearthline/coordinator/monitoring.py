"""A coordinator's health report and Prometheus metrics."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hearthline.coordinator.components import Coordinator
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase


def get_health(coordinator: Coordinator) -> dict[str, object]:
    """Return the fields of `/healthz`; refuse while the coordinator is cut off or catching up."""
    coordinator.follower.require_available()
    replica = coordinator.replica
    if replica.position.index == 0:
        raise RefusedError(ErrorCode.UNAVAILABLE, "this coordinator has applied no log record yet")
    return {"name": coordinator.name, "writer": replica.writer, "log_index": replica.position.index}


class CoordinatorCollector(Collector):
    """Reads the metrics from this coordinator's replica when they are scraped."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator

    def collect(self) -> Iterator[Metric]:
        coordinator, replica = self._coordinator, self._coordinator.replica
        for name, description, value in self._read_gauges():
            yield GaugeMetricFamily(f"hearthline_{name}", description, value)
        phases = GaugeMetricFamily("hearthline_phase", "1 for the current phase.", labels=["phase"])
        for phase in Phase:
            phases.add_metric([phase], phase is replica.get_status().phase)
        yield phases
        yield CounterMetricFamily(
            "hearthline_log_entries", "Log entries applied by this process.", replica.entry_count
        )
        yield CounterMetricFamily(
            "hearthline_append_conflicts",
            "Appends that another coordinator preceded.",
            coordinator.writer.conflict_count,
        )

    def _read_gauges(self) -> list[tuple[str, str, float]]:
        coordinator, replica = self._coordinator, self._coordinator.replica
        status = replica.get_status()
        delay_ms = 0 if status.phase is Phase.FINAL else status.now_ms - status.reveal_deadline_ms
        waiter_count = replica.public_waiters.waiter_count
        return [
            ("available", "1 if the last barrier succeeded.", coordinator.follower.failure is None),
            ("writer", "1 if this coordinator appends.", replica.writer == coordinator.name),
            ("log_index", "Index of the last applied record.", replica.position.index),
            ("durable_index", "Last index in the database.", replica.database.durable_index),
            ("pending_proposals", "Requests not yet logged.", coordinator.writer.pending_count),
            ("public_long_polls", "Waiting long polls of workers.", waiter_count),
            ("trimmed_index", "Last index that this process trimmed.", replica.trimmed_index),
            ("round_number", "Number of the latest round.", status.round_number),
            ("round_commits", "Commitments in the open round.", status.commit_count),
            ("round_reveals", "Reveals in the open round.", status.reveal_count),
            ("round_delay_seconds", "Time since the reveal deadline.", max(delay_ms, 0) / 1000),
            ("remaining_rounds", "Rounds of held-out data left.", status.remaining_round_count),
            ("down_storage_nodes", "Nodes without a heartbeat.", len(status.down_storage_nodes)),
        ]
