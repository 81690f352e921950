"""The measured values and limits behind a zero reward."""

from hearthline.protocol.scoring import (
    LOSS_SCALE,
    RATIO_SCALE,
    Measurement,
    ScoringRules,
    ZeroReason,
)


def describe_uplink(update_size: int, reveal_window_ms: int) -> str:
    """Return a sentence that states the upload rate that a reveal needs."""
    return (
        f"Uploading {update_size / 1e6:.3g} MB in {reveal_window_ms / 1000:g} s needs an uplink "
        f"above {update_size * 8 / 1000 / reveal_window_ms:.3g} Mbit/s."
    )


def describe_limit(
    reason: ZeroReason, measurement: Measurement, rules: ScoringRules, sequence_count: int
) -> str:
    """Return the values of `measurement` that `reason` refers to, beside their limits."""
    if measurement.norm == 0:
        return "The update is all zeros: training did not change the adapter."
    min_score = rules.min_score * sequence_count // rules.shard_sequence_count
    proof_limits = [("hidden_agreement", "minimum", rules.min_hidden_agreement, RATIO_SCALE)]
    if rules.has_gradient_challenge:
        proof_limits += [
            ("gradient_agreement", "minimum", rules.min_gradient_agreement, RATIO_SCALE)
        ]
    limits = {
        ZeroReason.NORM_TOO_LARGE: [("norm", "maximum", rules.max_update_norm, 1)],
        ZeroReason.PROOF_FAILED: proof_limits,
        ZeroReason.DIVERGENCE_TOO_LARGE: [
            ("divergence", "maximum", rules.max_divergence, LOSS_SCALE)
        ],
        ZeroReason.NOT_SIGNIFICANT: [("z", "minimum", rules.min_z, RATIO_SCALE)],
        ZeroReason.SCORE_TOO_LOW: [("score", "minimum", min_score, LOSS_SCALE)],
    }
    return " ".join(
        f"Measured {field}: {getattr(measurement, field) / scale:g} ({bound} {limit / scale:g})."
        for field, bound, limit, scale in limits.get(reason, [])
    )
