"""Starts a further job of a running pool: another base model, adapter shape or data set."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.model.corpus.options import DataReport
from hearthline.model.corpus.other_jobs import REUSE_HINT, OtherJobs
from hearthline.operations.add_data import list_private_batch_counts, upload_segment
from hearthline.operations.administration import (
    Change,
    Forecast,
    check_new_parameters,
    fetch_forecast,
    list_parameter_changes,
)
from hearthline.operations.base_model import locate_model
from hearthline.operations.connection import PoolClients, archive_directory, connect_operator
from hearthline.operations.init import JobRequest, build_job, list_changed_names
from hearthline.operations.pace_defaults import reset_new_task_steps
from hearthline.pool import directory as layout
from hearthline.pool import files, segments
from hearthline.pool.config_editing import (
    check_parameters,
    list_assigned_names,
    list_assignments,
    override_parameters,
    write_parameters,
)
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.jobs import JobRecord, read_job_records, write_job_record
from hearthline.protocol.crypto import Digest, hash_tagged
from hearthline.protocol.entries import AwaitJob, StartJob
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, Job
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import JobProgress
from hearthline.protocol.stakes import count_staked_validators
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.timing import REQUEST_TIMEOUT_S

ResultT = TypeVar("ResultT")

# These describe a model or its data, so a job starts from their defaults.
_RESET_NAMES = (
    "evaluation_time_ms",
    "sequence_replay_us",
    "replays_per_validator",
    "target_loss",
    "gradient_batch_count",
    "extra_evidence_percent",
    "shard_sequence_count",
    "training_batch_size",
    "learning_rate",
    "update_rms",
)
_WINDOW_NAMES = ("commit_window_ms", "reveal_window_ms")
_PAY_NAMES = ("full_reward_worker_count", "validator_percent")  # only the operator changes them
_STAGING_DIRECTORY = ".job"


class JobStart(msgspec.Struct, frozen=True):
    """The latest job after a call of `start_job`."""

    job_number: int
    first_round: int
    is_new: bool  # False if an earlier call with the same request had started it
    model: str
    rank: int
    changes: list[Change]
    forecast: Forecast
    stop_reason: str | None  # why the pool does not train the job yet
    is_paused: bool
    report: DataReport


class _PoolView(NamedTuple):
    jobs: list[JobProgress]
    parameters: Parameters
    validator_count: int
    lost_batch_count: int


def start_job(
    pool: PoolDirectory,
    request: JobRequest,
    assignments: Sequence[str] = (),
    report: DataReport | None = None,
    report_progress: Callable[[str], None] = lambda message: None,
    *,
    is_never_added: bool = False,
) -> JobStart:
    """Build and log the job of `request`, with the parameter `assignments`. This call blocks.

    Repeating a call completes it, and starts no second job. Rounds continue meanwhile, unless the
    job holds out text that they would use up. `is_never_added` is as in `add_data`.
    """
    report = report or DataReport()
    check_parameters(pool.config_path, assignments)
    with files.acquire_lock(pool.path / layout.DATA_LOCK_FILE), _end_wait_after_errors(pool):
        view = _run_connected(pool, _fetch_view)
        parameters = override_parameters(view.parameters, assignments)
        check_new_parameters(view.parameters, parameters)
        for progress in view.jobs:
            segments.read_segment_records(pool.path, progress.data)  # raises if one is missing
            segments.mark_segments_logged(pool.path, progress.data)
        digest = _compute_request_digest(request, assignments)
        record = _find_reusable_record(pool, view.jobs, digest)
        is_new = record is None or record.job_id != view.jobs[-1].data[0].held_out_digest
        if record is None and view.lost_batch_count and not is_never_added:
            raise HearthlineError(
                "a restore may have lost additions or jobs, so text that the pool has no record of "
                "may be public; nothing was published. Omit every file whose text was first used "
                "after the restored backup, and pass --never-added"
            )
        if record is None:
            with _create_staging_directory(pool) as path:
                record = _build_record(
                    pool, path, view, request, assignments, digest, report, report_progress
                )
                segments.mark_segment_never_added(path, record.job.data, view.lost_batch_count)
                report_progress("Uploading the base model and the data")
                base_files = record.job.model.base_files.values()
                _run_connected(pool, partial(_upload_blobs, path, list(base_files)))
                _install_files(path, pool, record)
        changes = _run_connected(pool, partial(_log_job, pool, record)) if is_new else []
        return _run_connected(pool, partial(_finish_job, pool, record, is_new, changes, report))


def _run_connected(
    pool: PoolDirectory, operation: Callable[[PoolClients], Awaitable[ResultT]], **options: float
) -> ResultT:
    """Connect for each step: the fitting between them takes minutes, and must stop on Ctrl-C."""

    async def run_operation() -> ResultT:
        async with connect_operator(pool, **options) as connection:
            return await operation(connection)

    return asyncio.run(run_operation())


async def _fetch_view(connection: PoolClients) -> _PoolView:
    coordinator = connection.coordinator
    if connection.info.protocol_version != PROTOCOL_VERSION:
        raise HearthlineError("the pool has an earlier protocol; run `hearthline pool upgrade`")
    await coordinator.expire_pending_requests()
    return _PoolView(
        await coordinator.list_job_progress(),
        await coordinator.get_parameters(),
        count_staked_validators((await coordinator.get_stakes()).values()),
        await coordinator.count_lost_batches(),
    )


@contextmanager
def _end_wait_after_errors(pool: PoolDirectory) -> Iterator[None]:
    try:
        yield
    except BaseException:
        with suppress(HearthlineError):  # `status` then shows the wait and its remedy
            entry = AwaitJob(False)
            _run_connected(pool, lambda item: item.append_entry(entry), timeout_s=REQUEST_TIMEOUT_S)
        raise


def _compute_request_digest(request: JobRequest, assignments: Sequence[str]) -> Digest:
    """Hash the options and the files' content, so that it does not matter where the files are."""
    _, directory = locate_model(request.model, request.revision)
    paths = sorted(filter(Path.is_file, directory.iterdir()))
    model = {path.name: files.compute_file_digest(path) for path in paths}
    data = sorted(
        str(source.path) if source.format == "hub" else files.compute_file_digest(source.path)
        for source in request.sources
    )
    options = (request.corpus_options, request.model_options, request.chat_template)
    return hash_tagged("job-request", model, data, options, sorted(assignments))


