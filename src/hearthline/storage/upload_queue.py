"""The order in which a node lets workers send the bodies of their reveals.

Hundreds of flows on a full link lose so many packets that heartbeats and copies stall too.
See journal/upload-clocks.md.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator

STEP_S = 0.5  # between two calls of `adjust_limit`: a new flow reaches its rate in that time

_MIN_LIMIT = 4
_TARGET_LOAD = 0.95  # of the link
_SATURATED_LOAD = 0.85
_MAX_GROWTH_FACTOR = 4
_MIN_GAIN = 1.1
_MIN_PLATEAU_LOAD = 0.125
_DECAY_FACTOR = 0.9


class UploadQueue:
    """Admits as many bodies at once as keep the link busy, so slow senders delay nobody."""

    def __init__(self) -> None:
        self._limit = _MIN_LIMIT
        self._active_count = 0
        self._queued_load = 0.0  # at the previous step, if bodies waited then
        self._waiters = deque[asyncio.Future[None]]()

    @property
    def has_waiters(self) -> bool:
        """Whether the link is overloaded, so that pausing other transfers would gain nothing."""
        return bool(self._waiters)

    @contextlib.asynccontextmanager
    async def admit_body(self, may_wait: bool) -> AsyncIterator[None]:
        """Count a body as active in the block. With `may_wait`, all earlier ones start first."""
        waiter = asyncio.get_running_loop().create_future()
        try:
            if may_wait:
                self._waiters.append(waiter)
                self._admit_waiters()
            else:
                self._admit_waiter(waiter)
            await waiter
            yield
        finally:
            waiter.cancel()
            self._active_count -= not waiter.cancelled()
            self._admit_waiters()

    def adjust_limit(self, load: float, transfer_s: float) -> None:
        """`load` is the used share of the link, which carries one update in `transfer_s`."""
        if load >= _SATURATED_LOAD:
            limit = int(_DECAY_FACTOR * min(self._limit, self._active_count))
        else:
            factor = _TARGET_LOAD / max(load, _TARGET_LOAD / _MAX_GROWTH_FACTOR)
            # If the last admissions have added no rate, the link may be slower than declared.
            if self._waiters and _MIN_PLATEAU_LOAD < load < _MIN_GAIN * self._queued_load:
                factor = _MIN_GAIN
            limit = math.ceil(factor * self._active_count)
        self._queued_load = load * bool(self._waiters)
        self._limit = max(limit, _MIN_LIMIT, round(STEP_S / transfer_s))
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and self._active_count < self._limit:
            if not (waiter := self._waiters.popleft()).cancelled():
                self._admit_waiter(waiter)

    def _admit_waiter(self, waiter: asyncio.Future[None]) -> None:
        self._active_count += 1
        waiter.set_result(None)
