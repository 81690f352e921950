"""Deadlines that storage nodes confirm, in a pool with 9 of them."""

import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, StorageStopped
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from tests.support.simulation import apply_entry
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

REVEAL_WINDOW_MS, DRAIN_TIMEOUT_MS = DEADLINE_MS - COMMIT_DEADLINE_MS, 20_000
LEADS_MS = [8000, FAILOVER_MS, 4000, TICK_MS, 0]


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
@pytest.mark.parametrize(
    ("phase", "deadline_ms"), [(Phase.COMMIT, COMMIT_DEADLINE_MS), (Phase.REVEAL, DEADLINE_MS)]
)
def test_log_outage_leaves_time_for_a_retry(phase, deadline_ms, lead_ms):
    header = run_until_final(open_round(), gaps_ms={deadline_ms - lead_ms: 30_000}).header
    duration_ms = 30_000 + max(0, FAILOVER_MS - lead_ms)
    assert header.extensions == (Extension(phase, ExtensionCause.LOG_OUTAGE, duration_ms),)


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
    assert deadlines.reveal_deadline_ms == restart_ms + TICK_MS + REVEAL_WINDOW_MS


@pytest.mark.parametrize("lead_ms", LEADS_MS)
def test_loss_of_six_hosts_of_nine_delays_the_round_but_does_not_stop_it(lead_ms):
    start_ms = DEADLINE_MS - lead_ms
    header = run_until_final(open_round(), silence_nodes(dict.fromkeys(NAMES[:6], start_ms))).header
    assert header.deadlines.reveal_deadline_ms == start_ms + DRAIN_TIMEOUT_MS + REVEAL_WINDOW_MS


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
    advance_to(machine, machine.time_ms + TICK_MS)
    assert isinstance(apply_entry(machine, commit), Receipt)


@pytest.mark.parametrize(("lead_ms", "is_accepted"), [(500, False), (17_000, True)])
def test_outage_that_stopped_the_pool_time_leaves_time_to_repeat_a_commit(lead_ms, is_accepted):
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, COMMIT_DEADLINE_MS - 1500)
    now_ms = machine.time_ms + 3000  # the log shows only the recovery
    heartbeats = [HeartbeatEntry(name, now_ms, sent_ms=now_ms + lead_ms) for name in NAMES]
    machine.apply_batch(Batch(now_ms, heartbeats))
    advance_to(machine, now_ms + FAILOVER_MS)
    assert isinstance(apply_entry(machine, commit), Receipt) is is_accepted


def test_commits_close_briefly_after_their_confirmation_if_a_live_node_has_not_drained():
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    advance_to(machine, COMMIT_DEADLINE_MS)
    advance_to(machine, COMMIT_DEADLINE_MS + 1000, NAMES[1:])
    late = replace(commit, arrival_ms=COMMIT_DEADLINE_MS + 1)
    assert apply_entry(machine, late).code is ErrorCode.UNAVAILABLE
    assert isinstance(apply_entry(machine, replace(commit, arrival_ms=COMMIT_DEADLINE_MS)), Receipt)
    assert machine.get_challenge() is None
    advance_to(machine, COMMIT_DEADLINE_MS + 1750, NAMES[1:])
    assert (machine.get_status().phase, machine.get_status().extension_ms) == (Phase.REVEAL, 0)


def test_log_gap_and_the_silence_after_it_are_one_outage():
    start_ms = DEADLINE_MS - 4000
    heartbeats = silence_nodes(dict.fromkeys(NAMES, start_ms), duration_ms=6500)
    header = run_until_final(open_round(), heartbeats, {start_ms: 4500}).header
    assert header.deadlines.reveal_deadline_ms > start_ms + 6500 + FAILOVER_MS


def test_heartbeats_that_a_failover_delays_over_the_deadline_move_nothing():
    start_ms = DEADLINE_MS - 2000
    heartbeats = silence_nodes(dict.fromkeys(NAMES, start_ms), duration_ms=2750)
    assert run_until_final(open_round(), heartbeats, {start_ms: 750}).header.extensions == ()


def test_second_restart_of_a_majority_repeats_the_reveal_window_again():
    restarts_ms = (DEADLINE_MS - 8000, DEADLINE_MS - 2000)
    record = run_until_final(
        open_round(), lambda name, now_ms: HeartbeatEntry(name, now_ms, now_ms in restarts_ms)
    )
    assert record.header.deadlines.reveal_deadline_ms == restarts_ms[1] + TICK_MS + REVEAL_WINDOW_MS


@pytest.mark.parametrize(
    ("interval_ms", "was_only_paused", "is_repeated"),
    [(10_000, True, False), (10_000, False, True), (1000, True, True)],
)
def test_only_pauses_that_are_far_apart_do_not_add_up(interval_ms, was_only_paused, is_repeated):
    machine = open_round(reveal_window_ms=50_000)
    for now_ms, names in ((15_000, NAMES[:3]), (15_000 + interval_ms, NAMES[3:6])):
        advance_to(machine, now_ms)
        reports = [
            HeartbeatEntry(name, now_ms, True, was_only_paused=was_only_paused) for name in names
        ]
        machine.apply_batch(Batch(now_ms, reports))
    advance_to(machine, 30_000)
    assert bool(machine.get_status().extension_ms) is is_repeated


def test_restart_and_a_later_pause_do_not_add_up():
    machine = open_round(reveal_window_ms=50_000)
    for now_ms, names, is_pause in ((15_000, NAMES[:3], False), (25_000, NAMES[3:6], True)):
        advance_to(machine, now_ms)
        reports = [HeartbeatEntry(name, now_ms, True, was_only_paused=is_pause) for name in names]
        machine.apply_batch(Batch(now_ms, reports))
    advance_to(machine, 30_000)
    assert not machine.get_status().extension_ms


