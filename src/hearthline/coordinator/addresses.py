"""Matches payout addresses against the operator's pattern in bounded time."""

import asyncio

import regex

from hearthline.protocol.errors import ErrorCode, RefusedError

_MATCH_TIMEOUT_S = 0.1  # of the process's CPU time; a pattern that backtracks may need years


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
