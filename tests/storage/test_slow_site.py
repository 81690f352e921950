"""What the pool concludes from the link probes if only one site's uplinks are slow."""

import pytest

from hearthline.protocol.entries import SlowLinksEntry
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.placement import Placement
from hearthline.protocol.rounds.slow_links import SlowLinks
from hearthline.storage.link_probes import list_probe_sources

# Five hosts in three sites, with two processes each.
NODES = tuple(
    StorageNode(f"storage-{index}{suffix}", "http://node", host=str(index), site=str(index % 3))
    for index in range(5)
    for suffix in ("", "@1")
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-site-looks-congested")
def test_slow_uplinks_of_a_minority_are_no_congestion():
    slow_names, links = {node.name for node in NODES if node.site == "0"}, SlowLinks()
    for node in NODES:
        sources = list_probe_sources(Placement(NODES), node.name, frozenset())
        lagging = tuple(sorted(slow_names.intersection(sources)))
        is_congested = len(lagging) == len(sources)  # as `LinkMonitor` reports it
        links.process_report(SlowLinksEntry(node.name, lagging, is_congested=is_congested), 0)
    assert links.get_congested_nodes(NODES, 0) == ()
