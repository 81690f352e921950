"""Restores a pool from its log archive or a backup, and skips every round that may have opened."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import aiohttp
import msgspec

from hearthline.client.sessions import create_session, is_node_running
from hearthline.client.storage import StorageClient
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.log_archive_formats import Progress, StateObject
from hearthline.coordinator.restore import (
    LostHistory,
    compute_fence,
    rebase_database,
)
from hearthline.operations.administration import fetch_seen_round
from hearthline.operations.archive_download import (
    build_archived_config,
    download_database,
    download_public_files,
    list_rebuilt_nodes,
)
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.backup import GENESIS_COPY, read_manifest
from hearthline.operations.restore_files import (
    check_other_stored_files,
    list_missing_files,
    list_missing_keys,
    reset_job_parameters,
    restore_private_files,
    write_settlement_files,
)
from hearthline.operations.restore_models import RoundOutputs, find_available_outputs
from hearthline.operations.restore_source import (
    RestoreOptions,
    bound_lost_history,
    describe_state,
    is_backup_later,
    is_fork,
)
from hearthline.pool import directory as layout
from hearthline.pool import files, segments
from hearthline.pool.archived_versions import remove_archived_versions
from hearthline.pool.config import PoolConfig, convert_config, get_configured_name, write_config
from hearthline.pool.config_editing import write_coordinators, write_token_version
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory, read_secret
from hearthline.pool.jobs import read_job_records
from hearthline.pool.keys import load_key
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.pool.operator_record import (
    read_operator_record,
    select_ended_stakes,
    write_operator_record,
)
from hearthline.pool.settlement_files import SETTLEMENTS_DIRECTORY
from hearthline.pool.toml_file import read_table
from hearthline.protocol.crypto import Digest, PublicKey, get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.pool_state import PoolState

_STAGING_DIRECTORY = ".restore"


class RestoreResult(msgspec.Struct, frozen=True):
    """The rounds between the two round numbers are skipped."""

    final_round_number: int
    next_round_number: int
    is_complete: bool  # the archive had everything that was acknowledged
    remaining_round_count: int
    future_skip_count: int  # the most held-out batches of each segment that is not published yet
    unconfirmed_keys: list[PublicKey]  # whose stakes need `ConfirmStakes`
    missing_files: list[str]  # in the pool directory
    missing_keys: list[PublicKey]  # of the operator's own validators and reference workers
    unproven_state: str | None = None  # describes a complete archive whose copies do not prove it
    notes: list[str] = []  # on files that the operator should check


class _ArchiveChangedError(HearthlineError):
    def __init__(self) -> None:
        super().__init__("the log archive changes during the restore; stop every coordinator")


async def restore_pool(pool_path: Path, options: RestoreOptions) -> RestoreResult:
    """Restore into `pool_path`: a new directory, or the pool's own without coordinator data.

    Intact files are kept, pool.toml included. The later of the archive's latest state and the
    backup is used. Unless nothing can have followed that state, `last_opened_round` is required.
    """
    with suppress(_ArchiveChangedError):  # the first attempt's fence stops further changes
        return await _attempt_restore(pool_path, options)
    return await _attempt_restore(pool_path, options)


async def _attempt_restore(pool_path: Path, options: RestoreOptions) -> RestoreResult:
    backup_path = options.backup_path
    manifest = read_manifest(backup_path) if backup_path else None
    options = options._replace(pool_id=manifest.pool_id) if manifest else options
    secret_path = options.secret_path or (backup_path or pool_path) / layout.SECRET_FILE
    config_paths = [path / layout.CONFIG_FILE for path in (pool_path, backup_path) if path]
    config_path = next(filter(Path.exists, config_paths), None)
    config = convert_config(read_table(config_path), str(config_path)) if config_path else None
    async with create_session(_find_ca_file(pool_path, config)) as session:
        search = ArchiveSearch(read_secret(secret_path), session)
        archived = await _search_archive(search, pool_path, config, options)
        if archived and is_fork(archived, pool_path, backup_path):
            search.failures["the archive"] = "it is of a pool that has started again; use a backup"
            archived = None
        if archived and config_path != pool_path / layout.CONFIG_FILE:
            config_path, config = None, build_archived_config(archived, search)
        pool_id = manifest.pool_id if manifest else archived and archived.pool_id
        if not (config and pool_id):
            failures = "".join(f"; {url}: {text}" for url, text in search.failures.items())
            raise HearthlineError(f"no log archive was found{failures}")
        await _check_target(pool_path, pool_id, config, session)
        seen_round = await fetch_seen_round(StorageClient(config.storage_nodes, session=session))
        history = bound_lost_history(search, archived, manifest, seen_round, pool_path, options)
        backup = (manifest, backup_path) if manifest and backup_path else None
        uses_backup = bool(backup and (not archived or is_backup_later(search, archived, *backup)))
        if archived and history.is_complete:
            _check_storage_names(archived, config, pool_path)
        with _create_staging_directory(pool_path, config) as path:
            await restore_private_files(search, backup, pool_path, prefers_backup=uses_backup)
            if manifest:
                check_other_stored_files(manifest, pool_path)
            if archived and not uses_backup:
                files.write_atomically(path / layout.GENESIS_FILE, archived.genesis_json)
                await download_database(search, archived, path / DATABASE_FILE_NAME)
            elif backup_path:
                files.copy_file(backup_path / GENESIS_COPY, path / layout.GENESIS_FILE)
                files.copy_file(backup_path / DATABASE_FILE_NAME, path / DATABASE_FILE_NAME)
            if config_path:
                files.copy_file(config_path, path / layout.CONFIG_FILE)
            else:
                write_config(path / layout.CONFIG_FILE, config)
            inputs = PoolDirectory(path, secret_path=secret_path)
            state = _rebase_inputs(inputs, pool_path, history, backup_path)
            notes: list[str] = []
            if history.may_lack_blobs:
                outputs = await find_available_outputs(search, session, inputs, state, pool_path)
                state, notes = _replace_lost_outputs(inputs, state, outputs)
            blobs = _list_public_blobs(inputs, state, pool_path)
            await download_public_files(search, session, blobs, pool_path / layout.PUBLIC_DIRECTORY)
            if archived and history.is_complete:
                if not await search.write_fence(compute_fence(archived.progress)):
                    raise _ArchiveChangedError
                segments.adopt_logged_segments(
                    pool_path, state.list_all_segments(), state.batch_usage.used_counts
                )
            write_settlement_files(inputs, len(state.settled_rounds), pool_path)
            assignments = _install_state(inputs, state, pool_path, history, backup_path)
    notes += _list_notes(inputs, pool_path, assignments, search.object_store)
    if archived and (names := _list_changed_nodes(archived, inputs.config)):
        notes.append(f"pool.toml changes the URL, host, site or processes of {', '.join(names)}")
    if archived and not config_path and (names := list_rebuilt_nodes(archived, inputs.config)):
        notes.append(f"no source has the `listen` of {', '.join(names)}; check it in pool.toml")
    unproven_state = describe_state(archived) if archived and history.is_unproven else None
    result = _build_result(inputs, state, pool_path, history)
    return msgspec.structs.replace(result, unproven_state=unproven_state, notes=notes)


def _find_ca_file(pool_path: Path, config: PoolConfig | None) -> Path | None:
    if not (config and config.ca_file):
        return None
    if not (path := pool_path / config.ca_file).exists():
        raise HearthlineError(f"backups and archives hold no TLS files; provide {path} and retry")
    return path


async def _search_archive(
    search: ArchiveSearch, pool_path: Path, config: PoolConfig | None, options: RestoreOptions
) -> StateObject | None:
    urls = {node.name: node.url for node in config.storage_nodes} if config else {}
    search.add_directories(pool_path, urls)
    await search.add_nodes(options.storage_urls)
    if options.object_store:
        await search.add_bucket(options.object_store, options.pool_id)
    await search.add_nodes(urls.values())
    state = await search.find_state()
    is_doubtful = state is None or search.describe_doubt(state)
    if is_doubtful and config and config.object_store and not options.object_store:
        with suppress(HearthlineError):  # this machine may have no credentials
            await search.add_bucket(
                config.object_store, state.pool_id if state else options.pool_id
            )
        state = await search.find_state()
    return state


def _check_storage_names(archived: StateObject, config: PoolConfig, pool_path: Path) -> None:
    """An outdated pool.toml would drop an added node, or make a removed node's token valid."""
    logged_names = {get_configured_name(node) for node in archived.storage_nodes}
    if names := logged_names ^ {table.name for table in config.storage}:
        raise HearthlineError(
            f"{pool_path / layout.CONFIG_FILE} and the pool differ in the storage nodes "
            f"{', '.join(sorted(names))}. Correct the file, or move it away and name a storage "
            "node's URL; add or remove nodes after the restore"
        )


