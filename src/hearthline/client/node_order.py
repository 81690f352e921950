"""The order in which a worker uses the storage nodes. This has no I/O and no clock."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence

from hearthline.client.failover import NodeHealth
from hearthline.client.retries import SYSTEM_RANDOM
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.placement import interleave_groups

MAX_CYCLE_LENGTH = 6  # failed attempts, after which a worker doubts its list of nodes

_PROBED_NODES_PER_SITE = 2  # one of them may be down


class NodeOrder:
    """A fixed preference, from which the home departs only until a better node answers again.

    Within a site, the preference is random and private. So each node has an equal share of the
    site's workers, and nobody can predict a worker's second home.
    """

    def __init__(self, nodes: Sequence[StorageNode], health: NodeHealth) -> None:
        self.nodes: list[StorageNode] = []  # in random order
        self._health = health
        self._latencies_s: dict[str, float] = {}  # by site, of its first answer to a probe
        self._home_name: str | None = None
        self._failed_names: frozenset[str] = frozenset()  # since their last answer
        self._cache: tuple[object, list[StorageNode]] = (None, [])
        self.set_nodes(nodes)

    @property
    def has_latencies(self) -> bool:
        """Whether any site has answered a probe."""
        return bool(self._latencies_s)

    @property
    def is_displaced(self) -> bool:
        """Whether the home may not be the node that the worker would use without any fault."""
        latencies_s = [self._latencies_s.get(_get_site(node), -1.0) for node in self.nodes]
        return self.list_nodes()[0] != self.nodes[latencies_s.index(min(latencies_s))]

    def set_nodes(self, nodes: Sequence[StorageNode]) -> None:
        """Draw a new preference, which gives new nodes their share of the workers."""
        self.nodes = SYSTEM_RANDOM.sample(nodes, len(nodes))
        sites = {_get_site(node) for node in nodes}
        self._latencies_s = dict.fromkeys(sites, 0.0) if len(sites) == 1 else {}
        self._home_name, self._failed_names, self._cache = None, frozenset(), (None, [])

    def list_nodes(self) -> list[StorageNode]:
        """Return the home and its successors, which alternate between sites and hosts.

        Nodes that have failed, and then those that the log has as slow or down, come last.
        """
        health = self._health
        state = (self._home_name, self._failed_names, health.down_names, health.slow_names)
        if self._cache[0] != state:
            nodes = sorted(self._sort_by_preference(), key=lambda node: node.name != state[0])
            tiers = itertools.groupby(sorted(nodes, key=self._get_tier), self._get_tier)
            self._cache = state, [node for _, tier in tiers for node in _spread_nodes(list(tier))]
        return list(self._cache[1])

    def list_probed_nodes(self) -> list[StorageNode]:
        """Return the nodes that are, or may be, preferable to the home."""
        nodes = self._sort_by_preference()
        probed = nodes[: min(nodes.index(self.list_nodes()[0]), _PROBED_NODES_PER_SITE)]
        counts = Counter(map(_get_site, probed))
        for node in nodes[len(probed) :]:
            counts[site := _get_site(node)] += 1
            is_unmeasured = site not in self._latencies_s and not self.is_down(node)
            probed += [node] * (is_unmeasured and counts[site] <= _PROBED_NODES_PER_SITE)
        return probed

    def set_home(self, name: str) -> None:
        """Make the node `name` the home."""
        self._home_name, self._failed_names = name, self._failed_names - {name}

    def record_failure(self, name: str) -> None:
        """Try the node `name` after the others until it answers."""
        self._failed_names |= {name}

    def record_probe(self, node: StorageNode, latency_s: float) -> None:
        """Make `node`, which has answered, the home unless that is preferable."""
        if node not in self.nodes:
            return
        self._latencies_s.setdefault(_get_site(node), latency_s)
        self._failed_names, self._cache = self._failed_names - {node.name}, (None, [])
        self.set_home(min(node, self.list_nodes()[0], key=self._sort_by_preference().index).name)

    def is_down(self, node: StorageNode) -> bool:
        """Return whether the latest known status has `node` as down."""
        return node.name in self._health.down_names

    def _get_tier(self, node: StorageNode) -> tuple[bool, bool, bool]:
        is_slow = node.name in self._health.slow_names
        return self.is_down(node), is_slow, node.name in self._failed_names

    def _sort_by_preference(self) -> list[StorageNode]:
        def get_rank(node: StorageNode) -> tuple[bool, bool, float]:
            return *self._get_tier(node)[:2], self._latencies_s.get(_get_site(node), math.inf)

        return sorted(self.nodes, key=get_rank)


class NodeAttempts:
    """The attempts of one request. No site gets a further one before each other site has had one.

    A cycle ends when all nodes that are up, or `MAX_CYCLE_LENGTH` of them, have failed. One node
    that counts as down is then tried, since the status that names it may be outdated.
    """

    def __init__(self, order: NodeOrder) -> None:
        self.failure_count = 0
        self._order = order
        self._cycle_length = 0
        self._is_cycle_over = False
        self._node_counts: Counter[str] = Counter()
        self._site_counts: Counter[tuple[str, bool]] = Counter()  # apart for its down nodes
        self._timeout_counts: Counter[tuple[str, bool]] = Counter()

    def choose_node(self) -> StorageNode:
        """Return the node for the next attempt."""
        nodes = self._order.list_nodes()
        if not self.failure_count:
            return nodes[0]
        up_nodes = list(itertools.filterfalse(self._order.is_down, nodes))
        candidates = nodes[len(up_nodes) :] if self._is_cycle_over else up_nodes
        return min(candidates or nodes, key=self._count_attempts)

    def count_timeouts(self, node: StorageNode) -> int:
        """Return the timeouts at the site of `node`. A single one says nothing about a site."""
        return self._timeout_counts[self._get_group(node)] if self.failure_count > 1 else 0

    def record_failure(self, node: StorageNode, has_timed_out: bool) -> bool:
        """Record a failed attempt at `node`, and return whether that ends a cycle."""
        order, group = self._order, self._get_group(node)
        order.record_failure(node.name)
        self.failure_count += 1
        self._node_counts[node.name] += 1
        self._site_counts[group] += 1
        self._timeout_counts[group] += has_timed_out
        up_count = sum(not order.is_down(item) for item in order.nodes)
        self._cycle_length += not order.is_down(node)
        self._is_cycle_over = self._cycle_length >= min(up_count, MAX_CYCLE_LENGTH)
        if self._is_cycle_over:
            self._cycle_length = 0
        return self._is_cycle_over

    def _get_group(self, node: StorageNode) -> tuple[str, bool]:
        return _get_site(node), self._order.is_down(node)

    def _count_attempts(self, node: StorageNode) -> tuple[int, int]:
        return self._site_counts[self._get_group(node)], self._node_counts[node.name]


def _spread_nodes(nodes: list[StorageNode]) -> list[StorageNode]:
    """Interleave the sites and the hosts of `nodes`. The first node stays."""
    nodes = interleave_groups(nodes, _get_host)
    return interleave_groups(interleave_groups(nodes, _get_site), _get_host)


def _get_host(node: StorageNode) -> str:
    return node.host or node.name


def _get_site(node: StorageNode) -> str:
    return node.site or ""
