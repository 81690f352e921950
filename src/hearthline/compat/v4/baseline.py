"""Limits that follow the reference workers' updates of the same round."""

from collections.abc import Iterable, Sequence
from statistics import median_low

from hearthline.compat.v4.credit import compute_gain_to_spread
from hearthline.compat.v4.genesis import ModelSpec
from hearthline.compat.v4.parameters import LOSS_SCALE, Baseline, ScoringRules
from hearthline.compat.v4.records import RoundBody, RoundOpening
from hearthline.compat.v4.rules import (
    Sample,
    choose_excess_limit,
    compute_excess_error,
    summarize_samples,
)

# The tightest measured limit that admits 99.5% of honest updates, even with one reference update
# (journal/baseline-limits.md).
_MAX_DIVERGENCE_PERCENT = 175
_DIVERGENCE_MARGIN = LOSS_SCALE // 20
# Of `min_excess`. If a reference update has less, other honest updates can fail the shard test.
_RELIABLE_EXCESS_PERCENT = 125
# Of the reference updates' lowest gain (journal/bugs/noise-gains-on-new-script.md).
_NOISE_GAIN_PERCENT = 45


def compute_baseline(
    spec: ModelSpec, opening: RoundOpening, rules: ScoringRules, samples: Iterable[Sample]
) -> Baseline | None:
    """Return the limits for the valid `samples` of about typical length, if there are any."""
    samples = [
        (row, count)
        for row, count in samples
        if 0 < row.norm <= rules.max_update_norm and 4 * count >= 3 * rules.reference_sequence_count
    ]
    if not samples:
        return None
    typical = summarize_samples(opening.reference, samples)
    max_divergence = typical.divergence * _MAX_DIVERGENCE_PERCENT // 100
    baseline = Baseline(max_divergence + _DIVERGENCE_MARGIN)
    if opening.parameters.scoring.is_revised:
        ratio = compute_gain_to_spread(typical)
        if opening.procedure.mode == "open":  # the ceiling hides any harm, and no audit follows
            ratio, max_divergence = 0, min(max_divergence, rules.divergence_ceiling - 1)
        baseline = baseline._replace(gain_to_spread=ratio, max_divergence=max_divergence)
    counts = (typical.sequence_count, rules.gradient_batch_count * spec.batch_sequence_count)
    limit = rules.min_excess
    if limit is None and typical.excess > compute_excess_error(typical, *counts):
        limit = choose_excess_limit(typical, *counts)
        baseline = baseline._replace(min_excess=limit, min_weighted_excess=typical.excess // 2)
    if not opening.protocol_rules.relaxes_limits_by_baseline or opening.procedure.mode == "open":
        return baseline
    lowest_gain = min(row.gain + min(0, row.excess) for row, _ in samples)
    max_paid_divergence = rules.divergence_ceiling - 1
    if not _has_new_data(opening):  # else a divergence depends on how many new rows a shard has
        max_paid_divergence = min(max_paid_divergence, baseline.max_weighted_divergence)
    return baseline._replace(
        max_paid_divergence=max_paid_divergence,
        min_paid_row_gain=limit and _choose_row_gain_limit(opening, samples, limit),
        typical_norm=max(row.norm for row, _ in samples),
        noise_gain=max(0, lowest_gain) * _NOISE_GAIN_PERCENT // 100,
    )


def _has_new_data(opening: RoundOpening) -> bool:
    """Return whether data was added after the updates of the reference were trained."""
    return len(opening.data[1:]) != (opening.reference.added_segment_count or 0)


def _choose_row_gain_limit(
    opening: RoundOpening, samples: Sequence[Sample], min_excess: int
) -> int | None:
    """Return the gain on its own rows that pays an update, if honest ones may lack `min_excess`.

    Rare text that is new to the model gains several nats per row. The held-out gain includes such
    rows, but a shard's mean clips them. The gain on the shard's other rows is unaffected.
    """
    reference = opening.reference
    excesses = [row.excess for row, _ in samples]
    has_margin = 100 * min(reference.excess, *excesses) >= _RELIABLE_EXCESS_PERCENT * min_excess
    if has_margin and 2 * min(excesses) >= median_low(excesses) and not _has_new_data(opening):
        return None
    row_gain = max(1, min(row.gain + row.excess for row, _ in samples))
    earlier_gain = reference.gain * 3 // 4  # on the earlier text; the average lags a falling gain
    return min(earlier_gain + min_excess, max(row_gain // 2, row_gain - min_excess))


def compute_recorded_baseline(spec: ModelSpec, body: RoundBody) -> Baseline | None:
    """Return the baseline of a final round."""
    indexes, keys = body.evidence.baseline_indexes or (), body.opening.parameters.reference_workers
    samples = (
        (update.measurement, update.commit.body.sequence_count)
        for index, update in enumerate(body.updates)
        if index in indexes and update.commit.key in keys and update.measurement
    )
    return compute_baseline(spec, body.opening, body.challenge.rules, samples)
