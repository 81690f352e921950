"""Content-addressed files on one node: `blobs-v1/<kind>-<round number>[-<copyset>]/<digest>`.

The directory tree is the only durable state. The index in memory is rebuilt from it at start.
"""

import asyncio
import contextlib
import errno
import os
import re
import shutil
from collections import defaultdict
from enum import IntEnum
from pathlib import Path
from typing import Annotated
from weakref import WeakValueDictionary

import msgspec

from hearthline.pool.files import compute_file_digest, sync_path
from hearthline.protocol.crypto import Count, Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage.disk import Disk, PartialFile

_WRITEBACK_ERRORS = (errno.EIO, errno.ENOSPC, errno.EDQUOT)
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_LOCATION_PATTERN = re.compile("(sum|relayed|update|candidate|permanent)-([0-9]+)-?(.*)")

Copyset = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_.@,-]{0,220}\Z")]  # joined by commas


class BlobKind(IntEnum):
    """Why a node holds a blob, in order of increasing lifetime."""

    SUM = 0  # or a preview
    RELAYED = 1  # a mean, or a cached or locally built copy of a permanent blob
    UPDATE = 2
    CANDIDATE = 3  # a model or a velocity, until the node has read the header of its round
    PERMANENT = 4  # a model, a velocity or a public file


class Location(msgspec.Struct, frozen=True, order=True):
    """A directory of blobs that expire together. A greater location expires later."""

    kind: BlobKind
    round_number: Count = 0
    copyset: Copyset = ""  # that keeps its updates; empty: each blob's rendezvous nodes do

    def __str__(self) -> str:
        name = f"{self.kind.name.lower()}-{self.round_number}"
        return f"{name}-{self.copyset}" if self.copyset else name


PERMANENT = Location(BlobKind.PERMANENT)


