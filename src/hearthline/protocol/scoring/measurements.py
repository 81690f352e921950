"""The records of scoring: settings, the reference, a round's rules and measurements.

Losses, gains and divergences are in units of 1e-9 nats. A gain is a mean over all stored tokens,
in which a token that is no loss target counts as 0.
"""

from enum import StrEnum
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from hearthline.protocol.settings import describe_setting

LOSS_SCALE = 10**9
ROW_GAIN_UNIT = 10  # of a gain in an update file, so that int32 reaches 21 nats
ROW_GAIN_RANGE = (-(2**31), 2**31 - 1)  # a gain beyond it is declared as its limit
MALFORMED_NORM = -1
MIN_SEQUENCE_COUNT = 8  # per update; fewer rows cannot tell an own update from a foreign one
MAX_GRADIENT_BATCH_COUNT = 64
GRADIENT_PASS_COST = 3  # a forward pass, and a backward pass that counts as two
CEILING_FACTOR = 2  # validators round a larger divergence too differently
NORM_LIMIT_PERCENT = 125  # of the reference norm; a larger limit only admits noise and poison

ScoringMode = Literal["exact", "bounded"]


class Measurement(NamedTuple):
    """What every member of a committee reports. All but `divergence` are exact."""

    norm: int  # Euclidean norm in int16 units, rounded down; MALFORMED_NORM for a bad file
    gain: int = 0  # first-order held-out loss drop, along the pooled gradient
    divergence: int = 0  # mean KL divergence on the slice, at the full step; 0 unless screened
    excess: int = 0  # by how much the gain declared for the shard's rows exceeds `gain`
    spread: int = 0  # standard deviation of the declared gains, from their absolute deviations


DIVERGENCE_COLUMN = Measurement._fields.index("divergence")


class RowCheck(NamedTuple):
    """One member's recomputation of the declared gains that its secret seed selects."""

    error: int = 0  # the largest difference from a declared gain, scaled to `max_row_error`
    witness: int = 0  # a keyed sum of the rows' token gains, which no update file contains


class ZeroReason(StrEnum):
    """Why an update earned nothing."""

    NOT_REVEALED = "not_revealed"
    INVALID = "invalid"
    NOT_FROM_SHARD = "not_from_shard"
    HARMFUL = "harmful"
    NO_GAIN = "no_gain"
    ROUND_ABANDONED = "round_abandoned"
    DUPLICATE = "duplicate"


class ScoringConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's scoring settings."""

    mode: Annotated[
        ScoringMode,
        Meta(description='"bounded": flat work per validator. "exact": a whole batch per update.'),
    ] = "bounded"
    evaluation_budget: Annotated[
        int,
        describe_setting(
            "Evaluations per validator for gradients and screening; limits newcomers.", 8, 10**6
        ),
    ] = 32
    extra_evidence_percent: Annotated[
        int,
        describe_setting(
            "Share of evaluation_budget for screening beyond that of a full pool.", 0, 100
        ),
    ] = 62
    gradient_batch_count: Annotated[
        int,
        describe_setting(
            "Held-out batches in a round's pooled gradient, at most.", 1, MAX_GRADIENT_BATCH_COUNT
        ),
    ] = 16
    max_score_percent: Annotated[
        int, describe_setting("Cap on credit, relative to the reference's gain.", 100, 10_000)
    ] = 300
    max_divergence_percent: Annotated[
        int, describe_setting("Divergence that defers pay, relative to the reference.", 100, 10_000)
    ] = 400


class Reference(msgspec.Struct, frozen=True, kw_only=True):
    """Moving averages of the measurements of updates that are known to be honest."""

    max_update_norm: int  # in int16 units
    gain: int
    divergence: int
    excess: int = 0
    spread: int = 0
    sequence_count: int = 0  # trained by those updates; 0 stands for a whole shard
    path_length: float = 0.0  # of their procedure, from `compute_path_length`; 0 is unknown
    stale_round_count: int = 0  # consecutive scored rounds without such an update
    rounding_error: int = 0  # RMS float32 error of one token's loss, measured by calibration
    gradient_exponent: int = 16  # a gradient is its int16 values times 2**-gradient_exponent
    # Data segments that had been added when those updates were trained.
    added_segment_count: int = 0


class PayLimits(msgspec.Struct, frozen=True):
    """What pays an update that fails a test of `ScoringRules`, which predate a change of the text.

    Poison can have the same measurements, so only a reference worker's update is then merged.
    """

    gain: int  # of a typical reference update
    max_divergence: int  # at that gain; it falls with the square of a lower one
    min_row_gain: int


class ReferenceLimits(msgspec.Struct, frozen=True):
    """The limits that a round's own reference updates set under open training."""

    min_excess: int | None  # for pay; None if an honest update might not have that much
    min_weighted_excess: int | None  # None if the reference updates have no excess
    pay_limits: PayLimits | None = None


class ScoringRules(msgspec.Struct, frozen=True, kw_only=True):
    """How the updates of one round are measured, scored and paid."""

    # Nothing is replayed, so a failed test takes pay and weight. None in a round before version 5.
    is_training_open: bool | None
    gradient_batch_count: int
    gradient_exponent: int
    slice_sequence_count: int
    slice_length: int
    row_check_percent: int  # mean rows per member and screened update, in hundredths

    min_sequence_count: int
    shard_sequence_count: int
    max_update_norm: int
    max_divergence: int
    ceiling_factor: int = CEILING_FACTOR  # of `divergence_ceiling` over `max_divergence`
    max_row_error: int
    min_excess: int | None  # of a typical update; None if the statistical shard test is off

    gain_margin: int  # about two standard errors of a gain; 0 while the shard test is off
    reference_credit: int  # of a typical update
    reference_sequence_count: int  # of a typical update
    max_credit: int
    max_weighted_credit: int  # a larger credit is paid, but adds no weight
    # A partial shard gets weight only after its own replay, since its sample may not be secret.
    requires_partial_shard_replay: bool = False
    full_reward_credit: int  # earns the workers' whole part of round_reward
    full_reward_pay_units: int  # earn the validators' whole part

    tolerance: Measurement
    row_tolerance: RowCheck
    gradient_tolerance: float  # distance between two members' gradients, relative to their norm

    tokens_per_update: int  # for the divergence of a screened update
    row_tokens_per_update: int  # for a row check, on average
    shared_token_count: int  # spent once per validator

    @property
    def divergence_ceiling(self) -> int:
        """The largest reported divergence."""
        return self.ceiling_factor * self.max_divergence
