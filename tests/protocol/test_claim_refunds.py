"""An honest claim is paid, in the end, what it would have been paid without the false updates."""

import pytest
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import histories, world
from hearthline.protocol import entries
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.entries import SetParameters
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.shards import Shard
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_deferred_pay import (
    DIVERGED_COPY,
    DIVERGED_WORK,
    check_money,
    release_pay_beside_untested_copies,
    sum_earned,
)
from tests.protocol.test_evidence import change_value
from tests.protocol.test_vesting import SEED
from tests.support.operations import sign_record
from tests.support.simulation import create_pool

KEYS, SYBILS = world.build_keys("worker", 8), world.build_keys("sybil", 16)
FLOOD_KEYS = world.build_keys("flood", 100)
FULL_SHARE = 9 * 10**5 // len(KEYS)
TRAINING = TrainingConfig(shard_sequence_count=8192)  # so that a round replays no update in time


def run_mixed_round(sybil_work, vetted_keys=(), sybils=SYBILS, **overrides):
    """Run a round in which half of `KEYS` fail a test, beside `sybils`; it pays for 4 keys."""
    defaults = {"full_reward_worker_count": 4, "round_reward": 10**6, "training": TRAINING}
    study = PayStudy(create_pool(8, plateau_rounds=0, **defaults | overrides))
    study.pool.vet_workers(vetted_keys)
    works = dict.fromkeys(KEYS, HONEST_WORK) | dict.fromkeys(KEYS[:4], DIVERGED_WORK)
    study.run_round(works | dict.fromkeys(sybils, sybil_work))
    pool = study.pool
    state = decode_state(pool.machine.get_checkpoint())
    assert state == pool.machine.pool
    pool.machine = StateMachine(pool.genesis_json, pool.secret, state)
    return study


def finish_audits(study):
    study.run_remaining_audits()
    check_money(study)
    assert not study.pool.machine.pool.vesting.refunds.periods
    assert not study.sum_vested([*SYBILS, *FLOOD_KEYS])
    return [study.vested_amounts[key] for key in KEYS]


def test_untested_copies_do_not_dilute_the_claims_of_honest_newcomers():
    expected = release_pay_beside_untested_copies(0, HONEST_WORK, is_vetted=False)
    assert release_pay_beside_untested_copies(60, HONEST_WORK, is_vetted=False) >= 0.99 * expected


@pytest.mark.parametrize(
    ("sybil_work", "vetted_keys"),
    [(DIVERGED_COPY, ()), (FALSE_WORK, KEYS), (DIVERGED_COPY, (*KEYS, *SYBILS))],
    ids=["suspect", "pending", "vetted"],
)
def test_false_updates_neither_lower_nor_raise_a_claim(sybil_work, vetted_keys):
    study, expected = run_mixed_round(sybil_work, vetted_keys), 9 * 10**5 // len(KEYS)
    assert study.records[0].header.deferred_count >= 4
    assert all(sum_earned(study.records)[key] < 0.4 * expected for key in KEYS[:4])
    assert finish_audits(study) == pytest.approx([expected] * len(KEYS), abs=10)


def test_total_budget_covers_the_claims_of_a_last_round_with_more_work_than_reward():
    keys, training = world.build_keys("worker", 30), TrainingConfig(shard_sequence_count=2048)
    options = {"round_reward": 10**6, "total_budget": 12 * 10**5, "full_reward_worker_count": 10}
    study = PayStudy(create_pool(8, training=training, **options))
    study.pool.vet_workers(keys)
    works = dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(keys[:15], Work(divergence_ratio=4.2))
    updates = study.run_round(works).body.updates
    study.run_remaining_audits()
    assert study.sum_vested(keys) == sum(item.reward + item.deferred_reward for item in updates)
    assert study.sum_vested(keys) == pytest.approx(9 * 10**5, abs=len(keys))
    check_money(study)


def test_total_budget_covers_a_newcomer_whose_first_update_fails_a_test():
    keys, training = world.build_keys("worker", 30), TrainingConfig(shard_sequence_count=8192)
    options = {"round_reward": 10**6, "total_budget": 10**6, "full_reward_worker_count": 10}
    study = PayStudy(create_pool(8, training=training, **options))
    study.pool.vet_workers(keys[3:])
    works = dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(keys[:3], Work(divergence_ratio=4.2))
    updates = study.run_round(works).body.updates
    study.run_remaining_audits()
    assert study.sum_vested(keys) == sum(item.reward + item.deferred_reward for item in updates)
    assert study.vested_amounts[keys[0]] == study.vested_amounts[keys[-1]]
    check_money(study)


