"""A node that is short of processor time keeps finishing copies, and no client gives up on it."""

import asyncio
import random
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.client.failover import NodeHealth, NodeRequest
from hearthline.client.routes import RoutedRequest, RouteTable
from hearthline.client.storage_transport import split_buffer
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.storage_health import StorageLags
from hearthline.storage import balancing, copy_queues, transfers
from hearthline.storage.copy_queues import NodeBacklog
from hearthline.storage.transfers import TransferKind, TransferQueue
from tests.storage.test_balancing import NAMES, create_balancer
from tests.storage.test_copy_queues import create_copier, store_reveal


@pytest.mark.parametrize(
    ("iteration_s", "has_reveals", "cancelled_count", "expected_count"),
    [(0, False, 0, 4), (0, False, 100, 4), (0, True, 0, 0), (0.21, True, 0, 10), (9, False, 0, 16)],
)
async def test_grants_of_one_iteration(
    monkeypatch, iteration_s, has_reveals, cancelled_count, expected_count
):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(transfers, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    queue = TransferQueue(Mock(), Mock(reveal_size=int(has_reveals)))
    grants = [asyncio.Future() for _ in range(cancelled_count + 50)]
    for number, grant in enumerate(grants):
        queue._slots[TransferKind.COPY].append(transfers._Slot(number, number, grant, None))
    for grant in grants[:cancelled_count]:
        grant.cancel()
    clock.now_s += iteration_s
    queue._grant_slots()
    assert sum(grant.done() for grant in grants[cancelled_count:]) == expected_count


def test_copy_that_waits_for_its_own_node_is_neither_hedged_nor_abandoned():
    async def pace_chunks(chunks, size):
        await asyncio.sleep(60)
        async for chunk in split_buffer(bytes(size)):
            yield chunk

    async def send_request(name, *arguments, data, **options):
        names.append(name)
        async for _ in data:
            pass
        return 0.0

    async def copy_reveal():
        copier = create_copier(3, 600)
        copier._transfers.pace_chunks = pace_chunks
        copier._context.peers.send_request = send_request
        return await store_reveal(copier)

    names = []
    assert run_in_virtual_time(copy_reveal(), random.Random(0)) == ("a0", "b0", "c0")
    assert sorted(names) == ["b0", "c0"]


@pytest.mark.parametrize(("interval_s", "expected_s"), [(0.1, 2.0), (0.5, 5.0), (2.0, 6.0)])
def test_equal_backlogs_take_longer_on_a_slower_node(monkeypatch, interval_s, expected_s):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(copy_queues, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    backlog = NodeBacklog(float)
    for _ in range(200):
        with backlog.track_operation("earlier"):
            clock.now_s += interval_s
    backlog._starts_s = dict.fromkeys(range(10), clock.now_s - 2)
    assert backlog.estimate_wait_s() == pytest.approx(expected_s, rel=0.1)


@pytest.mark.parametrize(
    ("phase", "backlog_ms", "expected_s"),
    [(Phase.REVEAL, 400, 0), (Phase.REVEAL, 3500, 3), (Phase.SCORE, 3500, 0)],
)
def test_general_backlog_extends_the_timeouts_of_readers(
    monkeypatch, phase, backlog_ms, expected_s
):
    monkeypatch.setattr(balancing, "time", SimpleNamespace(monotonic=float))

    async def read_header():
        (balancer := create_balancer({}))._context.status.phase = phase
        balancer.record_lags(StorageLags(dict.fromkeys(NAMES, backlog_ms), {}))
        await balancer.add_header(None, response := SimpleNamespace(headers={}))
        delay_s = int(response.headers.get("Hearthline-Overload-Ms", 0)) / 1000
        return delay_s, balancer._context.peers.health.overload_delay_s

    delays_s = run_in_virtual_time(read_header(), random.Random(0))
    assert delays_s == pytest.approx((expected_s, expected_s), abs=0.01)


@pytest.mark.parametrize(("delay_s", "is_down"), [(0, False), (5, False), (5, True)])
def test_silent_node_is_awaited_in_a_general_overload_unless_it_is_down(delay_s, is_down):
    async def wait_for_node():
        (health := NodeHealth()).record_overload(delay_s)
        table = RouteTable(health, Mock(), Mock())
        table.start_check, request = Mock(), NodeRequest("a")
        with table.track_request("a", RoutedRequest(Mock(), start_s=time.monotonic())):
            await asyncio.sleep(2.5)
        health.down_names = frozenset(["a"] * is_down)
        return table.start_check.called, health.confirm_stall(request, 0.5)

    is_checked, is_stalled = run_in_virtual_time(wait_for_node(), random.Random(0))
    assert (is_checked, is_stalled) == (not delay_s, not delay_s or is_down)
