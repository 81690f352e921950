"""The operator's private record of each data segment, against which new data is deduplicated."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from hearthline.pool.directory import CORPUS_DIRECTORY
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment


class SegmentRecord(msgspec.Struct, frozen=True):
    """A segment and the fingerprints of its documents."""

    segment: DataSegment
    fingerprints: bytes  # little-endian 64-bit integers
    segment_index: int
    fields: tuple[str, ...]  # with `text_unit`, how its files were split into documents
    text_unit: str
    format_version: Literal[1] = 1

    def list_fingerprints(self) -> list[int]:
        """Return the decoded `fingerprints`."""
        fingerprints: list[int] = np.frombuffer(self.fingerprints, "<u8").tolist()
        return fingerprints


def write_segment_record(pool_path: Path, record: SegmentRecord) -> None:
    """Create or replace the record of `record.segment`."""
    path = pool_path / CORPUS_DIRECTORY / f"{record.segment.held_out_digest}.json"
    write_atomically(path, msgspec.json.encode(record), mode=0o600)


def read_segment_records(pool_path: Path, required: Sequence[DataSegment]) -> list[SegmentRecord]:
    """Return the records in `pool_path` in order; raise if a `required` segment has none."""
    records = []
    for path in sorted((pool_path / CORPUS_DIRECTORY).glob("*.json")):
        try:
            records.append(msgspec.json.decode(path.read_bytes(), type=SegmentRecord))
        except msgspec.DecodeError as error:
            raise HearthlineError(f"{path} is corrupt ({error}); copy it from a backup") from error
    for index, segment in enumerate(required):
        if all(record.segment != segment for record in records):
            raise HearthlineError(
                f"{pool_path / CORPUS_DIRECTORY} has no record of data segment {index}; run this "
                "command in the pool directory from which that data was added"
            )
    return sorted(records, key=lambda record: record.segment_index)
