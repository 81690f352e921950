"""Relayed, ranged and partial reads."""

import asyncio

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from hearthline.local.storage import run_storage_process
from hearthline.pool.files import write_to_store
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage import transfers
from tests.support.storage_cluster import run_cluster, run_proxied_cluster, wait_until


async def count_pulled_bytes(cluster):
    metric = "hearthline_storage_pulled_bytes"
    return sum([await cluster.read_metric(name, metric) for name in cluster.names])


async def test_no_request_makes_a_node_pull_what_the_pool_does_not_name(cluster, tmp_path):
    (submission,) = await cluster.open_reveal_window(replica_count=1)
    await cluster.upload_reveals([submission])
    (tmp_path / "tokens").write_bytes(data := np.random.default_rng(0).bytes(300_000))
    tokens = await (await cluster.create_operator_client()).upload_public_file(tmp_path / "tokens")
    for blob, expected in [(submission.blob, submission.data), (tokens, data)]:
        (holder,) = cluster.list_holders(blob)
        other_name = min(set(cluster.names) - {holder})
        for size in range(blob.size - 2, blob.size + 2):
            path = f"/v1/blobs/{blob.digest}?size={size}&holders={holder}"
            with pytest.raises(RefusedError, match="not_found"):
                await cluster.client.send_request(other_name, "GET", path, dict)
        assert await cluster.client.fetch_blob(blob, is_relayed=True) == expected
    assert await count_pulled_bytes(cluster) == 0


async def test_node_forwards_the_mean_while_it_receives_it(tmp_path):
    async with run_proxied_cluster(tmp_path, 2, value_count=1_000_000) as cluster:
        holder, relay = cluster.names
        await cluster.reveal_before_seal(1)
        relay_url, cluster.client = cluster.client.urls[relay], cluster.create_client(holder)
        task = await anext(cluster.answer_tasks())
        total = await cluster.compute_sum(task)
        cluster.client.urls[holder] = f"http://{cluster.pool.config.storage[0].listen}"
        cluster.proxies[holder].bytes_per_s = 150_000
        await cluster.upload_sum(task, total)
        mean = (await cluster.wait_for_status(lambda status: status.mean)).mean

        async def open_response():
            response = await cluster.session.get(f"{relay_url}/v1/blobs/{mean.digest}?size=1")
            return response if response.ok else None

        response = await wait_until(open_response)
        prefix = await response.content.readexactly(100_000)
        assert cluster.list_holders(mean) == {holder}
        cluster.proxies[holder].bytes_per_s = None
        assert prefix + await response.content.read() == await cluster.client.fetch_blob(mean)


async def test_items_and_ranges_of_a_file_that_was_added_after_the_start(single_node_cluster):
    cluster, data = single_node_cluster, np.random.default_rng(0).bytes(1_000_008)
    blob, client = write_to_store(data, cluster.pool.public_directory), cluster.client
    indexes = [999, 0, 5, 5, *range(300)]
    expected = np.frombuffer(data, np.uint8, offset=8).reshape(1000, 1000)[indexes].tobytes()
    assert await client.fetch_items(blob, 8, 1000, indexes) == expected
    assert await client.fetch_items(blob, 8, 1000, []) == b""
    assert client.byte_count == len(expected)
    assert await client.fetch_items(blob, 8, 500_000, [1, 0]) == data[500_008:] + data[8:500_008]
    for arguments, message in [
        ((blob, 9, 1000, [999]), "malformed: an item ends at byte 1000009"),
        ((blob, 0, 1, [-1]), "malformed"),
        ((blob, 0, 1_000_000, [0] * 17), "too_large"),
        ((replace(blob, digest="0" * 64), 0, 1, [0]), "not_found"),
    ]:
        with pytest.raises(RefusedError, match=message):
            await client.fetch_items(*arguments)
    url = f"{client.urls['storage-0']}/v1/blobs/{blob.digest}"
    refusal = b'{"code":"malformed","message":"Range selects none of the 1000008 bytes"}'
    for text, status, body in [
        ("5-9", 206, data[5:10]),
        ("-3", 206, data[-3:]),
        ("1000000-2000000", 206, data[-8:]),
        ("1000008-", 416, refusal),
        ("9-5", 416, refusal),
    ]:
        async with cluster.session.get(url, headers={"Range": f"bytes={text}"}) as response:
            assert (response.status, await response.read()) == (status, body)
    with pytest.raises(HearthlineError, match="cannot write"):
        await client.download_blob(blob, cluster.pool.path / "missing" / "blob")
    blob_path, ordinary_path = cluster.pool.path / "blob", cluster.pool.path / "ordinary"
    await client.download_blob(blob, blob_path)
    ordinary_path.touch()
    assert blob_path.stat().st_mode == ordinary_path.stat().st_mode


def run_storage_with_few_responses(pool, name, timeout_s):
    transfers.MAX_ACTIVE_RESPONSES, transfers.BODY_TIMEOUT_S = 8, timeout_s
    run_storage_process(pool, name)


def run_cluster_with_few_responses(path, timeout_s, uses_tls=True):
    def start_storage(processes, name):
        arguments = {"pool": processes.pool, "name": name, "timeout_s": timeout_s}
        processes.start_node(name, f"{__name__}:run_storage_with_few_responses", arguments)

    return run_cluster(path, 1, 4_000_000, uses_tls=uses_tls, start_storage=start_storage)


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_no_read_waits_for_the_timeout_of_unread_responses(tmp_path, uses_tls):
    async with run_cluster_with_few_responses(tmp_path, 3600, uses_tls) as cluster:
        blob, writers = cluster.pool.genesis.initial_model, []
        process = psutil.Process(cluster.processes.get_pid("storage-0"))
        initial_size = process.memory_info().rss
        for _ in range(100):
            reader, writer = await cluster.connect_to_node("storage-0")
            writer.write(f"GET /v1/blobs/{blob.digest} HTTP/1.1\r\nHost: test\r\n\r\n".encode())
            writers.append(writer)
            assert b" 200 " in await asyncio.wait_for(reader.readline(), 60)
        data = await cluster.client.fetch_blob(blob)
        assert await cluster.client.fetch_items(blob, 0, 99_999, [1, 2]) == data[99_999:299_997]
        assert process.memory_info().rss - initial_size < 100 * 300_000
        for writer in writers:
            writer.transport.abort()


@pytest.mark.parametrize("route", ["GET /v1/blobs/{}", "POST /v1/blobs/{}/items"])
async def test_unread_responses_hold_bounded_memory_and_block_no_reader(tmp_path, route):
    async with run_cluster_with_few_responses(tmp_path, 0.2) as cluster:
        blob, writers = cluster.pool.genesis.initial_model, []
        body = f'{{"offset": 0, "item_size": {2**20}, "indexes": {[0] * 16}}}'
        head = f"{route.format(blob.digest)} HTTP/1.1\r\nHost: test\r\nContent-Length: {len(body)}"
        process = psutil.Process(cluster.processes.get_pid("storage-0"))
        initial_size = process.memory_info().rss
        for _ in range(100):
            _, writer = await cluster.connect_to_node("storage-0")
            writer.write(f"{head}\r\n\r\n{body}".encode())
            writers.append(writer)
        read = asyncio.create_task(cluster.create_client(timeout_s=None).fetch_blob(blob))
        while not read.done():
            assert process.memory_info().rss - initial_size < 100 * 300_000
            await asyncio.sleep(0.02)
        assert len(read.result()) == blob.size
        for writer in writers:
            writer.transport.abort()