def _rebase_inputs(
    inputs: PoolDirectory, pool_path: Path, history: LostHistory, backup_path: Path | None
) -> PoolState:
    """Rewrite the staged database, with what `pool_path` records about the lost history."""
    for source in pool_path.glob(f"{SETTLEMENTS_DIRECTORY}/*.json"):
        files.copy_file(source, inputs.path / SETTLEMENTS_DIRECTORY / source.name)
    if not history.is_complete:
        segments.mark_lost_withdrawals(pool_path, backup_path)
        records = segments.read_segment_records(pool_path, ())
        key_paths = (backup_path or pool_path).glob(f"{layout.NODES_DIRECTORY}/*/key")
        history = history._replace(
            segments=[record.segment for record in records],
            job_batch_counts={
                job_id: item.batches_per_round
                for job_id, item in read_job_records(pool_path).items()
            },
            may_lack_records=segments.detect_lost_records(pool_path),
            withdrawn_roots={
                record.segment.held_out_root for record in records if record.is_withdrawal_lost
            },
            operator_keys=[get_public_key(load_key(path)) for path in key_paths],
        )
    return rebase_database(inputs, inputs.path / DATABASE_FILE_NAME, history)


def _replace_lost_outputs(
    inputs: PoolDirectory, state: PoolState, outputs: RoundOutputs | None
) -> tuple[PoolState, list[str]]:
    """Let the staged `state` continue from `outputs`. Return the new state, and what is lost."""
    number = state.final_round_number
    if outputs is None:
        return state, [f"no source has the model of round {number}, or an earlier one"]
    if (outputs.model, outputs.velocity) == (state.model, state.velocity):
        return state, []
    note = f"no source has the velocity of round {number}, so the momentum starts again"
    if outputs.model != state.model:
        start = f"that of round {outputs.round_number}" if outputs.round_number else "the first"
        note = (
            f"no source has the model of round {number}, so training continues from {start}. The "
            "ledger keeps the later rounds; pay that awaits their audits may need last_waived_round"
        )
    # `verify` accepts other outputs only after a skipped round number.
    history = LostHistory(
        max(state.next_round_number - 1, number + 1),
        is_complete=True,
        keeps_credentials=True,
        outputs=(outputs.model, outputs.velocity),
    )
    return rebase_database(inputs, inputs.path / DATABASE_FILE_NAME, history), [note]


