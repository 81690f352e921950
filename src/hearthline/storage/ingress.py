"""Reads request bodies. Shortly before the deadline, reveals have priority on the link."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator

from aiohttp import web

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.bodies import read_chunks
from hearthline.storage.context import NodeContext

_RATE_TIME_CONSTANT_S = 0.05
_PRIORITY_TRANSFER_COUNT = 10  # the priority lasts as long as this many transfers of an update
_PRIORITY_POLL_S = 0.01


class Ingress:
    """Holds back copies and sums, which have no deadline, through flow control."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._update_size = 2 * context.genesis.model.value_count
        self._reveal_count = 0
        self._bytes_per_s = self._updated_s = 0.0  # a moving average, of reveals only

    def get_priority_s(self, transfer_count: int = _PRIORITY_TRANSFER_COUNT) -> float:
        """Return the time to the deadline if that is under `transfer_count` transfers, else 0."""
        context, remaining_s = self._context, self._get_remaining_s()
        duration_s = transfer_count * context.compute_transfer_s(self._update_size)
        duration_s = min(duration_s, context.parameters.failover_ms / 1000)
        return remaining_s if 0 < remaining_s < duration_s else 0.0

    def check_capacity(self, size: int) -> None:
        """Refuse a reveal that an idle link would deliver in time, but this one might not."""
        transfer_s, count = self._context.compute_transfer_s(size), self._reveal_count
        is_busy = count and 2 * self._get_rate() > self._context.parameters.storage_bytes_per_s
        if is_busy and transfer_s < self._get_remaining_s() < transfer_s * (count + 2):
            message = f"{count} other uploads would delay this one past the deadline"
            raise RefusedError(ErrorCode.OVERLOADED, message)

    async def read_reveal(self, request: web.Request, size: int) -> AsyncGenerator[bytes, None]:
        """Yield the `size` bytes of the body of a reveal."""
        self._reveal_count += 1
        try:
            async for chunk in read_chunks(request, size):
                self._bytes_per_s = self._get_rate() + len(chunk) / _RATE_TIME_CONSTANT_S
                self._updated_s = time.monotonic()
                yield chunk
        finally:
            self._reveal_count -= 1

    async def read_chunks(self, request: web.Request, size: int) -> AsyncGenerator[bytes, None]:
        """Yield the `size` bytes of any other body."""
        async for chunk in read_chunks(request, size):
            yield chunk
            while self._reveal_count and self.get_priority_s():
                await asyncio.sleep(_PRIORITY_POLL_S)

    def _get_remaining_s(self) -> float:
        now_ms = self._context.coordinator.get_max_pool_time_ms()
        return 0.0 if now_ms is None else (self._context.status.reveal_deadline_ms - now_ms) / 1000

    def _get_rate(self) -> float:
        age_s = time.monotonic() - self._updated_s
        return self._bytes_per_s * math.exp(-age_s / _RATE_TIME_CONSTANT_S)
