"""Archives the private files of a pool directory, which a restore cannot get from storage."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec

from hearthline.client.log_archive import ArchiveWriter
from hearthline.pool import directory as layout
from hearthline.pool.files import check_stored_file, compute_file_digest
from hearthline.pool.log_archive import FIRST_VERSION, ObjectDirectory, ObjectName, format_version
from hearthline.pool.settlement_files import SETTLEMENTS_DIRECTORY, TRANSFER_SUFFIX
from hearthline.protocol.crypto import Digest, compute_digest, hash_tagged
from hearthline.protocol.errors import HearthlineError

FILE_SLOT_PREFIX = "file-"

_HELD_OUT_SLOT_PREFIX = f"{FILE_SLOT_PREFIX}held-out-"
_REVISION_SLOT_PREFIX = f"{FILE_SLOT_PREFIX}revision-"
_PART_SIZE = 2**24  # of a held-out file. Other files can change, so each is one object.
# Each content of these small files has its own slot. So a new content needs no `changed_path`, and
# a directory with an outdated one replaces nothing. Their versions give the order.
_REVISED_PATTERNS = (*layout.KEY_PATTERNS, f"{SETTLEMENTS_DIRECTORY}/*{TRANSFER_SUFFIX}")
_PATTERNS = (
    f"{layout.HELD_OUT_DIRECTORY}/{'[0-9a-f]' * 64}",
    f"{layout.CORPUS_DIRECTORY}/[!.]*",
    f"{layout.JOINED_DIRECTORY}/[!.]*",
)

_logger = logging.getLogger(__name__)


class FilePart(msgspec.Struct, frozen=True):
    """A part of the file at `path` in the pool directory. Its slot ends with its index."""

    path: str
    content: bytes


async def archive_private_files(
    writer: ArchiveWriter, pool_path: Path, min_copy_count: int, changed_path: Path | None = None
) -> None:
    """Store `changed_path`, and each intact file with fewer than `min_copy_count` copies."""
    await archive_revisions(writer, pool_path, min_copy_count)
    new_version = _compute_new_version(writer.list_latest_versions())
    for path, slots in (await asyncio.to_thread(_list_file_slots, pool_path)).items():
        version = new_version if path == changed_path else FIRST_VERSION
        names = {
            index: name
            for index, slot in enumerate(slots)
            if writer.count_copies(name := ObjectName(slot, version)) < min_copy_count
        }
        for index, name in names.items():
            try:
                is_first = index == min(names)
                content = await asyncio.to_thread(_encode_part, pool_path, path, index, is_first)
            except (OSError, HearthlineError) as error:  # another directory may have a good copy
                _logger.warning("cannot archive %s: %s", path, error)
                break
            await writer.store_object(name, content)


async def archive_revisions(writer: ArchiveWriter, pool_path: Path, min_copy_count: int) -> None:
    """Store each key and transfer record whose content has fewer than `min_copy_count` copies."""
    new_version = _compute_new_version(versions := writer.list_latest_versions())
    for slot, content in (await asyncio.to_thread(_encode_revisions, pool_path)).items():
        name = ObjectName(slot, versions.get(slot, new_version))
        if writer.count_copies(name) < min_copy_count:
            await writer.store_object(name, content)


async def synchronize_file_objects(writer: ArchiveWriter, directory: ObjectDirectory) -> None:
    """Give `directory` and the archive the file objects that only the other one has.

    Held-out files are excluded, because every coordinator has them as plain files.
    """
    local_versions = await asyncio.to_thread(directory.list_versions)
    for slot, version in writer.list_latest_versions().items():
        is_kept = slot.startswith(FILE_SLOT_PREFIX) and not slot.startswith(_HELD_OUT_SLOT_PREFIX)
        is_due = is_kept and local_versions.get(slot, "") < version
        if is_due and (data := await writer.read_intact_object(name := ObjectName(slot, version))):
            await asyncio.to_thread(directory.prepare_directory)
            await asyncio.to_thread(directory.write_object, name, data)
    for name in map(ObjectName._make, local_versions.items()):
        is_due = not writer.count_copies(name)
        if is_due and (data := await asyncio.to_thread(directory.read_object, name)):
            await writer.store_encrypted_object(name, data)


async def read_held_out_parts(writer: ArchiveWriter, digest: Digest) -> AsyncIterator[bytes]:
    """Yield the parts of the held-out file `digest` that the listed nodes have intact."""
    prefix = _format_slot_prefix(Path(layout.HELD_OUT_DIRECTORY, digest))
    for name in map(ObjectName._make, sorted(writer.list_latest_versions().items())):
        if name.slot.startswith(prefix) and (content := await writer.read_content(name)):
            yield msgspec.msgpack.decode(content, type=FilePart).content


def list_local_slots(pool_path: Path) -> set[str]:
    """Return the slots whose files `pool_path` has, so that a restore need not read them."""
    slots = set(_encode_revisions(pool_path))
    for path, file_slots in _list_file_slots(pool_path).items():
        if not _is_held_out(path) or compute_file_digest(path) == path.name:
            slots.update(file_slots)
    return slots


def _compute_new_version(versions: Mapping[str, str]) -> str:
    """Return a version above those of all file objects, even if the clock has been set back."""
    numbers = (int(item) for slot, item in versions.items() if slot.startswith(FILE_SLOT_PREFIX))
    return format_version(max(time.time_ns(), max(numbers, default=0) + 1))


def _encode_revisions(pool_path: Path) -> dict[str, bytes]:
    """Return the object of each file that matches `_REVISED_PATTERNS`, by slot."""
    objects = {}
    for path in (path for pattern in _REVISED_PATTERNS for path in pool_path.glob(pattern)):
        try:
            content = _encode_part(pool_path, path, 0, checks_digest=False)
        except OSError as error:
            _logger.warning("cannot archive %s: %s", path, error)
        else:
            objects[f"{_REVISION_SLOT_PREFIX}{compute_digest(content)[:32]}-000000"] = content
    return objects


def _list_file_slots(pool_path: Path) -> dict[Path, list[str]]:
    slots = {}
    for pattern in _PATTERNS:
        for path in filter(Path.is_file, sorted(pool_path.glob(pattern))):
            offsets = range(0, path.stat().st_size, _PART_SIZE) if _is_held_out(path) else (0,)
            prefix = _format_slot_prefix(path.relative_to(pool_path))
            slots[path] = [f"{prefix}{n:06}" for n in range(len(offsets))]
    return slots


def _format_slot_prefix(relative_path: Path) -> str:
    prefix = _HELD_OUT_SLOT_PREFIX if _is_held_out(relative_path) else FILE_SLOT_PREFIX
    return f"{prefix}{hash_tagged('archived-file', relative_path.as_posix())[:32]}-"


def _is_held_out(path: Path) -> bool:
    return path.parent.name == layout.HELD_OUT_DIRECTORY


def _encode_part(pool_path: Path, path: Path, index: int, checks_digest: bool) -> bytes:
    if checks_digest and _is_held_out(path):
        check_stored_file(path)
    with path.open("rb") as file:
        file.seek(index * _PART_SIZE)
        content = file.read(_PART_SIZE if _is_held_out(path) else -1)
    return msgspec.msgpack.encode(FilePart(path.relative_to(pool_path).as_posix(), content))
