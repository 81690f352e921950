"""Blocking operations on files that are named by their digest."""

import contextlib
import os
import re
import sys
from enum import Enum
from pathlib import Path

from hearthline.pool.files import compute_blob_ref, evict_cached_pages, sync_path
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError

_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")


class FileState(Enum):
    """The result of the latest verification of a file."""

    UNVERIFIED = "unverified"  # since the start; a power loss may have truncated it
    INTACT = "intact"
    UNREADABLE = "unreadable"
    CORRUPT = "corrupt"
    MISSING = "missing"

    @property
    def is_damaged(self) -> bool:
        """Whether the file counts as absent."""
        return self in (FileState.UNREADABLE, FileState.CORRUPT, FileState.MISSING)


def inspect_file(path: Path, *, reads_device: bool = True) -> tuple[FileState, int]:
    """Hash the file at `path`, whose name is its digest, and return its state and size."""
    try:
        if reads_device:
            evict_cached_pages(path)
        blob = compute_blob_ref(path)
    except FileNotFoundError:
        return FileState.MISSING, 0
    except OSError:
        return FileState.UNREADABLE, 0
    return FileState.INTACT if blob.digest == path.name else FileState.CORRUPT, blob.size


def scan_directory(directory: Path) -> dict[Digest, int]:
    """Return the size of each blob in `directory`, which may be absent but not unreadable."""
    try:
        names = [path.name for path in directory.iterdir()]  # `glob` would hide a PermissionError
    except (FileNotFoundError, NotADirectoryError):
        return {}
    except OSError as error:
        raise HearthlineError(f"cannot list the blobs in {directory}: {error.strerror}") from error
    sizes = dict.fromkeys(filter(_DIGEST_PATTERN.fullmatch, names), 0)
    for digest in sizes:
        with contextlib.suppress(OSError):  # the verification reports it
            sizes[digest] = (directory / digest).stat().st_size
    return sizes


def link_file(source: Path, target: Path) -> None:
    """Link `source` to `target`. An intact `target` stays, since it may be the fsynced copy."""
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        return os.link(source, target)
    target.parent.mkdir(parents=True, exist_ok=True)
    if inspect_file(target)[0].is_damaged:
        target.unlink(missing_ok=True)
        target.hardlink_to(source)


def replace_file(source: Path, target: Path) -> None:
    """Link `source` to `target` after an fsync: the damaged file may have been the durable copy."""
    sync_path(source)
    target.parent.mkdir(parents=True, exist_ok=True)
    (link := source.with_suffix(".link")).hardlink_to(source)
    try:
        link.replace(target)
    finally:
        link.unlink(missing_ok=True)


def write_synced_files(files: dict[str, bytes], directory: Path, temporary_directory: Path) -> None:
    """Write and fsync `files` by their names, or after an error, leave none of them."""
    descriptors, paths = [], []
    try:
        directory.mkdir(parents=True, exist_ok=True)
        for name, data in files.items():
            paths.append(path := f"{temporary_directory}/small-{name}")
            descriptors.append(
                descriptor := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o666)
            )
            while data:
                data = data[os.write(descriptor, data) :]
            if sys.platform == "linux":  # starts the writeback, so that one commit covers all files
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.rename(path, target := f"{directory}/{name}")  # a killed process leaves no part
            paths[-1] = target
        for descriptor in descriptors:
            os.fsync(descriptor)
    except OSError:
        for path in paths:
            Path(path).unlink(missing_ok=True)
        raise
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