def _find_reusable_record(
    pool: PoolDirectory, jobs: Sequence[JobProgress], request_digest: Digest
) -> JobRecord | None:
    """Return the request's job if it is the latest, or unlogged and still valid.

    An unlogged job, after an interruption or a restore, may be public, so it is not split again.
    """
    logged_ids = [job.data[0].held_out_digest for job in jobs]
    counts, stored = list_private_batch_counts(jobs), segments.read_segment_records(pool.path, ())
    for record in read_job_records(pool.path).values():
        if record.request_digest != request_digest or record.job_id in logged_ids[:-1]:
            continue
        others = {item.segment.held_out_digest for item in stored if item.job_id != record.job_id}
        if record.job_id == logged_ids[-1] or (
            others <= record.compared_digests
            and all(counts.get(root, 0) >= n for root, n in record.shared_batch_counts.items())
            and segments.find_segment_record(pool.path, record.job.data)
            and segments.has_segment_files(pool.path, record.job.data)
            and all(
                (pool.public_directory / item.digest).exists() for item in record.job.model_blobs
            )
        ):
            return record
    return None


@contextmanager
def _create_staging_directory(pool: PoolDirectory) -> Iterator[Path]:
    """A failed fit then leaves no record of text that was never published."""
    shutil.rmtree(path := pool.path / _STAGING_DIRECTORY, ignore_errors=True)
    path.mkdir(0o700)
    try:
        yield path
    finally:
        shutil.rmtree(path)


def _build_record(
    pool: PoolDirectory,
    path: Path,
    view: _PoolView,
    request: JobRequest,
    assignments: Sequence[str],
    request_digest: Digest,
    report: DataReport,
    report_progress: Callable[[str], None],
) -> JobRecord:
    """Write the job's files into the staging directory `path`."""

    def count_private_batches(roots: Sequence[Digest]) -> Mapping[Digest, int]:
        latest = list_private_batch_counts(view.jobs[-1:])
        if any(latest.get(root) for root in roots):
            report_progress(
                "The job shares held-out text with the running one, so rounds wait for it"
            )
            _run_connected(pool, lambda connection: connection.append_entry(AwaitJob(True)))
        counts = list_private_batch_counts(_run_connected(pool, _fetch_view).jobs)
        return {root: counts[root] for root in roots if root in counts}

    parameters, fixed_names = reset_parameters(view.parameters, assignments)
    others = OtherJobs(pool, (), count_private_batches, may_reuse=parameters.reuse_held_out)
    arguments = (fixed_names, view.validator_count, report, report_progress, others)
    try:
        job, parameters = build_job(path, pool.secret, request, parameters, *arguments)
    except HearthlineError as error:
        if others.has_disclosed_documents and not report.document_count:  # the split has failed
            raise HearthlineError(f"{error}; {REUSE_HINT}") from error
        raise
    if others.has_disclosed_documents:
        report_progress(f"Note: {REUSE_HINT}")
    names = [change.name for change in list_parameter_changes(view.parameters, parameters)]
    stored = segments.read_segment_records(pool.path, ())
    return JobRecord(
        job=replace(job, number=len(view.jobs) + 1),
        request_digest=request_digest,
        assignments=(*assignments, *list_assignments(parameters, [*_RESET_NAMES, *names])),
        compared_digests=frozenset(item.segment.held_out_digest for item in stored),
        shared_batch_counts={root: n for root, n in others.shared_batch_counts.items() if n},
    )


