"""Retries of requests that a pool refuses while it is unavailable."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hearthline.protocol.errors import RefusedError

ResultT = TypeVar("ResultT")

RETRY_DELAY_S = 1.0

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
