"""A worker's verified connection to a pool's coordinators and storage nodes."""

import math
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from msgspec import Raw

from hearthline.client.accounts import fetch_optional
from hearthline.client.authentication import wait_for_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.upload_limiter import UploadLimiter
from hearthline.compat import views
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.records import (
    PoolInfo,
    WorkerStatement,
    compute_header_digest,
    is_header_signed,
)
from hearthline.protocol.version import PROTOCOL_VERSION


@dataclass(frozen=True)
class PoolConnection:
    """The clients of the authenticated `pool`."""

    pool: PoolInfo
    coordinator: CoordinatorClient
    home: HomeClient

    @property
    def storage(self) -> StorageClient:
        """The client of all storage nodes."""
        return self.home.storage

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement | None:
        """Return the statement of `key` when round `round_number` is final, or None if skipped."""
        request = self.home.wait_for_statement(round_number, key)
        if (statement := await fetch_optional(request)) is None:
            return None
        header_json = None
        if statement.header and statement.header.protocol_version < PROTOCOL_VERSION:
            header_json = await self.coordinator.get_header_json(round_number)
        check_statement(self.pool, round_number, statement, header_json)
        return statement


def check_statement(
    pool: PoolInfo, round_number: int, statement: WorkerStatement, header_json: bytes | None = None
) -> None:
    """Raise unless `pool` has signed the header in `statement` as that of `round_number`.

    The signature of an earlier version holds only for the stored `header_json`.
    """
    header, signature = statement.header, statement.signature
    if header and header.protocol_version == pool.genesis.format_version == 1:
        return  # version 1 signed no headers
    if header and signature and (not header_json or views.decode_header(header_json) == header):
        digest = compute_header_digest(Raw(header_json) if header_json else header)
        signed = HeaderStatement(round_number, digest)
        if is_header_signed(pool.pool_id, pool.genesis.pool_key, signed, signature):
            return
    raise HearthlineError(
        f"the header of round {round_number} is not signed by pool {pool.pool_id}; "
        "tell the pool's operator"
    )


@asynccontextmanager
async def connect_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None, max_mbit: float | None = None
) -> AsyncIterator[PoolConnection]:
    """Connect to the pool at `urls`, waiting for as long as no coordinator answers."""
    check_upload_limit(max_mbit)
    pool, _ = await wait_for_pool(urls, expected_pool_id)
    async with open_connection(pool, max_mbit) as connection:
        yield connection


def check_upload_limit(max_mbit: float | None) -> None:
    """Raise unless `max_mbit` is None or a positive number."""
    if max_mbit is not None and not 0 < max_mbit < math.inf:
        raise HearthlineError(f"max_mbit is {max_mbit}, expected a positive number")


@asynccontextmanager
async def open_connection(pool: PoolInfo, max_mbit: float | None) -> AsyncIterator[PoolConnection]:
    """Yield the clients of the authenticated `pool`. This needs no coordinator."""
    async with create_session() as session:
        coordinator = CoordinatorClient(pool.coordinator_urls, session=session, pool=pool)
        home = HomeClient(pool, coordinator, session)
        if max_mbit is not None:
            home.storage.upload_limiter = UploadLimiter(max_mbit * 1e6 / 8)
        await home.choose_home()
        yield PoolConnection(pool, coordinator, home)
