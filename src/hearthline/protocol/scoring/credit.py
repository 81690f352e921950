"""Turns an agreed measurement into a credit, or into a zero with its reason."""

from hearthline.protocol.scoring.measurements import (
    MAX_DIVERGENCE_RELIEF,
    MAX_GAIN_FACTOR,
    NORM_LIMIT_PERCENT,
    RATIO_SCALE,
    Measurement,
    ScoringRules,
    ZeroReason,
)

_EXPLANATIONS = {
    ZeroReason.NOT_REVEALED: "No reveal that matches the commitment arrived before the deadline.",
    ZeroReason.ROUND_ABANDONED: "The operator abandoned the round, which paid nobody.",
    ZeroReason.MALFORMED: "The reveal is not a canonical update file for this pool's model.",
    ZeroReason.NORM_TOO_LARGE: "The update's norm exceeds the round's max_update_norm.",
    ZeroReason.PROOF_FAILED: (
        "The shard proof does not match a recomputation at the round's model. Train on the "
        "assigned shard, in order, in float32 and without dropout."
    ),
    ZeroReason.DUPLICATE: (
        "The update is a near-copy of an earlier commitment's update, of a recent round's, or of "
        "a published model difference."
    ),
    ZeroReason.DIVERGENCE_TOO_LARGE: (
        "The update changes the model's predictions far more than the reference workers' updates "
        "do, or makes them non-finite. Lower the learning rate or scale the update down."
    ),
    ZeroReason.RAISES_LOSS: (
        "At its full size, the update loses far more of its gain than the reference workers' "
        "updates do, or raises held-out loss. Lower the learning rate or scale it down."
    ),
    ZeroReason.NOT_SIGNIFICANT: (
        "The update's gain on the held-out batch is negative or within the range of random noise."
    ),
    ZeroReason.MOSTLY_NOISE: (
        "For its norm, the update has far less gain and divergence than the reference workers' "
        "updates have, which is typical of a random direction."
    ),
    ZeroReason.SCORE_TOO_LOW: "The update lowers held-out loss by less than the round's min_score.",
}


def explain_zero(reason: ZeroReason) -> str:
    """Return the explanation of `reason` that a worker reads."""
    return _EXPLANATIONS[reason]


def compute_max_divergence(rules: ScoringRules, gain: int) -> int:
    """Return the divergence limit of an update with `gain`.

    After a step that overshoots, honest gain and divergence both jump. The limit follows the
    squared gain, but not beyond the gain itself, where the full step stops lowering the loss.
    """
    scaled = rules.max_divergence * (MAX_GAIN_FACTOR * gain) ** 2 // rules.max_gain**2
    return max(
        rules.max_divergence, min(gain, scaled, MAX_DIVERGENCE_RELIEF * rules.max_divergence)
    )


def compute_max_loss_increase(rules: ScoringRules, gain: int) -> int:
    """Return the limit on the loss increase at the full step of an update with `gain`.

    It is negative while the reference workers' updates lower the loss by a wide margin.
    """
    return min(rules.max_loss_increase, rules.max_curvature_ratio * gain // RATIO_SCALE - gain)


def compute_min_score(rules: ScoringRules, sequence_count: int, norm: int) -> int:
    """Return the smallest paid score of an update with `norm`, trained on `sequence_count` rows.

    Less training lowers the limit only as far as it shrinks the update's squared norm.
    """
    minimum, reference_norm = rules.min_score, rules.max_update_norm * 100 // NORM_LIMIT_PERCENT
    by_count = minimum * sequence_count // rules.shard_sequence_count
    by_norm = minimum * min(norm, reference_norm) ** 2 // max(1, reference_norm**2)
    return max(1, minimum // 8, by_count, by_norm)


def compute_max_credit(rules: ScoringRules, sequence_count: int) -> int:
    """Return the cap on credit. Per sequence, it falls to a third as `sequence_count` nears 0."""
    total = rules.shard_sequence_count
    return max(
        1, rules.max_credit * sequence_count * (total + 2 * sequence_count) // (3 * total**2)
    )


def estimate_loss_increase(rules: ScoringRules, measurement: Measurement) -> int:
    """Extend the parabola with slope `gain` through `score` at `beta` to the full step."""
    shortfall = rules.beta * measurement.gain - RATIO_SCALE * measurement.score
    return RATIO_SCALE * shortfall // rules.beta**2 - measurement.gain


def _is_mostly_noise(rules: ScoringRules, measurement: Measurement) -> bool:
    norm, limit = measurement.norm, rules.max_update_norm
    return (
        measurement.gain * limit < rules.noise_gain * norm
        and measurement.divergence * limit**2 < rules.noise_divergence * norm**2
    )


def judge_update(
    rules: ScoringRules, measurement: Measurement, sequence_count: int, is_duplicate: bool
) -> tuple[int, ZeroReason | None]:
    """Return the credit of an update trained on `sequence_count` sequences, or 0 and the reason."""
    if measurement.norm < 0:
        return 0, ZeroReason.MALFORMED
    if measurement.norm > rules.max_update_norm:
        return 0, ZeroReason.NORM_TOO_LARGE
    if measurement.agreement < rules.min_agreement:
        return 0, ZeroReason.PROOF_FAILED
    if is_duplicate:
        return 0, ZeroReason.DUPLICATE
    if measurement.divergence > compute_max_divergence(rules, measurement.gain):
        return 0, ZeroReason.DIVERGENCE_TOO_LARGE
    if measurement.z < rules.min_z:
        return 0, ZeroReason.NOT_SIGNIFICANT
    max_increase = compute_max_loss_increase(rules, measurement.gain)
    if estimate_loss_increase(rules, measurement) > max_increase:
        return 0, ZeroReason.RAISES_LOSS
    if _is_mostly_noise(rules, measurement):
        return 0, ZeroReason.MOSTLY_NOISE
    if measurement.score < compute_min_score(rules, sequence_count, measurement.norm):
        return 0, ZeroReason.SCORE_TOO_LOW
    return min(measurement.score, compute_max_credit(rules, sequence_count)), None
