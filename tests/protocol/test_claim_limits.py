"""The limits of deferred pay. Before its audit, nothing tells a newcomer's claim from a Sybil's."""

from unittest import mock

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from tests.protocol.test_deferred_pay import (
    DIVERGED_COPY,
    DIVERGED_WORK,
    KEYS,
    REFERENCE_KEY,
    check_money,
    run_rounds,
    sum_earned,
)

NEWCOMERS = world.build_keys("newcomer", 5)
ROUND_REWARD = 10**6
FULL_ROUND_PAY = 0.9 * ROUND_REWARD * 30 / 31  # of KEYS


@pytest.mark.parametrize(
    ("later_work", "is_paid"),
    [(None, False), (DIVERGED_WORK, False), (HONEST_WORK, True)],
    ids=["leaves", "fails again", "passes"],
)
def test_newcomers_claim_expires_behind_other_audits_unless_an_update_passes(later_work, is_paid):
    study = run_rounds([], slot_retention_rounds=2)
    study.pool.vet_workers(KEYS)
    for work in (DIVERGED_WORK, later_work, later_work):
        newcomers = dict.fromkeys(NEWCOMERS if work else (), work)
        study.run_round(dict.fromkeys([*KEYS, REFERENCE_KEY], HONEST_WORK) | newcomers)
    study.run_remaining_audits()
    earned_amount = sum(map(sum_earned(study.records).get, NEWCOMERS))
    assert earned_amount > 0 and study.sum_vested(NEWCOMERS) == earned_amount * is_paid
    check_money(study)


def spend_budget(sybil_work, sybil_count, **overrides):
    """Return the numbers of the rounds that train, and the pay of KEYS and of the validators."""
    options = {"round_reward": ROUND_REWARD, "total_budget": 4 * ROUND_REWARD} | overrides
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


def test_sybils_that_fail_tests_pause_the_last_rounds_but_lower_no_rate():
    numbers, amount, _ = spend_budget(DIVERGED_COPY, 40)
    assert numbers[-1] > 2 * len(numbers)
    assert amount / len(numbers) == pytest.approx(FULL_ROUND_PAY, rel=0.02)


def test_audits_of_untested_sybils_spend_the_budget_of_a_round():
    with mock.patch.object(world, "REFERENCE", replace(world.REFERENCE, excess=0)):
        numbers, amount, validator_amount = spend_budget(FALSE_WORK, 40, reference_workers=())
    assert len(numbers) == 3 and validator_amount > ROUND_REWARD // 4
    assert amount / len(numbers) == pytest.approx(FULL_ROUND_PAY, rel=0.02)
