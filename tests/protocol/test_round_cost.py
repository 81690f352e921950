"""A round's work costs at most `round_reward`, and equal credit earns equal pay."""

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.ledger import backlog
from hearthline.protocol.ledger.refunds import FLOOD_SCORE, MIN_SUSPECT_PERCENT
from hearthline.protocol.scoring.rewards import compute_validator_rewards
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_deferred_pay import (
    DIVERGED_COPY,
    DIVERGED_WORK,
    KEYS,
    check_money,
    run_rounds,
    sum_earned,
)

ROUND_REWARD = 10**6
TRAINING = TrainingConfig()  # with replays that end in time, so that a round merges updates


@pytest.mark.parametrize("tier", ["vetted", "untested", "suspect"])
def test_deferred_updates_share_the_round_with_pending_ones(tier):
    study = run_rounds([], round_reward=ROUND_REWARD, full_reward_worker_count=1)
    pool, works = study.pool, dict.fromkeys(KEYS[:10], HONEST_WORK)
    pool.vet_workers(KEYS[: 10 if tier == "vetted" else 3])
    if tier == "untested":
        study.run_round({})
        pool.propose_entry(entries.AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    else:
        works |= dict.fromkeys(KEYS[3:10], DIVERGED_WORK)
    assert study.run_round(works).header.deferred_count == 7
    study.run_remaining_audits()
    assert +study.vested_amounts == dict.fromkeys(KEYS[:10], 9 * ROUND_REWARD // 100)
    assert {record.body.opening.reward_budget for record in study.records} == {ROUND_REWARD}
    check_money(study)


@pytest.mark.parametrize("backlog_round_count", [0, 100], ids=["shared", "separate"])
def test_forfeit_from_an_undiluted_round_is_not_refunded(monkeypatch, backlog_round_count):
    monkeypatch.setattr(backlog, "MAX_AUDIT_BACKLOG_ROUNDS", backlog_round_count)
    study = run_rounds([], round_reward=ROUND_REWARD, full_reward_worker_count=15)
    study.pool.vet_workers(KEYS)
    diluted = study.run_round(dict.fromkeys(KEYS, HONEST_WORK))
    while len(+study.vested_amounts) < 5:
        study.run_round({})
    study.run_round(dict.fromkeys(list(+study.vested_amounts)[:5], FALSE_WORK))
    study.run_remaining_audits()
    assert sum(record.header.forfeited_amount for record in study.records) > ROUND_REWARD // 10
    assert study.sum_vested(KEYS) == diluted.header.worker_reward
    check_money(study)


def test_vested_pay_of_an_earlier_round_lowers_no_refund():
    study = run_rounds([], round_reward=ROUND_REWARD, full_reward_worker_count=10)
    study.pool.vet_workers(KEYS[:20])
    study.run_round(dict.fromkeys(KEYS[:10], HONEST_WORK))
    study.run_round(dict.fromkeys(KEYS[:10], FALSE_WORK) | dict.fromkeys(KEYS[10:20], HONEST_WORK))
    study.run_remaining_audits()
    assert study.sum_vested(KEYS[:10])
    assert study.sum_vested(KEYS[10:20]) == pytest.approx(0.9 * ROUND_REWARD, abs=20)
    check_money(study)


def run_until_stopped(**overrides):
    options = {"round_reward": ROUND_REWARD, "full_reward_worker_count": 4} | overrides
    study = run_rounds([], **options)
    study.pool.vet_workers(KEYS[:12])
    while not study.pool.machine.pool.get_stop_reason():
        assert len(study.records) < 20
        study.run_round(dict.fromkeys(KEYS[:12], HONEST_WORK))
    check_money(study)
    return [record.header for record in study.records]


def test_last_round_pays_the_full_rate_if_total_budget_covers_its_cost():
    options = {"validator_percent": 95, "training": TRAINING, "replays_per_validator": 16}
    headers = run_until_stopped(total_budget=2 * ROUND_REWARD, **options)
    spent_amount = sum(item.worker_reward + item.validator_reward for item in headers[:-1])
    assert spent_amount > ROUND_REWARD  # so the rest is less than a `round_reward`
    assert {header.worker_reward for header in headers} == {headers[0].worker_reward}


def test_round_beyond_total_budget_lowers_both_parts_by_one_factor():
    full = run_until_stopped(total_budget=ROUND_REWARD, validator_percent=50)[0]
    budget = (full.worker_reward + full.validator_reward) // 4
    (header,) = run_until_stopped(total_budget=budget, validator_percent=50)
    assert header.worker_reward == pytest.approx(full.worker_reward / 4, abs=20)
    assert header.validator_reward == pytest.approx(full.validator_reward / 4, abs=20)


def test_total_budget_without_room_for_the_open_round_is_refused():
    study = run_rounds([HONEST_WORK], round_reward=ROUND_REWARD, full_reward_worker_count=4)
    machine = study.pool.machine
    budget = machine.pool.progress.committed_amount + ROUND_REWARD
    study.pool.start_round(KEYS)
    changes = [replace(machine.parameters, total_budget=x) for x in (budget - 1, budget)]
    batch = entries.Batch(machine.time_ms, list(map(entries.SetParameters, changes)), 0)
    refusal, outcome = machine.apply_batch(batch).outcomes
    assert f"set at least {budget}" in refusal.message and outcome is None
    assert study.pool.run_until_final().header.worker_reward
    assert machine.pool.progress.committed_amount <= budget


def test_total_budget_stops_a_pool_that_pays_only_validators():
    (first,) = run_until_stopped(max_rounds=1, validator_percent=100, training=TRAINING)
    budget = first.validator_reward * 3 // 2
    assert (
        len(run_until_stopped(total_budget=budget, validator_percent=100, training=TRAINING)) == 1
    )


@pytest.mark.parametrize("round_count", [3, 5])
def test_total_budget_keeps_the_validators_pay_for_the_last_audits(round_count):
    options = {"round_reward": ROUND_REWARD, "total_budget": round_count * ROUND_REWARD}
    study = run_rounds([], full_reward_worker_count=30, replays_per_validator=8, **options)
    state = study.pool.machine.pool
    study.pool.vet_workers(KEYS)
    while not state.get_stop_reason() or state.vesting.needs_audits:
        study.run_round({} if state.get_stop_reason() else dict.fromkeys(KEYS, HONEST_WORK))
    assert study.records[-1].body.audits and not study.records[-1].body.updates
    for body in (record.body for record in study.records):
        pay_units = [item.pay_units for item in body.validators]
        expected = compute_validator_rewards(body.opening, body.challenge.rules, pay_units)
        assert [item.reward for item in body.validators] == expected
    check_money(study)


def test_lasting_flood_soon_holds_back_only_a_negligible_share():
    study = run_rounds([], round_reward=ROUND_REWARD, full_reward_worker_count=4)
    study.pool.vet_workers(KEYS[:8])
    works = dict.fromkeys(KEYS[:8], HONEST_WORK)
    for number in range(18):
        study.run_round(
            works | dict.fromkeys(world.build_keys(f"flood-{number}", 30), DIVERGED_COPY)
        )
    assert study.records[-1].body.opening.max_suspect_percent == MIN_SUSPECT_PERCENT
    assert sum_earned(study.records[-1:])[KEYS[0]] >= 0.99 * 0.9 * ROUND_REWARD / 8 - 1
    check_money(study)


@pytest.mark.parametrize("overrides", [{"round_reward": 0}, {"validator_percent": 100}])
def test_keys_are_vetted_although_their_updates_earn_nothing(overrides):
    study = run_rounds([HONEST_WORK] * 2, replays_per_validator=8, **overrides)
    assert len(study.pool.machine.pool.vesting.claims) <= len(KEYS)
    study.run_remaining_audits()
    assert study.pool.machine.pool.established.list_vetted_keys() >= {*KEYS}
    check_money(study)


FLOOD_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="flood-lowers-failed-tests"
)


@pytest.mark.parametrize("flood_size", [30, pytest.param(100, marks=FLOOD_XFAIL)])
def test_newcomers_failed_tests_earn_the_common_rate_beside_a_flood(flood_size):
    study = run_rounds([], round_reward=ROUND_REWARD, full_reward_worker_count=1)
    study.pool.vet_workers(KEYS[:4])
    study.run_round(dict.fromkeys(world.build_keys("flood", flood_size), DIVERGED_COPY))
    while sum(record.header.failed_audit_count for record in study.records) < FLOOD_SCORE:
        study.run_round({})
    study.run_round(dict.fromkeys(KEYS[:4], HONEST_WORK) | dict.fromkeys(KEYS[4:8], DIVERGED_WORK))
    study.run_remaining_audits()
    assert study.vested_amounts[KEYS[4]] == study.vested_amounts[KEYS[0]]
