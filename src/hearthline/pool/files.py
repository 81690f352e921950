"""Durable file writes and file digests."""

import asyncio
import errno
import mmap
import os
import shutil
import sys
import tempfile
from collections.abc import AsyncIterator, Iterator
from contextlib import AbstractContextManager, asynccontextmanager, contextmanager
from pathlib import Path

import filelock
from blake3 import blake3

from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef
from hearthline.timing import POLL_INTERVAL_S

_READ_SIZE = 2**20
# Calls on a descriptor raise these without a file name. Sockets never raise them.
_FILE_ERROR_NUMBERS = (
    errno.ENOSPC,
    errno.EDQUOT,
    errno.EFBIG,
    errno.EIO,
    errno.EROFS,
    errno.ESTALE,
    errno.ENOLCK,
)


@contextmanager
def _add_path_to_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.filename is None and error.errno in _FILE_ERROR_NUMBERS:
            error.filename = str(path)
        raise


def sync_path(path: Path) -> None:
    """Fsync the file or directory at `path`."""
    is_windows = sys.platform == "win32"  # it syncs only files, and only with write access
    if is_windows and path.is_dir():
        return
    descriptor = os.open(path, os.O_RDWR if is_windows else os.O_RDONLY)
    try:
        with _add_path_to_errors(path):
            os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL or not path.is_dir():  # SMB cannot sync a directory
            raise
    finally:
        os.close(descriptor)


@contextmanager
def create_temporary_file(directory: Path) -> Iterator[Path]:
    """Yield a new empty file with mode 0600 in `directory`; delete it unless it was renamed."""
    directory.mkdir(parents=True, exist_ok=True)
    descriptor, name = tempfile.mkstemp(prefix=".", suffix=".partial", dir=directory)
    os.close(descriptor)
    try:
        with _add_path_to_errors(directory):
            yield Path(name)
    finally:
        Path(name).unlink(missing_ok=True)


def remove_temporary_files(directory: Path) -> None:
    """Delete what `create_temporary_file` left in the locked `directory` when it was killed."""
    for path in directory.glob(".????????.partial"):
        path.unlink(missing_ok=True)


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create the data `directory` of a node, and exclude other nodes from it."""
    directory.mkdir(parents=True, exist_ok=True)
    if (lock := _try_lock(directory / "lock")) is None:
        raise HearthlineError(f"another node is running in {directory}")
    with lock:
        yield


def _try_lock(path: Path) -> AbstractContextManager[object] | None:
    """Lock `path` and return the context that releases it, or None if it is already locked."""
    try:
        return acquire_lock(path, is_blocking=False)
    except filelock.Timeout:
        return None


def acquire_lock(path: Path, *, is_blocking: bool = True) -> AbstractContextManager[object]:
    """Lock the file at `path` exclusively, and return the context that releases it."""
    with _add_path_to_errors(path):
        return filelock.FileLock(path, thread_local=False).acquire(blocking=is_blocking)


def replace_durably(source: Path, path: Path, mode: int = 0o644) -> None:
    """Fsync `source`, rename it to `path` and fsync the directory."""
    source.chmod(mode)
    sync_path(source)
    source.replace(path)
    sync_path(path.parent)


def write_atomically(path: Path, data: Buffer, mode: int = 0o644) -> None:
    """Replace `path` with `data`; after a crash, `path` has either its old or its new content."""
    with create_temporary_file(path.parent) as temporary_path:
        temporary_path.write_bytes(data)
        replace_durably(temporary_path, path, mode)


def copy_file(source: Path, path: Path) -> None:
    """Durably copy the content and mode of `source` to `path`."""
    with create_temporary_file(path.parent) as temporary_path:
        shutil.copyfile(source, temporary_path)
        replace_durably(temporary_path, path, source.stat().st_mode & 0o777)


def append_whole_line(path: Path, line: bytes) -> None:
    """Append `line` to `path`, in place of the fragment that a failed call may have left."""
    with path.open("a+b") as file:
        if size := file.tell():
            with mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ) as content:
                size = content.rfind(b"\n") + 1
            file.truncate(size)
        file.write(line + b"\n")


def evict_cached_pages(path: Path) -> None:
    """Make the next read of the fsynced file at `path` come from the device."""
    if sys.platform == "linux":
        with path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def compute_file_digest(path: Path) -> Digest:
    """Return the BLAKE3 digest of the file at `path`, in constant memory."""
    hasher = blake3()
    with _add_path_to_errors(path), path.open("rb", buffering=0) as file:
        while chunk := file.read(_READ_SIZE):
            hasher.update(chunk)
    return hasher.hexdigest()


def compute_blob_ref(path: Path) -> BlobRef:
    """Return the digest and size of the file at `path`."""
    return BlobRef(compute_file_digest(path), path.stat().st_size)


def check_stored_file(path: Path) -> None:
    """Raise unless the name of the file at `path` is its digest."""
    if compute_file_digest(path) != path.name:
        raise HearthlineError(f"{path} is corrupt; copy it from another machine or a backup")


def move_to_store(path: Path, directory: Path, mode: int = 0o644) -> BlobRef:
    """Move the file at `path` into `directory`, under its digest."""
    blob = compute_blob_ref(path)
    replace_durably(path, directory / blob.digest, mode)
    return blob


def write_to_store(data: Buffer, directory: Path) -> BlobRef:
    """Write `data` into `directory`, under its digest."""
    with create_temporary_file(directory) as temporary_path:
        temporary_path.write_bytes(data)
        return move_to_store(temporary_path, directory)


@contextmanager
def fill_empty_directory(path: Path) -> Iterator[None]:
    """Create `path` unless it is an empty directory; undo all writes to it if the body raises."""
    existed = path.exists()
    if existed and (not path.is_dir() or any(path.iterdir())):
        raise HearthlineError(f"{path} exists and is not an empty directory; choose a new path")
    path.mkdir(parents=True, exist_ok=existed)
    marker_path = path / ".incomplete"
    marker_path.touch(exist_ok=False)  # excludes a concurrent call on the same directory
    try:
        yield
    except BaseException:
        for child in path.iterdir():
            shutil.rmtree(child) if child.is_dir() and not child.is_symlink() else child.unlink()
        if not existed:
            path.rmdir()
        raise
    marker_path.unlink()
    sync_path(path)
    sync_path(path.absolute().parent)


@asynccontextmanager
async def lock_file(path: Path) -> AsyncIterator[None]:
    """Hold an exclusive lock on `path`. Polling keeps the wait cancellable."""
    while (lock := _try_lock(path)) is None:
        await asyncio.sleep(POLL_INTERVAL_S)
    with lock:
        yield
