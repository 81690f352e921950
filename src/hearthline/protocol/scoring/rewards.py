"""A round's payout, which follows the accepted work. All arithmetic is in integers."""

import itertools
import operator
from collections.abc import Iterable, Sequence
from statistics import median_high, median_low
from typing import NamedTuple

import msgspec

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening, UpdateResult
from hearthline.protocol.scoring.decisions import DeferralReason, Standing
from hearthline.protocol.scoring.measurements import ScoringRules

PARTIAL_SHARD_PERCENT = 90  # of a full shard's pay per sequence, so that splitting work is a loss
MIN_MEDIAN_KEY_COUNT = 3  # with fewer vetted keys, one of them could set the median


class PayInput(msgspec.Struct, frozen=True, gc=False):
    """What an update's reward depends on."""

    credit: int
    sequence_count: int
    standing: Standing = Standing.UNVETTED
    deferral_reason: DeferralReason | None = None

    @property
    def is_suspect(self) -> bool:
        """Whether it is an unvetted key's failed test, which costs nothing to make."""
        reason = self.deferral_reason
        return reason is not None and reason.is_failed_test and not self.standing.is_vetted


class WorkerRewards(NamedTuple):
    """The rewards of a round's updates, by index. Each is pending or deferred, or neither."""

    pending: list[int]
    deferred: list[int]
    shortfalls: list[int]  # the most that forfeits can refund
    credible_amount: int | None  # their cost without `total_budget` and suspect updates, if any
    max_validator_amount: int | None  # if `total_budget` has lowered all rewards


def list_pay_inputs(updates: Iterable[UpdateResult]) -> list[PayInput]:
    """Return what the rewards of the recorded `updates` depend on."""
    return [
        PayInput(item.credit, item.commit.body.sequence_count, item.standing, item.deferral_reason)
        for item in updates
    ]


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def compute_paid_credits(
    opening: RoundOpening, updates: Sequence[PayInput], reference_credit: int | None
) -> list[int]:
    """Return the credits, with those of partial shards set by the median credit of the full ones.

    A partial shard's own gain is not proportional to its work, and only a replay proves that work.
    Without a full one, `reference_credit` stands for that median. Version 5 passes None.
    """
    size, credits = opening.procedure.shard_sequence_count, [item.credit for item in updates]
    if opening.procedure.mode == "open" or all(item.sequence_count >= size for item in updates):
        return credits
    full_updates = [
        item
        for item in updates
        if item.credit and item.sequence_count >= size and item.deferral_reason is None
    ]
    if (median := _compute_median(full_updates) if full_updates else reference_credit) is None:
        return credits
    scaled_median = PARTIAL_SHARD_PERCENT * median
    return [
        max(1, min(scaled_median * count // (100 * size), credit * size // count))
        if credit and count < size
        else credit
        for credit, count in zip(credits, (item.sequence_count for item in updates), strict=True)
    ]


def _compute_median(updates: Sequence[PayInput]) -> int:
    """Return the median credit of the reference workers, or else of vetted keys, or else of all.

    A vetted key costs only one shard.
    """
    if references := [item.credit for item in updates if item.standing is Standing.REFERENCE]:
        return (median_low(references) + median_high(references)) // 2
    vetted = [item for item in updates if item.standing.is_vetted]
    trusted = vetted if len(vetted) >= MIN_MEDIAN_KEY_COUNT else updates
    return median_low(item.credit for item in trusted)


def compute_full_reward_credit(rules: ScoringRules, updates: Sequence[PayInput]) -> int:
    """Return the credit that earns the workers' whole part, at the round's typical credit.

    The reference lags while gains fall, and a few reference workers are a noisy sample. So the
    median of all updates counts, but only between those two, which no other key can move.
    """
    paid = [
        item
        for item in updates
        if item.credit
        and item.deferral_reason is None
        and item.sequence_count >= rules.reference_sequence_count
    ]
    references = [item.credit for item in paid if item.standing is Standing.REFERENCE]
    if not (references and rules.reference_credit):
        return rules.full_reward_credit
    medians = (median_high(references), median_high(item.credit for item in paid))
    typical_credit = median_high((*medians, rules.reference_credit))
    return rules.full_reward_credit * typical_credit // rules.reference_credit


def _pay_shares(shares: Sequence[int], share_sum: int, reward: int) -> list[int]:
    """Pay `reward` per `share_sum`."""
    divisor = max(1, share_sum)
    return [reward * share // divisor for share in shares]


def _limit_rewards(rewards: Sequence[int], shares: Sequence[int], budget: int) -> list[int]:
    """Limit each of `rewards` to its share of `budget`."""
    return list(map(min, rewards, _pay_shares(shares, sum(shares), budget)))


def compute_worker_rewards(
    opening: RoundOpening,
    rules: ScoringRules,
    updates: Sequence[PayInput],
    validator_amount: int = 0,
) -> WorkerRewards:
    """Return the rewards of `updates`, which all have one rate, whether deferred or not.

    If they and the validators' full `validator_amount` exceed `reward_budget`, both fall by the
    same factor. Only `max_suspect_percent` gives suspect updates a lower rate.
    """
    parameters, credits = (
        opening.parameters,
        compute_paid_credits(opening, updates, rules.reference_credit),
    )
    reward = budget = compute_reward_pools(parameters, parameters.round_reward)[0]
    full_amounts = _pay_shares(credits, compute_full_reward_credit(rules, updates), reward)
    max_validator_amount = None
    if (cost := min(reward, sum(full_amounts)) + validator_amount) > opening.reward_budget:
        max_validator_amount = opening.reward_budget * validator_amount // cost
        budget = opening.reward_budget - max_validator_amount
    suspect_credits = [
        credit if item.deferral_reason and item.is_suspect else 0
        for credit, item in zip(credits, updates, strict=True)
    ]
    other_credits = list(map(operator.sub, credits, suspect_credits))
    other_amount = sum(itertools.compress(full_amounts, other_credits))
    suspect_budget = max(budget * opening.get_max_suspect_percent() // 100, budget - other_amount)
    if budget * sum(suspect_credits) <= suspect_budget * sum(credits):
        amounts = _limit_rewards(full_amounts, credits, budget)
    else:
        suspect_amounts = _limit_rewards(full_amounts, suspect_credits, suspect_budget)
        other_amounts = _limit_rewards(full_amounts, other_credits, budget - suspect_budget)
        amounts = list(map(operator.add, suspect_amounts, other_amounts))
    deferred = [
        amount if item.deferral_reason else 0 for amount, item in zip(amounts, updates, strict=True)
    ]
    return WorkerRewards(
        pending=list(map(operator.sub, amounts, deferred)),
        deferred=deferred,
        shortfalls=list(map(operator.sub, full_amounts, amounts)),
        credible_amount=min(reward, other_amount) if any(other_credits) else None,
        max_validator_amount=max_validator_amount,
    )


def compute_validator_rewards(
    opening: RoundOpening,
    rules: ScoringRules,
    pay_units: Sequence[int],
    max_amount: int | None = None,
) -> list[int]:
    """Return the reward for each validator's `pay_units`, of at most `max_amount` in all.

    A pay unit is one token of counted work, whether that accepts, rejects or audits an update.
    """
    parameters = opening.parameters
    reward = compute_reward_pools(parameters, parameters.round_reward)[1]
    rewards = _pay_shares(pay_units, rules.full_reward_pay_units, reward)
    return _limit_rewards(rewards, pay_units, reward if max_amount is None else max_amount)
