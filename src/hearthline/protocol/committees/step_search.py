"""The choice of the step size, by votes on the loss of each candidate."""

import functools
from dataclasses import dataclass

import numpy as np

from hearthline.protocol.committees.task_registry import Rows, TaskRegistry
from hearthline.protocol.committees.tasks import EvaluationTask, Event, StepTask
from hearthline.protocol.committees.votes import Vote
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import Reference
from hearthline.protocol.scoring.rules import compute_loss_tolerance

MAX_STEP_PART_COUNT = 4  # smaller parts have larger rounding errors


def _build_tolerance(reference: Reference, token_count: int) -> Rows:
    return np.array([compute_loss_tolerance(reference, token_count)], np.int64)


def open_evaluation_vote(
    registry: TaskRegistry, parameters: Parameters, spec: ModelSpec, reference: Reference
) -> Vote:
    """Open the vote on the loss on the fixed evaluation set. No round waits for it."""
    return Vote(
        registry,
        "the loss on the evaluation set",
        lambda task_id: [EvaluationTask(task_id)],
        tolerance=_build_tolerance(reference, spec.batch_token_count),
        seat_count=parameters.jury_size,
        timeout_ms=parameters.task_timeout_ms,
    )


def compute_step_part_count(
    parameters: Parameters, validator_count: int, batch_sequence_count: int
) -> int:
    """Return the most equal parts of the step batch for which no validator needs two seats."""
    limit = validator_count // (len(parameters.step_candidates) * parameters.jury_size)
    counts = range(2, min(limit, MAX_STEP_PART_COUNT) + 1)
    return max((count for count in counts if batch_sequence_count % count == 0), default=1)


@dataclass
class _StepTasks:
    """Builds the votes' tasks. A method of `StepSearch` would form a reference cycle."""

    part_count: int
    mean: BlobRef | None = None

    def build_events(self, step: int, part_index: int, task_id: int) -> list[Event]:
        return [StepTask(task_id, self.mean if step else None, step, part_index, self.part_count)]


class StepSearch:
    """Measures step 0 while the tree is summed, and then every candidate step side by side.

    Each part of the step batch has its own vote for each step.
    """

    def __init__(
        self, registry: TaskRegistry, parameters: Parameters, spec: ModelSpec, reference: Reference
    ) -> None:
        validator_count = len(registry.keys)
        self._registry = registry
        self._parameters = parameters
        self._part_count = compute_step_part_count(
            parameters, validator_count, spec.batch_sequence_count
        )
        self._tasks = _StepTasks(self._part_count)
        self._tolerance = _build_tolerance(reference, spec.batch_token_count // self._part_count)
        # In a small pool, one validator sits in several votes and measures them in sequence.
        step_count = 1 + len(parameters.step_candidates)
        seat_count = step_count * min(parameters.jury_size, validator_count)
        work_ms = (1 + -(-seat_count // validator_count)) * parameters.evaluation_time_ms
        transfer_ms = 1000 * 2 * spec.value_count // parameters.validator_bytes_per_s
        self.timeout_ms = parameters.task_timeout_ms + work_ms + 4 * transfer_ms
        self._votes = {0: self._open_votes(0)}

    def advance(self, mean: BlobRef | None) -> tuple[tuple[int, int], ...]:
        """Return (step, loss) of every candidate once all are decided, else nothing.

        `mean` is None until the tree is summed, and has another holder after it is recomputed.
        """
        previous_mean, self._tasks.mean = self._tasks.mean, mean
        if mean and not previous_mean:
            steps = sorted(set(self._parameters.step_candidates))
            self._votes |= {step: self._open_votes(step) for step in steps}
        losses = []
        for step, votes in self._votes.items():
            for vote in votes:
                if not vote.advance() and step and previous_mean not in (None, mean):
                    vote.republish_task()
            parts = [int(vote.verdict.row[0]) for vote in votes if vote.verdict]
            if len(parts) == len(votes):
                losses.append((step, sum(parts) // len(parts)))
        return tuple(losses) if mean and len(losses) == len(self._votes) else ()

    def describe_progress(self) -> str | None:
        """Return what the first undecided vote is waiting for."""
        votes = (vote for votes in self._votes.values() for vote in votes)
        return next((vote.describe_progress() for vote in votes if vote.verdict is None), None)

    def _open_votes(self, step: int) -> list[Vote]:
        return [
            Vote(
                self._registry,
                f"the loss at step {step} on part {part_index + 1} of {self._part_count}",
                functools.partial(self._tasks.build_events, step, part_index),
                tolerance=self._tolerance,
                seat_count=self._parameters.jury_size,
                timeout_ms=self.timeout_ms,
            )
            for part_index in range(self._part_count)
        ]
