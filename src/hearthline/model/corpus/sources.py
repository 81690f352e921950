"""Lists the files and hub data sets that `--data` names, and determines their formats."""

import bz2
import codecs
import glob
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

import msgspec
import pyarrow
from huggingface_hub import DatasetCard

from hearthline.model.corpus.decompression import open_streams
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.records import DETECTED_FIELDS
from hearthline.model.corpus.split_names import EVALUATION_SPLIT_PATTERN, TRAINING_SPLIT_PATTERN
from hearthline.model.library_errors import explain_library_errors, summarize_error
from hearthline.protocol.errors import HearthlineError

Format = Literal["text", "json", "csv", "parquet", "arrow", "hub"]

CSV_DELIMITERS = ",;\t|"
PUBLIC_CORPUS_NOTE = "is public, so workers can find its held-out text; only replays stop its use"

_RECORD_FORMATS: dict[str, Format] = {
    **dict.fromkeys((".json", ".jsonl", ".ndjson"), "json"),
    **dict.fromkeys((".csv", ".tsv"), "csv"),
    **dict.fromkeys((".arrow", ".feather"), "arrow"),
    ".parquet": "parquet",
}
_DECOMPRESSORS: dict[str, Callable[[Path], Any]] = {
    ".gz": gzip.open,
    ".bz2": partial(open_streams, bz2.BZ2Decompressor),
    ".xz": partial(open_streams, lzma.LZMADecompressor),
    ".zst": lambda path: pyarrow.input_stream(path, "zstd"),
    ".zstd": lambda path: pyarrow.input_stream(path, "zstd"),
    ".lz4": lambda path: pyarrow.input_stream(path, "lz4"),
}
_PROSE_SUFFIXES = (".txt", ".md", ".rst")
_UNSUPPORTED_SUFFIXES = (".xlsx", ".xls", ".docx", ".pdf", ".zip", ".tar", ".tgz", ".7z")
_METADATA_PATTERN = re.compile(
    r"(readme|licen[cs]e)(\.\w+)?|(dataset_infos?|dataset_dict|state)\.json", re.IGNORECASE
)
_CACHE_FILE_PATTERN = re.compile(r"cache-[0-9a-f]{16}.*\.arrow")  # results of `Dataset.map`
_POINTER_PATTERN = re.compile(rb"version https://git-lfs\.github\.com/spec/|/annex/objects/")
_SPLIT_REASON = "file of a test or validation split; to publish it, name it alone or rename it"
_CARD_PATTERN = re.compile(r"---[ \t]*\n((?!---)[^:\n]*\n)*[^:\n]*:")  # a key before the next ---
_CARD_KEY_PATTERN = re.compile(
    r'(^|[{,] ?")(configs|dataset_info|license|pretty_name|(task|size)_categories)"?:', re.MULTILINE
)
_JSON_START_PATTERN = re.compile(r'\s*(\[\s*)?\{\s*"[^"\n]*"\s*:')
_HUB_NAME_PATTERN = re.compile(r"\w[\w.-]*/\w[\w.-]*(:[\w.-]*){0,2}")
_HEAD_LENGTH = 4096
_COMPRESSION_RATIO = 3  # typical of text


class Source(NamedTuple):
    """A file, or the name of a hub data set."""

    path: Path
    format: Format


class _SavedFile(msgspec.Struct):
    filename: str


class _SavedState(msgspec.Struct):
    """The state.json that `Dataset.save_to_disk` writes."""

    data_files: list[_SavedFile] = msgspec.field(name="_data_files")


def check_not_pointer(path: Path) -> None:
    """Raise if `path` is the placeholder that Git LFS or git-annex leaves for an absent file."""
    with explain_read_errors(path), path.open("rb") as file:
        if _POINTER_PATTERN.match(file.read(_HEAD_LENGTH)):
            raise HearthlineError(
                f"{path} is a Git LFS or git-annex pointer; download its content with "
                "`git lfs pull` or `git annex get`"
            )


def get_suffix(path: Path) -> str:
    """Return the lowercase suffix of `path` before that of a compression."""
    return (Path(path.stem) if path.suffix.lower() in _DECOMPRESSORS else path).suffix.lower()


def estimate_text_length(source: Source) -> int:
    """Return roughly how many characters `source` has, or 0 if that is unknown."""
    if source.format == "hub":
        return 0
    is_compressed = source.format == "parquet" or source.path.suffix.lower() in _DECOMPRESSORS
    return source.path.stat().st_size * (_COMPRESSION_RATIO if is_compressed else 1)


