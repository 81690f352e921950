"""The copies of previews, which validators can recompute."""

from tests.support.storage_cluster import run_cluster


async def test_reveal_is_logged_although_no_node_takes_its_preview(tmp_path):
    async with run_cluster(tmp_path, storage_count=5, value_count=2_500_000) as cluster:
        # The log marks no node as down, so the paused ones stay the preview's only targets.
        (submission,) = await cluster.open_reveal_window(
            storage_timeout_ms=600_000, min_preview_update_size=1
        )
        name, *others = cluster.client.placement.copysets["storage-0"]
        for other in others:
            cluster.processes.pause_node(other)
        await cluster.upload_reveals([submission], cluster.create_client(name))
        assert len(cluster.list_holders(submission.blob)) == 3
        assert "1 copies of blob" not in cluster.processes.get_log_path(name).read_text()
