"""Finds the times at which too few storage hosts could receive messages."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping

from hearthline.protocol.entries import Interval


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    """Return the union of `intervals` in order. Each includes both its ends."""
    merged: list[Interval] = []
    for start_ms, end_ms in sorted(intervals):
        if merged and start_ms <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_ms))
        else:
            merged.append((start_ms, end_ms))
    return merged


def find_outages(
    interruptions: Mapping[str, Iterable[Interval]],
    get_host: Callable[[str], str],
    min_host_count: int,
) -> list[Interval]:
    """Return when fewer than `min_host_count` hosts had a node without an interruption.

    `interruptions` has an item for every node.
    """
    events = sorted(
        (time_ms, change, get_host(name))
        for name, intervals in interruptions.items()
        for interval in merge_intervals(intervals)
        for time_ms, change in zip(interval, (-1, 1), strict=True)
    )
    node_counts = Counter(map(get_host, interruptions))
    host_count, start_ms, outages = len(node_counts), None, []
    for time_ms, change, host in events:
        host_count += bool(node_counts[host] + change) - bool(node_counts[host])
        node_counts[host] += change
        if start_ms is None and host_count < min_host_count:
            start_ms = time_ms
        elif start_ms is not None and host_count >= min_host_count:
            outages.append((start_ms, time_ms))
            start_ms = None
    return outages
