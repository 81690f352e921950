"""Signed messages from workers and validators, and those that the pool signs."""

from collections.abc import Sequence
from typing import Annotated, ClassVar, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.crypto import Count, Digest, PublicKey, Signable, hash_tagged

MAX_REPORT_VALUE = 2**53  # in magnitude, so that no difference of two values overflows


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
    """A validator's answer: one measurement per update of a score task, or one loss.

    `values` has the rows in order, as little-endian signed integers, all of 4 or all of 8 bytes.
    """

    domain: ClassVar[str] = "report"
    round_number: Count
    task_id: Count
    values: bytes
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


def encode_rows(rows: Sequence[Sequence[int]]) -> bytes:
    """Return `rows` as the shortest valid `Report.values`."""
    values = np.array(rows, "<i8")
    narrow_values = values.astype("<i4")
    return (narrow_values if np.array_equal(narrow_values, values) else values).tobytes()


def decode_rows(data: bytes, shape: tuple[int, int]) -> NDArray[np.int64] | None:
    """Return the rows in `data`, or None unless they have `shape` and are within the limit."""
    value_count = shape[0] * shape[1]
    if len(data) == 4 * value_count:
        return np.ndarray(shape, "<i4", data).astype(np.int64)
    if len(data) != 8 * value_count:
        return None
    rows = np.ndarray(shape, "<i8", data).astype(np.int64)
    return rows if rows.min() >= -MAX_REPORT_VALUE and rows.max() <= MAX_REPORT_VALUE else None
