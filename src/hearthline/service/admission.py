"""Bounds the work that clients cause in one iteration of the event loop."""

import asyncio
from collections import deque

from aiohttp import web

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service.requests import SMALL_BODY_SIZE

_QUEUED_SIZE_PER_ADMISSION = 2**21  # one read of a socket for each of eight iterations


class AdmissionQueue:
    """Admits `requests_per_iteration` requests per event-loop iteration, in arrival order.

    One call to the log takes about ten iterations. Without this bound, thousands of clients make
    each iteration so long that the log times out.
    """

    def __init__(self, requests_per_iteration: int, max_length: int = 40_000) -> None:
        self._requests_per_iteration = requests_per_iteration
        self._max_length = max_length
        self._admitted_count = self._queued_size = 0
        self._queue: deque[asyncio.Future[None]] = deque()

    async def admit_request(self, request: web.Request) -> None:
        """Like `wait_for_admission`, but with a bound on the bodies that wait in memory."""
        if self._admitted_count < self._requests_per_iteration:
            await self.wait_for_admission()
            return
        transport, size = request.transport, request.content.total_bytes
        max_size = _QUEUED_SIZE_PER_ADMISSION * self._requests_per_iteration
        if size > SMALL_BODY_SIZE and self._queued_size + size > max_size:
            raise RefusedError(ErrorCode.OVERLOADED, f"queued bodies exceed {max_size} bytes")
        is_paused = False
        if transport and transport.is_reading() and not request.content.is_eof():
            transport.pause_reading()
            is_paused = True
        self._queued_size += size
        try:
            await self.wait_for_admission()
        finally:
            self._queued_size -= size
            if is_paused and transport and not transport.is_closing():
                transport.resume_reading()

    async def wait_for_admission(self) -> None:
        """Return when the request may proceed, or refuse with `overloaded`."""
        if self._admitted_count == 0:
            asyncio.get_running_loop().call_soon(self._start_iteration)
        if self._admitted_count < self._requests_per_iteration:
            self._admitted_count += 1
        elif len(self._queue) >= self._max_length:
            raise RefusedError(ErrorCode.OVERLOADED, f"{self._max_length} requests are queued")
        else:
            self._queue.append(asyncio.get_running_loop().create_future())
            await self._queue[-1]

    def _start_iteration(self) -> None:
        self._admitted_count = min(self._requests_per_iteration, len(self._queue))
        for _ in range(self._admitted_count):
            if not (future := self._queue.popleft()).done():
                future.set_result(None)
        if self._admitted_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
