"""Candidate models wait neither for workers' downloads nor for copies between nodes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.protocol.arithmetic.tensors import build_mean_header
from hearthline.storage import timing, transfers
from hearthline.storage.reads import BlobSender
from hearthline.storage.replication import Replicator
from hearthline.storage.store import BlobKind, Location
from hearthline.storage.transfers import TransferKind, TransferQueue
from tests.support.storage_cluster import wait_until


async def is_pending(task):
    return not (await asyncio.wait([task], timeout=5 * timing.TRANSFER_POLL_S))[0]


async def test_only_prefetches_yield_and_only_to_an_awaited_build():
    context = Mock(
        build_lock=asyncio.Lock(), is_build_awaited=True, compute_transfer_s=lambda size: 0
    )
    queue = TransferQueue(context, Mock(reveal_size=0))

    async def generate_chunks():
        yield b"mean"

    async def send_chunks(kind):
        return [chunk async for chunk in queue.pace_chunks(generate_chunks(), 4, kind)]

    async with context.build_lock:
        prefetch = asyncio.create_task(send_chunks(TransferKind.PREFETCH))
        assert await send_chunks(TransferKind.READ) == [b"mean"]
        assert await is_pending(prefetch)
        context.is_build_awaited = False
        assert await asyncio.wait_for(prefetch, 60) == [b"mean"]


@pytest.mark.parametrize("is_final", [False, True])
async def test_newer_copies_overtake_a_mean_only_until_finality(is_final):
    context = Mock(is_build_awaited=False, compute_transfer_s=lambda size: 0)
    context.status.mean = None if is_final else Mock()
    queue = TransferQueue(context, Mock(reveal_size=0, needs_whole_link=lambda: False))
    kinds = []

    async def wait_for_slot(kind, start_s):
        await queue._wait_for_slot(kind, start_s, start_s, None)
        kinds.append(kind)

    await asyncio.gather(
        wait_for_slot(TransferKind.COPY, 2), wait_for_slot(TransferKind.PREFETCH, 0)
    )
    assert kinds[0] is (TransferKind.PREFETCH if is_final else TransferKind.COPY)


@pytest.mark.parametrize("is_child_silent", [False, True])
async def test_means_wait_until_a_child_has_acknowledged_its_relay_or_a_timeout(
    monkeypatch, is_child_silent
):
    monkeypatch.setattr(timing, "RELAY_PRIORITY_S", 0.2 if is_child_silent else 600)
    monkeypatch.setattr(transfers, "count_unacknowledged_bytes", count := Mock(return_value=1))
    context = Mock(is_build_awaited=False, compute_transfer_s=lambda size: 0)
    context.spec.value_count = 10**6
    context.store.get_cached_bytes.return_value = bytes(build_mean_header(context.spec)[1])
    queue = TransferQueue(context, Mock(reveal_size=0))
    sender = BlobSender(context, queue, Mock(), Mock(), None)
    sender.send_chunks = AsyncMock()
    await sender.send_blob(Mock(headers={}), "digest", None, TransferKind.READ)
    assert queue._may_start(TransferKind.PREFETCH)  # only a peer has this priority
    context.status.mean = Mock()  # a later one
    await sender.send_blob(Mock(headers={}), "digest", None, TransferKind.COPY)
    prefetch = asyncio.create_task(queue._wait_for_slot(TransferKind.PREFETCH, 0, 0, None))
    if not is_child_silent:
        assert await is_pending(prefetch)
        count.return_value = 0
    await asyncio.wait_for(prefetch, 60)


async def test_node_awaits_its_own_build_of_a_candidate_but_no_later_one(monkeypatch):
    monkeypatch.setattr(timing, "STATUS_LAG_S", 600)
    paths = {}
    store = AsyncMock(get_path=paths.get)
    store.retain_blob.side_effect = lambda digest, location: digest in paths
    context = Mock(build_lock=asyncio.Lock(), store=store)
    request = asyncio.create_task(
        Replicator(context, Mock()).retain_blob("digest", Location(BlobKind.CANDIDATE, 1))
    )
    assert await is_pending(request)  # the node's status does not have the mean yet
    async with context.build_lock:
        await wait_until(lambda: context.is_build_awaited is True)
        paths["digest"] = "path"
        assert await asyncio.wait_for(request, 60)
    store.sync_blob.assert_awaited_once_with("digest")
