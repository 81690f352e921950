"""Which storage nodes have a slow link or disk, or are cut off, by the probes that they log."""

from collections import Counter
from statistics import median_high

import msgspec

from hearthline.protocol.entries import SlowLinksEntry
from hearthline.protocol.genesis import StorageNode

SOURCE_COUNT = 2  # each node probes this many peers, and as many probe it
REPORT_LIFETIME_MS = 15_000
CUT_DELAY_MS = 10_000  # a slow node looks cut off until two probes have lagged at each observer
WORKER_REPORT_LIFETIME_S = 300  # workers that have left a node do not return to test it

# A few workers have a bad route to any node, and a slow or overloaded pool has reports about all.
_MIN_WORKER_REPORT_COUNT = 3
_MIN_WORKER_REPORT_PERCENT = 10  # of a node's share of the workers
_WORKER_REPORT_RATIO = 4  # to the median of the other nodes


class SlowLinks(msgspec.Struct):
    """The expiry and the content of each node's latest report, unless it was empty."""

    reports: dict[str, tuple[int, SlowLinksEntry]] = {}
    cut_starts_ms: dict[str, dict[str, int]] = {}  # by reporter and peer

    def process_report(self, entry: SlowLinksEntry, now_ms: int) -> None:
        """Replace the report of `entry.node`."""
        end_ms, _ = self.reports.pop(entry.node, (0, None))
        starts_ms = self.cut_starts_ms.pop(entry.node, {})
        if entry.cut_peers:
            self.cut_starts_ms[entry.node] = {
                name: starts_ms.get(name, now_ms) if now_ms < end_ms else now_ms
                for name in entry.cut_peers
            }
        if not entry.is_empty:
            self.reports[entry.node] = (now_ms + REPORT_LIFETIME_MS, entry)

    def list_reports(self, now_ms: int) -> list[SlowLinksEntry]:
        """Return the reports that have not expired."""
        return [entry for end_ms, entry in self.reports.values() if now_ms < end_ms]

    def list_cuts(self, nodes: tuple[StorageNode, ...], now_ms: int) -> list[tuple[str, ...]]:
        """Return the pairs of sites without a direct route. Within one site, return its nodes.

        Requests to and from a slow node also time out, so they show no cut.
        """
        slow_names, cuts = self.get_slow_nodes(nodes, now_ms), set()
        sites = {node.name: node.site or node.name for node in nodes if node.name not in slow_names}
        for entry in self.list_reports(now_ms):
            for name, start_ms in self.cut_starts_ms.get(entry.node, {}).items():
                if entry.node in sites and name in sites and now_ms >= start_ms + CUT_DELAY_MS:
                    ends = {sites[entry.node], sites[name]}
                    cuts.add(tuple(sorted(ends if len(ends) > 1 else (entry.node, name))))
        return sorted(cuts)

    def get_slow_nodes(self, nodes: tuple[StorageNode, ...], now_ms: int) -> tuple[str, ...]:
        """Return the `nodes` from which all probes lag, to which all lag, or whose disk is slow.

        Return none unless they are on a minority of the hosts: no others could take their load.
        """
        if not (reports := self.list_reports(now_ms)):
            return ()
        sources = {entry.node: set(entry.sources) for entry in reports}
        counts = Counter(source for names in sources.values() for source in names)
        senders = {name for name, count in counts.items() if count >= SOURCE_COUNT}
        receivers = {name for name in sources if len(sources[name] - senders) >= SOURCE_COUNT}
        # A node whose probes all lag is no witness against a source, unless all of them are slow.
        doubtful = {name for name in sources if len(sources[name]) >= SOURCE_COUNT}
        doubtful = {name for name in doubtful if not sources[name] <= senders}
        senders &= {source for name in sources.keys() - doubtful for source in sources[name]}
        slow_names = senders | receivers | {entry.node for entry in reports if entry.has_slow_disk}
        slow_names &= {node.name for node in nodes}
        is_avoidable = _is_minority(nodes, slow_names) and not self.get_congested_nodes(
            nodes, now_ms
        )
        return tuple(sorted(slow_names)) if is_avoidable else ()

    def list_reported_nodes(
        self, nodes: tuple[StorageNode, ...], worker_count: int, now_ms: int
    ) -> list[str]:
        """Return the `nodes` that far more workers have left than the others.

        Anybody can forge these reports, so no decision may depend on the result.
        """
        counts = Counter[str]()
        for entry in self.list_reports(now_ms):
            counts.update(entry.worker_report_counts)
        share = worker_count * _MIN_WORKER_REPORT_PERCENT // (100 * max(1, len(nodes)))

        def is_reported(name: str) -> bool:
            others = [counts[node.name] for node in nodes if node.name != name]
            return bool(others) and counts[name] >= _WORKER_REPORT_RATIO * median_high(others)

        min_count = max(_MIN_WORKER_REPORT_COUNT, share)
        names = (node.name for node in nodes if counts[node.name] >= min_count)
        return list(filter(is_reported, names))

    def get_congested_nodes(self, nodes: tuple[StorageNode, ...], now_ms: int) -> tuple[str, ...]:
        """Return the `nodes` that report a congested downlink, unless they are a minority."""
        if not (names := {entry.node for entry in self.list_reports(now_ms) if entry.is_congested}):
            return ()
        names &= {node.name for node in nodes}
        return () if _is_minority(nodes, names) else tuple(sorted(names))


def _is_minority(nodes: tuple[StorageNode, ...], names: set[str]) -> bool:
    hosts = {node.name: node.host or node.name for node in nodes}
    return 2 * len({hosts[name] for name in names}) < len(set(hosts.values()))
