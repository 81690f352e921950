"""Version 3's deadline extensions in a pool with 9 storage nodes."""

import pytest
from hypothesis import given, settings, strategies

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, StorageStopped
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from tests.support.simulation import use_version_3_deadlines
from tests.support.windows import (
    COMMIT_DEADLINE_MS,
    DEADLINE_MS,
    FAILOVER_MS,
    NAMES,
    TICK_MS,
    WORKER,
    open_round,
    run_until_final,
    silence_nodes,
)


@pytest.fixture(autouse=True)
def version_3_rules(monkeypatch):
    use_version_3_deadlines(monkeypatch)


@pytest.mark.parametrize("lead_ms", [8000, 5000, 2000, 500, 0])
@pytest.mark.parametrize("gap_ms", [TICK_MS, 3000, FAILOVER_MS])
def test_loss_of_the_leader_and_a_minority_of_storage_moves_no_deadline(lead_ms, gap_ms):
    crash_ms = DEADLINE_MS - lead_ms
    heartbeats = silence_nodes(dict.fromkeys(NAMES[:4], crash_ms))
    assert run_until_final(open_round(), heartbeats, {crash_ms: gap_ms}).header.extensions == ()


def test_restarts_and_a_slow_log_move_no_deadline():
    record = run_until_final(
        open_round(),
        lambda name, now_ms: HeartbeatEntry(name, now_ms, has_lost_uploads=True),
        dict.fromkeys(range(0, 100_000, TICK_MS), 1500),
    )
    assert record.header.extensions == ()


@pytest.mark.parametrize(
    ("start_ms", "expected"),
    [
        (COMMIT_DEADLINE_MS - FAILOVER_MS, [(Phase.COMMIT, 30_000)]),
        (COMMIT_DEADLINE_MS - 1000, [(Phase.REVEAL, 29_000)]),
        (DEADLINE_MS - FAILOVER_MS, [(Phase.REVEAL, 30_000)]),
        (DEADLINE_MS - FAILOVER_MS + TICK_MS, []),
    ],
)
def test_log_outage_extends_only_a_window_whose_send_by_time_it_precedes(start_ms, expected):
    header = run_until_final(open_round(), gaps_ms={start_ms: 30_000}).header
    assert list(header.extensions) == [
        Extension(phase, ExtensionCause.LOG_OUTAGE, duration_ms) for phase, duration_ms in expected
    ]


@pytest.mark.parametrize(("lead_ms", "expected_ms"), [(FAILOVER_MS, 20_000), (4000, 0)])
def test_storage_outage_extends_the_window_only_before_the_send_by_time(lead_ms, expected_ms):
    start_times_ms = dict.fromkeys(NAMES[2:], DEADLINE_MS - lead_ms)
    record = run_until_final(open_round(), silence_nodes(start_times_ms, duration_ms=20_000))
    assert record.header.extension_ms == expected_ms


@pytest.mark.parametrize(
    ("lead_ms", "duration_ms", "expected_ms"),
    [(2500, 20_000, 19_000), (1500, 2500, 2500), (1000, 20_000, 0), (8000, 2500, 0)],
)
def test_storage_outage_extends_a_window_whose_margin_is_below_the_storage_timeout(
    lead_ms, duration_ms, expected_ms
):
    """After such an outage, the margin of 1500 ms remains."""
    heartbeats = silence_nodes(dict.fromkeys(NAMES[2:], DEADLINE_MS - lead_ms), duration_ms)
    record = run_until_final(open_round(failover_ms=1500), heartbeats)
    assert record.header.extension_ms == expected_ms


def test_storage_outage_extends_the_commit_window_because_commits_need_storage():
    heartbeats = silence_nodes(dict.fromkeys(NAMES[2:], 2000), duration_ms=20_000)
    extensions = run_until_final(open_round(), heartbeats).header.extensions
    assert extensions == (Extension(Phase.COMMIT, ExtensionCause.NO_WRITE_QUORUM, 20_000),)


def test_commit_is_late_after_a_log_gap_that_began_after_the_send_by_time():
    machine = open_round()
    while machine.time_ms < COMMIT_DEADLINE_MS - TICK_MS:
        heartbeats = [HeartbeatEntry(name, machine.time_ms) for name in NAMES]
        machine.apply_batch(Batch(machine.time_ms + TICK_MS, heartbeats))
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    (outcome,) = machine.apply_batch(Batch(machine.time_ms + 10_000, [commit])).outcomes
    assert outcome.code is ErrorCode.COMMIT_LATE


@pytest.mark.parametrize(
    ("node_count", "lead_ms", "duration_ms", "expected_seal_ms"),
    [
        (2, 8000, 10**9, 250),  # down by the send-by time
        (1, 7000, 13_000, 6000),  # down after it, and returns
        (2, 500, 10**9, 2 * FAILOVER_MS + 500),
        (3, 500, 18_000, 17_500),  # so many are awaited for longer, and return
        (3, 500, 10**9, 20_500),
    ],
)
def test_seal_waits_for_down_nodes_that_may_only_be_slow(
    node_count, lead_ms, duration_ms, expected_seal_ms
):
    start_times_ms = dict.fromkeys(NAMES[:node_count], DEADLINE_MS - lead_ms)
    record = run_until_final(open_round(), silence_nodes(start_times_ms, duration_ms))
    assert record.diagnostics.timeline_ms["sealed"] - DEADLINE_MS == expected_seal_ms


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_seal_waits_for_stopped_nodes_only_until_they_are_down(node_count):
    def build_entry(name, now_ms):
        is_stopped = name in NAMES[:node_count] and now_ms > DEADLINE_MS - 500
        return StorageStopped(name) if is_stopped else HeartbeatEntry(name, now_ms)

    timeline_ms = run_until_final(open_round(), build_entry).diagnostics.timeline_ms
    assert timeline_ms["sealed"] - DEADLINE_MS == 2750


@settings(deadline=None)
@given(
    strategies.lists(
        strategies.tuples(
            strategies.sampled_from([250, 900, 1500, 4000, 7000]),
            strategies.booleans(),
            strategies.integers(1, 8),
        ),
        max_size=30,
    )
)
def test_no_fault_reopens_a_closed_window(intervals):
    machine = open_round()
    for interval_ms, has_heartbeats, count in intervals:
        for _ in range(count):
            previous = machine.get_status()
            heartbeats = [HeartbeatEntry(name, 0) for name in NAMES] * has_heartbeats
            if machine.apply_batch(Batch(machine.time_ms + interval_ms, heartbeats)).record:
                return
            for name in ("commit_deadline_ms", "reveal_deadline_ms"):
                if previous.now_ms > getattr(previous, name):
                    assert getattr(machine.get_status(), name) == getattr(previous, name)
