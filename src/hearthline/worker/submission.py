"""The signed messages that submit one update. Pure: the caller supplies the salt."""

import hmac

import msgspec
from nacl.signing import SigningKey

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import (
    Digest,
    Seed,
    Signed,
    compute_digest,
    encode_tagged,
    sign_message,
)
from hearthline.protocol.messages import Commit, Reveal, compute_commitment
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.rounds.admission import solve_ticket


class SignedSubmission(msgspec.Struct, frozen=True):
    """A commit and the reveal that opens it."""

    commit: Signed[Commit]
    reveal: Signed[Reveal]


def derive_shard_nonce(signing_key: SigningKey, pool_id: Digest, shard_seed: Seed) -> int:
    """Return a 53-bit nonce that only the holder of `signing_key` can compute.

    Anyone who knows a worker's shard can compute its update and commit it first.
    """
    payload = encode_tagged("shard-nonce", pool_id, shard_seed)
    return int.from_bytes(hmac.digest(bytes(signing_key), payload, "sha256")) % 2**53


def sign_submission(
    signing_key: SigningKey,
    pool_id: Digest,
    opening: RoundOpening,
    data: Buffer,
    sequence_count: int,
    *,
    shard_nonce: int,
    salt: Digest,
    ticket_bits: int = 0,
) -> SignedSubmission:
    """Commit to the update file `data`. `salt` is 32 random bytes in hex."""
    body = Reveal(opening.round_number, compute_digest(data), len(data), salt)
    reveal = sign_message(signing_key, pool_id, body)
    commit = sign_commit(
        signing_key, pool_id, opening, reveal, sequence_count, shard_nonce, ticket_bits
    )
    return SignedSubmission(commit, reveal)


def sign_commit(
    signing_key: SigningKey,
    pool_id: Digest,
    opening: RoundOpening,
    reveal: Signed[Reveal],
    sequence_count: int,
    shard_nonce: int,
    ticket_bits: int,
) -> Signed[Commit]:
    """Commit to `reveal`. After `ticket_too_weak`, call it again with the new `ticket_bits`."""
    commitment = compute_commitment(pool_id, opening.model.digest, reveal.key, reveal.body)
    ticket_nonce = solve_ticket(opening.shard_seed, reveal.key, ticket_bits)
    body = Commit(opening.round_number, commitment, sequence_count, shard_nonce, ticket_nonce)
    return sign_message(signing_key, pool_id, body)
