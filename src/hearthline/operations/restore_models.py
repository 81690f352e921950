"""Finds the latest model that has survived a loss of the storage nodes."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import aiohttp

from hearthline.compat.views import decode_header
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.operations.archive_download import download_public_files
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.pool.directory import NODES_DIRECTORY, PUBLIC_DIRECTORY, PoolDirectory
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.pool_state import PoolState
from hearthline.storage.store import BLOBS_DIRECTORY


class RoundOutputs(NamedTuple):
    """What round `round_number` has published. Round 0 stands for the start of the job."""

    round_number: int
    model: BlobRef
    velocity: BlobRef | None


async def find_available_outputs(
    search: ArchiveSearch,
    session: aiohttp.ClientSession,
    inputs: PoolDirectory,
    state: PoolState,
    pool_path: Path,
) -> RoundOutputs | None:
    """Return the job's latest model that has a copy, and its velocity if that has one too.

    The search downloads both into public/, from where `pool resume` uploads them.
    """

    async def is_available(blob: BlobRef) -> bool:
        if any(pool_path.glob(f"{NODES_DIRECTORY}/*/{BLOBS_DIRECTORY}/*/{blob.digest}")):
            return True
        await download_public_files(search, session, [blob], pool_path / PUBLIC_DIRECTORY)
        return (pool_path / PUBLIC_DIRECTORY / blob.digest).exists()

    async def select_outputs(outputs: RoundOutputs) -> RoundOutputs:
        has_velocity = outputs.velocity and await is_available(outputs.velocity)
        return outputs if has_velocity else outputs._replace(velocity=None)

    if await is_available(state.model):
        number = state.final_round_number
        return await select_outputs(RoundOutputs(number, state.model, state.velocity))
    job, lost_digests = state.list_jobs(inputs.genesis)[-1], {state.model.digest}
    query = "SELECT CAST(header AS BLOB) FROM rounds ORDER BY round_number DESC"
    with closing(sqlite3.connect(inputs.path / DATABASE_FILE_NAME)) as connection:
        for (content,) in connection.execute(query):
            if (header := decode_header(content)).job_number != job.number:
                break
            if header.model.digest not in lost_digests and await is_available(header.model):
                outputs = RoundOutputs(header.round_number, header.model, header.velocity)
                return await select_outputs(outputs)
            lost_digests.add(header.model.digest)
    is_initial_available = await is_available(job.initial_model)
    return RoundOutputs(0, job.initial_model, None) if is_initial_available else None
