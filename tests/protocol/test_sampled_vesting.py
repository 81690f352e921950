"""Sampled vesting: cheating is a loss on average, but a false update can still vest."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy
from devtools.simulation import world
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.simulation import create_pool

KEYS = world.build_keys("worker", 60)


@pytest.fixture(scope="module")
def amounts():
    """Each key's vested pay and that of its honest updates, after one false update in eight."""
    study = PayStudy(create_pool(8, replays_per_validator=2))
    honest_amounts = dict.fromkeys(KEYS, 0)
    for work in [FALSE_WORK, *[HONEST_WORK] * 7]:
        for update in study.run_round(dict.fromkeys(KEYS, work)).body.updates:
            amount = update.reward + update.deferred_reward
            honest_amounts[update.commit.key] += amount * (work is HONEST_WORK)
    study.run_remaining_audits()
    return [(study.vested_amounts[key], honest_amounts[key]) for key in KEYS]


def test_keys_that_cheat_beyond_the_audit_budget_lose_in_total(amounts):
    assert sum(vested - honest for vested, honest in amounts) < 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="k21-false-update-vests")
def test_no_key_vests_more_than_its_honest_updates_earned(amounts):
    assert [vested for vested, honest in amounts if vested > honest] == []


def test_open_training_vests_whatever_passes_the_tests():
    study = PayStudy(create_pool(8, training=TrainingConfig(mode="open")))
    record = study.run_round(dict.fromkeys(KEYS, FALSE_WORK))
    assert study.sum_vested(KEYS) == record.header.worker_reward > 0
