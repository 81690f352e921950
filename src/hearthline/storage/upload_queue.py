"""The order in which a node lets workers send the bodies of their reveals.

Hundreds of flows on a full link lose so many packets that heartbeats and copies stall too.
See journal/upload-clocks.md.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator
from typing import NamedTuple

STEP_S = 0.5  # between two calls of `adjust_limit`: a new flow reaches its rate in that time

_MIN_LIMIT = 4
_UNPROBED_STEP_COUNT = 2  # per doubling, so that `LinkLoad` gets the rate of each limit
_TARGET_LOAD = 0.95  # of the link
_SATURATED_LOAD = 0.85
_MAX_GROWTH_FACTOR = 2
_DECAY_FACTOR = 0.9
_MIN_GAIN = 1.05  # of the load, by which further bodies show that the link had room
_MIN_TRIAL_LOAD = 0.125  # below it, the senders are the limit
_TRIAL_STEP_COUNT = 4


class _Trial(NamedTuple):
    """The state before the limit last grew."""

    active_count: int
    load: float


class UploadQueue:
    """Admits more bodies at once for as long as that raises the rate and the link has room."""

    def __init__(self) -> None:
        self._limit = _MIN_LIMIT
        self._active_count = 0
        self._trial: _Trial | None = None
        self._step_count = 0  # since it began
        self._waiters = deque[asyncio.Future[None]]()

    @property
    def has_waiters(self) -> bool:
        """Whether the link is overloaded, so that pausing other transfers would gain nothing."""
        return bool(self._waiters)

    @contextlib.asynccontextmanager
    async def admit_body(self) -> AsyncIterator[None]:
        """Wait until all earlier bodies have started, and count this one as active in the block."""
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        try:
            self._admit_waiters()
            await waiter
            yield
        finally:
            waiter.cancel()
            self._active_count -= not waiter.cancelled()
            self._admit_waiters()

    def adjust_limit(self, load: float, transfer_s: float, has_peers: bool = True) -> None:
        """`load` is the used share of the link, which carries one update in `transfer_s`.

        Without `has_peers`, no probe tells whether a low `load` fills a far slower link.
        """
        is_unprobed = not has_peers and load <= _MIN_TRIAL_LOAD
        transfer_s /= _MIN_TRIAL_LOAD if is_unprobed else 1
        trial, count = self._trial, self._active_count
        factor = _TARGET_LOAD / max(load, _TARGET_LOAD / _MAX_GROWTH_FACTOR)
        self._step_count += 1
        if load >= _SATURATED_LOAD:
            limit, self._trial = int(_DECAY_FACTOR * min(self._limit, count)), None
        elif is_unprobed and self._waiters and self._step_count < _UNPROBED_STEP_COUNT:
            limit = self._limit
        elif not (trial and self._waiters and _MIN_TRIAL_LOAD < load < _MIN_GAIN * trial.load):
            limit, self._step_count = math.ceil(factor * count), 0
            self._trial = _Trial(count, load) if self._waiters else None
        elif self._step_count % _TRIAL_STEP_COUNT:
            limit = trial.active_count
        else:
            limit = max(math.ceil(factor * trial.active_count), count + 1)
            self._trial = trial._replace(load=load)
        self._limit = max(limit, _MIN_LIMIT, round(STEP_S / transfer_s))
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and self._active_count < self._limit:
            if not (waiter := self._waiters.popleft()).cancelled():
                self._active_count += 1
                waiter.set_result(None)
