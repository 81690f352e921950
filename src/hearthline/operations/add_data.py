"""Adds and withdraws the data segments of a running pool."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec.structs import replace

from hearthline.client.failover import REQUEST_ERRORS, describe_error
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.operations.administration import Forecast, fetch_forecast
from hearthline.operations.connection import PoolClients, archive_directory
from hearthline.operations.progress import ProgressReporter
from hearthline.pool.directory import DATA_LOCK_FILE, PoolDirectory
from hearthline.pool.files import check_stored_file, lock_file
from hearthline.pool.row_tree import write_row_tree
from hearthline.pool.segments import (
    SegmentRecord,
    WithdrawalStart,
    count_skipped_batches,
    find_segment_record,
    get_record_path,
    has_segment_files,
    list_job_segments,
    list_numbered_segments,
    mark_segment_never_added,
    mark_segment_withdrawn,
    mark_segments_logged,
    read_segment_records,
    stamp_data_source,
    write_segment_record,
)
from hearthline.protocol.crypto import Digest
from hearthline.protocol.entries import AddData, WithdrawData
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef, DataSegment, Job, RowTree
from hearthline.protocol.records import JobProgress, Phase
from hearthline.timing import BULK_TIMEOUT_S

_DELETION_TIMEOUT = aiohttp.ClientTimeout(total=BULK_TIMEOUT_S)


class DataAddition(msgspec.Struct, frozen=True):
    """The segments that one call published, and how long the pool's data now lasts."""

    segments: list[DataSegment]
    document_count: int
    duplicate_count: int
    forecast: Forecast
    report: DataReport


async def add_data(
    connection: PoolClients,
    pool: PoolDirectory,
    paths: Sequence[Path],
    overrides: Mapping[str, Any],
    chat_template: str | None = None,
    report_progress: Callable[[str], None] = lambda message: None,
    is_never_added: bool = False,
) -> DataAddition:
    """Publish the documents in `paths` that are new to the pool. Repeating a call adds nothing.

    `overrides` holds the fields of `CorpusOptions` that the operator has set.
    A segment that was built but is not in the log, after an interruption or a restore, is
    published first: its training file may already be public, so it is never split again.
    An interrupted addition may be a cancelled one, so `paths` must have all of its documents.
    A call without `paths` completes it too, unless the pool has been restored since.
    After a restore that may have lost additions, unknown documents need `is_never_added`.
    """
    options, report = CorpusOptions(**overrides), DataReport()
    async with lock_file(pool.path / DATA_LOCK_FILE):
        jobs = await connection.coordinator.list_job_progress()
        job, logged = await connection.coordinator.get_job(len(jobs)), jobs[-1].data
        mark_segments_logged(pool.path, logged)
        await _withdraw_lost_segments(connection, pool, logged, report)
        records = read_segment_records(pool.path, logged)
        unlogged = [record for record in records[len(logged) :] if not record.segment.is_withdrawn]
        segments = []
        for record in unlogged:
            if paths or record.publication != "unknown":
                segments.append(record.segment)
            else:
                report.notes.append(
                    f"The addition of data segment {record.segment_index} was incomplete before "
                    "the restore; repeat it with its files, or discard it with `withdraw-data`"
                )
        if paths:
            lost_count = await connection.coordinator.count_lost_batches()
            new_segments = await asyncio.to_thread(
                _build_segments,
                pool,
                job,
                list_private_batch_counts(jobs),
                (await connection.coordinator.get_parameters()).reuse_held_out,
                records,
                [record for record in unlogged if record.publication != "complete"],
                await _fetch_open_segments(connection),
                paths,
                options,
                chat_template,
                report,
                report_progress,
                lost_count > 0 and not is_never_added,
            )
            for segment in new_segments:
                mark_segment_never_added(pool.path, segment, lost_count)
            segments += new_segments
        report.notes += (
            f"The documents of withdrawn segment {record.segment_index} count as duplicates since "
            "a restore; repeat its `withdraw-data` to add them again"
            for record in records
            if record.is_withdrawal_lost and report.duplicate_count
        )
        segments = [await _publish_segment(connection, pool, job, segment) for segment in segments]
        await archive_directory(connection, pool)
    forecast = await fetch_forecast(connection)
    return DataAddition(segments, report.document_count, report.duplicate_count, forecast, report)


