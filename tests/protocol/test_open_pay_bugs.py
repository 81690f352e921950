"""Promises about pay that the state machine does not keep yet."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_deferred_pay import release_pay_beside_untested_copies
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
def test_total_budget_covers_the_claims_of_a_last_round_with_more_work_than_reward():
    keys, training = world.build_keys("worker", 30), TrainingConfig(shard_sequence_count=2048)
    options = {"round_reward": 10**6, "total_budget": 12 * 10**5, "full_reward_worker_count": 10}
    study = PayStudy(create_pool(8, training=training, **options))
    study.pool.vet_workers(keys)
    works = dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(keys[:15], Work(divergence_ratio=4.2))
    updates = study.run_round(works).body.updates
    study.run_remaining_audits()
    assert study.sum_vested(keys) == sum(item.reward + item.deferred_reward for item in updates)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="untested-copies-dilute-claims")
def test_untested_copies_do_not_dilute_the_claims_of_honest_newcomers():
    expected = release_pay_beside_untested_copies(0, HONEST_WORK, is_vetted=False)
    assert release_pay_beside_untested_copies(60, HONEST_WORK, is_vetted=False) >= 0.99 * expected
