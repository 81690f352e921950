"""How many bodies a node admits at once, and what a queued or moved upload keeps."""

import asyncio
import itertools

import pytest
from yarl import URL

from hearthline.client.reveal_sender import UploadState
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.upload_limiter import UploadLimiter
from hearthline.pool.config import find_free_ports
from hearthline.protocol.errors import RefusedError
from hearthline.storage.upload_queue import UploadQueue
from tests.support.refusals import get_refusal_code
from tests.support.storage_cluster import read_raw_response, run_proxied_cluster, wait_until
from tests.support.tcp_proxy import TcpProxy

NODE = "storage-0"


@pytest.mark.parametrize(("sender_count", "max_step_count"), [(1, 0), (20, 3), (500, 7)])
async def test_queue_admits_as_many_senders_as_fill_the_link(sender_count, max_step_count):
    queue, indexes = UploadQueue(), []

    async def send_body(index):
        async with queue.admit_body():
            indexes.append(index)
            await asyncio.Future()

    tasks = [asyncio.create_task(send_body(index)) for index in range(1000)]
    for step_count in range(20):
        await asyncio.sleep(0)
        assert step_count < max_step_count or len(indexes) >= 0.85 * sender_count
        queue.adjust_limit(min(1, len(indexes) / sender_count), transfer_s=1)
    assert indexes == list(range(len(indexes))) and len(indexes) <= max(4, sender_count)
    count = len(indexes)
    for task in [*tasks[:count], tasks[count]]:  # also the first that waits
        task.cancel()
    await wait_until(lambda: len(indexes) > count)
    assert indexes[count] == count + 1
    for task in tasks:
        task.cancel()


@pytest.mark.parametrize("max_load", [0.2, 0.5, 0.8])
async def test_queue_stops_growing_on_a_link_that_is_slower_than_declared(max_load):
    queue, active_tasks = UploadQueue(), []

    async def send_body():
        async with queue.admit_body():
            active_tasks.append(asyncio.current_task())
            await asyncio.Future()

    tasks = [asyncio.create_task(send_body()) for _ in range(1000)]
    for _ in range(200):
        for _ in range(3):
            await asyncio.sleep(0)
        assert 4 <= len(active_tasks) <= 64  # 10 fill the link
        queue.adjust_limit(max_load * min(1, len(active_tasks) / 10), transfer_s=1)
        active_tasks.pop(0).cancel()
    for task in tasks:
        task.cancel()


async def test_queue_of_a_node_without_peers_starts_low_and_doubles_in_two_steps():
    queue, indexes, counts = UploadQueue(), [], []

    async def send_body(index):
        async with queue.admit_body():
            indexes.append(index)
            await asyncio.Future()

    queue.adjust_limit(0, transfer_s=0.045, has_peers=False)
    tasks = [asyncio.create_task(send_body(index)) for index in range(100)]
    for _ in range(6):
        await asyncio.sleep(0)
        counts.append(len(indexes))
        queue.adjust_limit(0.05, transfer_s=0.045, has_peers=False)
    assert counts == [4, 4, 8, 8, 16, 16]
    for task in tasks:
        task.cancel()


async def test_reveals_that_overload_a_link_all_count_and_a_late_one_does_not(tmp_path):
    """The link needs 12 s for what begins 5 s before the deadline."""
    async with run_proxied_cluster(tmp_path, 1) as cluster:
        late, *timely = await cluster.open_reveal_window(
            31, reveal_window_ms=10_000, storage_bytes_per_s=500_000, storage_timeout_ms=600_000
        )
        cluster.proxies[NODE].bytes_per_s = 500_000
        await cluster.wait_for_deadline(-5000)
        uploads = asyncio.create_task(cluster.upload_reveals(timely))
        await cluster.wait_for_deadline(1)
        assert await get_refusal_code(cluster.upload_reveals([late])) == "reveal_late"
        await uploads
        header = await cluster.finish_round()
        assert (header.reveal_count, header.extension_ms) == (30, 0)


@pytest.mark.parametrize("action", ["kill_node", "restart_node"])
async def test_slow_upload_keeps_its_start_when_its_node_fails(cluster, action):
    """It needs 12 of the window's 20 s, and loses its first 9 s."""
    (item,) = await cluster.open_reveal_window(reveal_window_ms=20_000)
    cluster.client.upload_limiter = UploadLimiter(len(item.data) / 12)
    upload = RevealUpload(cluster.client, item.reveal, item.data, cluster.names)
    task = asyncio.create_task(upload.obtain_receipt())
    await cluster.wait_for_deadline(-11_000)
    await asyncio.to_thread(getattr(cluster.processes, action), NODE)
    await task
    header = await cluster.finish_round()
    assert (header.reveal_count, header.extension_ms) == (1, 0)


async def test_further_transfer_to_a_node_resumes_at_its_offset(single_node_cluster):
    cluster = single_node_cluster
    (item,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
    split_upload, sizes = cluster.client.split_upload, []

    async def stall_first_body(data):
        sizes.append(len(data))
        async for chunk in split_upload(data[: 150_000 if len(sizes) == 1 else None]):
            yield chunk
        if len(sizes) == 1:
            await asyncio.Future()

    cluster.client.split_upload = stall_first_body
    await cluster.upload_reveals([item])
    assert sizes == [len(item.data), len(item.data) - 150_000]


@pytest.mark.parametrize("is_forged", [False, True])
async def test_proof_of_a_healthy_node_or_a_forged_one_gains_no_time(cluster, is_forged):
    first, second = await cluster.open_reveal_window(
        2, reveal_window_ms=8000, storage_timeout_ms=600_000
    )
    _, writer = await cluster.send_prefix(first, len(first.data) - 10_000)
    offsets = itertools.count(len(first.data) - 10_000)

    async def fetch_proof():
        writer.write(first.data[(offset := next(offsets)) : offset + 1])
        path = f"/v1/reveals/{cluster.round_number}/{first.reveal.key}"
        return (await cluster.client.send_request(NODE, "GET", path, UploadState)).start_proof

    proof = await wait_until(fetch_proof)
    writer.close()
    if is_forged:
        cluster.processes.pause_node(NODE)
    item = second if is_forged else first
    await cluster.wait_for_deadline(-3000)
    path, offset = f"/v1/reveals?start_proof={proof}", 0
    reader, writer = await cluster.open_upload("storage-1", path, item.reveal, len(item.data))
    while (status := await cluster.coordinator.get_status()).now_ms <= status.reveal_deadline_ms:
        writer.write(item.data[offset : (offset := offset + 1)])
        await asyncio.sleep(0.05)
    writer.write(item.data[offset:])
    if is_forged:
        cluster.processes.resume_node(NODE)
    assert "code" in await read_raw_response(reader)
    writer.close()


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="moves-without-credit")
async def test_slow_upload_survives_a_node_that_only_its_worker_cannot_reach(cluster):
    (item,) = await cluster.open_reveal_window(reveal_window_ms=20_000, storage_timeout_ms=600_000)
    cluster.client.upload_limiter = UploadLimiter(len(item.data) / 15)
    (port,), node_port = find_free_ports(1), URL(cluster.client.urls[NODE]).port
    async with TcpProxy(port, node_port) as proxy:
        cluster.client.urls[NODE] = f"http://127.0.0.1:{port}"
        upload = RevealUpload(cluster.client, item.reveal, item.data, cluster.names)
        task = asyncio.create_task(upload.obtain_receipt())
        await wait_until(lambda: proxy.received_size > 0.75 * len(item.data))
        proxy.is_forwarding.clear()
        await task