async def _fetch_open_segments(connection: PoolClients) -> list[DataSegment]:
    """Return the segments that the open round uses, even if they have been withdrawn since."""
    status = await connection.coordinator.get_status()
    if status.phase is Phase.FINAL:
        return []
    opening = await connection.coordinator.get_worker_opening(status.round_number)
    return [segment for segment in opening.data if not segment.is_withdrawn]


async def _withdraw_lost_segments(
    connection: PoolClients, pool: PoolDirectory, logged: Sequence[DataSegment], report: DataReport
) -> None:
    """Withdraw each unlogged segment that a restore has left without its files."""
    for record in read_segment_records(pool.path, logged)[len(logged) :]:
        if (segment := record.segment).is_withdrawn:
            continue
        if not (training_path := pool.public_directory / segment.training.digest).exists():
            with suppress(RefusedError):  # its fingerprints then stand for its public text
                await connection.storage.download_blob(segment.training, training_path)
        if not has_segment_files(pool.path, segment):
            mark_segment_withdrawn(pool.path, segment)
            report.notes.append(
                f"The files of data segment {record.segment_index} are lost, so it is withdrawn. "
                "Its documents count as public"
            )


def _find_unlogged_record(
    pool: PoolDirectory, logged: Sequence[DataSegment], segment_index: int
) -> SegmentRecord | None:
    records = list_job_segments(pool.path, logged)
    digests = {segment.held_out_digest for segment in logged}
    unlogged = (record for record in records if record.segment.held_out_digest not in digests)
    return next((record for record in unlogged if record.segment_index == segment_index), None)


async def list_data(connection: PoolClients, pool: PoolDirectory) -> list[DataSegment]:
    """Return the segments at the indexes that `withdraw_data` takes, which no restore changes."""
    return list_numbered_segments(pool.path, await connection.coordinator.get_segments())


async def withdraw_data(
    connection: PoolClients, pool: PoolDirectory, segment_index: int
) -> Forecast:
    """Stop drawing shards and batches from a segment. Its training file stays public.

    A segment that is built but not in the log is discarded instead, with its uploaded files.
    """
    async with lock_file(pool.path / DATA_LOCK_FILE):
        await connection.coordinator.expire_pending_requests()
        latest = (await connection.coordinator.list_job_progress())[-1]
        mark_segments_logged(pool.path, logged := latest.data)
        segments = list_numbered_segments(pool.path, logged)
        if 0 <= segment_index < len(segments):
            segment = segments[segment_index]
        elif record := _find_unlogged_record(pool, logged, segment_index):
            if not record.segment.is_withdrawn:
                is_private = record.publication == "pending"  # no round has drawn its batches
                private_count = record.segment.held_out_batch_count if is_private else 0
                mark_segment_withdrawn(pool.path, record.segment, private_count)
            segment = replace(record.segment, is_withdrawn=True)
        else:
            raise HearthlineError(
                f"the pool has data segments 0 to {len(segments) - 1}, "
                f"but no segment {segment_index}"
            )
        if not segment.is_withdrawn:
            logged_index = logged.index(segment)
            start = await _fetch_withdrawal_start(connection, logged_index)
            if record := find_segment_record(pool.path, segment):
                write_segment_record(pool.path, replace(record, withdrawal_start=start))
            await connection.append_entry(WithdrawData(logged_index, latest.number))
        record = find_segment_record(pool.path, segment)
        if record and record.is_withdrawal_lost:
            write_segment_record(pool.path, replace(record, is_withdrawal_lost=False))
        if record and record.withdrawal_start:
            counts = await _count_withdrawn_batches(connection, segment, record.withdrawal_start)
            mark_segment_withdrawn(pool.path, segment, *counts)
        elif record and not record.segment.is_withdrawn:
            mark_segment_withdrawn(pool.path, segment)
        if record and record.is_cancelled:
            await _delete_public_files(connection, pool, segment)
        await archive_directory(connection, pool, get_record_path(pool.path, segment))
    return await fetch_forecast(connection)


