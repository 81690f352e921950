"""Free keys that fail a test hold back other keys' pay only until a few of them are audited."""

import pytest

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy
from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.ledger import backlog
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_claim_refunds import KEYS, SYBILS, forge_record
from tests.protocol.test_deferred_pay import DIVERGED_COPY, DIVERGED_WORK, check_money, sum_earned
from tests.support.simulation import create_pool

FLOOD_KEYS, NEWCOMERS = world.build_keys("flood", 100), world.build_keys("newcomer", 4)
WORKS = dict.fromkeys(KEYS, HONEST_WORK)
WORKER_REWARD = 9 * 10**5
FULL_SHARE = WORKER_REWARD // len(KEYS)


def create_study(**overrides):
    """Return a pool of 8 vetted keys, which pays for 4 and finishes at most 6 audits a round."""
    options = {"full_reward_worker_count": 4, "round_reward": 10**6, "certification_size": 2}
    options |= {"replays_per_validator": 4, "training": TrainingConfig(shard_sequence_count=256)}
    pool = create_pool(8, plateau_rounds=0, **options | overrides)
    pool.vet_workers(KEYS)
    return PayStudy(pool)


def run_until(study, is_done, max_round_count):
    while not is_done(study.records[-1]):
        assert len(study.records) < max_round_count
        study.run_round(WORKS)


def run_until_limited(flood_works, other_works=()):
    """Run a round for each of `flood_works` of 60 keys, and then until their claims are lowered."""
    study = create_study()
    for work in flood_works:
        study.run_round(WORKS | dict.fromkeys(FLOOD_KEYS[:60], work) | dict(other_works))
    run_until(study, lambda record: record.body.refund_inputs.withheld_amounts, 8)
    return study


def run_until_refund(study, flood_size):
    """Run a flood beside false pending updates, and then until the first refund.

    Return the flood's record, an honest key, and the sum of its claim and its refund.
    """
    flood = dict.fromkeys(FLOOD_KEYS[:flood_size], DIVERGED_COPY)
    flood |= dict.fromkeys(SYBILS[:8], FALSE_WORK)
    record = study.run_round(WORKS | dict.fromkeys(KEYS[:4], DIVERGED_WORK) | flood)
    claims = {item.commit.key: item.deferred_reward for item in record.body.updates}
    key = max(KEYS, key=claims.get)
    run_until(study, lambda item: item.header.refunded_amount, len(study.records) + 11)
    refund = sum(item.refunded for item in study.records[-1].body.transfers if item.key == key)
    return record, key, claims[key] + refund


def check_final_pay(study, key):
    study.run_remaining_audits()
    check_money(study)
    round_count = sum(key in sum_earned([record]) for record in study.records)
    assert study.vested_amounts[key] == pytest.approx(FULL_SHARE * round_count, abs=50)
    assert not study.sum_vested([*FLOOD_KEYS, *SYBILS])


def test_flood_delays_only_a_twentieth_of_the_pay_beyond_the_first_refund():
    _, key, amount = run_until_refund(study := create_study(), 100)
    assert amount >= 0.95 * FULL_SHARE - 50 and len(study.records) <= 8
    assert len(study.pool.machine.pool.vesting.claims) > 80
    check_final_pay(study, key)


def test_known_flood_holds_only_a_twentieth_of_its_round():
    study = create_study()
    study.run_round(dict.fromkeys(world.build_keys("first-flood", 60), DIVERGED_COPY))
    while study.run_round({}).body.opening.max_suspect_percent == 100:
        assert len(study.records) < 5
    record, key, amount = run_until_refund(study, 100)
    assert record.body.opening.max_suspect_percent == 5
    assert amount >= 0.95 * FULL_SHARE - 10
    assert len(study.pool.machine.pool.vesting.claims) > 50
    check_final_pay(study, key)


@pytest.mark.parametrize("flood_size", [10, 30])
def test_few_noise_keys_are_all_audited_before_the_first_refund(flood_size):
    study = create_study()
    *_, amount = run_until_refund(study, flood_size)
    assert amount == pytest.approx(FULL_SHARE, abs=10)
    assert not any(record.body.refund_inputs.withheld_amounts for record in study.records)


