"""Statements, payout addresses and retirement of one key."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Generic, TypeVar

import msgspec
from nacl.signing import SigningKey

from hearthline.client.authentication import fetch_authentic_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.pool.keys import check_pool_id
from hearthline.protocol.crypto import PublicKey, get_public_key, sign_message
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.messages import LeaveRequest, PayoutAddress
from hearthline.protocol.records import Phase, PoolInfo, UpdateResult
from hearthline.protocol.scoring.absences import Absence

ResultT = TypeVar("ResultT")

REFUSED_ADDRESS_WARNING = (
    "this key's payout address does not match the pool's current payout_address_pattern; its pay "
    "is carried forward until you set another with `hearthline payout-address`"
)
_CONCURRENT_REQUEST_COUNT = 16

_logger = logging.getLogger(__name__)


class Statement(msgspec.Struct, Generic[ResultT], frozen=True):
    """A key's account, and its result by round number; None where the key took no part."""

    account: Account
    rounds: dict[int, ResultT | None]
    lost_rounds: list[int]  # those of `rounds` that a restore lost
    minimum_stake: int
    explanations: dict[int, str] = {}  # by round, of a worker's deferred or unmerged updates
    absences: dict[int, Absence] = {}  # by round, of those that a worker has missed


async def fetch_optional(request: Awaitable[ResultT]) -> ResultT | None:
    """Return the result of `request`, or None if it is refused with `not_found`."""
    try:
        return await request
    except RefusedError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return None


async def fetch_statement(
    client: CoordinatorClient,
    key: PublicKey,
    round_count: int,
    get_result: Callable[[int, PublicKey], Awaitable[ResultT]],
) -> Statement[ResultT]:
    """Return the account of `key`, with `get_result` of the last `round_count` final rounds."""
    account = await client.get_account(key)
    if round_count > len(account.entries) > 0:
        entries = await client.get_ledger_entries(key, account.last_round + 1, round_count)
        account = msgspec.structs.replace(account, entries=entries)
    numbers = range(max(1, account.last_round - round_count + 1), account.last_round + 1)
    results: list[ResultT | None] = []
    for start in range(0, len(numbers), _CONCURRENT_REQUEST_COUNT):
        batch = numbers[start : start + _CONCURRENT_REQUEST_COUNT]
        results += await asyncio.gather(*(fetch_optional(get_result(n, key)) for n in batch))
    headers = await client.get_headers(numbers.start, len(numbers))
    lost_rounds = sorted(set(numbers) - {header.round_number for header in headers})
    rounds = dict(zip(numbers, results, strict=True))
    return Statement(account, rounds, lost_rounds, (await client.get_parameters()).minimum_stake)


async def add_explanations(
    client: CoordinatorClient, statement: Statement[UpdateResult]
) -> Statement[UpdateResult]:
    """Return a worker's `statement` with the reasons for deferred pay, no weight and absences."""
    explanations = {
        number: await client.get_update_explanation(number, statement.account.key)
        for number, result in statement.rounds.items()
        if result and (result.deferral_reason or result.no_weight_reason)
    }
    absences = {
        number: await client.get_absence(number, statement.account.key)
        for number, result in statement.rounds.items()
        if result is None and number not in statement.lost_rounds
    }
    return msgspec.structs.replace(statement, explanations=explanations, absences=absences)


def describe_vetting(account: Account) -> str:
    """Return whether the key of `account` is vetted, and what follows from that."""
    if account.is_vetted:
        return "vetted, so its updates can be merged without a replay"
    return "not vetted: its updates are paid, but merged only once a full shard has passed an audit"


def warn_about_missing_address(account: Account) -> None:
    """Log a warning if `account` has a balance that no settlement can pay."""
    if account.balance and account.payout_address is None:
        _logger.warning("this key has no payout address; set one with `hearthline payout-address`")
    elif account.is_address_refused:
        _logger.warning(REFUSED_ADDRESS_WARNING)


async def _fetch_pool_of_key(client: CoordinatorClient, directory: Path | None) -> PoolInfo:
    """Return the pool of `client`, unless the key in `directory` belongs to another."""
    pool = await fetch_authentic_pool(client)
    if directory is not None:
        check_pool_id(directory, pool.pool_id)
    return pool


async def change_payout_address(
    client: CoordinatorClient,
    signing_key: SigningKey,
    address: str,
    directory: Path | None = None,
    is_optional: bool = False,
) -> Account:
    """Set the payout address of `signing_key` and return its account."""
    pool, key = await _fetch_pool_of_key(client, directory), get_public_key(signing_key)
    last_number = (await client.get_account(key)).address_sequence_number or 0
    # The time also outranks a message that a restore has lost, and that could be replayed.
    number = max(last_number + 1, time.time_ns() // 10**6)
    fields = {"address": address, "sequence_number": number}
    try:
        body = msgspec.convert(fields, PayoutAddress)
    except msgspec.ValidationError as error:
        raise HearthlineError(f"invalid payout address: {error}") from error
    await client.submit_payout_address(sign_message(signing_key, pool.pool_id, body), is_optional)
    return await client.get_account(key)


async def retire_validator(
    client: CoordinatorClient,
    signing_key: SigningKey,
    wait: bool = True,
    directory: Path | None = None,
) -> Account:
    """Retire the validator and return its account; with `wait`, after its last round is over."""
    pool, key = await _fetch_pool_of_key(client, directory), get_public_key(signing_key)
    request = LeaveRequest((await client.get_status()).round_number)
    await client.submit_leave(sign_message(signing_key, pool.pool_id, request))
    status = await client.get_status()
    last_number = status.round_number
    is_open = wait and status.phase is not Phase.FINAL
    if is_open and key in (await client.get_opening(last_number)).validators:
        while status.round_number == last_number and status.phase is not Phase.FINAL:
            status = await client.get_status(status.version)
    return await client.get_account(key)