async def _delete_public_files(
    connection: PoolClients, pool: PoolDirectory, segment: DataSegment
) -> None:
    """Delete what a cancelled addition has uploaded, unless another segment has the same file."""
    blobs, storage = set(segment.public_blobs), connection.storage
    for other in read_segment_records(pool.path, ()):
        if not other.is_cancelled:
            blobs -= set(other.segment.public_blobs)

    async def delete_copy(name: str, blob: BlobRef) -> bool:
        try:
            path = f"/internal/v1/files/{blob.digest}"
            return await storage.send_request(name, "DELETE", path, bool, timeout=_DELETION_TIMEOUT)
        except REQUEST_ERRORS as error:
            raise HearthlineError(
                f"the addition is cancelled, but {name} may still have its text "
                f"({describe_error(error)}); repeat this command once that node is up"
            ) from error

    for blob in blobs:
        (pool.public_directory / blob.digest).unlink(missing_ok=True)
        while any([await delete_copy(name, blob) for name in storage.urls]):
            pass  # a repair may have copied it to a node that had already deleted it


async def _fetch_withdrawal_start(connection: PoolClients, logged_index: int) -> WithdrawalStart:
    """Return the bounds for segment `logged_index`, which is not withdrawn yet."""
    status = await connection.coordinator.get_status()
    count = (await connection.coordinator.count_unused_batches())[logged_index]
    return WithdrawalStart(status.round_number + (status.phase is Phase.FINAL), count, count)


async def _count_withdrawn_batches(
    connection: PoolClients, segment: DataSegment, start: WithdrawalStart
) -> tuple[int, int]:
    """Return lower bounds for the segment's `private_batch_count` and `final_batch_count`."""
    status, used_count = await connection.coordinator.get_status(), 0
    # An open round takes its batches later, from the segments of its opening.
    for number in range(start.round_number, status.round_number + 1):
        if any(first <= number <= last for first, last in status.lost_rounds):
            continue  # before `start`, which a later restore would have deleted
        opening = await connection.coordinator.get_worker_opening(number)
        withdrawn_roots = {item.held_out_root for item in opening.data if item.is_withdrawn}
        if segment.held_out_root in withdrawn_roots:
            break
        used_count += opening.parameters.scoring.gradient_batch_count + 1
    private_count, nonfinal_count = (
        min(max(0, count), segment.held_out_batch_count)
        for count in (start.min_unused_count - used_count, start.max_nonfinal_count + used_count)
    )
    return private_count, segment.held_out_batch_count - nonfinal_count


async def publish_row_trees(connection: PoolClients, pool: PoolDirectory) -> tuple[RowTree, ...]:
    """Upload and return the row tree of every logged segment. Those of version 1 have none yet."""
    trees = []
    for segment in await connection.coordinator.get_segments():
        path = pool.public_directory / segment.training.digest
        if not path.exists():
            await connection.storage.download_blob(segment.training, path)
        await asyncio.to_thread(check_stored_file, path)
        trees.append(await _publish_row_tree(connection, pool, pool.first_job, segment))
    return tuple(trees)


def _inherit_options(records: Sequence[SegmentRecord], options: CorpusOptions) -> CorpusOptions:
    """Read files as before, so that known documents are recognized and no other field is public."""

    def get_only_value(option: str, values: set[Any]) -> Any:
        if len(values) > 1:
            raise HearthlineError(
                f"earlier data was added with different values of {option}; "
                "give the one that applies to these files"
            )
        return values.pop()

    selections = {(record.fields, record.answer_field) for record in records if record.fields}
    if selections and not options.fields:
        fields, answer_field = get_only_value("--field", selections)
        options = replace(options, fields=fields, answer_field=answer_field)
    if records and not options.text_unit:
        text_unit = get_only_value("--text-unit", {record.text_unit for record in records})
        options = replace(options, text_unit=text_unit)
    return options


