"""The objects of the log archive: their names, their encryption, and a directory that holds them.

An object is named `SLOT.VERSION`. A store keeps only the highest version of each slot, so writers
never delete, and a delayed write cannot undo a later one. A checkpoint also replaces the log
segments of lower versions. See journal/log-archive.md and journal/archived-log.md.
"""

import os
import re
import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import zstandard
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from hearthline.pool.directory_stamp import DirectoryStamp
from hearthline.pool.files import (
    evict_cached_pages,
    remove_temporary_files,
    sync_path,
    write_atomically,
)
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError

LOG_ARCHIVE_DIRECTORY = "log-archive"
STATE_SLOT = "state"  # the head of the log; up to release 0.5.0, the whole state
CHECKPOINT_SLOT = "checkpoint"
SEGMENT_SLOT_PREFIX = "log-"  # followed by the indexes of the segment's first and last record
ROUND_SLOT_PREFIX = "round-"
ADDRESSES_SLOT = "addresses"  # only up to release 0.5.0
FENCE_SLOT = "fence"  # no state or addresses with a lower version are acknowledged
FIRST_VERSION = "0"  # also the only version of an immutable object
# More changes of the storage nodes than a round can have. A restore adds at least this many.
STORAGE_VERSIONS_PER_ROUND = 2**20

_NAME_PATTERN = re.compile(r"([a-z][a-z0-9-]{0,99})\.([0-9-]{1,127})")
_FORMAT_VERSION = b"\x01"
_REQUIREMENTS_FORMAT_VERSION = b"\x02"  # the size and JSON of `Requirements` follow
_LENGTH_SIZE = 4
_NONCE_SIZE = 12
_DIGEST_SIZE = 32


class ObjectName(NamedTuple):
    """The versions of one `slot` sort as text."""

    slot: str
    version: str = FIRST_VERSION

    def __str__(self) -> str:
        return f"{self.slot}.{self.version}"


class LogVersion(NamedTuple):
    """The numbers in the version of a head, checkpoint or segment, in the order of their weight."""

    next_round_number: int = 0
    storage_version: int = 0
    final_round_number: int = 0
    log_index: int = 0
    log_id: int = 0  # see `Replica.log_id`

    @classmethod
    def from_text(cls, version: str) -> Self:
        """Parse `version`. Missing numbers are 0."""
        return cls(*(int(text or 0) for text in version.split("-")[: len(cls._fields)]))

    def is_fork_of(self, other: Self) -> bool:
        """Return whether this log began at the genesis record, although the pool had `other`."""
        return self.log_id != other.log_id and self.storage_version < STORAGE_VERSIONS_PER_ROUND


class Segment(NamedTuple):
    """The object `name` holds the log records of an inclusive range."""

    first_index: int
    last_index: int
    name: ObjectName


class Requirements(NamedTuple):
    """What a restore needs besides an object. Storage nodes can read this part of it."""

    slots: Sequence[str] = ()
    sealed_index: int | None = None  # up to which the checkpoint and segments must have the log


def format_version(*numbers: int) -> str:
    """Return a version that sorts like the tuple `numbers`."""
    return "-".join(f"{number:020}" for number in numbers)


def parse_object_name(text: str) -> ObjectName | None:
    """Return the name in `text`, or None if it is not an object's name."""
    return ObjectName(match[1], match[2]) if (match := _NAME_PATTERN.fullmatch(text)) else None


def select_latest_versions(names: Iterable[ObjectName]) -> dict[str, str]:
    """Return the highest version of each slot in `names`, without the replaced segments."""
    versions = dict(sorted(names))
    checkpoint_version = versions.get(CHECKPOINT_SLOT, "")
    return {
        slot: version
        for slot, version in versions.items()
        if version > checkpoint_version or not slot.startswith(SEGMENT_SLOT_PREFIX)
    }


def rank_slot(slot: str) -> int:
    """Return the order in which objects are copied: none requires one of a higher rank."""
    return {CHECKPOINT_SLOT: 1, STATE_SLOT: 2, ADDRESSES_SLOT: 3}.get(slot, 0)


def format_segment_slot(first_index: int, last_index: int) -> str:
    """Return the slot of a range of log records. No shorter range may replace it."""
    return f"{SEGMENT_SLOT_PREFIX}{first_index}-{last_index}"


def list_segments(versions: Mapping[str, str], log_id: int) -> list[Segment]:
    """Return the segments of log `log_id` in `versions`, in order. They can overlap."""
    return sorted(
        Segment(int(slot.split("-")[1]), version.log_index, ObjectName(slot, text))
        for slot, text in versions.items()
        if slot.startswith(SEGMENT_SLOT_PREFIX)
        and (version := LogVersion.from_text(text)).log_id == log_id
    )


def find_sealed_index(
    versions: Mapping[str, str], log_id: int, segments: Iterable[Segment]
) -> int | None:
    """Return how far `segments` continue the checkpoint; None if log `log_id` has no checkpoint."""
    checkpoint = LogVersion.from_text(versions.get(CHECKPOINT_SLOT, FIRST_VERSION))
    if CHECKPOINT_SLOT not in versions or checkpoint.log_id != log_id:
        return None
    index = checkpoint.log_index
    for segment in segments:
        if segment.first_index <= index + 1:
            index = max(index, segment.last_index)
    return index


def read_requirements(data: bytes) -> Requirements:
    """Return the requirements of the encrypted object `data`."""
    text = data[1 + _LENGTH_SIZE : _get_header_size(data)]
    return msgspec.json.decode(text, type=Requirements) if text else Requirements()


