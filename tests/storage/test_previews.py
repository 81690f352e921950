"""Previews, which are not copied: each holder of an update can derive its preview."""

from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.preview_codec import encode_preview
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.genesis import BlobRef, StorageNode
from tests.support.storage_cluster import run_cluster


async def test_reveal_is_logged_although_no_node_takes_its_preview(tmp_path):
    async with run_cluster(tmp_path, storage_count=5, value_count=2_500_000) as cluster:
        # The log marks no node as down, so the paused ones stay in the copyset.
        (submission,) = await cluster.open_reveal_window(
            storage_timeout_ms=600_000, min_preview_update_size=1
        )
        name, *others = cluster.client.placement.copysets["storage-0"]
        for other in others:
            cluster.processes.pause_node(other)
        await cluster.upload_reveals([submission], cluster.create_client(name))
        assert len(cluster.list_holders(submission.blob)) == 3
        assert "1 copies of blob" not in cluster.processes.get_log_path(name).read_text()


async def test_replica_derives_the_preview_of_a_failed_receiver(tmp_path):
    async with run_cluster(tmp_path, value_count=4_000_000) as cluster:
        (item,) = await cluster.open_reveal_window(min_preview_update_size=1)
        await cluster.put_message("storage-0", "/v1/reveals", item.reveal, item.data)
        seed = (await cluster.coordinator.get_challenge(cluster.round_number)).seed
        arrays = decode_update(cluster.spec, item.commit.body.sequence_count, item.data)
        expected = encode_preview(seed, PreviewFormat.ROUNDED, *arrays)
        preview = BlobRef(compute_digest(expected), len(expected), tuple(cluster.names))
        assert cluster.list_holders(preview) == {"storage-0"}
        cluster.processes.kill_node("storage-0")
        assert await cluster.client.fetch_preview(preview) == expected


async def test_preview_of_a_lagging_receiver_is_read_from_its_next_holder(monkeypatch):
    async def stream_blob(self, attempt, *_):
        yield attempt.name.encode()

    monkeypatch.setattr(StorageClient, "_stream_blob", stream_blob)
    preview, names = BlobRef("0" * 64, 1, ("c", "b", "a")), []
    for lagging_names in ([], ["c"]):
        monkeypatch.setattr(StorageClient, "lagging_names", lagging_names)
        client = StorageClient(StorageNode(name, "") for name in "abc")
        names.append(await client.fetch_preview(preview))
    assert names == [b"c", b"b"]