def _list_public_blobs(inputs: PoolDirectory, state: PoolState, pool_path: Path) -> list[BlobRef]:
    """Return the public files that the operator's commands read."""
    records = segments.read_segment_records(pool_path, ())
    jobs = (
        *state.list_jobs(inputs.genesis),
        *(item.job for item in read_job_records(pool_path).values()),
    )
    blobs = [blob for job in jobs for blob in job.model_blobs]
    for segment in (*state.list_all_segments(), *(record.segment for record in records)):
        blobs += segment.public_blobs
    return blobs


def _install_state(
    inputs: PoolDirectory,
    state: PoolState,
    pool_path: Path,
    history: LostHistory,
    backup_path: Path | None,
) -> list[str]:
    """Write the genesis record last, because no node starts without it.

    Return the assignments that have changed the parameters in pool.toml.
    """
    if not (config_path := pool_path / layout.CONFIG_FILE).exists():
        files.copy_file(inputs.config_path, config_path)
    assignments = reset_job_parameters(inputs, state, pool_path, is_complete=history.is_complete)
    record = read_operator_record(path for path in (pool_path, backup_path) if path)
    # The versions of a lost history must not outrank those of the restored pool.
    version = min(record.log_version, Progress(state.next_round_number).format_version(0))
    ended_stakes = select_ended_stakes(state.stakes)
    record = msgspec.structs.replace(record, log_version=version, ended_stakes=ended_stakes)
    write_operator_record(pool_path, record)
    if not history.is_complete:
        remove_archived_versions(pool_path)
    versions = {node.name: node.token_version for node in state.storage_nodes}
    for table in inputs.config.storage:
        if table.token_version != versions[table.name]:
            write_token_version(config_path, table.name, versions[table.name])
    if not (pool_path / layout.SECRET_FILE).exists():
        secret_text = f"{inputs.secret.hex()}\n".encode()
        files.write_atomically(pool_path / layout.SECRET_FILE, secret_text, 0o600)
    logged, nodes = CoordinatorList.from_log(state.membership), inputs.config.coordinators
    is_later = logged.version > (inputs.config.coordinators_version or 0)
    if is_later and len(nodes) > 1 and set(nodes) <= set(logged.merge_nodes(inputs.config)):
        nodes = logged.nodes  # some have joined since
    write_coordinators(config_path, CoordinatorList(logged.version, nodes))
    for node in nodes:
        path = pool_path / layout.NODES_DIRECTORY / node.name / DATABASE_FILE_NAME
        files.copy_file(inputs.path / DATABASE_FILE_NAME, path)
    files.copy_file(inputs.path / layout.GENESIS_FILE, pool_path / layout.GENESIS_FILE)
    return assignments


