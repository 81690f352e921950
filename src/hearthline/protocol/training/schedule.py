"""How a pool derives each round's procedure from its settings and from earlier rounds.

Replicas must get equal results, so only correctly rounded operations occur: +, -, *, / and sqrt.
"""

import math
from collections.abc import Iterable

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader, RoundOpening
from hearthline.protocol.training.procedure import ScheduleState, TrainingConfig, TrainingProcedure

_RATE_INCREASE = 1.04  # after a round that took its largest step
_RATE_DECREASE = 0.85  # after any other; the two balance when 4 of 5 rounds take it
_MIN_RATE_FACTOR = 1 / 32
_MAX_RATE_FACTOR = 2.0
_MIN_UPDATE_SCALE = 1e-3
_MAX_UPDATE_SCALE = 100.0  # keeps the steps, in whole thousandths, accurate
_DECAY_SHARE = 0.4  # of `max_rounds`, over which the rate falls linearly to 0


def estimate_update_rms(config: TrainingConfig) -> float:
    """Return the RMS change of the adapter over a shard, if its steps are independent."""
    step_count = math.ceil(config.shard_sequence_count / config.training_batch_size)
    return config.learning_rate * math.sqrt(step_count)


def _compute_rate_factor(parameters: Parameters, schedule: ScheduleState) -> float:
    if parameters.training.schedule == "constant":
        return 1.0
    if not parameters.max_rounds:
        return schedule.rate_factor
    remaining_count = max(1, parameters.max_rounds - schedule.trained_round_count)
    return schedule.rate_factor * min(1.0, remaining_count / (_DECAY_SHARE * parameters.max_rounds))


def compute_procedure(parameters: Parameters, schedule: ScheduleState) -> TrainingProcedure:
    """Return the procedure of the next round.

    Updates are scaled to a constant size, and the steps undo that. int16, the velocity and the
    scoring limits then fit any rate and any shard.
    """
    config, factor = parameters.training, _compute_rate_factor(parameters, schedule)
    scale = config.update_rms / (factor * estimate_update_rms(config)) or 1.0
    scale = min(_MAX_UPDATE_SCALE, max(_MIN_UPDATE_SCALE, scale))
    steps = {max(1, round(step / scale)) for step in parameters.step_candidates}
    return TrainingProcedure(
        mode=config.mode,
        shard_sequence_count=config.shard_sequence_count,
        training_batch_size=config.training_batch_size,
        learning_rate=factor * config.learning_rate,
        step_candidates=tuple(sorted(steps)),
        momentum=parameters.momentum,
        update_scale=scale,
    )


def advance_schedule(opening: RoundOpening, header: RoundHeader) -> ScheduleState:
    """Return the schedule's state after the round of `opening`, which ended with `header`.

    The mean of fewer workers, or of a model near its limit, is noisier, and fails its largest
    step more often. That one signal therefore adapts the rate to both.
    """
    schedule = opening.schedule
    if not header.accepted_count:
        return schedule
    factor = 1.0
    if opening.parameters.training.schedule == "adaptive":
        is_largest = header.step == max(opening.procedure.step_candidates)
        factor = schedule.rate_factor * (_RATE_INCREASE if is_largest else _RATE_DECREASE)
    return ScheduleState(
        trained_round_count=schedule.trained_round_count + 1,
        rate_factor=min(_MAX_RATE_FACTOR, max(_MIN_RATE_FACTOR, factor)),
    )


def choose_step(step_losses: Iterable[tuple[int, int]]) -> int:
    """Return the largest step whose loss is below that of step 0, or 0 if there is none.

    The step with the lowest loss is too small in the long run (journal/step-search.md).
    """
    losses = dict(step_losses)
    return max((step for step, loss in losses.items() if loss < losses.get(0, 0)), default=0)
