"""Adds a data segment to a running pool."""

import asyncio
import itertools
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from hearthline.client.assets import link_base_directory
from hearthline.model.corpus import BuiltSegment, NoNewDocumentsError, SegmentBuilder
from hearthline.model.corpus_files import CorpusOptions, list_data_files
from hearthline.model.corpus_tokenizer import CorpusTokenizer
from hearthline.operations.administration import Forecast, fetch_forecast
from hearthline.operations.connection import Connection
from hearthline.operations.progress import ProgressReporter
from hearthline.pool.directory import CHAT_TEMPLATE_FILE, DATA_LOCK_FILE, PoolDirectory
from hearthline.pool.files import check_stored_file, lock_file
from hearthline.pool.segments import SegmentRecord, read_segment_records, write_segment_record
from hearthline.protocol.entries import AddData
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import DataSegment


class DataAddition(msgspec.Struct, frozen=True):
    """The segments that one call published, and how long the pool's data now lasts."""

    segments: list[DataSegment]
    document_count: int
    duplicate_count: int
    forecast: Forecast


async def add_data(
    connection: Connection,
    pool: PoolDirectory,
    paths: Sequence[Path],
    overrides: Mapping[str, Any],
    chat_template: str | None = None,
    report_progress: Callable[[str], None] = lambda message: None,
) -> DataAddition:
    """Publish the documents in `paths` that are new to the pool. Repeating a call adds nothing.

    `overrides` holds the fields of `CorpusOptions` that the operator has set.
    A segment that was built but is not in the log, after an interruption or a restore, is
    published first: its training file may already be public, so it is never split again.
    """
    files = list_data_files(paths)
    async with lock_file(pool.path / DATA_LOCK_FILE):
        logged = await connection.coordinator.get_segments()
        records = read_segment_records(pool.path, logged)
        segments = [record.segment for record in records if record.segment not in logged]
        options = _choose_options(records if files else (), overrides)
        try:
            built = await asyncio.to_thread(
                _build_segment, pool, records, files, options, chat_template, report_progress
            )
            segments.append(built.segment)
            document_count, duplicate_count = len(built.fingerprints), built.duplicate_count
        except NoNewDocumentsError as error:
            if files and not error.duplicate_count:
                raise
            document_count, duplicate_count = 0, error.duplicate_count
        for segment in segments:
            await _publish_segment(connection, pool, segment)
    return DataAddition(segments, document_count, duplicate_count, await fetch_forecast(connection))


def _choose_options(
    records: Sequence[SegmentRecord], overrides: Mapping[str, Any]
) -> CorpusOptions:
    """Split files as before: otherwise known held-out text would count as new training text."""
    values = dict(overrides)
    for name, option in (("fields", "--field"), ("text_unit", "--text-unit")):
        earlier = sorted({getattr(record, name) for record in records})
        if earlier and name not in values:
            if len(earlier) > 1:
                raise HearthlineError(
                    f"earlier data was added with different values of {option}, {earlier}; "
                    "give the one that applies to these files"
                )
            values[name] = earlier[0]
    return CorpusOptions(**values)


def _build_segment(
    pool: PoolDirectory,
    records: Sequence[SegmentRecord],
    files: Sequence[Path],
    options: CorpusOptions,
    chat_template: str | None,
    report_progress: Callable[[str], None],
) -> BuiltSegment:
    spec, template_path = pool.genesis.model, pool.path / CHAT_TEMPLATE_FILE
    if chat_template is None and template_path.exists():
        chat_template = template_path.read_text(encoding="utf-8")
    tokenizer = CorpusTokenizer(link_base_directory(spec, pool.public_directory), chat_template)
    known = itertools.chain.from_iterable(record.list_fingerprints() for record in records)
    batch_shape = (spec.batch_sequence_count, spec.sequence_length)
    report_share = ProgressReporter("Tokenizing", report_progress).report_share
    builder = SegmentBuilder(pool.path, pool.secret, tokenizer, batch_shape, known, report_share)
    built = builder.build_segment(files, options)
    write_segment_record(pool.path, built.build_record(len(records), options))
    return built


async def _publish_segment(
    connection: Connection, pool: PoolDirectory, segment: DataSegment
) -> None:
    held_out_path = pool.held_out_directory / segment.held_out_digest
    training_path = pool.public_directory / segment.training.digest
    for path in (held_out_path, training_path):
        check_stored_file(path)
    await connection.coordinator.upload_held_out(held_out_path)
    await connection.storage.upload_public_file(training_path)
    await connection.append_entry(AddData(segment))
