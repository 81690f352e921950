"""The operator's private record of each data segment, against which new data is deduplicated."""

from pathlib import Path
from typing import Literal

import msgspec

from hearthline.pool.directory import CORPUS_DIRECTORY
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment


class SegmentRecord(msgspec.Struct, frozen=True):
    """A segment and the fingerprints of its documents."""

    segment: DataSegment
    fingerprints: bytes  # little-endian 64-bit integers
    segment_index: int
    format_version: Literal[1] = 1


def write_segment_record(pool_path: Path, record: SegmentRecord) -> None:
    """Create or replace the record of `record.segment`."""
    path = pool_path / CORPUS_DIRECTORY / f"{record.segment.held_out_digest}.json"
    write_atomically(path, msgspec.json.encode(record), mode=0o600)


def read_segment_records(pool_path: Path) -> list[SegmentRecord]:
    """Return the record of every segment built in the pool directory `pool_path`, in order."""
    records = []
    for path in sorted((pool_path / CORPUS_DIRECTORY).glob("*.json")):
        try:
            records.append(msgspec.json.decode(path.read_bytes(), type=SegmentRecord))
        except msgspec.DecodeError as error:
            raise HearthlineError(f"{path} is corrupt ({error}); copy it from a backup") from error
    return sorted(records, key=lambda record: record.segment_index)
