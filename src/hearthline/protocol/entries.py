"""Log entries. The operator's node that receives a signed message verifies it first."""

from typing import Annotated, Literal

import msgspec

from hearthline.protocol.crypto import Count, PublicKey, Signed
from hearthline.protocol.genesis import BlobRef, DataSegment, StorageNode
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Report,
    Reveal,
    SumClaim,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import ModelRecipe

MAX_REASON_LENGTH = 500


class _Entry(msgspec.Struct, frozen=True, tag=True, gc=False):
    """Entries are tagged with their class name."""


class CommitEntry(_Entry, frozen=True):
    """A worker's commit."""

    message: Signed[Commit]


class RevealEntry(_Entry, frozen=True):
    """A storage node's statement that a reveal is fsynced on `holders`."""

    message: Signed[Reveal]
    arrival_ms: Count  # pool time of the last byte
    holders: tuple[str, ...]
    checksum: int
    sketch: bytes


class ReportEntry(_Entry, frozen=True):
    """A validator's report."""

    message: Signed[Report]


class SumEntry(_Entry, frozen=True):
    """A storage node's statement that it received a sum with `checksum`.

    When the claim has a divisor, `blob` and `sketch` describe the mean that the node derived.
    """

    message: Signed[SumClaim]
    blob: BlobRef
    checksum: int
    sketch: bytes = b""


class ModelEntry(_Entry, frozen=True):
    """A storage node's statement that the outputs of `recipe` are fsynced on a write quorum."""

    round_number: Count
    recipe: ModelRecipe
    model: BlobRef
    velocity: BlobRef | None = None  # None if `recipe.momentum` is 0
    sketches: tuple[bytes, ...] = ()  # of the direction and of `velocity`, if that is set


class HeartbeatEntry(_Entry, frozen=True):
    """Storage node `node` is up and has logged every reveal that arrived before `drained_ms`."""

    node: str
    drained_ms: Count
    has_lost_uploads: bool = False  # since its last logged heartbeat: a restart or a failed write
    stalls: tuple[tuple[Count, Count], ...] = ()  # (start, end) of recent pauses, in pool time
    round_number: Count = 0  # the latest that the node has seen or stores blobs of


class PayoutAddressEntry(_Entry, frozen=True):
    """A key's payout address. The ledger stores it; the state machine only orders it."""

    message: Signed[PayoutAddress]


class LeaveEntry(_Entry, frozen=True):
    """A validator's own request to retire."""

    message: Signed[LeaveRequest]


class SetParameters(_Entry, frozen=True):
    """Replace the parameters from the next round on."""

    parameters: Parameters
    is_initial: bool = False  # ignored when the pool already has storage nodes


class SetPaused(_Entry, frozen=True):
    """Stop or resume opening rounds. An open round still finishes."""

    is_paused: bool


class SetStorageNodes(_Entry, frozen=True):
    """Replace the list of storage nodes. No round opens before the first such entry."""

    nodes: tuple[StorageNode, ...]
    is_initial: bool = False  # ignored when the pool already has storage nodes


class RegisterValidator(_Entry, frozen=True):
    """Add a deposit to the stake of `key`. A repeated `deposit_id` is ignored."""

    key: PublicKey
    amount: Count
    deposit_id: str


class RetireValidator(_Entry, frozen=True):
    """Stop drawing `key` from the next round on."""

    key: PublicKey


class AddData(_Entry, frozen=True):
    """Append a data segment. A repeated segment is ignored."""

    segment: DataSegment


class AbandonRound(_Entry, frozen=True):
    """Make the overdue round final without scores, pay or a new model, and pause the pool.

    The pause lets the operator remove the cause before the next round fixes its validators.
    """

    round_number: Count
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]


class SkipRounds(_Entry, frozen=True):
    """After a restore, skip every round below `next_round_number` that is not final.

    Their seeds and held-out batches may have been disclosed, so they are never used again.
    """

    next_round_number: Count


StorageEntry = RevealEntry | SumEntry | ModelEntry | HeartbeatEntry
OperatorEntry = (
    SetParameters
    | SetPaused
    | SetStorageNodes
    | RegisterValidator
    | RetireValidator
    | AddData
    | AbandonRound
    | SkipRounds
)
Entry = CommitEntry | ReportEntry | PayoutAddressEntry | LeaveEntry | StorageEntry | OperatorEntry


class Batch(msgspec.Struct, frozen=True):
    """One log position. A batch without entries only advances the pool time."""

    time_ms: Count
    entries: list[Entry]
    format_version: Literal[1] = 1
