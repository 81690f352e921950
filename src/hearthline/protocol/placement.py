"""Rendezvous placement of blobs on storage nodes, and the tree through which they relay a blob."""

from collections.abc import Iterable, Sequence

import numpy as np

from hearthline.protocol.crypto import Digest, hash_tagged

# Relays forward while they receive, so the whole tree takes about this many transfer times.
RELAY_FAN_OUT = 2


class Placement:
    """Ranks storage nodes per digest. The order of two nodes never depends on a third node."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = sorted(names)
        seeds = [int(hash_tagged("placement", name)[:16], 16) for name in self._names]
        self._seeds = np.array(seeds, np.uint64)

    def rank_nodes(self, digest: Digest) -> list[str]:
        """Return all node names, starting with those that should hold `digest`."""
        scores = self._seeds ^ np.uint64(int(digest[:16], 16))
        for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
            scores = (scores ^ (scores >> np.uint64(30))) * np.uint64(multiplier)
        return [self._names[index] for index in scores.argsort(kind="stable").tolist()]


def find_relay_parent(ranking: Sequence[str], holders: Sequence[str], name: str) -> str | None:
    """Return the node from which `name` pulls a relayed blob, or None if it has no parent."""
    roots, relays = _split_relay_roots(ranking, holders)
    if name not in relays:
        return None
    index = relays.index(name)
    if index < RELAY_FAN_OUT * len(roots):
        return roots[index % len(roots)]
    return relays[index // RELAY_FAN_OUT - len(roots)]


def list_relay_leaves(ranking: Sequence[str], holders: Sequence[str]) -> list[str]:
    """Return the nodes that are no node's relay parent, from which clients should read.

    A parent that also served clients would give its children only a small share of its link.
    """
    roots, relays = _split_relay_roots(ranking, holders)
    parent_count = max(0, -(-len(relays) // RELAY_FAN_OUT) - len(roots))
    return [*roots[len(relays) :], *relays[parent_count:]]


def _split_relay_roots(
    ranking: Sequence[str], holders: Sequence[str]
) -> tuple[list[str], list[str]]:
    """Return the roots of the relay forest over the live nodes `ranking`, and the other nodes."""
    roots = [name for name in holders if name in ranking] or list(ranking[:1])
    return roots, [name for name in ranking if name not in roots]
