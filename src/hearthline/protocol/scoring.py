"""Scoring rules in integers: token budgets, tolerances, verdicts and the moving reference.

Losses, scores, gains and divergences are in units of 1e-9 nats. `beta`, `z` and agreements are in
millionths.
"""

from enum import StrEnum
from math import isqrt
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

LOSS_SCALE = 10**9
RATIO_SCALE = 10**6
LOSS_TOLERANCE = 50_000
MALFORMED_NORM = -1
GRADIENT_PASS_COST = 3  # a forward pass, and a backward pass that counts as two

ScoringMode = Literal["exact", "bounded"]


class Measurement(NamedTuple):
    """What a validator reports about one update. Values are clamped past their limits."""

    norm: int  # Euclidean norm in int16 units, rounded down; MALFORMED_NORM for a bad file
    score: int = 0  # held-out loss drop at the scoring step `beta`
    gain: int = 0  # first-order held-out loss drop at the full step
    z: int = 0  # `gain` over the standard deviation that it would have with random signs
    divergence: int = 0  # mean KL divergence from the round's model at the full step
    hidden_agreement: int = 0  # correlation of the proof's hidden state bits; 0 is chance
    gradient_agreement: int = 0  # the same for the proof's gradient bits


class ZeroReason(StrEnum):
    """Why an update earned nothing."""

    NOT_REVEALED = "not_revealed"
    MALFORMED = "malformed"
    NORM_TOO_LARGE = "norm_too_large"
    PROOF_FAILED = "proof_failed"
    DUPLICATE = "duplicate"
    DIVERGENCE_TOO_LARGE = "divergence_too_large"
    NOT_SIGNIFICANT = "not_significant"
    SCORE_TOO_LOW = "score_too_low"


_EXPLANATIONS = {
    ZeroReason.NOT_REVEALED: "No reveal that matches the commitment arrived before the deadline.",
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
    ZeroReason.NOT_SIGNIFICANT: (
        "The update's gain on the held-out batch is negative or within the range of random noise."
    ),
    ZeroReason.SCORE_TOO_LOW: "The update lowers held-out loss by less than the round's min_score.",
}


def _describe(description: str, minimum: int = 1, maximum: int = 10**6) -> Meta:
    return Meta(description=description, ge=minimum, le=maximum)


class ScoringConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's scoring settings."""

    mode: Annotated[
        ScoringMode,
        Meta(description='"bounded": flat work per validator. "exact": linear in the updates.'),
    ] = "exact"
    evaluation_budget: Annotated[
        int, _describe("Evaluations per validator and round for its leaf seats.", 8)
    ] = 40
    min_budget_shares: Annotated[
        int, _describe("The budget is divided by the updates per validator, or by this if larger.")
    ] = 84
    min_z: Annotated[int, _describe("Smallest z of a paid update.", 0, 1000)] = 5
    min_score_percent: Annotated[
        int, _describe("Smallest paid score, relative to the reference.", 0, 100)
    ] = 10
    max_score_percent: Annotated[
        int, _describe("Cap on a score, relative to the reference.", 100, 10_000)
    ] = 300
    max_divergence_percent: Annotated[
        int, _describe("Largest paid divergence, relative to the reference.", 100, 10_000)
    ] = 300
    min_hidden_agreement_percent: Annotated[
        int, _describe("Correlation that a shard proof's hidden state bits need.", 0, 100)
    ] = 85
    min_gradient_agreement_percent: Annotated[
        int, _describe("Correlation that a shard proof's gradient bits need.", 0, 100)
    ] = 30


class Reference(msgspec.Struct, frozen=True, kw_only=True):
    """Moving averages of the reference workers' measurements, and what follows from them."""

    beta: int
    max_update_norm: int  # in int16 units
    score: int
    gain: int
    divergence: int
    rounding_error: int  # RMS float32 error of one token's loss, measured by `init`


class ScoringRules(msgspec.Struct, frozen=True, kw_only=True):
    """How the updates of one round are measured and judged."""

    mode: ScoringMode
    beta: int
    shard_sequence_count: int
    slice_sequence_count: int
    slice_length: int
    challenge_sequence_count: int
    challenge_length: int
    has_gradient_challenge: bool
    max_update_norm: int
    min_z: int
    min_score: int
    max_credit: int
    max_gain: int
    max_divergence: int
    min_hidden_agreement: int
    min_gradient_agreement: int
    tolerance: Measurement
    tokens_per_update: int  # spent after the update has arrived
    challenge_tokens_per_update: int  # spent as soon as commits close
    shared_token_count: int  # spent once per validator


def explain_zero(reason: ZeroReason) -> str:
    """Return the explanation of `reason` that a worker reads."""
    return _EXPLANATIONS[reason]


