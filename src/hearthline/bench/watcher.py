"""Follows a pool's rounds, so that load and faults can be timed against them."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from hearthline.bench.plan import MachineContext
from hearthline.bench.scenario import Anchor
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.protocol.records import Phase, RoundHeader, Status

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

    def __init__(self, coordinator: CoordinatorClient, storage: StorageClient, status: Status):
        self.coordinator = coordinator
        self.storage = storage
        self.status = status
        self._changed = asyncio.Event()
        self._local_deadlines_s: dict[int, float] = {}

    def has_reached(self, round_number: int, phase: Phase) -> bool:
        """Return whether the pool is in `phase` of the round, or past it."""
        position = compute_position(self.status.round_number, self.status.phase)
        return position >= compute_position(round_number, phase)

    def convert_to_local_s(self, pool_time_ms: int) -> float:
        """Return the value of `time.monotonic()` at `pool_time_ms`."""
        return time.monotonic() + (pool_time_ms - self.coordinator.get_pool_time_ms()) / 1000

    def measure_since_deadline_ms(self, header: RoundHeader) -> int:
        """Return the time since the reveal deadline of the round of `header`.

        Pool time stops while all coordinators are down, so the local clock counts if it says more.
        """
        deadline_s = self.convert_to_local_s(header.timeline_ms["reveal_deadline"])
        deadline_s = min(deadline_s, self._local_deadlines_s.get(header.round_number, deadline_s))
        return round((time.monotonic() - deadline_s) * 1000)

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        """Wait for a status after which `condition` holds."""
        while not condition():
            await self._changed.wait()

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
            with suppress(TimeoutError):
                async with asyncio.timeout(due_s - time.monotonic()):
                    await self._changed.wait()

    async def refresh_status(self, after_version: int | None = None) -> None:
        """Read the status once; with `after_version`, as a long poll."""
        status = await self.coordinator.get_status(after_version)
        previous, self.status = self.status, status
        if status.now_ms <= status.reveal_deadline_ms:
            remaining_s = (status.reveal_deadline_ms - status.now_ms) / 1000
            self._local_deadlines_s[status.round_number] = time.monotonic() + remaining_s
        elif status.reveal_deadline_ms != previous.reveal_deadline_ms:
            self._local_deadlines_s.pop(status.round_number, None)
        if status.version != previous.version:
            self._changed.set()
            self._changed = asyncio.Event()
        await self.storage.follow_status(status, self.coordinator)

    async def follow_status(self) -> None:
        """Long-poll the status until cancelled."""
        while True:
            await self.refresh_status(self.status.version)


@asynccontextmanager
async def watch_pool(
    context: MachineContext, *, is_operator: bool = False
) -> AsyncIterator[PoolWatcher]:
    """Connect to the run's pool and follow its status."""
    token = context.pool.operator_token if is_operator else None
    async with (
        CoordinatorClient(
            context.pool.config.coordinator_urls, operator_token=token
        ) as coordinator,
        StorageClient(context.pool.config.storage_nodes) as storage,
        asyncio.TaskGroup() as tasks,
    ):
        watcher = PoolWatcher(coordinator, storage, await coordinator.get_status())
        follower = tasks.create_task(watcher.follow_status())
        yield watcher
        follower.cancel()
