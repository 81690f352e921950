from collections import Counter

import pytest

from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.placement import (
    RELAY_FAN_OUT,
    Placement,
    find_relay_parent,
    list_relay_leaves,
)

NAMES = [f"storage-{index}" for index in range(110)]
DIGESTS = [hash_tagged("blob", index) for index in range(22_000)]


def test_each_rank_is_spread_evenly_and_independently():
    rankings = list(map(Placement(NAMES).rank_nodes, DIGESTS))
    for rank in range(3):
        counts = Counter(ranking[rank] for ranking in rankings)
        assert all(140 < counts[name] < 260 for name in NAMES)
    assert max(Counter(tuple(ranking[:2]) for ranking in rankings).values()) < 14


def test_removing_nodes_keeps_the_order_of_the_others():
    before, after = Placement(NAMES), Placement(reversed(NAMES[5:]))
    for digest in DIGESTS[:100]:
        expected = [name for name in before.rank_nodes(digest) if name not in NAMES[:5]]
        assert after.rank_nodes(digest) == expected


@pytest.mark.parametrize("holders", [["storage-50"], ["storage-0", "storage-77"]])
def test_relay_tree_is_shallow_and_its_fan_out_is_bounded(holders):
    parents = {name: find_relay_parent(NAMES, holders, name) for name in NAMES}
    assert max(Counter(parents.values()).values()) == RELAY_FAN_OUT
    for name in NAMES:
        for _ in range(6):
            name = parents[name] or name
        assert name in holders


@pytest.mark.parametrize("holder_count", [0, 1, 2, 3])
def test_leaves_are_exactly_the_nodes_without_children(holder_count):
    for node_count in range(max(1, holder_count), len(NAMES)):
        names, holders = NAMES[:node_count], NAMES[node_count - holder_count : node_count]
        parents = {find_relay_parent(names, holders, name) for name in names}
        assert set(list_relay_leaves(names, holders)) == set(names) - parents != set()
