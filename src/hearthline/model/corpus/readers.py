"""Reads records. No reader infers types from text, and a bad record does not end its file."""

import codecs
import csv
import itertools
import json
import re
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any

import pyarrow

from hearthline.model.corpus.documents import MAX_RECORD_LENGTH, AmbiguousRow, InvalidRecordError
from hearthline.model.corpus.sources import (
    CSV_DELIMITERS,
    Source,
    get_suffix,
    open_text,
    read_head,
    starts_with_records,
)
from hearthline.model.hub import access_hub
from hearthline.protocol.errors import HearthlineError

MAX_JSON_FILE_SIZE = 2**30  # of an array; JSON Lines are streamed

_JSON_SEPARATOR_PATTERN = re.compile(r"[ \t\r\n,]*")
_UNQUOTED_DELIMITERS = "\t|"  # no standard says whether a quote in such a file is syntax or text
# Options of a hub card. The last six concern types and buffers, and have no effect here.
_DIALECT_OPTIONS = ("quotechar", "quoting", "escapechar", "doublequote", "skipinitialspace")
_OTHER_CSV_OPTIONS = (
    *("names", "encoding", "on_bad_lines"),
    *("na_values", "keep_default_na", "na_filter", "decimal", "engine", "chunksize"),
)
_ROWS_PER_BATCH = 256
_READ_SIZE = 2**20

# A location such as "line 3", and the record there or the reason why it cannot be parsed.
Records = Iterator[tuple[str, Any]]
Rows = Iterator[dict[str, Any] | InvalidRecordError]
ColumnFilter = Callable[[str], bool]


def read_records(source: Source, is_column_needed: ColumnFilter) -> Records:
    """Yield the records of `source`. Columnar formats load only the needed columns."""
    match source.format:
        case "json":
            return _read_json(source.path)
        case "csv":
            return _read_csv(source.path)
        case "parquet":
            return _number_rows(_read_parquet(source.path, is_column_needed))
        case "arrow":
            return _number_rows(_read_arrow(source.path, is_column_needed))
    return _number_rows(_read_hub(source.path.as_posix(), is_column_needed))


def read_lines(path: Path, errors: str = "strict", encoding: str | None = None) -> Iterator[str]:
    """Yield the lines of `path`."""
    with open_text(path, errors, encoding) as file:
        for number, line in enumerate(iter(lambda: file.readline(MAX_RECORD_LENGTH + 1), ""), 1):
            if len(line) > MAX_RECORD_LENGTH:
                raise HearthlineError(
                    f"{path}, line {number}: over {MAX_RECORD_LENGTH:,} characters; split the line"
                )
            yield line


def _parse_json(text: str | bytes) -> Any:
    try:
        return json.loads(text, strict=False)
    except (ValueError, RecursionError):
        return InvalidRecordError("not one JSON object")


def _read_json(path: Path) -> Records:
    with open_text(path, "replace") as file:
        lines = iter(lambda: file.readline(MAX_RECORD_LENGTH), "")
        first_line = next(filter(None, map(str.strip, lines)), "")
    # A wholly parsed file is one array, or objects that span several lines.
    is_multiline = first_line == "{" or (first_line.endswith(",") and get_suffix(path) == ".json")
    if first_line.startswith("[") or is_multiline:
        for number, record in enumerate(_parse_json_file(path, first_line[0] == "["), 1):
            yield f"record {number}", record
        return
    for number, line in enumerate(read_lines(path, "surrogateescape"), 1):
        if content := line.lstrip("\ufeff").strip():  # concatenated files repeat the mark
            yield f"line {number}", _parse_json(content)


def _parse_json_file(path: Path, is_array: bool) -> Iterator[Any]:
    data = bytearray()
    with open_text(path) as file:
        while chunk := file.read(_READ_SIZE):
            data += chunk.encode()
            if len(data) > MAX_JSON_FILE_SIZE:
                raise HearthlineError(
                    f"{path} has over {MAX_JSON_FILE_SIZE:,} bytes; save it as JSON Lines"
                )
    # Latin-1 takes one byte per character, and serves only to find the end of each record.
    text, decoder = data.decode("latin-1"), json.JSONDecoder(strict=False)
    end = text.index("[") + 1 if is_array else 0
    try:
        while (match := _JSON_SEPARATOR_PATTERN.match(text, end)) and match.end() < len(text):
            if text[match.end()] == "]":
                break
            end = decoder.raw_decode(text, match.end())[1]
            yield _parse_json(bytes(data[match.end() : end]))
        if text[end:].strip() != "]" * is_array:
            raise json.JSONDecodeError("Unexpected end", text, end)
    except (ValueError, RecursionError) as error:
        raise HearthlineError(f"{path}: {error}; expected an array of JSON objects") from error


