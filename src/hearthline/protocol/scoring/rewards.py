"""A round's payout, which follows the accepted work. All arithmetic is in integers."""

from collections.abc import Sequence

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def _pay_shares(
    shares: Sequence[int], full_share_sum: int, full_reward: int, budget: int
) -> list[int]:
    """Pay `full_reward` per `full_share_sum`, unless the total would then exceed `budget`."""
    share_sum = max(1, sum(shares))
    return [
        min(full_reward * share // max(1, full_share_sum), budget * share // share_sum)
        for share in shares
    ]


def compute_rewards(
    opening: RoundOpening, rules: ScoringRules, credits: Sequence[int], pay_units: Sequence[int]
) -> tuple[list[int], list[int]]:
    """Return the reward for each of `credits`, and for each validator's `pay_units`.

    A pay unit is one token of counted work, whether that accepts, rejects or audits an update.
    """
    parameters = opening.parameters
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    worker_budget, validator_budget = compute_reward_pools(parameters, opening.reward_budget)
    return (
        _pay_shares(credits, rules.full_reward_credit, worker_reward, worker_budget),
        _pay_shares(pay_units, rules.full_reward_pay_units, validator_reward, validator_budget),
    )
