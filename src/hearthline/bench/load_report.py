"""The parts of the report that describe the load of machines and servers."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import fmean
from typing import Any

import numpy as np

from hearthline.bench.events import MachineSample, RoleUsage, ServerSample, StageSeen
from hearthline.bench.history import History
from hearthline.bench.timing import LOOP_WINDOW_MS, PEAK_OFFSET_S

Report = dict[str, Any]


def compute_percentiles_s(durations_ms: Iterable[int | None]) -> dict[str, float | None]:
    """Return the percentiles of those `durations_ms` that are set, in seconds."""
    values = [duration / 1000 for duration in durations_ms if duration is not None]
    return {
        name: float(np.percentile(values, percentile, method="inverted_cdf")) if values else None
        for name, percentile in {"p50": 50, "p90": 90, "p99": 99, "max": 100}.items()
    }


def summarize_load(history: History, round_number: int) -> Report:
    """Return what is known about a round even if it never became final."""
    by_node: dict[str, list[ServerSample]] = defaultdict(list)
    connection_counts: dict[str, Counter[str]] = defaultdict(Counter)
    route_counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in history.select_events(ServerSample, round_number):
        by_node[sample.node].append(sample)
        if sample.deadline_offset_s >= PEAK_OFFSET_S:
            role = sample.node.partition("-")[0]
            by_port, by_route = connection_counts[role], route_counts[role]
            for label, count in sample.connection_counts.items():
                (by_route if label.startswith("/") else by_port)[label] += count
    percents = {node: _compute_peak_loop_percent(by_node[node]) for node in sorted(by_node)}
    storage_percents = [percents.pop(node) for node in by_node if node.startswith("storage")]
    stages: dict[str, int] = {}
    for seen in sorted(history.select_events(StageSeen, round_number), key=lambda s: s.elapsed_ms):
        stages.setdefault(seen.stage, seen.elapsed_ms)
    return {
        "round_number": round_number,
        "client_timeline_ms": stages,
        "new_connections": {role: dict(counts) for role, counts in connection_counts.items()},
        "new_connections_by_route": {role: dict(counts) for role, counts in route_counts.items()},
        "max_loop_percent": percents | {"storage": max(storage_percents, default=0)},
        "load": _summarize_seconds(history.select_events(MachineSample, round_number)),
    }


def _compute_peak_loop_percent(samples: Sequence[ServerSample]) -> int:
    """Return the highest load of one server's event loop in any LOOP_WINDOW_MS."""
    times_ms = np.cumsum([0, *(sample.duration_ms for sample in samples)])
    cpu_ms = np.cumsum([0, *(sample.loop_cpu_ms for sample in samples)])
    window_cpu_ms = cpu_ms - np.interp(times_ms - LOOP_WINDOW_MS, times_ms, cpu_ms)
    return round(100 * float(window_cpu_ms.max()) / LOOP_WINDOW_MS)


def _summarize_seconds(samples: Sequence[MachineSample]) -> list[Report]:
    """Report the machines' load for each second from 30 s before the deadline."""
    groups = defaultdict(list)
    for sample in samples:
        if sample.deadline_offset_s >= -30:
            groups[sample.deadline_offset_s].append(sample)
    return [
        {
            "deadline_offset_s": offset_s,
            "mean_cpu_percent": round(fmean(sample.cpu_percent for sample in group)),
            "max_cpu_percent": max(sample.cpu_percent for sample in group),
            "mean_link_bytes_per_s": round(fmean(map(_compute_link_rate, group))),
            "max_link_bytes_per_s": max(map(_compute_link_rate, group)),
            "cores_by_role": _sum_role_cores(group),
        }
        for offset_s, group in sorted(groups.items())
    ]


def _sum_role_cores(samples: Sequence[MachineSample]) -> dict[str, float]:
    cores: dict[str, float] = defaultdict(float)
    for sample in samples:
        for role, cpu_ms in sample.role_cpu_ms.items():
            cores[role] += cpu_ms / sample.duration_ms
    return {role: round(count, 2) for role, count in sorted(cores.items())}


def _compute_link_rate(sample: MachineSample) -> int:
    """Return the bytes per second in the busier direction."""
    return max(sample.sent_kib, sample.received_kib) * 1024 * 1000 // sample.duration_ms


def summarize_machines(history: History) -> list[Report]:
    machines: list[Report] = [
        {"host": share.host, "sent_bytes": 0, "received_bytes": 0, "roles": {}}
        for share in history.plan.machines
    ]
    for sample in history.select_events(MachineSample):
        machines[sample.machine_index]["sent_bytes"] += sample.sent_kib * 1024
        machines[sample.machine_index]["received_bytes"] += sample.received_kib * 1024
    for usage in history.select_events(RoleUsage):
        machines[usage.machine_index]["roles"][usage.role] = {
            "process_count": usage.process_count,
            "cpu_s": usage.cpu_s,
            "peak_rss_bytes": usage.peak_rss_bytes,
        }
    return machines
