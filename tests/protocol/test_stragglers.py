"""The waves after the reveal deadline, and the work that keeps their last leaves short."""

import math

import pytest

from devtools.simulation import world
from devtools.simulation.timing import Timing
from hearthline.protocol.committees.entries import CloseWave, SumEntry
from hearthline.protocol.committees.grace import Progress
from hearthline.protocol.entries import HeartbeatEntry
from hearthline.protocol.records import Phase
from tests.support.committees import finish_round, predict_draws, run_until
from tests.support.simulation import (
    MANY_SUMS,
    VettedPool,
    build_parameters,
    create_vetted_pool,
    open_machine,
)

GRACE_MS = 300
WORKERS = world.build_keys("worker", 400)


def start_progress(start_ms, assignment_count, reference=None):
    progress = Progress(open_machine(60).get_opening())
    progress.assignment_count = assignment_count
    progress.start_wave(start_ms, 0, reference)
    return progress


def add_reports(progress, count, clock_ms):
    for validator in range(count):
        progress.add_report(validator, clock_ms)


def test_a_wave_closes_whenever_the_draining_nodes_have_fallen_to_a_fifth():
    timing = Timing(straggler_ms=1000)
    pool = VettedPool(20, build_parameters(), timing=timing, storage_node_count=50)
    pool.start_round(WORKERS, unrevealed=WORKERS[:1])
    machine, deadline_ms = pool.machine, pool.machine.get_status().reveal_deadline_ms
    run_until(pool, lambda: machine.time_ms > deadline_ms)
    waves, draining_counts = machine.committees.attempt.waves, []
    while machine.get_status().phase is Phase.REVEAL:
        closed_count = waves.closed_count
        pool.run_batch()
        if waves.closed_count > closed_count:
            nodes = machine.pool.storage_health.get_undrained_nodes(deadline_ms)
            draining_counts.append(len(nodes))
    assert draining_counts == [10, 2, 0]
    assert finish_round(pool).header.reveal_count == len(WORKERS) - 1


@pytest.mark.parametrize(("unrevealed_count", "is_closed"), [(1, True), (200, False)])
def test_nearly_complete_wave_with_range_sums_closes_at_the_deadline(unrevealed_count, is_closed):
    parameters, timing = build_parameters(**MANY_SUMS), Timing(straggler_ms=500)
    pool = VettedPool(20, parameters, timing=timing, storage_node_count=50)
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    pool.start_round(WORKERS, unrevealed=WORKERS[:unrevealed_count])
    machine, deadline_ms = pool.machine, pool.machine.get_status().reveal_deadline_ms
    run_until(pool, lambda: machine.time_ms > deadline_ms)
    assert len(machine.pool.storage_health.get_undrained_nodes(deadline_ms)) > 10
    assert bool(machine.committees.merge.levels[1]) == is_closed
    assert finish_round(pool).header.reveal_count == len(WORKERS) - unrevealed_count


def test_complete_wave_that_closes_before_the_seal_has_the_assignees_of_a_last_wave():
    pool = VettedPool(20, build_parameters(early_close_ms=0, **MANY_SUMS))
    machine = pool.machine
    pool.start_round(WORKERS)
    deadline_ms = machine.get_status().reveal_deadline_ms
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    run_until(pool, lambda: machine.time_ms > deadline_ms - 1000)
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave | HeartbeatEntry)
    run_until(pool, lambda: machine.time_ms > deadline_ms)
    assert machine.phase is Phase.REVEAL and machine.get_status().reveal_count == len(WORKERS)
    assert {item.draw_count for item in machine.committees.merge.levels[1]} == {4}


def test_instant_reports_leave_a_small_wave_the_whole_duration_of_its_reference():
    reference = start_progress(0, 50)
    add_reports(reference, 26, 500)
    fast, slow = (start_progress(2000, 7, reference) for _ in range(2))
    add_reports(fast, 4, 2000)
    add_reports(slow, 4, 2500)
    assert fast.compute_grace_end_ms([2100]) == slow.compute_grace_end_ms([2100]) == 3100 + GRACE_MS


