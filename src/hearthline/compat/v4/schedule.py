"""The training schedule, and the rules that stop training."""

import math
from collections.abc import Iterable

import msgspec

from hearthline.compat.v4.credit import MOMENTUM_DENOMINATOR, STEP_DENOMINATOR
from hearthline.compat.v4.messages import Transfer
from hearthline.compat.v4.parameters import (
    LOSS_SCALE,
    Parameters,
    ScheduleState,
    TrainingConfig,
    TrainingProcedure,
)
from hearthline.compat.v4.records import RoundHeader, RoundOpening

_RATE_INCREASE = 1.04  # after a round that took its largest step
_RATE_DECREASE = 0.85  # after any other; the two balance when 4 of 5 rounds take it
_MIN_RATE_FACTOR = 1 / 8  # the step batch's noise alone can lower the factor without end
_MAX_RATE_FACTOR = 4.0
_MIN_UPDATE_SCALE = 1e-3
_MAX_UPDATE_SCALE = 100.0  # keeps the steps, in whole thousandths, accurate
_MAX_OVERSHOOT = 30_000_000  # in 1e-9 nats above the best candidate's loss
_AVERAGED_ROUND_COUNT = 5
_DECAY_SHARE = 0.6  # of `max_rounds`, over which the rate falls linearly to 0


def estimate_update_rms(config: TrainingConfig) -> float:
    """Return the RMS change of the adapter over a shard, if its steps are independent."""
    step_count = math.ceil(config.shard_sequence_count / config.training_batch_size)
    return config.learning_rate * math.sqrt(step_count)


def _compute_factors(parameters: Parameters, schedule: ScheduleState) -> tuple[float, float]:
    """Return the factors of the learning rate and of the steps.

    Above 1, `rate_factor` lengthens the steps: a higher rate makes single updates too noisy to pay.
    """
    if parameters.training.schedule == "constant":
        return 1.0, 1.0
    decay = 1.0
    if parameters.max_rounds:
        remaining_count = max(1, parameters.max_rounds - schedule.trained_round_count)
        decay = min(1.0, remaining_count / (_DECAY_SHARE * parameters.max_rounds))
    return decay * min(1.0, schedule.rate_factor), max(1.0, schedule.rate_factor)


def compute_procedure(parameters: Parameters, schedule: ScheduleState) -> TrainingProcedure:
    """Return the procedure of the next round.

    Updates are scaled to a constant size, and the steps undo that. int16, the velocity and the
    scoring limits then fit any rate and any shard.
    """
    config, (factor, step_factor) = parameters.training, _compute_factors(parameters, schedule)
    scale = config.update_rms / (factor * estimate_update_rms(config)) or 1.0
    scale = min(_MAX_UPDATE_SCALE, max(_MIN_UPDATE_SCALE, scale))
    steps = {max(1, round(step * step_factor / scale)) for step in parameters.step_candidates}
    return TrainingProcedure(
        mode=config.mode,
        shard_sequence_count=config.shard_sequence_count,
        training_batch_size=config.training_batch_size,
        learning_rate=factor * config.learning_rate,
        step_candidates=tuple(sorted(steps)),
        momentum=parameters.momentum,
        update_scale=scale,
    )


def _measure_step_costs(opening: RoundOpening, header: RoundHeader) -> tuple[int, int]:
    """Return one round's `curvature_loss` and `noise_loss`.

    A step's best progress is inversely proportional to the first. Half as many workers double
    the second, which divides progress by 1 + noise_loss / curvature_loss.
    """
    losses, procedure = dict(header.step_losses), opening.procedure
    if len(losses) < 3:
        return 0, 0
    small, large = sorted(losses)[-2:]
    small_slope, large_slope = ((losses[step] - losses[0]) / step for step in (small, large))
    curvature_loss = (large_slope - small_slope) / (large - small) * large * large
    mean_factor = large / STEP_DENOMINATOR * (1 + procedure.momentum / MOMENTUM_DENOMINATOR)
    noise_loss = mean_factor * mean_factor * opening.reference.divergence / header.accepted_count
    return round(curvature_loss), round(noise_loss)


