"""The operator's private record of each data segment, against which new data is deduplicated."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from hearthline.pool.directory import (
    CORPUS_DIRECTORY,
    HELD_OUT_DIRECTORY,
    PUBLIC_DIRECTORY,
)
from hearthline.pool.directory_stamp import DirectoryStamp
from hearthline.pool.files import write_atomically
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment

_DATA_SOURCE_FILE = "data-source"
_OWN_DIRECTORY_FILE = "own-directory"
_LOST_RECORDS_FILE = "may-lack-records"


class WithdrawalStart(msgspec.Struct, frozen=True):
    """Bounds on a segment's last batches before `round_number`, the first that was not final."""

    round_number: int
    min_unused_count: int
    max_nonfinal_count: int


class SegmentRecord(msgspec.Struct, frozen=True):
    """A segment and the fingerprints of its documents."""

    segment: DataSegment
    fingerprints: bytes  # little-endian 64-bit integers
    segment_index: int
    fields: tuple[str, ...]  # with `text_unit`, how its files were split into documents
    text_unit: str
    answer_field: str | None = None
    # A conversation's fingerprint covers its rendered text in 1, and omits its reasoning in 2.
    format_version: Literal[1, 2, 3] = 3
    private_batch_count: int = 0  # of a withdrawn segment: its last batches, which no round used
    final_batch_count: int = 0  # and its first batches, which no open round can use
    withdrawal_start: WithdrawalStart | None = None  # until both counts are computed from it
    is_withdrawal_lost: bool = False  # from a restore until the operator repeats `withdraw-data`
    # "pending" until `add-data` has logged it. A restore turns "pending" into "unknown".
    publication: Literal["complete", "pending", "unknown"] = "complete"
    held_out_share: float | None = None  # of segment 0, for later ones; None up to release 0.4.0
    held_out_fingerprints: bytes | None = None  # a subset; None up to release 0.4.0
    job_id: Digest | None = None  # the `held_out_digest` of its job's segment 0; None in job 1
    shared_roots: tuple[Digest, ...] = ()  # of other jobs' segments whose held-out text it may have
    has_reused_text: bool = False  # it holds out text that another job may disclose
    prior_lost_batch_count: int = 0  # of the lost rounds that, by `--never-added`, lacked its text

    @property
    def is_cancelled(self) -> bool:
        """Whether it was withdrawn before any log had it, so that none of its text is public."""
        return self.publication == "pending" and self.segment.is_withdrawn

    @property
    def excludes_documents(self) -> bool:
        """Whether `add-data` skips the segment's documents as duplicates."""
        return self.is_withdrawal_lost or not self.segment.is_withdrawn


def get_record_path(pool_path: Path, segment: DataSegment) -> Path:
    """Return the path of the record of `segment`."""
    return pool_path / CORPUS_DIRECTORY / f"{segment.held_out_digest}.json"


def _read_record(path: Path) -> SegmentRecord:
    try:
        return msgspec.json.decode(path.read_bytes(), type=SegmentRecord)
    except msgspec.DecodeError as error:
        raise HearthlineError(f"{path} is corrupt ({error}); copy it from a backup") from error


def write_segment_record(pool_path: Path, record: SegmentRecord) -> None:
    """Create or replace the record of `record.segment`."""
    path = get_record_path(pool_path, record.segment)
    write_atomically(path, msgspec.json.encode(record), mode=0o600)


def has_segment_files(pool_path: Path, segment: DataSegment) -> bool:
    """Return whether the pool directory has the training file and held-out file of `segment`."""
    has_training = (pool_path / PUBLIC_DIRECTORY / segment.training.digest).exists()
    return has_training and (pool_path / HELD_OUT_DIRECTORY / segment.held_out_digest).exists()


def find_segment_record(pool_path: Path, segment: DataSegment) -> SegmentRecord | None:
    """Return the record of `segment`, if the pool directory has it."""
    return _read_record(path) if (path := get_record_path(pool_path, segment)).exists() else None


def mark_segment_withdrawn(
    pool_path: Path,
    segment: DataSegment,
    private_batch_count: int = 0,
    final_batch_count: int = 0,
) -> None:
    """Record the withdrawal of `segment`, so that the restore of a backup repeats it."""
    if record := find_segment_record(pool_path, segment):
        record = replace(
            record,
            segment=replace(segment, is_withdrawn=True),
            private_batch_count=private_batch_count,
            final_batch_count=final_batch_count,
            withdrawal_start=None,
        )
        write_segment_record(pool_path, record)


def mark_segment_never_added(pool_path: Path, segment: DataSegment, lost_batch_count: int) -> None:
    """Record that the rounds lost so far, with `lost_batch_count` batches, lacked `segment`."""
    if lost_batch_count and (record := find_segment_record(pool_path, segment)):
        write_segment_record(pool_path, replace(record, prior_lost_batch_count=lost_batch_count))


