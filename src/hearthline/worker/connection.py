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
from hearthline.client.hedging import cancel_task
from hearthline.client.retries import retry_request, wait_for_pool
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.genesis import Genesis
from hearthline.protocol.records import Phase, Status, WorkerStatement

_REQUEST_TIMEOUT_S = 45.0  # exceeds the longest long poll; a timeout only logs a warning
_MIN_POLL_DELAY_MS = 10
_MAX_SPREAD_FRACTION = 0.05  # of the reveal window, over which all workers read the status
_STORAGE_POLL_INTERVAL_S = 2.0  # while no coordinator answers
_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally


@dataclass(frozen=True)
class PoolConnection:
    """The clients of the pool whose genesis record hashes to `pool_id`."""

    pool_id: Digest
    genesis: Genesis
    coordinator: CoordinatorClient
    storage: StorageClient

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the pool's status, and adopt its list of storage nodes."""
        status = await retry_request(lambda: self.coordinator.get_status(after_version))
        await retry_request(lambda: self.storage.follow_status(status, self.coordinator))
        return status

    async def wait_for_commit_close(self, round_number: int) -> None:
        """Wait until round `round_number`, which has opened, accepts no more commits.

        It sleeps until the deadline: a refused long poll could delay the reveal past its window.
        """
        while status := await self._read_commit_status(round_number):
            remaining_ms = status.commit_deadline_ms - self.coordinator.get_pool_time_ms()
            spread_ms = min(
                1000 * status.commit_count / STATUS_POLLS_PER_S,
                (status.reveal_deadline_ms - status.commit_deadline_ms) * _MAX_SPREAD_FRACTION,
            )
            delay_ms = max(remaining_ms, 0) + _MIN_POLL_DELAY_MS + _RANDOM.uniform(0, spread_ms)
            max_delay_ms = self.coordinator.choose_wait_ms(STATEMENT_POLLS_PER_S)
            await asyncio.sleep(min(delay_ms, max_delay_ms) / 1000)

    async def _read_commit_status(self, round_number: int) -> Status | None:
        """Return the status, or None once a coordinator or storage node shows closed commits."""
        read = asyncio.create_task(self.get_status())
        try:
            while not (await asyncio.wait([read], timeout=_STORAGE_POLL_INTERVAL_S))[0]:
                if await self.storage.has_commit_phase_ended(round_number):
                    return None
        finally:
            cancel_task(read)
        status = read.result()
        is_open = (status.round_number, status.phase) == (round_number, Phase.COMMIT)
        return status if is_open else None

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement | None:
        """Return the statement of `key` when round `round_number` is final, or None if skipped."""
        request = retry_request(lambda: self.coordinator.wait_for_statement(round_number, key))
        if (statement := await fetch_optional(request)) is None:
            return None
        await retry_request(lambda: self.storage.follow_status(statement.status, self.coordinator))
        return statement


@asynccontextmanager
async def connect_pool(
    urls: str | Iterable[str], expected_pool_id: Digest | None = None
) -> AsyncIterator[PoolConnection]:
    """Connect to the pool at `urls`, waiting for as long as no coordinator answers."""
    async with create_session() as session:
        pool, known_urls = await wait_for_pool(urls, expected_pool_id)
        coordinator = CoordinatorClient(known_urls, session=session, timeout_s=_REQUEST_TIMEOUT_S)
        storage = StorageClient(pool.storage_nodes, session=session)
        yield PoolConnection(pool.pool_id, pool.genesis, coordinator, storage)