def _read_csv(
    path: Path,
    delimiters: str = CSV_DELIMITERS,
    list_lines: Callable[[Path], Iterator[str]] = read_lines,
    **dialect: Any,
) -> Records:
    csv.field_size_limit(MAX_RECORD_LENGTH)
    first_lines = list(itertools.islice(filter(str.strip, list_lines(path)), 2)) or [""]
    header_line = first_lines[0]
    delimiter = max(("\t" * (get_suffix(path) == ".tsv")) + delimiters, key=header_line.count)
    if header_line == f"sep={delimiter}\n":  # Excel's declaration of the delimiter
        header_line = first_lines[-1]
    has_padding = header_line.count(f"{delimiter} ") == header_line.count(delimiter) > 0
    delimiter_count = header_line.count(delimiter)
    may_be_unquoted = delimiter in _UNQUOTED_DELIMITERS and delimiter_count > 0
    is_unquoted = may_be_unquoted and _has_literal_quotes(
        list_lines(path), delimiter, delimiter_count
    )
    lines: list[str] = []  # of the current row

    def record_line(line: str) -> str:
        if line.strip():
            lines.append(line)
        return line

    def has_separators(line: str) -> bool:
        """In prose, a space follows each comma; between the cells of a row, none does."""
        prose_count = 0 if has_padding else line.count(f"{delimiter} ")
        return line.count(delimiter) - prose_count >= delimiter_count

    quoting = csv.QUOTE_NONE if is_unquoted else csv.QUOTE_MINIMAL
    dialect = {"skipinitialspace": has_padding, "quoting": quoting} | dialect
    reader = csv.reader(
        map(record_line, list_lines(path)), delimiter=delimiter, strict=True, **dialect
    )

    @cache
    def quotes_all_delimiters(column_count: int) -> bool:
        """Return whether several rows have a delimiter within a cell, and none a surplus cell."""
        count = 0
        for row in csv.reader(list_lines(path), delimiter=delimiter, **dialect):
            if any(row[column_count:]):
                return False
            count += any(delimiter in cell for cell in row)
        return count > 1

    rows = (row for row in reader if any(map(str.strip, row)) and row != ["sep=", ""])
    try:
        names = next(rows, [])
        if repeated := [name for name in names if name and names.count(name) > 1]:
            raise HearthlineError(f"{path} has several columns named {repeated[0]!r:.40}")
        lines.clear()
        for row in rows:
            location = f"line {reader.line_num}"
            cell_count, threshold = max(len(row), len(names)), max(1, len(lines) / 2)
            is_complete = [delimiter_count <= line.count(delimiter) < cell_count for line in lines]
            may_be_merged = sum(is_complete) > threshold or (
                sum(map(has_separators, lines)) > threshold
                and not quotes_all_delimiters(len(names))
            )
            if may_be_unquoted and sum(is_complete) > threshold:
                yield location, InvalidRecordError(AmbiguousRow.REASON)
            elif len(row) < len(names) or any(row[len(names) :]):
                yield location, InvalidRecordError("not as many cells as columns")
            elif row != names:  # concatenated files repeat the header
                yield (
                    location,
                    (AmbiguousRow if may_be_merged else dict)(zip(names, row, strict=False)),
                )
            lines.clear()
    except csv.Error as error:  # after a stray quote, cells of other columns could be selected
        raise HearthlineError(
            f"{path}, line {reader.line_num}: invalid CSV ({error}); check the quotes before it"
        ) from error


def _has_literal_quotes(lines: Iterable[str], delimiter: str, delimiter_count: int) -> bool:
    """Return whether each of `lines` is a complete row, and one has invalid CSV quoting."""
    has_invalid_quoting = False
    for line in filter(str.strip, lines):
        if line.count(delimiter) != delimiter_count:
            return False
        try:
            next(csv.reader([line], delimiter=delimiter, strict=True))
        except csv.Error:
            has_invalid_quoting = True
    return has_invalid_quoting


def _read_parquet(path: Path, is_column_needed: ColumnFilter) -> Rows:
    from pyarrow.parquet import ParquetFile

    with ParquetFile(path, buffer_size=_READ_SIZE, pre_buffer=False) as file:
        names = file.schema_arrow.names
        columns = list(filter(is_column_needed, names)) or names
        for batch in file.iter_batches(_ROWS_PER_BATCH, columns=columns):
            yield from _convert_batch(batch, names)


def _read_arrow(path: Path, is_column_needed: ColumnFilter) -> Rows:
    with pyarrow.OSFile(str(path)) as file:
        if file.read_at(6, 0) == b"ARROW1":
            reader = pyarrow.ipc.open_file(file)
            batches = map(reader.get_batch, range(reader.num_record_batches))
        else:
            file.seek(0)
            batches = pyarrow.ipc.open_stream(file)
        yield from _list_rows(batches, is_column_needed)


