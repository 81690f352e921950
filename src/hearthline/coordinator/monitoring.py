"""A coordinator's health report and Prometheus metrics."""

from collections.abc import Iterator
from contextlib import suppress

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.log_reader import NO_QUORUM_REASON
from hearthline.coordinator.pool_api import read_signed_header
from hearthline.coordinator.replication.supervisor import SLOW_UPLINK_REASON
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import Phase, RoundHeader, count_paid_updates
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.measurements import LOSS_SCALE


def describe_failure(coordinator: Coordinator) -> str | None:
    """Return why `coordinator` cannot use the log, its database or its files; else None."""
    return (
        coordinator.reader.describe_failure()
        or coordinator.replica.database.describe_failure()
        or coordinator.held_out.stall_detector.describe_stall()
    )


def get_peer_failures(coordinator: Coordinator) -> dict[str, str]:
    """Return a sentence about each failed peer; none if the own uplink is what delays them.

    A stalled log makes all coordinators unavailable, so that names no peer.
    """
    own_failure, failures = coordinator.reader.failure or "", coordinator.peer_health.failures
    if NO_QUORUM_REASON in own_failure:
        failures = {name: text for name, text in failures.items() if NO_QUORUM_REASON not in text}
    return {} if SLOW_UPLINK_REASON in own_failure else failures


def get_health(coordinator: Coordinator) -> dict[str, object]:
    """Return the fields of `/healthz`; refuse while the coordinator cannot do its work."""
    if failure := describe_failure(coordinator):
        raise RefusedError(ErrorCode.UNAVAILABLE, failure)
    replica = coordinator.replica
    if replica.position.index == 0:
        raise RefusedError(ErrorCode.UNAVAILABLE, "this coordinator has applied no log record yet")
    return {"name": coordinator.name, "writer": replica.writer, "log_index": replica.position.index}


