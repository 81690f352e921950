"""The choice of the step size, by one vote on the loss of each candidate."""

import functools

import numpy as np

from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring import LOSS_TOLERANCE
from hearthline.protocol.task_registry import TaskRegistry
from hearthline.protocol.tasks import EvaluationTask, Event, StepTask
from hearthline.protocol.votes import Vote

_TOLERANCE = np.array([LOSS_TOLERANCE], np.int64)


def open_evaluation_vote(registry: TaskRegistry, parameters: Parameters) -> Vote:
    """Open the vote on the loss on the fixed evaluation set. No round waits for it."""
    return Vote(
        registry,
        "the loss on the evaluation set",
        lambda task_id: [EvaluationTask(task_id)],
        tolerance=_TOLERANCE,
        seat_count=parameters.jury_size,
        timeout_ms=parameters.task_timeout_ms,
    )


class StepSearch:
    """Measures every candidate step, and step 0, side by side."""

    def __init__(self, registry: TaskRegistry, parameters: Parameters, mean: BlobRef) -> None:
        self.mean = mean
        steps = sorted({0, *parameters.step_candidates})
        # In a small pool, one validator sits in several votes and measures them in sequence.
        seat_count = len(steps) * min(parameters.jury_size, len(registry.keys))
        evaluation_count = 1 + -(-seat_count // len(registry.keys))
        work_ms = evaluation_count * parameters.evaluation_time_ms
        transfer_ms = 1000 * mean.size // parameters.validator_bytes_per_s
        self.timeout_ms = parameters.task_timeout_ms + work_ms + 4 * transfer_ms
        self._votes = {
            step: Vote(
                registry,
                f"the loss at step {step}",
                functools.partial(self._build_events, step),
                tolerance=_TOLERANCE,
                seat_count=parameters.jury_size,
                timeout_ms=self.timeout_ms,
            )
            for step in steps
        }

    def advance(self, mean: BlobRef) -> tuple[tuple[int, int], ...]:
        """Return (step, loss) of every candidate once all are decided, else nothing.

        `mean` has another holder after it has been recomputed.
        """
        has_moved, self.mean = mean != self.mean, mean
        losses = []
        for step, vote in self._votes.items():
            if verdict := vote.advance():
                losses.append((step, int(verdict.row[0])))
            elif has_moved:
                vote.republish_task()
        return tuple(losses) if len(losses) == len(self._votes) else ()

    def describe_progress(self) -> str | None:
        """Return what the first undecided vote is waiting for."""
        votes = self._votes.values()
        return next((vote.describe_progress() for vote in votes if vote.verdict is None), None)

    def _build_events(self, step: int, task_id: int) -> list[Event]:
        return [StepTask(task_id, self.mean, step)]
