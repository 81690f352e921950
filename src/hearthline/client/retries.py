"""Requests of workers and validators, which wait for an unavailable pool and say why."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from hearthline.client.authentication import fetch_authentic_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import PoolInfo

ResultT = TypeVar("ResultT")

RETRY_DELAY_S = 1.0
_FIRST_REQUEST_TIMEOUT_S = 10.0  # between warnings

_logger = logging.getLogger(__name__)


async def retry_request(send: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Return the result of `send`. While the pool is unavailable, log a warning and retry."""
    while True:
        try:
            return await send()
        except RefusedError as error:
            if not error.code.is_retryable:
                raise
            _logger.warning("retrying: %s", error)
            await asyncio.sleep(RETRY_DELAY_S)


async def wait_for_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None
) -> tuple[PoolInfo, list[str]]:
    """Return the pool's description and the URLs of all its coordinators, once one answers.

    One of `urls` must be among them, and the pool must have the ID `expected_pool_id`, if given.
    """
    async with CoordinatorClient(urls, timeout_s=_FIRST_REQUEST_TIMEOUT_S) as client:
        pool = await retry_request(lambda: fetch_authentic_pool(client, expected_pool_id))
    return pool, list(pool.coordinator_urls)
