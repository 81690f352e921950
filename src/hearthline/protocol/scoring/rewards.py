"""A round's payout, which follows the accepted work. All arithmetic is in integers."""

from collections.abc import Container, Mapping, Sequence
from statistics import median_high, median_low
from typing import NamedTuple

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.shards import Shard

PARTIAL_SHARD_PERCENT = 90  # of a full shard's pay per sequence, so that splitting work is a loss
MIN_MEDIAN_KEY_COUNT = 3  # with fewer audited keys, one of them could set the median


class Rewards(NamedTuple):
    """A round's rewards."""

    workers: list[int]
    validators: list[int]
    undiluted_workers: list[int]  # what `workers` would be without the limit of the round's budget


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def compute_paid_credits(
    opening: RoundOpening,
    shards: Sequence[Shard],
    credits: Sequence[int],
    audited_keys: Container[PublicKey],
) -> Sequence[int]:
    """Return `credits`, with those of partial shards set by the median credit of the full ones.

    A partial shard's own gain is not proportional to its work, and only a replay proves that work.
    `audited_keys` have passed the audit of a full shard.
    """
    if opening.procedure.mode == "open":
        return credits
    size = opening.procedure.shard_sequence_count
    counts = [shard.sequence_count for shard in shards]
    if min(counts, default=size) >= size:
        return credits
    full_credits = {
        shard.worker: credit
        for shard, count, credit in zip(shards, counts, credits, strict=True)
        if credit and count >= size
    }
    if not full_credits:
        return credits
    median = _compute_median(full_credits, audited_keys, opening.parameters)
    scaled_median = PARTIAL_SHARD_PERCENT * median
    return [
        max(1, min(scaled_median * count // (100 * size), credit * size // count))
        if credit and count < size
        else credit
        for count, credit in zip(counts, credits, strict=True)
    ]


def _compute_median(
    credits: Mapping[PublicKey, int], audited_keys: Container[PublicKey], parameters: Parameters
) -> int:
    """Return the median over the reference workers, or else over `audited_keys`, or else over all.

    An audited key costs only one shard.
    """
    audited = [credit for key, credit in credits.items() if key in audited_keys]
    references = [credits[key] for key in parameters.reference_workers if key in credits]
    if references:
        return (median_low(references) + median_high(references)) // 2
    return median_low(audited if len(audited) >= MIN_MEDIAN_KEY_COUNT else credits.values())


def _pay_shares(shares: Sequence[int], share_sum: int, reward: int) -> list[int]:
    """Pay `reward` per `share_sum`."""
    divisor = max(1, share_sum)
    return [reward * share // divisor for share in shares]


def _limit_rewards(rewards: Sequence[int], shares: Sequence[int], budget: int) -> list[int]:
    """Limit each of `rewards` to its share of `budget`."""
    return list(map(min, rewards, _pay_shares(shares, sum(shares), budget)))


def compute_rewards(
    opening: RoundOpening, rules: ScoringRules, credits: Sequence[int], pay_units: Sequence[int]
) -> Rewards:
    """Return the reward for each of `credits`, and for each validator's `pay_units`.

    A pay unit is one token of counted work, whether that accepts, rejects or audits an update.
    """
    parameters = opening.parameters
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    worker_budget, validator_budget = compute_reward_pools(parameters, opening.reward_budget)
    workers = _pay_shares(credits, rules.full_reward_credit, worker_reward)
    validators = _pay_shares(pay_units, rules.full_reward_pay_units, validator_reward)
    return Rewards(
        workers=_limit_rewards(workers, credits, worker_budget),
        validators=_limit_rewards(validators, pay_units, validator_budget),
        undiluted_workers=workers,
    )
