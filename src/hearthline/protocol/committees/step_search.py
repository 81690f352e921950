"""Votes on losses: of the evaluation set, and of each candidate step size."""

import functools

from msgspec.structs import replace

from hearthline.protocol.committees.context import AttemptContext
from hearthline.protocol.committees.registry import Penalty
from hearthline.protocol.committees.tasks import EvaluationTask, StepTask
from hearthline.protocol.committees.votes import (
    Vote,
    VoteSpec,
    build_comparator,
    open_majority_vote,
)
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import BatchId, RoundOpening
from hearthline.protocol.scoring.rules import compute_loss_tolerance

MAX_STEP_PART_COUNT = 4  # smaller parts have larger rounding errors
EVALUATION_VOTE_INDEX = -1
_MIN_PART_TOKENS_PER_RANK = 32  # each task merges the adapter, at a token per rank and executor


def open_evaluation_vote(context: AttemptContext) -> Vote:
    """Open the vote on the loss on the fixed evaluation set. No round waits for it."""
    registry, token_count = context.registry, context.registry.spec.batch_token_count
    vote_spec = VoteSpec(
        description="the loss on the evaluation set",
        build_task=EvaluationTask,
        input_digest=context.input_digests.compute_evaluation_input_digest(),
        value_count=1,
        is_close=build_comparator(
            [compute_loss_tolerance(registry.opening.reference, token_count)]
        ),
        work_ms=registry.costs.estimate_compute_ms(token_count),
        penalty=Penalty.NONE,
    )
    order = context.draws.iterate_loss_voters(EVALUATION_VOTE_INDEX)
    return open_majority_vote(registry, order, vote_spec)


def list_steps(opening: RoundOpening) -> list[int]:
    """Return step 0 and the candidates, in the order of their votes."""
    return sorted({0, *opening.procedure.step_candidates})


def count_disjoint_parts(spec: ModelSpec, opening: RoundOpening) -> int:
    """Return the most equal parts of the step batch for which no validator is in two votes."""
    candidate_count = max(1, len(opening.procedure.step_candidates))
    limit = len(opening.validators) // (candidate_count * opening.parameters.jury_size)
    return _count_equal_parts(spec, limit)


def compute_step_part_count(spec: ModelSpec, opening: RoundOpening) -> int:
    """Return the parts of the step batch.

    A validator with several small tasks runs them in the order of its seats. The first seats of
    each vote then decide it, and the last ones are computed only if too many answers are missing.
    """
    count = count_disjoint_parts(spec, opening)
    if len(opening.validators) <= opening.parameters.jury_size:
        return count
    limit = spec.batch_token_count // (_MIN_PART_TOKENS_PER_RANK * spec.rank)
    return max(count, _count_equal_parts(spec, limit))


def _count_equal_parts(spec: ModelSpec, limit: int) -> int:
    counts = range(2, min(limit, MAX_STEP_PART_COUNT) + 1)
    return max((count for count in counts if spec.batch_sequence_count % count == 0), default=1)


def compute_step_losses(steps: list[int], part_losses: list[int]) -> tuple[tuple[int, int], ...]:
    """Return (step, loss) from the losses of all votes, which are ordered by step."""
    count = len(part_losses) // len(steps)
    return tuple(
        (step, sum(part_losses[index * count : (index + 1) * count]) // count)
        for index, step in enumerate(steps)
    )


class StepVote(Vote):
    """Tells each assignee the index of its seat."""

    def publish_assignment(self, validator: int) -> None:
        task = self.vote_spec.build_task(self.task_id)
        assert isinstance(task, StepTask)
        seat_index = list(self.assigned_ms).index(validator)
        self.registry.publish_event([validator], replace(task, seat_index=seat_index))


class StepSearch:
    """Measures step 0 while the last wave is scored, and then every candidate step in parallel.

    Each part of the step batch has its own vote for each step.
    """

    def __init__(self, context: AttemptContext, batch: BatchId) -> None:
        self.votes: list[Vote] = []
        self._context = context
        self._batch = batch
        self._mean: BlobRef | None = None
        self._steps = list_steps(context.registry.opening)
        self._part_count = compute_step_part_count(context.registry.spec, context.registry.opening)
        self._open_votes(0)

    def advance_votes(self, mean: BlobRef | None) -> tuple[tuple[int, int], ...]:
        """Return (step, loss) of every step once all are decided, else nothing.

        `mean` is None while a sum is missing. Another digest restarts the candidates' votes, with
        the same voters.
        """
        previous_mean, self._mean = self._mean, mean or self._mean
        if mean and not (previous_mean and previous_mean.digest == mean.digest):
            while len(self.votes) > self._part_count:
                self.votes.pop().close_task()
            for step in self._steps[1:]:
                self._open_votes(step)
        elif self._mean != previous_mean:
            for vote in (item for item in self.votes[self._part_count :] if item.is_open):
                for validator in sorted(vote.awaited):
                    vote.publish_assignment(validator)
        losses = [result.row[0] for vote in self.votes if (result := vote.advance_vote())]
        if mean is None or len(losses) < len(self.votes):
            return ()
        return compute_step_losses(self._steps, losses)

    def describe_progress(self) -> str | None:
        """Return what the first undecided vote is waiting for."""
        return next((vote.describe_progress() for vote in self.votes if not vote.result), None)

    def _build_task(self, step: int, part_index: int, task_id: int) -> StepTask:
        mean = self._mean if step else None
        return StepTask(task_id, self._batch, mean, step, part_index, self._part_count)

    def _open_votes(self, step: int) -> None:
        context, registry, count = self._context, self._context.registry, self._part_count
        token_count = registry.spec.batch_token_count // count
        tolerance = compute_loss_tolerance(registry.opening.reference, token_count)
        mean = self._mean.digest if self._mean else None
        for index in range(count):
            vote_spec = VoteSpec(
                description=f"the loss at step {step} on part {index + 1} of {count}",
                build_task=functools.partial(self._build_task, step, index),
                input_digest=context.input_digests.compute_step_input_digest(
                    self._batch, mean, step, (index, count)
                ),
                value_count=1,
                is_close=build_comparator([tolerance]),
                work_ms=registry.costs.estimate_compute_ms(token_count) + context.download_ms,
                penalty=Penalty.NONE,
            )
            order = context.draws.iterate_loss_voters(len(self.votes))
            self.votes.append(open_majority_vote(registry, order, vote_spec, StepVote))
