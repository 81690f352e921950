"""Restores the files of the operator's directory, and lists those that no source has."""

import itertools
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from hearthline.client.private_files import FILE_SLOT_PREFIX, FilePart, list_local_slots
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.log_archive_formats import read_settlement_json
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.backup import GENESIS_COPY, STORE_PATTERNS, Manifest
from hearthline.pool import directory as layout
from hearthline.pool import files
from hearthline.pool.config_editing import list_assignments, write_parameters
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.jobs import read_job_records
from hearthline.pool.keys import load_key
from hearthline.pool.log_archive import FIRST_VERSION, ObjectName
from hearthline.pool.operator_record import OPERATOR_RECORD_FILE, select_ended_stakes
from hearthline.pool.settlement_files import (
    UNREPORTED_SUFFIX,
    get_settlement_path,
    write_settlement_file,
)
from hearthline.protocol.crypto import PublicKey, get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.settlements import RecordedSettlement
from hearthline.protocol.pool_state import PoolState


async def restore_private_files(
    search: ArchiveSearch,
    backup: tuple[Manifest, Path] | None,
    pool_path: Path,
    *,
    prefers_backup: bool,
) -> None:
    """Write the files that `pool_path` lacks, each from its latest source."""
    names = [ObjectName(*item) for item in search.list_versions().items()]
    names = [name for name in names if name.slot.startswith(FILE_SLOT_PREFIX)]
    objects = [
        list(parts)
        for _, parts in itertools.groupby(names, lambda name: name.slot.rpartition("-")[0])
    ]
    objects.sort(key=lambda parts: parts[0].version, reverse=True)
    # The first version of a file is never later than a backup's.
    count = 0 if prefers_backup else sum(parts[0].version != FIRST_VERSION for parts in objects)
    await _download_files(search, objects[:count], pool_path)
    if backup:
        _copy_backup_files(*backup, pool_path)
    await _download_files(search, objects[count:], pool_path)


async def _download_files(
    search: ArchiveSearch, objects: list[list[ObjectName]], pool_path: Path
) -> None:
    local_slots = list_local_slots(pool_path) if objects else set()
    for parts in objects:
        if parts[0].slot not in local_slots:
            await _download_file(search, parts, pool_path)


async def _download_file(search: ArchiveSearch, parts: list[ObjectName], pool_path: Path) -> None:
    with files.create_temporary_file(pool_path) as source:
        with source.open("wb") as file:
            for name in parts:
                part = msgspec.msgpack.decode(await search.read_object(name), type=FilePart)
                file.write(part.content)
        if (path := pool_path / part.path).parent.name != layout.HELD_OUT_DIRECTORY:
            _add_file(source, pool_path, part.path)
        elif files.compute_file_digest(source) == path.name:  # its upload may be incomplete
            path.parent.mkdir(0o700, exist_ok=True)
            files.copy_file(source, path)


def _copy_backup_files(manifest: Manifest, backup_path: Path, pool_path: Path) -> None:
    """Copy the files that `pool_path` lacks, or that do not match their digests."""
    for pattern in STORE_PATTERNS:
        for path in pool_path.glob(pattern):
            name = path.relative_to(pool_path).as_posix()
            if name in manifest.files and files.compute_file_digest(path) != path.name:
                files.copy_file(backup_path / name, path)
    # A directory with a settlement's JSON file knows whether it has reported that settlement, so
    # the marker is copied only before that file.
    staged_names = {DATABASE_FILE_NAME, GENESIS_COPY, layout.CONFIG_FILE, OPERATOR_RECORD_FILE}
    for name in sorted(manifest.files.keys() - staged_names, reverse=True):
        path = pool_path / name
        if not (path.suffix == UNREPORTED_SUFFIX and path.with_suffix(".json").exists()):
            _add_file(backup_path / name, pool_path, name)


def check_other_stored_files(manifest: Manifest, pool_path: Path) -> None:
    """Raise if a file that the backup cannot replace does not match its digest."""
    for path in (path for pattern in STORE_PATTERNS for path in pool_path.glob(pattern)):
        if path.relative_to(pool_path).as_posix() not in manifest.files:
            files.check_stored_file(path)


