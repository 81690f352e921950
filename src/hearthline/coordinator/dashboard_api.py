"""Small reads for the dashboard, instead of whole records and ledgers."""

import time
from contextlib import closing
from itertools import groupby, islice
from operator import itemgetter
from sqlite3 import Connection
from typing import Annotated

import msgspec
from msgspec import Meta, Raw

from hearthline.client.wire import MAX_PAGE_SIZE
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.round_api import PageSize, RoundQuery, get_final_metadata
from hearthline.coordinator.validator_api import fetch_validator_states
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import Transfer, TransferReason

ENDPOINTS = EndpointTable()

_SELECT_TOTALS = """
SELECT * FROM
    (SELECT coalesce(sum(max(0, vested - paid)), 0), coalesce(sum(forfeited), 0) FROM accounts),
    (SELECT coalesce(sum(json_extract(summary, '$.total_amount')), 0), count(*) FROM settlements),
    (SELECT count(*) FROM address_changes)
"""
_SELECT_TRANSFERS = """
SELECT key, transfer FROM transfers
WHERE round_number = ? AND key > ? AND json_extract(transfer, '$.reason') = ? ORDER BY key
"""
# A round's results have adjacent row IDs, in the order of their indexes.
_SELECT_UPDATE_KEYS = """
SELECT result_index, key FROM results NOT INDEXED
WHERE round_number = :number AND kind = 'updates' AND rowid IN (
    SELECT value + (
        SELECT rowid - result_index FROM results
        WHERE round_number = :number AND kind = 'updates' LIMIT 1
    ) FROM json_each(:indexes)
)
"""


class PoolTotals(msgspec.Struct, frozen=True):
    """Totals that `Status` lacks. They can be a second old."""

    owed_amount: int  # vested, and in no settlement
    forfeited_amount: int
    settled_amount: int
    settlement_count: int
    address_change_count: int
    total_budget: int  # 0 is unlimited
    validator_count: int  # of the next round
    reward_unit: str


class _TransfersQuery(RoundQuery):
    reason: TransferReason
    after: PublicKey | None = None
    limit: PageSize = MAX_PAGE_SIZE


class _UpdateKeysQuery(RoundQuery):
    indexes: Annotated[
        str, Meta(pattern="^[0-9]{1,9}(,[0-9]{1,9}){0,499}$", description="Separated by commas.")
    ]


@ENDPOINTS.add_endpoint("GET", "/v1/totals", PoolTotals)
async def get_totals(coordinator: Coordinator) -> Raw:
    """Get the budget, and what is owed, forfeited and settled."""
    await coordinator.reader.wait_for_barrier()

    async def encode_totals() -> Raw:
        row = await coordinator.replica.database.run_query(
            lambda connection: connection.execute(_SELECT_TOTALS).fetchone(), is_bulk=True
        )
        pool = coordinator.replica.machine.pool
        row += (
            pool.parameters.total_budget,
            len(pool.get_active_validators()),
            pool.parameters.reward_unit,
        )
        return Raw(msgspec.json.encode(PoolTotals(*row)))

    cache_key = ("totals", int(time.monotonic()))
    return await coordinator.response_cache.get_value(cache_key, encode_totals)


@ENDPOINTS.add_endpoint("GET", "/v1/running-validators", list[PublicKey])
async def list_running_validators(coordinator: Coordinator) -> Raw:
    """List the validators that are starting, or that any coordinator hears from."""

    async def encode_keys() -> Raw:
        return Raw(msgspec.json.encode(sorted((await fetch_validator_states(coordinator)).running)))

    cache_key = ("running-validators", int(time.monotonic()))
    return await coordinator.response_cache.get_value(cache_key, encode_keys)


@ENDPOINTS.add_endpoint(
    "GET", "/v1/rounds/{round_number}/transfers", list[Transfer], is_immutable=True
)
async def list_transfers(coordinator: Coordinator, parameters: _TransfersQuery) -> list[Raw]:
    """List a final round's transfers with `reason`, for `limit` keys that sort after `after`."""
    await get_final_metadata(coordinator, parameters.round_number)
    return await coordinator.replica.database.run_query(_read_transfers, parameters, is_bulk=True)


@ENDPOINTS.add_endpoint(
    "GET", "/v1/rounds/{round_number}/keys", dict[str, PublicKey], is_immutable=True
)
async def get_update_keys(
    coordinator: Coordinator, parameters: _UpdateKeysQuery
) -> dict[int, PublicKey]:
    """Get the workers' keys of a final round's updates, by update index."""
    await get_final_metadata(coordinator, parameters.round_number)
    indexes = msgspec.json.encode(list(map(int, parameters.indexes.split(",")))).decode()
    values = {"number": parameters.round_number, "indexes": indexes}
    return await coordinator.replica.database.run_query(
        lambda connection: dict(connection.execute(_SELECT_UPDATE_KEYS, values))
    )


def _read_transfers(connection: Connection, query: _TransfersQuery) -> list[Raw]:
    values = (query.round_number, query.after or "", query.reason.value)
    with closing(connection.execute(_SELECT_TRANSFERS, values)) as rows:
        groups = islice(groupby(rows, itemgetter(0)), query.limit)
        return [Raw(transfer) for _, group in groups for _, transfer in group]