def list_private_batch_counts(jobs: Sequence[JobProgress]) -> dict[Digest, int]:
    """Return how many of its last batches no round has taken, by each `held_out_root` of `jobs`."""
    return {
        segment.held_out_root: count
        for job in jobs
        for segment, count in zip(job.data, job.private_batch_counts, strict=True)
    }


def _build_segments(
    pool: PoolDirectory,
    job: Job,
    private_counts: Mapping[Digest, int],
    may_reuse: bool,
    records: Sequence[SegmentRecord],
    pending_records: Sequence[SegmentRecord],
    open_segments: Sequence[DataSegment],
    paths: Sequence[Path],
    options: CorpusOptions,
    chat_template: str | None,
    report: DataReport,
    report_progress: Callable[[str], None],
    may_be_public: bool,
) -> list[DataSegment]:
    """Return the new segment, or none if the pool has every document in `paths`."""
    # These import transformers, which takes seconds.
    from hearthline.model.corpus.builder import NoNewDocumentsError, SegmentBuilder, SegmentPlan
    from hearthline.model.corpus.other_jobs import (
        OtherJobs,
        load_job_tokenizer,
        read_evaluation_set,
    )
    from hearthline.model.corpus.sources import list_sources

    inherited = _inherit_options(records, options)
    # Only an explicit --text-unit confirms that a file may be published whole.
    sources = list_sources(paths, replace(inherited, text_unit=options.text_unit), report)
    row_count, length = job.model.batch_sequence_count, job.model.sequence_length
    builder = SegmentBuilder(
        pool.path,
        pool.secret,
        load_job_tokenizer(pool, job, chat_template),
        SegmentPlan(batch_sequence_count=row_count, sequence_length=length),
        report,
        records=records,
        pending_records=pending_records,
        open_segments=open_segments,
        other_jobs=OtherJobs(
            pool, [records[0].job_id], lambda _: private_counts, may_reuse=may_reuse
        ),
        evaluation_batches=[read_evaluation_set(pool, job)],
        report_progress=ProgressReporter("Tokenizing", report_progress).report_share,
        report_line=report_progress,
        may_be_public=may_be_public,
    )
    try:
        return [builder.build_segment(sources, inherited).segment]
    except NoNewDocumentsError:
        if not report.duplicate_count:
            raise
        return []


async def _publish_segment(
    connection: PoolClients, pool: PoolDirectory, job: Job, segment: DataSegment
) -> DataSegment:
    segment = await upload_segment(connection, pool, job, segment)
    lost_count = await connection.coordinator.count_lost_batches()
    skipped_count = count_skipped_batches(pool.path, segment, lost_count)
    await connection.append_entry(AddData(segment, job.number, skipped_count))
    mark_segments_logged(pool.path, [segment])
    return segment


async def upload_segment(
    connection: PoolClients, pool: PoolDirectory, job: Job, segment: DataSegment
) -> DataSegment:
    """Archive the record of `segment`, upload its files, and return it with its row tree."""
    held_out_path = pool.held_out_directory / segment.held_out_digest
    training_path = pool.public_directory / segment.training.digest
    for path in (held_out_path, training_path):
        await asyncio.to_thread(check_stored_file, path)
    # A restore must know every segment whose text can be public.
    await archive_directory(connection, pool, get_record_path(pool.path, segment))
    stamp_data_source(pool.path)
    await connection.coordinator.upload_held_out(held_out_path)
    await connection.storage.upload_public_file(training_path)
    return replace(segment, row_tree=await _publish_row_tree(connection, pool, job, segment))


async def _publish_row_tree(
    connection: PoolClients, pool: PoolDirectory, job: Job, segment: DataSegment
) -> RowTree:
    directory, length = pool.public_directory, job.model.sequence_length
    tree = segment.row_tree
    if tree is None or not (directory / tree.nodes.digest).exists():
        tree = await asyncio.to_thread(write_row_tree, directory, segment, length)
    await asyncio.to_thread(check_stored_file, directory / tree.nodes.digest)
    await connection.storage.upload_public_file(directory / tree.nodes.digest)
    return tree
