"""Protocol-level misbehavior. Each starts from an honestly trained update, which would be paid."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec
from nacl.signing import SigningKey

from hearthline.client.wire import CommitRequest
from hearthline.protocol.crypto import BodyT, Digest, Signed, sign_message
from hearthline.protocol.messages import Reveal
from hearthline.protocol.records import RoundOpening
from hearthline.worker.submission import SignedSubmission, sign_submission


@dataclass(frozen=True)
class SubmissionPlan:
    """One key's update, and how the key submits it. The defaults follow the protocol."""

    signing_key: SigningKey
    pool_id: Digest
    opening: RoundOpening
    data: bytes
    sequence_count: int
    salt: Digest
    victim: "SubmissionPlan | None" = None  # whose commitment and reveal are repeated
    substitute_data: bytes | None = None  # sent instead of the committed bytes
    is_well_formed: bool = True
    is_commit_signed: bool = True
    is_reveal_signed: bool = True
    is_commit_late: bool = False
    is_reveal_late: bool = False
    timely_byte_count: int | None = None  # of a late reveal whose request starts in time

    @cached_property
    def messages(self) -> SignedSubmission:
        """The messages that an honest worker would send."""
        arguments = (self.signing_key, self.pool_id, self.opening, self.data, self.sequence_count)
        return sign_submission(*arguments, salt=self.salt)

    @property
    def is_reveal_valid(self) -> bool:
        """Whether the pool may acknowledge the reveal if it arrives in time."""
        return self.is_well_formed and self.is_reveal_signed and self.substitute_data is None

    def build_commit(self) -> CommitRequest:
        """Return the commit to send."""
        messages = (self.victim or self).messages
        commit = sign_message(self.signing_key, self.pool_id, messages.commit.body)
        commit = commit if self.is_commit_signed else _erase_signature(commit)
        return msgspec.structs.replace(messages, commit=commit).commit_request

    def build_reveal(self) -> tuple[Signed[Reveal], bytes]:
        """Return the reveal and the bytes to send."""
        body = (self.victim or self).messages.reveal.body
        reveal = sign_message(self.signing_key, self.pool_id, body)
        data = self.substitute_data or self.data
        return (reveal if self.is_reveal_signed else _erase_signature(reveal)), data


def _erase_signature(message: Signed[BodyT]) -> Signed[BodyT]:
    return Signed(message.body, message.key, "0" * 128)


def _flip_bit(data: bytes, byte_index: int) -> bytes:
    changed = bytearray(data)
    changed[byte_index] ^= 1
    return bytes(changed)


# Each takes the key's own submission_plan and another key's.
TAMPERINGS: dict[str, Callable[[SubmissionPlan, SubmissionPlan], SubmissionPlan]] = {
    "stolen-commitment": lambda own, other: replace(own, victim=other, substitute_data=other.data),
    "mismatched": lambda own, _: replace(own, substitute_data=_flip_bit(own.data, -1)),
    "malformed": lambda own, _: replace(own, data=_flip_bit(own.data, 7), is_well_formed=False),
    "oversized": lambda own, _: replace(own, data=own.data * 2, is_well_formed=False),
    "unsigned-commit": lambda own, _: replace(own, is_commit_signed=False),
    "unsigned-reveal": lambda own, _: replace(own, is_reveal_signed=False),
    "late-commit": lambda own, _: replace(own, is_commit_late=True),
    "late-reveal": lambda own, _: replace(own, is_reveal_late=True),
    "late-body": lambda own, _: replace(own, is_reveal_late=True, timely_byte_count=0),
    "late-last-byte": lambda own, _: replace(
        own, is_reveal_late=True, timely_byte_count=len(own.data) - 1
    ),
}
DEFAULT_TAMPERING_MIX = dict.fromkeys(TAMPERINGS, 0.4) | {"stolen-commitment": 3.0}
