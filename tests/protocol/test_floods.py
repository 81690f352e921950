"""Keys that cheat may delay the pay of honest newcomers whose updates fail a test."""

import pytest

from devtools.pay_study import HONEST_WORK, PayStudy
from devtools.simulation import world
from hearthline.protocol.ledger.periods import DilutedPeriod
from hearthline.protocol.ledger.refunds import FLOOD_SCORE, RefundLedger
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_claim_refunds import FLOOD_KEYS, KEYS
from tests.protocol.test_deferred_pay import DIVERGED_COPY, DIVERGED_WORK, check_money
from tests.support.simulation import create_pool

NEWCOMERS = world.build_keys("newcomer", 52)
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


@pytest.mark.parametrize("cheater_count", [1, 6, 20])
def test_cheaters_do_not_limit_the_later_rounds_of_a_launch(cheater_count):
    study = create_study()
    study.run_round(LAUNCH_WORKS | dict.fromkeys(FLOOD_KEYS[:cheater_count], HIGH_GAIN_COPY))
    for _ in range(3):
        study.run_round(LAUNCH_WORKS)
    check_common_rate(study, round_count=4)


def test_passed_audits_end_the_limit_of_a_flood():
    study = create_study()
    study.run_round(LAUNCH_WORKS)
    refunds = study.pool.machine.pool.vesting.refunds
    refunds.flood_score, refunds.periods[0].has_failed_suspect = 2 * FLOOD_SCORE, True
    percents = [study.run_round({}).body.opening.max_suspect_percent for _ in range(4)]
    assert (percents[0], percents[-1]) == (25, 100) and refunds.list_suspect_keys()


def test_few_noise_keys_are_all_audited_beside_lasting_work():
    study = create_study()
    study.run_round(WORKS | dict.fromkeys(FLOOD_KEYS[:30], DIVERGED_COPY))
    for _ in range(12):
        assert study.run_round(WORKS).body.opening.max_suspect_percent == 100
    assert sum(record.header.failed_audit_count for record in study.records) == 30
    assert any(record.header.refunded_amount for record in study.records)


@pytest.mark.parametrize(("amount", "expected"), [(399, 100), (400, 25), (799, 25), (800, 1)])
def test_flood_that_passed_audits_hide_holds_a_bounded_amount(amount, expected):
    ledger = RefundLedger([DilutedPeriod(1, suspect_amount=amount, has_failed_suspect=True)])
    assert ledger.compute_max_suspect_percent(round_reward=100) == expected
