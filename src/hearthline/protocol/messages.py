"""Signed messages from workers and validators, and those that the pool signs."""

from typing import Annotated, ClassVar, Literal

import msgspec

from hearthline.protocol.crypto import Count, Digest, PublicKey, Seed, Signable, hash_tagged


class Reservation(Signable, frozen=True):
    """A worker's request for a slot, made before it trains."""

    domain: ClassVar[str] = "reservation"
    round_number: Count
    ticket_nonce: Count  # ignored for an established key


class Slot(Signable, frozen=True):
    """The pool's answer to a reservation."""

    domain: ClassVar[str] = "slot"
    round_number: Count
    worker: PublicKey
    shard_seed: Seed | None  # None: the ticket is in the draw; ask again after `draw_deadline_ms`


class Commit(Signable, frozen=True):
    """A worker's commitment to one update."""

    domain: ClassVar[str] = "commit/2"
    round_number: Count
    commitment: Digest
    sequence_count: Count  # how many sequences of its shard the worker trained on
    # Of the update's row gains as little-endian int32. A commit without it is refused.
    declarations_digest: Digest | None = None


class Reveal(Signable, frozen=True):
    """The opening of a commitment; it accompanies the upload of the update."""

    domain: ClassVar[str] = "reveal"
    round_number: Count
    digest: Digest
    size: Count
    salt: Digest
    # The commit's. The storage node compares it with the row gains in the uploaded file.
    declarations_digest: Digest | None = None
    # The commit's `sequence_count`, only for a packed file, whose size does not show it.
    packed_sequence_count: Count | msgspec.UnsetType = msgspec.UNSET


class Receipt(Signable, frozen=True):
    """The pool's acknowledgement that a commit or reveal is in the log."""

    domain: ClassVar[str] = "receipt"
    kind: Literal["commit", "reveal"]
    round_number: Count
    worker: PublicKey
    commitment: Digest
    update_index: Count  # position among the round's commitments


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


class HeaderStatement(Signable, frozen=True):
    """The pool's statement that `header_digest` is final. Two for one round prove a fault."""

    domain: ClassVar[str] = "header"
    round_number: Count
    header_digest: Digest


def compute_commitment(
    pool_id: Digest, model_digest: Digest, worker: PublicKey, reveal: Reveal
) -> Digest:
    """Return the hash that binds `reveal` to the pool, the round's model and `worker`."""
    return hash_tagged("commitment", pool_id, model_digest, worker, reveal)
