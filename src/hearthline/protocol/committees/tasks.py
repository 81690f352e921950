"""Events of a validator's feed: a private, append-only list per validator and round."""

import msgspec

from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.crypto import Seed
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import BatchId
from hearthline.protocol.shards import Shard

UNUSED_CHECK_SEED = "0" * 64  # of an update whose rows the assignee does not check


class _Event(msgspec.Struct, frozen=True, tag=True, gc=False):
    """Events are tagged with their class name. Signed input digests hash the literal tags."""


class AssignedCommit(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A commitment that was dealt to one of the validator's committees."""

    shard: Shard
    declarations: BlobRef  # the row gains, as little-endian int32
    check_seed: Seed


class CommitsAssigned(_Event, frozen=True):
    """The screened commitments whose row gradients to compute before their reveals, in order."""

    commits: tuple[AssignedCommit, ...]


class ScoringStarted(_Event, frozen=True):
    """The inputs of all later measurements. Another digest invalidates the earlier ones."""

    gradient: BlobRef  # a mean file
    batch: BatchId  # of the slice


class UpdateRevealed(_Event, frozen=True):
    """An update to fetch, measure and check. It precedes every `ScoreTask` that names it."""

    update_index: int
    shard: Shard
    blob: BlobRef
    check_seed: Seed
    preview: BlobRef | None = None  # if set, it is measured and checked instead of `blob`
    is_screened: bool = True  # if not, its divergence and its row check are reported as 0

    @property
    def measured_blob(self) -> BlobRef:
        """The file that committees and disputes read."""
        return self.preview or self.blob

    @property
    def has_row_check(self) -> bool:
        """Whether the assignee checks rows. If not, it reports its row check as 0."""
        return self.is_screened and self.check_seed != UNUSED_CHECK_SEED


class GradientTask(_Event, frozen=True):
    """Upload the gradient of held-out `batch` as a sum."""

    task_id: int
    batch_index: int  # among the round's score batches
    batch: BatchId


class ScoreTask(_Event, frozen=True, tag="ScoreTask"):
    """Report a `Measurement` followed by a `RowCheck` for each of `update_indexes`."""

    task_id: int
    update_indexes: tuple[int, ...]


class MeasureTask(_Event, frozen=True, tag="MeasureTask"):
    """Report a `Measurement` for each of `updates`, ahead of other work."""

    task_id: int
    updates: tuple[UpdateRevealed, ...]


class RowTask(_Event, frozen=True, tag="RowTask"):
    """Report a `RowCheck` for each of `updates`, with another validator's seeds, when idle."""

    task_id: int
    updates: tuple[UpdateRevealed, ...]


class SumInput(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """A term of a sum, which covers `value_count` coordinates from `start`."""

    blob: BlobRef
    start: int
    value_count: int
    weight: int = 1
    sequence_count: int | None = None  # set if `blob` is an update; else it is a sum
    part: SumPart | None = None  # set if the term is only this byte range of `blob`


class SumInputAnnounced(_Event, frozen=True):
    """Download `input` for the `SumTask` with `task_id`, which follows and may omit it."""

    task_id: int
    input: SumInput


class SumTask(_Event, frozen=True):
    """Upload the weighted sum of `inputs`. The claim repeats the next four fields."""

    task_id: int
    inputs: tuple[SumInput, ...]
    start: int
    value_count: int
    part_length: int
    divisor: int
    sum_index: int = 0  # in the round; it spreads the sums evenly over the storage nodes
    reissue_number: int = 0  # from 1; sums that were reissued together have the same one


class StepTask(_Event, frozen=True):
    """Report the loss after `step` in the direction that `mean` gives, on a part of the batch."""

    task_id: int
    batch: BatchId
    mean: BlobRef | None  # None for step 0
    step: int
    part_index: int  # among `part_count` equal runs of the step batch's sequences
    part_count: int
    seat_index: int = 0  # in the vote; of several step tasks, the lowest should run first


class EvaluationTask(_Event, frozen=True):
    """Report the loss of the round's model on the pool's fixed evaluation set."""

    task_id: int


class AuditTask(_Event, frozen=True):
    """Train `shard` as in `round_number`; report the sketches of the update and of the state."""

    task_id: int
    round_number: int
    shard: Shard
    min_delay_ms: int = 0  # from this event to the report, whose time could identify a sample
    # Of the state's sketch in an audit of an earlier round. None: the seed of the update's sketch.
    state_seed: Seed | None = None


class ReplayAnnounced(_Event, frozen=True):
    """Train the whole `shard` of the open round, ahead of the audits of earlier rounds.

    If its key commits, an `AuditTask` follows, which may name only a prefix of the shard.
    """

    shard: Shard


class AnnouncementsEnded(_Event, frozen=True):
    """The commits have closed. An announced replay without an `AuditTask` so far is not needed."""


class TaskClosed(_Event, frozen=True):
    """Task `task_id` needs no answer any more."""

    task_id: int


UpdateTask = ScoreTask | MeasureTask | RowTask
UploadTask = GradientTask | SumTask
ReportTask = UpdateTask | StepTask | EvaluationTask | AuditTask
Task = UploadTask | ReportTask
ReplayEvent = ReplayAnnounced | AnnouncementsEnded
UpdateEvent = CommitsAssigned | ScoringStarted | UpdateRevealed | SumInputAnnounced
Event = ReplayEvent | UpdateEvent | Task | TaskClosed


class Feed(msgspec.Struct, frozen=True):
    """The events after a cursor. The next cursor is the old one plus `len(events)`."""

    events: list[Event]
    is_finished: bool  # the round is over, so no event follows


class MeanInputs(msgspec.Struct, frozen=True):
    """The finished sums that storage nodes add to the round's mean."""

    version: int = 0  # changes with the other fields
    sums: tuple[SumInput, ...] = ()
    total_weight: int = 0  # the divisor; 0 until `sums` is complete
