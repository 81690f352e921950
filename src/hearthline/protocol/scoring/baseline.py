"""Limits that follow the reference workers' updates of the same round.

Honest divergences differ severalfold between rounds, with the slice and the model, but less
within one. Only a comparison on the same slice shows poison of the size of an honest update.
"""

from collections.abc import Iterable

from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundBody, RoundOpening
from hearthline.protocol.scoring.credit import compute_gain_to_spread
from hearthline.protocol.scoring.measurements import LOSS_SCALE, Baseline, ScoringRules
from hearthline.protocol.scoring.reference import Sample, summarize_samples
from hearthline.protocol.scoring.rules import choose_excess_limit, compute_excess_error

# The tightest measured limit that admits 99.5% of honest updates, even with one reference update
# (journal/baseline-limits.md).
_MAX_DIVERGENCE_PERCENT = 175
_DIVERGENCE_MARGIN = LOSS_SCALE // 20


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
    if rules.min_excess is not None or typical.excess <= compute_excess_error(typical, *counts):
        return baseline
    limit = choose_excess_limit(typical, *counts)
    return baseline._replace(min_excess=limit, min_weighted_excess=typical.excess // 2)


def compute_recorded_baseline(spec: ModelSpec, body: RoundBody) -> Baseline | None:
    """Return the baseline of a final round."""
    indexes, keys = body.evidence.baseline_indexes or (), body.opening.parameters.reference_workers
    samples = (
        (update.measurement, update.commit.body.sequence_count)
        for index, update in enumerate(body.updates)
        if index in indexes and update.commit.key in keys and update.measurement
    )
    return compute_baseline(spec, body.opening, body.challenge.rules, samples)
