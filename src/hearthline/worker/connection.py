"""A worker's verified connection to a pool's coordinators and storage nodes."""

import asyncio
import random
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from hearthline.client.accounts import fetch_optional
from hearthline.client.coordinator import (
    STATEMENT_POLLS_PER_S,
    STATUS_POLLS_PER_S,
    CoordinatorClient,
)
from hearthline.client.retries import wait_for_pool
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.messages import HeaderStatement
from hearthline.protocol.records import (
    Phase,
    PoolInfo,
    Status,
    WorkerStatement,
    compute_header_digest,
    is_header_signed,
)

_MIN_POLL_DELAY_MS = 10
_MAX_SPREAD_FRACTION = 0.05  # of the reveal window, over which all workers read the status
_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally


@dataclass(frozen=True)
class PoolConnection:
    """The clients of the authenticated `pool`."""

    pool: PoolInfo
    coordinator: CoordinatorClient
    storage: StorageClient

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the pool's status, and adopt its list of storage nodes."""
        status = await self.coordinator.get_status(after_version)
        await self.storage.follow_status(status, self.coordinator)
        return status

    async def wait_for_commit_close(self, round_number: int) -> None:
        """Wait until round `round_number`, which has opened, accepts no more commits.

        It sleeps until the deadline: a refused long poll could delay the reveal past its window.
        """
        while True:
            status = await self.get_status()
            if (status.round_number, status.phase) != (round_number, Phase.COMMIT):
                return
            remaining_ms = status.commit_deadline_ms - self.coordinator.get_pool_time_ms()
            spread_ms = min(
                1000 * status.commit_count / STATUS_POLLS_PER_S,
                (status.reveal_deadline_ms - status.commit_deadline_ms) * _MAX_SPREAD_FRACTION,
            )
            delay_ms = max(remaining_ms, 0) + _MIN_POLL_DELAY_MS + _RANDOM.uniform(0, spread_ms)
            max_delay_ms = self.coordinator.choose_wait_ms(STATEMENT_POLLS_PER_S)
            await asyncio.sleep(min(delay_ms, max_delay_ms) / 1000)

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement | None:
        """Return the statement of `key` when round `round_number` is final, or None if skipped."""
        request = self.coordinator.wait_for_statement(round_number, key)
        if (statement := await fetch_optional(request)) is None:
            return None
        check_statement(self.pool, round_number, statement)
        await self.storage.follow_status(statement.status, self.coordinator)
        return statement


def check_statement(pool: PoolInfo, round_number: int, statement: WorkerStatement) -> None:
    """Raise unless `pool` has signed the header in `statement` as that of `round_number`."""
    header, signature = statement.header, statement.signature
    if header and header.protocol_version == pool.genesis.format_version == 1:
        return  # version 1 signed no headers
    if header and signature:
        signed = HeaderStatement(round_number, compute_header_digest(header))
        if is_header_signed(pool.pool_id, pool.genesis.pool_key, signed, signature):
            return
    raise HearthlineError(
        f"the header of round {round_number} is not signed by pool {pool.pool_id}; "
        "tell the pool's operator"
    )


@asynccontextmanager
async def connect_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None
) -> AsyncIterator[PoolConnection]:
    """Connect to the pool at `urls`, waiting for as long as no coordinator answers."""
    async with create_session() as session:
        pool, known_urls = await wait_for_pool(urls, expected_pool_id)
        coordinator = CoordinatorClient(known_urls, session=session, role="worker", pool=pool)
        storage = StorageClient(pool.storage_nodes, session=session, timeout_s=None)
        yield PoolConnection(pool, coordinator, storage)
