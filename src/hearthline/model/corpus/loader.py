"""Reads the documents of a source, and accounts for the records that cannot be used."""

import io
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from hearthline.model.corpus.chat import ChatRenderer
from hearthline.model.corpus.documents import (
    MAX_RECORD_LENGTH,
    MAX_UNSPLIT_LENGTH,
    Document,
    InvalidRecordError,
    RejectedAnswerError,
    split_sections,
)
from hearthline.model.corpus.options import CorpusOptions, DataReport, TextUnit
from hearthline.model.corpus.readers import read_lines, read_records
from hearthline.model.corpus.records import Conversation, RecordConverter
from hearthline.model.corpus.sources import Source, explain_read_errors, open_text
from hearthline.model.corpus.split_names import find_evaluation_field
from hearthline.protocol.errors import HearthlineError

_MAX_INITIAL_INVALID_COUNT = 10_000  # a large file with the wrong --field is refused early
_LABEL_NOTE = (
    "Values of the field 'label' other than true and false are ignored, because they may be "
    "classes; mark rejected answers with false"
)
_FORMAT_HINTS = {
    "csv": "; the first row must name the columns, without a title above it",
    "json": "; JSON allows no comments or code fences",
}


def read_documents(
    source: Source,
    options: CorpusOptions,
    chat: ChatRenderer,
    report: DataReport,
    *,
    is_private: bool = False,
) -> Iterator[tuple[str, Document]]:
    """Yield the documents of `source` that are not blank, each after its location.

    Records of a test split are left out, unless the caller `is_private` and publishes nothing.
    """
    with explain_read_errors(source.path):
        if source.format != "text":
            yield from _convert_records(source, options, chat, report, is_private)
            return
        for document in _split_text(source.path, options.text_unit):
            if "\0" in document.text:
                raise HearthlineError(
                    f"{source.path} has a NUL character, so it is not UTF-8 text; remove that, "
                    "add the suffix of its format or compression, or leave the file out"
                )
            if document.text.strip():
                yield str(source.path), document


def _read_fragments(file: TextIO) -> Iterator[str]:
    """Yield the lines of `file`, cut after every `MAX_UNSPLIT_LENGTH` characters."""
    return iter(lambda: file.readline(MAX_UNSPLIT_LENGTH), "")


def _split_text(path: Path, text_unit: TextUnit | None) -> Iterator[Document]:
    if text_unit == "line":
        yield from (Document(line.rstrip()) for line in read_lines(path))
        return
    with open_text(path) as file:
        if text_unit == "paragraph":
            for _, paragraph in itertools.groupby(_read_fragments(file), str.isspace):
                yield from split_sections(paragraph)
        else:
            yield from split_sections(_read_fragments(file))


def _convert_records(
    source: Source, options: CorpusOptions, chat: ChatRenderer, report: DataReport, is_private: bool
) -> Iterator[tuple[str, Document]]:
    """Skip invalid records, but refuse a file with mostly those: it was probably misread."""
    converter = RecordConverter(options)
    record_count, split_count, invalid_count, first_problem = 0, 0, 0, ""
    for position, record in read_records(source, converter.is_column_needed):
        location = f"{source.path}, {position}"
        if not is_private and (name := find_evaluation_field(record)):
            reason = (
                f"field {name!r} names a test or validation split; to publish it, rename that field"
            )
            report.record_omission(reason, location)
            split_count += 1
            continue
        record_count += 1
        try:
            documents = _convert_record(converter, record, chat)
        except RejectedAnswerError as error:
            report.record_omission(str(error), location)
            continue
        except InvalidRecordError as error:
            invalid_count += 1
            is_misparsed = error is record or (source.format == "csv" and not converter.used_fields)
            hint = _FORMAT_HINTS.get(source.format, "") if is_misparsed else ""
            first_problem = first_problem or f"{location}: {error}{hint}"
            report.record_omission(str(error), location)
            if invalid_count == record_count >= _MAX_INITIAL_INVALID_COUNT:
                break
            continue
        except HearthlineError as error:
            raise HearthlineError(f"{location}: {error}") from error
        if not documents:
            report.record_omission("the selected fields are blank", location)
        else:
            report.record_unused_fields(converter.list_unused_fields(record))
            for change in documents[0].changes:
                report.record_change(change, location)
        yield from ((location, document) for document in documents)
    if 2 * invalid_count > record_count:
        raise HearthlineError(
            f"{first_problem} ({invalid_count:,} of {record_count:,} records are unusable)"
        )
    if not record_count + split_count:
        report.record_omission("file without records", str(source.path))
    if converter.has_ignored_label and _LABEL_NOTE not in report.notes:
        report.notes.append(_LABEL_NOTE)
    report.fields = list(dict.fromkeys([*report.fields, *converter.used_fields]))


def _convert_record(
    converter: RecordConverter, record: object, chat: ChatRenderer
) -> list[Document]:
    try:
        content = converter.convert_record(record)
        if isinstance(content, Conversation):
            document = chat.render_conversation(content)
        else:
            document = Document(content)
        (document.text + document.content).encode()
    except UnicodeEncodeError as error:
        raise InvalidRecordError("not UTF-8 text") from error
    except RecursionError as error:
        raise InvalidRecordError("nested too deeply") from error
    if len(document.text) > MAX_RECORD_LENGTH:
        raise InvalidRecordError(f"over {MAX_RECORD_LENGTH:,} characters; split the record")
    if isinstance(content, Conversation):
        return [document]
    sections = split_sections(_read_fragments(io.StringIO(content)))
    return [section for section in sections if section.text.strip()]
