"""Copies of large reveals, which begin while the reveal arrives."""

import contextlib

import pytest

from hearthline.storage import node, timing
from tests.support.storage_cluster import read_raw_response, run_cluster, wait_until

NODE = "storage-0"
PREFIX_SIZE = 5_000_000


def run_storage_without_rate_limit(pool, name):
    timing.MAX_EARLY_COPY_S = 3600
    return node.run_storage(pool, name)


@pytest.fixture
async def large_cluster(tmp_path):
    def start_storage(processes, name):
        target = f"{__name__}:run_storage_without_rate_limit"
        processes.start_node(name, target, {"pool": processes.pool, "name": name})

    async with run_cluster(tmp_path, value_count=6_000_000, start_storage=start_storage) as cluster:
        yield cluster


def count_partial_files(cluster, name):
    return len(list(cluster.pool.get_node_directory(name).glob("partial/[0-9]*")))


async def start_forwarded_upload(cluster, submission):
    """Send a prefix of `submission`, and return its streams once both replicas write it."""
    reader, writer = await cluster.send_prefix(submission, PREFIX_SIZE)
    size = PREFIX_SIZE

    def send_further_bytes():  # the node starts the copies at a chunk that follows its check
        nonlocal size
        writer.write(submission.data[size : (size := size + 500)])
        return all(count_partial_files(cluster, name) for name in cluster.names[1:])

    await wait_until(send_further_bytes)
    return reader, writer, size


@pytest.mark.parametrize("is_intact", [True, False])
async def test_replicas_get_a_reveal_while_it_arrives_and_keep_only_a_valid_one(
    large_cluster, is_intact
):
    cluster = large_cluster
    (submission,) = await cluster.open_reveal_window(storage_timeout_ms=600_000)
    reader, writer, size = await start_forwarded_upload(cluster, submission)
    with contextlib.closing(writer):
        assert not cluster.list_holders(submission.blob)
        writer.write(submission.data[size:] if is_intact else submission.data[size:][::-1])
        response = await read_raw_response(reader)
    assert response.get("code") == (None if is_intact else "reveal_mismatch")
    assert cluster.list_holders(submission.blob) == set(cluster.names if is_intact else ())
    await wait_until(lambda: not any(count_partial_files(cluster, name) for name in cluster.names))


async def test_failed_early_copy_is_repeated_and_blocks_no_other_reveal(large_cluster):
    cluster = large_cluster
    stalled, other = await cluster.open_reveal_window(2, storage_timeout_ms=600_000)
    _, writer, _ = await start_forwarded_upload(cluster, stalled)
    assert await cluster.put_message(NODE, "/v1/reveals", other.reveal, other.data)
    writer.close()
    cluster.processes.kill_node("storage-1")
    cluster.processes.restart_node("storage-1")
    await cluster.wait_until_healthy("storage-1")
    path = f"/v1/reveals?offset={PREFIX_SIZE}"
    assert await cluster.put_message(NODE, path, stalled.reveal, stalled.data[PREFIX_SIZE:])
    assert cluster.list_holders(stalled.blob) == set(cluster.names)
