"""Connects a worker's directory to its pool. A saved submission waits for no coordinator."""

import asyncio
from collections.abc import Iterable
from contextlib import AsyncExitStack

from hearthline.client.authentication import load_saved_pool, save_pool, wait_for_pool
from hearthline.client.failover import cancel_task
from hearthline.pool.keys import pin_pool_id
from hearthline.protocol.crypto import Digest
from hearthline.protocol.records import WorkerStatement
from hearthline.timing import NODE_TIMEOUT_S
from hearthline.worker.connection import PoolConnection, open_connection
from hearthline.worker.delivery import SubmissionSender
from hearthline.worker.state import RoundOutcome, WorkerDirectory

Delivery = asyncio.Task[tuple[RoundOutcome, WorkerStatement | None]]


async def resume_connection(
    stack: AsyncExitStack,
    directory: WorkerDirectory,
    urls: str | Iterable[str],
    expected_pool_id: Digest | None,
    max_mbit: float | None,
) -> tuple[PoolConnection, Delivery | None]:
    """Return the connection once a coordinator answers, with the saved submission's delivery.

    Storage accepts a reveal without the log, so that delivery may start from the saved nodes.
    """
    pool = load_saved_pool(directory.path)
    authentication = asyncio.create_task(wait_for_pool(urls, expected_pool_id, pool))
    stack.callback(cancel_task, authentication)
    if pool and expected_pool_id in (None, pool.pool_id) and directory.load_pending(pool.pool_id):
        await asyncio.wait([authentication], timeout=NODE_TIMEOUT_S)
    else:
        await asyncio.wait([authentication])
    if pool is None or authentication.done():
        pool, _ = await authentication
        pin_pool_id(directory.path, pool.pool_id)
    connection, delivery = await stack.enter_async_context(open_connection(pool, max_mbit)), None
    if pending := directory.load_pending(pool.pool_id):  # its reveal needs no model
        delivery = asyncio.create_task(
            SubmissionSender(connection, None, pending).run_until_final()
        )
        stack.callback(cancel_task, delivery)
    pool, coordinator_urls = await authentication
    pin_pool_id(directory.path, pool.pool_id)
    save_pool(directory.path, pool)
    connection.coordinator.add_urls(coordinator_urls)
    connection.home.set_nodes(pool.storage_nodes)
    return PoolConnection(pool, connection.coordinator, connection.home), delivery
