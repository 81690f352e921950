"""No command destroys earned pay, and a round's work costs at most `round_reward`.

`invariants` checks that the ledger's totals change only by the items of a record.
"""

from collections import Counter
from typing import NamedTuple, Self

from hearthline.protocol import entries
from hearthline.protocol.ledger import unaudited_claims
from hearthline.protocol.ledger.pending import get_key
from hearthline.protocol.ledger.suspects import FLOOD_THRESHOLD
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.scoring.rewards import compute_full_reward_credit, list_pay_inputs


class PayState(NamedTuple):
    """The figures of a pool before a batch."""

    committed_amount: int
    total_budget: int
    claim_count: int
    is_comparable: bool  # no lost round has paid an amount that is pending again

    @classmethod
    def from_pool(cls, pool: PoolState) -> Self:
        """Return the present figures of `pool`."""
        vesting, progress = pool.vesting, pool.progress
        amount = progress.spent_amount + vesting.deferred_amount + vesting.refunds.reserved_amount
        is_comparable = not progress.prepaid_amounts
        return cls(amount, pool.parameters.total_budget, len(vesting.claims), is_comparable)


def check_total_budget(before: PayState, pool: PoolState, batch: entries.Batch) -> None:
    """Assert that no entry of `batch` has lowered `total_budget` below the pay that is owed."""
    budget, progress = pool.parameters.total_budget, pool.progress
    is_lowered = budget and (budget < before.total_budget or not before.total_budget)
    is_owed = progress.committed_amount > progress.spent_amount
    if is_lowered and is_owed and any(type(x) is entries.SetParameters for x in batch.entries):
        assert budget >= progress.committed_amount, f"total_budget ({budget}) lacks room"


def check_round_pay(before: PayState, pool: PoolState, record: RoundRecord) -> None:
    """Assert the limits on what the final round `record` costs, and on what it takes away."""
    body, parameters = record.body, record.body.opening.parameters
    cost = sum(item.reward + item.deferred_reward for item in body.updates)
    cost += sum(item.reward for item in body.validators)
    assert cost <= parameters.round_reward, f"the round costs {cost}, more than round_reward"
    if before.is_comparable:  # so releases and refunds cost only what their rounds had awarded
        change = PayState.from_pool(pool).committed_amount - before.committed_amount
        assert change <= cost, f"the round commits {change}, but its rewards are {cost}"
    if before.is_comparable and 0 < before.total_budget != parameters.total_budget:
        max_amount = max(before.total_budget, before.committed_amount)
        is_covered = before.committed_amount + cost <= max_amount
        assert is_covered, "the round exceeds a total_budget that was set during it"
    if (remaining_budget := body.opening.remaining_budget) is not None:
        assert cost <= remaining_budget, f"the round costs {cost}, more than total_budget leaves"
    _check_rates(body, cost)
    _check_losses(before, pool, body)
    if not pool.lost_rounds:
        _check_forfeitable_amounts(pool)


def _check_forfeitable_amounts(pool: PoolState) -> None:
    """A period can refund only pay that has not vested, so never another round's forfeits."""
    vesting = pool.vesting
    amounts = Counter(vesting.sum_amounts_by_key()) + Counter(vesting.waived_amounts)
    for claim_id, account in vesting.claims.items():
        amounts[get_key(claim_id)] += account.amount
    for period in (item for item in vesting.refunds.periods if item.first_round):  # not upgraded
        for key, claim in period.iterate_claims():
            amounts[key] -= claim.amount - claim.vested_amount
            assert amounts[key] >= 0, f"the periods count vested pay of {key} as forfeitable"


def _check_rates(body: RoundBody, cost: int) -> None:
    """Full shards of equal credit earn the same, and the full rate unless a budget is used up."""
    opening, parameters = body.opening, body.opening.parameters
    reward = parameters.round_reward - parameters.round_reward * parameters.validator_percent // 100
    margin = len(body.updates) + len(body.validators)  # each reward is rounded down
    worker_cost = sum(item.reward + item.deferred_reward for item in body.updates)
    is_limited = worker_cost + margin >= reward or cost + margin >= opening.reward_budget
    amounts: dict[tuple[int, bool], int] = {}
    full_credit = compute_full_reward_credit(body.challenge.rules, list_pay_inputs(body.updates))
    for update, pay in zip(body.updates, list_pay_inputs(body.updates), strict=True):
        if pay.sequence_count >= opening.procedure.shard_sequence_count:
            amount = update.reward + update.deferred_reward
            is_flood = pay.is_suspect and opening.get_max_suspect_percent() < 100
            expected = amounts.setdefault((pay.credit, is_flood), amount)
            if not is_limited:
                expected = reward * pay.credit // max(1, full_credit)
            assert amount == expected, f"credit {pay.credit} earns {amount}, expected {expected}"


def _check_losses(before: PayState, pool: PoolState, body: RoundBody) -> None:
    """Pay is lost only to a failed audit, a refuted sample or a flood of unproven keys."""
    failed_keys = {audit.target.shard.worker for audit in body.audits if not audit.is_passed}
    for transfer in body.transfers:
        is_loss = transfer.forfeited or transfer.dropped
        assert not is_loss or transfer.key in failed_keys, f"no failure explains {transfer}"
    claim_count = before.claim_count + len(body.updates)
    is_flood = pool.vesting.false_claim_count >= FLOOD_THRESHOLD
    is_flood |= claim_count > unaudited_claims.MAX_CLAIM_COUNT
    for key in body.refund_inputs.expired_keys:
        is_refuted = pool.fallback.round_count and body.opening.parameters.last_waived_round
        is_sybil = is_flood and not pool.established.is_proven(key)
        assert is_sybil or is_refuted, f"a claim of {key} expires without a flood"
