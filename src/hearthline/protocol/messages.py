"""Signed messages from workers and validators, and those that the pool signs."""

from typing import Annotated, ClassVar, Literal

import msgspec

from hearthline.protocol.crypto import Count, Digest, PublicKey, Signable, hash_tagged

ReportValue = Annotated[int, msgspec.Meta(ge=-(2**53), le=2**53)]


class Commit(Signable, frozen=True):
    """A worker's commitment to one update."""

    domain: ClassVar[str] = "commit"
    round_number: Count
    commitment: Digest
    sequence_count: Count  # how many sequences of its shard the worker trained on
    shard_nonce: Count  # selects the shard; not disclosed before commits close
    ticket_nonce: Count


class Reveal(Signable, frozen=True):
    """The opening of a commitment; it accompanies the upload of the update."""

    domain: ClassVar[str] = "reveal"
    round_number: Count
    digest: Digest
    size: Count
    salt: Digest


class Receipt(Signable, frozen=True):
    """The pool's acknowledgement that a commit or reveal is in the log."""

    domain: ClassVar[str] = "receipt"
    kind: Literal["commit", "reveal"]
    round_number: Count
    worker: PublicKey
    commitment: Digest
    update_index: Count  # position among the round's commitments


class Report(Signable, frozen=True):
    """A validator's answer: one measurement per update of a score task, or ((loss,),)."""

    domain: ClassVar[str] = "report"
    round_number: Count
    task_id: Count
    rows: tuple[tuple[ReportValue, ...], ...]
    token_count: Count  # tokens through the model so far this round; displayed, never paid


class SumClaim(Signable, frozen=True):
    """A validator's answer to a sum task; it accompanies the upload of the sum."""

    domain: ClassVar[str] = "sum"
    round_number: Count
    task_id: Count
    digest: Digest
    size: Count
    divisor: Count  # copied from the task


class PayoutAddress(Signable, frozen=True):
    """Where a key's balance is settled. The highest `sequence_number` applies."""

    domain: ClassVar[str] = "payout-address"
    address: Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
    sequence_number: Count


class LeaveRequest(Signable, frozen=True):
    """A validator's request to be drawn in no round after `round_number`."""

    domain: ClassVar[str] = "leave"
    round_number: Count


class CoordinatorUrls(Signable, frozen=True):
    """The pool's statement of where its coordinators are."""

    domain: ClassVar[str] = "coordinator-urls"
    urls: tuple[str, ...]


def compute_commitment(
    pool_id: Digest, model_digest: Digest, worker: PublicKey, reveal: Reveal
) -> Digest:
    """Return the hash that binds `reveal` to the pool, the round's model and `worker`."""
    return hash_tagged("commitment", pool_id, model_digest, worker, reveal)
