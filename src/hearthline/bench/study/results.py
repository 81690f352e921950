"""The outcomes of simulated rounds. Losses are in units of 1e-9 nats."""

import msgspec

from hearthline.protocol.scoring.measurements import Measurement, Reference, ZeroReason


class UpdateOutcome(msgspec.Struct):
    """How one submission was measured and paid."""

    cohort: str
    label: str
    variant: str
    sequence_count: int
    measurement: Measurement
    loss_increase: int | None = None  # at the full step, on the step batch; for audited labels
    credit: int = 0
    zero_reason: ZeroReason | None = None
    reward: int = 0


class RoundOutcome(msgspec.Struct):
    """The verdicts and the step of one round."""

    round_number: int
    reference: Reference
    updates: list[UpdateOutcome]
    step: int = 0
    step_losses: dict[int, int] = {}
