"""What every batch must preserve: the ledger conserves money, and phases only advance."""

from typing import NamedTuple

from devtools.simulation.pay_invariants import PayState, check_round_pay, check_total_budget
from hearthline.protocol import entries
from hearthline.protocol.machine import BatchResult, StateMachine
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import Phase, RoundRecord

_PHASE_INDEXES = {phase: index for index, phase in enumerate(Phase)}


class LedgerTotals(NamedTuple):
    """The pool's amounts, or a change of them."""

    spent: int = 0
    pending: int = 0
    deferred: int = 0
    staked: int = 0


class Position(NamedTuple):
    """How far the pool has come."""

    round_number: int
    phase_index: int
    discarded_attempt_count: int
    final_round_number: int
    time_ms: int
    version: int  # of the status


def apply_checked_batch(machine: StateMachine, batch: entries.Batch) -> BatchResult:
    """Apply `batch` to `machine`, and assert the invariants."""
    pool = machine.pool
    position, totals = _get_position(machine), _get_totals(pool)
    deposit_count, is_prepaid = len(pool.deposit_ids), bool(pool.progress.prepaid_amounts)
    before = PayState.from_pool(pool)
    result = machine.apply_batch(batch)
    _check_position(position, _get_position(machine), batch, result.record)
    change = LedgerTotals(*(b - a for a, b in zip(totals, _get_totals(pool), strict=True)))
    deposited_amount = _sum_deposits(batch, result, pool.deposit_ids[deposit_count:])
    expected = _compute_expected_change(result.record, deposited_amount)
    # Payouts that a restore has lost stay spent despite a forfeit. Version 1 counted no spending.
    if change.spent > expected.spent and (is_prepaid or _imports_spending(pool, batch)):
        expected = expected._replace(spent=change.spent)
    assert change == expected, f"the ledger changed by {change}, expected {expected}"
    if result.record:  # only finality changes accounts, and counting them takes linear time
        _check_accounts(pool)
        check_round_pay(before, pool, result.record)
    else:
        check_total_budget(before, pool, batch)
    return result


def _get_position(machine: StateMachine) -> Position:
    """Avoid `get_status`, which would take longer than an empty batch."""
    pool, opening, committees = machine.pool, machine.get_opening(), machine.committees
    return Position(
        opening.round_number if opening else pool.final_round_number,
        _PHASE_INDEXES[machine.phase],
        committees.attempt_index + (committees.attempt is None) if committees else 0,
        pool.final_round_number,
        pool.time_ms,
        pool.status_version,
    )


def _check_position(
    before: Position, after: Position, batch: entries.Batch, record: RoundRecord | None
) -> None:
    assert after.time_ms >= before.time_ms, f"time_ms decreased: {before}, {after}"
    assert after.version >= before.version, f"the status version decreased: {before}, {after}"
    final_round_number = record.header.round_number if record else before.final_round_number
    assert after.final_round_number == final_round_number, f"no record explains: {before}, {after}"
    if any(isinstance(entry, entries.SkipRounds) for entry in batch.entries):
        return  # a restore discards the open round
    if after.round_number != before.round_number:
        was_final = before.phase_index == _PHASE_INDEXES[Phase.FINAL]
        is_later = after.round_number > before.round_number
        assert was_final and is_later, f"round_number changed out of order: {before}, {after}"
        return
    min_index = before.phase_index
    if after.discarded_attempt_count > before.discarded_attempt_count:  # the next one scores again
        min_index = min(min_index, _PHASE_INDEXES[Phase.SCORE])
    assert after.phase_index >= min_index, f"the phase went back: {before}, {after}"


def _get_totals(pool: PoolState) -> LedgerTotals:
    staked_amount = sum((stake.unconfirmed or stake).amount for stake in pool.stakes.values())
    vesting = pool.vesting
    return LedgerTotals(
        pool.progress.spent_amount, vesting.pending_amount, vesting.deferred_amount, staked_amount
    )


def _imports_spending(pool: PoolState, batch: entries.Batch) -> bool:
    return any(
        isinstance(entry, entries.UpgradeProtocol)
        or (isinstance(entry, entries.RecordSettlement) and entry.is_paid and pool.lost_rounds)
        for entry in batch.entries
    )


def _sum_deposits(batch: entries.Batch, result: BatchResult, deposit_ids: list[str]) -> int:
    """Return the amount of the first accepted entry of each of `deposit_ids`."""
    amounts: dict[str, int] = {}
    for entry, outcome in zip(batch.entries, result.outcomes, strict=True) if deposit_ids else ():
        if isinstance(entry, entries.RegisterValidator) and outcome is None:
            amounts.setdefault(entry.deposit_id, entry.amount)
    return sum(amounts[deposit_id] for deposit_id in deposit_ids)


def _compute_expected_change(record: RoundRecord | None, deposited_amount: int) -> LedgerTotals:
    """Add up the record's items, and not the totals of its header, which `verify` checks."""
    if record is None:
        return LedgerTotals(staked=deposited_amount)
    body = record.body
    earned_amount = sum(update.reward for update in body.updates)
    earned_amount += sum(item.refunded + item.released - item.forfeited for item in body.transfers)
    deferred_amount = sum(update.deferred_reward for update in body.updates)
    deferred_amount -= sum(body.refund_inputs.expired_amounts)
    return LedgerTotals(
        spent=earned_amount + sum(result.reward for result in body.validators),
        pending=earned_amount - sum(transfer.vested for transfer in body.transfers),
        deferred=deferred_amount - sum(item.released + item.dropped for item in body.transfers),
        staked=deposited_amount - sum(result.slashed for result in body.validators),
    )


def _check_accounts(pool: PoolState) -> None:
    vesting = pool.vesting
    for name, accounts, waived_amounts, total in (
        ("pending_amount", vesting.accounts, {}, vesting.pending_amount),
        ("deferred_amount", vesting.claims, vesting.waived_amounts, vesting.deferred_amount),
    ):
        amounts = [*(account.amount for account in accounts.values()), *waived_amounts.values()]
        assert min(amounts, default=0) >= 0, f"an account of {name} has {min(amounts)}"
        assert sum(amounts) == total, f"{name} is {total}, but its accounts have {sum(amounts)}"
