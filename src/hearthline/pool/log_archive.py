"""The objects of the log archive: their names, their encryption, and a directory that holds them.

An object is named `SLOT.VERSION`. A store keeps only the highest version of each slot, so writers
never delete, and a delayed write cannot undo a later one. See journal/log-archive.md.
"""

import os
import re
import threading
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import zstandard
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from hearthline.pool.files import remove_temporary_files, sync_path, write_atomically
from hearthline.protocol.crypto import derive_seed
from hearthline.protocol.errors import HearthlineError

LOG_ARCHIVE_DIRECTORY = "log-archive"
STATE_SLOT = "state"
ADDRESSES_SLOT = "addresses"
FENCE_SLOT = "fence"  # no state or addresses with a lower version are acknowledged
FIRST_VERSION = "0"  # also the only version of an immutable object

_NAME_PATTERN = re.compile(r"([a-z][a-z0-9-]{0,99})\.([0-9-]{1,99})")
_FORMAT_VERSION = b"\x01"
_NONCE_SIZE = 12
_DIGEST_SIZE = 32


class ObjectName(NamedTuple):
    """The versions of one `slot` sort as text."""

    slot: str
    version: str = FIRST_VERSION

    def __str__(self) -> str:
        return f"{self.slot}.{self.version}"


def format_version(*numbers: int) -> str:
    """Return a version that sorts like the tuple `numbers`."""
    return "-".join(f"{number:020}" for number in numbers)


def parse_object_name(text: str) -> ObjectName | None:
    """Return the name in `text`, or None if it is not an object's name."""
    return ObjectName(match[1], match[2]) if (match := _NAME_PATTERN.fullmatch(text)) else None


def select_latest_versions(names: Iterable[ObjectName]) -> dict[str, str]:
    """Return the highest version of each slot in `names`."""
    return dict(sorted(names))


def get_log_version(versions: Mapping[str, str]) -> str:
    """Return how far into the log the objects with `versions`, by slot, reach; empty if nowhere."""
    return max(versions.get(slot, "") for slot in (STATE_SLOT, ADDRESSES_SLOT))


class ObjectCipher:
    """Compresses and encrypts objects under a key that derives from the pool's `secret`."""

    def __init__(self, secret: bytes) -> None:
        self._cipher = ChaCha20Poly1305(bytes.fromhex(derive_seed(secret, "log-archive")))

    def encrypt_object(self, name: ObjectName, content: bytes) -> bytes:
        """Return the stored form of `content`, which is valid only under `name`."""
        nonce, compressed = os.urandom(_NONCE_SIZE), zstandard.compress(content, 1)
        return _FORMAT_VERSION + nonce + self._cipher.encrypt(nonce, compressed, str(name).encode())

    def decrypt_object(self, name: ObjectName, data: bytes) -> bytes:
        """Return the content of `data`; raise if it is modified, renamed or of another pool."""
        if data[:1] != _FORMAT_VERSION:
            raise HearthlineError(f"archive object {name} is corrupt, or of a later release")
        nonce, ciphertext = data[1 : 1 + _NONCE_SIZE], data[1 + _NONCE_SIZE :]
        try:
            return zstandard.decompress(self._cipher.decrypt(nonce, ciphertext, str(name).encode()))
        except (InvalidTag, ValueError, zstandard.ZstdError) as error:
            raise HearthlineError(
                f"archive object {name} is corrupt, or of another pool"
            ) from error


class ObjectDirectory:
    """The objects in `node_directory`/`name`. Each file starts with the digest of its remainder."""

    def __init__(self, node_directory: Path, name: str = LOG_ARCHIVE_DIRECTORY) -> None:
        self._path = node_directory / name
        self._lock = threading.Lock()  # a listing during a replacement could miss both versions
        self._stamp_path = node_directory / f"{name}.stamp"
        # Whether the directory is the one that acknowledged the objects, not an earlier copy of it.
        self.is_original = False
        with suppress(OSError):
            self.is_original = self._stamp_path.read_bytes() == self._compute_stamp()

    def mark_original(self) -> None:
        """Record that the directory has a current state, and keep recording its changes."""
        self.is_original = True
        self._update_stamp()

    def prepare_directory(self) -> None:
        """Create the directory, and delete the files of interrupted writes."""
        self._path.mkdir(exist_ok=True)
        sync_path(self._path.parent)
        remove_temporary_files(self._path)
        self._update_stamp()

    def list_versions(self) -> dict[str, str]:
        """Return the highest version of each slot."""
        with self._lock:
            return select_latest_versions(self._list_names())

    def is_fenced(self, name: ObjectName) -> bool:
        """Return whether `name` is from a coordinator that a restore has replaced."""
        if name.slot not in (STATE_SLOT, ADDRESSES_SLOT):
            return False
        with self._lock:
            return any(name.version < fence.version for fence in self._list_names(FENCE_SLOT))

    def read_object(self, name: ObjectName) -> bytes | None:
        """Return the object `name`, or None if it is missing or corrupt."""
        with suppress(FileNotFoundError):
            content = (self._path / str(name)).read_bytes()
            if blake3(data := content[_DIGEST_SIZE:]).digest() == content[:_DIGEST_SIZE]:
                return data
        return None

    def write_object(self, name: ObjectName, data: bytes) -> None:
        """Durably store `data`, and then delete all but the highest version of its slot."""
        write_atomically(self._path / str(name), blake3(data).digest() + data, 0o600)
        with self._lock:
            for outdated in sorted(self._list_names(name.slot))[:-1]:
                (self._path / str(outdated)).unlink(missing_ok=True)
        self._update_stamp()

    def delete_object(self, name: ObjectName) -> None:
        """Delete the object `name`, if it exists."""
        (self._path / str(name)).unlink(missing_ok=True)
        self._update_stamp()

    def _compute_stamp(self) -> bytes:
        """No tool that copies files can set these, so only a snapshot of the device keeps them."""
        status = self._path.stat()
        return b"%d %d\n" % (status.st_ino, status.st_ctime_ns)

    def _update_stamp(self) -> None:
        """It needs no fsync: without a matching stamp, a restore only asks for more evidence."""
        if self.is_original:
            with self._lock, suppress(OSError):
                self._stamp_path.write_bytes(self._compute_stamp())

    def _list_names(self, slot: str = "*") -> list[ObjectName]:
        names = (parse_object_name(path.name) for path in self._path.glob(f"{slot}.*"))
        return [name for name in names if name]
