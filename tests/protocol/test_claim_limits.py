"""The limits of deferred pay. Before its audit, nothing tells a newcomer's claim from a Sybil's."""

from unittest import mock

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from devtools.simulation.claim_attacks import ClaimAttack
from devtools.simulation.histories import list_problems
from hearthline.protocol.entries import SetParameters
from hearthline.protocol.ledger.suspects import FLOOD_THRESHOLD
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_deferred_pay import (
    DIVERGED_COPY,
    DIVERGED_WORK,
    KEYS,
    REFERENCE_KEY,
    SYBILS,
    check_money,
    run_rounds,
    sum_earned,
)
from tests.protocol.test_evidence import change_value
from tests.support.operations import sign_record

NEWCOMERS = world.build_keys("newcomer", 5)
ROUND_REWARD = 10**6
FULL_ROUND_PAY = 0.9 * ROUND_REWARD * 30 / 31  # of KEYS


@pytest.mark.parametrize(
    "later_work", [None, DIVERGED_WORK, HONEST_WORK], ids=["leaves", "fails again", "passes"]
)
def test_newcomers_claim_is_paid_although_audits_have_a_backlog(later_work):
    study = run_rounds([], slot_retention_rounds=2, training=TrainingConfig())
    study.pool.vet_workers(KEYS)
    works = dict.fromkeys([*KEYS, REFERENCE_KEY], HONEST_WORK)
    record = study.run_round(works | dict.fromkeys(NEWCOMERS, DIVERGED_WORK))
    assert record.header.deferred_count == len(NEWCOMERS)
    while not all(study.vested_amounts[key] for key in NEWCOMERS):
        study.run_round(works | dict.fromkeys(NEWCOMERS if later_work else (), later_work))
        assert len(study.pool.machine.pool.vesting.accounts) >= len(KEYS)
        assert len(study.records) < 50
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def run_flooded_round(sybil_count, **overrides):
    """Run a round in which NEWCOMERS and `sybil_count` copies fail a test."""
    options = {"round_reward": ROUND_REWARD, "slot_retention_rounds": 1} | overrides
    study = run_rounds([], **options)
    study.pool.vet_workers(KEYS[:8])
    works = dict.fromkeys(SYBILS[:sybil_count], DIVERGED_COPY)
    works |= dict.fromkeys(NEWCOMERS, DIVERGED_WORK)
    study.run_round(dict.fromkeys([*KEYS[:8], REFERENCE_KEY], HONEST_WORK) | works)
    return study


@pytest.mark.parametrize(
    ("sybil_count", "total_budget"),
    [(30, 0), (30, 10 * ROUND_REWARD), (FLOOD_THRESHOLD - 1, ROUND_REWARD // 4)],
    ids=["flood without a budget", "flood with room", "few cheaters without room"],
)
def test_no_claim_expires_unless_a_flood_fills_total_budget(sybil_count, total_budget):
    study = run_flooded_round(sybil_count, total_budget=total_budget)
    study.run_remaining_audits()
    assert not any(record.body.refund_inputs.expired_keys for record in study.records)
    assert study.sum_vested(NEWCOMERS) == sum(map(sum_earned(study.records).get, NEWCOMERS)) > 0
    assert study.sum_vested(SYBILS) == 0
    check_money(study)

    index = len(study.records) // 2 + 1
    records = study.records[:index]
    audited = {audit.target.shard.worker for item in records for audit in item.body.audits}
    key = next(key for key in (*NEWCOMERS, *SYBILS[:sybil_count]) if key not in audited)
    forged = change_value(records[-1], "body.refund_inputs.expired_keys", lambda _: (key,))
    forged = sign_record(forged, study.pool.secret, study.pool.machine.pool_id)
    problems = list_problems(study.pool.genesis_json, [*records[:-1], forged])
    assert f"round {index}: no claim of {key} can expire" in problems


def test_flood_that_fills_total_budget_expires_the_claims_of_newcomers_too():
    study = run_flooded_round(30, total_budget=ROUND_REWARD // 2)
    study.run_remaining_audits()
    expired_keys = {key for item in study.records for key in item.body.refund_inputs.expired_keys}
    assert expired_keys.intersection(NEWCOMERS) and expired_keys <= {*NEWCOMERS, *SYBILS}
    check_money(study)


def test_earlier_cheaters_expire_no_claim_when_total_budget_ends():
    study = run_flooded_round(2 * FLOOD_THRESHOLD + len(NEWCOMERS))
    study.run_remaining_audits()
    keys = world.build_keys("late-newcomer", 5)
    works = dict.fromkeys([*KEYS, REFERENCE_KEY], HONEST_WORK)
    study.run_round(works | dict.fromkeys(keys, DIVERGED_WORK))
    state = study.pool.machine.pool
    budget = state.progress.spent_amount + state.progress.claimed_amount + ROUND_REWARD // 2
    study.pool.propose_entry(SetParameters(replace(state.parameters, total_budget=budget)))
    study.run_remaining_audits()
    assert study.sum_vested(keys) == sum(map(sum_earned(study.records).get, keys)) > 0
    check_money(study)


@pytest.mark.parametrize(("seed", "flood_factor"), [(2, 1), (16, 1), (213, 1), (713, 3), (748, 3)])
def test_random_attack_on_claims_breaks_no_promise(seed, flood_factor):
    attack = ClaimAttack(seed, flood_factor)
    attack.run_rounds()
    assert list(attack.list_violations()) == []


def spend_budget(sybil_work, sybil_count, **overrides):
    """Return the numbers of the rounds that train, and the pay of KEYS and of the validators."""
    budget = 9 * ROUND_REWARD // 2  # four rounds, and their audits
    options = {"round_reward": ROUND_REWARD, "total_budget": budget} | overrides
    study = run_rounds([], full_reward_worker_count=31, replays_per_validator=8, **options)
    state, numbers = study.pool.machine.pool, []
    study.pool.vet_workers(KEYS)
    while not state.get_stop_reason() or state.vesting.needs_audits:
        works = {}
        if not state.get_stop_reason():
            numbers.append(state.next_round_number)
            works = dict.fromkeys([*KEYS, REFERENCE_KEY], HONEST_WORK)
            works |= dict.fromkeys(world.build_keys(f"sybil-{numbers}", sybil_count), sybil_work)
        study.run_round(works)
    check_money(study)
    assert study.vested_amounts.total() == study.sum_vested([*KEYS, REFERENCE_KEY])
    validator_amount = sum(record.header.validator_reward for record in study.records)
    return numbers, study.sum_vested(KEYS), validator_amount


def test_sybils_that_fail_tests_lower_no_rate_and_take_no_round_of_total_budget():
    numbers, amount, _ = spend_budget(DIVERGED_COPY, 40)
    assert len(numbers) == 4
    assert amount / len(numbers) == pytest.approx(FULL_ROUND_PAY, rel=0.02)


def test_untested_sybils_lower_no_rate_and_take_no_round_of_total_budget():
    with mock.patch.object(world, "REFERENCE", replace(world.REFERENCE, excess=0)):
        numbers, amount, _ = spend_budget(FALSE_WORK, 40, reference_workers=())
    assert len(numbers) == 4
    assert amount / len(numbers) == pytest.approx(FULL_ROUND_PAY, rel=0.02)
