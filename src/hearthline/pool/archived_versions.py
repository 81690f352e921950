"""The last head that each coordinator has archived, which exposes a rolled-back storage disk."""

import os
from contextlib import suppress
from pathlib import Path

_FILE_PREFIX = "archived-version-"


def write_archived_version(pool_path: Path, coordinator_name: str, version: str) -> None:
    """Overwrite in place and without fsync: an older or missing version only proves less."""
    path = pool_path / f"{_FILE_PREFIX}{coordinator_name}"
    with suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "w") as file:
        file.write(version)


def read_archived_version(pool_path: Path) -> str:
    """Return the highest version of the coordinators that have run in `pool_path`, or ""."""
    paths = pool_path.glob(f"{_FILE_PREFIX}*")
    return max((path.read_text().strip("\0") for path in paths), default="")


def remove_archived_versions(pool_path: Path) -> None:
    """Delete the versions of a lost history, which must not outrank those of the restored pool."""
    for path in pool_path.glob(f"{_FILE_PREFIX}*"):
        path.unlink()