class BlobStore:
    """The blobs in `directory`, and the read-only files in `public_directory`."""

    def __init__(self, directory: Path, public_directory: Path, reserved_size: int) -> None:
        self.disk = Disk(directory / "partial", reserved_size)
        self._root = directory / "blobs-v1"
        self._root.mkdir(exist_ok=True)
        sync_path(directory)
        sync_path(directory.parent)
        self._public_directory = public_directory
        self._public_sizes = _scan_directory(public_directory)
        self._corrupt_public_files: set[tuple[Digest, int]] = set()  # with the time of change
        self._locations: dict[Digest, Location] = {}
        self._sizes: dict[Location, dict[Digest, int]] = defaultdict(dict)
        self._synced_locations: set[Location] = set()
        self._suspects: dict[Digest, None] = {}
        self._has_suspects = asyncio.Event()
        self._locks: WeakValueDictionary[Digest, asyncio.Lock] = WeakValueDictionary()
        for path in self._root.iterdir():
            if match := _LOCATION_PATTERN.fullmatch(path.name):
                location = Location(BlobKind[match[1].upper()], int(match[2]), match[3])
                self._sizes.setdefault(location, {})
                for digest, size in _scan_directory(path).items():
                    # A power loss can truncate a cached copy, and the periodic scrub skips those.
                    if location.kind is BlobKind.RELAYED and not _is_intact(path / digest):
                        (path / digest).unlink(missing_ok=True)
                    else:
                        self._index_blob(BlobRef(digest, size), location)

    @property
    def blob_count(self) -> int:
        """The number of stored blobs, without the public directory."""
        return len(self._locations)

    def list_locations(self) -> list[Location]:
        """Return all locations, the longest-lived first."""
        return sorted({PERMANENT, *self._sizes}, reverse=True)

    def list_blobs(self, location: Location) -> list[BlobRef]:
        """Return the blobs that expire with `location`. Public files count as permanent."""
        sizes = (self._public_sizes if location == PERMANENT else {}) | self._sizes.get(
            location, {}
        )
        return [BlobRef(*item) for item in sizes.items()]

    def get_location(self, digest: Digest) -> Location | None:
        """Return the location of `digest`, or None if it is absent."""
        location = self._locations.get(digest)
        return location or (PERMANENT if digest in self._public_sizes else None)

    def get_size(self, digest: Digest) -> int:
        """Return the size of `digest`, or 0 if it is absent."""
        location = self._locations.get(digest)
        return self._sizes[location][digest] if location else self._public_sizes.get(digest, 0)

    def get_path(self, digest: Digest) -> Path | None:
        """Return the file of `digest`, or None if it is absent."""
        if location := self._locations.get(digest):
            return self._get_directory(location) / digest
        return self._public_directory / digest if digest in self._public_sizes else None

    def get_whole_file(self, digest: Digest) -> Path:
        """Return the file of `digest`, or raise `not_found` unless it has its original size."""
        if digest not in self._locations:
            self._index_public_file(digest)
        if (path := self.get_path(digest)) is not None:
            with contextlib.suppress(OSError):
                if path.stat().st_size == self.get_size(digest):
                    return path
            self.add_suspect(digest)
        raise RefusedError(ErrorCode.NOT_FOUND, f"the node does not have blob {digest}")

    def add_suspect(self, digest: Digest) -> None:
        """Note that the file of `digest`, if there is one, may be corrupt."""
        if self.get_path(digest) is not None:
            self._suspects[digest] = None
            self._has_suspects.set()

    async def pop_suspect(self) -> Digest:
        """Wait for a suspect, and return the oldest."""
        while not self._suspects:
            self._has_suspects.clear()
            await self._has_suspects.wait()
        del self._suspects[digest := next(iter(self._suspects))]
        return digest

    async def add_file(self, file: PartialFile, location: Location) -> BlobRef:
        """Make the content of `file` readable at `location`, without fsync."""
        await file.flush()
        blob = file.get_blob()
        async with self._get_lock(blob.digest):
            await self._link_blob(file.path, blob, location)
        return blob

    async def retain_blob(self, digest: Digest, location: Location) -> bool:
        """Keep an intact copy of `digest` as long as `location`; return False if there is none."""
        async with self._get_lock(digest):
            if digest not in self._locations or not (path := await self._find_intact_file(digest)):
                return False
            await self._link_blob(path, BlobRef(digest, self.get_size(digest)), location)
            return True

    async def sync_blob(self, digest: Digest) -> None:
        """Fsync the file of `digest` and the directories that lead to it."""
        location = self._locations.get(digest)
        if location is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, f"blob {digest} was deleted before its fsync")
        directory = self._get_directory(location)

        def sync_paths() -> None:
            sync_path(directory / digest)
            sync_path(directory)
            if location not in self._synced_locations:
                sync_path(self._root)
                self._synced_locations.add(location)

        try:
            await self.disk.run_operation(sync_paths, is_slow=True)
        except RefusedError as error:
            # After a failed writeback the cached pages still verify, and a second fsync succeeds.
            if isinstance(error.__cause__, OSError) and error.__cause__.errno in _WRITEBACK_ERRORS:
                await self.remove_blob(digest, location)
            raise

    async def verify_blob(self, digest: Digest) -> bool:
        """Return whether the file of `digest` is intact. A corrupt one is removed."""
        async with self._get_lock(digest):
            return await self._find_intact_file(digest) is not None

    async def remove_blob(self, digest: Digest, location: Location) -> None:
        """Delete `digest`, unless it has meanwhile moved from `location` to a later one."""
        async with self._get_lock(digest):
            if self._locations.get(digest) == location:
                await self._unlink_blob(digest)

    async def remove_location(self, location: Location) -> None:
        """Delete all blobs of `location`."""
        for digest in self._sizes.pop(location, {}):
            del self._locations[digest]
        self._synced_locations.discard(location)
        directory = self._get_directory(location)
        await self.disk.run_operation(
            lambda: shutil.rmtree(directory, ignore_errors=True), is_slow=True
        )

    def _get_directory(self, location: Location) -> Path:
        return self._root / str(location)

    def _get_lock(self, digest: Digest) -> asyncio.Lock:
        return self._locks.setdefault(digest, asyncio.Lock())

    async def _find_intact_file(self, digest: Digest) -> Path | None:
        path = self.get_path(digest)
        if path is None or await self.disk.run_operation(lambda: _is_intact(path), is_slow=True):
            return path
        await self._unlink_blob(digest)
        return None

    async def _unlink_blob(self, digest: Digest) -> None:
        """Delete the file of `digest`. A public file is only withdrawn from service."""
        if location := self._locations.pop(digest, None):
            del self._sizes[location][digest]
            path = self._get_directory(location) / digest
            await self.disk.run_operation(lambda: path.unlink(missing_ok=True))
        else:
            self._public_sizes.pop(digest, None)
            with contextlib.suppress(OSError):
                status = (self._public_directory / digest).stat()
                self._corrupt_public_files.add((digest, status.st_ctime_ns))

    def _index_public_file(self, digest: Digest) -> None:
        """Serve a public file that was added or replaced after the start."""
        with contextlib.suppress(OSError):
            status = (self._public_directory / digest).stat()
            if (digest, status.st_ctime_ns) not in self._corrupt_public_files:
                self._public_sizes[digest] = status.st_size

    async def _link_blob(self, source: Path, blob: BlobRef, location: Location) -> None:
        location = max(location, self._locations.get(blob.digest, location))
        target = self._get_directory(location) / blob.digest
        if source != target:
            await self.disk.run_operation(lambda: _link_file(source, target))
            self._index_blob(blob, location)

    def _index_blob(self, blob: BlobRef, location: Location) -> None:
        previous_location = self._locations.get(blob.digest, location)
        if location >= previous_location:
            self._sizes[previous_location].pop(blob.digest, None)
            self._sizes[location][blob.digest] = blob.size
            self._locations[blob.digest] = location


def _scan_directory(directory: Path) -> dict[Digest, int]:
    paths = (path for path in directory.glob("*") if _DIGEST_PATTERN.fullmatch(path.name))
    return {path.name: path.stat().st_size for path in paths}


def _is_intact(path: Path) -> bool:
    try:
        return compute_file_digest(path) == path.name
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.EIO):
            return False
        raise


def _link_file(source: Path, target: Path) -> None:
    """Link `source` to `target`. An intact `target` stays, since it may be the fsynced copy."""
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        return os.link(source, target)
    target.parent.mkdir(parents=True, exist_ok=True)
    if target.exists() and not _is_intact(target):
        target.unlink()
    if not target.exists():
        target.hardlink_to(source)