def count_skipped_batches(pool_path: Path, segment: DataSegment, lost_batch_count: int) -> int:
    """Return how many batches of the unlogged `segment` may not be fresh.

    After a false `--never-added`, the same files give the same batches, of which lost rounds have
    disclosed the first. The statement therefore only limits their skip to half of the segment.
    """
    record = find_segment_record(pool_path, segment)
    if record and record.has_reused_text:  # only `reuse_held_out` then draws them
        return segment.held_out_batch_count
    prior_count = min(lost_batch_count, record.prior_lost_batch_count if record else 0)
    return lost_batch_count - prior_count + min(prior_count, segment.held_out_batch_count // 2)


def mark_segments_logged(pool_path: Path, logged: Sequence[DataSegment]) -> None:
    """Record that the additions of `logged` are complete, also if their commands did not end."""
    for segment in logged:
        if (record := find_segment_record(pool_path, segment)) and record.publication != "complete":
            write_segment_record(pool_path, replace(record, publication="complete"))


def _list_shared_roots(records: Sequence[SegmentRecord]) -> set[Digest]:
    """A lost job has disclosed these segments' text in its own order, which no skip covers."""
    return {
        root for item in records for root in item.shared_roots if root != item.segment.held_out_root
    }


def stamp_data_source(pool_path: Path) -> None:
    """Record that the operator has added data or a job from `pool_path`, and not from a copy."""
    _stamp_file(pool_path / _DATA_SOURCE_FILE)


def stamp_own_directory(pool_path: Path) -> None:
    """Record that the operator still uses `pool_path`, unless it is only a copy for backups."""
    if DirectoryStamp(pool_path / _DATA_SOURCE_FILE).is_valid:
        _stamp_file(pool_path / _OWN_DIRECTORY_FILE)


def _stamp_file(path: Path) -> None:
    path.touch()
    DirectoryStamp(path).mark_valid()


def detect_lost_records(pool_path: Path) -> bool:
    """Return whether this or an earlier incomplete restore ran in a new directory or a copy."""
    marker_path = pool_path / CORPUS_DIRECTORY / _LOST_RECORDS_FILE  # so that it is archived
    if not DirectoryStamp(pool_path / _OWN_DIRECTORY_FILE).is_valid:
        write_atomically(marker_path, b"A restore may have lost records of this directory.\n")
    return marker_path.exists()


def mark_lost_withdrawals(pool_path: Path, backup_path: Path | None) -> None:
    """Keep a repeated `add-data` from adding documents that were withdrawn after the backup.

    The lost log may have had a segment that is pending in this copy of its record.
    """
    shared_roots = _list_shared_roots(records := read_segment_records(pool_path, ()))
    for record in records:
        if record.is_cancelled:
            continue
        if record.publication == "pending":
            record = replace(record, publication="unknown")
            write_segment_record(pool_path, record)
        if record.segment.held_out_root in shared_roots:
            record = replace(record, segment=replace(record.segment, is_withdrawn=True))
        if record.segment.is_withdrawn:
            saved = find_segment_record(backup_path, record.segment) if backup_path else None
            is_lost = record.is_withdrawal_lost or not saved or saved.excludes_documents
            # `withdrawal_start` bounds nothing without the openings of the lost rounds.
            marked = replace(record, is_withdrawal_lost=is_lost, withdrawal_start=None)
            write_segment_record(pool_path, marked)


def adopt_logged_segments(
    pool_path: Path, logged: Sequence[DataSegment], used_counts: Mapping[Digest, int]
) -> None:
    """Make the records agree with the `logged` segments of a restore that has lost no command.

    `used_counts` has the `held_out_root` of each segment that an earlier restore may have lost.
    """
    logged_segments = {segment.held_out_digest: segment for segment in logged}
    shared_roots = _list_shared_roots(records := read_segment_records(pool_path, ()))
    for record in records:
        # `withdrawal_start` bounds nothing without the openings of the lost rounds.
        record = replace(record, withdrawal_start=None)
        if segment := logged_segments.get(record.segment.held_out_digest):
            record = replace(record, segment=segment, publication="complete")
        elif record.is_cancelled:
            continue
        elif used_counts.get(root := record.segment.held_out_root) and root in shared_roots:
            segment = replace(record.segment, is_withdrawn=True)
            record = replace(record, segment=segment, publication="unknown")
        elif record.publication == "pending" and used_counts.get(root):
            record = replace(record, publication="unknown")
        elif record.publication == "pending" and not has_segment_files(pool_path, record.segment):
            get_record_path(pool_path, record.segment).unlink()  # none of its text is public
            continue
        write_segment_record(pool_path, record)


def list_numbered_segments(pool_path: Path, logged: Sequence[DataSegment]) -> list[DataSegment]:
    """Return `logged` and the withdrawn segments that a restore has lost, by original number."""
    segments, digests = list(logged), {segment.held_out_digest for segment in logged}
    for record in list_job_segments(pool_path, logged):
        is_lost = record.segment.is_withdrawn and record.segment.held_out_digest not in digests
        if is_lost and record.segment_index <= len(segments):
            segments.insert(record.segment_index, record.segment)
    return segments


def list_job_segments(pool_path: Path, logged: Sequence[DataSegment]) -> list[SegmentRecord]:
    """Return the stored records of the job whose logged segments are `logged`."""
    first = find_segment_record(pool_path, logged[0])
    job_id = first.job_id if first else None
    return [record for record in read_segment_records(pool_path, ()) if record.job_id == job_id]


def read_segment_records(pool_path: Path, logged: Sequence[DataSegment]) -> list[SegmentRecord]:
    """Return the records of the `logged` segments, in their logged state, and then any others.

    Those are of the job of `logged`, or of all jobs if it is empty.
    """
    records = {}
    for path in sorted((pool_path / CORPUS_DIRECTORY).glob("*.json")):
        record = _read_record(path)
        records[record.segment.held_out_digest] = record
    ordered = []
    for index, segment in enumerate(logged):
        if segment.held_out_digest not in records:
            raise HearthlineError(
                f"{pool_path / CORPUS_DIRECTORY} has no record of data segment {index}; run this "
                "command in the pool directory from which that data was added"
            )
        ordered.append(replace(records.pop(segment.held_out_digest), segment=segment))
    others = (item for item in records.values() if not ordered or item.job_id == ordered[0].job_id)
    return ordered + sorted(others, key=lambda record: record.segment_index)
