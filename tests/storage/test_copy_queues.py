"""Which peers get the copies of reveals, with a scripted clock."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.client.failover import NodeRequest
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import Signed, compute_digest
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Reveal
from hearthline.protocol.parameters import Parameters
from hearthline.storage import balancing, copy_queues, reveal_copies, timing
from hearthline.storage.copy_queues import NodeBacklog, PeerQueue
from hearthline.storage.replication import Replicator
from hearthline.storage.reveal_copies import RevealCopier, RevealCopies
from tests.support.storage_cluster import wait_until

BLOB = BlobRef("0" * 64, 1000)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=1000.0)
    for module in (balancing, copy_queues):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    return clock


def create_copier(site_size, remaining_s):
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
    ingress = Mock(
        priority_s=0.0,
        is_link_full=False,
        get_remaining_s=lambda: remaining_s,
        get_read_lag_s=float,
    )
    context.start_task = asyncio.create_task
    transfers = Mock(ingress=ingress)
    return RevealCopier(context, Replicator(context, transfers), transfers)


def store_reveal(copier, data=None, check_receipt=None):
    reveal = Reveal(1, compute_digest(data or b""), BLOB.size, "0" * 64)
    entry = RevealEntry(Signed(reveal, "0" * 64, "0" * 128), 0, (), 0, b"")
    location, check_receipt = (
        copier.get_update_location(1),
        check_receipt or AsyncMock(return_value=None),
    )
    return copier.store_reveal(RevealCopies(data), entry, location, check_receipt)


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
    copier, now_s = create_copier(site_size, remaining_s), clock.now_s
    with contextlib.ExitStack() as stack:
        for name, age_s in ages_s.items():
            clock.now_s = now_s - age_s
            stack.enter_context(copier._get_queue(name).backlog.track_operation("copy"))
        clock.now_s = now_s
        holders = await store_reveal(copier)
    assert holders[0] == "a0"
    assert set(holders) == expected


@pytest.mark.parametrize(
    ("substitute_age_s", "elapsed_s", "expected"), [(0, 0, "b1"), (1.5, 0, "b0"), (0, 20, "b0")]
)
async def test_peer_that_reports_a_longer_backlog_gets_no_copies_for_a_while(
    clock, substitute_age_s, elapsed_s, expected
):
    async def send_request(name, *arguments, **options):
        return 2.0 * (name == "b0")

    copier = create_copier(2, 1)
    copier._context.peers.send_request = send_request
    assert "b0" in await store_reveal(copier)
    clock.now_s += elapsed_s
    copier.balancer.record_backlog("b1", substitute_age_s)
    assert set(await store_reveal(copier)) == {"a0", expected, "c0"}


def test_unread_reveals_count_as_a_backlog(clock):
    assert NodeBacklog(lambda: 2.0).age_s == 2


def test_backlog_is_shared_once_the_peers_lag_too(clock):
    backlog = NodeBacklog(float)
    with backlog.track_operation("reveal", 5):
        assert (backlog.age_s, backlog.is_shared) == (5, False)
        backlog.peer_ages_s.extend([3.0, 4.0] * 2)
        assert backlog.is_shared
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
    copier, file = create_copier(1, 100), Mock()
    reveals = [RevealCopies() for _ in range(10)]
    for reveal in reveals:
        copier.start_early_copies(reveal, file, BLOB, copier.get_update_location(1))
    assert [len(reveal.early_copies) for reveal in reveals] == 5 * [2] + 5 * [0]
    for reveal in reveals:
        reveal.cancel_early_copies()


def block_copies(copier):
    """Return the event that lets all copies end, and the list of their peers."""
    is_released, names = asyncio.Event(), []

    async def send_request(name, *arguments, **options):
        names.append(name)
        await is_released.wait()
        return 0.0

    copier._context.peers.send_request = send_request
    copier._context.parameters = Parameters(storage_timeout_ms=600_000)
    return is_released, names


async def test_small_updates_share_the_batch_after_the_running_one(monkeypatch):
    monkeypatch.setattr(timing, "COPY_BATCH_S", 600)
    is_released, names = block_copies(copier := create_copier(1, 100))
    tasks = [asyncio.create_task(store_reveal(copier, b"first"))]
    await wait_until(lambda: len(names) == 2)
    tasks += [asyncio.create_task(store_reveal(copier, b"%d" % index)) for index in range(25)]
    await wait_until(lambda: copier._open_batch)
    tasks.pop().cancel()
    await wait_until(lambda: len(copier._open_batch.entries) == 8)
    is_released.set()
    assert await asyncio.gather(*tasks) == 25 * [("a0", "b0", "c0")]
    calls = copier._context.store.add_synced_blobs.await_args_list
    assert [len(call.args[0]) for call in calls] == [1, 16, 8]
    assert len(names) == 6


async def test_reveal_that_is_logged_while_it_waits_is_not_copied(monkeypatch):
    monkeypatch.setattr(reveal_copies, "_MAX_RUNNING_BATCHES", 1)
    monkeypatch.setattr(reveal_copies, "LOG_TIMEOUT_S", 0.01)
    is_released, names = block_copies(copier := create_copier(1, 100))
    running = asyncio.create_task(store_reveal(copier))
    await wait_until(lambda: len(names) == 2)
    assert await store_reveal(copier, None, AsyncMock(return_value="receipt")) == ()
    is_released.set()
    assert await running == ("a0", "b0", "c0")
    assert len(names) == 2


async def test_running_copies_end_when_another_node_logs_the_reveal(monkeypatch):
    monkeypatch.setattr(reveal_copies, "LOG_TIMEOUT_S", 0.01)
    _, names = block_copies(copier := create_copier(1, 100))

    async def check_receipt():
        return len(names) == 2

    assert await store_reveal(copier, None, check_receipt) == ()
    await wait_until(lambda: not any(queue.backlog.age_s for queue in copier._queues.values()))


@pytest.mark.parametrize(("data", "log_timeout_s"), [(None, 600), (b"small", 0)])
async def test_prompt_or_small_copy_causes_no_receipt_check(monkeypatch, data, log_timeout_s):
    monkeypatch.setattr(reveal_copies, "LOG_TIMEOUT_S", log_timeout_s)
    is_released, names = block_copies(copier := create_copier(1, 100))
    check_receipt = AsyncMock(return_value="receipt")
    task = asyncio.create_task(store_reveal(copier, data, check_receipt))
    await wait_until(lambda: len(names) == 2)
    is_released.set()
    assert await task == ("a0", "b0", "c0")
    check_receipt.assert_not_awaited()


@pytest.mark.parametrize("error", [None, RefusedError(ErrorCode.UNAVAILABLE, "no quorum")])
async def test_copies_continue_while_the_checks_find_no_receipt(monkeypatch, error):
    monkeypatch.setattr(reveal_copies, "LOG_TIMEOUT_S", 0.01)
    is_released, _ = block_copies(copier := create_copier(1, 100))
    check_receipt = AsyncMock(return_value=None, side_effect=error)
    task = asyncio.create_task(store_reveal(copier, None, check_receipt))
    await wait_until(lambda: check_receipt.await_count >= 2)
    assert not task.done()
    is_released.set()
    assert await task == ("a0", "b0", "c0")


async def test_hedge_that_was_too_early_follows_near_the_deadline():
    async def send_request(name, *arguments, **options):
        return await asyncio.Future() if name == "b0" else 0.0

    copier = create_copier(2, 10_000)
    copier._context.peers.send_request = send_request
    copier._context.parameters = Parameters(storage_timeout_ms=600_000)  # the general rule waits
    copier._confirm_hedge = Mock(wraps=copier._confirm_hedge)
    task = asyncio.create_task(store_reveal(copier))
    await wait_until(lambda: copier._confirm_hedge.called)
    assert not task.done()
    copier._transfers.ingress.get_remaining_s = float
    assert set(await asyncio.wait_for(task, 60)) == {"a0", "b1", "c0"}


@pytest.mark.parametrize("silent_names", [{"b0"}, {"b0", "b1", "b2"}])
async def test_silent_peers_are_replaced_although_no_other_reveal_advances(silent_names):
    async def send_request(name, *arguments, **options):
        return await asyncio.Future() if name in silent_names else 0.0

    copier = create_copier(3, 0)
    copier._context.peers.send_request = send_request
    copier._context.parameters = Parameters(storage_timeout_ms=600_000)  # the general rule waits
    holders = await asyncio.wait_for(store_reveal(copier), 60)
    assert len(set(holders) - silent_names) == 3
    assert any(name.startswith("b") for name in holders) == (len(silent_names) == 1)


@pytest.mark.parametrize("peer_age_s", [0, 2])
async def test_copy_is_hedged_only_if_neither_the_node_nor_its_peers_lag(clock, peer_age_s):
    copier = create_copier(2, 0)
    copier.backlog.peer_ages_s.extend([peer_age_s] * 4)
    assert copier._confirm_hedge(6, "b0") == (not peer_age_s)
    with copier.backlog.track_operation("other reveal", 60):
        assert not copier._confirm_hedge(6, "b0")


@pytest.mark.parametrize(("is_link_full", "is_down"), [(False, False), (True, False), (True, True)])
def test_slow_copy_on_a_full_link_is_awaited_unless_its_node_is_down(is_link_full, is_down):
    async def copy_reveal():
        async def send_request(name, *arguments, **options):
            if name == "b0":
                copier._context.peers.health.down_names = frozenset([name] * is_down)
                await asyncio.sleep(10)
            return 0.0

        copier = create_copier(1, 600)
        copier._transfers.ingress.is_link_full = is_link_full
        copier._context.peers.send_request = send_request
        return await store_reveal(copier)

    holders = run_in_virtual_time(copy_reveal(), random.Random(0))
    assert ("b0" in holders) is (is_link_full and not is_down)
