"""Which storage nodes have a slow link, by the probes that their peers have logged."""

from collections import Counter

import msgspec

from hearthline.protocol.entries import SlowLinksEntry
from hearthline.protocol.genesis import StorageNode

SOURCE_COUNT = 2  # each node probes this many peers, and as many probe it
REPORT_LIFETIME_MS = 15_000


class SlowLinks(msgspec.Struct):
    """The expiry and the lagging sources of each node's latest report, unless it had none."""

    reports: dict[str, tuple[int, tuple[str, ...]]] = {}

    def process_report(self, entry: SlowLinksEntry, now_ms: int) -> None:
        """Replace the report of `entry.node`."""
        self.reports.pop(entry.node, None)
        if entry.sources:
            self.reports[entry.node] = (now_ms + REPORT_LIFETIME_MS, entry.sources)

    def get_slow_nodes(self, nodes: tuple[StorageNode, ...], now_ms: int) -> tuple[str, ...]:
        """Return the `nodes` from which all probes lag, and those to which all lag.

        Return none unless they are on a minority of the hosts: no others could take their load.
        """
        sources = {
            name: set(names) for name, (end_ms, names) in self.reports.items() if now_ms < end_ms
        }
        if not sources:
            return ()
        counts = Counter(source for names in sources.values() for source in names)
        senders = {name for name, count in counts.items() if count >= SOURCE_COUNT}
        receivers = {name for name in sources if len(sources[name] - senders) >= SOURCE_COUNT}
        hosts = {node.name: node.host or node.name for node in nodes}
        slow_hosts = {name: hosts[name] for name in hosts.keys() & (senders | receivers)}
        is_minority = 2 * len(set(slow_hosts.values())) < len(set(hosts.values()))
        return tuple(sorted(slow_hosts)) if is_minority else ()
