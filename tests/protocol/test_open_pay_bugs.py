"""Promises about pay that the state machine does not keep yet."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy
from devtools.simulation import world
from tests.support.simulation import create_pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K21")
def test_no_key_vests_more_than_its_honest_updates_earned():
    study, keys = PayStudy(create_pool(8, replays_per_validator=2)), world.build_keys("worker", 60)
    honest_amounts = dict.fromkeys(keys, 0)
    for work in [FALSE_WORK, *[HONEST_WORK] * 7]:
        for update in study.run_round(dict.fromkeys(keys, work)).body.updates:
            honest_amounts[update.commit.key] += update.reward * (work is HONEST_WORK)
    study.run_remaining_audits()
    assert sum(study.vested_amounts[key] > honest_amounts[key] for key in keys) == 0
