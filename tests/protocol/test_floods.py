"""Keys that cheat may delay the pay of honest newcomers whose updates fail a test."""

import pytest

from devtools.pay_study import HONEST_WORK, PayStudy
from devtools.simulation import world
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_claim_refunds import KEYS
from tests.protocol.test_deferred_pay import DIVERGED_COPY, DIVERGED_WORK, check_money
from tests.support.simulation import create_pool

FLOOD_KEYS, NEWCOMERS = world.build_keys("flood", 100), world.build_keys("newcomer", 52)
WORKS = dict.fromkeys(KEYS, HONEST_WORK)
LAUNCH_WORKS = WORKS | dict.fromkeys(NEWCOMERS, DIVERGED_WORK)
HIGH_GAIN_COPY = DIVERGED_COPY._replace(gain_ratio=3)  # whose claim is larger than an honest one
WORKER_REWARD = 9 * 10**5


def create_study():
    """Return a pool of 8 vetted keys, which pays for 4 and finishes at most 6 audits a round."""
    options = {"full_reward_worker_count": 4, "round_reward": 10**6, "certification_size": 2}
    options |= {"replays_per_validator": 4, "training": TrainingConfig(shard_sequence_count=256)}
    pool = create_pool(8, plateau_rounds=0, **options)
    pool.vet_workers(KEYS)
    return PayStudy(pool)


def check_common_rate(study, round_count):
    study.run_remaining_audits()
    amounts = [study.vested_amounts[key] for key in LAUNCH_WORKS]
    expected = round_count * WORKER_REWARD // len(LAUNCH_WORKS)
    assert amounts == pytest.approx([expected] * len(LAUNCH_WORKS), abs=10)
    assert not study.sum_vested(FLOOD_KEYS)
    check_money(study)


@pytest.mark.parametrize("cheater_count", [3, 6, 60])
def test_launch_with_mostly_failed_tests_and_some_cheaters_pays_one_rate(cheater_count):
    study = create_study()
    study.run_round(LAUNCH_WORKS | dict.fromkeys(FLOOD_KEYS[:cheater_count], HIGH_GAIN_COPY))
    check_common_rate(study, round_count=1)
