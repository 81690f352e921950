"""The digest of a task's inputs, which every answer signs.

A validator hashes the inputs that it used. Its answer to an invented task is therefore never a
valid answer to a real one, and a record cannot apply a report to another update.
"""

from collections.abc import Iterable, Sequence

from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Digest, Seed, hash_tagged
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import BatchId, RoundChallenge, RoundOpening
from hearthline.protocol.shards import Shard


def compute_audit_input_digest(
    round_number: int, shard: Shard, state_seed: Seed | None = None
) -> Digest:
    """Return the input digest of an audit, which is the same in every round that it lasts."""
    return hash_tagged("audit-subject", round_number, shard, state_seed)


def compute_sum_input_digest(task: tasks.SumTask) -> Digest:
    """Return the input digest of a sum, which does not depend on the holders of its inputs."""
    inputs = [
        (item.blob.digest, item.start, item.value_count, item.weight, item.part)
        for item in task.inputs
    ]
    return hash_tagged("sum-subject", inputs)


def compute_updates_digest(updates: Iterable[tasks.UpdateRevealed]) -> Digest:
    """Return the digest of `updates` without their check seeds, which differ between assignees."""
    inputs = [
        (item.shard, item.blob.digest, (item.preview or item.blob).digest, item.is_screened)
        for item in updates
    ]
    return hash_tagged("task-updates", inputs)


def compute_mean_digest(inputs: tasks.MeanInputs) -> Digest:
    """Return `MeanEntry.input_digest`, which does not depend on the holders of `inputs`."""
    sums = sorted((item.blob.digest, item.start) for item in inputs.sums)
    return hash_tagged("mean-inputs", sums, inputs.total_weight)


def build_claim(
    spec: ModelSpec,
    round_number: int,
    task: tasks.UploadTask,
    input_digest: Digest,
    digest: Digest,
    size: int,
) -> SumClaim:
    """Return the claim that the file with `digest` and `size` answers `task`."""
    layout = (0, spec.value_count, 0, 0)
    if isinstance(task, tasks.SumTask):
        layout = (task.start, task.value_count, task.part_length, task.divisor)
    return SumClaim(round_number, task.task_id, input_digest, digest, size, *layout)


class InputDigests:
    """Computes the input digests that depend on a round's model, data and rules."""

    def __init__(self, opening: RoundOpening, challenge: RoundChallenge) -> None:
        self._context = hash_tagged("round-context", opening, challenge)

    def compute_gradient_input_digest(self, batch: BatchId) -> Digest:
        """Return the input digest of a `GradientTask`."""
        return hash_tagged("gradient-subject", self._context, batch)

    def compute_update_input_digest(
        self,
        task_type: type[tasks.UpdateTask],
        gradient: Digest | None,
        batch: BatchId,
        updates: Sequence[tasks.UpdateRevealed],
        updates_digest: Digest | None = None,
    ) -> Digest:
        """Return a task's input digest. With `updates_digest`, the screened `updates` suffice."""
        seeds = [item.check_seed for item in updates if item.is_screened]
        inputs = [updates_digest or compute_updates_digest(updates), seeds]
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


class FeedState:
    """What a validator has read from its feed, from which it derives each input digest."""

    def __init__(self) -> None:
        self.scoring: tasks.ScoringStarted | None = None
        self.updates: dict[int, tasks.UpdateRevealed] = {}

    def add_event(self, event: tasks.Event) -> None:
        """Keep `event` if later tasks refer to it."""
        if isinstance(event, tasks.ScoringStarted):
            self.scoring = event
        elif isinstance(event, tasks.UpdateRevealed):
            self.updates.setdefault(event.update_index, event)  # work on the first has begun

    def list_updates(self, task: tasks.UpdateTask) -> list[tasks.UpdateRevealed]:
        """Return the updates of `task`, one for each row of its report."""
        if isinstance(task, tasks.ScoreTask):
            return [self.updates[index] for index in task.update_indexes]
        return list(task.updates)

    def compute_input_digest(self, input_digests: InputDigests | None, task: tasks.Task) -> Digest:
        """Return the input digest of `task`. Audits and sums need no `input_digests`."""
        if isinstance(task, tasks.AuditTask):
            return compute_audit_input_digest(task.round_number, task.shard, task.state_seed)
        if isinstance(task, tasks.SumTask):
            return compute_sum_input_digest(task)
        assert input_digests is not None
        match task:
            case tasks.GradientTask():
                return input_digests.compute_gradient_input_digest(task.batch)
            case tasks.EvaluationTask():
                return input_digests.compute_evaluation_input_digest()
            case tasks.StepTask():
                mean = task.mean.digest if task.mean else None
                part = (task.part_index, task.part_count)
                return input_digests.compute_step_input_digest(task.batch, mean, task.step, part)
        assert self.scoring is not None
        gradient, batch = self.scoring.gradient.digest, self.scoring.batch
        return input_digests.compute_update_input_digest(
            type(task), gradient, batch, self.list_updates(task)
        )