def reset_parameters(
    current: Parameters, assignments: Sequence[str]
) -> tuple[Parameters, set[str]]:
    """Return the parameters from which a job is fitted, and the names that the fit must keep.

    `sequence_replay_us` is 0 if the operator has chosen exact windows. Those stay.
    """
    has_exact_windows = not current.sequence_replay_us
    names = _RESET_NAMES if has_exact_windows else (*_RESET_NAMES, *_WINDOW_NAMES)
    parameters = override_parameters(
        reset_new_task_steps(current), [*list_assignments(Parameters(), names), *assignments]
    )
    fixed_names = {*list_changed_names(parameters), *list_assigned_names(assignments), *_PAY_NAMES}
    return parameters, fixed_names.union(_WINDOW_NAMES if has_exact_windows else ())


async def _upload_blobs(pool_path: Path, blobs: Sequence[BlobRef], connection: PoolClients) -> None:
    for blob in blobs:
        await connection.storage.upload_public_file(
            pool_path / layout.PUBLIC_DIRECTORY / blob.digest
        )


def _install_files(path: Path, pool: PoolDirectory, record: JobRecord) -> None:
    """Move the staged files into the pool directory, each before the record that names it."""

    def move_files(directory: str) -> None:
        for source in filter(Path.is_file, (path / directory).iterdir()):
            mode = source.stat().st_mode & 0o777
            files.replace_durably(source, pool.path / directory / source.name, mode)

    move_files(layout.PUBLIC_DIRECTORY)
    move_files(layout.HELD_OUT_DIRECTORY)
    write_job_record(pool.path, record)
    move_files(layout.CORPUS_DIRECTORY)


async def _log_job(pool: PoolDirectory, record: JobRecord, connection: PoolClients) -> list[Change]:
    jobs = await connection.coordinator.list_job_progress()
    job: Job = replace(record.job, number=len(jobs) + 1)
    await upload_segment(connection, pool, job, job.data)
    await _upload_blobs(pool.path, [job.initial_model, job.evaluation_set], connection)
    compared = [item for item in jobs[-1].data if item.held_out_digest in record.compared_digests]
    counts = tuple(record.shared_batch_counts.get(item.held_out_root, 0) for item in compared)
    lost_count = await connection.coordinator.count_lost_batches()
    skipped_count = segments.count_skipped_batches(pool.path, job.data, lost_count)
    async with files.lock_file(pool.path / layout.CONFIG_LOCK_FILE):
        previous = await connection.coordinator.get_parameters()
        parameters = override_parameters(previous, record.assignments)
        check_new_parameters(previous, parameters)
        await connection.append_entry(StartJob(job, parameters, previous, counts, skipped_count))
        write_parameters(pool.config_path, record.assignments)
    return list_parameter_changes(previous, parameters)


async def _finish_job(
    pool: PoolDirectory,
    record: JobRecord,
    is_new: bool,
    changes: list[Change],
    report: DataReport,
    connection: PoolClients,
) -> JobStart:
    coordinator, spec = connection.coordinator, record.job.model
    if not is_new:  # the first call may have ended before it wrote pool.toml
        names = [item.partition("=")[0].strip() for item in record.assignments]
        async with files.lock_file(pool.path / layout.CONFIG_LOCK_FILE):
            assignments = list_assignments(await coordinator.get_parameters(), names)
            write_parameters(pool.config_path, assignments)
    segments.mark_segments_logged(pool.path, [record.job.data])
    await archive_directory(connection, pool, segments.get_record_path(pool.path, record.job.data))
    latest, status = (await coordinator.list_job_progress())[-1], await coordinator.get_status()
    return JobStart(
        latest.number,
        latest.first_round,
        is_new,
        spec.name,
        spec.rank,
        changes,
        await fetch_forecast(connection),
        status.stop_reason,
        status.is_paused,
        report,
    )
