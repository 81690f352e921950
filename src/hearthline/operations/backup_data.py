"""Completes a backup with the data files that only the pool's nodes hold."""

from contextlib import suppress
from pathlib import Path

from hearthline.client.sessions import create_session
from hearthline.coordinator.held_out_store import HeldOutStore
from hearthline.coordinator.peers import Peers
from hearthline.operations.connection import PoolClients
from hearthline.pool.directory import HELD_OUT_DIRECTORY, PUBLIC_DIRECTORY, PoolDirectory
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.pool_state import PoolState


async def fetch_missing_data(
    connection: PoolClients, pool: PoolDirectory, state: PoolState, path: Path
) -> list[str]:
    """Download the data of `state` that the backup at `path` lacks; return what no node sent."""
    segments = [item for item in state.list_all_segments() if not item.is_withdrawn]
    blobs = [blob for job in state.list_jobs(pool.genesis) for blob in job.model_blobs]
    blobs += [blob for segment in segments for blob in segment.public_blobs]
    (path / PUBLIC_DIRECTORY).mkdir(exist_ok=True)
    for blob in blobs:
        if not (blob_path := path / PUBLIC_DIRECTORY / blob.digest).exists():
            with suppress(RefusedError):
                await connection.storage.download_blob(blob, blob_path)
    urls = {node.name: node.url for node in pool.config.coordinators}
    async with create_session(pool.config.ca_file) as session:
        peers = Peers(urls, pool.operator_token, session)
        store = HeldOutStore(path / HELD_OUT_DIRECTORY, peers)
        for digest in (segment.held_out_digest for segment in segments):
            if not (store.directory / digest).exists():
                await store.fetch_file(digest)
    names = [f"{PUBLIC_DIRECTORY}/{blob.digest}" for blob in blobs]
    names += [f"{HELD_OUT_DIRECTORY}/{segment.held_out_digest}" for segment in segments]
    return [name for name in names if not (path / name).exists()]
