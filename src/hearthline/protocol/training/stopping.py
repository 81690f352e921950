"""The rules that stop training: the budget, the round limit, the target loss and a plateau."""

from collections.abc import Iterable

import msgspec

from hearthline.protocol.amounts import format_amount
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader
from hearthline.protocol.scoring.measurements import LOSS_SCALE


class TrainingProgress(msgspec.Struct, kw_only=True):
    """What the pool has spent and achieved. Losses are in units of 1e-9 nats."""

    spent_amount: int = 0  # all rewards that were not forfeited
    last_payout: int = 0  # of the last round with a `WorkerRewards.credible_amount`
    last_award_count: int = 0  # of that round's updates, those that awaited a later audit
    trained_round_count: int = 0  # rounds that accepted an update
    loss: int | None = None  # the latest evaluation loss
    evaluated_digest: Digest | None = None  # of the last model that `target_loss` has waited for
    plateau_loss: int | None = None  # the loss at the last progress
    plateau_round_count: int = 0  # trained rounds since then; negative after `defer_plateau`
    reserved_amount: int = 0  # forfeits that may still be refunded
    claimed_amount: int = 0  # deferred pay, for which `total_budget` keeps room
    audit_amount: int = 0  # validators' expected pay for the audits after one more round
    # By key: pending amounts that the operator had paid out before a restore lost their audits.
    prepaid_amounts: dict[str, int] = {}

    @property
    def committed_amount(self) -> int:
        """What is spent, or may still be released or refunded. Only a round's rewards raise it."""
        return self.spent_amount + self.reserved_amount + self.claimed_amount

    def add_round(self, parameters: Parameters, header: RoundHeader) -> None:
        """Account for the training in a final round."""
        if header.evaluation_loss is not None:
            self.loss = header.evaluation_loss
        if not header.accepted_count:
            return
        self.trained_round_count += 1
        if header.evaluation_loss is None:
            return
        improvement = round(parameters.plateau_improvement * LOSS_SCALE)
        if self.plateau_round_count < 0:
            self.plateau_loss = header.evaluation_loss
            self.plateau_round_count += 1
        elif self.plateau_loss is None or header.evaluation_loss < self.plateau_loss - improvement:
            self.plateau_loss, self.plateau_round_count = header.evaluation_loss, 0
        else:
            self.plateau_round_count += 1

    def add_evaluation(self, model_digest: Digest, loss: int | None) -> None:
        """Record the latest model's loss. A header has only that of its round's starting model."""
        self.evaluated_digest = model_digest
        self.loss = self.loss if loss is None else loss

    def defer_plateau(self, parameters: Parameters) -> None:
        """Measure progress from the loss after `plateau_rounds` further rounds.

        The evaluation set lacks added data, so its loss can rise while the model learns that data.
        """
        self.plateau_round_count = -parameters.plateau_rounds

    def add_transfers(self, transfers: Iterable[Transfer]) -> None:
        """Spend refunds and released pay. Forfeits return to the budget unless paid out."""
        for transfer in transfers:
            amount = self.prepaid_amounts.pop(transfer.key, 0)
            self.spent_amount += transfer.refunded + transfer.released
            self.spent_amount -= max(0, transfer.forfeited - amount)
            if (amount := amount - transfer.vested - transfer.forfeited) > 0:
                self.prepaid_amounts[transfer.key] = amount

    def compute_uncommitted_budget(self, parameters: Parameters) -> int | None:
        """Return what `total_budget` leaves for further rounds, or None if there is none."""
        budget = parameters.total_budget
        return max(0, budget - self.committed_amount) if budget else None

    def compute_reward_budget(self, parameters: Parameters) -> int:
        """Return the most that the next round may pay, with its claims and their refunds."""
        reward, max_amount = parameters.round_reward, self.compute_uncommitted_budget(parameters)
        return reward if max_amount is None else min(reward, max_amount)

    def check_total_budget(
        self, previous_budget: int, budget: int, open_amount: int
    ) -> Refusal | None:
        """Refuse a lower `total_budget` that deferred pay, refunds or the open round would exceed.

        `open_amount` is the `reward_budget` of the open round, or 0 without one.
        """
        min_budget = self.committed_amount + open_amount
        owed_amount = min_budget - self.spent_amount
        is_lower = budget and (budget < previous_budget or not previous_budget)
        if not (is_lower and owed_amount and budget < min_budget):
            return None
        purpose, remedy = "deferred pay and refunds", "which stops training"
        if open_amount:
            purpose, remedy = (
                f"the open round, {purpose}",
                "or run `hearthline pool pause --wait` first",
            )
        return Refusal(
            ErrorCode.MALFORMED,
            f"total_budget is {budget:,}, but {self.spent_amount:,} is spent and {owed_amount:,} "
            f"is reserved for {purpose}; set at least {min_budget}, {remedy}",
        )

    def get_stop_reason(self, parameters: Parameters) -> str | None:
        """Return why the next round must not train, with the remedy, if it must not."""
        budget, loss = parameters.total_budget, self.loss
        expected_payout = max(1, min(self.last_payout, parameters.round_reward))
        if budget and budget - self.committed_amount < expected_payout + self.audit_amount:
            reserves = {"refunds": self.reserved_amount, "deferred pay": self.claimed_amount}
            reserve = "".join(
                f"{format_amount(amount, parameters.reward_unit)} is reserved for {name}, "
                for name, amount in reserves.items()
                if amount
            )
            outlook = "; training resumes if audits free enough" if reserve else ""
            audits = " and its audits" if self.audit_amount else ""
            spent = format_amount(self.spent_amount, parameters.reward_unit)
            return (
                f"{spent} of total_budget ({budget:,}) is spent, {reserve}and "
                f"the rest does not pay for another round{audits}{outlook}; "
                "raise total_budget to continue"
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
