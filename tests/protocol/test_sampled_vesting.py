"""The limit of sampled vesting: a false update can vest, but cheating is a loss on average."""

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy
from devtools.simulation import world
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.simulation import create_pool

KEYS = world.build_keys("worker", 60)


def test_keys_that_cheat_beyond_the_audit_budget_can_gain_but_lose_in_total():
    study = PayStudy(create_pool(8, replays_per_validator=2))
    honest_amounts = dict.fromkeys(KEYS, 0)
    for work in [FALSE_WORK, *[HONEST_WORK] * 7]:
        for update in study.run_round(dict.fromkeys(KEYS, work)).body.updates:
            amount = update.reward + update.deferred_reward
            honest_amounts[update.commit.key] += amount * (work is HONEST_WORK)
    study.run_remaining_audits()
    assert any(study.vested_amounts[key] > honest_amounts[key] for key in KEYS)
    assert study.sum_vested(KEYS) < sum(honest_amounts.values())


def test_open_training_vests_whatever_passes_the_tests():
    study = PayStudy(create_pool(8, training=TrainingConfig(mode="open")))
    record = study.run_round(dict.fromkeys(KEYS, FALSE_WORK))
    assert study.sum_vested(KEYS) == record.header.worker_reward > 0
