"""What the pool concludes from the link probes if only one site's uplinks are slow."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hearthline.client.failover import NodeHealth
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.slow_links import SOURCE_COUNT, SlowLinks
from hearthline.storage import link_probes

# Five hosts in three sites, with two processes each.
NODES = tuple(
    StorageNode(f"storage-{index}{suffix}", "http://node", host=str(index), site=str(index % 3))
    for index in range(5)
    for suffix in ("", "@1")
)


async def report_links(name, slow_names):
    """Return the report of the node `name` once it has probed its sources."""

    async def run_probe(source, default):
        return link_probes._Lag(source, 500_000, True) if source in slow_names else None

    peers = SimpleNamespace(placement=Placement(NODES), health=NodeHealth())
    context = Mock(peers=peers, parameters=Parameters(), status=Mock(phase=Phase.REVEAL))
    context.name, context.store.disk.is_slow = name, False
    monitor = link_probes.LinkMonitor(context, Mock(), float)
    monitor._run_probe = run_probe
    for index in range(SOURCE_COUNT):
        await monitor._probe_source(index)
    return monitor._build_report()


@pytest.mark.parametrize(
    ("slow_sites", "is_congested"), [("0", False), ("1", False), ("012", True)]
)
async def test_slow_uplinks_of_a_minority_are_no_congestion(slow_sites, is_congested):
    slow_names, links = {node.name for node in NODES if node.site in slow_sites}, SlowLinks()
    for node in NODES:
        links.process_report(await report_links(node.name, slow_names), 0)
    assert len(links.get_congested_nodes(NODES, 0)) == len(NODES) * is_congested
