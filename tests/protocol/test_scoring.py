"""The pure scoring rules: capacity, evidence, credit, rewards and the reference."""

from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hearthline.compat.v4 import rules as frozen_rules
from hearthline.protocol.arithmetic.merge import MAX_WEIGHT
from hearthline.protocol.committees.agreement import agree_on_measurements
from hearthline.protocol.committees.costs import PRODUCT_TOKEN_COUNT
from hearthline.protocol.committees.messages import encode_rows
from hearthline.protocol.committees.records import (
    Answers,
    AuditResult,
    AuditTarget,
    Evidence,
    LeafEvidence,
)
from hearthline.protocol.crypto import Signed, hash_tagged
from hearthline.protocol.genesis import BlobRef, DataSegment, ModelSpec
from hearthline.protocol.messages import Commit
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import (
    Deadlines,
    RoundBody,
    RoundChallenge,
    RoundOpening,
    UpdateResult,
)
from hearthline.protocol.scoring import explanations
from hearthline.protocol.scoring.credit import Credit, compute_credit
from hearthline.protocol.scoring.decisions import (
    DeferralReason,
    FallbackReason,
    NoWeightReason,
    ReplayVerdict,
    Standing,
)
from hearthline.protocol.scoring.declarations import (
    select_row_indexes,
    summarize_row_gains,
)
from hearthline.protocol.scoring.measurements import (
    MALFORMED_NORM,
    ROW_GAIN_UNIT,
    Measurement,
    Reference,
    ZeroReason,
)
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rewards import (
    PayInput,
    compute_validator_rewards,
    compute_worker_rewards,
)
from hearthline.protocol.scoring.rules import (
    compute_newcomer_capacity,
    compute_rules,
    compute_screening_capacity,
    list_scoring_warnings,
    plan_evidence,
)
from hearthline.protocol.shards import Shard
from hearthline.protocol.training.procedure import ScheduleState, TrainingConfig
from hearthline.protocol.training.schedule import compute_procedure

SPEC = ModelSpec("test", {}, 16, 16, (), (), 20, sequence_length=64, batch_sequence_count=64)
PARAMETERS = Parameters(
    training=TrainingConfig(shard_sequence_count=64), reference_workers=("reference",)
)
TYPICAL = Measurement(80_000, 40_000_000, 60_000_000, 240_000_000, 100_000_000)
REFERENCE = Reference(
    max_update_norm=100_000,
    gain=TYPICAL.gain,
    divergence=TYPICAL.divergence,
    excess=TYPICAL.excess,
    spread=TYPICAL.spread,
    sequence_count=64,
)


def build_opening(parameters=PARAMETERS, reference=REFERENCE, validator_count=7):
    return RoundOpening(
        round_number=1,
        previous_digest="",
        model=BlobRef("", 0),
        velocity=None,
        public_seed="",
        seed_digest="",
        deadlines=Deadlines(0, 0, 0, 0),
        capacity=parameters.max_workers,
        newcomer_capacity=compute_newcomer_capacity(SPEC, parameters, validator_count),
        ticket_bits=0,
        reward_budget=parameters.round_reward,
        validators=("",) * validator_count,
        data=(),
        parameters=parameters,
        reference=reference,
        schedule=ScheduleState(),
        procedure=compute_procedure(parameters, ScheduleState()),
    )


OPENING = build_opening()
RULES = compute_rules(SPEC, OPENING, 50)


def score_update(measurement, sequence_count=64, rules=RULES, **flags):
    defaults = {
        "has_false_row": False,
        "standing": Standing.ELIGIBLE,
        "verdict": None,
        "is_certified": True,
    }
    return compute_credit(rules, measurement, sequence_count, **defaults | flags)


def compute_rewards(opening, rules, credits):
    return compute_worker_rewards(opening, rules, [PayInput(item, 64) for item in credits]).pending


