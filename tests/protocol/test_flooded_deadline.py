"""A flood that delays heartbeats from the deadline on is no outage."""

import pytest

from devtools.simulation import world
from hearthline.protocol.entries import HeartbeatEntry, StorageStopped
from tests.support.committees import run_until
from tests.support.simulation import create_pool
from tests.support.windows import (
    DEADLINE_MS,
    NAMES,
    TICK_MS,
    UNREVEALED_WORKER,
    open_round,
    run_until_final,
)

FAULT_MS = DEADLINE_MS + TICK_MS


@pytest.mark.parametrize("stall_ms", [4000, 8000, 60_000])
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


def silence_after_deadline(node_count, duration_ms, start_ms=FAULT_MS, has_restarted=False):
    """Script nodes that hold a timely reveal, and report an interruption from `start_ms` on."""
    end_ms = FAULT_MS + duration_ms

    def build_heartbeat(name, now_ms):
        if name not in NAMES[:node_count] or now_ms > end_ms:
            return HeartbeatEntry(name, now_ms)
        if now_ms <= FAULT_MS:
            return HeartbeatEntry(name, now_ms, pending_keys=(UNREVEALED_WORKER,))
        if now_ms == end_ms:
            return HeartbeatEntry(name, now_ms, has_restarted, interruptions=((start_ms, end_ms),))

    return build_heartbeat


@pytest.mark.parametrize(("node_count", "duration_ms"), [(6, 19_000), (9, 8000), (9, 64_000)])
def test_silence_that_begins_after_the_deadline_moves_nothing(node_count, duration_ms):
    record = run_until_final(open_round(), silence_after_deadline(node_count, duration_ms))
    assert record.header.extensions == ()
    assert record.diagnostics.timeline_ms["sealed"] == FAULT_MS + duration_ms


def test_log_outage_that_begins_after_the_deadline_moves_nothing():
    record = run_until_final(open_round(), silence_after_deadline(9, 66_000), {FAULT_MS: 64_000})
    assert record.header.extensions == ()


@pytest.mark.parametrize(
    "heartbeats",
    [
        pytest.param(silence_after_deadline(9, 8000, start_ms=DEADLINE_MS), id="earlier-start"),
        pytest.param(silence_after_deadline(9, 64_000, has_restarted=True), id="restart"),
        pytest.param(silence_after_deadline(6, 10**9), id="lost-majority"),
    ],
)
def test_silence_repeats_the_window_if_timely_reveals_may_be_lost(heartbeats):
    assert run_until_final(open_round(), heartbeats).header.extension_ms > 12_000


def test_minority_that_returns_from_a_long_silence_confirms_no_deadline():
    heartbeats = silence_after_deadline(9, 64_000)

    def build_heartbeat(name, now_ms):
        return heartbeats(name, now_ms) if now_ms <= FAULT_MS or name in NAMES[:3] else None

    assert run_until_final(open_round(), build_heartbeat).header.extension_ms > 64_000


def test_majority_that_stops_after_the_deadline_repeats_the_window():
    heartbeats = silence_after_deadline(9, 8000, has_restarted=True)

    def build_entry(name, now_ms):
        return heartbeats(name, now_ms) or StorageStopped(name, now_ms - 1000)

    assert run_until_final(open_round(), build_entry).header.extension_ms > 12_000
