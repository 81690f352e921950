"""Checks of payout addresses: the operator's pattern, and the bounds on stored addresses."""

import asyncio
import math
import time
from collections.abc import Iterable
from sqlite3 import Connection

import regex

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.accounts import Account

# Every address change stays in the database and in each snapshot.
MAX_UNREWARDED_ADDRESS_COUNT = 50_000  # of all keys without vested pay
FREE_ADDRESS_CHANGE_COUNT = 100  # of one key; each further one needs newly vested pay
RESERVED_ADDRESS_COUNT = 4  # of a key with an address, so that other keys cannot block a correction
_MATCH_TIMEOUT_S = 0.1  # of the process's CPU time; a pattern that backtracks may need years
_TIMEOUT_EXPIRY_S = 600.0  # a busy process can time out on a valid address, so it tries again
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


def _match_address(pattern: regex.Pattern[str], address: str) -> bool | None:
    """Return whether all of `address` matches, or None after `_MATCH_TIMEOUT_S`."""
    try:
        return bool(pattern.fullmatch(address, concurrent=True, timeout=_MATCH_TIMEOUT_S))
    except TimeoutError:
        return None


async def check_address_format(address: str, pattern: str) -> None:
    """Refuse `address` unless all of it matches `pattern` within `_MATCH_TIMEOUT_S`."""
    is_valid = await asyncio.to_thread(_match_address, compile_address_pattern(pattern), address)
    if not is_valid:
        message = f"the address must match the pool's format: {pattern}"
        if is_valid is None:
            message += f" (no match was found within {_MATCH_TIMEOUT_S:g} s)"
        raise RefusedError(ErrorCode.MALFORMED, message)


class StoredAddressChecker:
    """Applies the current pattern to stored addresses, off the event loop, and caches the results.

    A result can depend on timing, so replicas never call this while they apply the log.
    """

    def __init__(self) -> None:
        self._pattern = ""
        self._results: dict[str, tuple[bool, float]] = {}  # (is valid, expiry) by address
        self._bulk_lock = asyncio.Lock()

    async def find_refused_addresses(self, addresses: Iterable[str], pattern: str) -> set[str]:
        """Return those of `addresses` that `pattern` refuses. One such call runs at a time."""
        async with self._bulk_lock:
            return await self._check_addresses(set(addresses), pattern)

    async def is_address_refused(self, address: str, pattern: str) -> bool:
        """Return whether `pattern` refuses `address`, without waiting for a bulk call."""
        return bool(await self._check_addresses({address}, pattern))

    async def _check_addresses(self, addresses: set[str], pattern: str) -> set[str]:
        if pattern != self._pattern:
            self._pattern, self._results = pattern, {}
        results, now_s = self._results, time.monotonic()
        unchecked = [item for item in addresses if results.get(item, (False, 0))[1] <= now_s]

        def check_until(compiled: regex.Pattern[str], end_s: float) -> None:
            while unchecked and time.monotonic() < end_s:
                is_valid = _match_address(compiled, address := unchecked.pop())
                lifetime_s = _TIMEOUT_EXPIRY_S if is_valid is None else math.inf
                results[address] = (bool(is_valid), time.monotonic() + lifetime_s)

        while unchecked:  # in slices, since a shutdown waits for the thread
            end_s = time.monotonic() + _MATCH_TIMEOUT_S
            await asyncio.to_thread(check_until, compile_address_pattern(pattern), end_s)
        return {address for address in addresses if not results[address][0]}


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
