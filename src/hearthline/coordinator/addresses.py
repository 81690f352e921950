"""Checks of a new payout address: the operator's pattern, and the bounds on stored addresses."""

import asyncio
from sqlite3 import Connection

import regex

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.accounts import Account

# Every address change stays in the database and in each snapshot.
MAX_UNREWARDED_ADDRESS_COUNT = 50_000  # of all keys without vested pay
FREE_ADDRESS_CHANGE_COUNT = 100  # of one key; each further one needs newly vested pay
RESERVED_ADDRESS_COUNT = 4  # of a key with an address, so that other keys cannot block a correction
_MATCH_TIMEOUT_S = 0.1  # of the process's CPU time; a pattern that backtracks may need years
_COUNT_UNREWARDED = """
SELECT count(*) FROM address_changes LEFT JOIN accounts USING (key) WHERE coalesce(vested, 0) = 0
"""


def compile_address_pattern(pattern: str) -> regex.Pattern[str]:
    """Compile `pattern`. `Parameters` checks it with `re`, whose syntax stored logs may use."""
    try:
        return regex.compile(pattern, regex.ASCII)
    except regex.error as error:
        message = f"payout_address_pattern is invalid: {error}"
        raise RefusedError(ErrorCode.MALFORMED, message) from error


async def check_address_format(address: str, pattern: str) -> None:
    """Refuse `address` unless all of it matches `pattern` within `_MATCH_TIMEOUT_S`."""
    message = f"the address must match the pool's format: {pattern}"
    try:
        if await asyncio.to_thread(
            compile_address_pattern(pattern).fullmatch,
            address,
            concurrent=True,
            timeout=_MATCH_TIMEOUT_S,
        ):
            return
    except TimeoutError:
        message += f" (no match was found within {_MATCH_TIMEOUT_S:g} s)"
    raise RefusedError(ErrorCode.MALFORMED, message)


def check_address_limits(connection: Connection, account: Account) -> None:
    """Refuse a further address of `account` unless its work or stake, or a free row, covers it."""
    query = "SELECT count(*), count(address), max(after_round) FROM address_changes WHERE key = ?"
    change_count, address_count, change_round = connection.execute(query, (account.key,)).fetchone()
    has_reserved_row = account.payout_address is not None and address_count < RESERVED_ADDRESS_COUNT
    if not (account.vested or account.stake or has_reserved_row):
        (unrewarded_count,) = connection.execute(_COUNT_UNREWARDED).fetchone()
        if unrewarded_count >= MAX_UNREWARDED_ADDRESS_COUNT:
            consequence = (
                f"Until then, its present address applies, since it has set {address_count}"
                if account.payout_address
                else "Its pay waits for the address"
            )
            raise RefusedError(
                ErrorCode.POOL_FULL,
                f"the pool stores {MAX_UNREWARDED_ADDRESS_COUNT:,} payout addresses of keys "
                f"without vested pay; set this one once the key has some. {consequence}",
            )
    if account.payout_address is None or change_count < FREE_ADDRESS_CHANGE_COUNT:
        return
    if not any(entry.vested and entry.round_number > change_round for entry in account.entries):
        raise RefusedError(
            ErrorCode.POOL_FULL,
            f"the key has changed its payout address {change_count} times; after "
            f"{FREE_ADDRESS_CHANGE_COUNT}, it needs newly vested pay for each change",
        )
