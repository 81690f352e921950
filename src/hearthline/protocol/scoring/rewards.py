"""A round's payout, which follows the accepted work. All arithmetic is in integers."""

import itertools
import operator
from collections.abc import Sequence
from statistics import median_high, median_low
from typing import NamedTuple

import msgspec

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.ledger.claim_periods import RoundShares, Share, Tier
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening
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


class WorkerRewards(NamedTuple):
    """The rewards of a round's updates. Each is pending or deferred, or neither."""

    tiers: list[Tier]
    full_amounts: list[int]  # without the limit of the round's budget
    diluted_amounts: list[int]  # without the limit of `total_budget`
    amounts: list[int]
    budget: int
    max_amount: int | None  # what `total_budget` leaves, if that has lowered `amounts`

    @property
    def pending(self) -> list[int]:
        """Each update's pending reward."""
        return [0 if tier else item for tier, item in zip(self.tiers, self.amounts, strict=True)]

    @property
    def deferred(self) -> list[int]:
        """Each update's deferred reward."""
        return [item if tier else 0 for tier, item in zip(self.tiers, self.amounts, strict=True)]

    @property
    def credible_amount(self) -> int:
        """What the round would cost without `total_budget`, and without claims that are free."""
        is_credible = map(Tier.SUSPECT.__gt__, self.tiers)
        return sum(itertools.compress(self.diluted_amounts, is_credible))

    @property
    def shortfalls(self) -> list[int]:
        """The most that forfeits can refund to each update that is pending."""
        return list(map(operator.sub, self.full_amounts, self.diluted_amounts))

    def build_shares(self, targets: Sequence[AuditTarget]) -> RoundShares | None:
        """Return the paid updates' shares, if repricing can add to one. `targets` is by index."""
        rows = zip(self.tiers, self.full_amounts, self.diluted_amounts, self.amounts, strict=True)
        shortfalls = [
            (full_amount if tier else diluted_amount) - amount if amount else 0
            for tier, full_amount, diluted_amount, amount in rows
        ]
        if not any(shortfalls):
            return None
        keys = [target.shard.worker for target in targets]
        shares = map(Share, self.full_amounts, self.amounts, shortfalls, targets)
        paid_shares = itertools.compress(zip(self.tiers, keys, shares, strict=True), self.amounts)
        return RoundShares(self.budget, self.max_amount, list(paid_shares))


def compute_reward_pools(parameters: Parameters, reward_budget: int) -> tuple[int, int]:
    """Return the most that the workers and the validators receive of `reward_budget`."""
    validator_pool = reward_budget * parameters.validator_percent // 100
    return reward_budget - validator_pool, validator_pool


def compute_paid_credits(opening: RoundOpening, updates: Sequence[PayInput]) -> list[int]:
    """Return the credits, with those of partial shards set by the median credit of the full ones.

    A partial shard's own gain is not proportional to its work, and only a replay proves that work.
    """
    size, credits = opening.procedure.shard_sequence_count, [item.credit for item in updates]
    if opening.procedure.mode == "open" or all(item.sequence_count >= size for item in updates):
        return credits
    full_updates = [
        item
        for item in updates
        if item.credit and item.sequence_count >= size and item.deferral_reason is None
    ]
    if not full_updates:
        return credits
    scaled_median = PARTIAL_SHARD_PERCENT * _compute_median(full_updates)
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


def _pay_shares(shares: Sequence[int], share_sum: int, reward: int) -> list[int]:
    """Pay `reward` per `share_sum`."""
    divisor = max(1, share_sum)
    return [reward * share // divisor for share in shares]


def _limit_rewards(rewards: Sequence[int], shares: Sequence[int], budget: int) -> list[int]:
    """Limit each of `rewards` to its share of `budget`."""
    return list(map(min, rewards, _pay_shares(shares, sum(shares), budget)))


def _get_claim_tier(standing: Standing, reason: DeferralReason) -> Tier:
    if standing.is_vetted:
        return Tier.VETTED
    return Tier.SUSPECT if reason.is_failed_test else Tier.UNTESTED


def compute_worker_rewards(
    opening: RoundOpening, rules: ScoringRules, updates: Sequence[PayInput]
) -> WorkerRewards:
    """Return the rewards of `updates`.

    An update shares the budget with those of its own and of lower tiers. So claims lower no pending
    pay, and failing a test never raises a rate. Later rounds pay for the claims that are released.
    If `total_budget` leaves too little for that, all rewards fall by the same factor.
    """
    parameters, credits = opening.parameters, compute_paid_credits(opening, updates)
    reward = compute_reward_pools(parameters, parameters.round_reward)[0]
    budget, validator_budget = compute_reward_pools(parameters, opening.reward_budget)
    pending, totals = Tier.PENDING, [0] * len(Tier)
    tiers = [
        _get_claim_tier(item.standing, item.deferral_reason) if item.deferral_reason else pending
        for item in updates
    ]
    for tier, credit in zip(tiers, credits, strict=True):
        totals[tier] += credit
    divisors = [max(1, total) for total in itertools.accumulate(totals)]
    full_amounts = _pay_shares(credits, rules.full_reward_credit, reward)
    amounts = [
        amount if (amount := budget * credit // divisors[tier]) < limit else limit
        for tier, credit, limit in zip(tiers, credits, full_amounts, strict=True)
    ]
    rewards = WorkerRewards(tiers, full_amounts, amounts, amounts, budget, None)
    if opening.remaining_budget is None:
        return rewards
    max_amount = opening.remaining_budget - validator_budget
    if (total := sum(amounts)) <= max_amount:
        return rewards
    return rewards._replace(amounts=_pay_shares(amounts, total, max_amount), max_amount=max_amount)


def compute_validator_rewards(
    opening: RoundOpening, rules: ScoringRules, pay_units: Sequence[int]
) -> list[int]:
    """Return the reward for each validator's `pay_units`.

    A pay unit is one token of counted work, whether that accepts, rejects or audits an update.
    """
    parameters = opening.parameters
    reward = compute_reward_pools(parameters, parameters.round_reward)[1]
    budget = compute_reward_pools(parameters, opening.reward_budget)[1]
    rewards = _pay_shares(pay_units, rules.full_reward_pay_units, reward)
    return _limit_rewards(rewards, pay_units, budget)
