import asyncio
import weakref
from types import SimpleNamespace

import pytest

from hearthline.coordinator.garbage_collection import run_garbage_collections
from hearthline.protocol.records import Phase


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.mark.parametrize(("rounds_per_wakeup", "expected_freed"), [(0, False), (1, True)])
async def test_frozen_cycle_is_freed_after_a_round_however_short(rounds_per_wakeup, expected_freed):
    pool = SimpleNamespace(final_round_number=0, parameters=SimpleNamespace(commit_window_ms=1))
    cycles, wakeup_count = [Cycle()], 0
    reference = weakref.ref(cycles[0])

    async def wait_for_topic(topic, timeout_s):
        nonlocal wakeup_count
        cycles.clear()
        pool.final_round_number += rounds_per_wakeup
        await asyncio.sleep(0.002)
        if (wakeup_count := wakeup_count + 1) == 3:
            assert (reference() is None) == expected_freed
            raise asyncio.CancelledError

    replica = SimpleNamespace(
        waiters=SimpleNamespace(wait_for_topic=wait_for_topic),
        machine=SimpleNamespace(pool=pool),
        get_status=lambda: SimpleNamespace(phase=Phase.COMMIT),
    )
    with pytest.raises(asyncio.CancelledError):
        await run_garbage_collections(replica)
