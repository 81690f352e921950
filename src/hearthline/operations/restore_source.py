"""Chooses the later of the log archive and a backup, and bounds what can have followed it."""

from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.log_archive_formats import (
    OpenRound,
    StateObject,
    parse_progress,
    read_round_slots,
)
from hearthline.coordinator.restore import HeldOutPolicy, LostHistory
from hearthline.operations.archive_search import ArchiveSearch
from hearthline.operations.backup import Manifest, open_backup_database, read_log_index
from hearthline.pool.archived_versions import read_archived_version
from hearthline.pool.log_archive import FIRST_VERSION, get_log_version
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.pool.operator_record import read_operator_record
from hearthline.pool.settlement_files import find_last_settlement_number
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError


class RestoreOptions(NamedTuple):
    """Where to look besides the pool directory, and what to assume without a complete archive."""

    backup_path: Path | None = None
    storage_urls: tuple[str, ...] = ()
    object_store: ObjectStoreConfig | None = None
    pool_id: Digest | None = None  # spares the search of the whole bucket
    secret_path: Path | None = None
    is_archive_current: bool = False  # stated by the operator, where the copies do not prove it
    last_opened_round: int | None = None
    is_planned_move: bool = False  # nothing followed the backup, and no disk is rolled back
    held_out_policy: HeldOutPolicy = HeldOutPolicy.DISCARD


def is_fork(archived: StateObject, pool_path: Path, backup_path: Path | None) -> bool:
    """Return whether the archive is of a pool that has started again from empty disks."""
    recorded = read_operator_record([pool_path]).final_round
    slots = {recorded.number: f"round-{recorded.number}-{recorded.body_digest[:16]}"}
    if backup_path:
        with open_backup_database(backup_path / DATABASE_FILE_NAME) as connection:
            slots |= read_round_slots(connection, archived.progress.final_round_number)
    archived_slots = archived.ledger.round_slots
    return any(archived_slots.get(number, slot) != slot for number, slot in slots.items())


def is_backup_later(
    search: ArchiveSearch, archived: StateObject, manifest: Manifest, backup_path: Path
) -> bool:
    """Return whether the backup has every log record whose effect the archive has."""
    progress = replace(
        archived.progress,
        next_round_number=manifest.opened_round_number + 1,
        storage_version=manifest.storage_version or archived.progress.storage_version,
        final_round_number=manifest.final_round_number,
    )
    version = progress.format_version(read_log_index(backup_path / DATABASE_FILE_NAME))
    return progress >= archived.progress and version >= get_log_version(search.list_versions())


def bound_lost_history(
    search: ArchiveSearch,
    archived: StateObject | None,
    manifest: Manifest | None,
    seen_round: int,
    pool_path: Path,
    options: RestoreOptions,
) -> LostHistory:
    """Return what may have followed the later of `archived` and the backup, or raise."""
    directories = [path for path in (pool_path, options.backup_path) if path]
    record = read_operator_record(directories)
    head_version = read_archived_version(pool_path)
    log_version = get_log_version(search.list_versions())
    recorded_round = parse_progress(record.log_version or FIRST_VERSION).next_round_number - 1
    seen_round = max(seen_round, search.seen_round_number, recorded_round)
    last_round = options.last_opened_round
    problem = "no storage node or bucket that answers has this pool's archive"
    remedy = "Start all storage nodes and retry"
    if archived is not None:
        next_round = archived.progress.next_round_number
        min_round = max(
            seen_round, manifest.opened_round_number if manifest else 0, last_round or 0
        )
        settlement_count = max(map(find_last_settlement_number, directories))
        doubt = search.describe_doubt(archived, trusts_disks=options.is_planned_move)
        # Only a directory in which a coordinator ran until the end rules out a device's snapshot,
        # and a node that was removed while it was stopped. With `last_round`, the operator doubts.
        head_round = parse_progress(head_version or FIRST_VERSION).next_round_number
        is_recent = head_version and head_round + 1 >= next_round
        is_intact = is_recent and last_round is None and search.has_original_disks(archived)
        if min_round > next_round:
            problem = f"it ends before round {next_round}, but {min_round} has opened"
        elif settlement_count > len(archived.ledger.settlement_slots):
            problem = f"it ends before settlement {settlement_count}"
        elif record.log_version > log_version:
            problem = "an operator's command has seen a later state of it"
        elif doubt and not (is_intact or options.is_archive_current):
            problem = doubt
            remedy = (
                f"The latest state is {describe_state(archived)}. Pass --archive-is-current if "
                "these copies were written until the pool stopped and no disk was rolled back. "
                "Otherwise, start any stopped storage nodes and retry"
            )
        elif head_version > log_version:
            problem = "a coordinator has archived a later state; these are rolled-back or lagging"
        else:
            return LostHistory(
                next_round,
                is_complete=True,
                is_unproven=doubt is not None,
                keeps_credentials=True,
                may_lack_blobs=search.may_lack_blobs(archived),
                open_round=archived.open_round,
            )
    if last_round is None:
        raise HearthlineError(
            f"the log archive does not tell which rounds have opened: {problem}. {remedy}. "
            "If they are lost, name the bucket as s3://BUCKET, or pass "
            "--last-opened-round with the highest round number in the nodes' logs or in the output "
            "of an earlier restore, plus 1"
        )
    policy = HeldOutPolicy.NO_LATER_DATA if options.is_planned_move else options.held_out_policy
    return LostHistory(
        max(last_round if last_round >= seen_round else seen_round + 1, search.fenced_round_number),
        keeps_credentials=options.is_planned_move,
        held_out_policy=policy,
        open_round=archived.open_round if archived else OpenRound(),
        operator_record=record,
        may_lack_blobs=True,
    )


def describe_state(archived: StateObject) -> str:
    """Return the time, final round and settlements of `archived`, for the operator to check."""
    time = datetime.fromtimestamp(archived.unix_time_s, UTC)
    return (
        f"of {time:%Y-%m-%d %H:%M:%S} UTC, with final round "
        f"{archived.progress.final_round_number} and {len(archived.ledger.settlement_slots)} "
        "settlement(s)"
    )
