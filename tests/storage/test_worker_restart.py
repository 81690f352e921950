"""A worker's restart while coordinators are down."""

import asyncio
from contextlib import AsyncExitStack

from hearthline.client.authentication import load_saved_pool, save_pool, wait_for_pool
from hearthline.client.reveal_sender import UploadState
from hearthline.pool.keys import pin_pool_id
from hearthline.worker.restart import resume_connection
from hearthline.worker.state import PendingSubmission, WorkerDirectory
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import wait_until


async def test_restart_asks_the_saved_coordinators(single_node_cluster, tmp_path):
    cluster, directory = single_node_cluster, WorkerDirectory(tmp_path / "worker")
    async with AsyncExitStack() as stack:
        await resume_connection(stack, directory, cluster.processes.urls, None, None)
    server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1")
    async with server, AsyncExitStack() as stack, asyncio.timeout(60):
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        connection, _ = await resume_connection(stack, directory, url, None, None)
    assert connection.pool.pool_id == cluster.pool.pool_id
    (directory.path / "pool-id").unlink()  # which moves the key to another pool
    assert load_saved_pool(directory.path) is None


async def test_saved_submission_is_revealed_without_the_log(single_node_cluster, tmp_path):
    cluster, directory = single_node_cluster, WorkerDirectory(tmp_path / "worker")
    home = await cluster.create_home()
    await open_round(cluster, home, early_close_ms=1, draw_percent=0, reveal_window_ms=600_000)
    messages, data = await reserve_submission(cluster, home, directory.signing_key)
    pool, _ = await wait_for_pool(cluster.processes.urls)
    pin_pool_id(directory.path, pool.pool_id)
    save_pool(directory.path, pool)
    directory.save_pending(PendingSubmission(pool.pool_id, messages, data))
    await home.submit_commit(messages.commit_request)
    await home.wait_for_commit_close(1)

    async def has_update():
        path = f"/v1/reveals/1/{messages.commit.key}"
        state = await cluster.client.send_request("storage-0", "GET", path, UploadState)
        return state.offset == len(data)

    cluster.processes.pause_node("coordinator-0")
    async with AsyncExitStack() as stack:
        restart = resume_connection(stack, directory, cluster.processes.urls, None, None)
        task = asyncio.create_task(restart)
        await wait_until(has_update)
        cluster.processes.resume_node("coordinator-0")
        await task
        await cluster.wait_for_status(lambda status: status.reveal_count == 1)
