"""The order in which a validator's replays use its one replay thread."""

import asyncio
import enum
import heapq
import itertools

Rank = tuple[int, int]  # a priority, then the order of arrival


class ReplayPriority(enum.IntEnum):
    """A replay yields between two of its parts to any with a lower value."""

    REQUESTED = 0  # of the open round, whose answer is due
    ANNOUNCED = 1
    EARLIER = 2


class ReplayLock:
    """A lock that goes to the waiter with the lowest rank."""

    def __init__(self) -> None:
        self._owner: Rank | None = None
        self._waiters: list[tuple[Rank, asyncio.Future[None]]] = []  # a heap
        self._sequence_numbers = itertools.count()

    def create_rank(self, priority: ReplayPriority) -> Rank:
        """Return the rank of a new replay."""
        return priority, next(self._sequence_numbers)

    async def acquire(self, rank: Rank) -> None:
        """Wait for the lock. If `rank` holds it already, first let all lower ranks have it."""
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (rank, waiter))
        if self._owner in (None, rank):
            self._grant_lock()
        try:
            await waiter
        except asyncio.CancelledError:
            self.release(rank)
            raise

    def release(self, rank: Rank) -> None:
        """Pass the lock on, if `rank` holds it."""
        if self._owner == rank:
            self._grant_lock()

    def _grant_lock(self) -> None:
        self._owner = None
        while self._waiters and self._owner is None:
            rank, waiter = heapq.heappop(self._waiters)
            if not waiter.done():
                self._owner = rank
                waiter.set_result(None)
