"""Public reads of the ledger."""

import msgspec

from hearthline.client.coordinator import MAX_PAGE_SIZE
from hearthline.coordinator import queries
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.round_api import PageSize
from hearthline.protocol.crypto import Count, PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.accounts import Account, Balance, Settlement
from hearthline.protocol.records import Stake

ENDPOINTS = EndpointTable()


class _AccountQuery(msgspec.Struct):
    key: PublicKey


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
    """Get a key's balance, stake, payout address and latest ledger entries."""
    return await coordinator.intake.read_account(parameters.key)


@ENDPOINTS.add_endpoint("GET", "/v1/balances", list[Balance])
async def list_balances(coordinator: Coordinator, parameters: _BalancesQuery) -> list[Balance]:
    """List the positive balances of the keys that sort after `after`."""
    await coordinator.follower.wait_for_barrier()
    database = coordinator.replica.database
    return await database.run_query(queries.read_balances, parameters.after or "", parameters.limit)


@ENDPOINTS.add_endpoint("GET", "/v1/stakes", dict[PublicKey, Stake])
async def get_stakes(coordinator: Coordinator) -> dict[PublicKey, Stake]:
    """Get every validator's stake."""
    await coordinator.follower.wait_for_barrier()
    return coordinator.replica.machine.pool.stakes


@ENDPOINTS.add_endpoint("GET", "/v1/settlement", Settlement, is_bulk=True)
async def get_settlement(coordinator: Coordinator, parameters: _SettlementQuery) -> bytes:
    """Get the payments for an inclusive range of rounds that ends with a final round."""
    replica, first_round, last_round = (
        coordinator.replica,
        parameters.first_round,
        parameters.last_round,
    )
    await coordinator.follower.wait_for_barrier()
    if last_round > replica.machine.pool.final_round_number:
        raise RefusedError(ErrorCode.NOT_FOUND, f"round {last_round} is not final")
    if not parameters.allow_revoked_addresses:
        revocation_round = await replica.database.run_query(
            queries.read_revocation_round, is_bulk=True
        )
        if last_round <= revocation_round:
            raise RefusedError(
                ErrorCode.WRONG_ROUND,
                f"a restore revoked the payout addresses of rounds up to {revocation_round}; end "
                "the range at a later round, or set allow_revoked_addresses to repeat an export",
            )
    arguments = (coordinator.pool.pool_id, first_round, last_round)
    return await coordinator.bulk_cache.get_value(
        arguments,
        lambda: replica.database.run_query(queries.read_settlement, *arguments, is_bulk=True),
    )
