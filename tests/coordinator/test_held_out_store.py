import asyncio
import shutil

from hearthline.client.coordinator_transport import CoordinatorTransport
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.entries import AddData
from tests.support.liveness import wait_until
from tests.support.synthetic_pool import create_segment


async def test_missing_and_corrupt_files_are_fetched_from_peers(replicated_cluster, tmp_path):
    cluster, name = replicated_cluster, "coordinator-2"
    cluster.processes.kill_node(name)
    shutil.copytree(cluster.pool.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    pool_copy = PoolDirectory(tmp_path / "copy")
    corrupt_path = pool_copy.held_out_directory / pool_copy.genesis.data.held_out_digest
    corrupt_path.write_bytes(bytes(corrupt_path.stat().st_size))
    segment = create_segment(tmp_path / "new", seed=1)
    source_path = tmp_path / "new" / segment.held_out_digest
    await cluster.client.upload_held_out(source_path)
    await cluster.client.append_entries([AddData(segment)])
    number = (await cluster.run_round()).round_number

    data_directory = cluster.pool.get_node_directory(name)
    cluster.processes.start_coordinator(name, pool=pool_copy, data_directory=data_directory)
    expected = await cluster.create_client("coordinator-0").get_batch(number, "score")
    assert await cluster.create_client(name).get_batch(number, "score") == expected
    fetched_path = pool_copy.held_out_directory / segment.held_out_digest
    wait_until(fetched_path.exists)
    assert fetched_path.read_bytes() == source_path.read_bytes()
    assert fetched_path.stat().st_mode & 0o777 == 0o600


async def test_upload_with_a_wrong_digest_leaves_no_file(cluster):
    expected_paths = set(cluster.pool.held_out_directory.iterdir())
    async with cluster.session.put(
        f"{cluster.urls['coordinator-0']}/internal/v1/held-out/{'0' * 64}",
        data=b"content",
        headers={"Authorization": f"Bearer {cluster.pool.operator_token}"},
    ) as response:
        assert (await response.json())["code"] == "malformed"
    assert set(cluster.pool.held_out_directory.iterdir()) == expected_paths


async def test_upload_ends_without_a_slow_coordinator(replicated_cluster, tmp_path, monkeypatch):
    client, slow_url = replicated_cluster.client, replicated_cluster.urls["coordinator-2"]
    upload_file = CoordinatorTransport.upload_file

    async def upload_or_hang(transport, url, path):
        await (asyncio.Future() if url.startswith(slow_url) else upload_file(transport, url, path))

    monkeypatch.setattr(CoordinatorTransport, "upload_file", upload_or_hang)
    digest = create_segment(tmp_path / "new", seed=1).held_out_digest
    assert await asyncio.wait_for(client.upload_held_out(tmp_path / "new" / digest), 60) == digest
    assert (replicated_cluster.pool.held_out_directory / digest).exists()