def test_no_grace_period_starts_before_that_of_the_missed_wave():
    reference = start_progress(0, 50)
    progress = start_progress(2000, 50, reference)
    add_reports(progress, 26, 2500)
    assert progress.compute_grace_end_ms([2100]) == math.inf
    add_reports(reference, 26, 2600)
    assert progress.compute_grace_end_ms([2100]) == 5200 + GRACE_MS


def test_grace_periods_follow_each_due_time_and_only_one_follows_the_end_of_the_wave():
    progress = start_progress(0, 50)
    add_reports(progress, 26, 500)
    assert progress.compute_grace_end_ms([0, 0, 0]) == 1000 + GRACE_MS
    assert progress.compute_grace_end_ms([2000] * 5) == 2000 + 3 * GRACE_MS
    assert progress.compute_grace_end_ms([2000, 2000, 3000]) == 3000 + GRACE_MS


def test_only_leaves_of_the_last_wave_get_backups_before_they_lack_a_quorum():
    pool = create_vetted_pool(20, reveal_window_ms=60_000)
    pool.offline = {
        pool.validator_keys[item] for item in predict_draws(pool, 400).committees[0][:2]
    }
    pool.start_round(WORKERS)
    waves = pool.machine.committees.attempt.waves
    finish_round(pool)
    draw_counts = [leaf.draw_count for leaf in waves.leaves if leaf.committee_index == 0]
    assert draw_counts == [7, 7, 8]


def test_last_sums_of_a_large_pool_have_several_assignees():
    pool = create_vetted_pool(100, jury_size=5)
    pool.start_round(WORKERS[:2])
    merge = pool.machine.committees.merge
    finish_round(pool)
    assert {task.draw_count for task in merge.levels[0]} == {3}


def test_sums_of_the_last_seconds_get_further_assignees_before_any_is_late():
    pool = create_vetted_pool(20, reveal_window_ms=60_000, merge_fan_in=2)
    pool.start_round(world.build_keys("worker", 800))
    merge = pool.machine.committees.merge
    finish_round(pool)
    assert [task.draw_count for task in merge.levels[1]] == [2] * 3 + [3] * 3 + [4] * 3


def test_few_bundle_sums_get_further_assignees_before_the_first_is_late():
    pool = create_vetted_pool(40, jury_size=5)
    pool.start_round(WORKERS[:2])
    merge = pool.machine.committees.merge
    run_until(pool, lambda: any(task.terms for task in merge.levels[0]))
    assert [len(task.awaited) for task in merge.levels[0]] == [3]


@pytest.mark.parametrize("is_reporting", [False, True])
def test_summer_that_pauses_or_ignores_its_last_sum_costs_under_a_second(is_reporting):
    def measure_ms(has_fault):
        parameters = build_parameters(validator_bytes_per_s=10**8, reveal_window_ms=6000)
        pool = VettedPool(40, parameters, timing=Timing(hop_ms=110, bytes_per_ms=100_000))
        pool.start_round(world.build_keys("worker", 1500))
        machine, merge = pool.machine, pool.machine.committees.merge
        run_until(pool, lambda: machine.time_ms > machine.get_status().reveal_deadline_ms - 300)
        task = max(
            (item for item in merge.levels[0] if not item.terms),
            key=lambda item: len(item._announced),
        )
        (key,) = (pool.validator_keys[item] for item in task.assigned_ms)
        pool.validators[key].is_paused = has_fault and not is_reporting
        pool.is_entry_lost = lambda entry: (
            has_fault and isinstance(entry, SumEntry) and entry.message.key == key
        )
        times_ms = finish_round(pool).diagnostics.timeline_ms
        assert bool(task.splits) == has_fault
        return times_ms["ranges_summed"]

    assert measure_ms(True) - measure_ms(False) < 1000
