"""Parameters, measurements and the training procedure.

Losses, gains and divergences are in units of 1e-9 nats.
"""

import re
from enum import StrEnum
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
from msgspec import Meta

from hearthline.protocol.crypto import PublicKey

LOSS_SCALE = 10**9
MIN_SEQUENCE_COUNT = 8  # per update; fewer rows cannot tell an own update from a foreign one
MAX_GRADIENT_BATCH_COUNT = 64
GRADIENT_PASS_COST = 3  # a forward pass, and a backward pass that counts as two
NORM_LIMIT_PERCENT = 125  # of the reference norm; a larger limit only admits noise and poison
SCORING_REVISION: Final = 2
ScoringMode = Literal["exact", "bounded"]
TrainingMode = Literal["replayed", "open"]
MAX_MOMENTUM = 950  # keeps velocities below 2**20, so that their products fit in int32


class Measurement(NamedTuple):
    """What every member of a committee reports. All but `divergence` are exact."""

    norm: int  # Euclidean norm in int16 units, rounded down; MALFORMED_NORM for a bad file
    gain: int = 0  # first-order held-out loss drop, along the pooled gradient
    divergence: int = 0  # mean KL divergence on the slice, at the full step
    excess: int = 0  # by how much the gain declared for the shard's rows exceeds `gain`
    spread: int = 0  # standard deviation of the declared gains, from their absolute deviations


class RowCheck(NamedTuple):
    """One member's recomputation of the declared gains that its secret seed selects."""

    error: int = 0  # the largest difference from a declared gain, scaled to `max_row_error`
    witness: int = 0  # a keyed sum of the rows' token gains, which no update file contains


class Baseline(NamedTuple):
    """Limits from the reference updates of the same round.

    The limits of the excess are set only while the round's rules have no shard test.
    """

    max_weighted_divergence: int
    min_excess: int | None = None  # replaces that of the rules
    min_weighted_excess: int | None = None
    gain_to_spread: int = 0  # in thousandths; a lower ratio lowers `max_weighted_divergence`
    max_divergence: int = 0  # replaces that of the rules if it is larger
    # An update that fails a limit above keeps its credit, but not its weight, within these.
    max_paid_divergence: int = 0
    min_paid_row_gain: int | None = None  # `gain` + `excess` of an update with `typical_norm`
    typical_norm: int = 1
    noise_gain: int = 0  # the most that noise gains, on held-out text and on its shard's rows


class ZeroReason(StrEnum):
    """Why an update earned nothing."""

    NOT_REVEALED = "not_revealed"
    INVALID = "invalid"
    NOT_FROM_SHARD = "not_from_shard"
    HARMFUL = "harmful"
    NO_GAIN = "no_gain"
    ROUND_ABANDONED = "round_abandoned"


class ScoringConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's scoring settings."""

    mode: ScoringMode = "bounded"
    evaluation_budget: Annotated[int, Meta(ge=8, le=10**6)] = 32
    gradient_batch_count: Annotated[int, Meta(ge=1, le=MAX_GRADIENT_BATCH_COUNT)] = 16
    max_score_percent: Annotated[int, Meta(ge=100, le=10_000)] = 300
    max_divergence_percent: Annotated[int, Meta(ge=100, le=10_000)] = 400
    revision: Literal[1, 2] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_revised(self) -> bool:
        """Whether the rules of revision 2 apply."""
        return self.revision == SCORING_REVISION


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
    # Data segments that had been added when those updates were trained; unset if none.
    added_segment_count: int | msgspec.UnsetType = msgspec.UNSET


class ScoringRules(msgspec.Struct, frozen=True, kw_only=True):
    """How the updates of one round are measured, scored and paid."""

    gradient_batch_count: int
    gradient_exponent: int
    slice_sequence_count: int
    slice_length: int
    row_check_percent: int  # rows that a member checks per update, on average, in hundredths

    min_sequence_count: int
    shard_sequence_count: int
    max_update_norm: int
    max_divergence: int
    max_row_error: int
    min_excess: int | None  # of a typical update; None if the statistical shard test is off

    gain_margin: int  # about two standard errors of a gain; 0 while the shard test is off
    reference_credit: int  # of a typical update
    reference_sequence_count: int  # of a typical update
    max_credit: int
    full_reward_credit: int  # earns the workers' whole part of round_reward
    full_reward_pay_units: int  # earn the validators' whole part

    tolerance: Measurement
    row_tolerance: RowCheck
    gradient_tolerance: float  # distance between two members' gradients, relative to their norm

    tokens_per_update: int  # for a measurement
    row_tokens_per_update: int  # for a row check, on average
    shared_token_count: int  # spent once per validator
    # Set if `row_check_percent` is below 100: each member checks a row of this many first reveals.
    whole_row_reveal_count: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def divergence_ceiling(self) -> int:
        """The largest reported divergence."""
        return 2 * self.max_divergence


class TrainingConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's training settings."""

    mode: TrainingMode = "replayed"
    shard_sequence_count: Annotated[int, Meta(ge=1, le=2**40)] = 64
    training_batch_size: Annotated[int, Meta(ge=1, le=2**40)] = 4
    learning_rate: Annotated[float, Meta(ge=1e-12, le=1000)] = 1e-3
    schedule: Literal["adaptive", "constant"] = "adaptive"
    update_rms: Annotated[float, Meta(ge=0, le=1000)] = 0.0


class ScheduleState(msgspec.Struct, frozen=True, kw_only=True):
    """What the pool has learned about its procedure from earlier rounds."""

    trained_round_count: int = 0  # rounds that accepted an update
    rate_factor: float = 1.0  # multiplies `learning_rate` below 1, and the steps above 1
    # Moving averages, in 1e-9 nats, of what the largest step loses to the curvature of the loss,
    # and of the part of that which the workers' sampling noise causes.
    curvature_loss: int = 0
    noise_loss: int = 0


