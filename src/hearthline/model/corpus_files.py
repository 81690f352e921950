"""Reads documents from text, JSON Lines, JSON and Parquet files."""

import gzip
import io
import itertools
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple, TextIO

import msgspec

from hearthline.protocol.errors import HearthlineError

MAX_RECORD_LENGTH = 2**24  # characters in one line, paragraph or record
MAX_JSON_FILE_LENGTH = 2**28
MAX_UNSPLIT_LENGTH = 2**15

_MIN_SECTION_LENGTH = 2**11
_MEAN_BOUNDARY_DISTANCE = 2**13
_STANDARD_ROLES = ("system", "user", "assistant", "tool")
_COMPRESSION_RATIO = 3  # typical of text
_UNSUPPORTED_SUFFIXES = (".csv", ".tsv", ".xlsx", ".arrow", ".pdf", ".zip", ".tar", ".zst")

TextUnit = Literal["file", "paragraph", "line"]
ChatRenderer = Callable[[list[dict[str, Any]]], str]


class CorpusOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How files become documents, and which share of their tokens is held out."""

    fields: tuple[str, ...] = ("text",)  # joined by blank lines; or one list of chat messages
    text_unit: TextUnit = "file"
    held_out_percent: int = 10


class Document(NamedTuple):
    """The unit of deduplication and of the held-out split."""

    text: str
    is_first: bool = True  # False for the later sections of a long text
    is_last: bool = True
    is_chat: bool = False  # `text` came from a chat template and contains special tokens


def list_data_files(paths: Sequence[Path]) -> list[Path]:
    """Return the files in `paths`. Directories are searched, except for hidden entries."""
    files = []
    for path in paths:
        if not path.exists():
            raise HearthlineError(f"data path {path} does not exist")
        if path.is_file() and not path.stat().st_size:
            raise HearthlineError(f"data file {path} is empty")
        found = [
            child
            for child in sorted(path.rglob("*"))
            if child.is_file()
            and not any(part.startswith(".") for part in child.relative_to(path).parts)
        ]
        if path.is_dir() and not found:
            raise HearthlineError(f"data directory {path} contains no files")
        files += found or [path]
    return files


def estimate_text_length(path: Path) -> int:
    """Return roughly how many characters the documents in the file at `path` have."""
    is_compressed = path.suffix.lower() in (".gz", ".parquet")
    return path.stat().st_size * (_COMPRESSION_RATIO if is_compressed else 1)


def read_documents(
    path: Path, options: CorpusOptions, render_chat: ChatRenderer
) -> Iterator[Document]:
    """Yield the documents in the file at `path` that are not blank."""
    try:
        for document in _read_file(path, options, render_chat):
            if document.text.strip():
                yield document
    except UnicodeDecodeError as error:
        raise _build_encoding_error(path) from error
    except (OSError, EOFError, zlib.error) as error:
        raise HearthlineError(f"cannot read {path}: {error}") from error


def _build_encoding_error(path: Path) -> HearthlineError:
    return HearthlineError(f"{path} is not UTF-8 text; save it as UTF-8 or leave it out")


def _read_file(path: Path, options: CorpusOptions, render_chat: ChatRenderer) -> Iterator[Document]:
    suffix = Path(path.name.lower().removesuffix(".gz")).suffix
    if suffix in _UNSUPPORTED_SUFFIXES:
        raise HearthlineError(f"{path}: convert {suffix} files to text, JSON Lines or Parquet")
    if suffix not in _RECORD_READERS:
        yield from _split_text(path, options.text_unit)
        return
    for location, record in _RECORD_READERS[suffix](path, options.fields):
        try:
            yield from _convert_record(record, options.fields, render_chat)
        except ValueError as error:
            raise HearthlineError(f"{path}, {location}: {error}") from error


def _open_text(path: Path) -> TextIO:
    if path.suffix.lower() == ".gz":
        return gzip.open(path, "rt", encoding="utf-8-sig")
    return path.open(encoding="utf-8-sig")


def _read_fragments(path: Path, max_length: int) -> Iterator[str]:
    """Yield the lines of `path`, cut after every `max_length` characters."""
    with _open_text(path) as file:
        while fragment := file.readline(max_length):
            if "\0" in fragment:
                raise _build_encoding_error(path)
            yield fragment


def _read_lines(path: Path) -> Iterator[str]:
    for line_number, line in enumerate(_read_fragments(path, MAX_RECORD_LENGTH + 1), 1):
        if len(line) > MAX_RECORD_LENGTH:
            raise HearthlineError(
                f"{path}, line {line_number}: over {MAX_RECORD_LENGTH:,} characters; split the line"
            )
        yield line


def _split_text(path: Path, text_unit: TextUnit) -> Iterator[Document]:
    if text_unit == "line":
        yield from (Document(line.rstrip()) for line in _read_lines(path))
    elif text_unit == "paragraph":
        fragments = _read_fragments(path, MAX_UNSPLIT_LENGTH)
        for _, paragraph in itertools.groupby(fragments, str.isspace):
            yield from _split_sections(paragraph)
    else:
        yield from _split_sections(_read_fragments(path, MAX_UNSPLIT_LENGTH))


def _split_sections(lines: Iterable[str]) -> Iterator[Document]:
    """Yield `lines` as one document or, if they are long, as sections.

    A boundary depends on the content of its line, so a passage that occurs twice is cut at the
    same lines and its sections are recognized as duplicates.
    """
    remaining = itertools.dropwhile(str.isspace, lines)
    head, head_length = [], 0
    while head_length <= MAX_UNSPLIT_LENGTH and (line := next(remaining, "")):
        head.append(line)
        head_length += len(line)
    is_long = head_length > MAX_UNSPLIT_LENGTH
    section, is_first = "", True
    for line in itertools.chain(head, remaining):
        if is_long and _is_section_start(line.strip(), len(section)):
            yield Document(section, is_first, is_last=False)
            section, is_first = "", False
        section += line
    yield Document(section.rstrip(), is_first)


def _is_section_start(line: str, section_length: int) -> bool:
    if not line or section_length < _MIN_SECTION_LENGTH:
        return False
    is_boundary = zlib.crc32(line.encode()) % _MEAN_BOUNDARY_DISTANCE < len(line)
    return is_boundary or section_length >= MAX_UNSPLIT_LENGTH


def _read_json_lines(path: Path, fields: Sequence[str]) -> Iterator[tuple[str, Any]]:
    for line_number, line in enumerate(_read_lines(path), 1):
        if line.isspace():
            continue
        try:
            yield f"line {line_number}", msgspec.json.decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            fix = "; rename a file with one array to .json" if line.lstrip()[0] == "[" else ""
            raise HearthlineError(
                f"{path}, line {line_number}: {error}; each line must be one JSON object{fix}"
            ) from error


def _read_json(path: Path, fields: Sequence[str]) -> Iterator[tuple[str, Any]]:
    """Yield the records of an array, or of consecutive top-level objects."""
    with _open_text(path) as file:
        text = file.read(MAX_JSON_FILE_LENGTH + 1)
    if len(text) > MAX_JSON_FILE_LENGTH:
        raise HearthlineError(
            f"{path} has over {MAX_JSON_FILE_LENGTH:,} characters; save it as JSON Lines (.jsonl)"
        )
    try:
        values = msgspec.json.Decoder().decode_lines(text)
    except (msgspec.DecodeError, RecursionError) as error:
        raise HearthlineError(f"{path}: {error}; expected an array of JSON objects") from error
    records = values[0] if len(values) == 1 and isinstance(values[0], list) else values
    for record_number, record in enumerate(records, 1):
        yield f"record {record_number}", record


def _read_parquet(path: Path, fields: Sequence[str]) -> Iterator[tuple[str, Any]]:
    import pyarrow.parquet  # only corpora with Parquet files pay for this import

    try:
        with pyarrow.parquet.ParquetFile(path) as file:
            columns = [_find_field(file.schema_arrow.names, field) for field in fields]
            batches = file.iter_batches(batch_size=256, columns=columns)
            rows = itertools.chain.from_iterable(batch.to_pylist() for batch in batches)
            for row_number, row in enumerate(rows, 1):
                yield f"row {row_number}", row
    except pyarrow.ArrowException as error:
        raise HearthlineError(f"{path} is not a valid Parquet file: {error}") from error
    except ValueError as error:
        raise HearthlineError(f"{path}: {error}") from error


_RECORD_READERS = {
    ".jsonl": _read_json_lines,
    ".ndjson": _read_json_lines,
    ".json": _read_json,
    ".parquet": _read_parquet,
}


def _find_field(names: Sequence[str], field: str) -> str:
    """Return `field`, or else the only one of `names` that differs in case and padding."""
    if field in names:
        return field
    matches = [name for name in names if name.strip().casefold() == field.strip().casefold()]
    if len(matches) != 1:
        raise ValueError(f"no field {field!r}; select one of {list(names[:20])} with --field")
    return matches[0]


def _convert_record(
    record: Any, fields: Sequence[str], render_chat: ChatRenderer
) -> Iterable[Document]:
    if not isinstance(record, dict):
        raise ValueError(f"expected an object with field {fields[0]!r}, not {record!r:.40}")
    values = [record[_find_field(list(record), field)] for field in fields]
    is_chat = len(values) == 1 and isinstance(values[0], list)
    if is_chat:
        values = [values[0] and _render_messages(fields[0], values[0], render_chat)]
    else:
        for field, value in zip(fields, values, strict=True):
            if not isinstance(value, str | None):
                raise ValueError(
                    f"field {field!r} is {value!r:.40}; select text fields, or one list of chat "
                    "messages, with --field"
                )
    text = "\n\n".join(filter(None, values)).replace("\r\n", "\n")
    if len(text) > MAX_RECORD_LENGTH:
        raise ValueError(f"over {MAX_RECORD_LENGTH:,} characters; split the record")
    if is_chat:
        return [Document(text, is_chat=True)]
    file = io.StringIO(text)
    return _split_sections(iter(lambda: file.readline(MAX_UNSPLIT_LENGTH), ""))


def _render_messages(field: str, messages: list[Any], render_chat: ChatRenderer) -> str:
    """Render `messages`. Many templates silently omit a message whose role they do not know."""
    _check_messages(field, messages)
    messages = [message | {"role": message["role"].strip().lower()} for message in messages]
    text = render_chat(messages)
    for index, message in enumerate(messages):
        role, content = message["role"], message.get("content") or ""
        if role not in _STANDARD_ROLES and content.strip() not in text:
            raise ValueError(
                f"the chat template omits item {index} of field {field!r}, whose role is "
                f"{role!r:.40}; use one of {', '.join(_STANDARD_ROLES)}"
            )
    return text


def _check_messages(field: str, messages: list[Any]) -> None:
    for index, message in enumerate(messages):
        if not (
            isinstance(message, dict)
            and isinstance(message.get("role"), str)
            and message["role"].strip()
            and isinstance(message.get("content"), str | None)
            and (message.get("content") is not None or message.get("tool_calls"))
        ):
            raise ValueError(
                f"item {index} of field {field!r} is {message!r:.60}; a chat message needs "
                "'role' and 'content' as text"
            )
