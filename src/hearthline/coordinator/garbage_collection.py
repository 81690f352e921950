"""Keeps garbage collections off the path from the seal to finality."""

import gc
import time

from hearthline.coordinator.replica import Replica
from hearthline.protocol.records import Phase

COLLECTION_INTERVAL_S = 0.5
MAX_SUSPENSION_S = 30.0  # of collections, from the seal on
MAX_FULL_COLLECTION_INTERVAL_S = 1800.0  # for a pool that is paused or delayed


async def run_garbage_collections(replica: Replica) -> None:
    """Replace automatic collections (journal/coordinator-throughput.md).

    Each collection scans only new objects. A full one runs early in each commit window.
    """
    round_number, unsealed_time = 0, time.monotonic()
    full_collection_time = unsealed_time + MAX_FULL_COLLECTION_INTERVAL_S
    gc.disable()
    try:
        while True:
            gc.freeze()
            await replica.waiters.wait_for_topic("final", COLLECTION_INTERVAL_S)
            pool, now = replica.machine.pool, time.monotonic()
            if pool.final_round_number != round_number:
                round_number = pool.final_round_number
                delay_s = pool.parameters.commit_window_ms / 1000 / 4
                full_collection_time = min(full_collection_time, now + delay_s)
                continue
            if replica.get_status().phase not in (Phase.SCORE, Phase.MERGE):
                unsealed_time = now
            elif now - unsealed_time < MAX_SUSPENSION_S:
                continue
            if now >= full_collection_time:
                full_collection_time = now + MAX_FULL_COLLECTION_INTERVAL_S
                gc.unfreeze()
            gc.collect()
    finally:
        gc.unfreeze()
        gc.enable()