def test_false_claims_take_no_pay_of_the_last_round():
    options = {"vetted_keys": (*KEYS, *SYBILS), "total_budget": 8 * 10**5, "validator_percent": 0}
    study = run_mixed_round(DIVERGED_COPY, **options)
    expected = [10**5] * len(KEYS)  # without Sybils
    assert sum_earned(study.records)[KEYS[-1]] < 0.9 * expected[-1]
    while study.pool.machine.pool.vesting.needs_audits:
        assert study.pool.machine.pool.get_stop_reason()
        study.run_round({})
    assert finish_audits(study) == pytest.approx(expected, abs=10)


def test_waiver_vests_no_refund_of_an_unaudited_claim():
    study = run_mixed_round(DIVERGED_COPY)
    pool = study.pool
    pool.propose_entry(entries.SetParameters(replace(pool.machine.parameters, last_waived_round=1)))
    pool.offline = set(pool.validator_keys)
    assert finish_audits(study)[:4] == [0] * 4


def test_refund_that_a_lost_round_has_paid_is_not_paid_again():
    expected = finish_audits(run_mixed_round(DIVERGED_COPY))
    study = run_mixed_round(DIVERGED_COPY)
    machine, claim = study.pool.machine, sum_earned(study.records)[KEYS[0]]
    paid_amounts = {KEYS[0]: expected[0], KEYS[1]: claim, KEYS[2]: claim + 1000}
    study.pool.propose_entry(entries.SkipRounds(machine.pool.next_round_number + 2))
    machine.pool.add_lost_payments(paid_amounts)
    amounts = finish_audits(study)
    totals = [x + paid_amounts.get(key, 0) for key, x in zip(KEYS, amounts, strict=True)]
    assert all(0 <= x - total <= 1 for x, total in zip(expected, totals, strict=True))  # rounding


@pytest.mark.parametrize(("vested_amount", "expected"), [(0, 50), (25, 25), (50, 0)])
def test_share_that_has_vested_is_not_refunded_when_its_key_fails(vested_amount, expected):
    ledger = RefundLedger()
    awards = [Award(AuditTarget(1, Shard(key, "", 1), b""), 50, 50) for key in KEYS[:2]]
    list(ledger.add_awards_in_slices(1, SEED, awards, [], 100))
    ledger.forfeit_claims(KEYS[1], 50 - vested_amount)
    refunds = ledger.issue_refunds(2, SEED, ledger.build_inputs(*[lambda key, number: False] * 2))
    assert sum(refund.amount for refund in refunds) == expected


@pytest.fixture(scope="module")
def flooded_study():
    """Sybils' claims expire, since `total_budget` needs their room once some have failed."""
    options = {"slot_retention_rounds": 1, "replays_per_validator": 2, "total_budget": 10**8}
    options["full_reward_worker_count"] = 8
    study = run_mixed_round(DIVERGED_COPY, sybils=FLOOD_KEYS[:28], **options)
    works = dict.fromkeys(KEYS, HONEST_WORK)
    for _ in range(3):
        study.run_round(works)
    machine = study.pool.machine
    budget = machine.pool.progress.spent_amount + machine.pool.progress.claimed_amount
    study.pool.propose_entry(SetParameters(replace(machine.parameters, total_budget=budget)))
    finish_audits(study)
    return study


