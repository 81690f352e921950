"""Sends the items of concurrent callers in one request."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class _Batch(Generic[ItemT, ResultT]):
    def __init__(self) -> None:
        self.items: list[ItemT] = []
        self.caller_count = 0
        self.task: asyncio.Task[list[ResultT]]


class RequestBatcher(Generic[ItemT, ResultT]):
    """Calls `send_items` with up to `max_count` items. It must return one result for each."""

    def __init__(
        self, send_items: Callable[[list[ItemT]], Awaitable[list[ResultT]]], max_count: int
    ) -> None:
        self._send_items = send_items
        self._max_count = max_count
        self._unsent: _Batch[ItemT, ResultT] | None = None
        self._sent_s = -math.inf
        self._unanswered: dict[_Batch[ItemT, ResultT], float] = {}  # with the time of sending

    @property
    def request_age_s(self) -> float:
        """The time since the oldest unanswered request was sent, or 0."""
        now_s = time.monotonic()
        return now_s - next(iter(self._unanswered.values()), now_s)

    async def send_item(self, item: ItemT, interval_s: float) -> ResultT:
        """Return the result of `item`. A new batch is sent `interval_s` after the previous one.

        A request is cancelled with the last of its callers, and its error reaches all of them.
        """
        if (batch := self._unsent) is None or len(batch.items) >= self._max_count:
            batch = self._unsent = _Batch()
            batch.task = asyncio.create_task(self._send_batch(batch, self._sent_s + interval_s))
        index = len(batch.items)
        batch.items.append(item)
        batch.caller_count += 1
        try:
            return (await asyncio.shield(batch.task))[index]
        finally:
            batch.caller_count -= 1
            if not batch.caller_count:
                self._close_batch(batch)
                batch.task.cancel()

    async def _send_batch(self, batch: _Batch[ItemT, ResultT], send_s: float) -> list[ResultT]:
        await asyncio.sleep(max(0.0, send_s - time.monotonic()))
        self._close_batch(batch)
        self._sent_s = self._unanswered[batch] = time.monotonic()
        try:
            return await self._send_items(batch.items)
        finally:
            del self._unanswered[batch]

    def _close_batch(self, batch: _Batch[ItemT, ResultT]) -> None:
        if self._unsent is batch:
            self._unsent = None
