"""Which copies a repair pass compares and sends, in virtual time."""

import asyncio
import random
from collections import defaultdict
from unittest.mock import AsyncMock, Mock

import msgspec

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.storage.repair import InventoryRequest, LossNotice, Repairer
from hearthline.storage.store import PERMANENT, BlobKind, Location

NAMES = ["self", "slow", "second", "third"]  # in the order of every blob's ranking
INVENTORY_S = 0.1


class MockNode:
    """The repairer of node `self`, whose peers take INVENTORY_S to answer."""

    def __init__(self):
        self.blobs, self.copies, self.compared_count = defaultdict(list), defaultdict(set), 0
        self.context = context = Mock(parameters=Parameters(), write_quorum=2, velocity=None)
        context.name, context.opened_parameters = "self", None
        context.status = Mock(phase=Phase.COMMIT, final_round_number=10**6, model=None)
        context.is_expired.return_value = context.store.has_unverified_files = False
        context.store.list_corrupt_blobs.return_value = []
        context.store.list_locations = lambda: sorted(self.blobs, reverse=True)
        context.store.list_blobs = lambda location, excluded_digests=(): [
            blob for blob in self.blobs[location] if blob.digest not in excluded_digests
        ]
        context.peers.placement = Placement(StorageNode(name, name) for name in NAMES)
        context.peers.urls, context.peers.send_request = dict.fromkeys(NAMES), self.send_inventory
        context.peers.health = Mock(down_names=frozenset(), avoided_names=frozenset())
        replicator = Mock(incomplete_locations=set(), rank_nodes=lambda *_: NAMES)
        replicator.copy_blob = AsyncMock(
            side_effect=lambda blob, location, names: self.copies[blob.digest].update(names)
        )
        self.repairer = Repairer(context, replicator, lambda: False)

    def add_blob(self, location, holders=NAMES[1:3]):
        digest = compute_digest(str(len(self.copies)).encode())
        self.blobs[location].append(BlobRef(digest, 1))
        self.copies[digest].update(holders)
        return self.copies[digest]

    async def send_inventory(self, name, *_, data, timeout):
        await asyncio.sleep(INVENTORY_S)
        digests = msgspec.json.decode(data, type=InventoryRequest).digests
        self.compared_count += len(digests)
        return [digest for digest in digests if name not in self.copies[digest]]

    def run_scenario(self, scenario):
        async def run_loops():
            loops = (self.repairer.schedule_full_passes(), self.repairer.run_repairs())
            tasks = list(map(asyncio.create_task, loops))
            await scenario()
            assert all(task.cancel() for task in tasks)

        run_in_virtual_time(run_loops(), random.Random(0))


def test_slow_holder_gets_a_substitute_and_its_own_copy_once_it_recovers():
    node = MockNode()
    holders = [node.add_blob(item, ["second"]) for item in (PERMANENT, Location(BlobKind.UPDATE))]
    node.context.peers.health.avoided_names = frozenset(["slow"])

    async def recover_node():
        await asyncio.sleep(10)
        assert holders == [{"second", "third"}] * 2 and node.repairer.count_pending_repairs()
        node.context.peers.health.avoided_names = frozenset()
        await asyncio.sleep(10)
        assert holders == [set(NAMES[1:])] * 2 and not node.repairer.count_pending_repairs()

    node.run_scenario(recover_node)


def test_named_loss_does_not_wait_behind_a_long_history():
    node, oldest = MockNode(), Location(BlobKind.UPDATE, 0)
    holders = node.add_blob(oldest)
    for number in range(1, 1000):
        node.add_blob(Location(BlobKind.UPDATE, number))

    async def lose_copy():
        await asyncio.sleep(5)
        holders.remove("second")
        node.repairer.process_loss(LossNotice("second", oldest))
        await asyncio.sleep(5)
        assert "second" in holders

    node.run_scenario(lose_copy)


def test_new_model_is_compared_without_the_earlier_ones_until_a_fault_or_a_full_pass():
    node = MockNode()
    first_holders, *_ = [node.add_blob(PERMANENT) for _ in range(100)]

    async def add_model():
        await asyncio.sleep(10)
        node.compared_count, holders = 0, node.add_blob(PERMANENT, [])
        node.repairer.pending_locations.add(PERMANENT)
        await asyncio.sleep(10)
        assert (holders, node.compared_count) == ({"slow", "second"}, 2)
        first_holders.remove("second")
        node.repairer.process_loss(LossNotice("second", None))
        await asyncio.sleep(10)
        first_holders.remove("second")
        await asyncio.sleep(3600)
        assert "second" in first_holders

    node.run_scenario(add_model)


def test_only_last_copies_are_repaired_while_a_round_ends():
    node, location = MockNode(), Location(BlobKind.UPDATE, 1)
    node.context.status = Mock(phase=Phase.REVEAL, reveal_deadline_ms=10_000, final_round_number=0)
    node.context.coordinator.get_pool_time_ms.return_value = 0
    last, second = node.add_blob(location, []), node.add_blob(location, ["slow"])

    async def scenario():
        node.repairer.process_loss(LossNotice("second", location))
        await asyncio.sleep(5)
        compared_count = node.compared_count
        await asyncio.sleep(60)
        assert (last, second) == ({"slow", "second"}, {"slow"})
        assert node.compared_count == compared_count and node.repairer.count_pending_repairs()
        node.context.status.phase = Phase.FINAL
        await asyncio.sleep(5)
        assert second == {"slow", "second"}

    node.run_scenario(scenario)
