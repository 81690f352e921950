"""Backs up a running pool: its directory, a coordinator's database and its recent models."""

import asyncio
import itertools
import shutil
import sqlite3
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, Literal

import filelock
import msgspec

from hearthline.client.sessions import create_session
from hearthline.client.wire import LOST_LOG_MESSAGE
from hearthline.coordinator.changes import read_checkpoint
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.log_archive_formats import Progress
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.restore import copy_database
from hearthline.operations.administration import fetch_seen_round
from hearthline.operations.backup_data import fetch_missing_data
from hearthline.operations.connection import PoolClients
from hearthline.operations.observations import has_other_round, record_observations
from hearthline.pool import directory as layout
from hearthline.pool import files
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.operator_record import OPERATOR_RECORD_FILE
from hearthline.pool.segments import mark_segments_logged, read_segment_records, stamp_own_directory
from hearthline.pool.settlement_files import SETTLEMENTS_DIRECTORY
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.pool_state import PoolState
from hearthline.timing import POLL_INTERVAL_S, SILENCE_TIMEOUT_S

MANIFEST_FILE = "backup.json"
# A suffix keeps a backup from being started as a pool, which would issue its rounds again.
GENESIS_COPY = f"{layout.GENESIS_FILE}.backup"

STORE_PATTERN = "[0-9a-f]" * 64
STORE_PATTERNS = [
    f"{directory}/{STORE_PATTERN}"
    for directory in (layout.PUBLIC_DIRECTORY, layout.HELD_OUT_DIRECTORY)
]
_FILE_PATTERNS = [layout.SECRET_FILE, layout.CONFIG_FILE, *STORE_PATTERNS]
_FILE_PATTERNS += [f"{SETTLEMENTS_DIRECTORY}/[!.]*"]
_FILE_PATTERNS += [f"{layout.CORPUS_DIRECTORY}/[!.]*", *layout.KEY_PATTERNS]
_FILE_PATTERNS += [f"{layout.JOINED_DIRECTORY}/[!.]*", OPERATOR_RECORD_FILE]
_LOCK_FILE = ".backup.lock"


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """Describes a complete backup. It is written last."""

    format_version: Literal[1] = 1
    pool_id: Digest
    final_round_number: int  # the last round in the backup
    opened_round_number: int
    storage_version: int = 0  # 0 up to release 0.5.0
    unix_time_ms: int
    files: dict[str, Digest]
    has_latest_model: bool = True  # and its velocity
    unauditable_rounds: list[int] = []  # with pending pay, but without their starting model
    missing_jobs: list[int] = []  # that have ended, and whose last model no node has returned


async def create_backup(connection: PoolClients, pool: PoolDirectory, path: Path) -> Manifest:
    """Write to the new directory `path` everything that the log acknowledged before this call."""
    coordinator = connection.coordinator
    with _fill_backup_directory(path, pool.pool_id):
        path.chmod(0o700)
        async with files.lock_file(pool.path / layout.DATA_LOCK_FILE):
            unix_time_ms = time.time_ns() // 10**6
            state = await _copy_whole_log(connection, pool, path / DATABASE_FILE_NAME)
            read_segment_records(pool.path, segments := await coordinator.get_segments())
            mark_segments_logged(pool.path, segments)
            stamp_own_directory(pool.path)
            await asyncio.to_thread(_copy_pool_files, pool.path, path)
        missing_names = await fetch_missing_data(connection, pool, state, path)
        missing_rounds: set[int] = set()
        for blob, round_numbers in await _list_required_models(connection, state):
            if not await _save_model(connection, blob, path):
                missing_rounds |= round_numbers
        missing_jobs = [
            number
            for number, blob in (await _list_job_models(connection, state)).items()
            if not await _save_model(connection, blob, path)
        ]
        manifest = Manifest(
            pool_id=pool.pool_id,
            final_round_number=state.final_round_number,
            opened_round_number=state.next_round_number - 1,
            storage_version=state.storage_version,
            unix_time_ms=unix_time_ms,
            has_latest_model=state.next_round_number not in missing_rounds,
            unauditable_rounds=sorted(missing_rounds - {state.next_round_number}),
            missing_jobs=missing_jobs,
            files={
                child.relative_to(path).as_posix(): files.compute_blob_ref(child).digest
                for child in sorted(filter(Path.is_file, path.rglob("[!.]*")))
            },
        )
        content = msgspec.json.format(msgspec.json.encode(manifest))
        files.write_atomically(path / MANIFEST_FILE, content)
    if missing_names:
        raise HearthlineError(
            f"the backup has the ledger, but neither {pool.path} nor a running node has "
            f"{', '.join(missing_names)}. Keep your older backups, copy the files from one, and "
            "back up again"
        )
    return manifest


@contextmanager
def _fill_backup_directory(path: Path, pool_id: Digest) -> Iterator[None]:
    """Like `fill_empty_directory`, but replace what a killed backup of `pool_id` has left.

    A running backup has its marker only while it holds the lock.
    """
    marker_path = path / f".backup-{pool_id}"
    with suppress(filelock.Timeout):
        if _is_unfinished_backup(marker_path):
            with files.acquire_lock(path / _LOCK_FILE, is_blocking=False):
                if _is_unfinished_backup(marker_path):
                    for child in sorted(path.iterdir(), key=lambda item: item.name.startswith(".")):
                        shutil.rmtree(child) if child.is_dir() else child.unlink()
    with files.fill_empty_directory(path), ExitStack() as stack:
        stack.callback((path / _LOCK_FILE).unlink, missing_ok=True)
        with suppress(OSError, NotImplementedError):  # the file system may have no locks
            stack.enter_context(files.acquire_lock(path / _LOCK_FILE, is_blocking=False))
            marker_path.touch()
            stack.callback(marker_path.unlink)
        yield


