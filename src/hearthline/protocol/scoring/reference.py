"""The moving average of the reference workers' measurements, which sets each round's limits."""

from hearthline.protocol.scoring.measurements import (
    NORM_LIMIT_PERCENT,
    RATIO_SCALE,
    Measurement,
    Reference,
    ScoringRules,
)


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
