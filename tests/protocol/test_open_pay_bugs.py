"""Promises about pay and work that the state machine does not keep yet."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy
from devtools.simulation import world
from tests.support.committees import run_hostile_round, run_round, split_results
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K20")
def test_large_pool_merges_no_false_update():
    copiers = world.build_keys("worker", 200)[::10]
    body = run_round(create_pool(12), 200, contents=dict.fromkeys(copiers, "copy")).body
    assert not any(update.weight for update in body.updates if update.commit.key in copiers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K21")
def test_no_key_vests_more_than_its_honest_updates_earned():
    study, keys = PayStudy(create_pool(8, replays_per_validator=2)), world.build_keys("worker", 60)
    honest_amounts = dict.fromkeys(keys, 0)
    for work in [FALSE_WORK, *[HONEST_WORK] * 7]:
        for update in study.run_round(dict.fromkeys(keys, work)).body.updates:
            honest_amounts[update.commit.key] += update.reward * (work is HONEST_WORK)
    study.run_remaining_audits()
    assert sum(study.vested_amounts[key] > honest_amounts[key] for key in keys) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K26")
def test_validators_that_force_reviews_are_ejected():
    pool = create_pool(40)
    colluders, _ = split_results(pool, run_hostile_round(pool, "force_reviews"))
    assert all(result.slashed for result in colluders)
