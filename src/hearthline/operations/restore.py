"""Restores a pool from a backup, and skips every round that the lost pool may have opened."""

import asyncio
import itertools
import shutil
import time
from collections.abc import Container, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import HEALTH_DETAILS_PATH
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.restore import LaterChanges, build_restore_point, rebase_database
from hearthline.operations.administration import StorageReport, fetch_storage_reports
from hearthline.operations.backup import (
    GENESIS_COPY,
    STORE_PATTERNS,
    Manifest,
    copy_file,
    read_manifest,
    write_manifest,
)
from hearthline.pool.config import PoolConfig, read_config
from hearthline.pool.config_editing import write_token_version
from hearthline.pool.directory import (
    CONFIG_FILE,
    GENESIS_FILE,
    NODES_DIRECTORY,
    SECRET_FILE,
    PoolDirectory,
)
from hearthline.pool.files import (
    acquire_lock,
    check_stored_file,
    compute_file_digest,
    remove_temporary_files,
)
from hearthline.pool.keys import load_key
from hearthline.pool.segments import mark_lost_withdrawals, read_segment_records
from hearthline.pool.settlement_files import SETTLEMENTS_DIRECTORY, UNREPORTED_SUFFIX
from hearthline.pool.usage_limits import (
    RestorePoint,
    UsageLimit,
    build_usage_limit,
    read_usage_limits,
    record_usage_limit,
)
from hearthline.protocol.crypto import PublicKey, get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import compute_write_quorum
from hearthline.protocol.scoring.measurements import MAX_GRADIENT_BATCH_COUNT
from hearthline.timing import REQUEST_TIMEOUT_S

_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
_STAGING_DIRECTORY = ".restore"


class RestoreResult(msgspec.Struct, frozen=True):
    """The rounds between the two round numbers are skipped."""

    final_round_number: int
    next_round_number: int
    has_change_records: bool  # False if changes after the backup are unknown
    future_skip_count: int  # the most held-out batches of each segment that is not published yet
    unconfirmed_keys: list[PublicKey]  # whose stakes need `ConfirmStakes`


