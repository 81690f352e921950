"""Which storage nodes hold a blob, and the tree through which all nodes obtain a relayed one.

An upload stays in the copyset of the node that received it, so a node has few peers, and a reader
needs one node of each copyset. Other blobs are placed by rendezvous hashing. Neither depends on
committees.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from functools import cached_property
from typing import TypeVar

import numpy as np

from hearthline.protocol.crypto import Digest, hash_tagged
from hearthline.protocol.genesis import StorageNode

ItemT = TypeVar("ItemT")

COPYSET_SIZE = 3
SUBSTITUTE_COUNT = 2  # for each member of a copyset; the others keep connections to them warm
MIN_RELAY_FAN_OUT = 2

# Per parent. Relays forward while they receive, so a level costs a round trip, and the whole tree
# as many transfer times as a parent has children.
_MAX_RELAYED_SIZE = 2**25


class Placement:
    """The placement of blobs on `nodes`."""

    def __init__(self, nodes: Iterable[StorageNode]) -> None:
        nodes = sorted(nodes, key=lambda node: node.name)
        self.hosts = {node.name: node.host or node.name for node in nodes}
        self.sites = {node.name: node.site or "" for node in nodes}
        self.host_count = len(set(self.hosts.values()))
        self._names = list(self.hosts)
        seeds = [int(hash_tagged("placement", name)[:16], 16) for name in self._names]
        self._seeds = np.array(seeds, np.uint64)

    def rank_nodes(self, digest: Digest) -> list[str]:
        """Return all nodes in the rendezvous order of `digest`, which no third node changes."""
        scores = self._seeds ^ np.uint64(int(digest[:16], 16))
        for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
            scores = (scores ^ (scores >> np.uint64(30))) * np.uint64(multiplier)
        return [self._names[index] for index in scores.argsort(kind="stable").tolist()]

    def rank_copyset(self, copyset: Iterable[str], round_number: int) -> list[str]:
        """Return the remaining members of `copyset`, and then their substitutes in one round."""
        members = list(copyset)
        substitutes = self.rank_nodes(hash_tagged("copyset", round_number, *members))
        return [name for name in dict.fromkeys(members + substitutes) if name in self.hosts]

    def list_receivers(self, copyset: Iterable[str]) -> list[str]:
        """Return the remaining members of `copyset`, and then their substitutes for new copies.

        Those follow each member in a ring of its site, so a lost site loads all others equally.
        """
        members = [name for name in copyset if name in self.hosts]
        names, hosts = list(members), {self.hosts[name] for name in members}
        for member in members * SUBSTITUTE_COUNT:
            ring = self._rings[self.sites[member]]
            index = ring.index(member)
            for name in ring[index:] + ring[:index]:
                if self.hosts[name] not in hosts:
                    names.append(name)
                    hosts.add(self.hosts[name])
                    break
        return names

    @cached_property
    def _rings(self) -> dict[str, list[str]]:
        groups = self._group_by_site(self.rank_nodes(hash_tagged("substitutes")))
        return {site: list(names) for site, names in groups.items()}

    def select_by_index(self, index: int) -> list[str]:
        """Return one node of each site, so that consecutive indexes load the nodes equally."""
        return [names[index % len(names)] for names in self._group_by_site(self._names).values()]

    def spread_nodes(self, ranking: Iterable[str]) -> list[str]:
        """Return the first node of each host in `ranking`, round-robin over the sites."""
        names_by_host: dict[str, str] = {}
        for name in ranking:
            names_by_host.setdefault(self.hosts[name], name)
        return interleave_groups(names_by_host.values(), self.sites.__getitem__)

    @cached_property
    def copysets(self) -> dict[str, tuple[str, ...]]:
        """The copyset of each node: itself and nodes of other hosts, in as many sites as possible.

        Copysets overlap only where the nodes do not divide evenly.
        """
        queues = self._group_by_site(interleave_groups(self._names, self.hosts.__getitem__))
        unassigned_counts = Counter(self.sites.values())
        copysets: dict[str, tuple[str, ...]] = {}
        while len(copysets) < len(self._names):
            members: list[str] = []
            for _ in range(min(COPYSET_SIZE, self.host_count)):
                used_hosts = {self.hosts[name] for name in members}
                used_sites = {self.sites[name] for name in members}
                sites = sorted(
                    queues, key=lambda site: (site in used_sites, -unassigned_counts[site])
                )
                candidates = (name for site in sites for name in queues[site])
                member = next(name for name in candidates if self.hosts[name] not in used_hosts)
                queues[site := self.sites[member]].remove(member)
                queues[site].append(member)
                unassigned_counts[site] -= member not in copysets
                members.append(member)
            for member in members:
                copysets.setdefault(member, tuple(sorted(members)))
        return copysets

    def build_relay_tree(self, size: int) -> dict[str, list[str]]:
        """Return each node's parent for a blob of `size` bytes, and then the parent's substitute.

        Nodes without a parent read from the blob's holders; only they cross sites. The tree does
        not depend on the blob or on failures, so that its connections can be opened in advance.
        """
        two_level_fan_out = math.ceil(math.sqrt(len(self._names)))
        fan_out = max(MIN_RELAY_FAN_OUT, min(two_level_fan_out, _MAX_RELAYED_SIZE // max(1, size)))
        parents: dict[str, list[str]] = {}
        for queue in self._group_by_site(self.rank_nodes(hash_tagged("relay-tree"))).values():
            names, root_count = list(queue), max(1, fan_out * len(queue) // len(self._names))
            for index, name in enumerate(names):
                first = (index - root_count) // fan_out
                indexes = (first, first - 1 if first else 1) if first >= 0 else ()
                parents[name] = [names[other] for other in indexes if other < index]
        return parents

    def _group_by_site(self, names: Iterable[str]) -> dict[str, deque[str]]:
        groups: dict[str, deque[str]] = defaultdict(deque)
        for name in names:
            groups[self.sites[name]].append(name)
        return groups


def interleave_groups(items: Iterable[ItemT], get_group: Callable[[ItemT], str]) -> list[ItemT]:
    """Return the first of `items` of each group, then the second of each group, and so on."""
    counts: Counter[str] = Counter()
    indexes = {}
    for item in items:
        indexes[item] = counts[get_group(item)] = counts[get_group(item)] + 1
    return sorted(indexes, key=indexes.__getitem__)
