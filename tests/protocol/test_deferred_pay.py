"""An update that fails a statistical test is paid if, and only if, an audit of its claim passes."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.pay_study import HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.protocol import entries
from hearthline.protocol.ledger.suspects import FAILED_AUDIT_COST
from hearthline.protocol.scoring.decisions import DeferralReason, NoWeightReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_pay import create_study, get_rewards, list_problems
from tests.support.simulation import create_pool

KEYS, (REFERENCE_KEY,) = world.build_keys("worker", 30), world.build_keys("reference", 1)
SYBILS = world.build_keys("sybil", 100)
DIVERGED_WORK = Work(divergence_ratio=4.2)
DIVERGED_COPY = DIVERGED_WORK._replace(content="copy")


def run_rounds(works, reference_work=HONEST_WORK, **overrides):
    """Run one round for each of `works`, in which no replay finishes before its update's score."""
    defaults = {
        "training": TrainingConfig(shard_sequence_count=2048),
        "reference_workers": (REFERENCE_KEY,),
        "full_reward_worker_count": 100,
        "replays_per_validator": 2,
    }
    study = create_study(8, **defaults | overrides)
    for work in works:
        study.run_round(dict.fromkeys(KEYS, work) | {REFERENCE_KEY: reference_work})
    return study


def sum_earned(records):
    amounts = Counter()
    for update in (item for record in records for item in record.body.updates):
        amounts[update.commit.key] += update.reward + update.deferred_reward
    return amounts


def check_money(study):
    """Check that each spent unit is pending, vested or a validator's, and that `verify` agrees."""
    status, vesting = study.pool.machine.get_status(), study.pool.machine.pool.vesting
    validator_amount = sum(record.header.validator_reward for record in study.records)
    assert status.spent_amount == (
        status.pending_amount + study.vested_amounts.total() + validator_amount
    )
    assert status.pending_amount == sum(item.amount for item in vesting.accounts.values())
    amounts = [*(item.amount for item in vesting.claims.values()), *vesting.waived_amounts.values()]
    assert status.deferred_amount == sum(amounts)
    assert list_problems(study) == []


def test_honest_updates_vest_in_full_whether_deferred_or_pending():
    study = run_rounds([HONEST_WORK, DIVERGED_WORK] * 2)
    updates = [item for item in study.records[1].body.updates if item.commit.key in KEYS]
    assert {(item.deferral_reason, item.reward, item.deferred_reward) for item in updates} == {
        (DeferralReason.HARMFUL, 0, get_rewards(study.records[1])[REFERENCE_KEY])
    }
    check_money(study)
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def test_false_update_is_not_merged_and_does_not_vest_by_the_audit_of_another():
    study = run_rounds([DIVERGED_COPY, *[HONEST_WORK] * 3])
    study.run_remaining_audits()
    honest_amounts = sum_earned(study.records[1:])
    assert [key for key in KEYS if study.vested_amounts[key] > honest_amounts[key]] == []
    assert study.records[0].header.accepted_count == 1
    assert not any(record.header.released_amount for record in study.records)
    check_money(study)


def test_half_of_a_claim_for_several_updates_needs_a_second_audit():
    study = run_rounds([DIVERGED_WORK] * 7, replays_per_validator=8)  # beyond the audits' room
    study.run_remaining_audits()
    transfers = [item for record in study.records for item in record.body.transfers]
    shares = {round(item.vested / item.released, 3) for item in transfers if item.released}
    assert 0.5 in shares <= {0.5, 1} and study.vested_amounts == sum_earned(study.records)


def test_round_without_any_weight_keeps_its_model_and_pays():
    study = run_rounds([DIVERGED_WORK], Work(gain_ratio=-1))
    (record,) = study.records
    assert record.header.model.digest == record.body.opening.model.digest
    assert {item.no_weight_reason for item in record.body.updates} == {
        NoWeightReason.UNVETTED,
        NoWeightReason.NO_GAIN,
    }
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned([record]) and len(+study.vested_amounts) == 31
    check_money(study)


