import asyncio
import shutil

import pytest

from hearthline.client.coordinator_transport import CoordinatorTransport
from hearthline.client.joining import COORDINATORS_PATH, CoordinatorChange
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.entries import AddData
from hearthline.protocol.errors import RefusedError
from tests.support import storage_cluster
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


async def test_file_that_no_coordinator_has_is_fetched_from_the_archive(tmp_path):
    async with storage_cluster.run_cluster(tmp_path, storage_count=1, value_count=1000) as cluster:
        path = cluster.pool.held_out_directory / cluster.pool.genesis.data.held_out_digest
        content = path.read_bytes()
        path.unlink()
        await storage_cluster.wait_until(path.exists)
        assert path.read_bytes() == content


async def test_alert_names_a_file_that_is_found_nowhere(cluster):
    (
        cluster.pool.held_out_directory / (digest := cluster.pool.genesis.data.held_out_digest)
    ).unlink()

    async def has_alert():
        return digest in str(await cluster.client.send_request("/v1/alerts", list))

    await storage_cluster.wait_until(has_alert)


async def test_coordinator_is_removed_only_once_the_others_have_its_files(
    replicated_cluster, tmp_path
):
    cluster, name = replicated_cluster, "coordinator-1"
    cluster.processes.kill_node(name)
    ignore = shutil.ignore_patterns("nodes", "held-out")
    pool_copy = PoolDirectory(shutil.copytree(cluster.pool.path, tmp_path / "copy", ignore=ignore))
    pool_copy.held_out_directory.touch()  # no file can be stored there
    data_directory = cluster.pool.get_node_directory(name)
    cluster.processes.start_coordinator(name, pool=pool_copy, data_directory=data_directory)
    await cluster.wait_for_health(name)
    request = (COORDINATORS_PATH, CoordinatorList, CoordinatorChange("coordinator-2", None))

    async def is_refused():
        with pytest.raises(RefusedError) as caught:
            await cluster.create_client("coordinator-0", timeout_s=1).send_change(*request)
        return f"still being copied to {name}" in str(caught.value)

    await storage_cluster.wait_until(is_refused)
    pool_copy.held_out_directory.unlink()
    pool_copy.held_out_directory.mkdir(exist_ok=True)
    assert len((await cluster.client.send_change(*request)).nodes) == 2
