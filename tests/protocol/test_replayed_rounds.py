"""A round whose commitments fit the audit budget merges only those that pass a replay."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.bench.coalition.view import Coalition
from hearthline.operations.replay_defaults import fit_small_pool_replays
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.costs import CostModel, count_replay_tokens
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import (
    finish_round,
    get_finality_ms,
    list_events,
    run_round,
    run_until,
)
from tests.support.simulation import create_pool

LONG_SHARDS = TrainingConfig(shard_sequence_count=8192)  # a replay outlasts both windows
WORKERS, EXTRA_KEYS = world.build_keys("worker", 12), world.build_keys("extra", 40)


def create_small_pool(**overrides):
    count = fit_small_pool_replays(Parameters(), 3).replays_per_validator
    return create_pool(3, replays_per_validator=count, **overrides)


def list_weighted_keys(record):
    return {update.commit.key for update in record.body.updates if update.weight}


def list_replayed_keys(record):
    targets = (audit.target for audit in record.body.audits if audit.is_passed)
    number = record.header.round_number
    return {target.shard.worker for target in targets if target.round_number == number}


def test_unreplayed_false_update_cannot_supply_a_whole_step():
    pool = create_pool(12, training=LONG_SHARDS)
    record = run_round(pool, 1, contents=dict.fromkeys(world.build_keys("worker", 1), "copy"))
    assert record.header.step == 0


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("is_vetted", [False, True])
@pytest.mark.parametrize("strategy", ["answer_never", "falsify_audits"])
def test_colluding_auditors_cannot_get_a_lone_false_update_merged(strategy, is_vetted, seed):
    pool = create_pool(40, seed, replays_per_validator=2, training=LONG_SHARDS)
    keys = world.build_keys("worker", 1)
    pool.coalition = Coalition(strategy, frozenset(pool.validator_keys[:6]), frozenset(keys))
    pool.offline = set(pool.validator_keys[6:8])
    pool.vet_workers(keys * is_vetted)
    pool.start_round(keys, dict.fromkeys(keys, "poison"))
    while (record := pool.run_batch()) is None:
        assert not pool.machine.get_status().is_overdue
    assert (record.header.step, record.header.vested_amount) == (0, 0)
    assert record.body.updates[0].replay in (ReplayVerdict.FAILED, ReplayVerdict.UNDECIDED)


@pytest.mark.parametrize("offline_count", [0, 1])
def test_idle_reservations_prevent_no_replay(offline_count):
    pool = create_small_pool(training=LONG_SHARDS)
    pool.coalition = Coalition("mixed", frozenset(), frozenset(WORKERS[-1:]))  # it reveals last
    pool.offline = set(pool.validator_keys[:offline_count])
    pool.reserve_slots(EXTRA_KEYS + WORKERS)
    pool.submit_updates(WORKERS, {WORKERS[-1]: "copy"})
    record = finish_round(pool, timeout_ms=2_000_000)
    assert set() < list_weighted_keys(record) <= list_replayed_keys(record) == set(WORKERS[:-1])


def test_idle_reservations_start_no_late_replay_beside_a_sample():
    finality_times_ms = []
    for idle_keys in ([], EXTRA_KEYS):
        training = TrainingConfig(shard_sequence_count=2048)  # a replay outlasts the reveal window
        pool = create_pool(40, training=training, commit_window_ms=120_000, reveal_window_ms=6000)
        pool.vet_workers(WORKERS[:-1])
        pool.reserve_slots(idle_keys + WORKERS)
        pool.submit_updates(WORKERS, dict.fromkeys(WORKERS[-2:], "poison"))
        record = finish_round(pool)
        assert set() < list_weighted_keys(record) <= set(WORKERS[:-2])
        finality_times_ms.append(get_finality_ms(record))
    assert finality_times_ms[1] <= finality_times_ms[0] + 500


@pytest.mark.parametrize("is_vetted", [False, True])
@pytest.mark.parametrize("training", [TrainingConfig(), LONG_SHARDS])
def test_unrevealed_commitments_get_no_false_update_merged(training, is_vetted):
    pool = create_small_pool(training=training)
    pool.vet_workers(WORKERS if is_vetted else WORKERS[:-1])
    pool.start_round(EXTRA_KEYS + WORKERS, {WORKERS[-1]: "poison"}, EXTRA_KEYS)
    keys = list_weighted_keys(finish_round(pool))
    assert WORKERS[-1] not in keys and (len(keys) > 6 or training is LONG_SHARDS)


def test_rejected_reveals_prevent_no_replay_of_a_vetted_key():
    works = dict.fromkeys(EXTRA_KEYS, Work("copy", gain_ratio=-1))
    works |= dict.fromkeys(WORKERS, HONEST_WORK) | {WORKERS[-1]: FALSE_WORK}
    study = PayStudy(create_small_pool())
    study.pool.vet_workers(WORKERS)
    assert list_weighted_keys(study.run_round(works)) == set(WORKERS[:-1])


def test_false_newcomers_beside_twelve_workers_are_not_merged():
    pool, newcomers = create_small_pool(), EXTRA_KEYS[:8]
    run_round(pool, 12)
    pool.start_round(WORKERS + newcomers, dict.fromkeys(newcomers, "copy"))
    assert set() < list_weighted_keys(finish_round(pool)) <= set(WORKERS)


def test_established_keys_that_do_not_reveal_prevent_no_replay():
    pool = create_small_pool()
    pool.start_round(EXTRA_KEYS + WORKERS)
    finish_round(pool)
    pool.start_round(EXTRA_KEYS + WORKERS, {WORKERS[-1]: "copy"}, EXTRA_KEYS)
    assert set() < list_weighted_keys(finish_round(pool)) <= set(WORKERS[:-1])


def test_in_round_audits_leave_earlier_awards_their_budget():
    study = PayStudy(create_small_pool(commit_window_ms=10_000))
    for keys in (EXTRA_KEYS, *[WORKERS] * 4):
        study.run_round(dict.fromkeys(keys, HONEST_WORK))
    assert not study.pool.machine.get_status().pending_amount


@pytest.mark.parametrize(("worker_count", "max_count"), [(24, 12), (100, 12)])
def test_round_replays_at_most_one_budget_of_its_updates(worker_count, max_count):
    pool = create_small_pool()
    pool.start_round(world.build_keys("worker", worker_count))
    run_until(pool, lambda: pool.machine.get_status().reveal_count == worker_count)
    assert len({task.shard for _, task in list_events(pool, tasks.AuditTask)}) <= max_count


def test_auditors_are_replaced_after_absent_ones_have_used_up_the_first_budget():
    pool = create_pool(8)
    pool.offline = set(pool.validator_keys[:3])
    works = dict.fromkeys(WORKERS[:8], HONEST_WORK) | {WORKERS[8]: FALSE_WORK}
    record = PayStudy(pool).run_round(works)
    assert list_weighted_keys(record) == list_replayed_keys(record) == set(WORKERS[:8])


def test_round_waits_only_as_long_as_its_replays_take():
    pool = create_pool(4, committee_size=3, training=LONG_SHARDS)
    token_count = count_replay_tokens(world.SPEC, LONG_SHARDS.shard_sequence_count)
    replay_ms = CostModel(world.SPEC, pool.machine.parameters).estimate_compute_ms(token_count)
    assert max(get_finality_ms(run_round(pool, 2)) for _ in range(6)) < 2 * replay_ms + 1000
