"""Keeps garbage collections rare, short, and off the path from the seal to finality."""

import ctypes
import gc
import random
import time

from hearthline.coordinator.replica import Replica
from hearthline.protocol.records import Phase

FREEZE_INTERVAL_S = 0.5
SAMPLE_INTERVAL_S = 10.0  # between collections, while each finds at most MAX_GARBAGE_COUNT objects
MAX_GARBAGE_COUNT = 100
MAX_SUSPENSION_S = 30.0  # of collections, from the seal on
MAX_FULL_COLLECTION_INTERVAL_S = 1800.0  # for a pool that is paused or delayed
MAX_IDLE_CPU_FRACTION = 0.5  # of one core, since the previous wakeup
DEFERRAL_RANGE_S = (1.0, 5.0)  # random, because a burst ends on all coordinators at once
MAX_DEFERRAL_COUNT = 20  # per full collection, so that constant load cannot grow memory

_MALLOC_TRIM = getattr(ctypes.CDLL(None), "malloc_trim", None)


async def run_garbage_collections(replica: Replica) -> None:
    """Replace automatic collections (journal/coordinator-throughput.md).

    Requests normally leave no reference cycles, so new objects are frozen without a scan unless
    a sample finds garbage among them. A full collection runs early in each commit window, and is
    deferred while the process is busy: its pause grows with the requests in flight.
    """
    round_number, unsealed_time, sample_time = 0, time.monotonic(), 0.0
    full_collection_time = unsealed_time + MAX_FULL_COLLECTION_INTERVAL_S
    deferral_count = 0
    gc.disable()
    try:
        while True:
            gc.freeze()
            start_time, start_cpu_s = time.monotonic(), time.process_time()
            await replica.waiters.wait_for_topic("final", FREEZE_INTERVAL_S)
            pool, now = replica.machine.pool, time.monotonic()
            is_busy = time.process_time() - start_cpu_s > MAX_IDLE_CPU_FRACTION * (now - start_time)
            if pool.final_round_number != round_number:
                round_number = pool.final_round_number
                # Coordinators that stopped at the same time would interrupt the log.
                delay_s = pool.parameters.commit_window_ms / 1000 * random.uniform(0.1, 0.5)
                full_collection_time = min(full_collection_time, now + delay_s)
                sample_time = now + SAMPLE_INTERVAL_S  # workers are reading their statements
            if replica.get_status().phase not in (Phase.SCORE, Phase.MERGE):
                unsealed_time = now
            elif now - unsealed_time < MAX_SUSPENSION_S:
                continue
            if now >= full_collection_time and is_busy and deferral_count < MAX_DEFERRAL_COUNT:
                deferral_count += 1
                full_collection_time = now + random.uniform(*DEFERRAL_RANGE_S)
            elif now >= full_collection_time:
                deferral_count = 0
                full_collection_time = now + MAX_FULL_COLLECTION_INTERVAL_S
                gc.unfreeze()
                gc.collect()
                _release_free_memory()
            elif now >= sample_time and gc.collect() <= MAX_GARBAGE_COUNT:
                sample_time = now + SAMPLE_INTERVAL_S
    finally:
        gc.unfreeze()
        gc.enable()


def _release_free_memory() -> None:
    """Return the free pages inside glibc's heaps, which each round's temporary arrays leave."""
    if _MALLOC_TRIM is not None:
        _MALLOC_TRIM(ctypes.c_size_t(0))
