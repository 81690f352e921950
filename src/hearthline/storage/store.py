"""Content-addressed files on one node: `blobs-v1/<kind>-<round number>[-<copyset>]/<digest>`.

The directory tree is the only durable state. The index in memory is rebuilt from it at start.
A file that fails a verification counts as absent but stays on the disk, because the fault may be
temporary and the file may be the last copy. An intact copy replaces it.
"""

import asyncio
import contextlib
import functools
import re
import shutil
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container
from enum import IntEnum
from pathlib import Path
from typing import Annotated
from weakref import WeakValueDictionary

import msgspec

from hearthline.pool.files import sync_path
from hearthline.protocol.crypto import Count, Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage.blob_files import (
    FileState,
    inspect_file,
    link_file,
    replace_file,
    scan_directory,
    write_synced_files,
)
from hearthline.storage.disk import Disk, PartialFile

BLOBS_DIRECTORY = "blobs-v1"

_CONCURRENT_VERIFICATIONS = 4  # that readers cause; they share their threads with fsync
_CACHE_SIZE = 2**26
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


class _File(msgspec.Struct, eq=False, gc=False):
    digest: Digest
    size: int
    location: Location
    state: FileState = FileState.UNVERIFIED
    is_unsynced: bool = False  # this process wrote it, and has confirmed it to nobody
    public_ctime_ns: int | None = None  # set for a file of the public directory
    earlier_locations: tuple[Location, ...] = ()  # of its other links, which are not indexed


class MemoryCache:
    """The latest blobs, up to a total of `max_size` bytes."""

    def __init__(self, max_size: int) -> None:
        self._blobs: OrderedDict[Digest, bytes] = OrderedDict()  # oldest first
        self._free_size = max_size
        self.get_blob = self._blobs.get

    def add_blob(self, digest: Digest, data: bytes) -> None:
        """Keep `data` until newer blobs displace it."""
        self._free_size += len(self._blobs.pop(digest, b"")) - len(data)
        self._blobs[digest] = data
        while self._free_size < 0:
            self._free_size += len(self._blobs.popitem(last=False)[1])