def advance_reference(
    measurements, audits=(), opening=OPENING, sequence_count=64, audited_round=1, evidence=None
):
    """Return the next reference. `measurements` and `audits` map from worker keys."""
    verdicts = {
        key: ReplayVerdict.PASSED if is_passed else ReplayVerdict.FAILED
        for key, is_passed in dict(audits if audited_round == 1 else ()).items()
    }
    updates = [
        UpdateResult(
            *(
                Signed(Commit(1, "", sequence_count), key, ""),
                None,
                0,
                row,
                False,
                (),
                None,
                0,
                0,
                0,
            ),
            replay=verdicts.get(key),
        )
        for key, row in measurements.items()
    ]
    body = RoundBody(
        opening=opening,
        seed="",
        challenge=RoundChallenge("", compute_rules(SPEC, opening, len(updates))),
        score_batches=(),
        step_batch=None,
        updates=updates,
        validators=[],
        juries=[],
        audits=[
            AuditResult(AuditTarget(audited_round, Shard(key, "", sequence_count), b""), is_passed)
            for key, is_passed in dict(audits).items()
        ],
        transfers=[],
        evidence=evidence or Evidence(),
    )
    return compute_next_reference(body)


@pytest.mark.parametrize(
    ("length", "batch_size"), [(64, 64), (128, 64), (128, 16), (2048, 4), (16, 8)]
)
@pytest.mark.parametrize("validator_count", [1, 4, 12, 400])
def test_evidence_keeps_its_floor_and_its_budget_up_to_the_capacity(
    length, batch_size, validator_count
):
    spec = replace(SPEC, sequence_length=length, batch_sequence_count=batch_size)
    capacity = compute_screening_capacity(spec, PARAMETERS, validator_count)
    for commit_count in np.geomspace(1, capacity, 40).round().astype(int).tolist():
        plan = plan_evidence(spec, PARAMETERS, validator_count, commit_count)
        assert plan.slice_sequence_count * plan.slice_length >= min(24, length)
        assert plan.row_check_percent >= 100
        budget = (PARAMETERS.scoring.evaluation_budget + 1) * spec.batch_token_count
        assert plan.tokens_per_validator <= budget


@pytest.mark.parametrize(("length", "batch_size"), [(64, 64), (128, 64), (128, 16)])
@pytest.mark.parametrize("validator_count", [4, 12, 40, 400])
def test_250_workers_per_validator_need_at_most_49_evaluations(length, batch_size, validator_count):
    spec = replace(SPEC, sequence_length=length, batch_sequence_count=batch_size)
    worker_count = 250 * validator_count
    screened_count = compute_screening_capacity(spec, PARAMETERS, validator_count)
    plan = plan_evidence(spec, PARAMETERS, validator_count, screened_count)
    product_tokens = PRODUCT_TOKEN_COUNT * PARAMETERS.committee_size * 250
    assert worker_count <= PARAMETERS.max_workers
    assert plan.tokens_per_validator + product_tokens <= 49 * spec.batch_token_count


@pytest.mark.parametrize("length", [64, 128])
@pytest.mark.parametrize("validator_count", [4, 40, 400])
def test_default_evidence_equals_that_of_version_2(length, validator_count):
    spec = replace(SPEC, sequence_length=length)
    old_parameters = replace(PARAMETERS, scoring=replace(PARAMETERS.scoring, evaluation_budget=25))
    for commit_count in (validator_count * count for count in (1, 10, 25, 50)):
        old = frozen_rules.plan_evidence(spec, old_parameters, validator_count, commit_count, 2)
        new = plan_evidence(spec, PARAMETERS, validator_count, commit_count)
        assert new[:4] == pytest.approx(old[:4], rel=0.02)


