"""When a storage node warms its connections to its peers."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from devtools.simulation.world import SPEC
from hearthline.client.failover import NodeHealth
from hearthline.client.warmup import Warmup
from hearthline.protocol.arithmetic.tensors import build_mean_header
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.storage import warmup


async def test_first_warmup_precedes_the_first_reveal_window(monkeypatch):
    phases, warmed_phases = 2 * [Phase.FINAL, Phase.COMMIT, Phase.REVEAL], []

    async def wait_for_status(predicate):
        while not predicate(SimpleNamespace(phase=phases[0])):
            phases.pop(0)

    async def record_warmup(peers, warmups):
        warmed_phases.append(phases[0])

    context = SimpleNamespace(
        spec=SPEC, is_member=True, peers=None, wait_for_status=wait_for_status
    )
    monkeypatch.setattr(warmup, "run_warmups", record_warmup)
    monkeypatch.setattr(warmup.ConnectionWarmer, "_list_warmups", lambda _: [])
    with pytest.raises(IndexError):  # after the last phase
        await warmup.ConnectionWarmer(context, None, None, None).warm_peers()
    assert warmed_phases == [Phase.COMMIT, Phase.REVEAL, Phase.REVEAL]


@pytest.mark.parametrize(("bytes_per_s", "size"), [(125_000_000, 2**21), (3_000_000, 90_000)])
def test_warmups_of_copies_fit_the_link(bytes_per_s, size):
    placement = Placement(StorageNode(name, "") for name in "abc")
    context = Mock(spec_set=["spec", "name", "peers", "parameters", "status", "pool_id"])
    context.spec, context.name = SPEC, "a"
    context.parameters = Parameters(storage_bytes_per_s=bytes_per_s)
    context.peers = Mock(placement=placement, health=NodeHealth(), urls=dict.fromkeys("abc"))
    replicator = Mock(list_targets=lambda *_: list("abc"))
    warmups = warmup.ConnectionWarmer(context, replicator, None, None)._list_warmups()
    assert sorted(warmups) == [Warmup(name, 10, size, True) for name in "bc"]


@pytest.mark.parametrize(("bytes_per_s", "count"), [(100_000_000, 6), (3_000_000, 1)])
def test_root_has_warm_connections_for_the_sums_and_the_mean_of_another_root(bytes_per_s, count):
    nodes = [StorageNode(f"node-{index}", "", site="abc"[index % 3]) for index in range(24)]
    placement = Placement(nodes)
    tree = placement.build_relay_tree(build_mean_header(SPEC)[1])
    name, *other_roots = (name for name, parents in tree.items() if not parents)
    context = Mock(spec=["spec", "name", "peers", "parameters", "status", "pool_id"])
    context.spec, context.name = SPEC, name
    context.parameters = Parameters(storage_bytes_per_s=bytes_per_s)
    context.peers = Mock(placement=placement, health=NodeHealth(), urls=dict.fromkeys(tree))
    warmer = warmup.ConnectionWarmer(context, Mock(list_targets=lambda *_: [name]), None, None)
    counts = {item.name: item.connection_count for item in warmer._list_warmups()}
    assert [counts.pop(root) for root in other_roots] == [count, count]
    assert list(counts.values()) == [1] * 21
