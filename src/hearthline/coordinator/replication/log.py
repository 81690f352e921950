"""The log interface: opaque records at consecutive indexes, chained by their digests."""

from typing import Protocol

import msgspec

from hearthline.protocol.crypto import Digest, compute_digest, hash_tagged
from hearthline.protocol.errors import HearthlineError

MAX_RECORD_SIZE = 2 * 2**20


class LogPosition(msgspec.Struct, frozen=True):
    """The `index` of a record and a `digest` that covers it and every earlier record."""

    index: int
    digest: Digest


LOG_START = LogPosition(0, "0" * 64)


class LogRecord(msgspec.Struct, frozen=True):
    """The `data` stored at `position`."""

    position: LogPosition
    data: bytes


class LogUnavailableError(HearthlineError):
    """No quorum or no usable disk. The call can be retried; an append may have committed."""


class LogTrimmedError(HearthlineError):
    """The requested records were trimmed. The reader must restore a peer's snapshot."""


class LogDivergedError(HearthlineError):
    """The log was rolled back or forked relative to the reader. The reader must halt."""


class Log(Protocol):
    """An append-only log. Every method raises `LogUnavailableError` instead of hanging."""

    async def append_record(self, previous: LogPosition, data: bytes) -> LogRecord | None:
        """Durably append `data` if `previous` is the head; return None if it is not.

        Repeating a call that committed returns the same record.
        """

    async def read_head(self) -> LogPosition:
        """Return a position at or after every append that was acknowledged before the call."""

    async def read_records(self, after: LogPosition, timeout_s: float = 0.0) -> list[LogRecord]:
        """Return the next page of committed records, waiting up to `timeout_s` for the first.

        The result may lag behind the head. Raises `LogTrimmedError` or `LogDivergedError`.
        """

    async def trim_records(self, index: int) -> None:
        """Delete the records up to and including `index`."""

    def get_leader_name(self) -> str | None:
        """Return the coordinator that should append, if known. A hint: safety never needs it."""


def chain_record(previous: LogPosition, data: bytes) -> LogRecord:
    """Return the record that holds `data` directly after `previous`."""
    if len(data) > MAX_RECORD_SIZE:
        raise ValueError(f"a record of {len(data)} bytes exceeds the limit of {MAX_RECORD_SIZE}")
    index = previous.index + 1
    digest = hash_tagged("log-record", index, previous.digest, compute_digest(data))
    return LogRecord(LogPosition(index, digest), data)


def check_page(after: LogPosition, records: list[LogRecord], head: LogPosition) -> None:
    """Raise unless `records` continue the log at `after` without a gap, a fork or a rollback.

    `head` must have been read together with `records`, and linearizably if it is before `after`.
    """
    if head.index <= after.index:
        if head != after:
            raise LogDivergedError(
                f"the log ends at index {head.index} with digest {head.digest}, but this "
                f"coordinator has applied index {after.index} with digest {after.digest}"
            )
        return
    if not records or records[0].position.index != after.index + 1:
        raise LogTrimmedError(f"log record {after.index + 1} was trimmed")
    for record in records:
        if chain_record(after, record.data).position != record.position:
            raise LogDivergedError(
                f"log record {record.position.index} does not follow digest {after.digest}"
            )
        after = record.position