def _list_changed_nodes(archived: StateObject, config: PoolConfig) -> list[str]:
    logged, configured = (
        {(get_configured_name(node), node.url, node.host, node.site) for node in nodes}
        for nodes in (archived.storage_nodes, config.storage_nodes)
    )
    return sorted({name for name, *_ in logged ^ configured})


def _list_notes(
    inputs: PoolDirectory,
    pool_path: Path,
    assignments: list[str],
    object_store: ObjectStoreConfig | None,
) -> list[str]:
    notes = []
    if assignments:
        notes.append(f"pool.toml now has the restored job's {', '.join(assignments)}")
    if object_store and not inputs.config.object_store:
        notes.append(f"pool.toml lacks the storage nodes' [object_store] {object_store.bucket}")
    if paths := sorted(pool_path.glob(layout.KEY_PATTERNS[1])):
        notes.append(f"nodes have had other keys, which are in {', '.join(map(str, paths))}")
    return notes


def _build_result(
    inputs: PoolDirectory, state: PoolState, pool_path: Path, history: LostHistory
) -> RestoreResult:
    usage, roots = (
        state.batch_usage,
        {segment.held_out_root for segment in state.list_all_segments()},
    )
    skip_counts = [count for root, count in usage.used_counts.items() if root not in roots]
    return RestoreResult(
        state.final_round_number,
        state.next_round_number,
        history.is_complete,
        state.forecast_round_count(state.list_jobs(inputs.genesis)[-1].model),
        max([usage.lost_batch_count, *skip_counts]),
        sorted(key for key, stake in state.stakes.items() if stake.unconfirmed),
        list_missing_files(inputs, state, pool_path),
        list_missing_keys(inputs, state, pool_path),
    )


async def _check_target(
    pool_path: Path, pool_id: Digest, config: PoolConfig, session: aiohttp.ClientSession
) -> None:
    """Raise if `pool_path` has another pool or a coordinator's data, or if a coordinator runs."""
    if (pool_path / layout.GENESIS_FILE).exists() and PoolDirectory(pool_path).pool_id != pool_id:
        raise HearthlineError(f"{pool_path} holds another pool than {pool_id}")
    for node in config.coordinators:
        directory = pool_path / layout.NODES_DIRECTORY / node.name
        if _has_coordinator_data(pool_path, directory):
            raise HearthlineError(
                f"{directory} holds coordinator data that may be newer than the backup or the "
                "archive; move it elsewhere to restore anyway"
            )

    urls = config.coordinator_urls
    answers = await asyncio.gather(*(is_node_running(session, url) for url in urls))
    for url, has_answered in zip(urls, answers, strict=True):
        if has_answered:
            raise HearthlineError(f"the coordinator at {url} is running; stop it first")


def _has_coordinator_data(pool_path: Path, directory: Path) -> bool:
    """Return whether `directory` has anything but the output of an interrupted restore."""
    if not directory.exists():
        return False
    paths = {path for path in directory.iterdir() if not path.match(".*.partial")}
    staged_path = pool_path / _STAGING_DIRECTORY / DATABASE_FILE_NAME
    if paths == {directory / DATABASE_FILE_NAME} and staged_path.exists():
        return files.compute_file_digest(paths.pop()) != files.compute_file_digest(staged_path)
    return bool(paths)


def _remove_unfinished_restore(pool_path: Path, config: PoolConfig) -> None:
    """Delete the staging directory, and the copies of its database that no coordinator has used."""
    if (pool_path / _STAGING_DIRECTORY).exists():
        for node in config.coordinators:
            directory = pool_path / layout.NODES_DIRECTORY / node.name
            if not _has_coordinator_data(pool_path, directory):
                files.remove_temporary_files(directory)
                (directory / DATABASE_FILE_NAME).unlink(missing_ok=True)
        shutil.rmtree(pool_path / _STAGING_DIRECTORY)
    files.remove_temporary_files(pool_path)


@contextmanager
def _create_staging_directory(pool_path: Path, config: PoolConfig) -> Iterator[Path]:
    directory = pool_path / _STAGING_DIRECTORY
    pool_path.mkdir(parents=True, exist_ok=True)
    with files.acquire_lock(pool_path / "restore.lock"):
        _remove_unfinished_restore(pool_path, config)
        directory.mkdir(0o700)
        try:
            yield directory
        except BaseException:
            _remove_unfinished_restore(pool_path, config)
            raise
        shutil.rmtree(directory)
