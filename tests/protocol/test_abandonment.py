"""Rounds that cannot finish, and the operator's entry that ends them."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.records import Phase, compute_header_digest
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.committees import run_until
from tests.support.simulation import (
    advance_time,
    apply_entry,
    build_parameters,
    create_pool,
    open_machine,
)

WORKERS = world.build_keys("worker", 8)
OVERDUE_MS = 2000 + 12_000 + 10 * 3000  # of a round without an attempt
STALLED_MS = OVERDUE_MS + 10_000  # includes the progress and the work time of these tests


def abandon_round(machine, round_number, *later_entries):
    batch = entries.Batch(
        machine.time_ms, [entries.AbandonRound(round_number, "test"), *later_entries]
    )
    return machine.apply_batch(batch)


@pytest.mark.parametrize("lost_entry", [entries.ReportEntry, entries.SumEntry, entries.ModelEntry])
def test_abandoned_round_pays_nobody_and_the_next_round_extends_it(lost_entry):
    pool = create_pool(7)
    machine = pool.machine
    pool.start_round(WORKERS)
    first = pool.run_until_final().header
    pool.is_entry_lost = lambda entry: isinstance(entry, lost_entry)
    pool.start_round(WORKERS)
    assert pool.run_until_final(timeout_ms=STALLED_MS) is None
    assert machine.get_status().is_overdue

    record = abandon_round(machine, 2).record
    header = record.header
    assert (header.abandon_reason, header.model, header.velocity) == ("test", first.model, None)
    assert (header.reveal_count, header.accepted_count, header.step_losses) == (8, 0, ())
    assert (header.worker_reward, header.validator_reward) == (0, 0)
    assert not record.body.transfers
    assert {update.zero_reason for update in record.body.updates} == {ZeroReason.ROUND_ABANDONED}
    advance_time(machine, machine.time_ms + 1000)
    assert machine.get_status().phase is Phase.FINAL and machine.get_status().is_paused

    pool.is_entry_lost = lambda entry: False
    apply_entry(machine, entries.SetPaused(False))
    pool.start_round(WORKERS)
    last = pool.run_until_final()
    assert (last.header.round_number, last.header.previous_digest) == (
        3,
        compute_header_digest(header),
    )
    assert last.header.accepted_count and last.body.score_batches[0] > record.body.step_batch


def test_suspensions_of_an_abandoned_round_are_listed_but_not_slashed():
    pool = create_pool(4)
    sums = []
    pool.is_entry_lost = lambda entry: (
        isinstance(entry, entries.SumEntry)
        and pool.machine.get_status().gradient is not None
        and not sums.append(entry)
    )
    pool.start_round(WORKERS)
    pool.run_until_final(timeout_ms=STALLED_MS)
    stakes = dict(pool.machine.pool.stakes)
    wrong_sum = replace(sums[-1], checksum=sums[-1].checksum + 1)
    apply_entry(pool.machine, wrong_sum)
    results = abandon_round(pool.machine, 1).record.body.validators
    assert [result.key for result in results if result.suspension_reason] == [wrong_sum.message.key]
    assert pool.machine.pool.stakes == stakes and not any(result.slashed for result in results)


@pytest.mark.parametrize(
    ("round_number", "time_ms", "expected_text"),
    [(1, OVERDUE_MS - 1500, "abandoned in 2 s"), (2, OVERDUE_MS, "not open")],
)
def test_only_the_open_and_overdue_round_can_be_abandoned(round_number, time_ms, expected_text):
    machine = open_machine()
    advance_time(machine, time_ms, live_nodes=())
    (refusal,), record = abandon_round(machine, round_number)
    assert refusal.code is ErrorCode.WRONG_ROUND and expected_text in refusal.message
    assert record is None and not machine.get_status().is_paused


def test_round_without_a_write_quorum_accepts_no_reveal_after_its_abandonment():
    machine = open_machine(reference_workers=(WORKERS[0],))
    commit, reveal = world.build_submission(machine.pool_id, machine.get_opening(), WORKERS[0])
    apply_entry(machine, commit)
    advance_time(machine, OVERDUE_MS, live_nodes=())
    outcomes, record = abandon_round(machine, 1, reveal)
    assert outcomes[1].code is ErrorCode.REVEAL_LATE
    assert (record.header.commit_count, record.header.reveal_count) == (1, 0)


def test_round_with_a_mistaken_window_can_be_abandoned_after_its_correction():
    machine = open_machine(commit_window_ms=10**9)
    advance_time(machine, OVERDUE_MS)
    assert abandon_round(machine, 1).record is None
    apply_entry(machine, entries.SetParameters(build_parameters()))
    assert abandon_round(machine, 1).record.header.abandon_reason == "test"


@pytest.mark.parametrize(
    ("overrides", "timing"),
    [
        ({"evaluation_time_ms": 20_000}, Timing()),  # as slow as configured
        ({}, Timing(hop_ms=8000)),  # coordinators are saturated
    ],
)
def test_slow_round_is_never_overdue(overrides, timing):
    workers = world.build_keys("worker", 100)
    parameters = build_parameters(reference_workers=tuple(workers), **overrides)
    pool = SimulatedPool(20, parameters, timing=timing)
    pool.start_round(workers)
    while pool.run_until_final(timeout_ms=1000) is None:
        assert not pool.machine.get_status().is_overdue
    assert pool.machine.time_ms > 2 * OVERDUE_MS


def test_rationed_answers_do_not_postpone_the_abandonment_indefinitely():
    pool, withheld = create_pool(60), []
    pool.start_round(world.build_keys("worker", 100))
    run_until(pool, lambda: pool.machine.committees.gradient)

    def withhold_report(entry):
        withheld.extend([entry] * isinstance(entry, ReportEntry))
        return isinstance(entry, ReportEntry)

    pool.is_entry_lost = withhold_report
    for _ in range(25):
        assert pool.run_until_final(timeout_ms=20_000) is None
        assert apply_entry(pool.machine, withheld.pop()) is None
    assert pool.run_until_final(timeout_ms=2000) is None
    assert pool.machine.get_status().is_overdue


def test_extended_window_is_not_overdue_once_the_write_quorum_is_back():
    machine = open_machine(reference_workers=(WORKERS[0],))
    commit, _ = world.build_submission(machine.pool_id, machine.get_opening(), WORKERS[0])
    apply_entry(machine, commit)
    advance_time(machine, 2 * OVERDUE_MS, live_nodes=())
    assert machine.get_status().is_overdue
    advance_time(machine, machine.time_ms + 1000)
    assert not machine.get_status().is_overdue
    advance_time(machine, machine.time_ms + machine.parameters.failover_ms)
    status = machine.get_status()
    assert status.phase is Phase.REVEAL and not status.is_overdue
