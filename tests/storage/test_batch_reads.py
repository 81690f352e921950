"""Several small updates in one response."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RefusedError
from hearthline.validator import read_batches
from hearthline.validator.buffers import BufferStore
from hearthline.validator.downloads import Downloads
from tests.support.storage_cluster import run_cluster


async def test_updates_share_a_request_and_survive_bad_copies(tmp_path, monkeypatch):
    monkeypatch.setattr(read_batches, "MAX_DELAY_S", 3600)
    async with run_cluster(tmp_path, storage_count=3, value_count=100_000) as cluster:
        submissions = await cluster.open_reveal_window(4)
        await cluster.upload_reveals(submissions)
        client, names = cluster.client, tuple(cluster.names)
        blobs = [replace(item.blob, holders=names) for item in submissions]
        expected = [item.data for item in submissions]
        assert await client.fetch_blobs(blobs) == expected  # more than one page
        assert await client.fetch_blobs([*blobs, replace(blobs[0], digest="0" * 64)]) == [None] * 5

        for path in tmp_path.rglob(blobs[1].digest + "*"):
            path.write_bytes(bytes(blobs[1].size))
        batch_sizes, fetch_blobs = [], client.fetch_blobs

        async def record_batch(items):
            batch_sizes.append(len(items))
            return await fetch_blobs(items)

        monkeypatch.setattr(client, "fetch_blobs", record_batch)
        downloads = Downloads(client, store := BufferStore(tmp_path))
        async with asyncio.TaskGroup() as group:
            downloads.batches = read_batches.ReadBatches(client, group)
            for blob in blobs:
                group.create_task(downloads.prefetch_in_batch(blob, is_urgent=blob is blobs[-1]))
        assert batch_sizes == [4]
        kept = [await store.get_buffer(blob.digest) for blob in blobs]
        assert kept == [expected[0], None, *expected[2:]]

        (path := tmp_path / "large").write_bytes(bytes(2**18 + 1))
        large = await (await cluster.create_operator_client()).upload_public_file(path)
        for digests, code in [
            ([], "malformed"),
            (["0" * 64] * 65, "malformed"),
            ([large.digest], "too_large"),
        ]:
            with pytest.raises(RefusedError, match=code):
                await client.send_request(large.holders[0], "POST", "/v1/blobs", dict, json=digests)
