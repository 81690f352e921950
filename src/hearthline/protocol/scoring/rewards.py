"""Merge weights, the step choice and reward arithmetic, in integers."""

from collections.abc import Iterable, Sequence

from hearthline.protocol.arithmetic.merge import MAX_WEIGHT
from hearthline.protocol.parameters import Parameters


def compute_weight(credit: int, max_credit: int) -> int:
    """Return the merge weight of `credit`; it is positive exactly when `credit` is."""
    return -(-credit * MAX_WEIGHT // max_credit) if credit > 0 else 0


def split_reward(total: int, shares: Sequence[int]) -> list[int]:
    """Split `total` in proportion to `shares`, rounding down."""
    denominator = sum(shares) or 1
    return [total * share // denominator for share in shares]


def compute_reward_pools(parameters: Parameters) -> tuple[int, int]:
    """Return the workers' and the validators' parts of the round's reward."""
    validator_pool = parameters.round_reward * parameters.validator_percent // 100
    return parameters.round_reward - validator_pool, validator_pool


def choose_step(step_losses: Iterable[tuple[int, int]]) -> int:
    """Return the largest step whose loss is below that of step 0, or 0 if there is none.

    The step with the lowest loss is too small in the long run (journal/step-search.md).
    """
    losses = dict(step_losses)
    return max((step for step, loss in losses.items() if loss < losses.get(0, 0)), default=0)
