"""Deadlines that storage nodes confirm, in a pool with 9 of them."""

import pytest
from hypothesis import example, given, settings, strategies
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, StorageStopped
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from hearthline.protocol.rounds.windows import MAX_RETRY_PERIODS
from tests.support.scripted_node import ScriptedNode
from tests.support.simulation import apply_entry, reserve_reference_slots
from tests.support.windows import (
    COMMIT_DEADLINE_MS,
    DEADLINE_MS,
    FAILOVER_MS,
    NAMES,
    TICK_MS,
    UNREVEALED_WORKER,
    WORKER,
    open_round,
    run_until_final,
    silence_nodes,
)

REVEAL_WINDOW_MS, DRAIN_TIMEOUT_MS = DEADLINE_MS - COMMIT_DEADLINE_MS, 20_000
STORAGE_TIMEOUT_MS = 3000
LEADS_MS = [8000, FAILOVER_MS, 4000, TICK_MS, 0]


def report_interruptions(machine, start_ms, names=NAMES):
    """Log that `names` have been interrupted from `start_ms` until the next batch."""
    now_ms = machine.time_ms + TICK_MS
    reports = [HeartbeatEntry(name, now_ms, interruptions=((start_ms, now_ms),)) for name in names]
    machine.apply_batch(Batch(now_ms, reports))


def advance_to(machine, end_ms, names=NAMES):
    while machine.time_ms < end_ms:
        now_ms = machine.time_ms + TICK_MS
        machine.apply_batch(Batch(now_ms, [HeartbeatEntry(name, now_ms) for name in names]))


@pytest.mark.parametrize("lead_ms", LEADS_MS)
@pytest.mark.parametrize(
    ("deadline_ms", "gap_ms"),
    [(DEADLINE_MS, gap_ms) for gap_ms in (TICK_MS, 3000, FAILOVER_MS)]
    + [(COMMIT_DEADLINE_MS, gap_ms) for gap_ms in (TICK_MS, 3000)],
)
def test_loss_of_the_leader_and_a_minority_moves_no_deadline(deadline_ms, lead_ms, gap_ms):
    crash_ms = deadline_ms - lead_ms
    heartbeats = silence_nodes(dict.fromkeys(NAMES[:4], crash_ms))
    assert run_until_final(open_round(), heartbeats, {crash_ms: gap_ms}).header.extensions == ()


def test_restarts_of_a_minority_and_a_slow_log_move_no_deadline():
    record = run_until_final(
        open_round(),
        lambda name, now_ms: HeartbeatEntry(name, now_ms, has_lost_uploads=name in NAMES[:4]),
        dict.fromkeys(range(0, 100_000, TICK_MS), 1500),
    )
    assert record.header.extensions == ()


@pytest.mark.parametrize("lead_ms", LEADS_MS)
def test_log_outage_leaves_time_to_repeat_a_commit(lead_ms):
    header = run_until_final(open_round(), gaps_ms={COMMIT_DEADLINE_MS - lead_ms: 30_000}).header
    duration_ms = 30_000 + max(0, FAILOVER_MS - lead_ms)
    assert header.extensions == (Extension(Phase.COMMIT, ExtensionCause.LOG_OUTAGE, duration_ms),)


@pytest.mark.parametrize("lead_ms", LEADS_MS)
def test_log_outage_moves_no_reveal_deadline(lead_ms):
    header = run_until_final(open_round(), gaps_ms={DEADLINE_MS - lead_ms: 30_000}).header
    assert header.extensions == ()


def test_log_outage_that_may_hide_the_close_of_the_commits_moves_the_reveal_deadline():
    header = run_until_final(open_round(), gaps_ms={COMMIT_DEADLINE_MS + TICK_MS: 30_000}).header
    assert header.extensions == (Extension(Phase.REVEAL, ExtensionCause.LOG_OUTAGE, 30_000),)


@pytest.mark.parametrize("has_log", [False, True], ids=["log-outage", "storage-outage"])
def test_outage_before_the_draw_moves_its_deadline(has_log):
    machine = open_round(commit_window_ms=200_000)
    if has_log:
        advance_to(machine, 30_000, names=[])
    machine.apply_batch(Batch(30_000, []))
    assert machine.get_status().draw_deadline_ms > 30_000 + 9000


@pytest.mark.parametrize("gap_ms", [TICK_MS, 2500], ids=["steady-log", "short-log-gap"])
@pytest.mark.parametrize("lead_ms", [6000, *LEADS_MS])
def test_storage_outage_repeats_the_reveal_window(lead_ms, gap_ms):
    start_ms = DEADLINE_MS - lead_ms
    heartbeats = silence_nodes(dict.fromkeys(NAMES[2:], start_ms), duration_ms=64_000)
    header = run_until_final(open_round(), heartbeats, {start_ms: gap_ms}).header
    assert header.deadlines.reveal_deadline_ms == start_ms + 64_000 + REVEAL_WINDOW_MS


