import asyncio
import weakref
from types import SimpleNamespace

import pytest

from hearthline.coordinator import garbage_collection
from hearthline.coordinator.garbage_collection import MAX_DEFERRAL_COUNT, run_garbage_collections
from hearthline.protocol.records import Phase


class Cycle:
    def __init__(self):
        self.reference = self


async def find_freeing_wakeup(monkeypatch, rounds_per_wakeup, busy_wakeup_count):
    """Return the wakeup that frees a frozen cycle, or None. Each takes 10 s of simulated time."""
    pool = SimpleNamespace(final_round_number=0, parameters=SimpleNamespace(commit_window_ms=1000))
    cycles, wakeup_count = [Cycle()], 0
    reference = weakref.ref(cycles[0])
    clock = SimpleNamespace(
        monotonic=lambda: 10.0 * wakeup_count,
        process_time=lambda: 10.0 * min(wakeup_count, busy_wakeup_count),
    )
    monkeypatch.setattr(garbage_collection, "time", clock)

    async def wait_for_topic(topic, timeout_s):
        nonlocal wakeup_count
        if reference() is None or wakeup_count == 2 * MAX_DEFERRAL_COUNT:
            raise asyncio.CancelledError
        cycles.clear()
        pool.final_round_number += rounds_per_wakeup
        wakeup_count += 1

    replica = SimpleNamespace(
        waiters=SimpleNamespace(wait_for_topic=wait_for_topic),
        machine=SimpleNamespace(pool=pool),
        get_status=lambda: SimpleNamespace(phase=Phase.COMMIT),
    )
    with pytest.raises(asyncio.CancelledError):
        await run_garbage_collections(replica)
    return wakeup_count if reference() is None else None


@pytest.mark.parametrize(("rounds_per_wakeup", "expected"), [(0, None), (1, 2)])
async def test_frozen_cycle_is_freed_after_a_round_however_short(
    monkeypatch, rounds_per_wakeup, expected
):
    assert await find_freeing_wakeup(monkeypatch, rounds_per_wakeup, 0) == expected


@pytest.mark.parametrize(("busy_wakeup_count", "expected"), [(5, 6), (999, MAX_DEFERRAL_COUNT + 2)])
async def test_full_collection_is_deferred_while_busy_but_not_forever(
    monkeypatch, busy_wakeup_count, expected
):
    assert await find_freeing_wakeup(monkeypatch, 1, busy_wakeup_count) == expected