class TrainingProcedure(msgspec.Struct, frozen=True, kw_only=True):
    """With the round's model and a shard, this determines an honest update."""

    mode: TrainingMode
    shard_sequence_count: int
    training_batch_size: int
    learning_rate: float
    step_candidates: tuple[int, ...]  # in thousandths of a scaled update
    momentum: int  # in thousandths
    update_scale: float = 1.0  # an update is the change of the adapter times this


class ReplayTest(msgspec.Struct, frozen=True, kw_only=True):
    """The result of `procedure` on the initial model and the evaluation set."""

    procedure: TrainingProcedure
    sketch: bytes  # of the update, then of the optimizer's state
    environment: str = ""  # the libraries that computed it, for error messages


class Parameters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Round timing, committee sizes, admission and pay."""

    commit_window_ms: Annotated[int, Meta(ge=1, le=2**40)] = 420_000
    reveal_window_ms: Annotated[int, Meta(ge=1, le=2**40)] = 120_000
    drain_timeout_ms: Annotated[int, Meta(ge=1, le=2**40)] = 20_000
    outage_threshold_ms: Annotated[int, Meta(ge=1, le=2**40)] = 1_000
    storage_timeout_ms: Annotated[int, Meta(ge=1, le=2**40)] = 3_000
    failover_ms: Annotated[int, Meta(ge=1, le=2**40)] = 5_000
    grace_ms: Annotated[int, Meta(ge=1, le=2**40)] = 300
    task_timeout_ms: Annotated[int, Meta(ge=1, le=2**40)] = 3_000
    hedge_delay_ms: Annotated[int, Meta(ge=0, le=2**40)] = 300
    evaluation_time_ms: Annotated[int, Meta(ge=1, le=2**40)] = 1_000
    validator_bytes_per_s: Annotated[int, Meta(ge=1, le=2**40)] = 100_000_000
    storage_bytes_per_s: Annotated[int, Meta(ge=1, le=2**40)] = 100_000_000

    committee_size: Annotated[int, Meta(ge=1, le=64)] = 7
    quorum_size: Annotated[int, Meta(ge=1, le=64)] = 4
    seats_per_validator: Annotated[int, Meta(ge=1, le=64)] = 8
    jury_size: Annotated[int, Meta(ge=1, le=1000)] = 41
    min_preview_update_size: Annotated[int, Meta(ge=1, le=2**40)] = 16_000_000
    merge_fan_in: Annotated[int, Meta(ge=2, le=1000)] = 8
    step_candidates: Annotated[
        tuple[Annotated[int, Meta(ge=1, le=1_000_000)], ...], Meta(min_length=1, max_length=8)
    ] = (600, 1200)
    momentum: Annotated[int, Meta(ge=0, le=MAX_MOMENTUM)] = 800

    max_workers: Annotated[int, Meta(ge=1, le=10**6)] = 25_000
    reserved_percent: Annotated[int, Meta(ge=0, le=100)] = 80
    slot_retention_rounds: Annotated[int, Meta(ge=1, le=2**40)] = 24
    min_ticket_bits: Annotated[int, Meta(ge=0, le=32)] = 12
    draw_percent: Annotated[int, Meta(ge=0, le=50)] = 5
    reference_workers: tuple[PublicKey, ...] = ()

    replays_per_validator: Annotated[int, Meta(ge=1, le=10_000)] = 8
    first_audit_size: Annotated[int, Meta(ge=1, le=64)] = 6
    audit_size: Annotated[int, Meta(ge=1, le=64)] = 2
    audit_tolerance: Annotated[float, Meta(ge=0, le=1)] = 0.002
    last_waived_round: Annotated[int, Meta(ge=0, le=2**40)] = 0

    total_budget: Annotated[int, Meta(ge=0, le=2**53)] = 0
    max_rounds: Annotated[int, Meta(ge=0, le=2**40)] = 0
    target_loss: Annotated[float, Meta(ge=0, le=1000)] = 0.0
    plateau_rounds: Annotated[int, Meta(ge=0, le=2**40)] = 20
    plateau_improvement: Annotated[float, Meta(ge=0, le=1000)] = 0.002

    round_reward: Annotated[int, Meta(ge=0, le=2**40)] = 1_000_000_000
    full_reward_worker_count: Annotated[int, Meta(ge=0, le=2**40)] = 0
    validator_percent: Annotated[int, Meta(ge=0, le=100)] = 10
    minimum_stake: Annotated[int, Meta(ge=1, le=2**40)] = 1_000_000_000
    stake_delay_rounds: Annotated[int, Meta(ge=0, le=2**40)] = 2
    slash_percent: Annotated[int, Meta(ge=0, le=100)] = 50
    payout_address_pattern: str = r"[A-Za-z0-9][!-~]*"

    replica_count: Annotated[int, Meta(ge=1, le=9)] = 3
    retention_rounds: Annotated[int, Meta(ge=0, le=2**40)] = 0

    scoring: ScoringConfig = msgspec.field(default_factory=ScoringConfig)
    training: TrainingConfig = msgspec.field(default_factory=TrainingConfig)

    def __post_init__(self) -> None:
        if self.quorum_size > self.committee_size:
            raise ValueError(
                f"quorum_size ({self.quorum_size}) exceeds committee_size ({self.committee_size})"
            )
        try:
            re.compile(self.payout_address_pattern, re.ASCII)
        except (re.error, OverflowError) as error:
            raise ValueError(f"payout_address_pattern is invalid: {error}") from error
