"""What the committees contribute to the record of a round, and their public progress."""

import msgspec

from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import Digest, PublicKey, Seed, Signed
from hearthline.protocol.shards import Shard


class ValidatorResult(msgspec.Struct, frozen=True, kw_only=True):
    """One validator's statement for a round. Finality sets `slashed` and `reward`."""

    key: PublicKey
    valid_report_count: int
    missed_task_count: int = msgspec.field(name="missed_seat_count")
    dispute_count: int
    token_count: int  # self-reported
    pay_units: int  # the tokens of its counted answers; 0 if penalized
    suspension_reason: str | None = msgspec.field(name="conviction")
    is_slashable: bool
    slashed: int = 0
    reward: int = 0


class DisputeRecord(msgspec.Struct, frozen=True):
    """One dispute. Validators are indexes into the round's validators."""

    leaf_index: int
    update_index: int
    parties: tuple[int, ...]  # two; none are shown until the round is final
    convicted: tuple[int, ...]
    is_closed: bool


class AuditTarget(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An update to replay: its round, its shard, and the sketch that storage computed."""

    round_number: int
    shard: Shard
    sketch: bytes


class Auditor(msgspec.Struct, frozen=True, array_like=True):
    """A validator that was drawn for an unfinished audit `age_ms` ago."""

    key: PublicKey
    age_ms: int
    report: Signed[Report] | None


class AuditDraw(msgspec.Struct, frozen=True, array_like=True):
    """An audit draws from `offset` on in the auditors' order of round `round_number`."""

    round_number: int
    offset: int


class AuditProgress(msgspec.Struct, frozen=True):
    """What an unfinished audit carries into the next round. It is secret until the audit ends."""

    auditors: tuple[Auditor, ...] = ()
    draw: AuditDraw | None = None
    order: tuple[PublicKey, ...] = ()  # the validators of that round, in the order of `draw`
    state_seed: Seed | None = None  # of the `AuditTask`


class SampleDispute(msgspec.Struct, frozen=True, array_like=True):
    """The replays that contradict a sampled update, until an audit settles who is right."""

    is_refuted: bool  # rounds fall back meanwhile
    accusations: tuple[Signed[Report], ...]


class AuditRequest(msgspec.Struct, frozen=True):
    """The ledger's request for `auditor_count` matching replays of `target`."""

    target: AuditTarget
    auditor_count: int
    progress: AuditProgress | None = None
    tolerance: float | None = None  # the `audit_tolerance` of the target's round, if it has changed
    dispute: SampleDispute | None = None  # that the audit settles
    is_stalled: bool = False  # set at the end of a round in which the audit made no progress
    work_ms: int | None = None  # of one replay, if the target is of an earlier job


class AuditResult(msgspec.Struct, frozen=True):
    """An audit that ended in this round."""

    target: AuditTarget
    is_passed: bool
    tolerance: float | None = None  # if not this round's `audit_tolerance`
    false_accusers: tuple[PublicKey, ...] = ()  # of a disputed sample; no sample draws them again


class Answers(msgspec.Struct, frozen=True, omit_defaults=True):
    """The reports that decided a task, from the first `draw_count` validators of its order."""

    draw_count: int
    reports: tuple[Signed[Report], ...]
    # (row index, dispute index) of each row that an inconclusive dispute set.
    overrides: tuple[tuple[int, int], ...] = ()


class LeafEvidence(msgspec.Struct, frozen=True):
    """The answers to one `ScoreTask`."""

    update_indexes: tuple[int, ...]
    answers: Answers
    screened_count: int = 0


class RepeatEvidence(msgspec.Struct, frozen=True):
    """The answers to a `RowTask` with the seeds of validator `checker`, else to a `MeasureTask`."""

    update_indexes: tuple[int, ...]
    checker: int | None
    answers: Answers


class AuditEvidence(msgspec.Struct, frozen=True):
    """The matching replays of `shard`. Some may have been reported in earlier rounds."""

    round_number: int
    shard: Shard
    reports: tuple[Signed[Report], ...]
    draw: AuditDraw | None = None
    state_seed: Seed | None = None  # of the `AuditTask`
    copies: tuple[Signed[Report], ...] = ()  # of the sample's accusations; their keys do not count


class SampleEvidence(msgspec.Struct, frozen=True):
    """All answers to the sample of `worker`, in the order of the log."""

    worker: PublicKey
    sequence_count: int = 0  # of its commitment; 0 without one
    sketch: bytes | None = None  # that storage computed, if the update was revealed
    reports: tuple[Signed[Report], ...] = ()


class ConfirmedVote(msgspec.Struct, frozen=True):
    """The first draws of an unfinished vote that confirm the update with `sketch`."""

    shard: Shard
    sketch: bytes
    offset: int  # of the vote's `AuditDraw`
    reports: tuple[Signed[Report], ...]


class Evidence(msgspec.Struct, frozen=True, kw_only=True):
    """The signed answers from which anyone can check measurements, audits, losses and pay."""

    gradient: Digest | None = None
    mean: Digest | None = None
    gradients: tuple[tuple[Signed[SumClaim], ...], ...] = ()  # by score batch
    leaves: tuple[LeafEvidence, ...] = ()
    confirmations: tuple[RepeatEvidence, ...] = ()  # repeated row checks, also undecided ones
    disputes: tuple[RepeatEvidence, ...] = ()  # in the order of `RoundBody.juries`
    divergence_votes: tuple[RepeatEvidence, ...] = ()  # under open training
    sums: tuple[Signed[SumClaim], ...] = ()
    steps: tuple[Answers, ...] = ()  # by step, then by part of the batch
    evaluation: Answers | None = None
    audits: tuple[AuditEvidence, ...] = ()
    samples: tuple[SampleEvidence, ...] = ()  # in the order of the draw
    confirmed_votes: tuple[ConfirmedVote, ...] = ()
    # All answers of the penalized validators, except to unfinished audits.
    penalized_reports: tuple[Signed[Report], ...] = ()
    penalized_claims: tuple[Signed[SumClaim], ...] = ()
    # Under open training: each group of updates with equal values that would all earn credit.
    equal_updates: tuple[tuple[int, ...], ...] = ()


class LeafView(msgspec.Struct, frozen=True):
    """One leaf of the open round. Its members and their values stay hidden."""

    update_count: int
    seat_count: int
    report_count: int
    is_locked: bool


class TreeView(msgspec.Struct, frozen=True):
    """Progress of the latest round's task tree, for display."""

    round_number: int
    leaves: list[LeafView]
    sums: list[list[bool]]  # per level, whether each sum is done
    juries: list[DisputeRecord]
    token_counts: list[int]  # sorted, and 0 until the seal, since they hint at assignments
    reveals_per_second: list[int] = []
