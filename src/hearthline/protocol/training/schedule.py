"""How a pool derives each round's procedure from its settings and from earlier rounds."""

from collections.abc import Iterable

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader, RoundOpening
from hearthline.protocol.training.procedure import ScheduleState, TrainingProcedure


def compute_procedure(parameters: Parameters, schedule: ScheduleState) -> TrainingProcedure:
    """Return the procedure of the next round."""
    config = parameters.training
    return TrainingProcedure(
        mode=config.mode,
        shard_sequence_count=config.shard_sequence_count,
        training_batch_size=config.training_batch_size,
        learning_rate=config.learning_rate,
        step_candidates=parameters.step_candidates,
        momentum=parameters.momentum,
    )


def advance_schedule(opening: RoundOpening, header: RoundHeader) -> ScheduleState:
    """Return the schedule's state after the round of `opening`, which ended with `header`."""
    if not header.accepted_count:
        return opening.schedule
    return ScheduleState(trained_round_count=opening.schedule.trained_round_count + 1)


def choose_step(step_losses: Iterable[tuple[int, int]]) -> int:
    """Return the largest step whose loss is below that of step 0, or 0 if there is none.

    The step with the lowest loss is too small in the long run (journal/step-search.md).
    """
    losses = dict(step_losses)
    return max((step for step, loss in losses.items() if loss < losses.get(0, 0)), default=0)
