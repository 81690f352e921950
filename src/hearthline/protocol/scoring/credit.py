"""Turns an agreed measurement into a credit and a weight, or into a zero with its reason."""

from math import isqrt
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.protocol.arithmetic.merge import MAX_WEIGHT
from hearthline.protocol.scoring.measurements import (
    NORM_LIMIT_PERCENT,
    Baseline,
    Measurement,
    Reference,
    ScoringRules,
    ZeroReason,
)

MIN_WEIGHT = 1  # of an update beyond the baseline; a typical one has a third of MAX_WEIGHT
_NOISE_RATIO = 16  # of a typical gain to the least gain on the rows of the shard

_EXPLANATIONS = {
    ZeroReason.NOT_REVEALED: "No reveal that matches the commitment arrived before the deadline.",
    ZeroReason.ROUND_ABANDONED: "The operator abandoned the round, which paid nobody.",
    ZeroReason.INVALID: (
        "The reveal is not a canonical update file for this pool's model and the committed "
        "sequence_count, that count is outside the round's limits, or the norm exceeds "
        "max_update_norm."
    ),
    ZeroReason.NOT_FROM_SHARD: (
        "The update does not result from training on this key's shard: it helps the shard's rows "
        "no more than other text, a declared row gain is false, or a replay gave another result."
    ),
    ZeroReason.HARMFUL: (
        "The update changes the model's predictions on held-out text far more than the reference "
        "workers' updates do, or makes them non-finite."
    ),
    ZeroReason.NO_GAIN: (
        "The update raises the loss on the round's held-out batches, or lowers it no more than "
        "noise does. This happens to a few honest updates near a plateau."
    ),
}


class Credit(NamedTuple):
    """The result for one update. `credit` is 0 exactly if there is a reason."""

    zero_reason: ZeroReason | None
    credit: int = 0
    weight: int = 0


def explain_zero(reason: ZeroReason) -> str:
    """Return the explanation of `reason` that a worker reads."""
    return _EXPLANATIONS[reason]


