"""The records of final rounds."""

from enum import StrEnum

import msgspec

from hearthline.compat.v4.flags import PROTOCOL_VERSION, ProtocolRules, get_rules
from hearthline.compat.v4.genesis import BlobRef, DataSegment
from hearthline.compat.v4.messages import (
    AuditResult,
    Commit,
    DisputeRecord,
    Evidence,
    Reveal,
    Transfer,
    ValidatorResult,
)
from hearthline.compat.v4.parameters import (
    Measurement,
    Parameters,
    Reference,
    ScheduleState,
    ScoringRules,
    TrainingProcedure,
    ZeroReason,
)
from hearthline.compat.v4.refunds import RefundInputs
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    Signature,
    Signed,
    hash_tagged,
)

BatchId = tuple[int, int]  # (segment index, batch index) of a held-out batch


class Phase(StrEnum):
    """The phases of a round, in order."""

    COMMIT = "commit"
    REVEAL = "reveal"
    SCORE = "score"
    MERGE = "merge"
    FINAL = "final"


class ExtensionCause(StrEnum):
    """The faults that move a deadline."""

    LOG_OUTAGE = "log_outage"
    NO_WRITE_QUORUM = "no_write_quorum"


class Extension(msgspec.Struct, frozen=True):
    """How far one cause has moved the deadline of `phase` in one round."""

    phase: Phase
    cause: ExtensionCause
    duration_ms: int


class Deadlines(msgspec.Struct, frozen=True):
    """The last pool times at which a round's messages are timely."""

    draw_deadline_ms: int  # for a ticket to take part in the draw of the open slots
    commit_deadline_ms: int
    send_by_ms: int  # a reveal that is sent by then can be repeated if a node fails
    reveal_deadline_ms: int  # for the last byte of a reveal


class RoundOpening(msgspec.Struct, frozen=True, kw_only=True):
    """What is fixed when a round opens. Rounds are numbered from 1."""

    protocol_version: int = PROTOCOL_VERSION
    round_number: int
    previous_digest: Digest  # of the previous round's header; the pool ID for the first round
    model: BlobRef
    velocity: BlobRef | None  # of the previous round; None stands for zeros
    public_seed: Seed  # of tickets, and of whatever all workers' training shares
    seed_digest: Digest  # hash_tagged("round-seed", RoundBody.seed)
    deadlines: Deadlines  # as published; only an outage moves them
    capacity: int  # slots for workers; 0 in a round that only audits
    ticket_bits: int  # the least difficulty of a ticket
    reward_budget: int  # the most that the round pays
    validators: tuple[PublicKey, ...]
    data: tuple[DataSegment, ...]
    parameters: Parameters
    reference: Reference
    schedule: ScheduleState
    procedure: TrainingProcedure

    @property
    def protocol_rules(self) -> ProtocolRules:
        """The rules under which the round runs and is verified."""
        return get_rules(self.protocol_version)


class RoundChallenge(msgspec.Struct, frozen=True):
    """What is disclosed when commits close."""

    seed: Seed  # of the slice and of the updates' sketches; it tells nothing about assignments
    rules: ScoringRules


class UpdateResult(msgspec.Struct, frozen=True, gc=False):
    """The outcome of one commitment."""

    commit: Signed[Commit]
    reveal: Reveal | None
    arrival_ms: int | None  # pool time of the reveal's last byte
    measurement: Measurement | None
    has_false_row: bool  # a row check failed, and the committee confirmed it
    scorers: tuple[int, ...]  # indexes into the round's validators whose reports were counted
    zero_reason: ZeroReason | None
    credit: int  # the score after caps; it sets the weight, and the reward of a full shard
    weight: int
    reward: int  # pending until a `Transfer` settles it
    preview_digest: Digest | None = None  # of what the committee measured, if that was a preview


class RoundHeader(msgspec.Struct, frozen=True, kw_only=True):
    """The hash-chained summary of a final round. Losses are in units of 1e-9 nats."""

    protocol_version: int = PROTOCOL_VERSION
    round_number: int
    previous_digest: Digest
    body_digest: Digest
    model: BlobRef
    velocity: BlobRef | None = None  # None if `step` or the parameter `momentum` is 0
    step: int
    step_losses: tuple[tuple[int, int], ...]  # (step, loss); empty when no update was accepted
    evaluation_loss: int | None  # of the model that the round started from
    commit_count: int
    reveal_count: int
    accepted_count: int
    jury_count: int
    worker_reward: int
    validator_reward: int
    passed_audit_count: int
    failed_audit_count: int
    vested_amount: int
    forfeited_amount: int
    deadlines: Deadlines  # after extensions
    extension_ms: int
    extensions: tuple[Extension, ...] = ()  # the parts of `extension_ms`
    abandon_reason: str | None = None  # set if the operator ended the round without scores or pay
    refunded_amount: int | msgspec.UnsetType = msgspec.UNSET  # omitted if it is 0


class RoundBody(msgspec.Struct, frozen=True, kw_only=True):
    """Everything from which a round can be recomputed."""

    opening: RoundOpening
    seed: Seed  # of shards and committees; secret until the round is final
    challenge: RoundChallenge
    score_batches: tuple[BatchId, ...]
    step_batch: BatchId | None
    updates: list[UpdateResult]  # by update index
    validators: list[ValidatorResult]  # in the order of `opening.validators`
    juries: list[DisputeRecord]
    audits: list[AuditResult]
    transfers: list[Transfer]
    evidence: Evidence
    # One bit per update, the highest first: its key had passed the audit of a full shard.
    audited_key_mask: bytes | msgspec.UnsetType = msgspec.UNSET
    refund_inputs: RefundInputs | msgspec.UnsetType = msgspec.UNSET  # from scoring revision 2


class RoundDiagnostics(msgspec.Struct, frozen=True):
    """Observations that no digest covers, so they can change without a new protocol version."""

    # Pool time of opened, commit_deadline, reveal_deadline, sealed, scored, final and others.
    timeline_ms: dict[str, int]
    reveals_per_second: list[int]  # from the commit deadline on
    max_token_count: int  # the largest self-reported count of an unsuspended validator


class RoundRecord(msgspec.Struct, frozen=True):
    """The public record of a final round."""

    header: RoundHeader
    body: RoundBody
    signature: Signature  # of `HeaderStatement`, by the pool key
    diagnostics: RoundDiagnostics


class Stake(msgspec.Struct, frozen=True):
    """A validator's deposit. It is drawn from `first_round` until it retires or is ejected."""

    amount: int
    first_round: int
    release_round: int | None = None  # set on retirement or ejection: the stake is free from then
    is_ejected: bool = False
    # The stake in a restored backup. It may have been returned or slashed since, so the key counts
    # as retired with an `amount` of 0 until the operator confirms it.
    unconfirmed: "Stake | msgspec.UnsetType" = msgspec.UNSET


def derive_challenge_seed(round_seed: Seed) -> Seed:
    """Return `RoundChallenge.seed`."""
    return hash_tagged("challenge-seed", round_seed)


def decode_record(data: bytes | str | msgspec.Raw) -> RoundRecord:
    """Decode the JSON of a record of version 2, 3 or 4."""
    return msgspec.json.decode(data, type=RoundRecord)
