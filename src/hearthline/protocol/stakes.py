"""Which stakes count as validators, and which deposits a stake accepts."""

from collections.abc import Iterable

from hearthline.protocol.amounts import format_amount
from hearthline.protocol.entries import RegisterValidator
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Stake


def count_staked_validators(stakes: Iterable[Stake], min_amount: int = 0) -> int:
    """Count the unretired `stakes` of at least `min_amount`, as if all were confirmed."""
    confirmed = (stake.unconfirmed or stake for stake in stakes)
    return sum(stake.release_round is None and stake.amount >= min_amount for stake in confirmed)


def check_deposit(stake: Stake, entry: RegisterValidator, parameters: Parameters) -> Refusal | None:
    """Return why the deposit `entry` cannot be added to `stake`, if it cannot."""
    if stake.unconfirmed:
        message = f"the stake of key {entry.key} needs `hearthline pool confirm-stakes` first"
        return Refusal(ErrorCode.UNAUTHORIZED, message)
    if stake.is_ejected:
        return Refusal(ErrorCode.UNAUTHORIZED, f"key {entry.key} was ejected; use a new key")
    if stake.release_round is not None:
        # The ledger does not record withdrawals, so `stake.amount` may have been refunded.
        message = f"the stake of key {entry.key} is free from round {stake.release_round}"
        return Refusal(ErrorCode.UNAUTHORIZED, f"{message}; use a new key")
    if stake.amount + entry.amount < parameters.minimum_stake:
        amount = format_amount(stake.amount + entry.amount, parameters.reward_unit)
        return Refusal(
            ErrorCode.STAKE_TOO_LOW,
            f"a stake of {amount} is below the minimum of "
            f"{parameters.minimum_stake:,} (minimum_stake); nothing was recorded",
        )
    return None
