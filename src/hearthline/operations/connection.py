"""Clients of a running pool, for anyone or with the operator's credentials."""

from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path
from typing import NamedTuple

from hearthline.client.authentication import check_pool_id
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.log_archive import ArchiveClient, ArchiveWriter
from hearthline.client.private_files import archive_private_files
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.wire import ARCHIVED_PATH, Accepted
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import Digest
from hearthline.protocol.entries import OperatorEntry
from hearthline.protocol.genesis import Job
from hearthline.protocol.records import Phase, PoolInfo
from hearthline.timing import BULK_TIMEOUT_S


class PoolClients(NamedTuple):
    """A pool's description and a client for each of its server roles."""

    info: PoolInfo
    coordinator: CoordinatorClient
    storage: StorageClient

    async def append_entry(self, entry: OperatorEntry) -> None:
        """Log `entry`, or raise its refusal."""
        (outcome,) = await self.coordinator.append_entries([entry])
        outcome.raise_refusal()

    async def wait_for_archive(self) -> None:
        """Wait until a restore would keep all that is logged, also by an interrupted command."""
        await self.coordinator.send_request(ARCHIVED_PATH, Accepted)

    async def fetch_round_job(self, round_number: int) -> Job:
        """Return the job of a round that has opened."""
        opening = await self.coordinator.get_worker_opening(round_number)
        return await self.coordinator.get_named_job(opening, self.info.first_job)

    async def find_latest_round(self) -> int:
        """Return the number of the latest final round, or 0."""
        status = await self.coordinator.get_status()
        if status.phase is Phase.FINAL:
            return status.round_number
        return await self.find_previous_round(status.round_number)

    async def find_previous_round(self, round_number: int) -> int:
        """Return the number of the last final round before `round_number`, or 0."""
        # A restore skips round numbers. The first probe settles every other case.
        low, high, probe = 0, round_number - 1, round_number - 1
        while low < high:
            headers = await self.coordinator.get_headers(probe, 1)
            if headers and headers[0].round_number < round_number:
                low = max(probe, headers[0].round_number)
            else:
                high = probe - 1
            probe = (low + high + 1) // 2
        return low


async def create_archive_writer(connection: PoolClients, pool: PoolDirectory) -> ArchiveWriter:
    """Return a writer that has listed the archive on the pool's present storage nodes."""
    coordinator = connection.coordinator
    await connection.storage.follow_status(await coordinator.get_status(), coordinator)
    replica_count = (await coordinator.get_parameters()).replica_count
    writer = ArchiveWriter(ArchiveClient(connection.storage, pool.secret), replica_count)
    await writer.list_holders()
    return writer


async def archive_directory(
    connection: PoolClients, pool: PoolDirectory, changed_path: Path | None = None
) -> None:
    """Return once the archive has all that is logged, and the private files of `pool`."""
    if not pool.config.disable_log_archive:
        writer = await create_archive_writer(connection, pool)
        await archive_private_files(writer, pool.path, writer.write_quorum, changed_path)
    await connection.wait_for_archive()  # the coordinator then keeps a copy of the files


@asynccontextmanager
async def connect_pool(
    urls: Sequence[str],
    *,
    pool_id: Digest | None = None,
    timeout_s: float = BULK_TIMEOUT_S,
    operator_token: str | None = None,
    ca_file: str | None = None,
) -> AsyncIterator[PoolClients]:
    """Connect to the pool at `urls`, which must have the ID `pool_id` if that is given."""
    async with create_session(ca_file) as session:
        coordinator = CoordinatorClient(
            urls, operator_token=operator_token, session=session, timeout_s=timeout_s
        )
        info = await coordinator.get_pool()
        check_pool_id(info, pool_id)
        peer_token = (await coordinator.get_storage_keys()).peer_token if operator_token else None
        storage = StorageClient(info.storage_nodes, peer_token=peer_token, session=session)
        await storage.follow_status(await coordinator.get_status(), coordinator)
        yield PoolClients(info, coordinator, storage)


def connect_operator(
    pool: PoolDirectory, timeout_s: float = BULK_TIMEOUT_S
) -> AbstractAsyncContextManager[PoolClients]:
    """Connect to the coordinators in the configuration of `pool`, with the operator token."""
    return connect_pool(
        pool.config.coordinator_urls,
        pool_id=pool.pool_id,
        timeout_s=timeout_s,
        operator_token=pool.operator_token,
        ca_file=pool.config.ca_file,
    )
