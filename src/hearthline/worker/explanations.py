"""The measured values and limits behind a zero reward."""

from hearthline.protocol.scoring.credit import (
    compute_max_divergence,
    compute_max_loss_increase,
    compute_min_score,
    estimate_loss_increase,
)
from hearthline.protocol.scoring.measurements import (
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
    min_score = compute_min_score(rules, sequence_count, measurement.norm)
    max_increase = compute_max_loss_increase(rules, measurement.gain)
    norm_share = measurement.norm / rules.max_update_norm
    limits = {
        ZeroReason.NORM_TOO_LARGE: [("norm", "maximum", rules.max_update_norm, 1)],
        ZeroReason.PROOF_FAILED: [("agreement", "minimum", rules.min_agreement, RATIO_SCALE)],
        ZeroReason.DIVERGENCE_TOO_LARGE: [
            ("divergence", "maximum", compute_max_divergence(rules, measurement.gain), LOSS_SCALE)
        ],
        ZeroReason.NOT_SIGNIFICANT: [("z", "minimum", rules.min_z, RATIO_SCALE)],
        ZeroReason.RAISES_LOSS: [("loss increase", "maximum", max_increase, LOSS_SCALE)],
        ZeroReason.MOSTLY_NOISE: [
            ("gain", "minimum", int(rules.noise_gain * norm_share), LOSS_SCALE)
        ],
        ZeroReason.SCORE_TOO_LOW: [("score", "minimum", min_score, LOSS_SCALE)],
    }
    values = measurement._asdict() | {"loss increase": estimate_loss_increase(rules, measurement)}
    return " ".join(
        f"Measured {field}: {values[field] / scale:g} ({bound} {limit / scale:g})."
        for field, bound, limit, scale in limits.get(reason, [])
    )
