"""Moves work that blocks the event loop out of the seconds in which clients wait for it."""

import asyncio
import gc
import time

from hearthline.coordinator.replica import Replica
from hearthline.coordinator.timing import (
    FINALIZING_BATCH_INTERVAL_S,
    MAINTENANCE_INTERVAL_S,
)
from hearthline.protocol.records import Phase

# Python's 700 promotes the objects of every waiting request, which causes full collections.
YOUNG_OBJECT_COUNT = 20_000
_PEAK_SHARE = 1 / 8  # at the end of the reveal window, in which half of a burst arrives
_HEAP_SIZE_PER_COMMIT = 4096  # bytes of small objects, from the commit deadline to finality
_FILLER_SIZE, _FILLERS_PER_ARENA = 479, 2048  # the largest small `bytes`; an arena has 1 MiB


def is_round_ending(replica: Replica) -> bool:
    """Return whether the peak of the reveals has begun, and the results are not yet sent."""
    status, machine = replica.get_status(), replica.machine
    remaining_ms = status.reveal_deadline_ms - status.now_ms
    is_peak = 0 <= remaining_ms < _PEAK_SHARE * machine.parameters.reveal_window_ms
    is_publishing = replica.has_unconfirmed_round or time.monotonic() < replica.publication_end_time
    return (is_peak and status.phase is Phase.REVEAL) or machine.is_finalizing or is_publishing


async def schedule_collections(replica: Replica) -> None:
    """Defer garbage collections from the burst until workers have their results.

    With 20,000 workers, they would take a tenth of that time, and a full one up to 0.6 s.
    """
    was_busy = False
    while True:
        if replica.get_status().phase is Phase.REVEAL:
            replica.archive.release_round()
        is_busy = is_round_ending(replica)
        gc.set_threshold(0 if is_busy or was_busy else YOUNG_OBJECT_COUNT)
        was_busy = is_busy
        await asyncio.sleep(MAINTENANCE_INTERVAL_S)


async def touch_heap(replica: Replica) -> None:
    """Take the page faults of a round's burst and end when its reveal window opens.

    They cost 0.5 ms per MB, and ten times that in a VM whose host has yet to back the memory.
    """
    round_number = 0
    while True:
        status = replica.get_status()
        if status.phase is not Phase.REVEAL or status.round_number == round_number:
            await replica.waiters.wait_for_topic("status")
            continue
        round_number, anchors, fillers = status.round_number, list[bytes](), []
        for _ in range(status.commit_count * _HEAP_SIZE_PER_COMMIT // 2**20):
            if not is_round_ending(replica):
                fillers.append([bytes(_FILLER_SIZE) for _ in range(_FILLERS_PER_ARENA)])
                await asyncio.sleep(FINALIZING_BATCH_INTERVAL_S)
        while fillers:  # Python keeps an arena's free pools as long as it has one live object
            anchors += fillers.pop()[:: _FILLERS_PER_ARENA // 2]
            await asyncio.sleep(0)


async def prepare_finality(replica: Replica) -> None:
    """Settle a scored round while validators sum it and measure the step, until cancelled."""
    while True:
        is_merging = replica.get_status().phase is Phase.MERGE
        await replica.waiters.wait_for_topic("applied" if is_merging else "status")
        for index, _ in enumerate(replica.machine.prepare_finality()):
            await asyncio.sleep(0 if index else FINALIZING_BATCH_INTERVAL_S)  # new tasks go first
