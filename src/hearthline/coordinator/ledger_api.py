"""Public reads of the ledger."""

from collections.abc import AsyncIterator
from functools import partial
from sqlite3 import Connection
from typing import Annotated

import msgspec
from msgspec.structs import replace

from hearthline.client.wire import MAX_PAGE_SIZE
from hearthline.compat.v1.views import get_protocol_version
from hearthline.coordinator import ledger_tables
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.pool_api import read_signed_header
from hearthline.coordinator.round_api import PageSize
from hearthline.coordinator.round_tables import (
    CHUNK_SIZE,
    list_document_chunks,
    read_last_round_number,
    read_next_round_number,
)
from hearthline.protocol.crypto import Count, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.accounts import Account, Balance, LedgerEntry
from hearthline.protocol.ledger.settlements import (
    RecordedSettlement,
    Settlement,
    SettlementHistory,
    build_settlement,
)
from hearthline.protocol.records import Stake

ENDPOINTS = EndpointTable()


class _AccountQuery(msgspec.Struct):
    key: PublicKey


class _EntriesQuery(_AccountQuery):
    before: Count = 2**53
    limit: PageSize = MAX_PAGE_SIZE


class _KeysQuery(msgspec.Struct):
    prefix: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{3,64}$", max_length=64)]


class _NumberQuery(msgspec.Struct):
    number: Count


class _BalancesQuery(msgspec.Struct):
    after: PublicKey | None = None
    limit: PageSize = MAX_PAGE_SIZE


class _SettlementQuery(msgspec.Struct):
    first_round: Count
    last_round: Count
    allow_revoked_addresses: bool = False

    def __post_init__(self) -> None:
        if not 1 <= self.first_round <= self.last_round:
            raise ValueError(
                f"first_round is {self.first_round}, expected 1 to last_round ({self.last_round})"
            )


@ENDPOINTS.add_endpoint("GET", "/v1/accounts/{key}", Account)
async def get_account(coordinator: Coordinator, parameters: _AccountQuery) -> Account:
    """Get a key's amounts, stake, payout address and latest ledger entries."""
    account = await coordinator.submissions.read_account(parameters.key)
    if account.payout_address is None:
        return account
    pattern = coordinator.replica.machine.pool.parameters.payout_address_pattern
    checker, address = coordinator.submissions.address_checker, account.payout_address.address
    return replace(account, is_address_refused=await checker.is_address_refused(address, pattern))


@ENDPOINTS.add_endpoint("GET", "/v1/accounts/{key}/entries", list[LedgerEntry])
async def list_ledger_entries(
    coordinator: Coordinator, parameters: _EntriesQuery
) -> list[LedgerEntry]:
    """List a key's ledger entries of the rounds before `before`, newest first."""
    await coordinator.reader.wait_for_barrier()
    return await coordinator.replica.database.run_query(
        ledger_tables.read_entries, parameters.key, parameters.before, parameters.limit
    )


@ENDPOINTS.add_endpoint("GET", "/v1/keys", list[PublicKey])
async def list_keys(coordinator: Coordinator, parameters: _KeysQuery) -> list[PublicKey]:
    """List the known keys that start with `prefix`, to check a text without sending all of it."""
    await coordinator.reader.wait_for_barrier()
    replica, prefix = coordinator.replica, parameters.prefix
    staked_keys = {key for key in replica.machine.pool.stakes if key.startswith(prefix)}
    return sorted(
        staked_keys.union(await replica.database.run_query(ledger_tables.read_keys, prefix))
    )


@ENDPOINTS.add_endpoint("GET", "/v1/balances", list[Balance])
async def list_balances(coordinator: Coordinator, parameters: _BalancesQuery) -> list[Balance]:
    """List the amounts of the rewarded keys that sort after `after`."""
    await coordinator.reader.wait_for_barrier()
    database = coordinator.replica.database
    return await database.run_query(
        ledger_tables.read_balances, parameters.after or "", parameters.limit
    )


