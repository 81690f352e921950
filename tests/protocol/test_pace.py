"""Windows that close early, and commit windows that grow for a sample."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.operations.record_checks import _check_deadlines
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import ExtensionCause, Phase
from tests.support.certification import WORKERS, CertifyingPool
from tests.support.committees import finish_round
from tests.support.simulation import advance_time, apply_entry, create_pool, open_machine

FIRST, SECOND, NEWCOMER = WORKERS[:3]
MIN_AGE_MS = 20_000
WINDOWS = {"commit_window_ms": 100_000, "reveal_window_ms": 50_000, "early_close_ms": MIN_AGE_MS}


def open_round(**overrides):
    """Return a machine in which FIRST and SECOND have slots."""
    return open_machine(reference_workers=(FIRST, SECOND), **WINDOWS | overrides)


def commit_update(machine, key):
    commit, reveal = world.build_submission(machine.pool_id, machine.get_opening(), key)
    assert isinstance(apply_entry(machine, commit), Receipt)
    return reveal.message


def reveal_update(machine, message):
    entry = world.build_reveal_entry(message, machine.time_ms)
    assert isinstance(apply_entry(machine, entry), Receipt)


def reserve_slot(machine, key):
    entry = world.build_reservation(machine.pool_id, machine.get_opening(), key)
    return apply_entry(machine, entry)


def test_each_window_closes_with_its_last_message():
    machine = open_round()
    first = commit_update(machine, FIRST)
    advance_time(machine, 30_000)
    assert machine.get_status().phase is Phase.COMMIT
    second = commit_update(machine, SECOND)
    status = machine.get_status()
    assert (status.phase, status.commit_deadline_ms) == (Phase.REVEAL, 30_000)
    assert reserve_slot(machine, NEWCOMER).code is ErrorCode.COMMIT_LATE

    reveal_update(machine, first)
    advance_time(machine, 140_000)  # a client may rely on the published reveal deadline
    assert machine.get_status().phase is Phase.REVEAL
    assert machine.get_disclosed_batches().step is None
    reveal_update(machine, second)
    status = machine.get_status()
    assert (status.phase, status.reveal_deadline_ms) == (Phase.SCORE, 140_000)


@pytest.mark.parametrize(("draw_percent", "close_ms"), [(5, MIN_AGE_MS), (40, 40_100)])
def test_commits_stay_open_for_newcomers(draw_percent, close_ms):
    machine = open_round(draw_percent=draw_percent)
    commit_update(machine, FIRST)
    commit_update(machine, SECOND)
    advance_time(machine, close_ms - 100)
    assert machine.get_status().phase is Phase.COMMIT
    advance_time(machine, close_ms)
    assert machine.get_status().phase is Phase.REVEAL


@pytest.mark.parametrize("reservation_ms", [0, 19_900])  # in the draw, and after the cutoff
def test_newcomer_with_a_slot_keeps_the_whole_window(reservation_ms):
    machine = open_round()
    commit_update(machine, FIRST)
    commit_update(machine, SECOND)
    advance_time(machine, reservation_ms)
    reserve_slot(machine, NEWCOMER)
    advance_time(machine, 100_000)
    commit_update(machine, NEWCOMER)
    assert machine.get_status().commit_deadline_ms == 100_000


def test_round_without_slots_keeps_its_window():
    machine = open_machine(**WINDOWS)
    advance_time(machine, 100_000)
    assert machine.get_status().phase is Phase.COMMIT


def test_verify_refuses_an_early_close_that_cut_off_a_key():
    pool = create_pool(4, **WINDOWS)
    pool.start_round(WORKERS[:3])
    record = finish_round(pool)
    published, deadlines = record.body.opening.deadlines, record.header.deadlines
    assert deadlines.commit_deadline_ms < published.commit_deadline_ms
    assert deadlines.reveal_deadline_ms < published.reveal_deadline_ms
    assert list_problems(pool.genesis_json, [record]) == []

    first, *others = record.body.updates
    forgeries = [
        replace(record, body=replace(record.body, idle_slots=((WORKERS[3], first.standing),))),
        replace(record, body=replace(record.body, updates=(replace(first, reveal=None), *others))),
        replace(
            record,
            header=replace(record.header, deadlines=replace(deadlines, commit_deadline_ms=19_000)),
        ),
    ]
    assert all(list(_check_deadlines(forgery, None)) for forgery in forgeries)


def test_sample_gets_its_time_although_all_have_committed():
    pool = CertifyingPool(sequence_replay_us=100_000, **WINDOWS)
    record = pool.run_round()
    # 54 samples with two auditors each give 12 validators 9 replays of 64 sequences.
    assert 5000 + 9 * 6400 <= record.header.deadlines.commit_deadline_ms < 100_000
    assert (record.header.fallback_reason, record.header.extensions) == (None, ())


@pytest.mark.parametrize("sequence_replay_us", [0, 50_000])
def test_commit_window_grows_until_the_sample_fits(sequence_replay_us):
    """The validators need up to 3 * 1000 / 64 ms for a sequence, so 27 s for their 9 replays."""
    pool = CertifyingPool(
        evaluation_time_ms=1000 * world.SPEC.batch_sequence_count // 64,
        sequence_replay_us=sequence_replay_us,
        commit_window_ms=2000,
        reveal_window_ms=2000,
    )
    header = pool.run_round().header
    causes = [extension.cause for extension in header.extensions]
    assert causes == [ExtensionCause.REPLAYS] * bool(sequence_replay_us)
    assert (header.fallback_reason is None) == bool(sequence_replay_us)


def test_covered_round_is_not_extended():
    pool = create_pool(4, sequence_replay_us=10**6)
    pool.start_round(WORKERS[:3])
    assert finish_round(pool).header.extensions == ()


@pytest.mark.parametrize("offline_count", [0, 3])
def test_reveals_stay_open_for_auditors_that_are_slower_than_the_estimate(offline_count):
    """A replay takes up to 9 s, four times the estimate. Silent auditors delay nothing."""
    windows = {"commit_window_ms": 420_000, "reveal_window_ms": 120_000, "early_close_ms": 20_000}
    pool = CertifyingPool(evaluation_time_ms=3000, sequence_replay_us=35_000, **windows)
    pool.offline = set(pool.validator_keys[:offline_count])
    pool._schedule_reveals = lambda reveals: [
        pool.propose_entry(world.build_reveal_entry(item.message, 0)) for item in reveals
    ]
    record = pool.run_round()
    report_count = sum(len(sample.reports) for sample in record.body.evidence.samples)
    assert record.header.fallback_reason is None
    assert report_count >= 0.9 * 9 * (12 - offline_count)
    assert record.header.deadlines.reveal_deadline_ms < windows["commit_window_ms"]
