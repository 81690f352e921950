"""Receives a burst of uploads in order. Sharing the link equally would make all of them late."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator

from hearthline.storage.disk import Disk
from hearthline.storage.limits import MIN_LINK_BYTES_PER_S

MAX_ACTIVE_UPLOADS = 16  # exceeded while slow senders leave the node idle

_CHECK_INTERVAL_S = 0.1
_MAX_IDLE_LAG_S = 0.02  # an event loop that wakes later than this is busy


class UploadQueue:
    """Admits uploads first come, first served. Flow control holds back the senders that wait."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._active_count = 0
        self._waiters: deque[asyncio.Future[None]] = deque()
        self._has_waiters = asyncio.Event()

    @property
    def waiting_count(self) -> int:
        """The number of uploads that are not admitted yet."""
        return len(self._waiters)

    @contextlib.asynccontextmanager
    async def admit_upload(self, timeout_s: float) -> AsyncIterator[None]:
        """Enter the block in turn, or after `timeout_s`."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        self._admit_waiters(MAX_ACTIVE_UPLOADS)
        try:
            if not waiter.done():
                self._has_waiters.set()
                await asyncio.wait([waiter], timeout=timeout_s)
            if not waiter.done():
                self._waiters.remove(waiter)
                self._admit_waiter(waiter)
            yield
        finally:
            if waiter.done():
                self._active_count -= 1
                self._admit_waiters(MAX_ACTIVE_UPLOADS)
            else:
                self._waiters.remove(waiter)

    async def admit_while_idle(self) -> None:
        """Admit more uploads whenever link, processor and disk have capacity, until cancelled."""
        while True:
            await self._has_waiters.wait()
            start_s, start_size = time.monotonic(), self._disk.appended_size
            await asyncio.sleep(_CHECK_INTERVAL_S)
            elapsed_s = time.monotonic() - start_s
            if (
                self._disk.appended_size - start_size < MIN_LINK_BYTES_PER_S * elapsed_s
                and elapsed_s < _CHECK_INTERVAL_S + _MAX_IDLE_LAG_S
                and not self._disk.write_slots.locked()
            ):
                self._admit_waiters(self._active_count * 3 // 2)
            if not self._waiters:
                self._has_waiters.clear()

    def _admit_waiters(self, max_active_count: int) -> None:
        while self._waiters and self._active_count < max_active_count:
            self._admit_waiter(self._waiters.popleft())

    def _admit_waiter(self, waiter: asyncio.Future[None]) -> None:
        self._active_count += 1
        waiter.set_result(None)
