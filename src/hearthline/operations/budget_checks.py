"""Checks each round's budget against `total_budget` and the spending of the earlier rounds."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from hearthline.compat import v5
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.protocol.records import RoundOpening, RoundRecord
from hearthline.protocol.training.stopping import TrainingProgress


@dataclass
class BudgetHistory:
    """Follows the spending, without what was paid for lost rounds."""

    progress: TrainingProgress = field(default_factory=TrainingProgress)
    # In version 5, released pay took up to half of later rounds' budgets while this was negative.
    unspent_amount: int = 0

    def compute_unspent_budget(self, opening: RoundOpening) -> int | None:
        """Return what `total_budget` can still pay, or None if there is none."""
        budget = opening.parameters.total_budget
        return max(0, budget - self.progress.spent_amount) if budget else None

    def add_round(self, record: RoundRecord, claim_range: tuple[int, float]) -> Iterator[str]:
        """Check the round's budgets, and spend its rewards.

        `claim_range` bounds what else `total_budget` can have reserved or spent.
        """
        header, opening, progress = record.header, record.body.opening, self.progress
        reward = max_budget = opening.parameters.round_reward
        if opening.protocol_version == v5.VERSION:
            max_budget -= min(max(0, -self.unspent_amount), reward // 2)
        amount, budget = opening.remaining_budget, opening.parameters.total_budget
        if amount is None or not budget:
            expected = progress.compute_uncommitted_budget(opening.parameters)
            yield from compare_values("remaining_budget", amount, expected)
        else:
            max_budget = min(max_budget, amount)
            room = budget - progress.committed_amount
            max_amount, min_amount = (max(0, room - item) for item in claim_range)
            if not min_amount <= amount <= max_amount:
                yield f"remaining_budget is {amount}, expected {min_amount} to {max_amount}"
        yield from compare_values("reward_budget", opening.reward_budget, max_budget)
        payout = header.worker_reward + header.validator_reward
        progress.spent_amount += payout
        payout += header.released_amount + record.body.refund_inputs.claim_amount
        self.unspent_amount += reward - payout
