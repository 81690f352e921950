"""The integer scoring rules."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hearthline.protocol.scoring.credit import explain_zero, judge_update
from hearthline.protocol.scoring.measurements import Measurement, ScoringConfig, ZeroReason
from hearthline.protocol.scoring.reference import advance_reference, build_reference
from hearthline.protocol.scoring.rules import compute_rules

CONFIG = ScoringConfig(mode="bounded")
REFERENCE = build_reference(
    gain=40_000_000, divergence=20_000_000, max_update_norm=1_250_000, rounding_error=1000
)
HONEST = Measurement(10**6, REFERENCE.score, REFERENCE.gain, 10**7, REFERENCE.divergence, 10**6)


def build_rules(update_count=350, reference=REFERENCE, length=128, batch_sequence_count=64):
    return compute_rules(
        CONFIG,
        reference,
        sequence_length=length,
        batch_sequence_count=batch_sequence_count,
        shard_sequence_count=64,
        updates_per_validator=update_count,
    )


RULES = build_rules()


def count_evaluations(update_count):
    rules = build_rules(update_count)
    per_update = rules.tokens_per_update + rules.challenge_tokens_per_update
    return (rules.shared_token_count + update_count * per_update) / (128 * 64)


def test_budget_is_flat_for_every_update_count_and_small_pools_spend_less():
    assert all(38 <= count_evaluations(count) <= 41 for count in range(48, 4376))
    assert all(count_evaluations(count) < 7 for count in range(13))


@given(st.integers(0, 10**7), st.integers(2, 4096), st.integers(1, 256))
def test_every_update_gets_a_slice_and_a_challenge(update_count, length, batch_sequence_count):
    rules = build_rules(update_count, REFERENCE, length, batch_sequence_count)
    assert 2 <= rules.slice_length <= length
    assert 1 <= rules.slice_sequence_count <= batch_sequence_count
    assert 1 <= rules.challenge_length <= length
    assert rules.challenge_sequence_count >= 1


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"norm": -1}, ZeroReason.MALFORMED),
        ({"norm": RULES.max_update_norm + 1}, ZeroReason.NORM_TOO_LARGE),
        ({"agreement": RULES.min_agreement - 1}, ZeroReason.PROOF_FAILED),
        ({"divergence": RULES.max_divergence + 1}, ZeroReason.DIVERGENCE_TOO_LARGE),
        ({"z": RULES.min_z - 1}, ZeroReason.NOT_SIGNIFICANT),
        ({"gain": HONEST.gain // 2, "divergence": 1_000_000}, ZeroReason.MOSTLY_NOISE),
        ({"score": HONEST.score // 2}, ZeroReason.RAISES_LOSS),
        ({"gain": 4 * RULES.min_score, "score": RULES.min_score - 1}, ZeroReason.SCORE_TOO_LOW),
    ],
)
def test_each_limit_gives_its_reason(fields, reason):
    assert judge_update(RULES, HONEST._replace(**fields), 64, False) == (0, reason)


def test_only_the_duplicate_of_an_honest_update_is_unpaid():
    assert judge_update(RULES, HONEST, 64, False) == (HONEST.score, None)
    assert judge_update(RULES, HONEST, 64, True) == (0, ZeroReason.DUPLICATE)


@pytest.mark.parametrize(
    ("reference_ratio", "gain_ratio", "limit"),
    [(8, 8, -2), (4, 1, -0.25), (2.8, 4, 0.25), (2, 2, 0.5), (2, 0.4, 0.2), (0.5, 0.5, 2)],
)
def test_limit_on_the_loss_increase_follows_both_gains(reference_ratio, gain_ratio, limit):
    divergence = REFERENCE.divergence
    gain = round(gain_ratio * divergence)
    reference = build_reference(
        gain=round(reference_ratio * divergence),
        divergence=divergence,
        max_update_norm=1_250_000,
        rounding_error=1000,
    )
    rules, beta = build_rules(reference=reference), reference.beta / 10**6
    reasons = []
    for increase in ((limit - 0.01) * divergence, (limit + 0.01) * divergence):
        score = round(beta * gain - beta**2 * (gain + increase))
        reasons.append(judge_update(rules, HONEST._replace(gain=gain, score=score), 64, False)[1])
    assert reasons == [None, ZeroReason.RAISES_LOSS]


def test_declaring_few_sequences_lowers_min_score_only_for_a_small_update():
    weak = HONEST._replace(gain=2 * RULES.min_score, score=RULES.min_score // 2)
    assert judge_update(RULES, weak, 8, False)[1] is ZeroReason.SCORE_TOO_LOW
    assert judge_update(RULES, weak._replace(norm=HONEST.norm // 3), 8, False)[1] is None


def test_honest_gain_with_little_divergence_is_not_noise():
    assert judge_update(RULES, HONEST._replace(divergence=1), 64, False)[1] is None


def test_large_gain_raises_the_divergence_limit_only_up_to_the_gain():
    update = HONEST._replace(
        score=2 * HONEST.score, gain=2 * HONEST.gain, divergence=2 * HONEST.gain
    )
    assert update.divergence > RULES.max_divergence
    assert judge_update(RULES, update, 64, False)[1] is None
    assert judge_update(RULES, update._replace(gain=update.gain - 1), 64, False)[0] == 0


@pytest.mark.parametrize("key_count", [1, 2, 8, 64])
def test_splitting_a_shard_among_keys_cannot_exceed_the_cap(key_count):
    credit, _ = judge_update(RULES, HONEST._replace(score=10**12), 64 // key_count, False)
    assert 0 < credit * key_count <= 3 * REFERENCE.score


@given(
    st.tuples(*[st.integers(-(2**53), 2**53)] * 5).map(lambda row: Measurement(10**6, *row)),
    st.integers(1, 64),
)
def test_any_report_gives_a_valid_verdict_and_a_usable_reference(measurement, sequence_count):
    advanced = build_rules(reference=advance_reference(REFERENCE, RULES, [measurement]))
    for rules in (RULES, advanced):
        credit, reason = judge_update(rules, measurement, sequence_count, False)
        assert 0 <= credit <= rules.max_credit
        assert (credit == 0) == (reason is not None)
    assert advanced.max_divergence <= 2 * RULES.max_divergence
    assert advanced.max_gain <= 3 * RULES.max_gain
    assert advanced.min_agreement <= RULES.min_agreement


def test_reference_stands_without_usable_measurements():
    assert advance_reference(REFERENCE, RULES, []) == REFERENCE
    rows = [Measurement(-1), Measurement(0), HONEST._replace(agreement=0)]
    assert advance_reference(REFERENCE, RULES, rows) == REFERENCE


def test_reference_follows_the_median():
    outlier = HONEST._replace(gain=10**12, divergence=10**12)
    assert advance_reference(REFERENCE, RULES, [HONEST, outlier, HONEST]) == REFERENCE
    lower = advance_reference(
        REFERENCE,
        RULES,
        [HONEST._replace(gain=HONEST.gain // 2, divergence=3 * HONEST.divergence)],
    )
    assert HONEST.gain // 2 < lower.gain < HONEST.gain
    assert lower.beta < REFERENCE.beta


def test_every_reason_has_its_own_explanation():
    assert len({explain_zero(reason) for reason in ZeroReason}) == len(ZeroReason)
