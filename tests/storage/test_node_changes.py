"""Changes of the list of storage nodes keep every blob in service."""

import asyncio
import contextlib
import shutil

import aiohttp
import pytest
from msgspec.structs import replace

from hearthline.local.pool import LocalPool
from hearthline.local.supervisor import Supervisor
from hearthline.operations.administration import apply_storage_nodes
from hearthline.operations.connection import PoolClients
from hearthline.pool.config import StorageConfig, build_local_config, write_config
from hearthline.pool.config_editing import remove_node
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.entries import SetStorageNodes
from hearthline.protocol.errors import RefusedError
from tests.support.disk_faults import inject_fault, start_faulty_storage
from tests.support.ports import find_free_url
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until


async def set_nodes(cluster, nodes):
    info, storage = await cluster.coordinator.get_pool(), cluster.create_client()
    connection = PoolClients(coordinator=cluster.coordinator, storage=storage, info=info)
    return await apply_storage_nodes(connection, nodes)


async def test_first_process_serves_the_blobs_of_removed_processes(tmp_path):
    config = build_local_config(1, 1, PARAMETERS)
    port = int(config.storage[0].listen.split(":")[1])
    listen = f"127.2.{port // 256}.{port % 256}:{port}"  # where the next port is free too
    node = StorageConfig("machine", f"http://{listen}", listen)

    def start_storage(processes, name):
        processes.start_storage(name)
        processes.start_storage(f"{name}@1")

    config = replace(config, storage=(replace(node, process_count=2),))
    async with run_cluster(tmp_path, config=config, start_storage=start_storage) as cluster:
        (submission,) = await cluster.open_reveal_window(replica_count=1)
        await cluster.upload_reveals([submission], cluster.create_client("machine@1"))
        for name in cluster.names:
            cluster.processes.kill_node(name)
        for path in cluster.find_files("machine", submission.blob):  # from an early repair
            path.unlink()
        write_config(cluster.pool.config_path, config := replace(config, storage=(node,)))
        cluster.processes.start_storage("machine")
        await cluster.wait_until_healthy("machine")
        assert await set_nodes(cluster, config.storage_nodes)
        assert await cluster.create_client("machine").fetch_blob(submission.blob) == submission.data


async def test_removal_of_a_full_node_is_checked_and_its_handover_is_visible(tmp_path):
    async with run_cluster(tmp_path, start_storage=start_faulty_storage) as cluster:
        other_nodes = cluster.pool.config.storage_nodes[1:]
        inject_fault(cluster, "storage-0", "full")
        cluster.processes.kill_node("storage-1")
        await cluster.wait_for_status(lambda status: "storage-0" in status.down_storage_nodes)
        with pytest.raises(RefusedError, match="other nodes have their copies"):
            await set_nodes(cluster, other_nodes)
        cluster.processes.restart_node("storage-1")

        async def try_removal():
            with contextlib.suppress(RefusedError):
                return await set_nodes(cluster, other_nodes)

        async def is_handed_over():
            with contextlib.suppress(RefusedError):
                health = await cluster.client.send_request("storage-0", "GET", "/healthz", dict)
                return not health["pending_repair_count"]

        await wait_until(try_removal)
        await wait_until(is_handed_over)


async def test_supervisor_restarts_no_removed_node(cluster):
    remove_node(cluster.pool.config_path, "storage", "storage-2")
    for name in ("storage-1", "storage-2"):
        cluster.processes.stop_node(name)
    async with contextlib.aclosing(Supervisor(cluster.processes).watch_pool()) as reports:
        states = (await anext(reports)).nodes
    assert "restarted" in states["storage-1"] and "removed" in states["storage-2"]
    assert not cluster.processes.is_running("storage-2")


async def test_supervisor_follows_replaced_coordinators(cluster):
    path, (url,) = cluster.pool.config_path, cluster.pool.config.coordinator_urls
    path.write_text((text := path.read_text()).replace(url, find_free_url()))
    with LocalPool(PoolDirectory(cluster.pool.path)) as nodes:
        nodes.start_worker("worker-0")
        nodes.kill_node("worker-0")
        path.write_text(text)
        async with contextlib.aclosing(Supervisor(nodes).watch_pool()) as reports:
            assert "restarted" in (await anext(reports)).nodes["worker-0"]
            async with asyncio.timeout(120):
                await anext(health async for health in reports if health.status)
        await wait_until(lambda: "joined pool" in nodes.get_log_path("worker-0").read_text())


