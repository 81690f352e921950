"""TLS in child processes of a storage node."""

import asyncio

import psutil
import pytest

from hearthline.local.processes import is_process_alive
from hearthline.storage import node, tls_offload
from tests.support.storage_cluster import run_cluster, wait_until

NODE = "storage-0"


def run_storage_with_four_cores(pool, name):
    tls_offload._count_cores = lambda: 4
    return node.run_storage(pool, name)


def start_storage(processes, name):
    target = f"{__name__}:run_storage_with_four_cores"
    processes.start_node(name, target, {"pool": processes.pool, "name": name})


@pytest.fixture
async def cluster(tmp_path):
    # An update exceeds all buffers between a client and the node.
    options = {"value_count": 4_000_000, "uses_tls": True, "start_storage": start_storage}
    async with run_cluster(tmp_path, storage_count=2, **options) as cluster:
        yield cluster


def list_children(cluster):
    children = psutil.Process(cluster.processes.get_pid(NODE)).children()
    assert len(children) == 3
    return children


async def test_children_forward_whole_bodies_and_release_broken_connections(cluster):
    children = list_children(cluster)
    (submission,) = await cluster.open_reveal_window()
    _, writer = await cluster.open_upload(
        NODE, "/v1/reveals", submission.reveal, len(submission.data)
    )
    writer.write(submission.data)
    await cluster.wait_for_status(lambda status: status.reveal_count == 1)
    writer.close()
    assert await cluster.create_client(NODE).fetch_blob(submission.blob) == submission.data

    descriptor_count = sum(child.num_fds() for child in children)
    url = f"{cluster.client.urls[NODE]}/v1/blobs/{submission.blob.digest}"
    for data in [b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"] * 5:
        _, writer = await asyncio.open_connection(*cluster.pool.config.storage[0].listen.split(":"))
        writer.write(data)
        (await cluster.session.get(url)).close()
        writer.close()
    await wait_until(lambda: sum(child.num_fds() for child in children) <= descriptor_count)


async def test_node_and_its_children_exit_together(cluster):
    children = list_children(cluster)
    cluster.processes.restart_node(NODE)
    assert not any(is_process_alive(child) for child in children)
    await cluster.wait_until_healthy(NODE)
    list_children(cluster)[0].kill()
    await wait_until(lambda: not cluster.processes.is_running(NODE))
    log_path = cluster.processes.get_log_path(NODE)
    assert "a TLS process of the node exited with code -9" in log_path.read_text()
    log_path.write_text("")
