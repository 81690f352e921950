"""Matches payout addresses against the operator's pattern in bounded time."""

import asyncio

import regex

from hearthline.protocol.errors import ErrorCode, RefusedError

_MATCH_TIMEOUT_S = 0.1  # of the process's CPU time; a pattern that backtracks may need years


async def check_address_format(address: str, pattern: str) -> None:
    """Refuse `address` unless all of it matches `pattern` within `_MATCH_TIMEOUT_S`."""
    message = f"the address must match the pool's format: {pattern}"
    try:
        if await asyncio.to_thread(
            regex.fullmatch,
            pattern,
            address,
            regex.ASCII,
            concurrent=True,
            timeout=_MATCH_TIMEOUT_S,
        ):
            return
    except TimeoutError:
        message += f" (no match was found within {_MATCH_TIMEOUT_S:g} s)"
    raise RefusedError(ErrorCode.MALFORMED, message)