async def test_node_does_not_count_its_own_copy_as_that_of_a_swapped_address(tmp_path):
    async with run_cluster(tmp_path, 2) as cluster:
        (submission,) = await cluster.reveal_before_seal(1, replica_count=1)
        await cluster.finish_round()
        await wait_until(lambda: cluster.list_holders(submission.blob) == {"storage-0"})
        first, second = cluster.pool.config.storage_nodes
        for name in cluster.names:
            cluster.processes.kill_node(name)
        (path,) = cluster.find_files("storage-0", submission.blob)
        directory = cluster.pool.get_node_directory("storage-1") / "blobs-v1" / path.parent.name
        directory.mkdir(exist_ok=True)
        path.rename(directory / path.name)  # the only copy is now a surplus one
        nodes = (replace(first, url=second.url), replace(second, url=first.url))
        await cluster.coordinator.append_entries([SetStorageNodes(nodes)])
        for name in cluster.names:
            cluster.processes.restart_node(name)
        log_path = cluster.processes.get_log_path("storage-1")
        message = f"{directory.name} on storage-0: unavailable: the URL of storage-0 leads to"
        await wait_until(
            lambda: message in log_path.read_text() or not cluster.list_holders(submission.blob)
        )
        assert cluster.list_holders(submission.blob) == {"storage-1"}


@pytest.mark.parametrize("storage_count", [1, 7])
async def test_cached_last_copy_of_the_model_becomes_permanent(tmp_path, storage_count):
    async with run_cluster(tmp_path, storage_count) as cluster:
        await cluster.reveal_before_seal(1)
        model = (await cluster.finish_round()).model
        last_name = cluster.rank_nodes(model)[-1]
        await wait_until(lambda: last_name in cluster.list_holders(model, "relayed-*"))
        for name in cluster.names:
            cluster.processes.kill_node(name)
        for name in cluster.names:
            for path in cluster.find_files(name, model, "[cp]*" if name == last_name else "*"):
                shutil.rmtree(path.parent)
            cluster.processes.restart_node(name)
        holders = set(cluster.rank_nodes(model)[:3])
        await wait_until(lambda: cluster.list_holders(model, "permanent-0") >= holders)


async def test_adding_and_removing_a_second_host_keeps_all_copies(cluster):
    (old_submission,) = await cluster.reveal_before_seal(1)
    await cluster.finish_round()
    await wait_until(lambda: len(cluster.list_holders(old_submission.blob)) == 3)
    config, spare = cluster.pool.config, build_local_config(1, 1, PARAMETERS).storage[0]
    config = replace(config, storage=(*config.storage, replace(spare, name="new", host="other")))
    write_config(cluster.pool.config_path, config)
    await cluster.coordinator.append_entries([SetStorageNodes(config.storage_nodes)])
    cluster.processes.start_storage("new")
    names, cluster.names = cluster.names, [*cluster.names, "new"]
    await wait_until(lambda: "new" in cluster.list_holders(old_submission.blob))

    async def try_removal():
        with contextlib.suppress(RefusedError):
            return await set_nodes(cluster, config.storage_nodes[:3])

    await wait_until(try_removal)
    assert cluster.list_holders(old_submission.blob) >= set(names)
    (submission,) = await cluster.open_reveal_window()
    await cluster.upload_reveals([submission])
    assert len(cluster.list_holders(submission.blob)) >= 2  # the write quorum of three hosts


async def test_removed_node_resumes_its_handover_after_a_restart(cluster):
    url = cluster.pool.config.get_storage_config("storage-0").url
    (submission,) = await cluster.reveal_before_seal(1)
    await cluster.finish_round()
    await wait_until(lambda: len(cluster.list_holders(submission.blob)) == 3)
    for name in cluster.names:
        cluster.processes.kill_node(name)
    for name in cluster.names[1:]:
        cluster.find_files(name, submission.blob)[0].unlink()
    await set_nodes(cluster, cluster.pool.config.storage_nodes[1:])
    remove_node(cluster.pool.config_path, "storage", "storage-0")
    for name in cluster.names:
        cluster.processes.restart_node(name)

    async def is_handed_over():
        cluster.processes.check_exit_codes()
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.request("GET", f"{url}/healthz") as response:
                return (await response.json()).get("pending_repair_count") == 0

    await wait_until(is_handed_over)
    await wait_until(lambda: len(cluster.list_holders(submission.blob)) == 3)
