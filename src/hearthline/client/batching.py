"""Combines concurrent calls into few requests."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class RequestBatcher(Generic[ItemT, ResultT]):
    """Sends an item at once while few requests are in flight, and else with the next batch.

    Batches therefore grow as the server slows down, which lowers its cost per item.
    `send_batch` returns one result per item.
    """

    def __init__(
        self,
        send_batch: Callable[[list[ItemT]], Awaitable[Sequence[ResultT]]],
        max_concurrent_requests: int,
        max_batch_size: int,
    ) -> None:
        self._send_batch = send_batch
        self._max_concurrent_requests = max_concurrent_requests
        self._max_batch_size = max_batch_size
        self._queue: dict[asyncio.Future[ResultT], ItemT] = {}
        self._senders: set[asyncio.Task[None]] = set()

    async def submit_item(self, item: ItemT) -> ResultT:
        """Return the result of `item`, or raise the error of its request."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._queue[future] = item
        if len(self._senders) < self._max_concurrent_requests:
            self._senders.add(asyncio.create_task(self._send_batches()))
        try:
            return await future
        finally:
            self._queue.pop(future, None)

    async def _send_batches(self) -> None:
        while futures := list(itertools.islice(self._queue, self._max_batch_size)):
            try:
                results = await self._send_batch([self._queue.pop(future) for future in futures])
                for future, result in zip(futures, results, strict=True):
                    if not future.done():
                        future.set_result(result)
            except Exception as error:
                for future in futures:
                    if not future.done():
                        future.set_exception(error)
        self._senders -= {asyncio.current_task()}