@pytest.mark.parametrize(
    "restart_ms", [DEADLINE_MS - 8000, DEADLINE_MS - 1000, DEADLINE_MS + TICK_MS]
)
def test_quick_restart_of_a_majority_repeats_the_reveal_window(restart_ms):
    def build_heartbeat(name, now_ms):
        return HeartbeatEntry(name, now_ms, now_ms == restart_ms and name in NAMES[:5])

    deadlines = run_until_final(open_round(), build_heartbeat).header.deadlines
    assert deadlines.reveal_deadline_ms == restart_ms + REVEAL_WINDOW_MS


@pytest.mark.parametrize("lead_ms", LEADS_MS)
def test_loss_of_six_hosts_of_nine_delays_the_round_but_does_not_stop_it(lead_ms):
    start_ms = DEADLINE_MS - lead_ms
    header = run_until_final(open_round(), silence_nodes(dict.fromkeys(NAMES[:6], start_ms))).header
    end_ms = start_ms + STORAGE_TIMEOUT_MS + DRAIN_TIMEOUT_MS + TICK_MS
    assert header.deadlines.reveal_deadline_ms == end_ms + REVEAL_WINDOW_MS


@pytest.mark.parametrize("window_ms", [500, 4000, COMMIT_DEADLINE_MS])
def test_commit_counts_after_a_storage_outage_that_began_at_the_deadline(window_ms):
    machine = open_round(commit_window_ms=window_ms)
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, window_ms)
    advance_to(machine, window_ms + 1000, NAMES[:2])
    assert apply_entry(machine, commit).code is ErrorCode.UNAVAILABLE
    assert "confirm the commit deadline: storage-2" in machine.get_status().waiting_for
    advance_to(machine, 60_000, NAMES[:2])
    advance_to(machine, 60_000 + FAILOVER_MS)
    assert machine.get_challenge() is None
    assert isinstance(apply_entry(machine, commit), Receipt)


def test_commit_counts_after_a_majority_was_silent_for_the_last_two_seconds():
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, COMMIT_DEADLINE_MS - 2000)
    advance_to(machine, COMMIT_DEADLINE_MS + TICK_MS, NAMES[:2])
    report_interruptions(machine, COMMIT_DEADLINE_MS - 2000, NAMES[2:])
    assert isinstance(apply_entry(machine, commit), Receipt)


@pytest.mark.parametrize(("stop_ms", "is_accepted"), [(500, False), (17_000, True)])
def test_outage_that_stopped_the_pool_time_leaves_time_to_repeat_a_commit(stop_ms, is_accepted):
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, start_ms := COMMIT_DEADLINE_MS - 1500)
    now_ms = start_ms + 3000  # the log shows only the recovery
    node = ScriptedNode(start_ms, Phase.COMMIT, COMMIT_DEADLINE_MS)
    node.run_until(now_ms + stop_ms, has_contact=True)
    entry = replace(node.acknowledge_heartbeat(), acknowledged_ms=now_ms)
    machine.apply_batch(Batch(now_ms, [replace(entry, node=name) for name in NAMES]))
    advance_to(machine, now_ms + FAILOVER_MS)
    assert isinstance(apply_entry(machine, commit), Receipt) is is_accepted


def test_commits_stay_open_for_a_silent_node_until_it_is_down():
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, COMMIT_DEADLINE_MS)
    end_ms = COMMIT_DEADLINE_MS + STORAGE_TIMEOUT_MS + 750  # it may stall before its next heartbeat
    advance_to(machine, end_ms, NAMES[1:])
    late = replace(commit, arrival_ms=COMMIT_DEADLINE_MS + 1)
    assert apply_entry(machine, late).code is ErrorCode.UNAVAILABLE
    assert isinstance(apply_entry(machine, replace(commit, arrival_ms=COMMIT_DEADLINE_MS)), Receipt)
    assert machine.get_challenge() is None
    advance_to(machine, end_ms + TICK_MS, NAMES[1:])
    assert (machine.get_status().phase, machine.get_status().extension_ms) == (Phase.REVEAL, 0)


def test_log_gap_and_the_silence_after_it_are_one_outage():
    start_ms = DEADLINE_MS - 4000
    heartbeats = silence_nodes(dict.fromkeys(NAMES, start_ms), duration_ms=6500)
    header = run_until_final(open_round(), heartbeats, {start_ms: 4500}).header
    assert header.deadlines.reveal_deadline_ms > start_ms + 6500 + FAILOVER_MS


