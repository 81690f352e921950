from collections import Counter

import pytest

from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.placement import Placement

DIGESTS = [hash_tagged("blob", index) for index in range(22_000)]


def build_nodes(host_counts=(110,), process_count=1):
    """Return the nodes of sites with `host_counts` hosts."""
    return [
        StorageNode(f"storage-{site}-{host}@{index}", "", 0, f"{site}-{host}", f"site-{site}")
        for site, host_count in enumerate(host_counts)
        for host in range(host_count)
        for index in range(process_count)
    ]


def test_each_rank_is_spread_evenly_and_independently():
    names = [f"storage-{index}" for index in range(110)]
    rankings = list(map(Placement(StorageNode(name, "") for name in names).rank_nodes, DIGESTS))
    for rank in range(3):
        counts = Counter(ranking[rank] for ranking in rankings)
        assert all(140 < counts[name] < 260 for name in names)
    assert max(Counter(tuple(ranking[:2]) for ranking in rankings).values()) < 14


def test_removing_nodes_keeps_the_order_of_the_others():
    before, after = Placement(build_nodes()), Placement(reversed(build_nodes()[5:]))
    for digest, copyset in zip(DIGESTS, before.copysets.values(), strict=False):
        for old, new in [
            (before.rank_nodes(digest), after.rank_nodes(digest)),
            (before.rank_copyset(copyset, 7), after.rank_copyset(copyset, 7)),
        ]:
            assert after.spread_nodes(new) == [name for name in old if name in after.hosts]


@pytest.mark.parametrize("process_count", [1, 4])
@pytest.mark.parametrize(
    "host_counts", [(1,), (2,), (4,), (1, 2), (9, 1), (100, 101), (3, 4, 5, 6)]
)
def test_copies_are_on_the_copyset_which_spans_hosts_and_sites(host_counts, process_count):
    placement = Placement(build_nodes(host_counts, process_count))
    assert placement.copysets.keys() == placement.hosts.keys()
    for name, copyset in placement.copysets.items():
        assert name in copyset
        assert len({placement.hosts[member] for member in copyset}) == min(3, sum(host_counts))
        assert len({placement.sites[member] for member in copyset}) == min(3, len(host_counts))
        targets = placement.spread_nodes([name, *placement.rank_copyset(copyset, 1)])
        assert (set(targets[:3]), len(targets)) == (set(copyset), sum(host_counts))


def test_balanced_sites_have_disjoint_copysets_whose_substitute_keeps_both_sites():
    placement = Placement(build_nodes((100, 101)))
    assert len(set(placement.copysets.values())) == 67
    for name, copyset in placement.copysets.items():
        targets = placement.spread_nodes([name, *placement.rank_copyset(copyset, 1)])
        assert set(Counter(placement.sites[target] for target in targets[:4]).values()) == {2}


@pytest.mark.parametrize("host_counts", [(201,), (100, 101)])
@pytest.mark.parametrize(("size", "fan_out", "level_count"), [(2_200_000, 15, 2), (4e7, 2, 7)])
def test_relay_fan_out_depends_on_the_size(host_counts, size, fan_out, level_count):
    placement = Placement(build_nodes(host_counts))
    tree, levels = placement.build_relay_tree(int(size)), {}
    for name, parents in tree.items():  # a parent that is not in `levels` yet could form a cycle
        assert all(placement.sites[parent] == placement.sites[name] for parent in parents)
        levels[name] = 1 + next(iter([levels[parent] for parent in parents]), 0)
    assert (len(levels), max(levels.values())) == (201, level_count)
    assert max(Counter(tuple(parents[:1]) for parents in tree.values()).values()) == fan_out


def test_consecutive_indexes_select_each_node_of_a_site_equally_often():
    placement = Placement(StorageNode(f"n{index}", "", site="ab"[index % 2]) for index in range(10))
    names = [name for index in range(7, 17) for name in placement.select_by_index(index)]
    assert sorted(names) == sorted([*placement.hosts] * 2)


@pytest.mark.parametrize("process_count", [1, 4])
def test_substitutes_for_new_copies_are_on_other_hosts_and_equally_loaded(process_count):
    placement, counts = Placement(build_nodes((33, 33, 33), process_count)), Counter()
    for copyset in set(placement.copysets.values()):
        names = placement.list_receivers(copyset)
        assert tuple(names[:3]) == copyset
        assert [placement.sites[name] for name in names] == 3 * [
            placement.sites[name] for name in copyset
        ]
        assert len({placement.hosts[name] for name in names}) == 9
        counts.update(names[3:6])
    assert max(counts.values()) <= min(2, process_count)