@pytest.mark.parametrize("commit_count", [50, 2000, 20_000, 100_000])
def test_unscreened_updates_save_their_evidence_down_to_a_row_and_its_slice(commit_count):
    spec, screened_count = replace(SPEC, sequence_length=128), min(6000, commit_count // 3)
    plan = plan_evidence(spec, PARAMETERS, 400, screened_count, commit_count - screened_count)
    assert plan[:5] == plan_evidence(spec, PARAMETERS, 400, min(20_000, commit_count))[:5]
    assert plan.row_check_percent >= 100 and plan.slice_length >= 85


def test_fewer_than_800_updates_are_screened_by_12_validators_of_a_large_model():
    spec = replace(SPEC, sequence_length=128, batch_sequence_count=16)
    assert (
        compute_screening_capacity(spec, PARAMETERS, 12)
        < 800
        <= compute_screening_capacity(SPEC, PARAMETERS, 12)
    )
    old_capacities = [
        frozen_rules.compute_capacity(item, PARAMETERS, 12, 3) for item in (spec, SPEC)
    ]
    assert old_capacities[0] < 3000 <= old_capacities[1]


def test_unrevealed_commits_do_not_change_honest_pay():
    honest = [
        TYPICAL._replace(
            gain=TYPICAL.gain * factor // 4, divergence=TYPICAL.divergence * factor // 4
        )
        for factor in range(1, 16)
    ]
    results = []
    for commit_count in (len(honest), OPENING.newcomer_capacity):
        rules = compute_rules(SPEC, OPENING, commit_count)
        credits = [score_update(measurement, rules=rules).credit for measurement in honest]
        results.append((rules.gradient_batch_count, compute_rewards(OPENING, rules, credits)))
    assert results[0] == results[1]
    assert min(results[0][1]) > 0


LIMITS = [  # the changed fields, has_false_row, and the test that fails
    ({}, False, None),
    ({"excess": TYPICAL.excess // 5}, False, DeferralReason.NOT_FROM_SHARD),
    ({}, True, DeferralReason.FALSE_ROW),
    ({"divergence": RULES.divergence_ceiling}, False, DeferralReason.HARMFUL),
    ({"gain": -RULES.gain_margin}, False, DeferralReason.NO_GAIN),
    ({"gain": 1 - RULES.gain_margin}, False, None),
]


@pytest.mark.parametrize(("fields", "has_false_row", "reason"), LIMITS)
def test_failed_test_defers_pay_unless_a_replay_reproduces_the_update(
    fields, has_false_row, reason
):
    measurement = TYPICAL._replace(**fields)
    result = score_update(measurement, has_false_row=has_false_row)
    assert (result.deferral_reason, result.zero_reason) == (reason, None) and result.credit
    assert bool(result.weight) == (reason is not DeferralReason.NO_GAIN)
    for verdict in (ReplayVerdict.PASSED, ReplayVerdict.CONFIRMED):
        replayed = score_update(measurement, has_false_row=has_false_row, verdict=verdict)
        assert replayed == replace(result, deferral_reason=None)


@pytest.mark.parametrize(("fields", "has_false_row", "reason"), LIMITS)
def test_failed_test_takes_pay_and_weight_under_open_training(fields, has_false_row, reason):
    options = {"has_false_row": has_false_row, "standing": Standing.UNVETTED}
    rules = replace(RULES, is_training_open=True)
    result = score_update(TYPICAL._replace(**fields), rules=rules, **options)
    assert bool(result.zero_reason) == bool(reason) != bool(result.credit)
    assert bool(result.credit) == bool(result.weight) and result.deferral_reason is None


@pytest.mark.parametrize(
    ("fields", "verdict", "reason"),
    [
        ({"norm": MALFORMED_NORM}, None, ZeroReason.INVALID),
        ({"norm": RULES.max_update_norm + 1}, ReplayVerdict.PASSED, ZeroReason.INVALID),
        ({}, ReplayVerdict.FAILED, ZeroReason.NOT_FROM_SHARD),
    ],
)
def test_only_exact_facts_take_pay_for_good(fields, verdict, reason):
    assert score_update(TYPICAL._replace(**fields), verdict=verdict) == Credit(reason)


@pytest.mark.parametrize("is_certified", [False, True])
@pytest.mark.parametrize("verdict", [None, *ReplayVerdict])
@pytest.mark.parametrize("standing", sorted(set(Standing) - {Standing.UNRECORDED}))
def test_weight_needs_a_replay_a_reference_key_or_a_certified_round(
    standing, verdict, is_certified
):
    result = score_update(TYPICAL, standing=standing, verdict=verdict, is_certified=is_certified)
    assert bool(result.weight) == (
        verdict in ("passed", "confirmed")
        or (standing == "reference" and verdict != "failed")
        or (standing == "eligible" and verdict is None and is_certified)
    )


def test_weight_stops_at_five_quarters_of_the_references_gain_but_credit_does_not():
    typical, capped, large = (
        score_update(TYPICAL._replace(gain=TYPICAL.gain * factor // 4)) for factor in (4, 5, 8)
    )
    assert typical.weight == pytest.approx(0.8 * MAX_WEIGHT, abs=1)
    assert capped.weight == large.weight == MAX_WEIGHT and large.credit == 2 * typical.credit


@pytest.mark.parametrize("sequence_count", [8, 64])
@pytest.mark.parametrize(
    "changes",
    [
        {"reference": replace(REFERENCE, excess=0)},
        {"data": (DataSegment(BlobRef("", 0), 1000, "", "", 10),) * 2},
    ],
    ids=["shard-test-off", "added-data"],
)
def test_untested_newcomer_gets_no_pending_pay_and_no_weight(changes, sequence_count):
    """Noise and copies look like this too, while the model learns a new script."""
    rules = compute_rules(SPEC, replace(OPENING, **changes), 50)
    update = TYPICAL._replace(gain=TYPICAL.gain + TYPICAL.excess, excess=0)
    result = score_update(update, sequence_count, rules, standing=Standing.UNVETTED)
    assert (result.deferral_reason, result.weight) == (DeferralReason.UNTESTED, 0)
    vetted = score_update(update, sequence_count, rules)
    assert vetted.deferral_reason is None and vetted.credit == result.credit > 0


def test_honest_outlier_keeps_its_credit_long_after_an_addition_in_another_script():
    """The values are those of an honest worker in round 62 of a pool with 28% Cyrillic text."""
    outlier = Measurement(TYPICAL.norm, *(value * 10**6 for value in (46, 880, 536, 301)))
    reference = replace(REFERENCE, gain=27 * 10**6, divergence=136 * 10**6)
    result = score_update(
        outlier, rules=compute_rules(SPEC, build_opening(reference=reference), 50)
    )
    assert (result.credit, result.deferral_reason) == (outlier.gain, DeferralReason.HARMFUL)
    assert result.weight == MAX_WEIGHT


@given(
    st.builds(Measurement, *5 * [st.integers(-(2**53), 2**53) | st.integers(0, 10**5)]),
    st.integers(0, 2**53),
)
def test_any_report_gives_a_valid_verdict_and_a_usable_reference(measurement, sequence_count):
    reference = advance_reference({"reference": measurement}, sequence_count=sequence_count)
    for rules in (RULES, compute_rules(SPEC, build_opening(reference=reference), 1)):
        result = score_update(measurement, sequence_count, rules)
        assert (result.zero_reason is None) == (result.credit > 0)
        assert (result.weight > 0) == (result.credit > 0 and result.no_weight_reason is None)
        assert result.weight <= MAX_WEIGHT


@pytest.mark.parametrize("key_count", [2, 4, 8])
def test_splitting_a_shard_among_keys_earns_no_more(key_count):
    # The reference lags a falling gain; near a plateau, a part gains more than the whole.
    for gain, percent in ((TYPICAL.gain // 2, 100), (RULES.gain_margin * 3 // 4, 130)):
        whole_credit = score_update(TYPICAL._replace(gain=gain)).credit
        part = TYPICAL._replace(norm=TYPICAL.norm // key_count, gain=gain * percent // 100)
        assert 0.7 < key_count * score_update(part, 64 // key_count).credit / whole_credit < 1


@pytest.mark.parametrize("fields", [{"excess": TYPICAL.spread // 2}, {"stale_round_count": 3}])
def test_shard_test_is_visibly_off_unless_references_separate(fields):
    opening = build_opening(reference=replace(REFERENCE, **fields))
    rules = compute_rules(SPEC, opening, 50)
    assert score_update(TYPICAL._replace(excess=-1), rules=rules).deferral_reason is None
    noise = TYPICAL._replace(gain=TYPICAL.gain // 30, excess=0)
    assert score_update(noise, rules=rules).deferral_reason is DeferralReason.NO_GAIN
    warning = list_scoring_warnings(SPEC, opening)[-1]
    assert "shard test is off" in warning
    assert ("reference_workers" in warning) == (opening.procedure.mode == "open")
    assert ("audit" in warning) == (opening.procedure.mode == "replayed")
    assert list_scoring_warnings(SPEC, OPENING) == []


def test_shard_test_is_on_for_short_shards_whose_gains_vary_widely():
    reference = replace(REFERENCE, sequence_count=16, spread=REFERENCE.excess)
    assert (
        compute_rules(SPEC, build_opening(reference=reference), 50).min_excess
        == REFERENCE.excess // 3
    )


def test_credit_grows_from_its_floor_with_the_gain_and_equals_it_beyond_the_margin():
    gains = [RULES.gain_margin * factor // 4 for factor in range(-4, 9)]
    credits = [score_update(TYPICAL._replace(gain=gain)).credit for gain in gains]
    floor = RULES.reference_credit // 16
    assert credits[0] == floor and all(np.diff([item for item in credits if item > floor]) > 0)
    assert credits[8:] == gains[8:]


@pytest.mark.parametrize("factor", [0.1, 10])
def test_limits_admit_honest_updates_of_a_changed_procedure(factor):
    reference = advance_reference({"reference": TYPICAL})
    training = replace(
        PARAMETERS.training, learning_rate=factor * PARAMETERS.training.learning_rate
    )
    changed = TYPICAL._replace(excess=TYPICAL.excess // 3, divergence=10 * TYPICAL.divergence)
    assert score_update(changed).deferral_reason is not None
    for _ in range(3):
        opening = build_opening(replace(PARAMETERS, training=training), reference)
        assert score_update(changed, rules=compute_rules(SPEC, opening, 50)).deferral_reason is None
        reference = advance_reference({"reference": changed}, opening=opening)


@pytest.mark.parametrize("honest_count", [0, 1, 3])
def test_one_replayed_key_does_not_move_the_reference_with_false_row_gains(honest_count):
    false_row = TYPICAL._replace(excess=-(10**12), spread=10**12)
    rows = {"false": false_row} | {f"honest-{index}": TYPICAL for index in range(honest_count)}
    reference = advance_reference(rows, dict.fromkeys(rows, True))
    assert (reference.excess, reference.spread) == (REFERENCE.excess, REFERENCE.spread)


@pytest.mark.parametrize(("honest_count", "is_followed"), [(0, True), (1, False)])
def test_reference_follows_only_a_divergence_of_most_scorers(honest_count, is_followed):
    rows = [TYPICAL._replace(divergence=0), *[TYPICAL] * honest_count]
    bodies = (SimpleNamespace(values=encode_rows([(*row, 0, 0)])) for row in rows)
    answers = Answers(2, tuple(Signed(body, "", "") for body in bodies))
    evidence = Evidence(leaves=(LeafEvidence((0,), answers),))
    reference = advance_reference({"reference": rows[0]}, evidence=evidence)
    assert (reference.divergence < REFERENCE.divergence) == is_followed


def test_impossible_divergence_is_not_the_lower_median_of_two():
    reports = [np.array([row]) for row in (TYPICAL, TYPICAL._replace(divergence=-(2**53)))]
    assert agree_on_measurements(RULES, reports).tolist() == [list(TYPICAL)]


def test_reference_follows_only_reference_workers_while_they_work():
    other = TYPICAL._replace(gain=10 * TYPICAL.gain, norm=1)
    reference = advance_reference({"reference": TYPICAL, "a": other, "b": other}, {"a": True})
    assert (reference.gain, reference.max_update_norm) == (REFERENCE.gain, 100_001)


def test_reference_follows_replayed_updates_without_reference_workers():
    measurements = {
        "passed": TYPICAL._replace(gain=TYPICAL.gain // 2),
        "failed": TYPICAL,
        "other": TYPICAL,
    }
    reference = advance_reference(measurements, {"passed": True, "failed": False})
    assert reference.stale_round_count == 0
    assert TYPICAL.gain // 2 <= reference.gain < TYPICAL.gain


@pytest.mark.parametrize("options", [{"audited_round": 0}, {"sequence_count": 8}])
def test_key_that_passed_an_audit_cannot_choose_the_limits(options):
    reference = advance_reference({"key": TYPICAL._replace(norm=1)}, {"key": True}, **options)
    assert reference == replace(REFERENCE, stale_round_count=1)


def test_stale_reference_is_reported():
    reference = advance_reference({"other": TYPICAL})
    assert reference == replace(REFERENCE, stale_round_count=1)
    assert (
        "no reference worker" in list_scoring_warnings(SPEC, build_opening(reference=reference))[0]
    )
    assert advance_reference({"reference": None}) == REFERENCE


def test_payout_follows_the_accepted_work_up_to_the_budget():
    opening = build_opening(replace(PARAMETERS, round_reward=10_000, full_reward_worker_count=100))
    rules = compute_rules(SPEC, opening, 1)
    assert compute_rewards(opening, rules, [TYPICAL.gain, 0]) == [90, 0]
    assert compute_rewards(opening, rules, [TYPICAL.gain] * 300) == [30] * 300
    short_opening = replace(opening, reward_budget=1000)
    assert compute_rewards(short_opening, rules, [TYPICAL.gain]) == [90]
    assert compute_rewards(short_opening, rules, [TYPICAL.gain] * 11) == [90] * 11
    inputs = [PayInput(TYPICAL.gain, 64)] * 20
    rewards = compute_worker_rewards(short_opening, rules, inputs, validator_amount=200)
    assert (rewards.pending, rewards.max_validator_amount) == ([45] * 20, 100)


@pytest.mark.parametrize(
    ("reference_share", "other_share", "expected"),
    [(1 / 8, 1 / 8, [90, 90]), (2, 2, [90, 90]), (1 / 8, 1, [11, 90]), (1, 1 / 8, [90, 11])],
    ids=["gains-fall", "gains-rise", "unlucky-reference-worker", "others-send-little"],
)
def test_typical_update_earns_its_rate_in_its_own_round(reference_share, other_share, expected):
    opening = build_opening(replace(PARAMETERS, round_reward=10_000, full_reward_worker_count=100))
    rules = compute_rules(SPEC, opening, 1)
    inputs = [PayInput(int(rules.reference_credit * reference_share), 64, Standing.REFERENCE)]
    inputs += [PayInput(int(rules.reference_credit * other_share), 64)] * 5
    assert compute_worker_rewards(opening, rules, inputs).pending[:2] == expected


def test_validators_are_paid_per_unit_of_work_when_nothing_is_accepted():
    units = RULES.full_reward_pay_units
    assert compute_validator_rewards(OPENING, RULES, [units // 4, 0]) == [25_000_000, 0]
    assert compute_validator_rewards(OPENING, RULES, [units, units]) == [50_000_000] * 2


def test_one_lucky_row_does_not_raise_the_declared_mean():
    assert summarize_row_gains(np.array([5] * 7 + [2**31 - 1], np.int32)) == (50, 0)


@pytest.mark.parametrize("true_gain", [0, 10**7])
@pytest.mark.parametrize(("false_count", "decoy_count"), [(5, 0), (8, 0), (32, 0), (32, 2)])
def test_row_checks_mostly_select_the_rows_that_carry_the_excess(
    false_count, decoy_count, true_gain
):
    gains = np.full(64, true_gain, np.int32)
    gains[:false_count] += 10**8 // false_count
    gains[64 - decoy_count :] = 10**9
    rules, min_excess = replace(RULES, row_check_percent=50), ROW_GAIN_UNIT * 10**8 // 64
    seeds = (hash_tagged("seed", index) for index in range(2000))
    rows = np.concatenate([select_row_indexes(rules, gains, min_excess, seed) for seed in seeds])
    assert 900 < len(rows) < 1100
    assert 0.75 < np.mean(rows < false_count) < 0.95


@pytest.mark.parametrize("workers_per_validator", [100, 150, 200, 250])
@pytest.mark.parametrize("skipped_count", [4, 16, 32])
def test_skipping_declarations_loses_more_than_it_saves(workers_per_validator, skipped_count):
    rules = compute_rules(SPEC, build_opening(validator_count=400), 400 * workers_per_validator)
    gains = np.full(64, 10**7, np.int32)
    gains[:skipped_count] = 0  # which only the uniform draws select
    seeds = (hash_tagged("seed", index) for index in range(5000))
    rows = (select_row_indexes(rules, gains, 0, seed) for seed in seeds)
    pass_probability = np.mean([(item >= skipped_count).all() for item in rows])
    compute_share = 1 - skipped_count / 64 / 2
    assert pass_probability**PARAMETERS.committee_size / compute_share < 1.01


@pytest.mark.parametrize(
    ("reasons", "explain_reason"),
    [
        (ZeroReason, explanations.explain_zero),
        (DeferralReason, explanations.explain_deferral),
        (NoWeightReason, explanations.explain_no_weight),
        (FallbackReason, explanations.explain_fallback),
    ],
)
def test_every_reason_has_its_own_explanation(reasons, explain_reason):
    assert len(set(map(explain_reason, reasons))) == len(reasons)


@pytest.mark.parametrize("gain", [1, REFERENCE.gain // 50, REFERENCE.gain])
def test_cap_on_credit_is_three_times_that_of_the_reference_also_near_a_plateau(gain):
    rules = compute_rules(SPEC, build_opening(reference=replace(REFERENCE, gain=gain)), 50)
    assert rules.gain_margin and rules.max_credit == 3 * rules.reference_credit
