"""What coordinators write to the log and their databases, and send to each other."""

from typing import Annotated, Generic, Literal, TypeVar

import msgspec

from hearthline.coordinator.replication.log import LogPosition, LogRecord
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import Entry
from hearthline.protocol.errors import Refusal
from hearthline.protocol.messages import Receipt

Identifier = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
ProposalT = TypeVar("ProposalT")


class Proposal(msgspec.Struct, frozen=True, omit_defaults=True):
    """The entries of one request. Its coordinator answers when it applies `id` from the log."""

    id: Identifier
    entries: list[Entry]
    idempotency_key: Identifier | None = None  # later proposals with this key are not applied


class LogBatch(msgspec.Struct, Generic[ProposalT], frozen=True):
    """The data of one log record. `ProposalT` is `Proposal`, or `Raw` for an encoded one."""

    time_ms: int
    writer: str
    proposals: list[ProposalT]
    origin: str | None  # in the first record of a restored pool: the digest of the restored state
    format_version: Literal[1] = 1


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
    format_version: Literal[1] = 1


class AddressChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A payout address that was logged while `after_round` was the latest final round."""

    key: PublicKey
    sequence_number: int
    address: str | None  # None: revoked by a restore
    after_round: int


class Snapshot(msgspec.Struct, frozen=True):
    """A coordinator's database without the final rounds, which are transferred one by one."""

    checkpoint: Checkpoint | None
    records: list[LogRecord]  # after the checkpoint
    address_changes: list[AddressChange]
    format_version: Literal[1] = 1
