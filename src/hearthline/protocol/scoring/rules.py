"""Derives one round's token budgets, limits and tolerances, in the units of `scoring`."""

from math import isqrt

from hearthline.protocol.scoring.measurements import (
    GRADIENT_PASS_COST,
    MAX_GAIN_FACTOR,
    NORM_LIMIT_PERCENT,
    PROOF_BITS_PER_TOKEN,
    RATIO_SCALE,
    Measurement,
    Reference,
    ScoringConfig,
    ScoringRules,
)

LOSS_TOLERANCE = 100_000  # of a loss vote, unless the model's rounding error needs more
_MIN_CURVATURE_RATIO_LIMIT = 750_000  # honest gain can collapse from one round to the next
_SMALL_POOL_SHARE_COUNT = 176


def _compute_token_share(config: ScoringConfig, batch_token_count: int, update_count: int) -> int:
    """Return the tokens for one update. Spending ramps up to `full_budget_update_count`."""
    ramp = config.full_budget_update_count**2 // max(1, update_count)
    share_count = max(1, update_count, min(_SMALL_POOL_SHARE_COUNT, ramp))
    return (config.evaluation_budget - GRADIENT_PASS_COST) * batch_token_count // share_count


def _compute_min_agreement(
    config: ScoringConfig, reference: Reference, challenge_length: int, sequence_length: int
) -> int:
    """Lower the limit for sensitive models and short prefixes, but keep it above chance."""
    configured = config.min_agreement_percent * RATIO_SCALE // 100
    limit = configured - (RATIO_SCALE - reference.agreement) * 3 // 2
    limit = limit * (sequence_length + challenge_length) // (2 * sequence_length)
    chance = 6 * RATIO_SCALE // isqrt(PROOF_BITS_PER_TOKEN * challenge_length)  # 4.8 deviations
    return max(limit, min(chance, configured * 2 // 3))


def _compute_rounding_tolerance(reference: Reference, token_count: int) -> int:
    return 128 * reference.rounding_error // isqrt(token_count) + 32


def compute_loss_tolerance(reference: Reference, token_count: int) -> int:
    """Return the tolerance of a vote on the mean loss of `token_count` tokens."""
    return max(LOSS_TOLERANCE, _compute_rounding_tolerance(reference, token_count))


def _compute_tolerance(reference: Reference, slice_token_count: int) -> Measurement:
    """Return tolerances of at least 16 times the largest difference between honest validators."""
    rounding = _compute_rounding_tolerance(reference, slice_token_count)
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
    batch_tokens, is_exact = sequence_length * batch_sequence_count, config.mode == "exact"
    share = _compute_token_share(config, batch_tokens, updates_per_validator)
    # The slice delays the round and the challenge does not, so the challenge gets the larger part.
    slice_share = max(2, share * 3 // 10, min(2 * sequence_length, share // 2))
    slice_count = max(1, min(batch_sequence_count, slice_share // sequence_length))
    slice_length = min(sequence_length, slice_share)
    slice_tokens = slice_count * slice_length
    challenge_share = max(2, (share - slice_tokens) // GRADIENT_PASS_COST)
    challenge_count = -(-challenge_share // sequence_length)
    challenge_length = challenge_share // challenge_count
    max_divergence = reference.divergence * config.max_divergence_percent // 100
    divergence_at_max_norm = reference.divergence * NORM_LIMIT_PERCENT**2 // 100**2
    return ScoringRules(
        mode=config.mode,
        beta=reference.beta,
        shard_sequence_count=shard_sequence_count,
        slice_sequence_count=slice_count,
        slice_length=slice_length,
        challenge_sequence_count=challenge_count,
        challenge_length=challenge_length,
        max_update_norm=reference.max_update_norm,
        min_z=config.min_z * RATIO_SCALE,
        min_score=max(1, reference.score * config.min_score_percent // 100),
        max_credit=reference.score * config.max_score_percent // 100,
        max_gain=reference.gain * MAX_GAIN_FACTOR,
        max_divergence=max_divergence,
        # That of an update with the reference's gain and 5/6 of the divergence limit. The floor
        # protects honest updates when the gain collapses (journal/scoring-limits.md).
        max_loss_increase=max(reference.divergence // 4, max_divergence * 5 // 6 - reference.gain),
        max_curvature_ratio=max(
            _MIN_CURVATURE_RATIO_LIMIT, RATIO_SCALE * max_divergence // reference.gain
        ),
        noise_gain=reference.gain * 3 // 4,
        noise_divergence=divergence_at_max_norm * config.min_curvature_percent // 100,
        min_agreement=_compute_min_agreement(config, reference, challenge_length, sequence_length),
        tolerance=_compute_tolerance(reference, slice_tokens),
        tokens_per_update=slice_tokens + is_exact * batch_tokens,
        challenge_tokens_per_update=GRADIENT_PASS_COST * challenge_count * challenge_length,
        shared_token_count=GRADIENT_PASS_COST * (batch_tokens + slice_tokens),
    )
