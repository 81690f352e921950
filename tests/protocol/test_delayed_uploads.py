"""For whom the commits and the seal wait, by what 9 storage nodes report."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.entries import Batch, HeartbeatEntry, StorageStopped
from hearthline.protocol.records import Phase
from hearthline.protocol.rounds.delayed_reveals import MIN_ALLOWANCE_LIMIT_MS
from tests.support.simulation import apply_entry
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
)

DRAIN_TIMEOUT_MS = 20_000


def measure_seal_ms(build_entry, build_second_entry=HeartbeatEntry):
    """Return the time from the deadline to the seal, given the entries of the first two nodes."""
    builders = {NAMES[0]: build_entry, NAMES[1]: build_second_entry}
    record = run_until_final(
        open_round(), lambda name, now_ms: builders.get(name, HeartbeatEntry)(name, now_ms)
    )
    assert record.header.extensions == ()
    return record.diagnostics.timeline_ms["sealed"] - DEADLINE_MS


def report_delayed_upload(name, now_ms):
    keys = (UNREVEALED_WORKER,) * (now_ms > DEADLINE_MS)
    return HeartbeatEntry(name, now_ms, pending_keys=keys, sent_ms=now_ms, has_delayed_uploads=True)


def test_seal_waits_for_a_delayed_upload_up_to_the_stated_limit():
    seal_ms = measure_seal_ms(report_delayed_upload)
    assert MIN_ALLOWANCE_LIMIT_MS < seal_ms <= MIN_ALLOWANCE_LIMIT_MS + DRAIN_TIMEOUT_MS + 1000


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("failure_ms", [DEADLINE_MS - 1000, DEADLINE_MS + 30_000])
@pytest.mark.parametrize("is_moved", [False, True])
def test_seal_lets_the_delayed_upload_of_a_failed_node_move(failure_ms, is_restarted, is_moved):
    def build_entry(name, now_ms):
        if now_ms <= failure_ms:
            return report_delayed_upload(name, now_ms)
        if is_restarted and now_ms >= (restart_ms := failure_ms + 2000):
            return HeartbeatEntry(name, now_ms, now_ms == restart_ms, sent_ms=now_ms)
        return StorageStopped(name, now_ms)

    def build_second_entry(name, now_ms):
        if is_moved and failure_ms + 6000 < now_ms < failure_ms + 60_000:
            return report_delayed_upload(name, now_ms)
        return HeartbeatEntry(name, now_ms, sent_ms=now_ms)

    wait_ms = DEADLINE_MS + measure_seal_ms(build_entry, build_second_entry) - failure_ms
    assert wait_ms == pytest.approx(60_000 if is_moved else 2 * FAILOVER_MS, abs=TICK_MS)


@pytest.mark.parametrize(
    ("delayed_keys", "expected_ms"),
    [((), 2 * FAILOVER_MS), ((WORKER, UNREVEALED_WORKER), 2 * FAILOVER_MS), ((WORKER,), 2000)],
)
def test_seal_waits_for_a_failed_node_only_while_a_named_key_lacks_its_reveal(
    delayed_keys, expected_ms
):
    failure_ms = DEADLINE_MS - 1000

    def build_entry(name, now_ms):
        entry = HeartbeatEntry(name, now_ms, sent_ms=now_ms, has_delayed_reveals=True)
        is_up = now_ms <= failure_ms
        return replace(entry, delayed_keys=delayed_keys) if is_up else StorageStopped(name, now_ms)

    wait_ms = DEADLINE_MS + measure_seal_ms(build_entry) - failure_ms
    assert wait_ms == pytest.approx(expected_ms, abs=TICK_MS)


def test_seal_waits_for_a_node_that_accepted_no_connection_only_before_the_deadline():
    def build_entry(name, now_ms):
        if DEADLINE_MS - 9000 < now_ms < DEADLINE_MS + 2500:
            return StorageStopped(name, now_ms) if now_ms < DEADLINE_MS - 1000 else None
        return HeartbeatEntry(name, now_ms)

    assert measure_seal_ms(build_entry) == 2500


@pytest.mark.parametrize(("second_start_ms", "has_grace"), [(24_000, False), (17_000, True)])
def test_cuts_of_two_minorities_give_a_grace_only_if_they_overlap(second_start_ms, has_grace):
    machine = open_round(reveal_window_ms=30_000)
    cuts = dict.fromkeys(NAMES[:3], (14_000, 19_000))
    cuts |= dict.fromkeys(NAMES[3:6], (second_start_ms, second_start_ms + 5000))
    for now_ms in range(TICK_MS, 32_000, TICK_MS):
        entries = [
            HeartbeatEntry(name, now_ms, early_cut=cut if cut[1] <= now_ms else None)
            for name in NAMES
            for cut in [cuts.get(name, (0, 0))]
            if not cut[0] < now_ms < cut[1]
        ]
        machine.apply_batch(Batch(now_ms, entries))
    status = machine.get_status()
    assert (status.upload_grace_ms > 0, status.extension_ms) == (has_grace, 0)


@pytest.mark.parametrize("backlog_ms", [4000, 15_000, 10**6])
def test_commits_stay_open_while_a_live_node_logs_its_timely_ones(backlog_ms):
    machine = open_round()
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKER)
    end_ms = COMMIT_DEADLINE_MS + min(backlog_ms, DRAIN_TIMEOUT_MS)
    while machine.get_status().phase is Phase.COMMIT:
        now_ms = machine.time_ms + TICK_MS
        is_behind = now_ms <= COMMIT_DEADLINE_MS + backlog_ms
        entries = [
            HeartbeatEntry(NAMES[0], min(now_ms, COMMIT_DEADLINE_MS) if is_behind else now_ms)
        ]
        machine.apply_batch(Batch(now_ms, entries + [HeartbeatEntry(n, now_ms) for n in NAMES[1:]]))
        if now_ms == end_ms:
            apply_entry(machine, replace(commit, arrival_ms=COMMIT_DEADLINE_MS))
    status = machine.get_status()
    assert (status.commit_count, machine.time_ms) == (2, end_ms + TICK_MS)
    assert status.reveal_deadline_ms - end_ms >= DEADLINE_MS - COMMIT_DEADLINE_MS - FAILOVER_MS