def test_expired_claims_are_refunded_to_the_others(flooded_study):
    records = flooded_study.records
    expired_keys = {key for item in records for key in item.body.refund_inputs.expired_keys}
    audits = [audit for item in records for audit in item.body.audits if not audit.is_passed]
    failed_keys = {audit.target.shard.worker for audit in audits}
    assert set() < expired_keys == {*FLOOD_KEYS[:28]} - failed_keys
    claim, total = sum_earned(records[:1])[KEYS[0]], sum_earned(records)[KEYS[0]]
    refund = flooded_study.vested_amounts[KEYS[0]] - total
    assert claim < claim + refund == pytest.approx(9 * 10**5 // len(KEYS), abs=10)


def forge_record(study, is_selected, path, change):
    """Return the problems after a change of the first record whose `RefundInputs` are selected."""
    pool, records = study.pool, study.records
    index = next(i for i, item in enumerate(records) if is_selected(item.body.refund_inputs))
    record = change_value(records[index], f"body.{path}", change)
    record = sign_record(record, pool.secret, pool.machine.pool_id)
    return " ".join(histories.list_problems(pool.genesis_json, [*records[:index], record]))


def raise_refunds(transfers):
    return [replace(item, refunded=item.refunded + bool(item.refunded)) for item in transfers]


@pytest.mark.parametrize(
    ("field", "path", "change", "expected"),
    [
        (None, "refund_inputs.claim_amount", lambda x: x + 1, "claim_amount"),
        (None, "refund_inputs.waived_claims", lambda _: ((KEYS[0], 1, 1),), "no waived claim"),
        (None, "refund_inputs.prepaid_amounts", lambda _: {KEYS[0]: -1}, "negative"),
        (None, "refund_inputs.prepaid_amounts", lambda _: {KEYS[0]: 1}, "no restore"),
        (None, "opening.max_suspect_percent", lambda _: 99, "max_suspect_percent"),
        ("expired_keys", "refund_inputs.claim_period_indexes", lambda _: (7,), "repriced periods"),
        ("expired_keys", "refund_inputs.expired_amounts", lambda x: (*x[1:], 1), "can expire"),
        ("claim_period_indexes", "transfers", raise_refunds, "differs by 1"),
        (None, "refund_inputs.claim_period_indexes", lambda _: (0,), "repriced periods"),
        (None, "refund_inputs.expired_keys", lambda _: (SYBILS[0],), "can expire"),
        ("expired_keys", "refund_inputs.expired_keys", lambda x: (*x, KEYS[0]), "can expire"),
        (None, "opening.remaining_budget", lambda x: x - 1, "remaining_budget"),
        (None, "opening.remaining_budget", lambda x: x + 1, "remaining_budget"),
        (None, "opening.remaining_budget", lambda _: None, "remaining_budget"),
    ],
)
def test_verify_rejects_a_forged_refund_input(flooded_study, field, path, change, expected):
    def is_selected(inputs):
        return field is None or getattr(inputs, field)

    assert expected in forge_record(flooded_study, is_selected, path, change)


def test_verify_rejects_shared_audits_although_separate_ones_fit():
    study = run_mixed_round(DIVERGED_COPY, replays_per_validator=2, full_reward_worker_count=8)
    path = "refund_inputs.has_separate_claims"
    assert "share audits" in forge_record(study, lambda _: True, path, lambda _: False)


def run_until_refund(is_flood_known):
    """Run a flood of failed tests until the first refund, which false pending updates cause.

    Return the study, the flood's record, an honest key, and the sum of its claim and its refund.
    """
    options = {"full_reward_worker_count": 4, "round_reward": 10**6, "certification_size": 2}
    training = TrainingConfig(shard_sequence_count=256)
    pool = create_pool(8, plateau_rounds=0, replays_per_validator=4, training=training, **options)
    pool.vet_workers(KEYS)
    study, works = PayStudy(pool), dict.fromkeys(KEYS, HONEST_WORK)
    if is_flood_known:
        study.run_round(dict.fromkeys(world.build_keys("first-flood", 60), DIVERGED_COPY))
        for _ in range(2):
            study.run_round({})
    flood = dict.fromkeys(FLOOD_KEYS, DIVERGED_COPY) | dict.fromkeys(SYBILS[:8], FALSE_WORK)
    record = study.run_round(works | dict.fromkeys(KEYS[:4], DIVERGED_WORK) | flood)
    claims = {item.commit.key: item.deferred_reward for item in record.body.updates}
    key = max(KEYS, key=claims.get)
    while not study.records[-1].header.refunded_amount:
        assert len(study.records) < 30
        study.run_round(works)
    assert len(pool.machine.pool.vesting.claims) > len(FLOOD_KEYS) // 2
    refund = sum(item.refunded for item in study.records[-1].body.transfers if item.key == key)
    return study, record, key, claims[key] + refund


def test_known_flood_of_failed_tests_delays_only_a_quarter_of_the_refunds():
    study, record, key, amount = run_until_refund(is_flood_known=True)
    assert record.body.opening.max_suspect_percent == 25
    assert amount >= 0.75 * FULL_SHARE - 10
    finish_audits(study)
    expected = FULL_SHARE * (1 + sum(bool(item.body.updates) for item in study.records[4:]))
    assert study.vested_amounts[key] == pytest.approx(expected, abs=50)
    assert not study.sum_vested(FLOOD_KEYS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flood-delays-honest-pay")
def test_flood_of_failed_tests_does_not_delay_the_refund_of_other_claims():
    *_, amount = run_until_refund(is_flood_known=False)
    assert amount == pytest.approx(FULL_SHARE, abs=10)
