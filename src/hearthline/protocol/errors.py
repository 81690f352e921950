"""Refusals: stable error codes and their HTTP statuses."""

from enum import StrEnum
from typing import Self

import msgspec


class ErrorCode(StrEnum):
    """Stable identifiers of the reasons for which a request is refused."""

    MALFORMED = "malformed"
    TOO_LARGE = "too_large"
    BAD_SIGNATURE = "bad_signature"
    UNAUTHORIZED = "unauthorized"
    NOT_FOUND = "not_found"
    WRONG_ROUND = "wrong_round"
    COMMIT_LATE = "commit_late"
    COMMIT_CONFLICT = "commit_conflict"
    TICKET_TOO_WEAK = "ticket_too_weak"
    POOL_FULL = "pool_full"
    POOL_STOPPED = "pool_stopped"
    NO_RESERVATION = "no_reservation"
    UPGRADE_REQUIRED = "upgrade_required"
    STAKE_TOO_LOW = "stake_too_low"
    ROUND_LOST = "round_lost"
    NO_COMMITMENT = "no_commitment"
    REVEAL_EARLY = "reveal_early"
    REVEAL_LATE = "reveal_late"
    REVEAL_MISMATCH = "reveal_mismatch"
    NOT_ASSIGNED = "not_assigned"
    TASK_CLOSED = "task_closed"
    ALREADY_REPORTED = "already_reported"
    STALE_SEQUENCE_NUMBER = "stale_sequence_number"
    WRONG_OFFSET = "wrong_offset"
    REQUEST_TIMEOUT = "request_timeout"
    OVERLOADED = "overloaded"
    STORAGE_FULL = "storage_full"
    UNAVAILABLE = "unavailable"

    @property
    def http_status(self) -> int:
        """The HTTP status of a response that carries this code."""
        return _HTTP_STATUSES.get(self, 409)

    @property
    def is_retryable(self) -> bool:
        """Whether the same request may succeed later or on another node."""
        return self.http_status in (408, 429, 503, 507)


# The task needs no further answer from this validator, and no later log entry changes that.
OBSOLETE_ANSWER_CODES = (ErrorCode.TASK_CLOSED, ErrorCode.ALREADY_REPORTED)


_HTTP_STATUSES = {
    ErrorCode.MALFORMED: 400,
    ErrorCode.UNAUTHORIZED: 401,
    ErrorCode.BAD_SIGNATURE: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.REQUEST_TIMEOUT: 408,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.OVERLOADED: 429,
    ErrorCode.UNAVAILABLE: 503,
    ErrorCode.STORAGE_FULL: 507,
}


class Refusal(msgspec.Struct, frozen=True):
    """The body of every error response."""

    code: ErrorCode
    message: str


class HearthlineError(Exception):
    """An error whose message is meant for the user; the CLI prints it without a traceback."""


class RefusedError(HearthlineError):
    """A request was refused with a stable `code`."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.refusal = Refusal(code, message)

    @classmethod
    def from_refusal(cls, refusal: Refusal) -> Self:
        """Return the error that carries `refusal`."""
        return cls(refusal.code, refusal.message)

    def __str__(self) -> str:
        return f"{self.code}: {self.refusal.message}"