def _add_file(source: Path, pool_path: Path, name: str) -> None:
    """Copy `source` to `name` unless that exists. Another key goes beside the existing one."""
    path = pool_path / name
    if path.parent.name == layout.JOINED_DIRECTORY and (pool_path / layout.GENESIS_FILE).exists():
        return  # the operator deletes a marker to run its node in this directory
    key = _read_public_key(source) if path.name == "key" and path.exists() else None
    if key and key != _read_public_key(path):  # either can have a balance or a stake
        path = path.with_name(f"key-{key[:16]}")
    if not path.exists():
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        files.copy_file(source, path)


def _read_public_key(path: Path) -> PublicKey | None:
    with suppress(HearthlineError):
        return get_public_key(load_key(path))
    return None


def write_settlement_files(inputs: PoolDirectory, count: int, pool_path: Path) -> None:
    """Write the missing files of the `count` staged settlements; `settle` then reports the last."""
    with closing(sqlite3.connect(inputs.path / DATABASE_FILE_NAME)) as connection:
        for number in range(1, count + 1):
            path = pool_path / get_settlement_path(inputs, number).relative_to(inputs.path)
            if not path.exists():
                content = read_settlement_json(connection, number)
                settlement = msgspec.json.decode(content, type=RecordedSettlement)
                if number == count and not settlement.is_paid:
                    files.write_atomically(path.with_suffix(UNREPORTED_SUFFIX), b"")
                write_settlement_file(path, settlement)


def reset_job_parameters(
    inputs: PoolDirectory, state: PoolState, pool_path: Path, *, is_complete: bool
) -> list[str]:
    """Undo what a job other than the restored one has set in pool.toml; return the assignments.

    That job is lost, or else the file is older than a complete archive.
    """
    records = read_job_records(pool_path)
    logged_ids = {job.data.held_out_digest for job in state.list_jobs(inputs.genesis)}
    names = {
        assignment.partition("=")[0].strip(): None
        for job_id, record in records.items()
        if is_complete or job_id not in logged_ids
        for assignment in record.assignments
    }
    written = list_assignments(inputs.config.parameters, names)
    assignments = [
        item for item in list_assignments(state.parameters, names) if item not in written
    ]
    if assignments:
        write_parameters(pool_path / layout.CONFIG_FILE, assignments)
    return assignments


def list_missing_keys(inputs: PoolDirectory, state: PoolState, pool_path: Path) -> list[PublicKey]:
    """Return the serving validators of `init` and the reference workers that have no key file."""
    keys = inputs.genesis.stakes.keys() - select_ended_stakes(state.stakes)
    paths = (path for pattern in layout.KEY_PATTERNS for path in pool_path.glob(pattern))
    present_keys = set(map(_read_public_key, paths))
    return sorted(
        key for key in keys.union(state.parameters.reference_workers) if key not in present_keys
    )


def list_missing_files(inputs: PoolDirectory, state: PoolState, pool_path: Path) -> list[str]:
    """Return the data and TLS files that the pool needs, and that `pool_path` lacks."""
    blobs = [blob for job in state.list_jobs(inputs.genesis) for blob in job.model_blobs]
    names = [f"{layout.PUBLIC_DIRECTORY}/{blob.digest}" for blob in blobs]
    for segment in state.list_all_segments():
        names.append(f"{layout.PUBLIC_DIRECTORY}/{segment.training.digest}")
        names.append(f"{layout.HELD_OUT_DIRECTORY}/{segment.held_out_digest}")
        names.append(f"{layout.CORPUS_DIRECTORY}/{segment.held_out_digest}.json")
    if tls := inputs.config.tls:  # its paths start at the staging directory
        paths = (Path(name) for name in msgspec.structs.astuple(tls) if name)
        names += (str(path).removeprefix(f"{inputs.path}/") for path in paths)
    return [name for name in dict.fromkeys(names) if not (pool_path / name).exists()]
