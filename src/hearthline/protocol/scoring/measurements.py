"""The records of scoring: settings, the reference, a round's rules and measurements.

Losses, scores, gains and divergences are in units of 1e-9 nats. `beta`, `z` and `agreement` are in
millionths.
"""

from enum import StrEnum
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from hearthline.protocol.settings import describe_setting

LOSS_SCALE = 10**9
RATIO_SCALE = 10**6
MALFORMED_NORM = -1
GRADIENT_PASS_COST = 3  # a forward pass, and a backward pass that counts as two
PROOF_BITS_PER_TOKEN = 8
NORM_LIMIT_PERCENT = 125  # of the reference norm; any more is free room for noise and poison
MAX_DIVERGENCE_RELIEF = 4  # a large gain raises an update's divergence limit up to this factor
MAX_GAIN_FACTOR = 4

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
        return 2 * MAX_DIVERGENCE_RELIEF * self.max_divergence
