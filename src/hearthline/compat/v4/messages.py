"""Signed messages, and what committees and audits contribute to a record."""

from enum import StrEnum
from typing import ClassVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Count, Digest, PublicKey, Seed, Signable, Signed, hash_tagged

MAX_REPORT_VALUE = 2**53  # in magnitude, so that no difference of two values overflows
_NARROW_TYPE = np.dtype("<i4")


class Shard(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The first `sequence_count` sequences that `seed` selects for `worker`."""

    worker: PublicKey
    seed: Seed
    sequence_count: int


def derive_shard_seed(round_seed: Seed, worker: PublicKey) -> Seed:
    """Return the seed of `worker`'s shard. `round_seed` is secret until the round is final."""
    return hash_tagged("shard-seed", round_seed, worker)


class Commit(Signable, frozen=True):
    """A worker's commitment to one update."""

    domain: ClassVar[str] = "commit/2"
    round_number: Count
    commitment: Digest
    sequence_count: Count  # how many sequences of its shard the worker trained on
    # Of the update's row gains as little-endian int32; unset in version 2.
    declarations_digest: Digest | msgspec.UnsetType = msgspec.UNSET


class Reveal(Signable, frozen=True):
    """The opening of a commitment; it accompanies the upload of the update."""

    domain: ClassVar[str] = "reveal"
    round_number: Count
    digest: Digest
    size: Count
    salt: Digest
    # The commit's. The storage node compares it with the row gains in the uploaded file.
    declarations_digest: Digest | msgspec.UnsetType = msgspec.UNSET


def compute_commitment(
    pool_id: Digest, model_digest: Digest, worker: PublicKey, reveal: Reveal
) -> Digest:
    """Return the hash that binds `reveal` to the pool, the round's model and `worker`."""
    return hash_tagged("commitment", pool_id, model_digest, worker, reveal)


class Report(Signable, frozen=True):
    """A validator's answer: one row per update of its task, one loss, or a replay's sketches.

    `values` has the rows in order, as little-endian signed integers, all of 4 or all of 8 bytes.
    """

    domain: ClassVar[str] = "report/2"
    round_number: Count
    task_id: Count
    input_digest: Digest = msgspec.field(name="subject")  # of the inputs that the validator used
    values: bytes
    token_count: Count  # tokens through the model so far this round; displayed, never paid


class SumClaim(Signable, frozen=True):
    """A validator's answer to a sum or gradient task; it accompanies the upload."""

    domain: ClassVar[str] = "sum/2"
    round_number: Count
    task_id: Count
    input_digest: Digest = msgspec.field(name="subject")  # of the inputs that the validator used
    digest: Digest
    size: Count
    start: Count  # the coordinate of the upload's first value; a multiple of PART_ALIGNMENT
    value_count: Count
    part_length: Count  # values per `SumPart`, a multiple of PART_ALIGNMENT; 0 for no parts
    divisor: Count  # if not 0, storage keeps the mean instead of the sum


def decode_rows(data: bytes, shape: tuple[int, int]) -> NDArray[np.int64] | None:
    """Return the rows in `data`, or None unless they have `shape` and are within the limit."""
    value_count = shape[0] * shape[1]
    if len(data) == 4 * value_count:
        return np.frombuffer(data, _NARROW_TYPE).reshape(shape).astype(np.int64)
    if len(data) != 8 * value_count:
        return None
    rows = np.ndarray(shape, "<i8", data).astype(np.int64)
    return rows if rows.min() >= -MAX_REPORT_VALUE and rows.max() <= MAX_REPORT_VALUE else None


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
    draw: AuditDraw | msgspec.UnsetType = msgspec.UNSET
    order: tuple[PublicKey, ...] = ()  # the validators of that round, in the order of `draw`


class AuditResult(msgspec.Struct, frozen=True):
    """An audit that ended in this round."""

    target: AuditTarget
    is_passed: bool
    tolerance: float | msgspec.UnsetType = msgspec.UNSET  # if not this round's `audit_tolerance`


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
    draw: AuditDraw | msgspec.UnsetType = msgspec.UNSET  # from version 4 on


class Evidence(msgspec.Struct, frozen=True, kw_only=True):
    """The signed answers from which anyone can check measurements, audits, losses and pay."""

    gradient: Digest | None = None
    mean: Digest | None = None
    gradients: tuple[tuple[Signed[SumClaim], ...], ...] = ()  # by score batch
    leaves: tuple[LeafEvidence, ...] = ()
    confirmations: tuple[RepeatEvidence, ...] = ()
    disputes: tuple[RepeatEvidence, ...] = ()  # in the order of `RoundBody.juries`
    sums: tuple[Signed[SumClaim], ...] = ()
    steps: tuple[Answers, ...] = ()  # by step, then by part of the batch
    evaluation: Answers | None = None
    audits: tuple[AuditEvidence, ...] = ()
    reviews: tuple[RepeatEvidence, ...] | msgspec.UnsetType = msgspec.UNSET  # unset if none
    baseline_indexes: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET  # of reference updates
    # (index, index of an equal update) of each update that was scored as a duplicate.
    duplicates: tuple[tuple[int, int], ...] | msgspec.UnsetType = msgspec.UNSET
    # The updates among the first `whole_row_reveal_count` reveals; unset if none.
    whole_row_indexes: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    # All answers of the penalized validators, except to unfinished audits; unset if none.
    penalized_reports: tuple[Signed[Report], ...] | msgspec.UnsetType = msgspec.UNSET
    penalized_claims: tuple[Signed[SumClaim], ...] | msgspec.UnsetType = msgspec.UNSET


class TransferReason(StrEnum):
    """Why a pending amount changed."""

    AUDIT_PASSED = "audit_passed"
    AUDIT_FAILED = "audit_failed"
    AUDIT_WAIVED = "audit_waived"  # by the operator's `last_waived_round`
    OPEN_TRAINING = "open_training"  # the round had no procedure to replay
    REFUND = "refund"  # updates that had diluted the key's awards failed their audits


class Transfer(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """What one audit or rule did to the pending amount of `key`."""

    key: PublicKey
    vested: int
    forfeited: int
    reason: TransferReason
    audited_round: int  # of the update that was replayed, or else of the award or refund
    refunded: int = 0  # becomes pending