def _read_hub(name: str, is_column_needed: ColumnFilter) -> Rows:
    """Read the data set `name`, which is OWNER/NAME[:CONFIGURATION[:SPLIT]]."""
    repository, configuration, split = [*name.split(":"), "", ""][:3]
    split = split or "train"
    with access_hub(f"data path {name} does not exist, and reading it as a hub data set failed"):
        import datasets  # takes 2 s

        builder = datasets.load_dataset_builder(repository, configuration or None)
        if split not in (split_names := list(map(str, builder.config.data_files))):
            raise HearthlineError(f"{name} has no split {split!r}, only {', '.join(split_names)}")
        if builder.name == "json":
            yield from _read_hub_json(name, builder.config, split)
            return
        if builder.name == "csv":
            yield from _read_hub_csv(name, builder.config, split)
            return
        if builder.name == "text":
            builder.config.encoding_errors = "strict"  # a card may ask to replace or drop bytes
            paths = list(_download_hub_files(builder.config, split))
            if any(starts_with_records(read_head(path)) for path in paths):
                raise HearthlineError(
                    f"{name} has records in a text file, whose every field would be published; "
                    "download it, and add the suffix of its format or confirm with --text-unit"
                )
            builder.config.data_files = {split: list(map(str, paths))}
        data_set = builder.as_streaming_dataset(split)
        for table in data_set.with_format("arrow").iter(_ROWS_PER_BATCH):
            yield from _list_rows([table], is_column_needed)


def _read_hub_csv(name: str, config: Any, split: str) -> Rows:
    """Download the files of `split`, and read them like local ones.

    pandas would read "007" as 7, and shift the columns of a row with too few or too many cells.
    """
    defaults, names = type(config)().pd_read_csv_kwargs, config.names or []
    is_supported = dict.fromkeys((*_DIALECT_OPTIONS, *_OTHER_CSV_OPTIONS), True) | {
        "sep": len(config.sep or "") == 1,
        "header": config.header in ("infer", 0) or (config.header is None and bool(names)),
        "skiprows": isinstance(config.skiprows, int),
    }
    for option, value in config.pd_read_csv_kwargs.items():
        if value != defaults.get(option) and not is_supported.get(option):
            raise HearthlineError(f"{name} has the CSV option {option}; save it as plain CSV")
    dialect = {
        key: value for key in _DIALECT_OPTIONS if (value := getattr(config, key)) != defaults[key]
    }
    if config.quoting != csv.QUOTE_NONE:  # the other modes would convert cells to numbers
        dialect.pop("quoting", None)

    def list_lines(path: Path) -> Iterator[str]:
        lines = itertools.islice(read_lines(path, encoding=config.encoding), config.skiprows, None)
        if names:
            yield config.sep.join(names) + "\n"
            if config.header == 0:
                next(filter(str.strip, lines), None)
        yield from lines

    for path in _download_hub_files(config, split):
        records = _read_csv(path, config.sep + CSV_DELIMITERS, list_lines, **dialect)
        yield from (record for _, record in records)


def _download_hub_files(config: Any, split: str) -> Iterator[Path]:
    import datasets

    manager = datasets.DownloadManager()
    for url in config.data_files[split]:
        path, is_archive = manager.download(url), get_suffix(Path(url)) == ".zip"
        yield from map(Path, manager.iter_files(manager.extract(path)) if is_archive else [path])


def _read_hub_json(name: str, config: Any, split: str) -> Rows:
    """Download the files of `split`, and read them like local ones.

    `datasets` infers one type per field, so "2024-05-01" would gain a time, and 1 become 1.0.
    """
    if not codecs.lookup(config.encoding).name.startswith("utf"):
        raise HearthlineError(f"{name} has the encoding {config.encoding}; save it as UTF-8")
    for path in _download_hub_files(config, split):
        for _, record in _read_json(path):
            if config.field is None:
                yield record
            elif isinstance(record, dict) and isinstance(record.get(config.field), list):
                yield from record[config.field]
            else:
                yield InvalidRecordError(f"the card's field {config.field!r} is not a list")


def _list_rows(tables: Iterable[Any], is_column_needed: ColumnFilter) -> Rows:
    """Yield the rows of Arrow `tables`, with None in the columns that are not needed."""
    for table in tables:
        names = table.schema.names
        selection = table.select(list(filter(is_column_needed, names)) or names)
        for start in range(0, len(table), _ROWS_PER_BATCH):
            yield from _convert_batch(selection.slice(start, _ROWS_PER_BATCH), names)


def _convert_batch(batch: Any, names: list[str]) -> Rows:
    """Yield the rows of `batch`. Those of `names` that it lacks are None."""
    for values in zip(*map(_convert_column, batch.columns), strict=True):
        yield dict.fromkeys(names) | dict(zip(batch.schema.names, values, strict=True))


def _convert_column(column: Any) -> list[Any]:
    """Return the values of `column`, with an error for each that has no Python equivalent."""
    try:
        return list(map(_remove_nulls, column.to_pylist(maps_as_pydicts="strict")))
    except (ValueError, OverflowError, KeyError):
        if len(column) == 1:
            return [InvalidRecordError("not UTF-8 text, a date out of range, or a repeated key")]
        return [_convert_column(column.slice(index, 1))[0] for index in range(len(column))]


def _number_rows(rows: Rows) -> Records:
    return ((f"row {number}", row) for number, row in enumerate(rows, 1))


def _remove_nulls(value: Any) -> Any:
    """Undo Arrow's padding of each nested object with the keys of all others in its column."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    return list(map(_remove_nulls, value)) if isinstance(value, list) else value