def find_missing_requirement(
    name: ObjectName, requirements: Requirements, versions: Mapping[str, str]
) -> str | None:
    """Name something that object `name` requires, and that a store with `versions` lacks."""
    if (required_index := requirements.sealed_index) is not None:
        log_id = LogVersion.from_text(name.version).log_id
        index = find_sealed_index(versions, log_id, list_segments(versions, log_id))
        if index is None or index < required_index:
            return f"log record {(index or 0) + 1}"
    return next((slot for slot in requirements.slots if slot not in versions), None)


def _get_header_size(data: bytes) -> int:
    if data[:1] != _REQUIREMENTS_FORMAT_VERSION:
        return 1
    return 1 + _LENGTH_SIZE + int.from_bytes(data[1 : 1 + _LENGTH_SIZE])


def get_log_version(versions: Mapping[str, str]) -> str:
    """Return how far into the log the objects with `versions`, by slot, reach; empty if nowhere."""
    version = max(versions.get(slot, "") for slot in (STATE_SLOT, ADDRESSES_SLOT))
    return version and format_version(*LogVersion.from_text(version)[:-1])  # without `log_id`


class ObjectCipher:
    """Compresses and encrypts objects under a key that derives from the pool's `secret`."""

    def __init__(self, secret: bytes) -> None:
        self._cipher = ChaCha20Poly1305(bytes.fromhex(derive_seed(secret, "log-archive")))

    def encrypt_object(
        self, name: ObjectName, content: bytes, requirements: Requirements | None = None
    ) -> bytes:
        """Return the stored form of `content`, which is valid only under `name`."""
        nonce, compressed = os.urandom(_NONCE_SIZE), zstandard.compress(content, 1)
        header = _FORMAT_VERSION
        if requirements is not None:
            text = msgspec.json.encode(requirements)
            header = _REQUIREMENTS_FORMAT_VERSION + len(text).to_bytes(_LENGTH_SIZE) + text
        ciphertext = self._cipher.encrypt(nonce, compressed, str(name).encode() + header[1:])
        return header + nonce + ciphertext

    def decrypt_object(self, name: ObjectName, data: bytes) -> bytes:
        """Return the content of `data`; raise if it is modified, renamed or of another pool."""
        if data[:1] not in (_FORMAT_VERSION, _REQUIREMENTS_FORMAT_VERSION):
            raise HearthlineError(f"archive object {name} is corrupt, or of a later release")
        size = _get_header_size(data)
        nonce, ciphertext = data[size : size + _NONCE_SIZE], data[size + _NONCE_SIZE :]
        associated_data = str(name).encode() + data[1:size]
        try:
            return zstandard.decompress(self._cipher.decrypt(nonce, ciphertext, associated_data))
        except (InvalidTag, ValueError, zstandard.ZstdError) as error:
            raise HearthlineError(
                f"archive object {name} is corrupt, or of another pool"
            ) from error


class ObjectDirectory:
    """The objects in `node_directory`/`name`. Each file starts with the digest of its remainder."""

    def __init__(self, node_directory: Path, name: str = LOG_ARCHIVE_DIRECTORY) -> None:
        self._path = node_directory / name
        self._lock = threading.Lock()  # a listing during a replacement could miss both versions
        self.stamp = DirectoryStamp(self._path)

    def prepare_directory(self) -> None:
        """Create the directory, and delete the files of interrupted writes."""
        self._path.mkdir(exist_ok=True)
        sync_path(self._path.parent)
        with self.stamp.record_change():
            remove_temporary_files(self._path)

    def list_versions(self, omits_rounds: bool = False) -> dict[str, str]:
        """Return the highest version of each slot. The rounds are most of an old pool's slots."""
        with self._lock:
            return select_latest_versions(self._list_names(omits_rounds=omits_rounds))

    def is_fenced(self, name: ObjectName) -> bool:
        """Return whether `name` is from a coordinator that a restore has replaced."""
        if name.slot not in (STATE_SLOT, ADDRESSES_SLOT):
            return False
        with self._lock:
            return any(name.version < fence.version for fence in self._list_names(FENCE_SLOT))

    def read_object(self, name: ObjectName) -> bytes | None:
        """Return the object `name`, or None if it is missing or corrupt."""
        with suppress(FileNotFoundError):
            evict_cached_pages(path := self._path / str(name))
            content = path.read_bytes()
            if blake3(data := content[_DIGEST_SIZE:]).digest() == content[:_DIGEST_SIZE]:
                return data
        return None

    def write_object(self, name: ObjectName, data: bytes) -> None:
        """Durably store `data`, and then delete the objects that the highest version replaces."""
        with self.stamp.record_change():
            write_atomically(self._path / str(name), blake3(data).digest() + data, 0o600)
            with self._lock:
                names = (
                    self._list_names(omits_rounds=True)
                    if name.slot == CHECKPOINT_SLOT
                    else self._list_names(name.slot)
                )
                for outdated in set(names).difference(select_latest_versions(names).items()):
                    (self._path / str(outdated)).unlink(missing_ok=True)

    def delete_object(self, name: ObjectName) -> None:
        """Delete the object `name`, if it exists."""
        with self.stamp.record_change():
            (self._path / str(name)).unlink(missing_ok=True)

    def _list_names(self, slot: str | None = None, omits_rounds: bool = False) -> list[ObjectName]:
        prefix = "" if slot is None else f"{slot}."
        with suppress(FileNotFoundError):
            texts = (text for text in os.listdir(self._path) if text.startswith(prefix))
            if omits_rounds:
                texts = (text for text in texts if not text.startswith(ROUND_SLOT_PREFIX))
            return [name for name in map(parse_object_name, texts) if name]
        return []