def _is_unfinished_backup(marker_path: Path) -> bool:
    """Return whether `marker_path` exists, with neither a manifest nor a foreign file beside it."""
    patterns = [GENESIS_COPY, f"{DATABASE_FILE_NAME}*", marker_path.name, _LOCK_FILE]
    patterns += [".incomplete", ".*.partial", *(item.partition("/")[0] for item in _FILE_PATTERNS)]
    return marker_path.exists() and all(
        any(map(child.match, patterns)) for child in marker_path.parent.iterdir()
    )


async def _list_required_models(
    connection: PoolClients, state: PoolState
) -> list[tuple[BlobRef, set[int]]]:
    """Return the blobs from which the next round and audits start, with their rounds' numbers."""
    starts = [(blob, state.next_round_number) for blob in (state.model, state.velocity) if blob]
    for number in {target.round_number for target in state.vesting.list_samples()}:
        starts.append(((await connection.coordinator.get_worker_opening(number)).model, number))
    models: dict[Digest, tuple[BlobRef, set[int]]] = {}
    for blob, number in starts:
        models.setdefault(blob.digest, (blob, set()))[1].add(number)
    return list(models.values())


async def _list_job_models(connection: PoolClients, state: PoolState) -> dict[int, BlobRef]:
    """Return the last model of each ended job that has a final round, by job number."""
    models = {}
    for job in state.ended_jobs:
        last_round = min(job.last_round or 0, state.final_round_number)
        if (number := await connection.find_previous_round(last_round + 1)) >= job.first_round:
            models[job.number] = (await connection.coordinator.get_header(number)).model
    return models


async def _save_model(connection: PoolClients, blob: BlobRef, path: Path) -> bool:
    """Download `blob` unless the backup at `path` has it, and return whether it has it then."""
    if not (blob_path := path / layout.PUBLIC_DIRECTORY / blob.digest).exists():
        with suppress(RefusedError):  # the ledger cannot be recomputed, so it is saved anyway
            await connection.storage.download_blob(blob, blob_path)
    return blob_path.exists()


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


def _copy_pool_files(pool_path: Path, path: Path) -> None:
    files.copy_file(pool_path / layout.GENESIS_FILE, path / GENESIS_COPY)
    for pattern in _FILE_PATTERNS:
        for source in itertools.filterfalse(Path.is_dir, pool_path.glob(pattern)):
            if pattern in STORE_PATTERNS:
                files.check_stored_file(source)
            files.copy_file(source, path / source.relative_to(pool_path))


def open_backup_database(path: Path) -> closing[sqlite3.Connection]:
    """Open the database at `path` without writing to its directory."""
    return closing(sqlite3.connect(f"{path.absolute().as_uri()}?immutable=1", uri=True))


def read_log_index(path: Path) -> int:
    """Return the last log index in a backup's database at `path`; 0 if release 0.1.0 wrote it."""
    with open_backup_database(path) as connection:
        if not connection.execute(
            "SELECT 1 FROM sqlite_master WHERE name = 'documents'"
        ).fetchone():
            return 0
        if index := connection.execute("SELECT max(log_index) FROM records").fetchone()[0]:
            return int(index)
        return checkpoint.position.index if (checkpoint := read_checkpoint(connection)) else 0


async def _copy_whole_log(connection: PoolClients, pool: PoolDirectory, path: Path) -> PoolState:
    """Call `_copy_current_database`, and raise if storage or `pool` has seen a later state."""
    record, seen_round = await asyncio.gather(
        record_observations(connection, pool), fetch_seen_round(connection.storage)
    )
    state = await _copy_current_database(connection, pool, path)
    progress = Progress(state.next_round_number, state.storage_version, state.final_round_number)
    record_path = pool.path / OPERATOR_RECORD_FILE
    if seen_round >= state.next_round_number:
        evidence = f"a storage node has seen round {seen_round}"
    elif await has_other_round(connection, record.final_round):
        evidence = f"{record_path} has another round {record.final_round.number}"
    elif record.log_version > progress.format_version(read_log_index(path)):
        evidence = f"{record_path} has a later version of the log archive"
    else:
        return state
    raise HearthlineError(
        f"{LOST_LOG_MESSAGE}: their next round is {state.next_round_number}, but {evidence}. "
        "Keep your older backups, and run `hearthline pool restore`"
    )


async def _copy_current_database(
    connection: PoolClients, pool: PoolDirectory, path: Path
) -> PoolState:
    """Copy a database that has reached the current log index to `path`, and return its state."""
    await connection.coordinator.get_status()  # makes the coordinator catch up with the log
    log_index = (await connection.coordinator.send_request("/healthz", dict[str, Any]))["log_index"]
    deadline_s = time.monotonic() + SILENCE_TIMEOUT_S
    urls = {node.name: node.url for node in pool.config.coordinators}
    async with create_session(pool.config.ca_file) as session:
        peers = Peers(urls, pool.operator_token, session)
        failures: dict[str, str] = {}
        while time.monotonic() < deadline_s and len(failures) < len(urls):
            for name, durable_index in (await peers.fetch_durable_indexes()).items():
                if durable_index >= log_index and name not in failures:
                    try:
                        return await copy_database(pool, peers, name, path)
                    except RefusedError as error:
                        failures[name] = f"; {error.refusal.message}"
                        deadline_s = time.monotonic() + SILENCE_TIMEOUT_S
                        path.unlink(missing_ok=True)
            await asyncio.sleep(POLL_INTERVAL_S)
    message = f"no coordinator sent its database at log index {log_index}"
    raise RefusedError(ErrorCode.UNAVAILABLE, message + "".join(failures.values()))
