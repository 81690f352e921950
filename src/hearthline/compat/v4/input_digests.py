"""The digests of a task's inputs, which its answers sign."""

from collections.abc import Iterable, Sequence

import msgspec

from hearthline.compat.v4.committees import Draws
from hearthline.compat.v4.genesis import BlobRef
from hearthline.compat.v4.messages import Shard
from hearthline.compat.v4.records import BatchId, RoundChallenge, RoundOpening
from hearthline.protocol.crypto import Digest, Seed, hash_tagged

UNUSED_CHECK_SEED = "0" * 64  # of an update in a `MeasureTask`


class _Event(msgspec.Struct, frozen=True, tag=True, gc=False):
    """Events are tagged with their class name. Signed input digests hash the literal tags."""


class UpdateRevealed(_Event, frozen=True):
    """An update to fetch, measure and check. It precedes every `ScoreTask` that names it."""

    update_index: int
    shard: Shard
    blob: BlobRef
    check_seed: Seed
    preview: BlobRef | None = None  # if set, it is measured and checked instead of `blob`
    has_whole_row: bool = False  # one row is checked, although `row_check_percent` is lower

    @property
    def measured_blob(self) -> BlobRef:
        """The file that committees and disputes read."""
        return self.preview or self.blob


class ScoreTask(_Event, frozen=True, tag="ScoreTask"):
    """Report a `Measurement` followed by a `RowCheck` for each of `update_indexes`."""

    task_id: int
    update_indexes: tuple[int, ...]


class MeasureTask(_Event, frozen=True, tag="MeasureTask"):
    """Report a `Measurement` for each of `updates`, ahead of other work."""

    task_id: int
    updates: tuple[UpdateRevealed, ...]


class RowTask(_Event, frozen=True, tag="RowTask"):
    """Report a `RowCheck` for each of `updates`, which carry another validator's seeds."""

    task_id: int
    updates: tuple[UpdateRevealed, ...]


UpdateTask = ScoreTask | MeasureTask | RowTask


class RevealedUpdate(msgspec.Struct, frozen=True, gc=False):
    """A timely reveal, with what storage computed from its bytes."""

    update_index: int
    shard: Shard
    blob: BlobRef
    checksum: int
    sketch: bytes
    preview: BlobRef | None = None
    has_whole_row: bool = False  # it is among the first `whole_row_reveal_count`


def build_update_event(draws: Draws, update: RevealedUpdate, checker: int | None) -> UpdateRevealed:
    """Return `update` with the check seed of validator `checker`, if there is one."""
    index = update.update_index
    seed = UNUSED_CHECK_SEED if checker is None else draws.derive_check_seed(index, checker)
    return UpdateRevealed(
        index, update.shard, update.blob, seed, update.preview, update.has_whole_row
    )


def compute_audit_input_digest(round_number: int, shard: Shard) -> Digest:
    """Return the input digest of an audit, which is the same in every round that it lasts."""
    return hash_tagged("audit-subject", round_number, shard)


def compute_updates_digest(updates: Iterable[UpdateRevealed]) -> Digest:
    """Return the digest of `updates` without their check seeds, which differ between assignees."""
    inputs = [
        (item.shard, item.blob.digest, item.measured_blob.digest, item.has_whole_row)
        for item in updates
    ]
    return hash_tagged("task-updates", inputs)


class InputDigests:
    """Computes the input digests that depend on a round's model, data and rules."""

    def __init__(self, opening: RoundOpening, challenge: RoundChallenge) -> None:
        self._context = hash_tagged("round-context", opening, challenge)
        self._hashes_leaf_once = opening.protocol_rules.hashes_leaf_once

    def compute_gradient_input_digest(self, batch: BatchId) -> Digest:
        """Return the input digest of a `GradientTask`."""
        return hash_tagged("gradient-subject", self._context, batch)

    def compute_update_input_digest(
        self,
        task_type: type[UpdateTask],
        gradient: Digest | None,
        batch: BatchId,
        updates: Sequence[UpdateRevealed],
        updates_digest: Digest | None = None,
    ) -> Digest:
        """Return the input digest of a task on `updates`. A known `updates_digest` saves time."""
        inputs: list[object]
        if self._hashes_leaf_once:
            seeds = [item.check_seed for item in updates]
            inputs = [updates_digest or compute_updates_digest(updates), seeds]
        else:
            inputs = [
                (item.shard, item.blob.digest, item.measured_blob.digest, item.check_seed)
                for item in updates
            ]
        name = task_type.__struct_config__.tag
        return hash_tagged("update-subject", self._context, name, gradient, batch, inputs)

    def compute_step_input_digest(
        self, batch: BatchId | None, mean: Digest | None, step: int, part: tuple[int, int]
    ) -> Digest:
        """Return the input digest of a `StepTask`; `part` is (part_index, part_count)."""
        return hash_tagged("step-subject", self._context, batch, mean if step else None, step, part)

    def compute_evaluation_input_digest(self) -> Digest:
        """Return the input digest of the `EvaluationTask`."""
        return hash_tagged("evaluation-subject", self._context)
