"""The one retry policy: exponential backoff with jitter."""

import asyncio
import itertools
import logging
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hearthline.protocol.errors import RefusedError
from hearthline.timing import MAX_RETRY_DELAY_S, MIN_RETRY_DELAY_S

ResultT = TypeVar("ResultT")

SYSTEM_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally

_logger = logging.getLogger(__name__)


def compute_backoff_s(retry_count: int, max_backoff_s: float = MAX_RETRY_DELAY_S) -> float:
    """Return the jittered, exponential delay that follows `retry_count` failed retries."""
    backoff_s = min(max_backoff_s, MIN_RETRY_DELAY_S * 2.0 ** min(retry_count, 30))
    return backoff_s * SYSTEM_RANDOM.uniform(0.5, 1.0)


async def retry_refusals(operation: Callable[[], Awaitable[ResultT]], action: str) -> ResultT:
    """Repeat `operation` until it is not refused. `action` completes the warning "cannot ..."."""
    retry_counts = itertools.count()
    while True:
        try:
            return await operation()
        except RefusedError as error:
            _logger.warning("cannot %s yet: %s", action, error)
        await asyncio.sleep(compute_backoff_s(next(retry_counts)))
