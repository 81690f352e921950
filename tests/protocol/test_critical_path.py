"""The order of dependent steps after the seal, in simulated time."""

import pytest

from hearthline.bench.simulation import world
from hearthline.bench.simulation.audit import find_violations
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.committees.step_search import compute_step_part_count
from hearthline.protocol.entries import HeartbeatEntry, ReportEntry, SumEntry
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from tests.support.simulation import apply_entry, create_pool

GRACE_MS = 2000
WORKERS = world.build_keys("worker", 600)


def start_round(validator_count=100, **overrides):
    """Return a pool in its reveal phase, and the keys of each leaf's committee."""
    pool = create_pool(validator_count, grace_ms=GRACE_MS, **overrides)
    pool.start_round(WORKERS)
    opening, seed = pool.machine.get_opening(), pool.machine.get_challenge().seed
    committees = Assignment(world.SPEC, opening, seed, len(WORKERS), 0).committees
    return pool, [[opening.validators[index] for index in members] for members in committees]


def run_until(pool, predicate):
    while not predicate():
        assert pool.run_until_final(timeout_ms=1) is None


def list_events(pool, event_type):
    feeds = (pool.machine.get_feed(1, key, 0).events for key in pool.validator_keys)
    return {event for events in feeds for event in events if isinstance(event, event_type)}


def finish_round(pool):
    record = pool.run_until_final()
    assert find_violations(record, frozenset()) == []
    return record.header.timeline_ms


def test_spares_of_a_short_leaf_run_beside_its_whole_grace_period():
    pool, committees = start_round()
    pool.offline = set(committees[0][:4])
    timeline_ms = finish_round(pool)
    assert timeline_ms["last_spare_seated"] < timeline_ms["nine_tenths_reported"] + GRACE_MS
    assert timeline_ms["scored"] >= timeline_ms["majority_reported"] + 4 * GRACE_MS


def test_spares_wait_while_many_leaves_are_short():
    pool, committees = start_round()
    pool.offline = set(pool.validator_keys[:40])
    run_until(pool, lambda: pool.machine.get_status().phase is Phase.SCORE)
    assert pool.run_until_final(timeout_ms=1000) is None
    assert len(list_events(pool, tasks.ScoreTask)) == len(committees)
    assert "last_spare_seated" in finish_round(pool)


def test_last_leaf_to_lock_is_an_input_of_the_root():
    pool, committees = start_round()

    def is_withheld(entry):
        """The evaluation vote has task ID 0, so task 1 is the first leaf's."""
        is_report = isinstance(entry, ReportEntry) and entry.message.body.task_id == 1
        return is_report and entry.message.key == committees[0][0]

    pool.is_entry_lost = is_withheld
    run_until(pool, lambda: pool.machine.get_status().recipe)
    *_, last_leaf, root = sorted(list_events(pool, tasks.SumTask), key=lambda task: task.task_id)
    assert last_leaf.level == 0 and root.divisor
    assert len(root.inputs) <= Parameters().merge_fan_in
    finish_round(pool)


def test_only_the_sums_of_a_restarted_storage_node_are_recomputed_at_the_first_timeout():
    pool, _ = start_round(8, merge_fan_in=16)
    pool.is_entry_lost = lambda entry: isinstance(entry, SumEntry) and entry.message.body.divisor
    run_until(pool, lambda: any(task.divisor for task in list_events(pool, tasks.SumTask)))
    first_tasks = list_events(pool, tasks.SumTask)
    root = next(task for task in first_tasks if task.divisor)
    (name,) = root.inputs[0].holders
    apply_entry(pool.machine, HeartbeatEntry(name, 0, has_lost_uploads=True))

    assert pool.run_until_final(timeout_ms=2 * Parameters().task_timeout_ms) is None
    repeated = [task for task in list_events(pool, tasks.SumTask) - first_tasks if not task.level]
    assert len(repeated) == sum(name in blob.holders for blob in root.inputs) < len(root.inputs)
    pool.is_entry_lost = lambda entry: False
    finish_round(pool)


def test_each_validator_measures_one_part_of_one_candidate_step():
    pool, _ = start_round(jury_size=11)
    run_until(pool, lambda: pool.machine.get_status().phase is Phase.MERGE)
    assert {task.step for task in list_events(pool, tasks.StepTask)} == {0}
    run_until(pool, lambda: pool.machine.get_status().recipe)
    parts = {(task.step, task.part_index) for task in list_events(pool, tasks.StepTask)}
    assert parts == {
        (step, index) for step in (0, *Parameters().step_candidates) for index in range(4)
    }
    for key in pool.validator_keys:
        events = pool.machine.get_feed(1, key, 0).events
        assert sum(isinstance(event, tasks.StepTask) and event.step > 0 for event in events) <= 1
    finish_round(pool)


@pytest.mark.parametrize(
    ("validator_count", "sequence_count", "expected_count"),
    [(1, 64, 1), (327, 64, 1), (400, 64, 2), (500, 64, 2), (500, 9, 3), (400, 7, 1), (9000, 64, 4)],
)
def test_step_batch_has_equal_parts(validator_count, sequence_count, expected_count):
    parameters = Parameters(step_candidates=(500, 1000, 2000, 4000))
    assert compute_step_part_count(parameters, validator_count, sequence_count) == expected_count