@pytest.mark.parametrize(
    ("first_fault", "second_fault", "is_repeated"),
    [
        pytest.param(("restart", 15, 2), ("pause", 25, 4), False, id="short-pause"),
        pytest.param(("restart", 15, 8), ("pause", 30, 9), False, id="longer-faults"),
        pytest.param(("pause", 15, 9), ("restart", 30, 8), False, id="pause-first"),
        pytest.param(("pause", 9, 20), ("restart", 40, 2), False, id="pause-without-uploads"),
        pytest.param(("restart", 15, 2), ("pause", 25, 16), True, id="long-pause"),
        pytest.param(("restart", 15, 2), ("cut", 25, 16), True, id="long-cut"),
        pytest.param(("pause", 15, 16), ("pause", 40, 16), True, id="two-long-pauses"),
        pytest.param(("restart", 15, 2), ("pause", 80, 4), True, id="pause-near-send-by"),
        pytest.param(("restart", 15, 2), ("pause", 88, 4), True, id="pause-over-deadline"),
        pytest.param(("pause", 15, 9), ("restart", 20, 1), True, id="overlap"),
        pytest.param(("cut", 9, 30), ("restart", 20, 1), True, id="restart-during-old-cut"),
    ],
)
def test_separate_faults_add_up_only_if_both_lose_uploads(first_fault, second_fault, is_repeated):
    """Each fault is (action, start_s, duration_s) of three nodes. The window is from 10 to 90 s."""
    faults = dict.fromkeys(NAMES[:3], first_fault) | dict.fromkeys(NAMES[3:6], second_fault)
    machine = open_round(reveal_window_ms=80_000)
    while machine.time_ms < 95_000 and not machine.pool.final_round_number:
        now_ms, heartbeats = machine.time_ms + TICK_MS, []
        for name in NAMES:
            action, start_s, duration_s = faults.get(name, ("cut", 0, 0))
            end_ms = 1000 * (start_s + duration_s)
            if not 1000 * start_s < now_ms < end_ms:
                is_reported = now_ms == end_ms and action != "cut"
                heartbeats.append(
                    HeartbeatEntry(name, now_ms, is_reported, was_only_paused=action == "pause")
                )
        machine.apply_batch(Batch(now_ms, heartbeats))
    assert machine.pool.final_round_number == (0 if is_repeated else 1)


def test_second_silence_of_a_majority_repeats_the_reveal_window_again():
    def build_heartbeat(name, now_ms):
        if not (12_000 < now_ms < 18_000 or 22_000 < now_ms < 28_000):
            return HeartbeatEntry(name, now_ms)

    deadlines = run_until_final(open_round(), build_heartbeat).header.deadlines
    assert deadlines.reveal_deadline_ms == 28_000 + REVEAL_WINDOW_MS


def test_round_ends_although_outages_recur_within_every_window():
    def build_heartbeat(name, now_ms):
        return HeartbeatEntry(name, now_ms) if now_ms % 13_000 < 9000 else None

    assert run_until_final(open_round(), build_heartbeat).header.extension_ms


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


def test_consecutive_log_gaps_extend_the_commit_window_only_once():
    gaps_ms = dict.fromkeys(range(COMMIT_DEADLINE_MS - FAILOVER_MS, 100_000, TICK_MS), 2500)
    extensions = run_until_final(open_round(), gaps_ms=gaps_ms).header.extensions
    assert extensions == (Extension(Phase.COMMIT, ExtensionCause.LOG_OUTAGE, FAILOVER_MS),)


def test_slow_confirmation_of_the_commits_does_not_use_up_a_short_reveal_window():
    machine = open_round(reveal_window_ms=2000)
    advance_to(machine, COMMIT_DEADLINE_MS)
    advance_to(machine, COMMIT_DEADLINE_MS + 2500, names=[])
    advance_to(machine, machine.time_ms + TICK_MS)
    status = machine.get_status()
    assert (status.phase, status.reveal_deadline_ms) == (Phase.REVEAL, status.now_ms + 2000)


@pytest.mark.parametrize(
    ("lead_ms", "duration_ms", "expected_seal_ms"),
    [(1500, 13_000, 11_500), (9000, 28_000, 19_000), (15_000, 10**9, DRAIN_TIMEOUT_MS + TICK_MS)],
)
def test_seal_waits_the_drain_timeout_for_a_silent_node(lead_ms, duration_ms, expected_seal_ms):
    machine = open_round()
    record = run_until_final(machine, silence_nodes({NAMES[0]: DEADLINE_MS - lead_ms}, duration_ms))
    assert record.diagnostics.timeline_ms["sealed"] - DEADLINE_MS == expected_seal_ms


def test_silent_node_delays_only_one_round():
    machine = open_round()
    run_until_final(machine, silence_nodes({NAMES[0]: DEADLINE_MS}))
    advance_to(machine, machine.time_ms + DEADLINE_MS + 2 * TICK_MS, NAMES[1:])
    assert machine.pool.final_round_number == 2


def test_seal_waits_for_stopped_nodes_only_until_they_are_down():
    def build_entry(name, now_ms):
        is_stopped = name in NAMES[:4] and now_ms > DEADLINE_MS - 500
        return StorageStopped(name) if is_stopped else HeartbeatEntry(name, now_ms)

    timeline_ms = run_until_final(open_round(), build_entry).diagnostics.timeline_ms
    assert timeline_ms["sealed"] - DEADLINE_MS == 2750


def test_drain_timeout_starts_again_when_the_write_quorum_returns():
    def build_heartbeat(name, now_ms):
        if not 500 < now_ms - DEADLINE_MS < 64_000:
            return HeartbeatEntry(name, 0 if name == NAMES[0] else now_ms)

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
