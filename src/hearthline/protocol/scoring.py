"""Scoring rules in integers: token budgets, tolerances, verdicts and the moving reference.

Losses, scores, gains and divergences are in units of 1e-9 nats. `beta`, `z` and `agreement` are in
millionths.
"""

from enum import StrEnum
from math import isqrt
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from hearthline.protocol.settings import describe_setting

LOSS_SCALE = 10**9
RATIO_SCALE = 10**6
LOSS_TOLERANCE = 100_000  # of a loss vote, unless the model's rounding error needs more
MALFORMED_NORM = -1
GRADIENT_PASS_COST = 3  # a forward pass, and a backward pass that counts as two
PROOF_BITS_PER_TOKEN = 8
NORM_LIMIT_PERCENT = 125  # of the reference norm; any more is free room for noise and poison
_MAX_DIVERGENCE_RELIEF = 4  # a large gain raises an update's divergence limit up to this factor
_MAX_GAIN_FACTOR = 4
_MIN_CURVATURE_RATIO_LIMIT = 750_000  # honest gain can collapse from one round to the next
_SMALL_POOL_SHARE_COUNT = 176

ScoringMode = Literal["exact", "bounded"]


class Measurement(NamedTuple):
    """What a validator reports about one update. Values are clamped past their limits."""

    norm: int  # Euclidean norm in int16 units, rounded down; MALFORMED_NORM for a bad file
    score: int = 0  # held-out loss drop at the scoring step `beta`
    gain: int = 0  # first-order held-out loss drop at the full step
    z: int = 0  # `gain` over the standard deviation that it would have with random row signs
    divergence: int = 0  # at the full step: mean KL divergence, or the loss increase if larger
    agreement: int = 0  # correlation of the shard proof with its recomputation; 0 is chance


class ZeroReason(StrEnum):
    """Why an update earned nothing."""

    NOT_REVEALED = "not_revealed"
    MALFORMED = "malformed"
    NORM_TOO_LARGE = "norm_too_large"
    PROOF_FAILED = "proof_failed"
    DUPLICATE = "duplicate"
    DIVERGENCE_TOO_LARGE = "divergence_too_large"
    NOT_SIGNIFICANT = "not_significant"
    RAISES_LOSS = "raises_loss"
    MOSTLY_NOISE = "mostly_noise"
    SCORE_TOO_LOW = "score_too_low"
    ROUND_ABANDONED = "round_abandoned"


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


class ScoringConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's scoring settings."""

    mode: Annotated[
        ScoringMode,
        Meta(description='"bounded": flat work per validator. "exact": linear in the updates.'),
    ] = "bounded"
    evaluation_budget: Annotated[
        int, describe_setting("Evaluations per validator and round for its leaf seats.", 8, 10**6)
    ] = 40
    full_budget_update_count: Annotated[
        int,
        describe_setting("Updates per validator from which the whole budget is spent.", 1, 10**6),
    ] = 48
    min_z: Annotated[int, describe_setting("Smallest z of a paid update.", 0, 1000)] = 5
    min_score_percent: Annotated[
        int, describe_setting("Smallest paid score, relative to the reference.", 0, 100)
    ] = 10
    max_score_percent: Annotated[
        int, describe_setting("Cap on a score, relative to the reference.", 100, 10_000)
    ] = 300
    max_divergence_percent: Annotated[
        int, describe_setting("Largest paid divergence, relative to the reference.", 100, 10_000)
    ] = 300
    min_curvature_percent: Annotated[
        int,
        describe_setting(
            "Divergence per squared norm, relative to the reference, of noise.", 0, 100
        ),
    ] = 8
    min_agreement_percent: Annotated[
        int,
        describe_setting("Agreement that a shard proof needs if the reference's is 100%.", 0, 100),
    ] = 65


class Reference(msgspec.Struct, frozen=True, kw_only=True):
    """Moving averages of the reference workers' measurements, and what follows from them."""

    beta: int
    max_update_norm: int  # in int16 units
    score: int
    gain: int
    divergence: int
    agreement: int  # the lowest of the reference workers'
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
    max_update_norm: int
    min_z: int
    min_score: int
    max_credit: int
    max_gain: int
    max_divergence: int
    max_loss_increase: int  # at the full step
    max_curvature_ratio: int  # of an update's second-order loss increase to its gain
    # At `max_update_norm`, an update is noise if it is below both of these.
    noise_gain: int
    noise_divergence: int
    min_agreement: int
    tolerance: Measurement
    tokens_per_update: int  # spent after the update has arrived
    challenge_tokens_per_update: int  # spent as soon as commits close
    shared_token_count: int  # spent once per validator

    @property
    def divergence_ceiling(self) -> int:
        """The largest divergence that a validator reports: twice the largest payable one."""
        return 2 * _MAX_DIVERGENCE_RELIEF * self.max_divergence


def explain_zero(reason: ZeroReason) -> str:
    """Return the explanation of `reason` that a worker reads."""
    return _EXPLANATIONS[reason]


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
        max_gain=reference.gain * _MAX_GAIN_FACTOR,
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


def compute_max_divergence(rules: ScoringRules, gain: int) -> int:
    """Return the divergence limit of an update with `gain`.

    After a step that overshoots, honest gain and divergence both jump. The limit follows the
    squared gain, but not beyond the gain itself, where the full step stops lowering the loss.
    """
    scaled = rules.max_divergence * (_MAX_GAIN_FACTOR * gain) ** 2 // rules.max_gain**2
    return max(
        rules.max_divergence, min(gain, scaled, _MAX_DIVERGENCE_RELIEF * rules.max_divergence)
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


def advance_reference(
    config: ScoringConfig,
    reference: Reference,
    rules: ScoringRules,
    measurements: list[Measurement],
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
