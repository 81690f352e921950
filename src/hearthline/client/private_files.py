"""Archives the private files of a pool directory, which a restore cannot get from storage."""

import asyncio
import logging
import time
from pathlib import Path

import msgspec

from hearthline.client.log_archive import ArchiveWriter
from hearthline.pool import directory as layout
from hearthline.pool.files import check_stored_file
from hearthline.pool.log_archive import FIRST_VERSION, ObjectName, format_version
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError

FILE_SLOT_PREFIX = "file-"

_PART_SIZE = 2**24  # of a held-out file. Other files can change, so each is one object.
_PATTERNS = (
    f"{layout.HELD_OUT_DIRECTORY}/{'[0-9a-f]' * 64}",
    f"{layout.CORPUS_DIRECTORY}/[!.]*",
    f"{layout.NODES_DIRECTORY}/*/key",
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
    for path, slots in (await asyncio.to_thread(_list_file_slots, pool_path)).items():
        version = format_version(time.time_ns()) if path == changed_path else FIRST_VERSION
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


def _list_file_slots(pool_path: Path) -> dict[Path, list[str]]:
    slots = {}
    for pattern in _PATTERNS:
        for path in filter(Path.is_file, sorted(pool_path.glob(pattern))):
            digest = hash_tagged("archived-file", path.relative_to(pool_path).as_posix())
            offsets = range(0, path.stat().st_size, _PART_SIZE) if _is_held_out(path) else (0,)
            slots[path] = [f"{FILE_SLOT_PREFIX}{digest[:32]}-{n:06}" for n in range(len(offsets))]
    return slots


def _is_held_out(path: Path) -> bool:
    return path.parent.name == layout.HELD_OUT_DIRECTORY


def _encode_part(pool_path: Path, path: Path, index: int, checks_digest: bool) -> bytes:
    if checks_digest and _is_held_out(path):
        check_stored_file(path)
    with path.open("rb") as file:
        file.seek(index * _PART_SIZE)
        content = file.read(_PART_SIZE if _is_held_out(path) else -1)
    return msgspec.msgpack.encode(FilePart(path.relative_to(pool_path).as_posix(), content))
