"""Follows a pool's rounds, so that load and faults can be timed against them."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import Anchor
from hearthline.client.concurrency import Notifier
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.protocol.records import Phase, PoolInfo, RoundOpening, Status

_ANCHOR_PHASES: dict[Anchor, Phase] = {
    "opened": Phase.COMMIT,
    "sealed": Phase.SCORE,
    "scored": Phase.MERGE,
    "final": Phase.FINAL,
}


def compute_position(round_number: int, phase: Phase) -> tuple[int, int]:
    """Return a sort key that grows as the pool advances."""
    return round_number, list(Phase).index(phase)


class PoolWatcher:
    """One process's clients, and the latest status that they have seen."""

    def __init__(
        self,
        coordinator: CoordinatorClient,
        storage: StorageClient,
        pool: PoolInfo,
        status_client: CoordinatorClient | HomeClient,
        status: Status,
    ) -> None:
        self.coordinator = coordinator
        self.storage = storage
        self.pool = pool
        self.status = status
        self._status_client = status_client
        self._changed = Notifier()
        self._clock_origins_s: dict[int, float] = {}  # local time of pool time 0, by round
        self._deadlines_ms: dict[int, int] = {}  # by round

    def has_reached(self, round_number: int, phase: Phase) -> bool:
        """Return whether the pool is in `phase` of the round, or past it."""
        position = compute_position(self.status.round_number, self.status.phase)
        return position >= compute_position(round_number, phase)

    def convert_to_local_s(self, pool_time_ms: int) -> float:
        """Return the value of `time.monotonic()` at `pool_time_ms`."""
        return time.monotonic() + (pool_time_ms - self._status_client.get_pool_time_ms()) / 1000

    def measure_time_ms(self, round_number: int) -> int:
        """Return the pool time, or what the local clock has counted in the round if that is more.

        Pool time stops while all coordinators are down.
        """
        origin_s = self._clock_origins_s.get(round_number, math.inf)
        return round((time.monotonic() - min(origin_s, self.convert_to_local_s(0))) * 1000)

    def measure_since_deadline_ms(self, opening: RoundOpening) -> int:
        """Return the time since `get_deadline_ms(opening)`."""
        return self.measure_time_ms(opening.round_number) - self.get_deadline_ms(opening)

    def get_deadline_ms(self, opening: RoundOpening) -> int:
        """Return the reveal deadline of `opening`, less the time that early closing has saved."""
        deadline_ms = opening.deadlines.reveal_deadline_ms
        return min(deadline_ms, self._deadlines_ms.get(opening.round_number, deadline_ms))

    def record_deadline(self, round_number: int, deadline_ms: int) -> None:
        """Record a reveal deadline without its extensions. Early closing only lowers it."""
        known_ms = self._deadlines_ms.get(round_number, deadline_ms)
        self._deadlines_ms[round_number] = min(known_ms, deadline_ms)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Wait for a status after which `condition` holds."""
        await self._changed.wait_until(condition)

    async def wait_for_phase(self, round_number: int, phase: Phase) -> None:
        """Wait until the pool is in `phase` of the round, or past it."""
        await self.wait_until(lambda: self.has_reached(round_number, phase))

    async def wait_for_anchor(self, round_number: int, anchor: Anchor, offset_s: float) -> None:
        """Wait until `offset_s` after `anchor`, following any extension of a deadline."""
        if anchor in _ANCHOR_PHASES:
            await self.wait_for_phase(round_number, _ANCHOR_PHASES[anchor])
            await asyncio.sleep(offset_s)
            return
        await self.wait_for_phase(round_number, Phase.COMMIT)
        while self.status.round_number == round_number:
            due_s = self.convert_to_local_s(getattr(self.status, f"{anchor}_ms")) + offset_s
            if due_s <= time.monotonic():
                return
            await self._wait_for_change(self.status.version, due_s - time.monotonic())

    async def _wait_for_change(self, version: int, timeout_s: float) -> None:
        await self._changed.wait_until(lambda: self.status.version != version, timeout_s)

    async def refresh_status(self, after_version: int | None = None) -> None:
        """Read the status once; with `after_version`, as a long poll."""
        status = await self._status_client.get_status(after_version)
        previous, self.status = self.status, status
        self._clock_origins_s.setdefault(status.round_number, self.convert_to_local_s(0))
        if status.phase is not Phase.FINAL:
            self.record_deadline(
                status.round_number, status.reveal_deadline_ms - status.extension_ms
            )
        if status.version != previous.version:
            self._changed.notify_all()
        await self.storage.follow_status(status, self.coordinator)

    async def follow_status(self) -> None:
        """Long-poll the status until cancelled."""
        while True:
            await self.refresh_status(self.status.version)


@asynccontextmanager
async def watch_pool(
    context: MachineContext, *, uses_home: bool = False
) -> AsyncIterator[PoolWatcher]:
    """Connect to the run's pool and follow its status; with `uses_home`, at a storage node."""
    config = context.pool.config
    async with (
        create_session(config.ca_file) as session,
        CoordinatorClient(config.coordinator_urls, session=session) as coordinator,
        StorageClient(config.storage_nodes, session=session, timeout_s=None) as storage,
        asyncio.TaskGroup() as tasks,
    ):
        pool = await coordinator.get_pool()
        client = HomeClient(pool, coordinator, session) if uses_home else coordinator
        if isinstance(client, HomeClient):
            await client.choose_home()
        watcher = PoolWatcher(coordinator, storage, pool, client, await client.get_status())
        follower = tasks.create_task(watcher.follow_status())
        yield watcher
        follower.cancel()
