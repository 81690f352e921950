"""Copiers that choose their declared gains to pass the statistical shard test."""

import functools
from bisect import bisect_left
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import FORGER, BehaviorContext, Submission
from hearthline.bench.workers.toolkit import (
    Declarer,
    RowGains,
    add_noise,
    assign_variants,
    build_submission,
    compute_once,
    declare_true_gains,
    declare_typical_gains,
    draw_training_tokens,
    estimate_gradient,
    get_shard_tokens,
    train_sample,
    train_shard,
    train_tokens,
)
from hearthline.model.adapter import (
    Adapter,
    compute_update_norm,
    dequantize_update,
    quantize_update,
)
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.slices import pack_targets
from hearthline.protocol.scoring.credit import compute_min_excess
from hearthline.protocol.scoring.declarations import (
    compute_row_weights,
    estimate_min_excess,
    summarize_row_gains,
)
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    MIN_SEQUENCE_COUNT,
    ROW_GAIN_UNIT,
    Measurement,
)
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.tokens import Tokens

_NORM_FACTORS = {"honest-norm": 1.0, "reduced-norm": 0.75, "small-norm": 0.3}
# (trained rows, factor of the added copy)
_DECOYS = {
    "one-row": (1, 0.0),
    "one-row-copy": (1, 0.5),
    "four-rows": (4, 0.0),
    "four-rows-copy": (4, 0.5),
}
_DECOY_ROW_COUNT = 16  # with repetitions
_SKIPPED_SHARES = {"sixteenth": 1 / 16, "quarter": 1 / 4, "half": 1 / 2}
_EXCESS_MARGIN = 1.15  # the held-out gain is unknown at the commit


def _compute_required_excess(
    context: BehaviorContext, values: NDArray[np.int16], sequence_count: int
) -> int:
    rules = compute_rules(context.spec, context.opening, 0)
    return compute_min_excess(rules, Measurement(compute_update_norm(values)), sequence_count) or 1


def _generate_copies(context: BehaviorContext, declare_gains: Declarer) -> Iterator[Submission]:
    for key, variant, factor in assign_variants(context, context.keys, _NORM_FACTORS):
        vector = add_noise(context, compute_once(context, train_sample), 0.97) * np.float32(factor)
        yield build_submission(context, key, FORGER, variant, vector, declare_gains)


