"""The signed messages that submit one update. Pure: the caller supplies the salt."""

import msgspec
from nacl.signing import SigningKey

from hearthline.client.wire import CommitRequest
from hearthline.protocol.arithmetic.tensors import Buffer, is_packed_update
from hearthline.protocol.crypto import Digest, Signed, compute_digest, sign_message
from hearthline.protocol.messages import Commit, Reveal, compute_commitment
from hearthline.protocol.records import RoundOpening


class SignedSubmission(msgspec.Struct, frozen=True):
    """A commit and the reveal that opens it."""

    commit: Signed[Commit]
    reveal: Signed[Reveal]
    declarations: bytes = b""

    @property
    def commit_request(self) -> CommitRequest:
        """The body of `POST /v1/commits`."""
        commit = self.commit
        return CommitRequest(commit.body, commit.key, commit.signature, self.declarations)


def sign_submission(
    signing_key: SigningKey,
    pool_id: Digest,
    opening: RoundOpening,
    data: Buffer,
    sequence_count: int,
    *,
    salt: Digest,
) -> SignedSubmission:
    """Commit to the update file `data`. `salt` is 32 random bytes in hex."""
    declarations = bytes(data[len(data) - 4 * sequence_count :])  # the file ends with `row_gains`
    digest = compute_digest(declarations)
    packed_count = sequence_count if is_packed_update(data) else msgspec.UNSET
    body = Reveal(opening.round_number, compute_digest(data), len(data), salt, digest, packed_count)
    reveal = sign_message(signing_key, pool_id, body)
    commitment = compute_commitment(pool_id, opening.model.digest, reveal.key, body)
    commit = Commit(opening.round_number, commitment, sequence_count, digest)
    return SignedSubmission(sign_message(signing_key, pool_id, commit), reveal, declarations)
