"""What the scheduler moves off the critical path, and how it recovers lost results."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import (
    AddAssignees,
    CloseWave,
    MeanEntry,
    ReissueTask,
    RestartAttempt,
    SumEntry,
)
from hearthline.protocol.committees.step_search import compute_step_part_count
from hearthline.protocol.entries import ModelEntry
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.placement import Placement
from hearthline.protocol.records import Phase
from hearthline.scheduler import Scheduler
from hearthline.scheduler.late_sums import count_assignees
from hearthline.validator.sums import list_sum_nodes
from tests.support.committees import (
    finish_round,
    list_entries,
    list_events,
    predict_draws,
    run_hostile_round,
    run_until,
)
from tests.support.simulation import (
    MANY_SUMS,
    VettedPool,
    apply_entry,
    build_parameters,
    create_vetted_pool,
    open_machine,
)

WORKERS = world.build_keys("worker", 400)


def test_early_reveals_are_scored_and_summed_before_the_deadline():
    pool = create_vetted_pool(20, reveal_window_ms=60_000)
    pool.start_round(WORKERS)
    run_until(pool, lambda: pool.machine.get_status().phase is not Phase.REVEAL)
    sums = pool.machine.committees.merge.levels[0]
    summed_count = sum(len(item.terms) for item in sums if item.entry)
    assert summed_count > 0.7 * finish_round(pool).header.accepted_count


def test_backups_for_absent_members_download_during_the_reveal_window():
    pool = create_vetted_pool(20, reveal_window_ms=60_000)
    pool.offline = {
        pool.validator_keys[item] for item in predict_draws(pool, 400).committees[0][:4]
    }
    pool.start_round(WORKERS)
    leaves = pool.machine.committees.attempt.waves.leaves
    run_until(pool, lambda: any(leaf.draw_count > 7 and not leaf.due_ms for leaf in leaves))
    finish_round(pool)


@pytest.mark.parametrize(
    ("validator_count", "speed_range"), [(20, (3.0, 6.0)), (400, (2.0, 4.0)), (400, (1.0, 12.0))]
)
def test_backups_for_slow_members_do_not_multiply_the_work(validator_count, speed_range):
    parameters = build_parameters(reveal_window_ms=60_000, evaluation_time_ms=1000)
    pool = SimulatedPool(validator_count, parameters, 0, Timing(speed_range=speed_range))
    worker_count = max(400, 5 * validator_count)
    record = run_hostile_round(pool, "answer_never", worker_count)
    leaves = record.body.evidence.leaves
    count = sum(leaf.answers.draw_count * len(leaf.update_indexes) for leaf in leaves)
    committee_size = {20: 7, 400: 9}[validator_count]
    assert count <= 1.25 * committee_size * worker_count


@pytest.mark.parametrize(("validator_count", "absent_count"), [(7, 1), (20, 3), (60, 9)])
def test_grace_does_not_repeat_an_outage(validator_count, absent_count):
    pool = create_vetted_pool(validator_count)
    machine, keys = pool.machine, pool.validator_keys
    pool.start_round(WORKERS[: 6 * validator_count])
    run_until(pool, lambda: machine.time_ms >= machine.get_status().reveal_deadline_ms - 300)
    pool.offline = set(keys[: validator_count * 4 // 5])
    assert pool.run_until_final(61_000) is None
    pool.offline = set(keys[:absent_count])
    assert finish_round(pool, 10_000).header.accepted_count


def test_leaf_does_not_wait_for_backups_that_its_quorum_does_not_need():
    pool = create_vetted_pool(60, jury_size=5)
    members = {pool.validator_keys[item] for item in predict_draws(pool, 1).committees[0]}
    pool.start_round(WORKERS[:1])
    attempt = pool.machine.committees.attempt
    run_until(pool, lambda: attempt.waves.leaves and pool.machine.committees.gradient)
    (leaf,) = attempt.waves.leaves
    pool.offline = set(pool.validator_keys) - members
    pool.propose_entry(AddAssignees(1, leaf.task_id, 30))
    run_until(pool, lambda: leaf.results, timeout_ms=20_000)
    pool.offline = set()
    body = finish_round(pool).body
    assert body.evidence.leaves[0].answers.draw_count == 30
    assert not any(result.missed_task_count for result in body.validators)


def test_backups_do_not_shorten_the_grace_period_of_members():
    pool = create_vetted_pool(20, grace_ms=5000)
    draws = predict_draws(pool, 22)
    member = pool.validator_keys[draws.committees[0][0]]
    pool.offline = {member}
    pool.start_round(WORKERS[:22])
    run_until(pool, lambda: pool.machine.get_status().phase is Phase.SCORE)
    for task_id in pool.machine.committees.registry.open_tasks:
        pool.propose_entry(AddAssignees(1, task_id, 20))
    assert pool.run_until_final(4500) is None
    pool.offline = set()
    index = pool.validator_keys.index(member)
    committees = [draws.committees[item] for item in draws.committee_indexes]
    updates = zip(finish_round(pool).body.updates, committees, strict=True)
    assert {index in update.scorers for update, members in updates if index in members} == {True}


def test_a_pool_that_is_merely_slow_gets_few_backups():
    parameters = build_parameters(evaluation_time_ms=1000)
    pool = SimulatedPool(40, parameters, timing=Timing(speed_range=(1.0, 1.2)))
    pool.start_round(WORKERS)
    leaves = pool.machine.committees.attempt.waves.leaves
    finish_round(pool)
    assert 16 * sum(leaf.draw_count > 7 for leaf in leaves) <= len(leaves)


def test_no_validator_reads_whole_sums_of_a_large_model():
    spec = replace(world.SPEC, layout=(TensorSpec("adapter", (20_000_000,)),))
    pool = VettedPool(20, build_parameters(), spec=spec)
    pool.start_round(WORKERS[:120])
    run_until(pool, lambda: pool.machine.committees.mean)
    sums = [task for _, task in list_events(pool, tasks.SumTask) if not task.part_length]
    sizes = [sum((item.part or item.blob).size for item in task.inputs) for task in sums]
    assert len(pool.machine.committees.merge.levels[0]) >= 16 and max(sizes) < 3 * 80_000_000
    finish_round(pool)


@pytest.mark.parametrize("lost_type", [SumEntry, MeanEntry, ModelEntry, AddAssignees])
def test_round_recovers_from_lost_entries(lost_type):
    pool = create_vetted_pool(20)
    pool.start_round(WORKERS[:30])
    run_until(pool, lambda: pool.machine.committees.gradient)
    pool.offline = set(pool.validator_keys[:8])
    pool.is_entry_lost = lambda entry: (
        isinstance(entry, lost_type) and pool.machine.time_ms < 20_000
    )
    assert finish_round(pool).diagnostics.timeline_ms["final"] > 20_000


@pytest.mark.parametrize("forgets", [False, True])
def test_only_the_sums_of_a_failed_storage_node_are_recomputed(forgets):
    pool = create_vetted_pool(20, **MANY_SUMS)
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    pool.start_round(WORKERS[:200])
    merge = pool.machine.committees.merge
    run_until(pool, lambda: merge.levels[1])
    keys = pool.validator_keys
    pool.offline = {keys[item] for item in merge.levels[1][0].assigned_ms}  # they download nothing
    run_until(pool, lambda: not merge.unfinished_bundle_count)
    split_count = len(list_entries(pool, ReissueTask))
    pool.down_storage_nodes.add("storage-0")
    pool.offline = set()
    if forgets:
        pool.scheduler.plan_entries = lambda machine: Scheduler().plan_entries(machine)
    finish_round(pool)
    holders = {
        item.message.body.task_id: item.blob.holders for item in list_entries(pool, SumEntry)[::-1]
    }
    task_ids = [item.task_id for item in list_entries(pool, ReissueTask)]
    assert holders.keys().isdisjoint(task_ids[:split_count])  # splits of sums without a result
    assert {holders[task_id] for task_id in task_ids[split_count:]} == {("storage-0",)}


def test_range_sum_that_no_join_node_has_copied_is_recomputed_before_a_task_timeout():
    def lose_first_range_sum(entry):
        is_range = isinstance(entry, SumEntry) and entry.message.body.start
        if is_range and not pool.down_storage_nodes:
            pool.down_storage_nodes.update(entry.blob.holders)
        return isinstance(entry, CloseWave)

    spec = replace(world.SPEC, layout=(TensorSpec("adapter", (1_100_000,)),))
    pool = VettedPool(20, build_parameters(merge_fan_in=2), spec=spec)
    pool.is_entry_lost = lose_first_range_sum
    pool.start_round(WORKERS[:200])
    timeline_ms = finish_round(pool).diagnostics.timeline_ms
    assert pool.down_storage_nodes and list_entries(pool, ReissueTask)
    delay_ms = timeline_ms["merged"] - timeline_ms["ranges_summed"]
    assert delay_ms < pool.machine.parameters.task_timeout_ms


def test_lost_sum_that_had_been_split_gets_further_assignees():
    pool = create_vetted_pool(20, merge_fan_in=2)
    pool.start_round(WORKERS[:200])
    machine, attempt = pool.machine, pool.machine.committees.attempt
    run_until(pool, lambda: any(item.is_splittable for item in attempt.merge.levels[0]))
    task = next(item for item in attempt.merge.levels[0] if item.is_splittable)
    apply_entry(machine, ReissueTask(1, task.task_id))
    run_until(pool, lambda: not task.is_open)
    assert task.entry and task.splits
    apply_entry(machine, ReissueTask(1, task.task_id))
    assert count_assignees(task, silent_validators=task.awaited, is_urgent=True) == 1
    finish_round(pool)


def test_each_join_node_in_turn_gets_all_sums_of_a_stalled_round():
    def list_targets():
        sums = [item.task for item in pool.machine.committees.merge.outputs]
        return {tuple(list_sum_nodes(storage, world.SPEC, 1, task)) for task in sums}

    pool, storage = (
        create_vetted_pool(20, **MANY_SUMS),
        SimpleNamespace(
            rank_join_nodes=lambda *_: ["a", "b", "c"],
            placement=Placement(world.STORAGE_NODES),
            lagging_names=[],
        ),
    )
    pool.is_entry_lost = lambda entry: isinstance(entry, MeanEntry)
    pool.start_round(WORKERS[:30])
    run_until(pool, lambda: pool.machine.committees.merge.inputs.total_weight)
    assert len(pool.machine.committees.merge.outputs) > 1
    assert list_targets() == {(node.name,) for node in world.STORAGE_NODES}
    for name in "abc":
        targets = list_targets()
        run_until(pool, lambda previous=targets: list_targets() != previous)
        assert list_targets() == {(name,)}


@pytest.mark.parametrize("name", ["gradient", "mean"])
def test_round_recovers_from_the_loss_of_a_pooled_result(name):
    pool = create_vetted_pool(8)
    pool.start_round(WORKERS[:10])
    run_until(pool, lambda: getattr(pool.machine.committees, name))
    pool.down_storage_nodes.update(getattr(pool.machine.committees, name).holders)
    assert finish_round(pool).header.step
    assert list_entries(pool, ReissueTask) or len(set(list_entries(pool, MeanEntry))) == 2


def test_lost_gradient_uploads_restart_the_attempt():
    pool = create_vetted_pool(8)
    pool.start_round(WORKERS[:10])
    gradients = pool.machine.committees.attempt.gradients
    run_until(pool, lambda: gradients.total)
    pool.down_storage_nodes.update(gradients.total.task.inputs[0].blob.holders)
    assert finish_round(pool).header.step and len(list_entries(pool, RestartAttempt)) == 1


def test_each_validator_measures_one_part_of_one_candidate_step():
    pool = create_vetted_pool(60, jury_size=5)
    pool.start_round(WORKERS[:10])
    run_until(pool, lambda: pool.machine.committees.step_losses)
    events = [(key, task) for key, task in list_events(pool, tasks.StepTask) if task.step]
    assert set(Counter(key for key, _ in events).values()) == {1}
    assert {task.part_count for _, task in events} == {4}


@pytest.mark.parametrize(
    ("validator_count", "sequence_count", "expected_count"),
    [(163, 64, 1), (164, 64, 2), (250, 64, 2), (250, 6, 3), (400, 64, 4), (400, 7, 1)],
)
def test_step_batch_has_equal_parts(validator_count, sequence_count, expected_count):
    opening = open_machine(validator_count, step_candidates=(350, 700)).get_opening()
    spec = replace(world.SPEC, batch_sequence_count=sequence_count, rank=1016)
    assert compute_step_part_count(spec, opening) == expected_count


@pytest.mark.parametrize(
    ("validator_count", "rank", "expected_count"),
    [(41, 56, 1), (42, 56, 4), (96, 56, 4), (96, 128, 2), (96, 1016, 1)],
)
def test_votes_overlap_unless_merging_is_expensive(validator_count, rank, expected_count):
    opening = open_machine(validator_count, step_candidates=(350, 700)).get_opening()
    assert compute_step_part_count(replace(world.SPEC, rank=rank), opening) == expected_count


def test_each_validator_has_early_and_late_seats_in_overlapping_step_votes():
    pool = create_vetted_pool(12, jury_size=5)
    pool.start_round(WORKERS[:10])
    run_until(pool, lambda: pool.machine.committees.step_losses)
    events = list_events(pool, tasks.StepTask)
    seats = {(task.step, task.part_index, task.seat_index) for _, task in events}
    assert len(seats) == len(events) == 3 * 4 * 5
    assert {(key, task.seat_index) for key, task in events} == {
        (key, index) for key, _ in events for index in range(5)
    }
    assert finish_round(pool).header.step
