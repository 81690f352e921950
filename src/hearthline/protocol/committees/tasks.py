"""Events of a validator's feed: an append-only list per validator and round."""

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.genesis import BlobRef


class _Event(msgspec.Struct, frozen=True, tag=True, gc=False):
    """Events are tagged with their class name."""


class LeafAssigned(_Event, frozen=True):
    """(worker, sequence count, shard nonce) of each commit in a leaf, for its shard challenge."""

    commitments: tuple[tuple[PublicKey, int, int], ...]


class UpdateRevealed(_Event, frozen=True):
    """An update to fetch and measure. It precedes every score task that names it."""

    update_index: int
    worker: PublicKey
    sequence_count: int
    shard_nonce: int
    blob: BlobRef


class ScoreTask(_Event, frozen=True):
    """Report the measurements of `update_indexes`: a leaf seat, a spare seat or a jury seat."""

    task_id: int
    update_indexes: tuple[int, ...]


class SumTask(_Event, frozen=True):
    """Upload the weighted sum of `inputs`."""

    task_id: int
    level: int  # 0: inputs are updates; above: inputs are sums
    inputs: tuple[BlobRef, ...]
    weights: tuple[int, ...]
    sequence_counts: tuple[int, ...]  # of each input, at level 0
    divisor: int  # the total weight at the root, else 0


class StepTask(_Event, frozen=True):
    """Report the loss after `step` in the direction that `mean` gives, on a part of the batch."""

    task_id: int
    mean: BlobRef | None  # None for step 0
    step: int
    part_index: int  # among `part_count` equal runs of the step batch's sequences
    part_count: int


class EvaluationTask(_Event, frozen=True):
    """Report the loss of the round's model on the pool's fixed evaluation set."""

    task_id: int


class TaskClosed(_Event, frozen=True):
    """Task `task_id` needs no answer any more."""

    task_id: int


Task = ScoreTask | SumTask | StepTask | EvaluationTask
Event = LeafAssigned | UpdateRevealed | Task | TaskClosed


class Feed(msgspec.Struct, frozen=True):
    """The events after a cursor. The next cursor is the old one plus `len(events)`."""

    events: list[Event]
    is_finished: bool  # the round is over, so no event follows
