import pytest

from devtools.simulation import world
from hearthline.coordinator.alerts import list_errors, list_warnings
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import AddAssignees
from tests.support.committees import run_until
from tests.support.simulation import advance_time, apply_entry, create_pool


def collect_errors(pool):
    """Return the first errors of a round, which is polled once per simulated second."""
    pool.start_round(world.build_keys("worker", 8))
    while pool.run_until_final(timeout_ms=1000) is None:
        if errors := list(list_errors(pool.machine, pool.machine.get_status())):
            return errors
    return []


def test_round_of_a_slow_model_raises_no_error():
    pool = create_pool(7, evaluation_time_ms=20_000)
    assert collect_errors(pool) == []
    assert pool.machine.time_ms > 60_000


def test_stalled_round_is_reported_before_it_is_overdue():
    pool = create_pool(7)
    pool.is_entry_lost = lambda entry: isinstance(entry, entries.ReportEntry)
    assert "Round 1 is delayed" in collect_errors(pool)[0]
    assert not pool.machine.get_status().is_overdue


def test_delayed_round_names_no_backup_that_has_just_been_drawn():
    pool = create_pool(20)
    pool.start_round(world.build_keys("worker", 1))
    machine = pool.machine
    run_until(pool, lambda: machine.time_ms > machine.get_status().reveal_deadline_ms - 300)
    pool.offline = set(pool.validator_keys)
    pool.is_entry_lost = lambda entry: isinstance(entry, AddAssignees)
    run_until(pool, lambda: list(list_errors(machine, machine.get_status())))
    (leaf,) = machine.committees.attempt.waves.leaves
    (expected,) = list_errors(machine, machine.get_status())
    apply_entry(machine, AddAssignees(1, leaf.task_id, 20))
    assert len(leaf.awaited) == 20 and "validators have not answered" in expected
    assert list(list_errors(machine, machine.get_status())) == [expected]


def test_absent_validator_that_blocks_a_round_raises_one_error():
    pool = create_pool(3, quorum_size=3)
    pool.offline = {key := pool.validator_keys[0]}
    pool.start_round(world.build_keys("worker", 2))
    run_until(pool, lambda: pool.machine.get_status().is_overdue)
    (error,) = list_errors(pool.machine, pool.machine.get_status(), disconnected_keys=[key])
    for text in ("is overdue", f"are not connected, including {key[:8]}.", "abandon-round"):
        assert text in error


@pytest.mark.parametrize(
    ("disconnected_count", "is_explained"), [(0, False), (1, False), (3, False), (4, True)]
)
def test_stalled_audits_raise_one_alert(disconnected_count, is_explained):
    pool = create_pool(8)
    pool.start_round(world.build_keys("worker", 100))
    pool.run_until_final()
    machine, keys = pool.machine, pool.validator_keys[:disconnected_count]
    advance_time(machine, machine.time_ms + 10 * 15_000)  # no audit is answered
    status = machine.get_status()
    errors = " ".join(list_errors(machine, status, disconnected_keys=keys))
    warnings = " ".join(list_warnings(machine, status, keys))
    assert ("pending pay are waiting for validators" in errors) == is_explained
    assert (f"Pay is waiting: {status.audit_warning}." in warnings) != is_explained