def test_heartbeats_that_a_failover_delays_over_the_deadline_move_nothing():
    start_ms = DEADLINE_MS - 2000

    def build_heartbeat(name, now_ms):
        return None if 0 < now_ms - start_ms < 2750 else HeartbeatEntry(name, now_ms)

    assert run_until_final(open_round(), build_heartbeat, {start_ms: 750}).header.extensions == ()


def test_second_restart_of_a_majority_repeats_the_reveal_window_again():
    restarts_ms = (DEADLINE_MS - 8000, DEADLINE_MS - 2000)
    record = run_until_final(
        open_round(), lambda name, now_ms: HeartbeatEntry(name, now_ms, now_ms in restarts_ms)
    )
    assert record.header.deadlines.reveal_deadline_ms == restarts_ms[1] + REVEAL_WINDOW_MS


def test_second_silence_of_a_majority_repeats_the_reveal_window_again():
    first, second = (silence_nodes(dict.fromkeys(NAMES, ms), 6000) for ms in (12_000, 22_000))
    record = run_until_final(
        open_round(), lambda name, now_ms: (first if now_ms < 22_000 else second)(name, now_ms)
    )
    assert record.header.deadlines.reveal_deadline_ms == 28_000 + REVEAL_WINDOW_MS


@pytest.mark.parametrize(("period_ms", "outage_ms"), [(13_000, 4000), (3000, 2000), (5000, 4500)])
def test_round_ends_although_outages_recur_within_every_window(period_ms, outage_ms):
    def build_heartbeat(name, now_ms):
        end_ms = now_ms - now_ms % period_ms
        if now_ms - end_ms < period_ms - outage_ms:
            outage = (max(0, end_ms - outage_ms), end_ms)
            return HeartbeatEntry(name, now_ms, interruptions=(outage,))

    record = run_until_final(open_round(), build_heartbeat)
    total_outage_ms = (record.diagnostics.timeline_ms["sealed"] // period_ms + 1) * outage_ms
    max_retry_ms = MAX_RETRY_PERIODS * (FAILOVER_MS + REVEAL_WINDOW_MS)
    assert 0 < record.header.extension_ms <= total_outage_ms + max_retry_ms


def test_no_outage_moves_a_deadline_after_the_seal():
    machine = open_round()
    commit, reveal = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    apply_entry(machine, commit)
    advance_to(machine, DEADLINE_MS)
    apply_entry(machine, reveal)
    advance_to(machine, DEADLINE_MS + TICK_MS)
    machine.apply_batch(Batch(machine.time_ms + 30_000, []))
    advance_to(machine, machine.time_ms + 30_000, names=[])
    assert (machine.get_status().phase, machine.get_status().extension_ms) == (Phase.SCORE, 0)


def test_tiny_drain_timeout_does_not_keep_a_window_open():
    assert run_until_final(open_round(drain_timeout_ms=1)).header.extensions == ()


def test_consecutive_log_gaps_move_no_deadline_and_lose_no_stamped_commit():
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, send_by_ms := COMMIT_DEADLINE_MS - FAILOVER_MS)
    for now_ms in range(send_by_ms + 2500, 20_000, 2500):
        machine.apply_batch(Batch(now_ms, [HeartbeatEntry(name, send_by_ms) for name in NAMES]))
    assert isinstance(apply_entry(machine, replace(commit, arrival_ms=send_by_ms)), Receipt)
    assert machine.get_status().extensions == ()


def test_slow_confirmation_of_the_commits_does_not_use_up_a_short_reveal_window():
    machine = open_round(reveal_window_ms=2000)
    advance_to(machine, COMMIT_DEADLINE_MS)
    advance_to(machine, COMMIT_DEADLINE_MS + 2500, names=[])
    advance_to(machine, machine.time_ms + TICK_MS)
    status = machine.get_status()
    assert (status.phase, status.reveal_deadline_ms) == (Phase.REVEAL, status.now_ms + 2000)


@pytest.mark.parametrize(
    ("lead_ms", "duration_ms", "expected_seal_ms"),
    [(1500, 13_000, 11_500), (9000, 28_000, 19_000), (15_000, 10**9, DRAIN_TIMEOUT_MS + 500)],
)
def test_seal_waits_for_a_paused_node_until_the_timeout(lead_ms, duration_ms, expected_seal_ms):
    machine = open_round()
    record = run_until_final(machine, silence_nodes({NAMES[0]: DEADLINE_MS - lead_ms}, duration_ms))
    assert record.diagnostics.timeline_ms["sealed"] - DEADLINE_MS == expected_seal_ms


