"""A round's payout, which follows the accepted work. All arithmetic is in integers."""

from collections.abc import Sequence

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def _split_reward(total: int, shares: Sequence[int], full_share_sum: int) -> list[int]:
    """Pay a fixed rate per share up to `full_share_sum`, and divide `total` beyond it."""
    denominator = max(1, full_share_sum, sum(shares))
    return [total * share // denominator for share in shares]


def compute_rewards(
    opening: RoundOpening, rules: ScoringRules, credits: Sequence[int], pay_units: Sequence[int]
) -> tuple[list[int], list[int]]:
    """Return the reward for each of `credits`, and for each validator's `pay_units`.

    One pay unit is the work of one seat for one update, whether that is accepted or not.
    """
    parameters, worker_count = opening.parameters, rules.full_reward_worker_count
    worker_pool, validator_pool = compute_reward_pools(parameters, opening.reward_budget)
    seat_count = min(parameters.committee_size, len(pay_units))
    return (
        _split_reward(worker_pool, credits, worker_count * rules.reference_credit),
        _split_reward(validator_pool, pay_units, worker_count * seat_count),
    )
