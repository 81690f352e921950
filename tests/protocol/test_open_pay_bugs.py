"""Promises about pay that the state machine does not keep yet."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.protocol.training.procedure import TrainingConfig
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="claims-lose-room")
def test_total_budget_covers_a_newcomer_whose_first_update_fails_a_test():
    keys, training = world.build_keys("worker", 30), TrainingConfig(shard_sequence_count=8192)
    options = {"round_reward": 10**6, "total_budget": 10**6, "full_reward_worker_count": 10}
    study = PayStudy(create_pool(8, training=training, **options))
    study.pool.vet_workers(keys[3:])
    works = dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(keys[:3], Work(divergence_ratio=4.2))
    updates = study.run_round(works).body.updates
    study.run_remaining_audits()
    assert study.sum_vested(keys) == sum(item.reward + item.deferred_reward for item in updates)