@ENDPOINTS.add_endpoint("GET", "/v1/stakes", dict[PublicKey, Stake])
async def get_stakes(coordinator: Coordinator) -> dict[PublicKey, Stake]:
    """Get every validator's stake."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.pool.stakes


@ENDPOINTS.add_endpoint("GET", "/v1/settlements", SettlementHistory)
async def get_settlement_history(coordinator: Coordinator) -> SettlementHistory:
    """List the recorded settlements, and get the totals that are not yet paid."""
    await coordinator.reader.wait_for_barrier()
    return await coordinator.submissions.read_settlement_history()


@ENDPOINTS.add_endpoint("GET", "/v1/settlements/{number}", RecordedSettlement)
async def get_recorded_settlement(
    coordinator: Coordinator, parameters: _NumberQuery
) -> AsyncIterator[bytes]:
    """Get the payments of a recorded settlement."""
    database, name = coordinator.replica.database, f"settlements/{parameters.number}"
    if not await database.run_query(list_document_chunks, name):
        await coordinator.reader.wait_for_barrier()
    if not (chunks := await database.run_query(list_document_chunks, name)):
        raise RefusedError(ErrorCode.NOT_FOUND, f"settlement {parameters.number} is not recorded")
    await coordinator.archiver.wait_for_settlement(parameters.number)  # it may now be paid
    return database.stream_chunks(chunks)


@ENDPOINTS.add_endpoint("GET", "/v1/settlement", Settlement)
async def get_settlement(
    coordinator: Coordinator, parameters: _SettlementQuery
) -> AsyncIterator[bytes]:
    """Get what vested in an inclusive range of rounds. This records no payment."""
    rounds = (parameters.first_round, parameters.last_round)
    await _check_range(coordinator, parameters)

    def encode_settlement(connection: Connection) -> bytes:
        rows = ledger_tables.read_range_payments(connection, *rounds)
        return msgspec.json.encode(build_settlement(coordinator.pool.pool_id, *rounds, rows))

    async def read_chunk(start: int) -> bytes:  # a slow reader keeps no evicted value alive
        compute = partial(coordinator.replica.database.run_query, encode_settlement, is_bulk=True)
        content = await coordinator.settlement_cache.get_value(rounds, compute)
        return content[start : start + CHUNK_SIZE]

    async def stream_chunks(chunk: bytes, start: int = 0) -> AsyncIterator[bytes]:
        while chunk:
            yield chunk
            chunk = await read_chunk(start := start + CHUNK_SIZE)

    return stream_chunks(await read_chunk(0))


async def _check_range(coordinator: Coordinator, query: _SettlementQuery) -> None:
    """Refuse an export that could differ from an earlier one, or repeat a recorded payment."""
    await coordinator.reader.wait_for_barrier()
    last_round = query.last_round
    run_query = coordinator.replica.database.run_query
    if not coordinator.replica.is_round_over(last_round):
        raise RefusedError(ErrorCode.NOT_FOUND, f"round {last_round} is not final")
    if await run_query(read_next_round_number, last_round - 1) != last_round:
        raise RefusedError(
            ErrorCode.ROUND_LOST,
            f"round {last_round} was lost in a restore, so this export cannot be repeated",
        )
    summaries = await run_query(ledger_tables.read_summaries)
    metadata = await coordinator.replica.archive.get_metadata(last_round)
    was_exported = any(item.is_paid and last_round <= item.last_round for item in summaries)
    # A reward that vested in a lost round, and was exported, vests again after the restore.
    lost_rounds = coordinator.replica.machine.pool.lost_rounds
    restored_round = max((first - 1 for first, _ in lost_rounds if first < last_round), default=0)
    last_stored = await run_query(read_last_round_number, restored_round)
    may_repeat = (await read_signed_header(coordinator, last_stored))[0] is not None
    if (summaries or may_repeat) and not was_exported and get_protocol_version(metadata.header) > 1:
        raise RefusedError(
            ErrorCode.WRONG_ROUND,
            "after a recorded settlement or a restore, an export of a range could pay twice; "
            "run `hearthline settle POOL`, or export a settlement by its --number",
        )
    revocation_round = await run_query(ledger_tables.read_revocation_round, is_bulk=True)
    if last_round <= revocation_round and not query.allow_revoked_addresses:
        raise RefusedError(
            ErrorCode.WRONG_ROUND,
            f"a restore revoked the payout addresses of rounds up to {revocation_round}; end "
            "the range at a later round, or set allow_revoked_addresses to repeat an export",
        )
