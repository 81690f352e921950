"""Requests of workers and validators, which wait for an unavailable pool and say why."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import compute_pool_id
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

    Its genesis record must hash to its `pool_id`, and to `expected_pool_id` if that is given.
    """
    async with CoordinatorClient(urls, timeout_s=_FIRST_REQUEST_TIMEOUT_S) as client:
        pool = await retry_request(client.get_pool)
    actual_id = compute_pool_id(pool.genesis)
    for expected_id in (expected_pool_id, pool.pool_id):
        if expected_id not in (None, actual_id):
            raise HearthlineError(f"the pool's genesis has ID {actual_id}, expected {expected_id}")
    return pool, list(client.urls)
