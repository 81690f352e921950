"""Deadline extensions in a pool with 201 storage nodes."""

import pytest

from hearthline.bench.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, SetStorageNodes
from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.records import Extension, ExtensionCause, Phase
from tests.support.simulation import apply_entry, open_machine

NAMES = [f"storage-{index}" for index in range(201)]
COMMIT_DEADLINE_MS, DEADLINE_MS, FAILOVER_MS = 10_000, 22_000, 5000
TICK_MS = 250


@pytest.fixture
def machine():
    """A round without commits, which is final as soon as it is sealed."""
    machine = open_machine(commit_window_ms=COMMIT_DEADLINE_MS)
    apply_entry(machine, SetStorageNodes(tuple(StorageNode(name, "http://a") for name in NAMES)))
    return machine


def run_until_final(machine, build_heartbeat=HeartbeatEntry, gaps_ms=None):
    """Log `build_heartbeat(name, now_ms)` of each node in each batch, and return the header.

    `gaps_ms` maps the time of a batch to the delay of the next one.
    """
    while True:
        now_ms = machine.time_ms + (gaps_ms or {}).get(machine.time_ms, TICK_MS)
        heartbeats = [build_heartbeat(name, now_ms) for name in NAMES]
        if record := machine.apply_batch(Batch(now_ms, list(filter(None, heartbeats)))).record:
            header = record.header
            assert header.timeline_ms["reveal_deadline"] == DEADLINE_MS + header.extension_ms
            return header
        assert now_ms < 300_000


def silence_nodes(start_times_ms, duration_ms=10**9):
    def build_heartbeat(name, now_ms):
        is_silent = name in start_times_ms and 0 < now_ms - start_times_ms[name] < duration_ms
        return None if is_silent else HeartbeatEntry(name, now_ms)

    return build_heartbeat


def build_extension(cause, node, duration_ms, phase=Phase.REVEAL):
    return Extension(phase, ExtensionCause(cause), node, duration_ms)


def test_successive_stalls_extend_the_window_by_the_one_that_overlaps_the_deadline(machine):
    def build_heartbeat(name, now_ms):
        end_ms = DEADLINE_MS - 2250 + 500 * NAMES.index(name)
        if end_ms - 700 < now_ms < end_ms:
            return None
        return HeartbeatEntry(name, now_ms, stalls=((end_ms - 700, end_ms),) * (now_ms >= end_ms))

    header = run_until_final(machine, build_heartbeat)
    assert header.extensions == (
        build_extension("storage_stall", "storage-4", 450),
        build_extension("storage_stall", "storage-5", 250),
    )


def test_stall_that_is_reported_late_extends_nothing(machine):
    stalls = ((DEADLINE_MS - 4000, DEADLINE_MS - 3000),)
    header = run_until_final(
        machine,
        lambda name, now_ms: HeartbeatEntry(name, now_ms, stalls=stalls * (now_ms > 21_500)),
    )
    assert header.extensions == ()


def test_successive_silences_extend_the_window_by_one_failover(machine):
    start_times_ms = {name: DEADLINE_MS - 1000 + 500 * index for index, name in enumerate(NAMES)}
    header = run_until_final(machine, silence_nodes(start_times_ms, duration_ms=4000))
    assert header.extensions == (build_extension("storage_down", "storage-0", FAILOVER_MS),)


def test_earlier_failure_of_a_node_does_not_use_up_its_extension(machine):
    earlier = silence_nodes({"storage-7": COMMIT_DEADLINE_MS}, duration_ms=4000)
    later = silence_nodes({"storage-7": DEADLINE_MS - 500})
    header = run_until_final(machine, lambda *key: earlier(*key) and later(*key))
    assert header.extensions == (build_extension("storage_down", "storage-7", FAILOVER_MS),)


def test_failover_counts_from_the_crash_of_a_node_with_a_backlog_of_timely_reveals(machine):
    def build_heartbeat(name, now_ms):
        if name != "storage-7":
            return HeartbeatEntry(name, now_ms)
        return HeartbeatEntry(name, DEADLINE_MS - 1) if now_ms <= DEADLINE_MS + 4000 else None

    assert run_until_final(machine, build_heartbeat).extension_ms == 4000 + FAILOVER_MS


