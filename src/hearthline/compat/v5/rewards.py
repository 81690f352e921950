"""Version 5's rewards: each tier of claims shared a round's budget again, on top of the others."""

import itertools
import operator
from collections.abc import Sequence
from typing import NamedTuple

from hearthline.compat.v5.claim_periods import RoundShares, Share, Tier
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import RoundBody, UpdateResult
from hearthline.protocol.scoring import rewards


class WorkerRewards(NamedTuple):
    """The rewards of a round's updates."""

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
        return list(map(operator.sub, self.amounts, self.pending))

    @property
    def shortfalls(self) -> list[int]:
        """The most that both kinds of refund can add to each update."""
        return list(map(operator.sub, self.full_amounts, self.amounts))

    @property
    def forfeit_shortfalls(self) -> list[int]:
        """The most that forfeits can refund to each update that is pending."""
        return list(map(operator.sub, self.full_amounts, self.diluted_amounts))

    def build_shares(self, keys: Sequence[PublicKey]) -> RoundShares | None:
        """Return the paid updates' shares, if repricing can add to one. `keys` is by index."""
        rows = zip(self.tiers, self.full_amounts, self.diluted_amounts, self.amounts, strict=True)
        shortfalls = [
            (full_amount if tier else diluted_amount) - amount if amount else 0
            for tier, full_amount, diluted_amount, amount in rows
        ]
        if not any(shortfalls):
            return None
        shares = map(Share, self.full_amounts, self.amounts, shortfalls)
        paid_shares = itertools.compress(zip(self.tiers, keys, shares, strict=True), self.amounts)
        return RoundShares(self.budget, self.max_amount, list(paid_shares))


def recompute_worker_rewards(body: RoundBody) -> WorkerRewards:
    """Return the rewards that follow from the credits in `body`."""
    opening, parameters = body.opening, body.opening.parameters
    credits = rewards.compute_paid_credits(opening, rewards.list_pay_inputs(body.updates), None)
    reward = rewards.compute_reward_pools(parameters, parameters.round_reward)[0]
    budget, validator_budget = rewards.compute_reward_pools(parameters, opening.reward_budget)
    tiers, totals = list(map(_get_tier, body.updates)), [0] * len(Tier)
    for tier, credit in zip(tiers, credits, strict=True):
        totals[tier] += credit
    divisors = [max(1, total) for total in itertools.accumulate(totals)]
    full_credit = max(1, body.challenge.rules.full_reward_credit)
    full_amounts = [reward * credit // full_credit for credit in credits]
    amounts = [
        min(limit, budget * credit // divisors[tier])
        for tier, credit, limit in zip(tiers, credits, full_amounts, strict=True)
    ]
    result = WorkerRewards(tiers, full_amounts, amounts, amounts, budget, None)
    if opening.remaining_budget is None:
        return result
    max_amount = opening.remaining_budget - validator_budget
    if (total := sum(amounts)) <= max_amount:
        return result
    amounts = [max_amount * amount // max(1, total) for amount in amounts]
    return result._replace(amounts=amounts, max_amount=max_amount)


def compute_max_validator_amount(body: RoundBody) -> int:
    """Return the validators' part of the round's `reward_budget`."""
    return rewards.compute_reward_pools(body.opening.parameters, body.opening.reward_budget)[1]


def _get_tier(update: UpdateResult) -> Tier:
    if update.deferral_reason is None:
        return Tier.PENDING
    if update.standing.is_vetted:
        return Tier.VETTED
    return Tier.SUSPECT if update.deferral_reason.is_failed_test else Tier.UNTESTED