def test_in_round_replay_merges_and_pays_only_the_honest_update():
    study = create_study(3, reference_workers=(REFERENCE_KEY,))
    works = {REFERENCE_KEY: HONEST_WORK, KEYS[0]: DIVERGED_WORK, KEYS[1]: DIVERGED_COPY}
    updates = study.run_round(works).body.updates
    results = {item.commit.key: (item.weight, item.reward) for item in updates}
    assert results[KEYS[0]] == results[REFERENCE_KEY] > results[KEYS[1]] == (0, 0)


def run_beside_sybils(sybil_count, round_count, **overrides):
    study = create_study(8, full_reward_worker_count=10, **overrides)
    for number in range(round_count):
        sybils = world.build_keys(f"sybil-{number}", sybil_count)
        study.run_round(dict.fromkeys(KEYS, HONEST_WORK) | dict.fromkeys(sybils, DIVERGED_COPY))
    return study


def test_claims_of_sybils_cost_no_pay_and_take_only_their_share_of_the_audits():
    control, study = (run_beside_sybils(count, 6) for count in (0, 60))
    for record, expected in zip(study.records[2:], control.records[2:], strict=True):
        amounts, expected_amounts = sum_earned([record]), sum_earned([expected])
        assert all(amounts[key] >= 0.75 * expected_amounts[key] - 1 for key in KEYS)
    results = Counter(
        audit.is_passed
        for record in study.records
        for audit in record.body.audits
        if audit.target.round_number < record.header.round_number
    )
    assert 0 < results[False] <= 4 + results[True] // FAILED_AUDIT_COST
    check_money(study)
    study.run_remaining_audits()
    assert +study.vested_amounts == pytest.approx(sum_earned(control.records), abs=20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flood-delays-honest-pay")
def test_claims_of_sybils_dilute_no_pay_before_their_audits():
    control, study = (run_beside_sybils(count, 6) for count in (0, 60))
    assert all(sum_earned(study.records)[key] == sum_earned(control.records)[key] for key in KEYS)


def test_claim_of_a_vetted_key_does_not_expire():
    study = run_rounds([], slot_retention_rounds=1)
    study.pool.vet_workers(KEYS)
    study.run_round(dict.fromkeys(KEYS, Work(gain_ratio=-1)) | {REFERENCE_KEY: HONEST_WORK})
    assert study.records[0].header.deferred_count == len(KEYS)
    study.run_remaining_audits()
    assert len(study.records) > 5 and study.vested_amounts == sum_earned(study.records)


def test_released_pay_never_exceeds_the_rewards_of_all_rounds():
    study = create_study(8, round_reward=10**6)
    for work in (DIVERGED_WORK, *[HONEST_WORK] * 14):
        study.run_round(dict.fromkeys(KEYS, work))
    assert sum(record.header.released_amount for record in study.records) > 5 * 10**5
    assert study.pool.machine.get_status().spent_amount <= 15 * 10**6
    check_money(study)


def test_total_budget_below_the_deferred_pay_is_refused():
    options = {"round_reward": 10**6, "full_reward_worker_count": 10, "replays_per_validator": 8}
    study = run_rounds([DIVERGED_WORK] * 2, **options)
    machine = study.pool.machine
    budget = machine.pool.progress.committed_amount
    assert machine.get_status().deferred_amount > 15 * 10**5
    lowered = [
        entries.SetParameters(replace(machine.parameters, total_budget=x))
        for x in (budget - 1, budget)
    ]
    refusal, outcome = machine.apply_batch(entries.Batch(machine.time_ms, lowered, 0)).outcomes
    assert f"set at least {budget}" in refusal.message and outcome is None
    study.run_remaining_audits()
    assert machine.get_status().spent_amount == budget
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def test_waiver_releases_no_claim():
    study = run_rounds([DIVERGED_COPY])
    pool = study.pool
    pool.propose_entry(entries.SetParameters(replace(pool.machine.parameters, last_waived_round=1)))
    pool.offline = set(pool.validator_keys)
    study.run_remaining_audits()
    assert (+study.vested_amounts).keys() == {REFERENCE_KEY}
    check_money(study)


@pytest.mark.parametrize("is_vetted", [False, True])
def test_round_after_an_addition_defers_only_the_pay_of_newcomers(is_vetted):
    study = run_rounds([HONEST_WORK])
    pool = study.pool
    pool.propose_entry(entries.AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    pool.vet_workers(SYBILS[:20] * is_vetted)
    record = study.run_round(dict.fromkeys(SYBILS[:20], HONEST_WORK))
    expected = None if is_vetted else DeferralReason.UNTESTED
    assert {item.deferral_reason for item in record.body.updates} == {expected}
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)


def test_claim_that_a_lost_round_has_paid_is_not_released_again():
    study = run_rounds([DIVERGED_WORK])
    claims, machine = sum_earned(study.records), study.pool.machine
    paid_amounts = {KEYS[0]: claims[KEYS[0]], KEYS[1]: claims[KEYS[1]] // 3}
    study.pool.propose_entry(entries.SkipRounds(machine.pool.next_round_number + 2))
    machine.pool.add_lost_payments(paid_amounts)
    assert machine.pool.progress.claimed_amount == machine.get_status().deferred_amount
    while machine.pool.vesting.needs_audits:
        study.run_round({})
    assert all(study.vested_amounts[key] + paid_amounts.get(key, 0) == claims[key] for key in KEYS)
    assert list_problems(study) == []


def test_total_budget_keeps_room_for_honest_claims():
    options = {"round_reward": 10**6, "total_budget": 25 * 10**5, "full_reward_worker_count": 30}
    study = run_rounds([], **options)
    study.pool.vet_workers(KEYS)
    works = itertools.chain([DIVERGED_WORK], itertools.repeat(HONEST_WORK))
    while not study.pool.machine.pool.get_stop_reason():
        study.run_round(dict.fromkeys(KEYS, next(works)))
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    assert 15 * 10**5 < study.pool.machine.get_status().spent_amount <= 25 * 10**5
    check_money(study)


def test_total_budget_keeps_room_for_the_failed_test_of_a_newcomer_with_pending_pay():
    options = {"round_reward": 10**6, "total_budget": 32 * 10**5, "full_reward_worker_count": 30}
    study = run_rounds([HONEST_WORK, DIVERGED_WORK], **options)
    while not study.pool.machine.pool.get_stop_reason():
        study.run_round(dict.fromkeys(KEYS, HONEST_WORK))
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def spend_total_budget(sybil_count):
    """Return the rounds that train, and the pay of KEYS. New Sybils fail a test in each round."""
    options = {"round_reward": 10**6, "total_budget": 4 * 10**6, "slot_retention_rounds": 3}
    study = run_rounds([], full_reward_worker_count=31, replays_per_validator=8, **options)
    pool, round_count = study.pool, 0
    pool.vet_workers(KEYS)
    while not pool.machine.pool.get_stop_reason() or pool.machine.pool.vesting.needs_audits:
        works = {}
        if not pool.machine.pool.get_stop_reason():
            sybils = world.build_keys(f"sybil-{(round_count := round_count + 1)}", sybil_count)
            works = dict.fromkeys([*KEYS, REFERENCE_KEY], HONEST_WORK)
            works |= dict.fromkeys(sybils, DIVERGED_COPY)
        study.run_round(works)
    check_money(study)
    assert study.vested_amounts.total() == study.sum_vested([*KEYS, REFERENCE_KEY])
    return round_count, study.sum_vested(KEYS)


def test_claims_of_sybils_that_expire_soon_only_delay_the_rounds_that_total_budget_pays():
    assert spend_total_budget(60) == pytest.approx(spend_total_budget(0), rel=0.001)


def test_flood_of_failed_tests_evicts_no_untested_claim(monkeypatch):
    monkeypatch.setattr("hearthline.protocol.ledger.unaudited_claims.MAX_CLAIM_COUNT", 50)
    study = run_rounds([HONEST_WORK])
    pool, newcomers = study.pool, world.build_keys("newcomer", 30)
    pool.propose_entry(entries.AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    record = study.run_round(dict.fromkeys([*newcomers, REFERENCE_KEY], HONEST_WORK))
    assert record.header.deferred_count == len(newcomers)
    study.run_round(dict.fromkeys(SYBILS, DIVERGED_COPY) | {REFERENCE_KEY: HONEST_WORK})
    assert len(pool.machine.pool.vesting.claims) == 50
    study.run_remaining_audits()
    assert all(study.vested_amounts[key] == sum_earned([record])[key] for key in newcomers)


def test_claims_of_vetted_keys_evict_no_newcomers_claim(monkeypatch):
    monkeypatch.setattr("hearthline.protocol.ledger.unaudited_claims.MAX_CLAIM_COUNT", 10)
    study = run_rounds([])
    study.pool.vet_workers(KEYS[5:])
    study.run_round(dict.fromkeys(KEYS, DIVERGED_WORK))
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)


def release_pay_of_newcomers(work):
    """Return what vests for one round's `work` of six times as many keys as the reward covers."""
    keys, newcomers = world.build_keys("worker", 10), world.build_keys("newcomer", 60)
    training = TrainingConfig(shard_sequence_count=2048)  # so that the round replays none in time
    study = PayStudy(create_pool(8, full_reward_worker_count=10, training=training))
    study.pool.vet_workers(keys)
    study.run_round(dict.fromkeys(keys, HONEST_WORK) | dict.fromkeys(newcomers, work))
    study.run_remaining_audits()
    return study.sum_vested(newcomers)


def test_failing_a_test_on_purpose_does_not_raise_the_pay_of_trained_updates():
    expected = release_pay_of_newcomers(HONEST_WORK)
    assert release_pay_of_newcomers(Work(divergence_ratio=4.2)) <= expected


@pytest.mark.parametrize("work", [HONEST_WORK, DIVERGED_WORK], ids=["pending", "deferred"])
def test_pool_that_merges_nothing_starts_no_round_that_total_budget_cannot_pay(work):
    options = {"round_reward": 10**6, "total_budget": 19 * 10**5, "full_reward_worker_count": 30}
    study = run_rounds([], **options)
    study.pool.vet_workers(KEYS * (work is DIVERGED_WORK))
    headers = []
    while not study.pool.machine.pool.get_stop_reason():
        headers.append(study.run_round(dict.fromkeys(KEYS, work)).header)
    assert not headers[0].accepted_count
    assert min(header.worker_reward + header.deferred_amount for header in headers) > 8 * 10**5
    study.run_remaining_audits()
    assert study.vested_amounts == sum_earned(study.records)
    check_money(study)


def release_pay_beside_untested_copies(copy_count, work, *, is_vetted):
    """Return what vests for 30 keys' `work` in the round after an addition of data."""
    training = TrainingConfig(shard_sequence_count=8192)
    study = run_rounds([], full_reward_worker_count=30, training=training)
    pool = study.pool
    pool.vet_workers(KEYS * is_vetted)
    study.run_round({REFERENCE_KEY: HONEST_WORK})
    pool.propose_entry(entries.AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    copies = dict.fromkeys(SYBILS[:copy_count], Work("copy"))
    record = study.run_round(dict.fromkeys(KEYS, work) | copies)
    assert record.header.deferred_count == len(KEYS) + copy_count
    study.run_remaining_audits()
    check_money(study)
    return study.sum_vested(KEYS)


def test_untested_copies_do_not_dilute_the_claims_of_vetted_keys():
    expected = release_pay_beside_untested_copies(0, DIVERGED_WORK, is_vetted=True)
    assert release_pay_beside_untested_copies(60, DIVERGED_WORK, is_vetted=True) == expected > 0