def smooth_gain(gain: int, margin: int) -> int:
    """Return about the expected positive part of a true gain within `margin` of `gain`.

    Near a plateau, a cut at 0 would zero useful updates by the draw of the held-out batches.
    """
    if abs(gain) >= margin:
        return max(0, gain)
    return -(-((gain + margin) ** 2) // (4 * margin))


def _limit_gain(rules: ScoringRules, gain: int, sequence_count: int) -> int:
    """Return the credit for a positive `gain`.

    The first steps on a shard gain the most, so splitting work among keys would pay. A part of a
    shard therefore earns only that share of its gain. Near a plateau a part even gains more than
    the whole, so up to half of `gain_margin` is deducted first.
    """
    total = rules.reference_sequence_count
    count, gain = min(sequence_count, total), min(gain, rules.max_credit)
    gain -= min(gain, rules.gain_margin) * (total - count) // (2 * total)
    return max(1, gain * count // total)


def compute_min_excess(
    rules: ScoringRules, measurement: Measurement, sequence_count: int
) -> int | None:
    """Return the excess that an update needs, or None while the statistical shard test is off.

    Like the chance excess of a foreign update, the limit is proportional to the update's size over
    the root of `sequence_count`. In a sensitive direction, the divergence shows that size.
    """
    if rules.min_excess is None:
        return None
    norm = measurement.norm * NORM_LIMIT_PERCENT // 100
    squared_limit = max(
        (rules.min_excess * norm // rules.max_update_norm) ** 2,
        rules.min_excess**2 * measurement.divergence // rules.max_divergence,
    )
    floor, typical_count = rules.min_excess * 3 // 4, rules.reference_sequence_count
    limit = max(floor, isqrt(squared_limit * typical_count // min(typical_count, sequence_count)))
    return limit * typical_count // max(typical_count, sequence_count)  # longer training forgets


def compute_gain_to_spread(values: Measurement | Reference) -> int:
    """Return the mean gain on a shard's own rows, in thousandths of its standard deviation.

    Training helps all those rows. Poison helps some and harms others, also where the slice is
    unaffected.
    """
    return max(0, 1000 * (values.gain + values.excess) // max(1, values.spread))


def _is_within_baseline(
    rules: ScoringRules, baseline: Baseline, measurement: Measurement, sequence_count: int
) -> bool:
    if baseline.min_weighted_excess is not None:
        rules = replace(rules, min_excess=baseline.min_weighted_excess)
        if measurement.excess < (compute_min_excess(rules, measurement, sequence_count) or 0):
            return False
    limit, ratio = baseline.max_weighted_divergence, compute_gain_to_spread(measurement)
    ratio += (ratio + 2000) // isqrt(sequence_count)  # about two standard errors
    if ratio < baseline.gain_to_spread:
        limit = limit * ratio // baseline.gain_to_spread
    return measurement.divergence <= limit and measurement.divergence < rules.divergence_ceiling


def compute_max_paid_divergence(rules: ScoringRules, baseline: Baseline | None) -> int:
    """Return the divergence beyond which an unreplayed update is harmful."""
    if baseline is None:
        return rules.max_divergence
    return max(rules.max_divergence, baseline.max_divergence, baseline.max_paid_divergence)


def _has_paid_row_gain(baseline: Baseline | None, measurement: Measurement) -> bool:
    if baseline is None or baseline.min_paid_row_gain is None:
        return False
    norm = max(measurement.norm, baseline.typical_norm * 3 // 4)
    limit = baseline.min_paid_row_gain * norm // baseline.typical_norm
    return measurement.gain + measurement.excess > limit


def compute_credit(
    rules: ScoringRules,
    measurement: Measurement,
    sequence_count: int,
    *,
    has_false_row: bool,
    has_failed_audit: bool,
    is_audited: bool,
    baseline: Baseline | None = None,
) -> Credit:
    """Score one update. A passed replay (`is_audited`) overrides the statistical tests.

    A few honest updates are beyond the weighted limits of `baseline`, so these cost no credit.
    Only a replay identifies the honest ones among the updates that need the paid limits of
    `baseline` or gain no more than noise. These get no weight.
    """
    if baseline and baseline.min_excess is not None:
        rules = replace(rules, min_excess=baseline.min_excess)
    if not 0 <= measurement.norm <= rules.max_update_norm:
        return Credit(ZeroReason.INVALID)
    min_excess = compute_min_excess(rules, measurement, max(1, sequence_count))
    is_separated = min_excess is None or measurement.excess >= min_excess
    if has_false_row or has_failed_audit:
        return Credit(ZeroReason.NOT_FROM_SHARD)
    if measurement.divergence > compute_max_paid_divergence(rules, baseline) and not is_audited:
        return Credit(ZeroReason.HARMFUL)
    row_gain = measurement.gain + measurement.excess
    best_gain = max(0, measurement.gain, row_gain)
    noise_gain, total = baseline.noise_gain if baseline else 0, rules.reference_sequence_count
    # An honest partial shard can gain less than noise, so its pay needs only its share of that.
    exceeds_noise = best_gain * total >= noise_gain * min(sequence_count, total)
    has_paid_row_gain = exceeds_noise and _has_paid_row_gain(baseline, measurement)
    if not (is_audited or is_separated or has_paid_row_gain):
        return Credit(ZeroReason.NOT_FROM_SHARD)
    gain = smooth_gain(measurement.gain, rules.gain_margin)
    # Without the shard test, only this tells noise, whose gain is positive half of the time.
    helps_own_rows = exceeds_noise and row_gain * _NOISE_RATIO >= rules.reference_credit
    if not gain or not (helps_own_rows or is_audited or min_excess is not None):
        return Credit(ZeroReason.NO_GAIN)
    credit = _limit_gain(rules, gain, sequence_count)
    max_divergence = max(rules.max_divergence, baseline.max_divergence if baseline else 0)
    is_mergeable = is_separated and measurement.divergence <= max_divergence
    if not is_audited and (best_gain < noise_gain or not is_mergeable):
        return Credit(None, credit)
    count = max(1, sequence_count)
    if baseline and not (is_audited or _is_within_baseline(rules, baseline, measurement, count)):
        return Credit(None, credit, MIN_WEIGHT)
    return Credit(None, credit, -(-credit * MAX_WEIGHT // rules.max_credit))