def test_silent_node_delays_only_one_round():
    machine = open_round()
    run_until_final(machine, silence_nodes({NAMES[0]: DEADLINE_MS}))
    advance_to(machine, machine.time_ms + TICK_MS, NAMES[1:])
    reserve_reference_slots(machine)
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    assert isinstance(apply_entry(machine, commit), Receipt)
    advance_to(machine, machine.time_ms + DEADLINE_MS + TICK_MS, NAMES[1:])
    assert machine.pool.final_round_number == 2


@pytest.mark.parametrize("is_node_silent", [False, True], ids=["slow-copy", "paused"])
def test_seal_waits_for_no_reveal_that_another_node_has_logged(is_node_silent):
    machine = open_round()
    submissions = [
        world.build_submission(machine.pool_id, machine.get_opening(), key)
        for key in (WORKER, UNREVEALED_WORKER)
    ]
    apply_entry(machine, submissions[0][0])
    advance_to(machine, DEADLINE_MS)
    advance_to(machine, DEADLINE_MS + 2000, NAMES[1:])
    if is_node_silent:  # any reveal could be in its sockets
        apply_entry(machine, replace(submissions[1][1], arrival_ms=DEADLINE_MS))
    else:
        pending_keys = (WORKER, *world.build_keys("stranger", 1))
        apply_entry(machine, HeartbeatEntry(NAMES[0], machine.time_ms, pending_keys=pending_keys))
    assert machine.get_status().waiting_for.endswith(f"to log their reveals: {NAMES[0]}")
    apply_entry(machine, replace(submissions[0][1], arrival_ms=DEADLINE_MS))
    assert machine.get_status().phase is Phase.SCORE


def test_heartbeat_that_a_cut_has_delayed_closes_no_deadline():
    machine = open_round()
    advance_to(machine, DEADLINE_MS - 1000)
    advance_to(machine, DEADLINE_MS + 1000, names=[])
    for name in NAMES:
        apply_entry(machine, HeartbeatEntry(name, 2**53, acknowledged_ms=DEADLINE_MS - 1000))
    assert machine.get_status().phase is Phase.REVEAL
    for name in NAMES:
        apply_entry(machine, HeartbeatEntry(name, 2**53, acknowledged_ms=DEADLINE_MS + 1000))
    assert machine.pool.final_round_number == 1


def test_seal_waits_two_seconds_for_nodes_that_accept_no_connection():
    def build_entry(name, now_ms):
        is_stopped = name in NAMES[:4] and now_ms > DEADLINE_MS - 500
        return StorageStopped(name, now_ms - 1000) if is_stopped else HeartbeatEntry(name, now_ms)

    timeline_ms = run_until_final(open_round(), build_entry).diagnostics.timeline_ms
    assert timeline_ms["sealed"] - DEADLINE_MS == 1750


def test_drain_timeout_starts_again_when_the_write_quorum_returns():
    def build_heartbeat(name, now_ms):
        if not 500 < now_ms - DEADLINE_MS < 64_000:
            return HeartbeatEntry(name, min(now_ms, DEADLINE_MS) if name == NAMES[0] else now_ms)

    record = run_until_final(open_round(), build_heartbeat)
    assert record.header.extensions == ()
    assert record.diagnostics.timeline_ms["sealed"] > DEADLINE_MS + 64_000 + DRAIN_TIMEOUT_MS


def test_round_is_not_sealed_while_a_majority_cannot_log_its_reveals():
    record = run_until_final(
        open_round(),
        lambda name, now_ms: HeartbeatEntry(
            name, now_ms if now_ms > 200_000 else min(now_ms, DEADLINE_MS)
        ),
    )
    assert record.diagnostics.timeline_ms["sealed"] > 200_000


@settings(deadline=None)
@example([(250, 0, False, 1), (900, 6, False, 11), (7000, 1, True, 18), (250, 5, False, 1)])
@given(
    strategies.lists(
        strategies.tuples(
            strategies.sampled_from([250, 900, 1500, 4000, 7000]),
            strategies.integers(0, len(NAMES)),
            strategies.booleans(),
            strategies.integers(1, 30),
        ),
        max_size=30,
    )
)
def test_no_deadline_moves_after_its_disclosure_and_every_round_ends_after_the_faults(intervals):
    machine = open_round()
    for interval_ms, node_count, has_lost_uploads, count in [*intervals, (250, 9, False, 400)]:
        for _ in range(count):
            previous, challenge = machine.get_status(), machine.get_challenge()
            now_ms = machine.time_ms + interval_ms
            entries = [
                HeartbeatEntry(name, now_ms, has_lost_uploads) for name in NAMES[:node_count]
            ]
            if record := machine.apply_batch(Batch(now_ms, entries)).record:
                assert record.header.deadlines.reveal_deadline_ms < now_ms
                return
            if challenge:
                assert machine.get_status().commit_deadline_ms == previous.commit_deadline_ms
    pytest.fail("the round did not end")