class CoordinatorCollector(Collector):
    """Reads the metrics from this coordinator's replica when they are scraped."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._header: RoundHeader | None = None
        self._evaluation_loss: int | None = None

    async def follow_rounds(self) -> None:
        """Keep the latest final round's header, until cancelled."""
        replica = self._coordinator.replica
        while True:
            if not replica.has_unconfirmed_round:
                with suppress(RefusedError):
                    number = replica.machine.pool.final_round_number
                    self._header, _ = await read_signed_header(self._coordinator, number)
            if self._header is not None and self._header.evaluation_loss is not None:
                self._evaluation_loss = self._header.evaluation_loss
            await replica.waiters.wait_for_topic("final")

    def collect(self) -> Iterator[Metric]:
        coordinator, replica = self._coordinator, self._coordinator.replica
        for name, description, value in (*self._read_gauges(), *self._read_round_gauges()):
            yield GaugeMetricFamily(f"hearthline_{name}", description, value)
        phases = GaugeMetricFamily("hearthline_phase", "1 for the current phase.", labels=["phase"])
        for phase in Phase:
            phases.add_metric([phase], phase is replica.get_status().phase)
        yield phases
        yield from self._collect_faults()
        fallbacks = GaugeMetricFamily(
            "hearthline_final_round_fallback",
            "1 for the reason why the latest final round fell back.",
            labels=["reason"],
        )
        for reason in FallbackReason:
            fallbacks.add_metric(
                [reason], bool(self._header and self._header.fallback_reason is reason)
            )
        yield fallbacks
        yield CounterMetricFamily(
            "hearthline_log_entries", "Log entries applied by this process.", replica.entry_count
        )
        yield CounterMetricFamily(
            "hearthline_append_conflicts",
            "Appends that another coordinator preceded.",
            coordinator.writer.conflict_count,
        )

    def _collect_faults(self) -> Iterator[Metric]:
        replica, failures = self._coordinator.replica, get_peer_failures(self._coordinator)
        status, pool = replica.get_status(), replica.machine.pool
        slow_names = status.slow_storage_nodes + status.congested_storage_nodes
        for name, description, node_names in (
            ("down_storage_node", "node without a heartbeat", status.down_storage_nodes),
            ("slow_storage_node", "node whose link or disk is slow", slow_names),
            ("down_coordinator", "peer that is silent, slow or unavailable", sorted(failures)),
        ):
            family = GaugeMetricFamily(
                f"hearthline_{name}", f"1 for each {description}.", labels=["node"]
            )
            for node_name in node_names:
                family.add_metric([node_name], 1)
            yield family
        cuts = GaugeMetricFamily(
            "hearthline_storage_cut",
            "1 for each pair of sites or nodes without a direct route.",
            labels=["first", "second"],
        )
        for ends in pool.slow_links.list_cuts(pool.storage_nodes, pool.time_ms):
            cuts.add_metric(ends, 1)
        yield cuts

    def _read_gauges(self) -> list[tuple[str, str, float]]:
        coordinator, replica = self._coordinator, self._coordinator.replica
        status, pool = replica.get_status(), replica.machine.pool
        delay_ms = 0 if status.phase is Phase.FINAL else status.now_ms - status.reveal_deadline_ms
        waiter_count = replica.public_waiters.waiter_count
        return [
            ("available", "1 if the log and the database work.", not describe_failure(coordinator)),
            ("writer", "1 if this coordinator appends.", replica.writer == coordinator.name),
            ("log_index", "Index of the last applied record.", replica.position.index),
            ("durable_index", "Last index in the database.", replica.database.durable_index),
            ("pending_proposals", "Requests not yet logged.", coordinator.writer.pending_count),
            ("public_long_polls", "Waiting long polls without a token.", waiter_count),
            ("trimmed_index", "Last index that this process trimmed.", replica.trimmed_index),
            ("round_number", "Number of the latest round.", status.round_number),
            ("round_commits", "Commitments in the open round.", status.commit_count),
            ("round_reveals", "Reveals in the open round.", status.reveal_count),
            ("round_delay_seconds", "Time since the reveal deadline.", max(delay_ms, 0) / 1000),
            ("remaining_rounds", "Rounds of held-out data left.", status.remaining_round_count),
            ("down_storage_nodes", "Nodes without a heartbeat.", len(status.down_storage_nodes)),
            ("paused", "1 if the operator has paused the pool.", status.is_paused),
            ("stopped", "1 if a stop rule has ended training.", status.stop_reason is not None),
            ("round_overdue", "1 if the open round can be abandoned.", status.is_overdue),
            (
                "active_validators",
                "Validators of the next round.",
                len(pool.get_active_validators()),
            ),
            ("budget_amount", "total_budget; 0 is unlimited.", pool.parameters.total_budget),
            ("spent_amount", "All rewards that were not forfeited.", status.spent_amount),
            ("pending_amount", "Rewards that await an audit.", status.pending_amount),
            ("deferred_amount", "Pay that audits may still release.", status.deferred_amount),
            ("fallback_rounds", "Further rounds that fall back.", status.fallback_round_count),
            (
                "excluded_auditors",
                "Validators that no sample draws.",
                len(pool.fallback.excluded_auditors),
            ),
        ]

    def _read_round_gauges(self) -> Iterator[tuple[str, str, float]]:
        if self._evaluation_loss is not None:
            loss = self._evaluation_loss / LOSS_SCALE
            yield "evaluation_loss_nats", "Loss at the start of the latest measured round.", loss
        schedule = self._coordinator.replica.machine.pool.schedule
        if (percent := schedule.last_half_percent) is not None:
            yield "last_half_percent", "Learning speed that half of the workers add.", percent
        if (header := self._header) is not None:
            for name, description, value in (
                ("number", "Number", header.round_number),
                ("commits", "Commitments", header.commit_count),
                ("reveals", "Reveals", header.reveal_count),
                ("accepted_updates", "Merged updates", header.accepted_count),
                ("paid_updates", "Updates with a reward", count_paid_updates(header)),
                ("deferred_updates", "Updates with deferred pay", header.deferred_count),
                ("deferred_amount", "Deferred pay", header.deferred_amount),
                ("released_amount", "Released pay", header.released_amount),
                ("disputes", "Disputes", header.jury_count),
                ("passed_audits", "Passed audits", header.passed_audit_count),
                ("failed_audits", "Failed audits", header.failed_audit_count),
                ("worker_reward", "Workers' rewards", header.worker_reward),
                ("validator_reward", "Validators' rewards", header.validator_reward),
                ("vested_amount", "Vested rewards", header.vested_amount),
                ("forfeited_amount", "Forfeited rewards", header.forfeited_amount),
                ("extension_seconds", "Deadline extensions", header.extension_ms / 1000),
            ):
                yield f"final_round_{name}", f"{description} of the latest final round.", value
