"""Repairs yield to a round, in virtual time."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.client.storage_transport import CHUNK_SIZE, split_buffer
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage.ingress import Ingress
from hearthline.storage.repair import LossNotice, Repairer
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferQueue

DEADLINE_MS = 100_000
LOCATION = Location(BlobKind.UPDATE, 1)


def create_context(now_ms):
    """Return that of a node in the reveal window. An update needs its link for 0.1 s."""
    context = Mock(
        parameters=Parameters(),
        status=Mock(phase=Phase.REVEAL, reveal_deadline_ms=DEADLINE_MS),
        write_quorum=2,
        update_size=10**7,
        compute_transfer_s=lambda size: size / 10**8,
    )
    context.is_expired.return_value = False
    context.peers.placement.hosts = {}
    context.store.disk.error = None
    context.store.list_locations.return_value = [LOCATION]
    context.coordinator.get_pool_time_ms.return_value = now_ms
    context.coordinator.get_max_pool_time_ms.return_value = now_ms
    return context


@pytest.mark.parametrize(
    ("has_loss", "is_overloaded", "is_paused"),
    [(False, False, True), (True, True, True), (True, False, False)],
)
def test_repair_waits_for_the_round_unless_a_copy_is_lost_and_no_reveal_waits(
    has_loss, is_overloaded, is_paused
):
    context = create_context(DEADLINE_MS - 1000)
    repairer = Repairer(context, Mock(incomplete_locations=set()), lambda: is_overloaded)
    repairer._copy_location = copy_location = AsyncMock(return_value=True)
    repairer._remove_surplus = AsyncMock(return_value=True)
    repairer.pending_locations.add(LOCATION)
    if has_loss:
        repairer.process_loss(LossNotice("peer", LOCATION))

    async def run_round():
        task = asyncio.create_task(repairer.run_repairs())
        await asyncio.sleep(60)
        assert copy_location.called is not is_paused
        context.status.phase = Phase.FINAL
        await asyncio.sleep(60)
        task.cancel()

    run_in_virtual_time(run_round(), random.Random(0))
    copy_location.assert_awaited_once_with(LOCATION)


@pytest.mark.parametrize(("remaining_ms", "is_paused"), [(300, True), (10_000, False)])
def test_running_copy_pauses_just_before_the_deadline(remaining_ms, is_paused):
    context = create_context(DEADLINE_MS - 60_000)
    get_time_ms = context.coordinator.get_max_pool_time_ms

    async def copy_blob():
        transfers, size = TransferQueue(context, Ingress(context, Mock())), 2 * CHUNK_SIZE
        chunks = transfers.pace_chunks(split_buffer(bytes(size)), size)
        await anext(chunks)
        get_time_ms.return_value = DEADLINE_MS - remaining_ms

        async def read_remainder():
            return [chunk async for chunk in chunks]

        task = asyncio.create_task(read_remainder())
        await asyncio.sleep(10)
        assert task.done() is not is_paused
        get_time_ms.return_value = DEADLINE_MS + 1
        assert await task

    run_in_virtual_time(copy_blob(), random.Random(0))
