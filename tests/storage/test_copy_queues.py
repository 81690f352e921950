"""Which peers get the copies of reveals, with a scripted clock."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.client.failover import NodeRequest
from hearthline.client.storage import StorageClient
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.parameters import Parameters
from hearthline.storage import copy_queues
from hearthline.storage.copy_queues import NodeBacklog, PeerQueue
from hearthline.storage.replication import Replicator, RevealCopies

BLOB = BlobRef("0" * 64, 1000)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=1000.0)
    monkeypatch.setattr(copy_queues, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    return clock


def create_replicator(site_size, remaining_s):
    """Return that of node a0, whose copyset is a0, b0 and c0. Every copy succeeds at once."""
    names = [f"{site}{index}" for site in "abc" for index in range(site_size)]
    peers = StorageClient(StorageNode(name, f"http://{name}", site=name[0]) for name in names)
    peers.send_request = AsyncMock(return_value=0.0)
    context = Mock(
        peers=peers,
        parameters=Parameters(),
        store=AsyncMock(get_whole_file=Mock()),
        is_slow=False,
        write_quorum=2,
        update_size=BLOB.size,
        compute_transfer_s=lambda size: size / 10**8,
    )
    context.name, context.status.reveal_deadline_ms = "a0", 600_000
    context.coordinator.get_pool_time_ms.return_value = 0
    ingress = Mock(priority_s=0.0, get_remaining_s=lambda: remaining_s, get_read_lag_s=float)
    return Replicator(context, Mock(ingress=ingress))


@pytest.mark.parametrize(
    ("site_size", "remaining_s", "ages_s", "expected"),
    [
        (2, 1, {"b0": 0.4}, {"a0", "b0", "c0"}),
        (2, 1, {"b0": 1.0, "c0": 0.2}, {"a0", "b1", "c0"}),
        (2, 100, {"b0": 1.0}, {"a0", "b0", "c0"}),
        (2, 100, {"b0": 4.0}, {"a0", "b1", "c0"}),
        (2, 1, {"b0": 9.0, "c0": 6.0}, {"a0", "b0", "c0"}),  # the node itself is slow
        (1, 1, {"b0": 9.0}, {"a0", "b0", "c0"}),
    ],
)
async def test_peer_that_lags_alone_is_replaced_in_its_site(
    clock, site_size, remaining_s, ages_s, expected
):
    replicator, now_s = create_replicator(site_size, remaining_s), clock.now_s
    with contextlib.ExitStack() as stack:
        for name, age_s in ages_s.items():
            clock.now_s = now_s - age_s
            stack.enter_context(replicator._get_queue(name).backlog.track_operation("copy"))
        clock.now_s, location = now_s, replicator.get_update_location(1)
        blob = await replicator.store_copies(BLOB, location, reveal=RevealCopies())
    assert blob.holders[0] == "a0"
    assert set(blob.holders) == expected


@pytest.mark.parametrize(
    ("own_age_s", "elapsed_s", "expected"), [(0, 0, "b1"), (1, 0, "b0"), (0, 4, "b0")]
)
async def test_peer_that_reports_a_longer_backlog_gets_no_copies_for_a_while(
    clock, own_age_s, elapsed_s, expected
):
    async def send_request(name, *arguments, **options):
        return 2.0 * (name == "b0")

    replicator = create_replicator(2, 1)
    replicator._context.peers.send_request = send_request
    location = replicator.get_update_location(1)
    assert "b0" in (await replicator.store_copies(BLOB, location, reveal=RevealCopies())).holders
    clock.now_s += elapsed_s
    with replicator.backlog.track_operation("other reveal", own_age_s):
        blob = await replicator.store_copies(BLOB, location, reveal=RevealCopies())
    assert set(blob.holders) == {"a0", expected, "c0"}


def test_unread_reveals_count_as_a_backlog(clock):
    assert NodeBacklog(lambda: 2.0).excess_s == 2


def test_only_a_backlog_beyond_that_of_the_peers_is_an_excess(clock):
    backlog = NodeBacklog(float)
    with backlog.track_operation("reveal"):
        clock.now_s += 5
        assert backlog.excess_s == 5
        backlog.peer_ages_s.extend([3.0, 4.0] * 2)
        assert backlog.excess_s < 0
    assert backlog.age_s == 0


async def test_waiting_copy_is_not_stalled_while_a_running_one_advances(clock):
    queue, waiting = PeerQueue(1), NodeRequest("peer", last_progress_s=0.0)

    async def send_copy():
        async with queue.acquire_slot(waiting):
            pass

    async with queue.acquire_slot(NodeRequest("peer")):
        task = asyncio.create_task(send_copy())
        await asyncio.sleep(0)
        assert waiting.last_progress_s == 0
        queue.record_progress()
        assert waiting.last_progress_s > 0
        assert not task.done()
    await task


async def test_early_copies_leave_half_of_the_slots_free():
    replicator, file = create_replicator(1, 100), Mock()
    reveals = [RevealCopies() for _ in range(10)]
    for reveal in reveals:
        replicator.start_early_copies(reveal, file, BLOB, replicator.get_update_location(1))
    assert [len(reveal.early_copies) for reveal in reveals] == 5 * [2] + 5 * [0]
    for reveal in reveals:
        reveal.cancel_early_copies()
