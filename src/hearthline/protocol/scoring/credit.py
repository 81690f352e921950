"""Turns an agreed measurement into a credit, a decision about its pay, and a weight.

The statistical tests decide only whether pay is pending or deferred, and replays decide weight.
Open training has no replays, so there a failed test takes both.
"""

from math import isqrt

import msgspec
from msgspec.structs import replace

from hearthline.protocol.arithmetic.merge import MAX_WEIGHT
from hearthline.protocol.scoring.decisions import (
    DeferralReason,
    NoWeightReason,
    ReplayVerdict,
    Standing,
)
from hearthline.protocol.scoring.measurements import (
    NORM_LIMIT_PERCENT,
    Measurement,
    PayLimits,
    ReferenceLimits,
    ScoringRules,
    ZeroReason,
)

NOISE_RATIO = 16  # of a typical gain to the least gain on the rows of the shard
_MIN_CREDIT_DIVISOR = 16  # of a typical credit to that of an honest update without gain

_OPEN_ZERO_REASONS = {
    DeferralReason.FALSE_ROW: ZeroReason.NOT_FROM_SHARD,
    DeferralReason.NOT_FROM_SHARD: ZeroReason.NOT_FROM_SHARD,
    DeferralReason.HARMFUL: ZeroReason.HARMFUL,
    DeferralReason.NO_GAIN: ZeroReason.NO_GAIN,
}
_UNMERGED_REASONS = {  # of the tests that `PayLimits` can replace for pay
    DeferralReason.HARMFUL: NoWeightReason.HIGH_DIVERGENCE,
    DeferralReason.NOT_FROM_SHARD: NoWeightReason.LOW_EXCESS,
}
_STANDING_REASONS = {
    Standing.UNVETTED: NoWeightReason.UNVETTED,
    Standing.LATE: NoWeightReason.LATE,
    Standing.UNDELIVERED: NoWeightReason.UNDELIVERED,
}
_REPRODUCED = (ReplayVerdict.PASSED, ReplayVerdict.CONFIRMED)


class Credit(msgspec.Struct, frozen=True, gc=False):
    """The result for one update. `credit` is 0 exactly if there is a `zero_reason`."""

    zero_reason: ZeroReason | None
    credit: int = 0
    weight: int = 0
    deferral_reason: DeferralReason | None = None
    no_weight_reason: NoWeightReason | None = None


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
    if gain > rules.max_credit:
        gain = rules.max_credit
    if sequence_count < total:
        gain -= min(gain, rules.gain_margin) * (total - sequence_count) // (2 * total)
        gain = gain * sequence_count // total
    return gain or 1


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


def find_failed_test(
    rules: ScoringRules, measurement: Measurement, sequence_count: int, has_false_row: bool
) -> DeferralReason | None:
    """Return the first test that the update fails. Only a screened one can fail the first two."""
    if has_false_row:
        return DeferralReason.FALSE_ROW
    if measurement.divergence > rules.max_divergence:
        return DeferralReason.HARMFUL
    min_excess = compute_min_excess(rules, measurement, sequence_count or 1)
    if min_excess is not None and measurement.excess < min_excess:
        return DeferralReason.NOT_FROM_SHARD
    # Without the shard test, only this tells noise, whose gain is positive half of the time.
    row_gain = measurement.gain + measurement.excess
    helps_own_rows = min_excess is not None or row_gain * NOISE_RATIO >= rules.reference_credit
    has_gain = helps_own_rows and smooth_gain(measurement.gain, rules.gain_margin)
    return None if has_gain else DeferralReason.NO_GAIN


