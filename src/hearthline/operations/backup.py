"""Backs up a running pool: its directory, a coordinator's database, its model and velocity."""

import asyncio
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path
from typing import Any, Literal

import msgspec

from hearthline.client.sessions import create_session
from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.formats import Snapshot
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.schema import Changes, prepare_schema, write_changes
from hearthline.operations.connection import Connection
from hearthline.pool import directory as layout
from hearthline.pool import files
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.segments import read_segment_records
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import compute_body_digest

MANIFEST_FILE = "backup.json"
# A suffix keeps a backup from being started as a pool, which would issue its rounds again.
GENESIS_COPY = f"{layout.GENESIS_FILE}.backup"

_STORE_PATTERNS = [
    f"{directory}/{'[0-9a-f]' * 64}"
    for directory in (layout.PUBLIC_DIRECTORY, layout.HELD_OUT_DIRECTORY)
]
_FILE_PATTERNS = [layout.SECRET_FILE, layout.CONFIG_FILE, *_STORE_PATTERNS]
_FILE_PATTERNS += [f"{layout.CORPUS_DIRECTORY}/[!.]*", f"{layout.NODES_DIRECTORY}/*/key"]
_SNAPSHOT_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.25


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Describes a complete backup. It is written last."""

    format_version: Literal[1] = 1
    pool_id: Digest
    final_round_number: int  # the last round in the backup
    opened_round_number: int  # no later round had opened at `unix_time_ms`
    unix_time_ms: int
    commit_window_ms: int
    files: dict[str, Digest]


async def create_backup(connection: Connection, pool: PoolDirectory, path: Path) -> Manifest:
    """Write to the new directory `path` everything that the log acknowledged before this call."""
    coordinator = connection.coordinator
    with files.fill_empty_directory(path):
        path.chmod(0o700)
        async with files.lock_file(pool.path / layout.DATA_LOCK_FILE):
            unix_time_ms = time.time_ns() // 10**6
            snapshot = await _fetch_snapshot(connection, pool)
            read_segment_records(pool.path, await coordinator.get_segments())
            await asyncio.to_thread(_copy_pool_files, pool.path, path)
        round_number, blobs = await _write_database(connection, snapshot, path / DATABASE_FILE_NAME)
        for blob in blobs:
            blob_path = path / layout.PUBLIC_DIRECTORY / blob.digest
            await connection.storage.download_blob(blob, blob_path)
        state = _replay_snapshot(pool, snapshot, path / DATABASE_FILE_NAME)
        manifest = Manifest(
            pool_id=pool.pool_id,
            final_round_number=round_number,
            opened_round_number=state.next_round_number - 1,
            unix_time_ms=unix_time_ms,
            commit_window_ms=state.parameters.commit_window_ms,
            files={
                child.relative_to(path).as_posix(): files.compute_blob_ref(child).digest
                for child in sorted(filter(Path.is_file, path.rglob("[!.]*")))
            },
        )
        write_manifest(path, manifest)
    return manifest


def write_manifest(path: Path, manifest: Manifest) -> None:
    """Write the manifest of the backup directory `path`."""
    files.write_atomically(path / MANIFEST_FILE, msgspec.json.format(msgspec.json.encode(manifest)))


def read_manifest(path: Path) -> Manifest:
    """Return the manifest of the backup directory `path`, after checking every file's digest."""
    try:
        manifest = msgspec.json.decode((path / MANIFEST_FILE).read_bytes(), type=Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise HearthlineError(f"{path} is not a complete backup: {error}") from error
    for name, digest in manifest.files.items():
        if not (path / name).is_file() or files.compute_blob_ref(path / name).digest != digest:
            raise HearthlineError(f"{path / name} is missing or modified; use another backup")
    return manifest


def copy_file(source: Path, path: Path) -> None:
    """Durably copy the content and mode of `source` to `path`."""
    with files.create_temporary_file(path.parent) as temporary_path:
        shutil.copyfile(source, temporary_path)
        files.replace_durably(temporary_path, path, source.stat().st_mode & 0o777)


def _copy_pool_files(pool_path: Path, path: Path) -> None:
    copy_file(pool_path / layout.GENESIS_FILE, path / GENESIS_COPY)
    for pattern in _FILE_PATTERNS:
        for source in pool_path.glob(pattern):
            if pattern in _STORE_PATTERNS:
                files.check_stored_file(source)
            copy_file(source, path / source.relative_to(pool_path))


async def _fetch_snapshot(connection: Connection, pool: PoolDirectory) -> Snapshot:
    """Return the snapshot of a coordinator whose database has reached the current log index."""
    await connection.coordinator.get_status()  # makes the coordinator catch up with the log
    log_index = (await connection.coordinator.send_request("/healthz", dict[str, Any]))["log_index"]
    deadline_s = time.monotonic() + _SNAPSHOT_TIMEOUT_S
    urls = {node.name: node.url for node in pool.config.coordinators}
    async with create_session(pool.config.ca_file) as session:
        peers = Peers(urls, pool.operator_token, session)
        while time.monotonic() < deadline_s:
            for name, durable_index in (await peers.fetch_durable_indexes()).items():
                if durable_index >= log_index:
                    route = "/internal/v1/snapshot"
                    data = await peers.send_request(name, route, _SNAPSHOT_TIMEOUT_S)
                    return msgspec.msgpack.decode(data, type=Snapshot)
            await asyncio.sleep(_POLL_INTERVAL_S)
    raise RefusedError(ErrorCode.UNAVAILABLE, f"no coordinator has stored log index {log_index}")


async def _write_database(
    connection: Connection, snapshot: Snapshot, path: Path
) -> tuple[int, list[BlobRef]]:
    """Write `snapshot` and its final rounds. Return the last one's number, model and velocity."""
    last_round = snapshot.checkpoint.final_round_number if snapshot.checkpoint else 0
    blobs = [connection.info.genesis.initial_model]
    path.touch(0o600)
    with closing(sqlite3.connect(path)) as database:
        prepare_schema(database, connection.info.pool_id)
        for header in await connection.coordinator.get_headers(1, last_round):
            if header.round_number > last_round:
                break
            record = await connection.coordinator.get_record(header.round_number)
            if compute_body_digest(record.body) != header.body_digest:
                raise HearthlineError(f"the record of round {header.round_number} is corrupt")
            with database:
                write_changes(database, Changes(rounds=[record]))
            blobs = [blob for blob in (header.model, header.velocity) if blob is not None]
        changes = Changes(snapshot.records, [], snapshot.address_changes, snapshot.checkpoint)
        with database:
            write_changes(database, changes)
    return last_round, blobs


def _replay_snapshot(pool: PoolDirectory, snapshot: Snapshot, database_path: Path) -> PoolState:
    with closing(Database(database_path, pool.pool_id)) as database:
        replica = Replica(pool.genesis, pool.secret, database)
        replica.apply_snapshot(snapshot)
        return replica.machine.pool
