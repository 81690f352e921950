"""Keeps full garbage collections off the path from the reveal deadline to finality."""

import asyncio
import gc

from hearthline.coordinator.replica import Replica

YOUNG_GENERATION_THRESHOLD = 50_000


async def run_garbage_collections(replica: Replica) -> None:
    """Make automatic collections rare, and collect each final round early in the next one."""
    thresholds = gc.get_threshold()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)
    try:
        while True:
            await replica.waiters.wait_for_topic("final")
            await asyncio.sleep(replica.machine.pool.parameters.commit_window_ms / 1000 / 4)
            gc.collect()
    finally:
        gc.set_threshold(*thresholds)
