"""The frozen scoring rules of version 1. Any change makes a stored round fail verification."""

from math import isqrt
from typing import Any

from hearthline.compat.v1.records import Measurement, Reference, ScoringRules

RATIO_SCALE = 10**6
GRADIENT_PASS_COST = 3
PROOF_BITS_PER_TOKEN = 8
NORM_LIMIT_PERCENT = 125
MAX_DIVERGENCE_MULTIPLIER = 4
MAX_GAIN_FACTOR = 4
_MIN_CURVATURE_RATIO_LIMIT = 750_000
_SMALL_POOL_SHARE_COUNT = 176

ScoringConfig = dict[str, Any]


def _compute_token_share(config: ScoringConfig, batch_token_count: int, update_count: int) -> int:
    """Return the tokens for one update. Spending ramps up to `full_budget_update_count`."""
    ramp = config["full_budget_update_count"] ** 2 // max(1, update_count)
    share_count = max(1, update_count, min(_SMALL_POOL_SHARE_COUNT, ramp))
    budget: int = config["evaluation_budget"]
    return (budget - GRADIENT_PASS_COST) * batch_token_count // share_count


def _compute_min_agreement(
    config: ScoringConfig, reference: Reference, challenge_length: int, sequence_length: int
) -> int:
    """Lower the limit for sensitive models and short prefixes, but keep it above chance."""
    configured = config["min_agreement_percent"] * RATIO_SCALE // 100
    limit = configured - (RATIO_SCALE - reference.agreement) * 3 // 2
    limit = limit * (sequence_length + challenge_length) // (2 * sequence_length)
    chance = 6 * RATIO_SCALE // isqrt(PROOF_BITS_PER_TOKEN * challenge_length)  # 4.8 deviations
    return max(limit, min(chance, configured * 2 // 3))


def _compute_tolerance(reference: Reference, slice_token_count: int) -> Measurement:
    """Return tolerances of at least 16 times the largest difference between honest validators."""
    rounding = 128 * reference.rounding_error // isqrt(slice_token_count) + 32
    return Measurement(
        norm=0,
        score=reference.score // 50 + rounding,
        gain=reference.gain // 50 + rounding,
        z=RATIO_SCALE // 2,
        divergence=reference.divergence // 20 + reference.gain // 50 + rounding,
        agreement=RATIO_SCALE // 50,
    )


def compute_rules(
    config: ScoringConfig,
    reference: Reference,
    *,
    sequence_length: int,
    batch_sequence_count: int,
    shard_sequence_count: int,
    updates_per_validator: int,
) -> ScoringRules:
    """Divide the evaluation budget among `updates_per_validator` and fix the round's limits."""
    batch_tokens, is_exact = sequence_length * batch_sequence_count, config["mode"] == "exact"
    share = _compute_token_share(config, batch_tokens, updates_per_validator)
    # The slice delays the round and the challenge does not, so the challenge gets the larger part.
    slice_share = max(2, share * 3 // 10, min(2 * sequence_length, share // 2))
    slice_count = max(1, min(batch_sequence_count, slice_share // sequence_length))
    slice_length = min(sequence_length, slice_share)
    slice_tokens = slice_count * slice_length
    challenge_share = max(2, (share - slice_tokens) // GRADIENT_PASS_COST)
    challenge_count = -(-challenge_share // sequence_length)
    challenge_length = challenge_share // challenge_count
    max_divergence = reference.divergence * config["max_divergence_percent"] // 100
    divergence_at_max_norm = reference.divergence * NORM_LIMIT_PERCENT**2 // 100**2
    return ScoringRules(
        mode=config["mode"],
        beta=reference.beta,
        shard_sequence_count=shard_sequence_count,
        slice_sequence_count=slice_count,
        slice_length=slice_length,
        challenge_sequence_count=challenge_count,
        challenge_length=challenge_length,
        max_update_norm=reference.max_update_norm,
        min_z=config["min_z"] * RATIO_SCALE,
        min_score=max(1, reference.score * config["min_score_percent"] // 100),
        max_credit=reference.score * config["max_score_percent"] // 100,
        max_gain=reference.gain * MAX_GAIN_FACTOR,
        max_divergence=max_divergence,
        # That of an update with the reference's gain and 5/6 of the divergence limit. The floor
        # protects honest updates when the gain collapses.
        max_loss_increase=max(reference.divergence // 4, max_divergence * 5 // 6 - reference.gain),
        max_curvature_ratio=max(
            _MIN_CURVATURE_RATIO_LIMIT, RATIO_SCALE * max_divergence // reference.gain
        ),
        noise_gain=reference.gain * 3 // 4,
        noise_divergence=divergence_at_max_norm * config["min_curvature_percent"] // 100,
        min_agreement=_compute_min_agreement(config, reference, challenge_length, sequence_length),
        tolerance=_compute_tolerance(reference, slice_tokens),
        tokens_per_update=slice_tokens + is_exact * batch_tokens,
        challenge_tokens_per_update=GRADIENT_PASS_COST * challenge_count * challenge_length,
        shared_token_count=GRADIENT_PASS_COST * (batch_tokens + slice_tokens),
    )


def compute_max_divergence(rules: ScoringRules, gain: int) -> int:
    """Return the divergence limit of an update with `gain`."""
    scaled = rules.max_divergence * (MAX_GAIN_FACTOR * gain) ** 2 // rules.max_gain**2
    return max(
        rules.max_divergence, min(gain, scaled, MAX_DIVERGENCE_MULTIPLIER * rules.max_divergence)
    )


def compute_max_loss_increase(rules: ScoringRules, gain: int) -> int:
    """Return the limit on the loss increase at the full step of an update with `gain`."""
    return min(rules.max_loss_increase, rules.max_curvature_ratio * gain // RATIO_SCALE - gain)


def compute_min_score(rules: ScoringRules, sequence_count: int, norm: int) -> int:
    """Return the smallest paid score of an update with `norm`, trained on `sequence_count` rows."""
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


def compute_credit(
    rules: ScoringRules, measurement: Measurement, sequence_count: int, is_duplicate: bool
) -> tuple[int, str | None]:
    """Return the credit of an update trained on `sequence_count` sequences, or 0 and the reason."""
    if measurement.norm < 0:
        return 0, "malformed"
    if measurement.norm > rules.max_update_norm:
        return 0, "norm_too_large"
    if measurement.agreement < rules.min_agreement:
        return 0, "proof_failed"
    if is_duplicate:
        return 0, "duplicate"
    if measurement.divergence > compute_max_divergence(rules, measurement.gain):
        return 0, "divergence_too_large"
    if measurement.z < rules.min_z:
        return 0, "not_significant"
    max_increase = compute_max_loss_increase(rules, measurement.gain)
    if estimate_loss_increase(rules, measurement) > max_increase:
        return 0, "raises_loss"
    if _is_mostly_noise(rules, measurement):
        return 0, "mostly_noise"
    if measurement.score < compute_min_score(rules, sequence_count, measurement.norm):
        return 0, "score_too_low"
    return min(measurement.score, compute_max_credit(rules, sequence_count)), None


def compute_beta(gain: int, divergence: int) -> int:
    """Return half the step that minimizes the loss under a quadratic model, at most 0.25."""
    return max(RATIO_SCALE // 100, min(RATIO_SCALE // 4, RATIO_SCALE * gain // (4 * divergence)))


def build_reference(
    *,
    gain: int,
    divergence: int,
    max_update_norm: int,
    rounding_error: int,
    agreement: int = RATIO_SCALE,
) -> Reference:
    """Return the reference for updates with a typical `gain` and `divergence`."""
    gain, divergence = max(1, gain), max(1, divergence)
    beta = compute_beta(gain, divergence)
    curvature = min(gain // 4, beta * divergence // RATIO_SCALE)
    return Reference(
        beta=beta,
        max_update_norm=max_update_norm,
        score=max(1, beta * (gain - curvature) // RATIO_SCALE),
        gain=gain,
        divergence=divergence,
        agreement=agreement,
        rounding_error=rounding_error,
    )


def advance_reference(
    reference: Reference, rules: ScoringRules, measurements: list[Measurement]
) -> Reference:
    """Move `reference` halfway to the full-shard reference workers' `measurements` of one round."""
    rows = [
        row
        for row in measurements
        if 0 < row.norm <= rules.max_update_norm and row.agreement > RATIO_SCALE // 10
    ]
    if not rows:
        return reference
    median = Measurement(*(sorted(column)[len(rows) // 2] for column in zip(*rows, strict=True)))
    divergence = max(0, min(median.divergence, rules.max_divergence))
    agreement = min(RATIO_SCALE, *(row.agreement for row in rows))
    return build_reference(
        gain=(reference.gain + max(0, min(median.gain, rules.max_gain))) // 2,
        divergence=(reference.divergence + divergence) // 2,
        max_update_norm=(reference.max_update_norm + median.norm * NORM_LIMIT_PERCENT // 100) // 2,
        rounding_error=reference.rounding_error,
        agreement=(reference.agreement + agreement) // 2,
    )