async def restore_backup(
    backup_path: Path,
    pool_path: Path,
    last_opened_round: int | None = None,
    keep_addresses: bool = False,
    assume_no_changes: bool = False,
    reuse_held_out: bool | None = None,
) -> RestoreResult:
    """Restore into `pool_path`: a new directory, or the pool's own without coordinator data.

    Intact files are kept, pool.toml included. Without `last_opened_round`, the storage nodes that
    have run since the backup tell it, or else the backup's age bounds it; a bound that would skip
    over half of the held-out data is refused.
    Unless `keep_addresses`, payout addresses, storage tokens and
    stakes are revoked and the pool is paused. With `assume_no_changes`, `pool_path` counts as a
    complete record of changes. Without such a record, `reuse_held_out` must state whether the
    backup's parameters and data bound what the lost rounds used.
    """
    manifest, now_ms = read_manifest(backup_path), time.time_ns() // 10**6
    config_path = pool_path / CONFIG_FILE
    config = read_config(config_path if config_path.exists() else backup_path / CONFIG_FILE)
    _check_target(manifest, pool_path, config)
    final_round = manifest.final_round_number
    limits = read_usage_limits(pool_path, final_round)
    # Earlier releases record no `backup_digest`.
    # Only the backup's own directory has an entry for its round before any later restore's.
    original_limits = itertools.takewhile(
        lambda limit: not limit.restore_point or limit.round_number == final_round, limits
    )
    round_numbers = {limit.round_number for limit in original_limits}
    is_own_backup = manifest.files[DATABASE_FILE_NAME] in {limit.backup_digest for limit in limits}
    has_records = assume_no_changes or is_own_backup or final_round in round_numbers
    point = next((limit.restore_point for limit in reversed(limits) if limit.restore_point), None)
    points = [item for item in (point, manifest.restore_point) if item]
    if point and point.next_round_number > manifest.opened_round_number:
        manifest = _advance_manifest(manifest, point)
    limits.append(build_usage_limit(final_round, config.parameters))
    if not config_path.exists():
        copy_file(backup_path / CONFIG_FILE, config_path)
    reports = await _probe_nodes(read_config(config_path))
    # A coordinator that has started without its data opens round 1 too, and a storage node that
    # has restarted since the backup may have seen only the rounds of that coordinator.
    min_round = max(2, manifest.opened_round_number)
    names = {
        name
        for name, report in reports.items()
        if report.round_number >= min_round and report.instance_id in manifest.storage_instance_ids
    }
    is_estimated = last_opened_round is None and not _covers_write_quorums(config, names)
    if reuse_held_out is None and not (has_records or keep_addresses):
        raise HearthlineError(
            f"{pool_path} has no record of changes after the backup; restore in the directory from "
            "which you ran the pool. If that is lost, pass --keep-held-out if since the backup you "
            "have not withdrawn data, shortened commit_window_ms, raised gradient_batch_count or "
            "restored another backup, and --discard-held-out otherwise"
        )
    if (are_batches_lost := reuse_held_out is False) and is_estimated:
        raise HearthlineError(
            "after unknown changes, the backup's age does not bound the lost rounds; pass "
            "--last-opened-round with the last round number in the logs of the lost pool plus 1"
        )
    last_opened_round = max(
        compute_round_bound(manifest, limits, now_ms) if is_estimated else last_opened_round or 0,
        manifest.opened_round_number,
        *(limit.round_number for limit in limits),
        *(max(item.round_number, item.highest_round_number) + 1 for item in reports.values()),
    )
    _copy_missing_files(manifest, backup_path, pool_path)
    mark_lost_withdrawals(pool_path, backup_path)
    batch_count = max(limit.gradient_batch_count for limit in limits)
    changes = LaterChanges(
        gradient_batch_count=MAX_GRADIENT_BATCH_COUNT if are_batches_lost else batch_count,
        segments=[record.segment for record in read_segment_records(pool_path, ())],
        is_complete=assume_no_changes or (has_records and not are_batches_lost),
        are_batches_lost=are_batches_lost,
        is_round_estimated=is_estimated,
        restore_points=points[:1] if point == manifest.restore_point else points,
    )
    keys = [get_public_key(load_key(path)) for path in backup_path.glob(f"{NODES_DIRECTORY}/*/key")]
    with _copy_restore_inputs(backup_path, pool_path) as inputs:
        path = inputs.path / DATABASE_FILE_NAME
        state = rebase_database(inputs, path, last_opened_round + 1, keep_addresses, changes, keys)
        # Later restores, of any backup here or of this one anywhere, must skip the new rounds too.
        point = build_restore_point(state, now_ms)
        write_manifest(
            backup_path, replace(_advance_manifest(manifest, point), restore_point=point)
        )
        limit = build_usage_limit(state.next_round_number, state.parameters)
        record_usage_limit(pool_path, replace(limit, restore_point=point))
        versions = {node.name: node.token_version for node in state.storage_nodes}
        for table in config.storage:
            if table.token_version != versions[table.name]:
                write_token_version(config_path, table.name, versions[table.name])
        for node in config.coordinators:
            copy_file(path, pool_path / NODES_DIRECTORY / node.name / DATABASE_FILE_NAME)
        copy_file(backup_path / GENESIS_COPY, pool_path / GENESIS_FILE)
    usage, roots = state.batch_usage, {segment.held_out_root for segment in state.data}
    skip_counts = [count for root, count in usage.used_counts.items() if root not in roots]
    skip_count = max([sum(lost.batch_count for lost in usage.lost_batches), *skip_counts])
    unconfirmed_keys = sorted(key for key, stake in state.stakes.items() if stake.unconfirmed)
    return RestoreResult(
        final_round, state.next_round_number, has_records, skip_count, unconfirmed_keys
    )


def _copy_missing_files(manifest: Manifest, backup_path: Path, pool_path: Path) -> None:
    """Copy the files that `pool_path` lacks, or that do not match their digests."""
    for pattern in STORE_PATTERNS:
        for path in pool_path.glob(pattern):
            if (name := path.relative_to(pool_path).as_posix()) not in manifest.files:
                check_stored_file(path)
            elif compute_file_digest(path) != path.name:
                copy_file(backup_path / name, path)
    # A directory with a settlement's JSON file knows whether it has reported that settlement, so
    # the marker is copied only before that file.
    for name in sorted(manifest.files.keys() - {DATABASE_FILE_NAME, GENESIS_COPY}, reverse=True):
        path = pool_path / name
        is_outdated = path.suffix == UNREPORTED_SUFFIX and path.with_suffix(".json").exists()
        if not (path.exists() or is_outdated):
            copy_file(backup_path / name, path)


def _advance_manifest(manifest: Manifest, point: RestorePoint) -> Manifest:
    number, time_ms = point.next_round_number, point.unix_time_ms
    return replace(manifest, opened_round_number=number, unix_time_ms=time_ms)


def compute_round_bound(manifest: Manifest, limits: Sequence[UsageLimit], now_ms: int) -> int:
    """Return the last round that can have opened by `now_ms`: each lasts its commit window."""
    elapsed_ms = now_ms - manifest.unix_time_ms
    if elapsed_ms < 0:
        raise HearthlineError(
            "this machine's clock is earlier than the backup; correct it, or pass "
            "--last-opened-round"
        )
    window_ms = min(manifest.commit_window_ms, *(limit.commit_window_ms for limit in limits))
    return manifest.opened_round_number + elapsed_ms // window_ms + 2  # one round for clock skew


