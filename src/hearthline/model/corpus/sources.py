"""Lists the files and hub data sets that `--data` names, and determines their formats."""

import bz2
import gzip
import io
import json
import lzma
import os
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple, TextIO

import pyarrow

from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.library_errors import summarize_error
from hearthline.protocol.errors import HearthlineError

Format = Literal["text", "json", "csv", "parquet", "arrow", "hub"]

PUBLIC_CORPUS_NOTE = "is public, so workers can find its held-out text; only replays stop its use"

_RECORD_FORMATS: dict[str, Format] = {
    **dict.fromkeys((".json", ".jsonl", ".ndjson"), "json"),
    **dict.fromkeys((".csv", ".tsv"), "csv"),
    **dict.fromkeys((".arrow", ".feather"), "arrow"),
    ".parquet": "parquet",
}
_DECOMPRESSORS: dict[str, Callable[[Path], Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
    ".zst": lambda path: pyarrow.input_stream(path, "zstd"),
    ".zstd": lambda path: pyarrow.input_stream(path, "zstd"),
    ".lz4": lambda path: pyarrow.input_stream(path, "lz4"),
}
_PROSE_SUFFIXES = (".txt", ".md", ".rst")
_UNSUPPORTED_SUFFIXES = (".xlsx", ".xls", ".docx", ".pdf", ".zip", ".tar", ".tgz", ".7z")
_METADATA_PATTERN = re.compile(
    r"(readme|licen[cs]e)(\.\w+)?|(dataset_infos?|dataset_dict|state)\.json", re.IGNORECASE
)
_EVALUATION_SPLIT_PATTERN = re.compile(r"(^|[/_.-])(test|validation|valid|val|dev|eval)[/_.\d-]")
_JSON_START_PATTERN = re.compile(r'\s*(\[\s*)?\{\s*"[^"\n]*"\s*:')
_HUB_NAME_PATTERN = re.compile(r"\w[\w.-]*/\w[\w.-]*(:[\w.-]*){0,2}")
_HEAD_LENGTH = 4096
_COMPRESSION_RATIO = 3  # typical of text


class Source(NamedTuple):
    """A file, or the name of a hub data set."""

    path: Path
    format: Format


def get_suffix(path: Path) -> str:
    """Return the lowercase suffix of `path` before that of a compression."""
    return (Path(path.stem) if path.suffix.lower() in _DECOMPRESSORS else path).suffix.lower()


def estimate_text_length(source: Source) -> int:
    """Return roughly how many characters `source` has, or 0 if that is unknown."""
    if source.format == "hub":
        return 0
    is_compressed = source.format == "parquet" or source.path.suffix.lower() in _DECOMPRESSORS
    return source.path.stat().st_size * (_COMPRESSION_RATIO if is_compressed else 1)


def open_text(path: Path, errors: str = "strict") -> TextIO:
    """Open `path` as decompressed text in UTF-8, UTF-16 or UTF-32."""
    open_binary = _DECOMPRESSORS.get(path.suffix.lower(), partial(open, mode="rb"))
    with open_binary(path) as file:
        encoding = json.detect_encoding(file.read(4))
    return io.TextIOWrapper(open_binary(path), encoding, errors)


@contextmanager
def explain_read_errors(path: Path) -> Iterator[None]:
    """Convert the errors of reading, decompressing and decoding `path` to HearthlineError."""
    try:
        yield
    except UnicodeError as error:
        raise HearthlineError(
            f"{path} is not UTF-8 text; save it as UTF-8, add the suffix of its format or "
            "compression, or leave it out"
        ) from error
    except (OSError, EOFError, zlib.error, lzma.LZMAError, pyarrow.ArrowException) as error:
        raise HearthlineError(f"cannot read {path}: {summarize_error(error)}") from error


def list_sources(paths: Sequence[Path], options: CorpusOptions, report: DataReport) -> list[Source]:
    """Return the sources in `paths`, and record the skipped files of directories in `report`."""
    sources = []
    for path in paths:
        if path.is_dir():
            sources += _list_directory(path, options, report)
        elif path.is_file():
            if not path.stat().st_size:
                raise HearthlineError(f"data file {path} is empty")
            sources.append(Source(path, _detect_format(path, options)))
        elif path.exists():
            raise HearthlineError(f"data path {path} is not a regular file; save it as one")
        elif _is_hub_name(path):
            sources.append(Source(path, "hub"))
            report.notes.append(f"Unless its access is restricted, {path} {PUBLIC_CORPUS_NOTE}")
        else:
            raise HearthlineError(f"data path {path} does not exist")
    text_paths = [source.path for source in sources if source.format == "text"]
    for path in text_paths if options.fields and not options.text_unit else ():
        if len(text_paths) == len(sources) or get_suffix(path) not in _PROSE_SUFFIXES:
            raise HearthlineError(
                f"--field does not apply to {path}, which would be published whole as plain "
                "text; add the suffix of its format, or confirm with --text-unit"
            )
    return sources


def _is_hub_name(path: Path) -> bool:
    is_file_name = path.suffix.lower() in (*_RECORD_FORMATS, *_DECOMPRESSORS, *_PROSE_SUFFIXES)
    is_local = is_file_name or path.parent.exists()
    return not is_local and _HUB_NAME_PATTERN.fullmatch(path.as_posix()) is not None


def _detect_format(path: Path, options: CorpusOptions) -> Format:
    """Recognize JSON under any name, because as plain text all of its fields would be published."""
    suffix = get_suffix(path)
    if suffix in _UNSUPPORTED_SUFFIXES:
        raise HearthlineError(
            f"{path}: extract or convert {suffix} files to text, JSON Lines, CSV or Parquet"
        )
    if suffix in _RECORD_FORMATS:
        return _RECORD_FORMATS[suffix]
    if options.text_unit and not options.fields:
        return "text"
    with explain_read_errors(path), open_text(path, errors="replace") as file:
        return "json" if _JSON_START_PATTERN.match(file.read(_HEAD_LENGTH)) else "text"


def _list_directory(directory: Path, options: CorpusOptions, report: DataReport) -> list[Source]:
    found = [
        Source(path, _detect_format(path, options))
        for path in sorted(_walk_files(directory, set()))
    ]
    has_records = any(source.format != "text" for source in found)
    has_splits = has_records and _has_data_set_metadata(directory)
    sources = []
    for source in found:
        path = source.path
        is_unknown = source.format == "text" and get_suffix(path) not in _PROSE_SUFFIXES
        if has_records and _METADATA_PATTERN.fullmatch(path.name):
            report.record_omission("file with metadata of a data set", str(path))
        elif has_records and is_unknown and not options.text_unit:
            report.record_omission("file without records; --text-unit includes it", str(path))
        elif has_splits and _EVALUATION_SPLIT_PATTERN.search(os.path.relpath(path, directory)):
            report.record_omission("file of a test or validation split", str(path))
        else:
            sources.append(source)
    if not sources:
        raise HearthlineError(f"data directory {directory} contains no data files")
    return sources


def _has_data_set_metadata(directory: Path) -> bool:
    """Return whether `directory` is from `save_to_disk` or has a hub data set's YAML card."""
    card_path = directory / "README.md"
    has_card = card_path.is_file() and card_path.read_bytes().startswith(b"---")
    return has_card or (directory / "dataset_dict.json").is_file()


def _walk_files(directory: Path, visited: set[Path]) -> Iterator[Path]:
    """Yield the files that are neither hidden nor empty, following each symbolic link once."""
    visited.add(directory.resolve())
    for path in sorted(directory.iterdir()):
        if path.name.startswith("."):
            continue
        if not path.exists():
            raise HearthlineError(f"data path {path} is a broken symbolic link")
        if path.is_dir() and path.resolve() not in visited:
            yield from _walk_files(path, visited)
        elif path.is_file() and path.stat().st_size:
            yield path