def open_text(path: Path, errors: str = "strict", encoding: str | None = None) -> TextIO:
    """Open `path` as decompressed text in UTF-8, UTF-16, UTF-32 or another declared `encoding`."""
    open_binary = _DECOMPRESSORS.get(path.suffix.lower(), partial(open, mode="rb"))
    if codecs.lookup(encoding or "utf-8").name == "utf-8":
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
        message = f"cannot read {path}: {summarize_error(error)}"
        is_columnar = _RECORD_FORMATS.get(get_suffix(path)) in ("parquet", "arrow")
        if is_columnar and path.suffix.lower() in _DECOMPRESSORS:
            message += "; if the whole file is compressed, decompress it"
        raise HearthlineError(message) from error


def list_sources(paths: Sequence[Path], options: CorpusOptions, report: DataReport) -> list[Source]:
    """Return the sources in `paths`, and record the skipped files of directories in `report`."""
    sources = []
    # A shell expands `data/*` or `data/*/*` to the paths of all splits.
    split_parents = {
        item.parent
        for path in paths
        for item in (path, path.parent)
        if _is_training_split(Path(item.name))
    }
    for path in paths:
        if path.exists() and any(
            item.parent in split_parents and _is_evaluation_name(item.name)
            for item in (path, path.parent)
        ):
            report.record_omission(_SPLIT_REASON, str(path))
        elif path.is_dir():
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
    for source in sources:
        if source.format != "hub":
            check_not_pointer(source.path)
        is_unconfirmed = source.format == "text" and not options.text_unit
        if is_unconfirmed and (options.fields or _has_column_names(read_head(source.path))):
            cause = "--field does not apply to" if options.fields else "column names seem to start"
            raise HearthlineError(
                f"{cause} {source.path}, which would be published whole as "
                "plain text; add the suffix of its format, or confirm with --text-unit"
            )
    return sources


def starts_with_records(head: str) -> bool:
    """Return whether a text file that starts with `head` is JSON, or a table with a known field."""
    return bool(_JSON_START_PATTERN.match(head)) or _has_column_names(head)


def read_head(path: Path) -> str:
    """Return the first `_HEAD_LENGTH` characters of `path`."""
    with explain_read_errors(path), open_text(path, errors="replace") as file:
        return file.read(_HEAD_LENGTH)


def _has_column_names(head: str) -> bool:
    header_line = head.lstrip().partition("\n")[0]
    names = [name.strip('" ').casefold() for name in re.split(f"[{CSV_DELIMITERS}]", header_line)]
    return len(names) > 1 and not set(DETECTED_FIELDS).isdisjoint(names)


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
    check_not_pointer(path)
    return "json" if _JSON_START_PATTERN.match(read_head(path)) else "text"


def _list_directory(directory: Path, options: CorpusOptions, report: DataReport) -> list[Source]:
    found = [
        Source(path, _detect_format(path, options))
        for path in sorted(_walk_files(directory, set(), report))
    ]
    has_records = any(source.format != "text" for source in found)
    paths = [Path(os.path.abspath(source.path)) for source in found]
    top = Path(os.path.abspath(directory))
    roots = {
        parent
        for parent in {parent for path in paths for parent in path.parents}
        if _is_data_set_root(parent, top, has_records)
    }
    # If a card assigns a file to both kinds of split, True sorts last.
    is_evaluation = dict(sorted(item for root in roots for item in _list_splits(root)))
    has_splits = any(_is_training_split(path.relative_to(top)) for path in paths)
    sources, split_paths = [], []
    for source, absolute_path in zip(found, paths, strict=True):
        path = source.path
        is_unknown = source.format == "text" and get_suffix(path) not in _PROSE_SUFFIXES
        own_roots, relative_path = (
            roots.intersection(absolute_path.parents),
            path.relative_to(directory),
        )
        if has_splits or (has_records and not own_roots):
            own_roots.add(top)
        has_split_name = any(
            _count_split_names(absolute_path.relative_to(max(root, top)))  # the deeper one
            for root in own_roots
        )
        # Among prose and source code, "test" is an ordinary word.
        if has_records or get_suffix(path) == ".txt":
            names = (part.partition(".")[0] for part in relative_path.parts)
            has_split_name |= any(map(EVALUATION_SPLIT_PATTERN.fullmatch, names))
        if (has_records or absolute_path.parent in roots) and _METADATA_PATTERN.fullmatch(
            path.name
        ):
            report.record_omission("file with metadata of a data set", str(path))
        elif has_records and is_unknown and not options.text_unit:
            report.record_omission("file without records; --text-unit includes it", str(path))
        elif is_evaluation.get(absolute_path, has_split_name):
            report.record_omission(_SPLIT_REASON, str(path))
            split_paths.append(path)
        else:
            sources.append(source)
    if not sources:
        cause = f"; {split_paths[0]} is a {_SPLIT_REASON}" if split_paths else ""
        raise HearthlineError(f"data directory {directory} contains no data files{cause}")
    return sources


