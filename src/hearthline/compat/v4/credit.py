"""An update's credit and weight, and a round's rewards."""

from collections.abc import Container, Mapping, Sequence
from math import isqrt
from statistics import median_high, median_low
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.compat.v4.messages import Shard
from hearthline.compat.v4.parameters import (
    NORM_LIMIT_PERCENT,
    Baseline,
    Measurement,
    Parameters,
    Reference,
    ScoringRules,
    ZeroReason,
)
from hearthline.compat.v4.records import RoundOpening
from hearthline.protocol.crypto import PublicKey

MAX_WEIGHT = 1023
STEP_DENOMINATOR = 1000
MOMENTUM_DENOMINATOR = 1000
MIN_WEIGHT = 1  # of an update beyond the baseline; a typical one has a third of MAX_WEIGHT
_NOISE_RATIO = 16  # of a typical gain to the least gain on the rows of the shard
PARTIAL_SHARD_PERCENT = 90  # of a full shard's pay per sequence, so that splitting work is a loss
MIN_MEDIAN_KEY_COUNT = 3  # with fewer audited keys, one of them could set the median
MAX_MEDIAN_PERCENT = 133  # of the reference workers' median, and the reverse


class Credit(NamedTuple):
    """The result for one update. `credit` is 0 exactly if there is a reason."""

    zero_reason: ZeroReason | None
    credit: int = 0
    weight: int = 0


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
    is_duplicate: bool = False,
) -> Credit:
    """Score one update. A passed replay (`is_audited`) overrides the statistical tests.

    A few honest updates are beyond the weighted limits of `baseline`, so these cost no credit.
    Only a replay identifies the honest ones among equal updates (`is_duplicate`), or among those
    that need the paid limits of `baseline` or gain no more than noise. These get no weight.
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
    if not is_audited and (is_duplicate or best_gain < noise_gain or not is_mergeable):
        return Credit(None, credit)
    count = max(1, sequence_count)
    if baseline and not (is_audited or _is_within_baseline(rules, baseline, measurement, count)):
        return Credit(None, credit, MIN_WEIGHT)
    return Credit(None, credit, -(-credit * MAX_WEIGHT // rules.max_credit))


class Rewards(NamedTuple):
    """A round's rewards."""

    workers: list[int]
    validators: list[int]
    undiluted_workers: list[int]  # what `workers` would be without the limit of the round's budget


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def compute_paid_credits(
    opening: RoundOpening,
    shards: Sequence[Shard],
    credits: Sequence[int],
    audited_keys: Container[PublicKey],
) -> Sequence[int]:
    """Return `credits`, with those of partial shards set by the median credit of the full ones.

    A partial shard's own gain is not proportional to its work, and only a replay proves that work.
    `audited_keys` have passed the audit of a full shard.
    """
    if not opening.protocol_rules.pays_partial_shards_by_median or opening.procedure.mode == "open":
        return credits
    size = opening.procedure.shard_sequence_count
    counts = [shard.sequence_count for shard in shards]
    if min(counts, default=size) >= size:
        return credits
    full_credits = {
        shard.worker: credit
        for shard, count, credit in zip(shards, counts, credits, strict=True)
        if credit and count >= size
    }
    if not full_credits:
        return credits
    median = _compute_median(full_credits, audited_keys, opening.parameters)
    scaled_median = PARTIAL_SHARD_PERCENT * median
    return [
        max(1, min(scaled_median * count // (100 * size), credit * size // count))
        if credit and count < size
        else credit
        for count, credit in zip(counts, credits, strict=True)
    ]


def _compute_median(
    credits: Mapping[PublicKey, int], audited_keys: Container[PublicKey], parameters: Parameters
) -> int:
    """Return the median over the reference workers, or else over `audited_keys`, or else over all.

    An audited key costs only one shard. Before revision 2, references only bounded their median.
    """
    audited = [credit for key, credit in credits.items() if key in audited_keys]
    references = [credits[key] for key in parameters.reference_workers if key in credits]
    if references and parameters.scoring.is_revised:
        return (median_low(references) + median_high(references)) // 2
    if len(audited) < MIN_MEDIAN_KEY_COUNT:
        return median_low(references or credits.values())
    median, reference = median_low(audited), median_low(references or audited)
    low, high = reference * 100 // MAX_MEDIAN_PERCENT, reference * MAX_MEDIAN_PERCENT // 100
    return min(high, max(low, median))


def _pay_shares(shares: Sequence[int], share_sum: int, reward: int) -> list[int]:
    """Pay `reward` per `share_sum`."""
    divisor = max(1, share_sum)
    return [reward * share // divisor for share in shares]


def _limit_rewards(rewards: Sequence[int], shares: Sequence[int], budget: int) -> list[int]:
    """Limit each of `rewards` to its share of `budget`."""
    return list(map(min, rewards, _pay_shares(shares, sum(shares), budget)))


def compute_rewards(
    opening: RoundOpening, rules: ScoringRules, credits: Sequence[int], pay_units: Sequence[int]
) -> Rewards:
    """Return the reward for each of `credits`, and for each validator's `pay_units`.

    A pay unit is one token of counted work, whether that accepts, rejects or audits an update.
    """
    parameters = opening.parameters
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    worker_budget, validator_budget = compute_reward_pools(parameters, opening.reward_budget)
    workers = _pay_shares(credits, rules.full_reward_credit, worker_reward)
    validators = _pay_shares(pay_units, rules.full_reward_pay_units, validator_reward)
    return Rewards(
        workers=_limit_rewards(workers, credits, worker_budget),
        validators=_limit_rewards(validators, pay_units, validator_budget),
        undiluted_workers=workers,
    )