class BlobStore:
    """The blobs in `directory`, and the read-only files in `public_directory`."""

    def __init__(self, directory: Path, public_directory: Path, reserved_size: int) -> None:
        self.disk = Disk(directory / "partial", reserved_size)
        # Called when a verification finds a file damaged, or a damaged file intact.
        self.report_state: Callable[[Path, Location, FileState], None] = lambda *_: None
        self.directory = directory
        self._root = directory / BLOBS_DIRECTORY
        self._root.mkdir(exist_ok=True)
        self._get_directory = functools.lru_cache(self._join_directory)
        sync_path(directory)
        sync_path(directory.parent)
        self._public_directory = public_directory
        self._public_files: dict[Digest, _File] = {}
        self._files: dict[Digest, _File] = {}
        self._files_by_location: dict[Location, dict[Digest, _File]] = defaultdict(dict)
        self._unverified_files: set[_File] = set()  # including unreadable ones
        self._cache = MemoryCache(_CACHE_SIZE)  # of small updates, which are read right away
        self._corrupt_files: set[_File] = set()
        self._synced_locations: set[Location] = set()
        self._suspects: dict[Digest, None] = {}
        self._has_suspects = asyncio.Event()
        self._locks: WeakValueDictionary[Digest, asyncio.Lock] = WeakValueDictionary()
        self._verifications: dict[Digest, asyncio.Task[None]] = {}
        self._verification_slots = asyncio.Semaphore(_CONCURRENT_VERIFICATIONS)
        for digest in scan_directory(public_directory):
            self._index_public_file(digest)
        for path in self._root.iterdir():
            if match := _LOCATION_PATTERN.fullmatch(path.name):
                self._index_location(Location(BlobKind[match[1].upper()], int(match[2]), match[3]))

    @property
    def blob_count(self) -> int:
        """The number of stored blobs, without the public directory."""
        return len(self._files)

    @property
    def has_unverified_files(self) -> bool:
        """Whether a file has not been read since the start, or could not be read last time."""
        return bool(self._unverified_files)

    def list_unverified_digests(self) -> list[Digest]:
        """Return the blobs that `has_unverified_files` refers to, the longest-lived first."""
        files = sorted(self._unverified_files, key=lambda file: file.location, reverse=True)
        return [file.digest for file in files]

    def list_corrupt_blobs(self) -> list[tuple[BlobRef, Location]]:
        """Return the blobs of which this node has only a corrupt file."""
        return [
            (BlobRef(file.digest, file.size), file.location)
            for file in self._corrupt_files
            if self._find_file(file.digest) is None
        ]

    def list_locations(self) -> list[Location]:
        """Return all locations, the longest-lived first."""
        return sorted({PERMANENT, *self._files_by_location}, reverse=True)

    def list_blobs(
        self,
        location: Location,
        *,
        include_damaged: bool = False,
        excluded_digests: Container[Digest] = (),
    ) -> list[BlobRef]:
        """Return the blobs that expire with `location`. Public files count as permanent."""
        files = [*self._public_files.values()] if location == PERMANENT else []
        files += self._files_by_location.get(location, {}).values()
        sizes = {
            file.digest: file.size
            for file in files
            if file.digest not in excluded_digests
            and (include_damaged or not file.state.is_damaged)
        }
        return [BlobRef(*item) for item in sizes.items()]

    def get_location(self, digest: Digest) -> Location | None:
        """Return the location of `digest`, or None if it is absent."""
        return file.location if (file := self._find_file(digest)) else None

    def get_size(self, digest: Digest) -> int:
        """Return the size of `digest`, or 0 if it is absent."""
        return file.size if (file := self._find_file(digest)) else 0

    def get_path(self, digest: Digest) -> Path | None:
        """Return the file of `digest`, or None if it is absent."""
        return self._get_file_path(file) if (file := self._find_file(digest)) else None

    def get_cached_bytes(self, digest: Digest) -> bytes | None:
        """Return the content of `digest` if it is stored, and also in memory."""
        data = self._cache.get_blob(digest)
        return data if data and self._find_file(digest) else None

    def clear_cache(self) -> None:
        """Serve every blob from its file again, so that a read discovers a lost or damaged one."""
        self._cache = MemoryCache(_CACHE_SIZE)

    def has_durable_copy(self, digest: Digest, location: Location) -> bool:
        """Return whether `digest` awaits no fsync, and stays for at least as long as `location`."""
        file = self._find_file(digest)
        return file is not None and file.location >= location and not file.is_unsynced

    def get_whole_file(self, digest: Digest) -> Path:
        """Return the file of `digest`, or raise `not_found` unless it has its original size."""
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
        """Make the content of `file` readable at `location`, without fsync.

        An intact file of the same blob is used instead, since it may be the fsynced copy.
        """
        blob = file.get_blob()
        async with self._get_lock(blob.digest):
            previous = self._files.get(blob.digest)
            location = max(location, previous.location) if previous else location
            target = self._get_directory(location) / blob.digest
            if previous is None:
                await file.flush(lambda: link_file(file.path, target))
            else:
                await file.flush()
                is_intact = await self._verify_file(previous)
                if is_intact and await self._extend_lifetime(blob.digest, location):
                    return blob
                await self.disk.run_operation(lambda: replace_file(file.path, target), is_slow=True)
            self._index_file(
                _File(blob.digest, blob.size, location, FileState.INTACT, previous is None)
            )
        return blob

    async def add_synced_blobs(self, blobs: dict[Digest, bytes], location: Location) -> None:
        """Store and fsync the small, verified `blobs`. The new ones share one job of a thread."""

        def write_files() -> None:
            write_synced_files(
                new_blobs, self._get_directory(location), self.disk.partial_directory
            )
            self._sync_location(location)

        async def add_new_blobs() -> None:
            async with contextlib.AsyncExitStack() as stack:
                for digest in sorted(blobs):
                    await stack.enter_async_context(self._get_lock(digest))
                new_blobs.update(item for item in blobs.items() if item[0] not in self._files)
                await self.disk.run_sync(write_files)
                for digest, data in new_blobs.items():
                    self._index_file(_File(digest, len(data), location, FileState.INTACT))
                    self._cache.add_blob(digest, data)

        self.disk.check_writable(sum(map(len, blobs.values())))
        new_blobs: dict[Digest, bytes] = {}
        task = asyncio.create_task(add_new_blobs())  # it holds the locks while its thread writes
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        await asyncio.shield(task)
        for digest in blobs.keys() - new_blobs.keys():
            with self.disk.create_partial_file(len(blobs[digest])) as file:
                file.append(blobs[digest])
                await self.add_file(file, location)
            await self.sync_blob(digest)

    async def retain_blob(self, digest: Digest, location: Location) -> bool:
        """Keep an intact copy of `digest` as long as `location`; return False if there is none."""
        async with self._get_lock(digest):
            file = self._files.get(digest)
            is_intact = file is not None and await self._verify_file(file)
            return is_intact and await self._extend_lifetime(digest, location)

    async def make_permanent(self, digest: Digest, location: Location) -> None:
        """Keep and fsync the file of `digest`, even if damaged, if it is at `location` or later."""
        async with self._get_lock(digest):
            file = self._files.get(digest)
            if file is None or file.location < location:
                return
            is_linked = await self._extend_lifetime(digest, PERMANENT)
        if await self.verify_blob(digest) and is_linked:
            await self.sync_blob(digest)
        elif is_linked:
            await self.disk.run_sync(lambda: self._sync_location(PERMANENT))

    async def sync_blob(self, digest: Digest) -> None:
        """Fsync the file of `digest` and the directories that lead to it."""

        def sync_paths(file: _File) -> None:
            try:
                sync_path(path := self._get_file_path(file))
            except OSError:
                # After a failed writeback the cached pages still verify, and a second fsync
                # succeeds. A file that was fsynced before has no such pages.
                if file.is_unsynced:
                    file.state = FileState.MISSING
                    path.unlink(missing_ok=True)
                raise
            file.is_unsynced = False
            self._sync_location(file.location)

        async with self._get_lock(digest):
            if (file := self._files.get(digest)) is None or file.state.is_damaged:
                message = f"blob {digest} was deleted or damaged before its fsync"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            await self.disk.run_sync(functools.partial(sync_paths, file))

    async def verify_blob(self, digest: Digest) -> bool:
        """Hash the files of `digest`, and return whether one is intact."""
        async with self._get_lock(digest):
            return any([await self._verify_file(file) for file in self._list_files(digest)])

    async def verify_blob_once(self, digest: Digest) -> None:
        """Hash the unverified files of `digest`. Cancelling the call does not waste the work."""

        def list_unverified_files() -> list[_File]:
            return [file for file in self._list_files(digest) if file in self._unverified_files]

        async def verify_files() -> None:
            try:
                async with self._verification_slots, self._get_lock(digest):
                    for file in list_unverified_files():
                        await self._verify_file(file)
            finally:
                del self._verifications[digest]

        self._index_public_file(digest)
        if list_unverified_files():
            if digest not in self._verifications:
                self._verifications[digest] = asyncio.create_task(verify_files())
            await asyncio.shield(self._verifications[digest])

    async def remove_blob(self, digest: Digest, location: Location) -> bool:
        """Delete `digest` and return True, unless it is absent or has left `location`."""
        async with self._get_lock(digest):
            if (file := self._files.get(digest)) and file.location == location:
                self._unindex_file(file)
                for path in map(self._get_directory, (*file.earlier_locations, location)):
                    unlink = functools.partial((path / digest).unlink, missing_ok=True)
                    await self.disk.run_operation(unlink)
                return True
        return False

    def forget_public_file(self, digest: Digest) -> None:
        """Drop a deleted file of the public directory, which then does not count as lost."""
        if file := self._public_files.pop(digest, None):
            self._set_state(file, FileState.MISSING)

    async def remove_location(self, location: Location) -> None:
        """Delete all blobs of `location`."""
        for file in list(self._files_by_location[location].values()):
            self._unindex_file(file)
        del self._files_by_location[location]
        self._synced_locations.discard(location)
        directory = self._get_directory(location)
        await self.disk.run_operation(
            lambda: shutil.rmtree(directory, ignore_errors=True), is_slow=True
        )

    def _join_directory(self, location: Location) -> Path:
        return self._root / str(location)

    def _get_file_path(self, file: _File) -> Path:
        if file.public_ctime_ns is not None:
            return self._public_directory / file.digest
        return self._get_directory(file.location) / file.digest

    def _get_lock(self, digest: Digest) -> asyncio.Lock:
        return self._locks.setdefault(digest, asyncio.Lock())

    def _sync_location(self, location: Location) -> None:
        sync_path(self._get_directory(location))
        if location not in self._synced_locations:
            sync_path(self._root)
            self._synced_locations.add(location)

    def _list_files(self, digest: Digest) -> list[_File]:
        return [files[digest] for files in (self._files, self._public_files) if digest in files]

    def _find_file(self, digest: Digest) -> _File | None:
        return next((file for file in self._list_files(digest) if not file.state.is_damaged), None)

    async def _verify_file(self, file: _File) -> bool:
        path, was_damaged = self._get_file_path(file), file.state.is_damaged
        inspect = functools.partial(inspect_file, path, reads_device=not file.is_unsynced)
        state, size = await self.disk.run_operation(inspect, is_slow=True)
        if file not in self._list_files(file.digest):  # its location has expired meanwhile
            return False
        file.size = file.size if state.is_damaged else size
        self._set_state(file, state)
        if state.is_damaged != was_damaged:
            self.report_state(path, file.location, state)
        return not state.is_damaged

    def _set_state(self, file: _File, state: FileState) -> None:
        file.state = state
        if state is FileState.CORRUPT:
            self._corrupt_files.add(file)
        else:
            self._corrupt_files.discard(file)
        if state in (FileState.UNVERIFIED, FileState.UNREADABLE):
            self._unverified_files.add(file)
        else:
            self._unverified_files.discard(file)

    async def _extend_lifetime(self, digest: Digest, location: Location) -> bool:
        """Link the file of `digest` at `location` if that is later; return False if it is gone."""
        file = self._files[digest]
        source, target = self._get_file_path(file), self._get_directory(location) / digest

        def link_source() -> bool:
            with contextlib.suppress(FileNotFoundError):
                link_file(source, target)
                return True
            return False

        if location > file.location:
            if not await self.disk.run_operation(link_source):
                return False
            self._index_file(msgspec.structs.replace(file, location=location))
        return True

    def _index_location(self, location: Location) -> None:
        directory = self._get_directory(location)
        self._files_by_location.setdefault(location, {})
        for digest, size in scan_directory(directory).items():
            if digest not in self._files or self._files[digest].location < location:
                file = _File(digest, size, location)
                if location.kind is BlobKind.RELAYED:  # the relay sends these without a check
                    file.state, _ = inspect_file(directory / digest)
                self._index_file(file)
            else:
                self._files[digest].earlier_locations += (location,)

    def _index_public_file(self, digest: Digest) -> None:
        """Serve a public file, also one that was added or replaced after the start."""
        if digest in self._files and not self._files[digest].state.is_damaged:
            return
        with contextlib.suppress(OSError):
            status = (self._public_directory / digest).stat()
            file = self._public_files.setdefault(digest, _File(digest, 0, PERMANENT))
            if file.public_ctime_ns != status.st_ctime_ns:
                file.size, file.public_ctime_ns = status.st_size, status.st_ctime_ns
                self._set_state(file, FileState.UNVERIFIED)

    def _index_file(self, file: _File) -> None:
        if previous := self._files.get(file.digest):
            self._unindex_file(previous)
            locations = {*previous.earlier_locations, previous.location} - {file.location}
            file.earlier_locations = tuple(locations)
        self._files[file.digest] = self._files_by_location[file.location][file.digest] = file
        self._set_state(file, file.state)

    def _unindex_file(self, file: _File) -> None:
        del self._files[file.digest], self._files_by_location[file.location][file.digest]
        self._unverified_files.discard(file)
        self._corrupt_files.discard(file)
