"""What coordinators write to the log and their databases, and send to each other."""

from contextlib import suppress
from typing import Annotated, Generic, Literal, TypeVar

import msgspec

from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.protocol.committees.records import TreeView
from hearthline.protocol.crypto import Count, Digest, PublicKey
from hearthline.protocol.entries import Entry
from hearthline.protocol.errors import HearthlineError, Refusal
from hearthline.protocol.messages import Receipt
from hearthline.protocol.version import PROTOCOL_VERSION

MAX_BATCH_SIZE = 7 * 2**17  # a batch ends with the proposal that reaches this size

Identifier = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
EntryT = TypeVar("EntryT")
ProposalT = TypeVar("ProposalT")


class Proposal(msgspec.Struct, Generic[EntryT], frozen=True, omit_defaults=True):
    """The entries of one request. Its coordinator answers when it applies `id` from the log."""

    id: Identifier
    entries: list[EntryT]
    idempotency_key: Identifier | None = None  # later proposals with this key are not applied
    issue_index: int | None = None  # it is not applied after a proposal with a higher one


class RequestIdentity(msgspec.Struct, frozen=True):
    """The query of a request that changes the pool. It applies at most once, and never late.

    A repeated `idempotency_key` returns the first outcomes. A request is refused if one with a
    later `RequestStamp` has been applied, or after a restore: only a client that still waits
    renews its stamp.
    """

    idempotency_key: Identifier | None = None
    log_id: Count | None = None
    log_index: Count | None = None


class LogBatch(msgspec.Struct, Generic[ProposalT], frozen=True, kw_only=True):
    """The data of one log record. `ProposalT` is `Proposal[Entry]`, or `Raw` for an encoded one."""

    format_version: Literal[2] = 2
    protocol_version: int  # of the writer's rules
    time_ms: int
    writer: str
    origin: str | None  # in the first record of a restored pool: the digest of the restored state
    final_round_number: int  # the writer's latest, before this record
    header_digest: Digest  # of that round
    proposals: list[ProposalT]
    is_confirmation: bool = False  # of `header_digest`; the state machine skips the record
    # Of the writer's replica, if the record was sent before its predecessor had committed. Such a
    # record is skipped if one after that index has decided a round.
    applied_index: int | msgspec.UnsetType = msgspec.UNSET
    max_round_number: int | None = None  # as in `Batch`
    unix_time_s: int | None = None  # as in `Batch`
    defers_finality: bool = False  # as in `Batch`
    # The archive has every record that decides the open round. This one only makes it final.
    is_finalization: bool = False


class FrozenBatch(msgspec.Struct, frozen=True, kw_only=True):
    """A log record that an earlier release wrote. Version 1 lacks the fields with defaults."""

    format_version: Literal[1, 2]
    protocol_version: Literal[1, 2, 3, 4, 5] = 1
    time_ms: int
    writer: str
    origin: str | None
    final_round_number: int = 0
    header_digest: Digest | None = None
    proposals: list[Proposal[msgspec.Raw]]
    is_confirmation: bool = False
    max_round_number: int | None = None  # from version 5 on


class StoredOutcome(msgspec.Struct, frozen=True, omit_defaults=True):
    """The outcome of one entry of a proposal that has an idempotency key."""

    receipt: Receipt | None = None
    refusal: Refusal | None = None


class Checkpoint(msgspec.Struct, frozen=True):
    """A replica's state at `position`, which lies between two rounds."""

    position: LogPosition
    final_round_number: int
    machine_state: bytes
    stored_outcomes: dict[str, list[StoredOutcome]]  # by idempotency key, oldest first
    may_lack_settlements: bool = False  # from a restore until the next settlement
    final_tree_view: TreeView | None = None  # of round `final_round_number`
    log_id: int = 0  # see `Replica.log_id`
    issue_index: int = 0  # the highest of the applied proposals
    format_version: Literal[1, 2] = 2


class AddressChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A payout address that was logged while `after_round` was the latest final round."""

    key: PublicKey
    sequence_number: int
    address: str | None  # None: revoked by a restore
    after_round: int


class WriteOff(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What settlements up to `settlement_number` paid for rounds that a restore lost.

    Number 0 has a negative `amount`: what exports of ranges paid beyond settlement 1.
    """

    settlement_number: int
    key: PublicKey
    amount: int


class Snapshot(msgspec.Struct, frozen=True):
    """A coordinator's database without rounds and settlements, which are transferred one by one."""

    checkpoint: Checkpoint | None
    records: list[LogRecord]  # after the checkpoint
    address_changes: list[AddressChange]
    settlement_count: int = 0
    write_offs: list[WriteOff] = []
    format_version: Literal[1, 2] = 2


_BATCH_DECODER = msgspec.json.Decoder(LogBatch[Proposal[Entry]])


def decode_batch(record: LogRecord) -> LogBatch[Proposal[Entry]] | FrozenBatch:
    """Decode `record`, or raise if this release cannot apply it."""
    try:
        batch = _BATCH_DECODER.decode(record.data)
        if batch.protocol_version == PROTOCOL_VERSION:
            return batch
        problem = f"its protocol_version is {batch.protocol_version}, expected {PROTOCOL_VERSION}"
    except msgspec.DecodeError as error:
        problem = str(error)
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode(record.data, type=FrozenBatch)
    raise HearthlineError(
        f"cannot apply log record {record.position.index} ({problem}); "
        "upgrade this coordinator to the release of its peers"
    )
