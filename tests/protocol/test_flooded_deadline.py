"""A flood that delays heartbeats from the deadline on is no outage."""

import pytest

from devtools.simulation import world
from hearthline.protocol.entries import HeartbeatEntry
from tests.support.committees import run_until
from tests.support.simulation import create_pool

LONG_STALL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts as an outage")


@pytest.mark.parametrize("stall_ms", [4000, pytest.param(8000, marks=LONG_STALL)])
def test_stall_that_begins_at_the_reveal_deadline_makes_no_late_reveal_timely(stall_ms):
    pool = create_pool(3)
    pool.start_round(world.build_keys("worker", 2))
    deadline_ms = pool.machine.get_status().reveal_deadline_ms
    pool.is_entry_lost = lambda entry: (
        isinstance(entry, HeartbeatEntry) and entry.drained_ms > deadline_ms
    )
    run_until(pool, lambda: pool.machine.time_ms > deadline_ms + stall_ms)
    pool.is_entry_lost = lambda entry: False
    assert pool.run_until_final().header.deadlines.reveal_deadline_ms == deadline_ms