def _covers_write_quorums(config: PoolConfig, names: Container[str]) -> bool:
    """Return whether the storage nodes other than `names` are on too few hosts to end a round."""
    hosts = {node.name: node.host or node.name for node in config.storage_nodes}
    quorum = compute_write_quorum(config.parameters.replica_count, len(set(hosts.values())))
    return len({host for name, host in hosts.items() if name not in names}) < quorum


def _check_target(manifest: Manifest, pool_path: Path, config: PoolConfig) -> None:
    if (pool_path / GENESIS_FILE).exists() and PoolDirectory(pool_path).pool_id != manifest.pool_id:
        raise HearthlineError(f"{pool_path} holds another pool than {manifest.pool_id}")
    for node in config.coordinators:
        directory = pool_path / NODES_DIRECTORY / node.name
        if _has_coordinator_data(pool_path, directory):
            raise HearthlineError(
                f"{directory} holds coordinator data that may be newer than the backup; "
                "move it elsewhere to restore anyway"
            )


def _has_coordinator_data(pool_path: Path, directory: Path) -> bool:
    """Return whether `directory` has anything but the output of an interrupted restore."""
    if not directory.exists():
        return False
    paths = {path for path in directory.iterdir() if not path.match(".*.partial")}
    staged_path = pool_path / _STAGING_DIRECTORY / DATABASE_FILE_NAME
    if paths == {directory / DATABASE_FILE_NAME} and staged_path.exists():
        return compute_file_digest(paths.pop()) != compute_file_digest(staged_path)
    return bool(paths)


def _remove_unfinished_restore(pool_path: Path) -> None:
    """Delete the staging directory, and the copies of its database that no coordinator has used."""
    if (pool_path / _STAGING_DIRECTORY).exists():
        for node in read_config(pool_path / CONFIG_FILE).coordinators:
            directory = pool_path / NODES_DIRECTORY / node.name
            if not _has_coordinator_data(pool_path, directory):
                remove_temporary_files(directory)
                (directory / DATABASE_FILE_NAME).unlink(missing_ok=True)
        shutil.rmtree(pool_path / _STAGING_DIRECTORY)
    remove_temporary_files(pool_path)


async def _probe_nodes(config: PoolConfig) -> dict[str, StorageReport]:
    """Raise if a coordinator is running. Return the report of each running storage node."""
    if config.ca_file and not Path(config.ca_file).exists():
        raise HearthlineError(f"backups hold no TLS files; provide {config.ca_file} and retry")
    async with create_session(config.ca_file) as session:

        async def is_running(url: str) -> bool:
            try:
                async with session.get(f"{url}/healthz", timeout=_PROBE_TIMEOUT) as response:
                    return response.content_type == "application/json"  # unlike a proxy's error
            except (aiohttp.ClientError, OSError):
                return False

        urls = config.coordinator_urls
        for url, answered in zip(urls, await asyncio.gather(*map(is_running, urls)), strict=True):
            if answered:
                raise HearthlineError(f"the coordinator at {url} is running; stop it first")
        storage = StorageClient(config.storage_nodes, session=session)
        # Without a coordinator, every node is unhealthy. Earlier releases have only `/healthz`.
        reports = await fetch_storage_reports(storage, storage.urls, HEALTH_DETAILS_PATH)
        reports |= await fetch_storage_reports(storage, storage.urls.keys() - reports.keys())
    return {name: report for name, report in reports.items() if report.round_number}


@contextmanager
def _copy_restore_inputs(backup_path: Path, pool_path: Path) -> Iterator[PoolDirectory]:
    """Yield a temporary pool directory with the backup's database and all settlement files."""
    directory = pool_path / _STAGING_DIRECTORY
    with acquire_lock(pool_path / "restore.lock"):
        _remove_unfinished_restore(pool_path)
        directory.mkdir(0o700)
        try:
            copy_file(backup_path / GENESIS_COPY, directory / GENESIS_FILE)
            copy_file(pool_path / CONFIG_FILE, directory / CONFIG_FILE)
            copy_file(backup_path / DATABASE_FILE_NAME, directory / DATABASE_FILE_NAME)
            for source in pool_path.glob(f"{SETTLEMENTS_DIRECTORY}/*.json"):
                copy_file(source, directory / SETTLEMENTS_DIRECTORY / source.name)
            yield PoolDirectory(directory, secret_path=backup_path / SECRET_FILE)
        except BaseException:
            _remove_unfinished_restore(pool_path)
            raise
        shutil.rmtree(directory)
