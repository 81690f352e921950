"""Copies on hosts and sites, and the connections that lead to them."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from hearthline.pool.config import build_local_config
from hearthline.protocol.errors import RefusedError
from tests.support.storage_cluster import PARAMETERS, run_cluster, run_proxied_cluster, wait_until

CONNECTION_METRIC = "hearthline_accepted_connections_total"


def build_config(labels):
    """Each of `labels`, such as "a1", is the host of a node, and starts with its site."""
    config = build_local_config(1, len(labels.split()), PARAMETERS)
    nodes = zip(config.storage, labels.split(), strict=True)
    return replace(config, storage=tuple(replace(node, host=x, site=x[0]) for node, x in nodes))


def list_hosts(cluster, blob):
    hosts = {node.name: node.host for node in cluster.pool.config.storage}
    return sorted(hosts[name] for name in cluster.list_holders(blob))


async def reveal_at(cluster, name, submission):
    await cluster.put_message(name, "/v1/reveals", submission.reveal, submission.data)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
async def test_copies_span_hosts_and_sites_until_a_site_fails(tmp_path, fault):
    async with run_cluster(tmp_path, config=build_config("a1 a1 a2 a3 b1 b2")) as cluster:
        submissions = await cluster.open_reveal_window(10, storage_timeout_ms=600_000)
        for name, submission in zip(cluster.names, submissions, strict=False):
            await reveal_at(cluster, name, submission)
            hosts = list_hosts(cluster, submission.blob)
            assert name in cluster.list_holders(submission.blob)
            assert len(set(hosts)) == len(hosts) >= 3 and (hosts[0][0], hosts[-1][0]) == ("a", "b")
        for name in cluster.names[4:]:
            getattr(cluster.processes, fault)(name)
        pairs = list(zip(cluster.names, submissions[6:], strict=False))
        await asyncio.gather(*(reveal_at(cluster, *pair) for pair in pairs))
        assert all(list_hosts(cluster, item.blob) == ["a1", "a2", "a3"] for _, item in pairs)


async def test_processes_of_one_host_are_no_write_quorum(tmp_path):
    async with run_cluster(tmp_path, config=build_config("a1 a1 a1 a2 a3")) as cluster:
        (submission,) = await cluster.open_reveal_window(storage_timeout_ms=1000)
        for name in cluster.names[3:]:
            cluster.processes.kill_node(name)
        with pytest.raises(RefusedError, match=r"unavailable.*2 copies"):
            await reveal_at(cluster, "storage-0", submission)
        await cluster.wait_for_status(lambda status: "write quorum" in (status.waiting_for or ""))


async def test_updates_without_a_copyset_are_found_and_move_to_their_rendezvous_nodes(tmp_path):
    """Earlier releases stored all updates of a round in one directory."""
    async with run_cluster(tmp_path, storage_count=5) as cluster:
        old, new = await cluster.reveal_before_seal(2)
        with pytest.raises(RefusedError, match="is not final"):
            path = f"/v1/updates/{cluster.round_number}"
            await cluster.client.send_request("storage-0", "GET", path, list)
        await cluster.finish_round()
        ranking = cluster.rank_nodes(old.blob)
        directory = cluster.pool.get_node_directory(ranking[-1]) / "blobs-v1"
        (directory := directory / f"update-{cluster.round_number}").mkdir()
        for name in cluster.names:
            cluster.processes.kill_node(name)
        for path in [path for name in ranking for path in cluster.find_files(name, old.blob)]:
            shutil.move(path, directory / path.name)
        for name in cluster.names:
            cluster.processes.restart_node(name)
        await cluster.wait_until_healthy(*cluster.names)
        for submission in (old, new):
            assert (
                await cluster.client.fetch_final_update(submission.reveal.body) == submission.data
            )
        await wait_until(lambda: cluster.list_holders(old.blob) == set(ranking[:3]))


async def test_reader_finds_its_site_and_then_needs_no_new_connection(tmp_path):
    async with run_proxied_cluster(tmp_path, 3, sites="bab") as cluster:
        submissions = await cluster.open_reveal_window(6)
        await cluster.upload_reveals(submissions)
        for name in ("storage-0", "storage-2"):
            cluster.proxies[name].bytes_per_s = 1000
        reader = cluster.create_client()
        warmup = asyncio.create_task(reader.warm_connections())
        assert await wait_until(lambda: reader.site) == "a"
        for proxy in cluster.proxies.values():
            proxy.bytes_per_s = None
        await warmup
        for name in ("storage-0", "storage-2"):
            cluster.processes.pause_node(name)
        connection_count = await cluster.read_metric("storage-1", CONNECTION_METRIC)
        blobs = [replace(item.blob, holders=tuple(cluster.names)) for item in submissions]
        updates = await asyncio.gather(*map(reader.fetch_blob, blobs))
        assert updates == [item.data for item in submissions]
        assert await cluster.read_metric("storage-1", CONNECTION_METRIC) == connection_count > 0
        assert reader.health.sort_nodes(cluster.names) == cluster.names  # none has stalled


@pytest.mark.parametrize("node_index", [0, -1])
async def test_restore_of_an_intact_update_adds_no_lasting_copy(tmp_path, node_index):
    async with run_cluster(tmp_path, storage_count=6) as cluster:
        submissions = await cluster.reveal_before_seal(8)
        await cluster.finish_round()
        for item in submissions:
            path = f"/v1/blobs/{item.blob.digest}?round_number={cluster.round_number}"
            path += f"&worker={item.reveal.key}"
            await cluster.put_message(
                cluster.rank_nodes(item.blob)[node_index], path, None, item.data
            )

        async def are_repairs_finished():
            reads = (
                cluster.read_metric(name, "hearthline_storage_repairs") for name in cluster.names
            )
            return not any(await asyncio.gather(*reads))

        await wait_until(are_repairs_finished)
        assert {len(cluster.list_holders(item.blob)) for item in submissions} == {3}