def test_launch_with_mostly_failed_tests_and_some_cheaters_pays_one_rate():
    study, keys = create_study(), world.build_keys("newcomer", 52)
    works = dict.fromkeys(SYBILS[:3], DIVERGED_COPY._replace(gain_ratio=3))  # audited first
    study.run_round(WORKS | works | dict.fromkeys(keys, DIVERGED_WORK))
    study.run_remaining_audits()
    amounts = [study.vested_amounts[key] for key in (*KEYS, *keys)]
    assert amounts == pytest.approx([WORKER_REWARD // 60] * 60, abs=10)
    check_money(study)


@pytest.mark.parametrize("backlog_round_count", [0, 100], ids=["shared", "separate"])
def test_lowered_honest_claim_gets_the_rest_after_the_flood(monkeypatch, backlog_round_count):
    monkeypatch.setattr(backlog, "MAX_AUDIT_BACKLOG_ROUNDS", backlog_round_count)
    key, work = NEWCOMERS[0], DIVERGED_WORK._replace(gain_ratio=0.3)
    study = run_until_limited([DIVERGED_COPY] * 2, {key: work})
    assert study.records[-1].body.refund_inputs.withheld_amounts[key]
    study.run_remaining_audits()
    credits = {item.commit.key: item.credit for item in study.records[0].body.updates}
    expected = 2 * WORKER_REWARD * credits[key] / sum(map(credits.get, (key, *KEYS)))
    assert study.vested_amounts[key] == pytest.approx(expected, rel=0.01)
    check_money(study)


def test_claims_of_proven_keys_are_not_lowered():
    study = create_study()
    works = dict.fromkeys(NEWCOMERS, DIVERGED_WORK._replace(gain_ratio=0.3))
    study.run_round(WORKS | dict.fromkeys(FLOOD_KEYS, DIVERGED_COPY) | works)
    study.pool.vet_workers(NEWCOMERS[:2])
    run_until(study, lambda record: record.body.refund_inputs.withheld_amounts, 8)
    assert study.records[-1].body.refund_inputs.withheld_amounts.keys() & NEWCOMERS == {
        *NEWCOMERS[2:]
    }
    check_money(study)


def test_flood_takes_no_more_than_a_restore_has_left_of_a_claim():
    study = create_study()
    record = study.run_round(WORKS | dict.fromkeys(FLOOD_KEYS, DIVERGED_COPY))
    state, amount = study.pool.machine.pool, sum_earned([record])[FLOOD_KEYS[0]]
    study.pool.propose_entry(entries.SkipRounds(state.next_round_number + 2))
    state.add_lost_payments(dict.fromkeys(FLOOD_KEYS[:50], amount - 10))
    run_until(study, lambda item: item.body.refund_inputs.withheld_amounts, 8)
    assert min(study.records[-1].body.refund_inputs.withheld_amounts.values()) == 9
    check_money(study)


@pytest.fixture(scope="module")
def limited_study():
    return run_until_limited([DIVERGED_COPY])


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (lambda amounts: {key: item + 1 for key, item in amounts.items()}, "withheld_amounts"),
        (lambda amounts: {key: -item for key, item in amounts.items()}, "can lose"),
        (lambda amounts: amounts | {KEYS[0]: 1}, "can lose"),
    ],
    ids=["larger", "negative", "vetted"],
)
def test_verify_rejects_forged_withheld_amounts(limited_study, change, expected):
    path = "refund_inputs.withheld_amounts"
    assert expected in forge_record(limited_study, lambda x: x.withheld_amounts, path, change)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flood-delays-honest-pay")
def test_flood_of_failed_tests_does_not_delay_the_refund_of_other_claims():
    *_, amount = run_until_refund(create_study(), 100)
    assert amount == pytest.approx(FULL_SHARE, abs=10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flood-lowers-failed-tests")
def test_newcomers_failed_tests_earn_the_common_rate_beside_a_flood():
    study = run_until_limited([DIVERGED_COPY])
    keys = world.build_keys("vetted", 4)
    study.pool.vet_workers(keys)
    study.run_round(
        WORKS | dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(NEWCOMERS, DIVERGED_WORK)
    )
    study.run_remaining_audits()
    assert study.vested_amounts[NEWCOMERS[0]] == pytest.approx(
        study.vested_amounts[keys[0]], abs=10
    )