def compute_beta(gain: int, divergence: int) -> int:
    """Return half the step that minimizes the loss under a quadratic model, at most 1."""
    return max(RATIO_SCALE // 100, min(RATIO_SCALE, RATIO_SCALE * gain // (4 * divergence)))


def build_reference(
    *, gain: int, divergence: int, max_update_norm: int, rounding_error: int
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
        rounding_error=rounding_error,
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
    batch_tokens = sequence_length * batch_sequence_count
    share_count = max(config.min_budget_shares, updates_per_validator)
    share = (config.evaluation_budget - GRADIENT_PASS_COST) * batch_tokens // share_count
    gradient_count = min(4, share * 3 // 5 // (GRADIENT_PASS_COST * sequence_length))
    challenge_length = (
        sequence_length if gradient_count else max(2, min(sequence_length, share // 5))
    )
    challenge_tokens = challenge_length * max(1, GRADIENT_PASS_COST * gradient_count)
    slice_tokens = max(2, min(batch_tokens, (share - challenge_tokens) // 2))
    row_count = -(-slice_tokens // sequence_length)
    slice_length = slice_tokens // row_count
    slice_tokens = row_count * slice_length
    rounding = 128 * reference.rounding_error // isqrt(slice_tokens) + 32
    return ScoringRules(
        mode=config.mode,
        beta=reference.beta,
        shard_sequence_count=shard_sequence_count,
        slice_sequence_count=row_count,
        slice_length=slice_length,
        challenge_sequence_count=max(1, gradient_count),
        challenge_length=challenge_length,
        has_gradient_challenge=gradient_count > 0,
        max_update_norm=reference.max_update_norm,
        min_z=config.min_z * RATIO_SCALE,
        min_score=max(1, reference.score * config.min_score_percent // 100),
        max_credit=reference.score * config.max_score_percent // 100,
        max_gain=reference.gain * 4,
        max_divergence=reference.divergence * config.max_divergence_percent // 100,
        min_hidden_agreement=config.min_hidden_agreement_percent * RATIO_SCALE // 100,
        min_gradient_agreement=config.min_gradient_agreement_percent * RATIO_SCALE // 100,
        tolerance=Measurement(
            0,
            reference.score // 50 + rounding,
            reference.gain // 50 + 32,
            RATIO_SCALE // 4,
            reference.divergence // 20 + rounding,
            RATIO_SCALE // 50,
            RATIO_SCALE // 50,
        ),
        tokens_per_update=slice_tokens + (batch_tokens if config.mode == "exact" else slice_tokens),
        challenge_tokens_per_update=challenge_tokens,
        shared_token_count=GRADIENT_PASS_COST * (batch_tokens + slice_tokens),
    )


def _find_zero_reason(
    rules: ScoringRules, measurement: Measurement, is_duplicate: bool
) -> ZeroReason | None:
    if measurement.norm < 0:
        return ZeroReason.MALFORMED
    if measurement.norm > rules.max_update_norm:
        return ZeroReason.NORM_TOO_LARGE
    if measurement.hidden_agreement < rules.min_hidden_agreement or (
        rules.has_gradient_challenge
        and measurement.gradient_agreement < rules.min_gradient_agreement
    ):
        return ZeroReason.PROOF_FAILED
    if is_duplicate:
        return ZeroReason.DUPLICATE
    if measurement.divergence > rules.max_divergence:
        return ZeroReason.DIVERGENCE_TOO_LARGE
    if measurement.z < rules.min_z:
        return ZeroReason.NOT_SIGNIFICANT
    return None


def judge_update(
    rules: ScoringRules, measurement: Measurement, sequence_count: int, is_duplicate: bool
) -> tuple[int, ZeroReason | None]:
    """Return the update's credit and, if that is zero, the reason.

    The score limits shrink in proportion to `sequence_count`, the trained part of the shard.
    """
    reason = _find_zero_reason(rules, measurement, is_duplicate)
    if reason is not None:
        return 0, reason
    credit = min(measurement.score, rules.max_credit * sequence_count // rules.shard_sequence_count)
    if credit <= 0 or credit * rules.shard_sequence_count < rules.min_score * sequence_count:
        return 0, ZeroReason.SCORE_TOO_LOW
    return credit, None


def advance_reference(
    config: ScoringConfig,
    reference: Reference,
    rules: ScoringRules,
    measurements: list[Measurement],
) -> Reference:
    """Move `reference` toward the full-shard reference workers' `measurements` of one round."""
    usable = [row for row in measurements if 0 < row.norm <= rules.max_update_norm]
    if not usable:
        return reference
    gain = sorted(row.gain for row in usable)[len(usable) // 2]
    divergence = sorted(row.divergence for row in usable)[len(usable) // 2]
    return build_reference(
        gain=(reference.gain + max(0, gain)) // 2,
        divergence=(reference.divergence + divergence) // 2,
        max_update_norm=reference.max_update_norm,
        rounding_error=reference.rounding_error,
    )