def _is_data_set_root(directory: Path, top: Path, has_records: bool) -> bool:
    """Return whether `directory` was written by `datasets` or has a hub data set's YAML card.

    One above the selected directory `top` counts too, unless `top` is a test split of it.
    """
    is_inside = directory.is_relative_to(top)
    if not is_inside and any(
        map(EVALUATION_SPLIT_PATTERN.fullmatch, top.relative_to(directory).parts)
    ):
        return False
    if not has_records:  # documentation has YAML metadata too
        return _CARD_KEY_PATTERN.search(_read_card(directory)) is not None
    names = ("dataset_dict.json", "dataset_info.json", "dataset_infos.json")
    return bool(_read_card(directory)) or any((directory / name).is_file() for name in names)


def _is_training_split(path: Path) -> bool:
    return bool(TRAINING_SPLIT_PATTERN.search(path.as_posix())) and not _count_split_names(path)


def _is_evaluation_name(name: str) -> bool:
    return EVALUATION_SPLIT_PATTERN.search(name) is not None


def _count_split_names(path: Path) -> int:
    return len(EVALUATION_SPLIT_PATTERN.findall(path.as_posix()))


def _read_card(directory: Path) -> str:
    """Return the README.md in `directory` if it starts with YAML metadata, and otherwise ""."""
    if not (path := directory / "README.md").is_file():
        return ""
    with explain_read_errors(path), open_text(path, errors="replace") as file:
        return text if (text := file.read().lstrip()).startswith("---") else ""


def _list_splits(directory: Path) -> Iterator[tuple[Path, bool]]:
    """Yield each file of the card in `directory`, and whether its split is for evaluation.

    A directory name such as "test" is overridden only by a split or file named "train", whose
    pattern spells it out.
    """
    if not _CARD_PATTERN.match(text := _read_card(directory)):  # such as a horizontal rule
        return
    with explain_library_errors(f"cannot read the splits in {directory / 'README.md'}"):
        for config in DatasetCard(text).data.get("configs") or ():
            from datasets.data_files import sanitize_patterns  # takes 2 s

            root = Path(config.get("data_dir") or "")
            files = config.get("data_files") or "**"
            has_splits = isinstance(files, dict) or isinstance(files[0], dict)
            for split, patterns in sanitize_patterns(files).items():
                is_evaluation = bool(EVALUATION_SPLIT_PATTERN.search(split))
                for pattern in map(root.joinpath, patterns):
                    max_count = _count_split_names(pattern.parent) if split == "train" else -1
                    for name in glob.glob(str(pattern), root_dir=directory, recursive=True):
                        is_explicit = has_splits or Path(name).name.startswith("train")
                        if is_evaluation or (
                            is_explicit and _count_split_names(Path(name)) <= max_count
                        ):
                            yield directory / name, is_evaluation


def _list_saved_files(directory: Path) -> set[Path] | None:
    """Return the files that `load_from_disk` reads in `directory`; None if it is no data set."""
    state_path = directory / "state.json"
    if not (state_path.is_file() and (directory / "dataset_info.json").is_file()):
        return None
    try:
        state = msgspec.json.decode(state_path.read_bytes(), type=_SavedState)
    except msgspec.DecodeError as error:
        raise HearthlineError(f"{state_path}: {error}; save the data set again") from error
    paths = {directory / file.filename for file in state.data_files}
    if missing_paths := [path for path in paths if not (path.is_file() and path.stat().st_size)]:
        raise HearthlineError(f"{state_path} lists {min(missing_paths)}, which is missing or empty")
    return paths


def _walk_files(directory: Path, visited: set[Path], report: DataReport) -> Iterator[Path]:
    """Yield the files that are neither hidden nor empty, following each symbolic link once."""
    visited.add(directory.resolve())
    saved_paths = _list_saved_files(directory)
    for path in sorted(directory.iterdir()):
        if path.name.startswith("."):
            continue
        if not path.exists():
            raise HearthlineError(f"data path {path} is a broken symbolic link")
        if _CACHE_FILE_PATTERN.fullmatch(path.name):
            report.record_omission("cache file of the datasets library", str(path))
        elif saved_paths is not None and path not in saved_paths:
            report.record_omission("file that state.json does not list as data", str(path))
        elif path.is_dir() and path.resolve() not in visited:
            yield from _walk_files(path, visited, report)
        elif path.is_file() and path.stat().st_size:
            yield path