def _update_average(average: int, value: int) -> int:
    return average + (max(0, min(value, 2**53)) - average) // _AVERAGED_ROUND_COUNT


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
    curvature_loss, noise_loss = _measure_step_costs(opening, header)
    return ScheduleState(
        trained_round_count=schedule.trained_round_count + 1,
        rate_factor=min(_MAX_RATE_FACTOR, max(_MIN_RATE_FACTOR, factor)),
        curvature_loss=_update_average(schedule.curvature_loss, curvature_loss),
        noise_loss=_update_average(schedule.noise_loss, noise_loss),
    )


def choose_step(step_losses: Iterable[tuple[int, int]]) -> int:
    """Return the largest step whose loss is below that of step 0, or 0 if there is none.

    The step with the lowest loss is too short for the directions of low curvature. But after
    more than `_MAX_OVERSHOOT`, all updates only undo the step, and fail the shard test.
    """
    losses = dict(step_losses)
    limit = min(losses.get(0, 0), min(losses.values(), default=0) + _MAX_OVERSHOOT)
    return max((step for step, loss in losses.items() if loss < limit), default=0)


class TrainingProgress(msgspec.Struct, kw_only=True):
    """What the pool has spent and achieved. Losses are in units of 1e-9 nats."""

    spent_amount: int = 0  # all rewards that were not forfeited
    last_payout: int = 0  # of the last round that accepted an update
    trained_round_count: int = 0  # rounds that accepted an update
    loss: int | None = None  # the latest evaluation loss
    plateau_loss: int | None = None  # the loss at the last progress
    plateau_round_count: int = 0  # trained rounds since then; negative after `defer_plateau`
    reserved_amount: int = 0  # forfeits that may still be refunded
    # By key: pending amounts that the operator had paid out before a restore lost their audits.
    prepaid_amounts: dict[str, int] = {}

    def defer_plateau(self, parameters: Parameters) -> None:
        """Measure progress from the loss after `plateau_rounds` further rounds.

        The evaluation set lacks added data, so its loss can rise while the model learns that data.
        """
        self.plateau_round_count = -parameters.plateau_rounds

    def add_transfers(self, transfers: Iterable[Transfer]) -> None:
        """Spend refunds, and return forfeits to the budget unless they were paid out."""
        for transfer in transfers:
            amount = self.prepaid_amounts.pop(transfer.key, 0)
            self.spent_amount += transfer.refunded - max(0, transfer.forfeited - amount)
            if (amount := amount - transfer.vested - transfer.forfeited) > 0:
                self.prepaid_amounts[transfer.key] = amount

    def limit_to_budget(self, parameters: Parameters, amount: int) -> int:
        """Return the part of `amount` that `total_budget` can still pay."""
        budget = parameters.total_budget
        return max(0, min(amount, budget - self.spent_amount)) if budget else amount

    def compute_reward_budget(self, parameters: Parameters) -> int:
        """Return the most that the next round may pay."""
        amount = self.limit_to_budget(parameters, self.reserved_amount + parameters.round_reward)
        return max(0, amount - self.reserved_amount)

    def get_stop_reason(self, parameters: Parameters) -> str | None:
        """Return why the next round must not train, with the remedy, if it must not."""
        budget, loss = parameters.total_budget, self.loss
        expected_payout = max(1, min(self.last_payout, parameters.round_reward))
        committed_amount = self.spent_amount + self.reserved_amount
        if budget and budget - committed_amount < expected_payout:
            return (
                f"{committed_amount} of total_budget ({budget}) is spent, and the rest does not "
                "pay for another round; raise total_budget to continue"
            )
        if 0 < parameters.max_rounds <= self.trained_round_count:
            return f"max_rounds ({parameters.max_rounds}) is reached; raise it to continue"
        if loss is not None and loss < round(parameters.target_loss * LOSS_SCALE):
            return (
                f"the evaluation loss ({loss / LOSS_SCALE:.4f}) is below target_loss "
                f"({parameters.target_loss}); lower target_loss to continue"
            )
        if 0 < parameters.plateau_rounds <= self.plateau_round_count:
            return (
                f"plateau: the evaluation loss fell by less than {parameters.plateau_improvement} "
                f"in {self.plateau_round_count} rounds; `hearthline pool resume` continues"
            )
        return None
