"""One round's reservations, commitments and reveals, and the rules that accept or refuse them."""

import functools
from typing import Literal

import msgspec

from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.crypto import Digest, PublicKey, Seed, Signed
from hearthline.protocol.entries import CommitEntry, RevealEntry
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import (
    Commit,
    Receipt,
    Reservation,
    Reveal,
    Slot,
    compute_commitment,
)
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.rounds.admission import Admission
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.shards import Shard, derive_shard_seed


class Submissions:
    """Commitments in log order, and the reveals that match them."""

    def __init__(
        self,
        pool_id: Digest,
        spec: ModelSpec,
        opening: RoundOpening,
        round_seed: Seed,
        admission: Admission,
    ) -> None:
        self.admission = admission
        self.commits: list[Signed[Commit]] = []
        self.shards: list[Shard] = []
        self.declarations: list[BlobRef] = []  # by update index
        self.standings: list[Standing] = []  # by update index
        self.indexes: dict[PublicKey, int] = {}
        self.reveals: dict[int, RevealEntry] = {}
        self.has_commit_deadline_passed = False  # an outage can move it until the commits close
        self.are_commits_closed = False
        self.is_sealed = False
        self._pool_id = pool_id
        self._opening = opening
        self._round_seed = round_seed
        self._get_update_size = functools.cache(lambda count: build_update_header(spec, count)[1])

    def check_reservation(self, message: Signed[Reservation]) -> Slot | Refusal | None:
        """Return the key's existing slot, a refusal, or None for a new valid reservation."""
        worker, nonce, admission = message.key, message.body.ticket_nonce, self.admission
        if admission.has_slot(worker) or admission.has_better_ticket(worker, nonce):
            return self._build_slot(worker)
        return self._check_commit_window() or admission.check_reservation(worker, nonce)

    def add_reservation(self, message: Signed[Reservation]) -> Slot:
        """Record a reservation that `check_reservation` passed."""
        self.admission.add_reservation(message.key, message.body.ticket_nonce)
        return self._build_slot(message.key)

    def check_commit(
        self, message: Signed[Commit], has_timely_stamp: bool
    ) -> Receipt | Refusal | None:
        """Return the receipt of an identical commit, a refusal, or None for a new valid commit."""
        commit = message.body
        if (index := self.indexes.get(message.key)) is not None:
            if self.commits[index].body == commit:
                return self._build_receipt("commit", index)
            return Refusal(
                ErrorCode.COMMIT_CONFLICT,
                f"this key already made another commitment in round {commit.round_number}",
            )
        if refusal := self._check_commit_window(has_timely_stamp):
            return refusal
        shard_size = self._opening.procedure.shard_sequence_count
        if not 1 <= commit.sequence_count <= shard_size:
            return Refusal(
                ErrorCode.MALFORMED,
                f"sequence_count is {commit.sequence_count}, expected 1 to {shard_size}",
            )
        if not commit.declarations_digest:
            return Refusal(ErrorCode.MALFORMED, "the commit has no declarations_digest")
        if not self.admission.has_slot(message.key):
            return Refusal(
                ErrorCode.NO_RESERVATION,
                f"this key has no slot in round {commit.round_number}; reserve one before training",
            )
        return None

    def add_commit(self, entry: CommitEntry) -> Receipt:
        """Record a commit that `check_commit` passed."""
        message = entry.message
        digest, size = message.body.declarations_digest, 4 * message.body.sequence_count
        assert digest is not None
        self.declarations.append(BlobRef(digest, size, entry.holders or ()))
        shard_seed = derive_shard_seed(self._round_seed, message.key)
        self.shards.append(Shard(message.key, shard_seed, message.body.sequence_count))
        self.standings.append(self.admission.standings[message.key])
        self.indexes[message.key] = len(self.commits)
        self.commits.append(message)
        return self._build_receipt("commit", len(self.commits) - 1)

    def check_reveal(self, message: Signed[Reveal]) -> Receipt | Refusal | None:
        """Return the receipt of an identical reveal, a refusal, or None for a new valid reveal."""
        number = message.body.round_number
        index = self.indexes.get(message.key)
        if index is None:
            return Refusal(ErrorCode.NO_COMMITMENT, f"this key has no commitment in round {number}")
        if not self.are_commits_closed:
            early = Refusal(ErrorCode.REVEAL_EARLY, f"round {number} still accepts commits")
            return self._check_commit_window() or early
        commit = self.commits[index].body
        expected_size = self._get_update_size(commit.sequence_count)
        model_digest = self._opening.model.digest
        if refusal := match_reveal(self._pool_id, model_digest, commit, expected_size, message):
            return refusal
        if index in self.reveals:
            return self._build_receipt("reveal", index)
        if self.is_sealed:
            return Refusal(ErrorCode.REVEAL_LATE, f"the reveal deadline of round {number} passed")
        return None

    def add_reveal(self, entry: RevealEntry) -> Receipt:
        """Record a timely reveal that `check_reveal` passed."""
        index = self.indexes[entry.message.key]
        self.reveals[index] = entry
        return self._build_receipt("reveal", index)

    def _check_commit_window(self, has_timely_stamp: bool = False) -> Refusal | None:
        deadline = f"the commit deadline of round {self._opening.round_number}"
        if self.are_commits_closed:
            return Refusal(ErrorCode.COMMIT_LATE, f"{deadline} passed")
        if self.has_commit_deadline_passed and not has_timely_stamp:
            return Refusal(ErrorCode.UNAVAILABLE, f"{deadline} passed, but may still move; retry")
        return None

    def _build_slot(self, worker: PublicKey) -> Slot:
        has_slot = self.admission.has_slot(worker)
        shard_seed = derive_shard_seed(self._round_seed, worker) if has_slot else None
        return Slot(self._opening.round_number, worker, shard_seed)

    def _build_receipt(self, kind: Literal["commit", "reveal"], index: int) -> Receipt:
        commit = self.commits[index]
        return Receipt(kind, self._opening.round_number, commit.key, commit.body.commitment, index)


def match_reveal(
    pool_id: Digest,
    model_digest: Digest,
    commit: Commit,
    expected_size: int,
    message: Signed[Reveal],
) -> Refusal | None:
    """Return None if `message` reveals `commit`, whose plain file has `expected_size` bytes."""
    reveal = message.body
    is_packed = reveal.packed_sequence_count is not msgspec.UNSET
    if is_packed and reveal.packed_sequence_count != commit.sequence_count:
        text = f"packed_sequence_count must be the commit's sequence_count, {commit.sequence_count}"
        return Refusal(ErrorCode.MALFORMED, text)
    if reveal.size > expected_size or (reveal.size < expected_size and not is_packed):
        code = ErrorCode.TOO_LARGE if reveal.size > expected_size else ErrorCode.MALFORMED
        return Refusal(code, f"the update has {reveal.size} bytes, expected {expected_size}")
    if commit.commitment != compute_commitment(pool_id, model_digest, message.key, reveal):
        return Refusal(
            ErrorCode.REVEAL_MISMATCH, "digest, size and salt do not match the commitment"
        )
    if reveal.declarations_digest != commit.declarations_digest:
        return Refusal(ErrorCode.REVEAL_MISMATCH, "declarations_digest is not the commit's")
    return None
