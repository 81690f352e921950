"""The operator's private records of the jobs after the first, including unlogged ones."""

from pathlib import Path
from typing import Literal

import msgspec

from hearthline.pool.directory import CORPUS_DIRECTORY
from hearthline.pool.files import write_atomically
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Job


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    """A job that `start-job` has built. It is written before any of the job's text is public."""

    format_version: Literal[1] = 1
    job: Job
    request_digest: Digest  # of the command's options and files, which recognizes a repetition
    assignments: tuple[str, ...]  # NAME=VALUE of each parameter that the job sets
    compared_digests: frozenset[Digest]  # the `held_out_digest` of each segment that existed
    # By `held_out_root`: the last batches of other jobs' segments whose text the job may hold out.
    shared_batch_counts: dict[Digest, int]

    @property
    def batches_per_round(self) -> int:
        """The most held-out batches of a round, under the parameters that `start-job` has set."""
        pairs = (item.partition("=") for item in self.assignments)
        return 1 + int({name: value for name, _, value in pairs}["gradient_batch_count"])

    @property
    def job_id(self) -> Digest:
        """The `SegmentRecord.job_id` of the job's segments. A restore can reuse a job's number."""
        return self.job.data.held_out_digest


def write_job_record(pool_path: Path, record: JobRecord) -> None:
    """Create or replace `record`."""
    path = pool_path / CORPUS_DIRECTORY / f"{record.job_id}.job"
    write_atomically(path, msgspec.json.encode(record), mode=0o600)


def read_job_records(pool_path: Path) -> dict[Digest, JobRecord]:
    """Return all records by `job_id`."""
    records = {}
    for path in sorted((pool_path / CORPUS_DIRECTORY).glob("*.job")):
        try:
            record = msgspec.json.decode(path.read_bytes(), type=JobRecord)
        except msgspec.DecodeError as error:
            raise HearthlineError(f"{path} is corrupt ({error}); copy it from a backup") from error
        records[record.job_id] = record
    return records
