"""The records of training: the operator's settings, their adaptation, and a round's procedure."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from hearthline.protocol.settings import describe_setting

TrainingMode = Literal["replayed", "open"]

# Of the commit window, for one thread's gradients of a default shard and of the public sequences.
# Declaring the gains takes as long again. The draw, the downloads and the commit need the rest.
TRAINING_SHARE = 0.3


class TrainingConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The operator's training settings."""

    mode: Annotated[
        TrainingMode,
        Meta(description='"replayed": audits repeat the training. "open": any optimizer.'),
    ] = "replayed"
    shard_sequence_count: Annotated[int, describe_setting("Sequences per worker shard.")] = 64
    training_batch_size: Annotated[int, describe_setting("Sequences per optimizer step.")] = 4
    learning_rate: Annotated[
        float,
        Meta(
            description="RMS change of an adapter value per step, before the schedule.",
            ge=1e-12,
            le=1000,
        ),
    ] = 1e-3
    schedule: Annotated[
        Literal["adaptive", "constant"],
        Meta(description='"adaptive": the rate follows the step search, and decays to max_rounds.'),
    ] = "adaptive"
    update_rms: Annotated[
        float,
        Meta(
            description="Size to which updates are scaled to fit int16; 0 never scales.",
            ge=0,
            le=1000,
        ),
    ] = 0.0


class ScheduleState(msgspec.Struct, frozen=True, kw_only=True):
    """What the pool has learned about its procedure from earlier rounds."""

    trained_round_count: int = 0  # rounds that accepted an update
    rate_factor: float = 1.0  # multiplies `learning_rate` below 1, and the steps above 1
    # Moving averages, in 1e-9 nats, of what the largest step loses to the curvature of the loss,
    # and of the part of that which the workers' sampling noise causes.
    curvature_loss: int = 0
    noise_loss: int = 0

    @property
    def last_half_percent(self) -> int | None:
        """An estimate of how much faster the pool learns than half of its workers would."""
        if self.curvature_loss <= 0:
            return None
        return min(100, 100 * self.noise_loss // self.curvature_loss)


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
