"""One round's commitments and reveals, and the rules that accept or refuse them."""

import functools
from dataclasses import dataclass
from typing import Literal

from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.committees.tasks import UpdateRevealed
from hearthline.protocol.crypto import Digest, PublicKey, Signed
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import Commit, Receipt, Reveal, compute_commitment
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.rounds.admission import Admission


@dataclass(frozen=True, slots=True)
class RevealedUpdate:
    """A logged reveal, with the event that announces it to validators."""

    entry: RevealEntry
    event: UpdateRevealed


class Submissions:
    """Commitments in log order, and the reveals that match them."""

    def __init__(
        self, pool_id: Digest, spec: ModelSpec, opening: RoundOpening, paid_workers: list[PublicKey]
    ) -> None:
        self.admission = Admission(opening.parameters, opening.shard_seed, paid_workers)
        self.commits: list[Signed[Commit]] = []
        self.indexes: dict[PublicKey, int] = {}
        self.reveals: dict[int, RevealedUpdate] = {}
        self.are_commits_closed = False
        self.is_sealed = False
        self._pool_id = pool_id
        self._spec = spec
        self._opening = opening
        self._get_update_size = functools.cache(lambda count: build_update_header(spec, count)[1])

    def check_commit(self, message: Signed[Commit]) -> Receipt | Refusal | None:
        """Return the receipt of an identical commit, a refusal, or None for a new valid commit."""
        commit = message.body
        if (index := self.indexes.get(message.key)) is not None:
            known = self.commits[index].body
            if (known.commitment, known.sequence_count, known.shard_nonce) == (
                commit.commitment,
                commit.sequence_count,
                commit.shard_nonce,
            ):
                return self._build_receipt("commit", index)
            return Refusal(
                ErrorCode.COMMIT_CONFLICT,
                f"this key already made another commitment in round {commit.round_number}",
            )
        if self.are_commits_closed:
            return Refusal(
                ErrorCode.COMMIT_LATE, f"the commit deadline of round {commit.round_number} passed"
            )
        if not 1 <= commit.sequence_count <= self._spec.shard_sequence_count:
            return Refusal(
                ErrorCode.MALFORMED,
                f"sequence_count is {commit.sequence_count}, "
                f"expected 1 to {self._spec.shard_sequence_count}",
            )
        return self.admission.check_worker(message.key, commit.ticket_nonce)

    def add_commit(self, message: Signed[Commit]) -> Receipt:
        """Record a commit that `check_commit` passed."""
        self.admission.admit_worker(message.key)
        self.indexes[message.key] = len(self.commits)
        self.commits.append(message)
        return self._build_receipt("commit", len(self.commits) - 1)

    def check_reveal(self, message: Signed[Reveal]) -> Receipt | Refusal | None:
        """Return the receipt of an identical reveal, a refusal, or None for a new valid reveal."""
        reveal, number = message.body, message.body.round_number
        index = self.indexes.get(message.key)
        if index is None:
            return Refusal(ErrorCode.NO_COMMITMENT, f"this key has no commitment in round {number}")
        if not self.are_commits_closed:
            return Refusal(ErrorCode.REVEAL_EARLY, f"round {number} still accepts commits")
        commit = self.commits[index].body
        expected_size = self._get_update_size(commit.sequence_count)
        if reveal.size != expected_size:
            code = ErrorCode.TOO_LARGE if reveal.size > expected_size else ErrorCode.MALFORMED
            return Refusal(code, f"the update has {reveal.size} bytes, expected {expected_size}")
        model_digest = self._opening.model.digest
        if commit.commitment != compute_commitment(
            self._pool_id, model_digest, message.key, reveal
        ):
            return Refusal(
                ErrorCode.REVEAL_MISMATCH, "digest, size and salt do not match the commitment"
            )
        if index in self.reveals:
            return self._build_receipt("reveal", index)
        if self.is_sealed:
            return Refusal(ErrorCode.REVEAL_LATE, f"the reveal deadline of round {number} passed")
        return None

    def add_reveal(self, entry: RevealEntry) -> Receipt:
        """Record a timely reveal that `check_reveal` passed."""
        worker, reveal = entry.message.key, entry.message.body
        index = self.indexes[worker]
        blob = BlobRef(reveal.digest, reveal.size, entry.holders)
        commit = self.commits[index].body
        event = UpdateRevealed(index, worker, commit.sequence_count, commit.shard_nonce, blob)
        self.reveals[index] = RevealedUpdate(entry, event)
        return self._build_receipt("reveal", index)

    def _build_receipt(self, kind: Literal["commit", "reveal"], index: int) -> Receipt:
        commit = self.commits[index]
        return Receipt(kind, self._opening.round_number, commit.key, commit.body.commitment, index)
