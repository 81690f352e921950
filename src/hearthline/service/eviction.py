"""A limit on concurrent requests that slow clients cannot keep exhausted."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from hearthline.protocol.errors import ErrorCode, RefusedError

_REFERENCE_BYTES_PER_S = 250_000  # a transfer that is faster on average outlasts new requests


@dataclass(eq=False)
class _Slot:
    """The share of an `EvictingLimit` that one request holds."""

    weight: float
    count_bytes: Callable[[], int]
    scope: asyncio.Timeout
    start_s: float = field(default_factory=time.monotonic)

    def compute_progress_s(self) -> float:
        """Return the time by which a transfer at the reference rate has as many bytes."""
        return self.start_s + self.count_bytes() / _REFERENCE_BYTES_PER_S


class EvictingLimit:
    """Beyond a total weight of `limit`, cancels the requests that have made the least progress."""

    def __init__(self, limit: int, description: str) -> None:
        self._limit = limit
        self._message = f"the node is at its limit of {description}, and this one was the slowest"
        self._slots: set[_Slot] = set()

    @contextlib.asynccontextmanager
    async def acquire_slot(
        self, count_bytes: Callable[[], int] = int, weight: float = 1
    ) -> AsyncIterator[None]:
        """Run the block in a slot. An eviction cancels the block, and raises `overloaded`.

        `count_bytes` returns the bytes transferred so far. Without it, the oldest is evicted.
        """
        slot = _Slot(weight, count_bytes, asyncio.timeout(None))
        try:
            async with slot.scope:
                self._slots.add(slot)
                while sum(item.weight for item in self._slots) > self._limit:
                    self._slots.remove(slowest := min(self._slots, key=_Slot.compute_progress_s))
                    slowest.scope.reschedule(0)
                yield
        except TimeoutError:
            if not slot.scope.expired():
                raise
            raise RefusedError(ErrorCode.OVERLOADED, self._message) from None
        finally:
            self._slots.discard(slot)