@pytest.mark.parametrize(("lead_ms", "expected_ms"), [(6000, 0), (1000, 4000), (0, FAILOVER_MS)])
def test_restart_leaves_time_for_a_failover(machine, lead_ms, expected_ms):
    def build_heartbeat(name, now_ms):
        return HeartbeatEntry(name, now_ms, has_lost_uploads=now_ms == DEADLINE_MS - lead_ms)

    assert run_until_final(machine, build_heartbeat).extension_ms == expected_ms


def test_node_outside_the_pool_extends_nothing(machine):
    while machine.time_ms < DEADLINE_MS:
        now_ms = machine.time_ms + TICK_MS
        machine.apply_batch(Batch(now_ms, [HeartbeatEntry(name, now_ms) for name in NAMES]))
    apply_entry(machine, HeartbeatEntry("unknown", 0, True, ((0, DEADLINE_MS),)))
    assert machine.get_status().extensions == ()


def test_short_log_gaps_far_from_a_deadline_extend_nothing(machine):
    gaps_ms = dict.fromkeys([0, 1500, 3000, 4500, 11_000, 12_500, 14_000, 15_500], 1500)
    assert run_until_final(machine, gaps_ms=gaps_ms).extensions == ()


def test_log_that_always_stalls_extends_each_window_by_one_failover(machine):
    header = run_until_final(machine, gaps_ms=dict.fromkeys(range(0, 100_000, TICK_MS), 1500))
    assert header.extensions == (
        build_extension("log_stall", None, FAILOVER_MS, Phase.COMMIT),
        build_extension("log_stall", None, FAILOVER_MS),
    )


@pytest.mark.parametrize(("gap_ms", "expected_ms"), [(1500, 1250), (2500, 2250), (10_000, 5000)])
def test_commit_can_be_retried_after_a_log_gap_across_the_deadline(machine, gap_ms, expected_ms):
    while machine.time_ms < COMMIT_DEADLINE_MS - TICK_MS:
        machine.apply_batch(Batch(machine.time_ms + TICK_MS, []))
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), "1" * 64)
    (outcome,) = machine.apply_batch(Batch(machine.time_ms + gap_ms, [commit])).outcomes
    status = machine.get_status()
    assert outcome.update_index == 0
    assert status.commit_deadline_ms - status.now_ms == expected_ms
    assert status.reveal_deadline_ms - status.commit_deadline_ms == 12_000


@pytest.mark.parametrize(("gap_ms", "expected_outage_ms"), [(2000, 0), (3000, 2750)])
def test_crash_of_the_leader_and_a_storage_node_costs_one_failover(
    machine, gap_ms, expected_outage_ms
):
    crash_ms = DEADLINE_MS - 2000
    header = run_until_final(machine, silence_nodes({"storage-0": crash_ms}), {crash_ms: gap_ms})
    assert header.extension_ms == expected_outage_ms + FAILOVER_MS


def test_failover_time_follows_the_return_of_the_write_quorum(machine):
    start_times_ms = dict.fromkeys(NAMES[1:], DEADLINE_MS - 500)
    header = run_until_final(machine, silence_nodes(start_times_ms, duration_ms=20_000))
    assert header.extension_ms == 19_500 + FAILOVER_MS
    assert header.extensions[-1].cause is ExtensionCause.NO_WRITE_QUORUM


@pytest.mark.parametrize(
    ("durations_ms", "expected_seal_ms"),
    [
        ([10**9], FAILOVER_MS + TICK_MS),
        ([12_000, 15_000], 13_000),  # both return, and the seal waits for the second
        ([8000, 10**9], 6000 + FAILOVER_MS + TICK_MS),
        ([10**9, 10**9], FAILOVER_MS + 20_000 + TICK_MS),
    ],
)
def test_seal_waits_for_nodes_that_are_silent_together(machine, durations_ms, expected_seal_ms):
    silences = [
        silence_nodes({name: DEADLINE_MS - 2000}, duration_ms)
        for name, duration_ms in zip(NAMES, durations_ms, strict=False)
    ]
    header = run_until_final(
        machine, lambda *key: all(build(*key) for build in silences) and HeartbeatEntry(*key)
    )
    assert header.extension_ms == FAILOVER_MS
    assert header.timeline_ms["sealed"] - DEADLINE_MS == expected_seal_ms
