"""The limits within which an update keeps its credit, although it loses its weight."""

import pytest
from msgspec.structs import replace

from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.scoring.baseline import compute_baseline
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.scoring.rules import compute_rules
from tests.protocol.test_scoring import (
    OPENING,
    REFERENCE,
    SPEC,
    TYPICAL,
    advance_reference,
    score_update,
)

# Its shard has a few rows in a new script, which only the held-out gain includes.
NEW_SCRIPT = TYPICAL._replace(gain=TYPICAL.gain + TYPICAL.excess, excess=0)
COPY = NEW_SCRIPT._replace(excess=-TYPICAL.excess)
AFTER_ADDITION = replace(OPENING, data=(DataSegment(BlobRef("", 0), 1000, "", "", 10),) * 2)


def score_beside(opening, references, measurement):
    rules = compute_rules(SPEC, opening, 50)
    baseline = compute_baseline(SPEC, opening, rules, [(item, 64) for item in references])
    credit = score_update(measurement, rules=rules, baseline=baseline)
    return credit.zero_reason, credit.weight


@pytest.mark.parametrize(
    ("opening", "references"),
    [
        (AFTER_ADDITION, [TYPICAL] * 3),
        (OPENING, [TYPICAL, TYPICAL, NEW_SCRIPT]),
        (OPENING, [TYPICAL, *[TYPICAL._replace(excess=3 * TYPICAL.excess)] * 2]),
    ],
    ids=["added-data", "reference-without-excess", "references-differ"],
)
def test_gain_on_its_own_rows_pays_an_update_but_not_its_copy(opening, references):
    assert score_beside(opening, references, NEW_SCRIPT) == (None, 0)
    for measurement in (COPY, COPY._replace(norm=1), TYPICAL._replace(gain=0, excess=0)):
        assert score_beside(opening, references, measurement) == (ZeroReason.NOT_FROM_SHARD, 0)


@pytest.mark.parametrize(
    "changes",
    [
        {"reference": advance_reference({"reference": TYPICAL}, opening=AFTER_ADDITION)},
        {"procedure": replace(OPENING.procedure, mode="open")},
    ],
    ids=["next-round", "open-training"],
)
def test_only_the_excess_counts_in_other_rounds(changes):
    opening = replace(AFTER_ADDITION, **changes)
    assert score_beside(opening, [TYPICAL], NEW_SCRIPT) == (ZeroReason.NOT_FROM_SHARD, 0)


def test_small_divergence_is_paid_up_to_the_ceiling():
    typical = TYPICAL._replace(divergence=TYPICAL.divergence // 10)
    opening = replace(OPENING, reference=replace(REFERENCE, divergence=typical.divergence))
    ceiling = compute_rules(SPEC, opening, 50).divergence_ceiling
    assert [
        score_beside(opening, [typical], typical._replace(divergence=divergence))
        for divergence in (ceiling - 1, ceiling)
    ] == [(None, 0), (ZeroReason.HARMFUL, 0)]


@pytest.mark.parametrize(
    ("reference_excess", "noise_excess", "expected_reason"),
    [
        (REFERENCE.excess, 0, ZeroReason.NOT_FROM_SHARD),
        (REFERENCE.excess, TYPICAL.excess, None),
        (0, 0, ZeroReason.NO_GAIN),
    ],
    ids=["paid-row-gain", "chance-excess", "shard-test-off"],
)
def test_noise_with_a_large_gain_on_a_new_script_is_not_merged(
    reference_excess, noise_excess, expected_reason
):
    opening = replace(AFTER_ADDITION, reference=replace(REFERENCE, excess=reference_excess))
    honest = NEW_SCRIPT._replace(gain=10 * NEW_SCRIPT.gain)
    noise = NEW_SCRIPT._replace(excess=noise_excess)
    assert score_beside(opening, [honest], noise) == (expected_reason, 0)
    assert score_beside(opening, [honest], honest._replace(gain=honest.gain // 2))[0] is None


def test_round_after_an_addition_pays_any_divergence_below_the_ceiling():
    reference = TYPICAL._replace(divergence=1)
    update = TYPICAL._replace(divergence=compute_rules(SPEC, OPENING, 50).divergence_ceiling - 1)
    assert score_beside(AFTER_ADDITION, [reference], update) == (None, 0)
    assert score_beside(OPENING, [reference], update) == (ZeroReason.HARMFUL, 0)
    poison = update._replace(divergence=update.divergence + 1)
    assert score_beside(AFTER_ADDITION, [reference], poison) == (ZeroReason.HARMFUL, 0)


def test_noise_that_declares_a_partial_shard_is_not_merged():
    opening = replace(AFTER_ADDITION, reference=replace(REFERENCE, excess=0))
    rules, honest = compute_rules(SPEC, opening, 50), NEW_SCRIPT._replace(gain=4 * NEW_SCRIPT.gain)
    baseline = compute_baseline(SPEC, opening, rules, [(honest, 64)])
    noise, trained = (
        score_update(item, sequence_count=8, rules=rules, baseline=baseline)
        for item in (NEW_SCRIPT, honest)
    )
    assert noise.weight == 0 < trained.weight


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K20")
def test_noise_that_declares_a_partial_shard_has_no_credit_while_the_shard_test_is_off():
    opening = replace(OPENING, reference=replace(REFERENCE, excess=0))
    rules, honest = compute_rules(SPEC, opening, 50), NEW_SCRIPT._replace(gain=4 * NEW_SCRIPT.gain)
    baseline = compute_baseline(SPEC, opening, rules, [(honest, 64)])
    assert not score_update(NEW_SCRIPT, sequence_count=8, rules=rules, baseline=baseline).credit