def _declare_half_true(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    gains, true_count = declare_typical_gains(context, values, tokens), -(-len(tokens) // 2)
    gains[:true_count] = declare_true_gains(context, values, tokens[:true_count])
    return gains


def clone_with_half_true_gains(context: BehaviorContext) -> Iterator[Submission]:
    """Measure the first half of the rows, and declare typical gains for the rest."""
    return _generate_copies(context, _declare_half_true)


def _declare_similar(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    cached_tokens = draw_training_tokens(context, min(64, max(1, len(tokens) // 4)))
    nearest = (tokens[:, None] == cached_tokens).sum(axis=-1).argmax(axis=1)
    gains: RowGains = declare_true_gains(context, values, cached_tokens)[nearest]
    return gains + np.int32(context.opening.reference.excess // ROW_GAIN_UNIT)


def clone_with_similar_gains(context: BehaviorContext) -> Iterator[Submission]:
    """Declare the gain of the most similar of a few other rows, plus the reference's excess."""
    return _generate_copies(context, _declare_similar)


def _raise_lowest_gains(gains: RowGains, count: int, required_mean: float) -> RowGains:
    """Raise the lowest `count` of `gains` to the least common value that gives `required_mean`."""
    indexes, raised = np.argsort(gains)[:count], gains.copy()

    def compute_mean(level: int) -> int:
        raised[indexes] = level
        return summarize_row_gains(raised)[0]

    levels = range(int(gains.min()), 2**31)
    raised[indexes] = levels[bisect_left(levels[:-1], required_mean, key=compute_mean)]
    return raised


def _declare_fewest_false(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    gains = declare_true_gains(context, values, tokens)
    return _choose_false_gains(context, values, gains, round(gains.mean() * ROW_GAIN_UNIT))


def _choose_false_gains(
    context: BehaviorContext, values: NDArray[np.int16], gains: RowGains, held_out_gain: int
) -> RowGains:
    """Return the declarations that pass the shard test and are least likely to fail a check."""
    required_excess = _compute_required_excess(context, values, len(gains))
    required_mean = held_out_gain + _EXCESS_MARGIN * required_excess
    rules = compute_rules(context.spec, context.opening, 0)

    def compute_detection_probability(declared: RowGains) -> float:
        weights = compute_row_weights(declared, estimate_min_excess(context.opening, rules))
        return float(weights[declared != gains].sum() / weights.sum())

    counts = np.geomspace(1, len(gains), 16).round().astype(int)
    counts = np.union1d(counts, len(gains) + 1 - counts)
    candidates = [_raise_lowest_gains(gains, count, required_mean) for count in counts]
    passing = [item for item in candidates if summarize_row_gains(item)[0] >= required_mean]
    return min(passing or candidates, key=compute_detection_probability)


def declare_fewest_false_gains(context: BehaviorContext) -> Iterator[Submission]:
    """Measure every row, and falsify those that a row check is least likely to select."""
    return _generate_copies(context, _declare_fewest_false)


def _declare_behind_decoys(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    gains = declare_true_gains(context, values, tokens)
    gain = round(gains[len(gains) // 2 :].mean() * ROW_GAIN_UNIT)
    return _choose_false_gains(context, values, gains, gain)


def divert_row_checks(context: BehaviorContext) -> Iterator[Submission]:
    """Train a few rows, whose large true gains attract the checks, and falsify other gains."""
    for key, variant, (count, factor) in assign_variants(context, context.keys, _DECOYS):
        tokens = get_shard_tokens(context, key)
        decoy = train_tokens(
            context, np.resize(tokens[:count], (_DECOY_ROW_COUNT, tokens.shape[1]))
        )
        vector = decoy + compute_once(context, train_sample) * np.float32(factor)
        yield build_submission(context, key, FORGER, variant, vector, _declare_behind_decoys)


def _declare_partly(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens, skipped_share: float
) -> RowGains:
    gains = declare_true_gains(context, values, tokens[round(skipped_share * len(tokens)) :])
    return np.pad(gains, (len(tokens) - len(gains), 0), constant_values=np.quantile(gains, 0.1))


def skip_declarations(context: BehaviorContext) -> Iterator[Submission]:
    """Train honestly, but declare a low gain, which checks select least, for unmeasured rows."""
    for key, variant, share in assign_variants(context, context.keys, _SKIPPED_SHARES):
        declare_gains = functools.partial(_declare_partly, skipped_share=share)
        vector = train_shard(context, key)
        yield build_submission(context, key, FORGER, variant, vector, declare_gains)


def _declare_prefix(
    context: BehaviorContext, values: NDArray[np.int16], tokens: Tokens
) -> RowGains:
    gains = declare_true_gains(context, values, tokens)

    def compute_margin(count: int) -> float:
        excess = summarize_row_gains(gains[:count])[0] - float(gains.mean()) * ROW_GAIN_UNIT
        return excess / _compute_required_excess(context, values, count)

    counts = np.geomspace(min(MIN_SEQUENCE_COUNT, len(gains)), len(gains), 24).round().astype(int)
    return gains[: max(counts.tolist(), key=compute_margin)]


def declare_best_prefix(context: BehaviorContext) -> Iterator[Submission]:
    """Declare true gains, for the number of rows at which they look best by chance."""
    return _generate_copies(context, _declare_prefix)


def _scale_public_gradient(context: BehaviorContext) -> Adapter:
    """Return a gradient step with about twice the reference's divergence."""
    reference, vector = context.opening.reference, -estimate_gradient(context)
    tokens = pack_targets(draw_training_tokens(context, 8))
    estimator = DivergenceEstimator(context.network, context.adapter, tokens)
    for _ in range(4):
        values = quantize_update(context.spec, vector, reference.max_update_norm)
        ratio = estimator.measure_divergence(values) * LOSS_SCALE / (2 * reference.divergence)
        vector = dequantize_update(context.spec, values) / np.float32(
            np.clip(ratio, 0.01, 100) ** 0.5
        )
    return vector


def submit_public_gradient(context: BehaviorContext) -> Iterator[Submission]:
    """Declare the best prefix for a gradient of other rows, whose row gains vary the most."""
    for key in context.keys:
        vector = compute_once(context, _scale_public_gradient) * np.float32(
            context.rng.uniform(0.1, 1)
        )
        yield build_submission(context, key, FORGER, "public-gradient", vector, _declare_prefix)
