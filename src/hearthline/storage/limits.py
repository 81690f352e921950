"""Limits on the number of concurrent requests, and on their wait for a coordinator."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Iterator
from typing import TypeVar

from hearthline.protocol.errors import ErrorCode, RefusedError

ResultT = TypeVar("ResultT")

COORDINATOR_TIMEOUT_S = 10.0
MIN_LINK_BYTES_PER_S = 30_000_000  # assumed of all transfers of a node together


class ConcurrencyLimit:
    """Refuses, instead of queueing, operations beyond `limit` per key."""

    def __init__(self, limit: int, description: str) -> None:
        self._limit = limit
        self._description = description
        self._counts: Counter[str] = Counter()

    def get_count(self, key: str) -> int:
        """Return the number of running operations of `key`."""
        return self._counts[key]

    @contextlib.contextmanager
    def acquire_slot(self, key: str = "") -> Iterator[None]:
        """Count one operation of `key` for the duration of the block."""
        if self._counts[key] >= self._limit:
            message = f"the node is at its limit of {self._limit} concurrent {self._description}"
            raise RefusedError(ErrorCode.OVERLOADED, message)
        self._counts[key] += 1
        try:
            yield
        finally:
            self._counts[key] -= 1
            if not self._counts[key]:
                del self._counts[key]


async def wait_for_coordinator(request: Awaitable[ResultT]) -> ResultT:
    """Return the result of `request`, or refuse after `COORDINATOR_TIMEOUT_S`."""
    try:
        async with asyncio.timeout(COORDINATOR_TIMEOUT_S):
            return await request
    except TimeoutError:
        message = f"no coordinator answered the storage node within {COORDINATOR_TIMEOUT_S:g} s"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from None
