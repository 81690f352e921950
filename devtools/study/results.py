"""The outcomes of simulated rounds. Losses are in units of 1e-9 nats."""

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.scoring.decisions import (
    DeferralReason,
    FallbackReason,
    ReplayVerdict,
    Standing,
)
from hearthline.protocol.scoring.measurements import (
    Measurement,
    Reference,
    ScoringRules,
    ZeroReason,
)
from hearthline.protocol.training.procedure import TrainingProcedure


class UpdateOutcome(msgspec.Struct, kw_only=True):
    """How one submission was measured and paid."""

    key: PublicKey
    cohort: str
    label: str
    variant: str
    sequence_count: int
    measurement: Measurement
    unscreened_measurement: Measurement
    has_false_row: bool
    token_count: int  # that its owner passed through the model since its previous submission
    matches_replay: bool | None = None  # None in a study without replays
    test_gain: int | None = None  # first-order loss drop on the test set, if the study measures it
    standing: Standing = Standing.UNVETTED
    is_screened: bool = True
    verdict: ReplayVerdict | None = None
    zero_reason: ZeroReason | None = None
    deferral_reason: DeferralReason | None = None
    credit: int = 0
    weight: int = 0
    reward: int = 0  # pending
    deferred_reward: int = 0


class RoundOutcome(msgspec.Struct, kw_only=True):
    """The credits and the step of one round."""

    round_number: int
    reference: Reference
    rules: ScoringRules
    procedure: TrainingProcedure
    updates: list[UpdateOutcome]
    step: int
    step_losses: dict[int, int]
    evaluation_loss: int  # of the model that the round started from
    fallback_reason: FallbackReason | None = None
    transfers: list[Transfer] = []
