"""Limits on the number of concurrent operations, and on their wait for a coordinator."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Hashable, Iterator
from typing import TypeVar

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.timing import REQUEST_TIMEOUT_S

ResultT = TypeVar("ResultT")


class ConcurrencyLimit:
    """Refuses, instead of queueing, operations beyond `limit` per key."""

    def __init__(self, limit: int, description: str) -> None:
        self._limit = limit
        self._description = description
        self._counts: Counter[Hashable] = Counter()

    def get_count(self, key: Hashable) -> int:
        """Return the number of running operations of `key`."""
        return self._counts[key]

    @contextlib.contextmanager
    def acquire_slot(self, key: Hashable = "") -> Iterator[None]:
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


@contextlib.contextmanager
def convert_token_refusal() -> Iterator[None]:
    """Send the client to another node if the coordinators refuse the token of this one."""
    try:
        yield
    except RefusedError as error:
        if error.code is not ErrorCode.UNAUTHORIZED:
            raise
        raise RefusedError(ErrorCode.UNAVAILABLE, "the node's token is revoked") from error


async def wait_for_coordinator(request: Awaitable[ResultT]) -> ResultT:
    """Return the result of `request`, or refuse after `REQUEST_TIMEOUT_S` or a revocation."""
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_S):
            with convert_token_refusal():
                return await request
    except TimeoutError:
        message = f"no coordinator answered the storage node within {REQUEST_TIMEOUT_S:g} s"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from None