def compute_max_paid_divergence(rules: ScoringRules, limits: PayLimits, gain: int) -> int:
    """Return the divergence that `gain` explains. Scaling an update changes it quadratically."""
    gain = min(max(0, gain), limits.gain)
    return max(rules.max_divergence, limits.max_divergence * gain**2 // limits.gain**2)


def _compute_open_credit(
    rules: ScoringRules,
    limits: ReferenceLimits | None,
    measurement: Measurement,
    sequence_count: int,
    standing: Standing,
    failed_test: DeferralReason | None,
) -> Credit:
    """Score an update of open training, for which `rules` alone give `failed_test`."""
    gain, no_weight_reason = smooth_gain(measurement.gain, rules.gain_margin), None
    if failed_test:
        pay_limits = limits.pay_limits if limits else None
        if not (pay_limits and gain and failed_test in _UNMERGED_REASONS):
            return Credit(_OPEN_ZERO_REASONS[failed_test])
        max_divergence = compute_max_paid_divergence(rules, pay_limits, measurement.gain)
        row_gain = measurement.gain + measurement.excess
        if measurement.divergence > max_divergence or row_gain < pay_limits.min_row_gain:
            return Credit(_OPEN_ZERO_REASONS[failed_test])
        rules = replace(rules, max_divergence=max_divergence)
        if standing is not Standing.REFERENCE:
            no_weight_reason = _UNMERGED_REASONS[failed_test]

    def is_below(min_excess: int | None) -> bool:
        changed = replace(rules, min_excess=min_excess)
        limit = compute_min_excess(changed, measurement, max(1, sequence_count))
        return limit is not None and measurement.excess < limit

    if limits and (failed_test or rules.min_excess is None):
        if is_below(limits.min_excess):
            return Credit(ZeroReason.NOT_FROM_SHARD)
        if rules.min_excess is None and is_below(limits.min_weighted_excess):
            no_weight_reason = no_weight_reason or NoWeightReason.LOW_EXCESS
    credit = _limit_gain(rules, gain, sequence_count)
    weight = 0 if no_weight_reason else -(-credit * MAX_WEIGHT // rules.max_credit)
    return Credit(None, credit, weight, no_weight_reason=no_weight_reason)


def find_no_weight_reason(
    standing: Standing, verdict: ReplayVerdict | None, *, is_certified: bool, requires_replay: bool
) -> NoWeightReason | None:
    """Return why an update is not merged. `verdict` is None unless its round replays it."""
    if verdict in _REPRODUCED or standing is Standing.REFERENCE:
        return None
    if standing is not Standing.ELIGIBLE:
        return _STANDING_REASONS[standing]
    if verdict is not None:
        return NoWeightReason.UNCONFIRMED
    if not is_certified:
        return NoWeightReason.FALLBACK
    return NoWeightReason.PARTIAL_SHARD if requires_replay else None


def compute_credit(
    rules: ScoringRules,
    measurement: Measurement,
    sequence_count: int,
    *,
    has_false_row: bool,
    standing: Standing,
    verdict: ReplayVerdict | None,
    is_certified: bool,
    has_accused_row: bool = False,
    reference_limits: ReferenceLimits | None = None,
) -> Credit:
    """Score one update. A replay that reproduces it overrides the statistical tests."""
    if not 0 <= measurement.norm <= rules.max_update_norm:
        return Credit(ZeroReason.INVALID)
    if verdict is ReplayVerdict.FAILED:
        return Credit(ZeroReason.NOT_FROM_SHARD)
    gain = smooth_gain(measurement.gain, rules.gain_margin)
    deferral_reason = find_failed_test(rules, measurement, sequence_count, has_false_row)
    if rules.is_training_open:
        return _compute_open_credit(
            rules, reference_limits, measurement, sequence_count, standing, deferral_reason
        )
    if verdict in _REPRODUCED:
        deferral_reason = None
    elif verdict and verdict.is_contradicted:
        deferral_reason = DeferralReason.DISPUTED
    elif deferral_reason is None and not standing.is_vetted:
        if rules.min_excess is None:
            deferral_reason = DeferralReason.UNTESTED
        elif has_accused_row:
            deferral_reason = DeferralReason.ACCUSED_ROW
    min_gain = rules.reference_credit // _MIN_CREDIT_DIVISOR
    credit = _limit_gain(rules, max(gain, min_gain), sequence_count)
    is_partial = sequence_count < rules.shard_sequence_count
    requires_replay = is_partial and rules.requires_partial_shard_replay
    reason = find_no_weight_reason(
        standing, verdict, is_certified=is_certified, requires_replay=requires_replay
    )
    if reason or not gain:
        return Credit(None, credit, 0, deferral_reason, reason or NoWeightReason.NO_GAIN)
    weighted = _limit_gain(rules, min(gain, rules.max_weighted_credit), sequence_count)
    weight = -(-weighted * MAX_WEIGHT // rules.max_weighted_credit)
    return Credit(None, credit, weight, deferral_reason)
