"""Replaces automatic garbage collection, whose pauses grow with the open connections.

Connections, successful requests and rounds leave no reference cycles. Some errors do, so the
collector runs only when there is evidence of garbage (journal/coordinator-throughput.md).
"""

import asyncio
import ctypes
import gc
import random
import sys

from hearthline.coordinator.replica import Replica

SAMPLE_DURATION_S = 0.1  # a sample scans only the objects of this period
SAMPLE_INTERVAL_S = 2.0  # while each sample finds at most MAX_GARBAGE_COUNT objects
MAX_GARBAGE_COUNT = 20
MAX_HEAP_GROWTH = 1.25  # in allocated blocks, between full collections
MAX_CHECK_INTERVAL_S = 900  # for a pool that is paused or delayed

_MALLOC_TRIM = getattr(ctypes.CDLL(None), "malloc_trim", None)


async def run_garbage_collections(replica: Replica) -> None:
    """Run until cancelled."""
    gc.disable()
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_collect_new_objects())
            tasks.create_task(_collect_after_growth(replica))
    finally:
        gc.unfreeze()
        gc.enable()


async def _collect_new_objects() -> None:
    """Scan a sample of the new objects, and all of them while they contain garbage."""
    while True:
        gc.freeze()
        await asyncio.sleep(SAMPLE_DURATION_S)
        if gc.collect() <= MAX_GARBAGE_COUNT:
            await asyncio.sleep(SAMPLE_INTERVAL_S)


async def _collect_after_growth(replica: Replica) -> None:
    """Compare the heap at the same stage of each round, and scan all of it if it has grown."""
    await _wait_for_commit_window(replica)
    live_block_count = sys.getallocatedblocks()
    while True:
        if sys.getallocatedblocks() > MAX_HEAP_GROWTH * live_block_count:
            gc.unfreeze()
            gc.collect()
            gc.freeze()
            live_block_count = sys.getallocatedblocks()
        if _MALLOC_TRIM is not None:  # each round's arrays leave free pages inside glibc's heaps
            _MALLOC_TRIM(ctypes.c_size_t(0))
        await _wait_for_commit_window(replica)


async def _wait_for_commit_window(replica: Replica) -> None:
    """Return 10-50% into the next commit window: simultaneous pauses would interrupt the log."""
    round_number = replica.machine.pool.final_round_number
    for _ in range(MAX_CHECK_INTERVAL_S):
        await asyncio.sleep(1)
        if replica.machine.pool.final_round_number != round_number:
            break
    window_s = min(replica.machine.pool.parameters.commit_window_ms / 1000, MAX_CHECK_INTERVAL_S)
    await asyncio.sleep(window_s * random.uniform(0.1, 0.5))
