"""Keeps the blobs of the processes that a lower `process_count` has removed in service."""

import contextlib
import logging
from pathlib import Path

from hearthline.pool.config import PoolConfig
from hearthline.pool.files import lock_directory, sync_path
from hearthline.protocol.errors import HearthlineError
from hearthline.storage.blob_files import inspect_file
from hearthline.storage.store import BLOBS_DIRECTORY

_logger = logging.getLogger(__name__)


def merge_former_stores(
    config: PoolConfig, name: str, directory: Path, processes_directory: Path
) -> None:
    """Move the blobs of each `processes_directory/name@N` that `config` lacks to `directory`."""
    names = {node.name for node in config.get_storage_config(name).list_processes()}
    for source in sorted(processes_directory.glob(f"{name}@*/{BLOBS_DIRECTORY}")):
        if source.parent.name not in names and source.parent.name.rpartition("@")[2].isdecimal():
            _merge_store(source, directory / BLOBS_DIRECTORY)


def _merge_store(source: Path, target: Path) -> None:
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(lock_directory(source.parent))
        except HearthlineError:  # the process still runs, and hands over its blobs itself
            return
        try:
            for location in list(source.iterdir()):
                _move_files(location, target / location.name)
        except OSError as error:
            raise HearthlineError(
                f"process_count no longer covers {source}, and its files cannot be moved to "
                f"{target}: {error.strerror}; move them, or restore process_count"
            ) from error


def _move_files(source: Path, target: Path) -> None:
    """Move the files of `source`. Of two files of one blob, a damaged one never wins."""
    target.mkdir(parents=True, exist_ok=True)
    for path in (target.parent, target.parent.parent):
        sync_path(path)
    for path in list(source.iterdir()):
        if not (target / path.name).exists():
            path.rename(target / path.name)
        elif not inspect_file(target / path.name)[0].is_damaged:
            sync_path(target / path.name)
            path.unlink()
        elif not inspect_file(path)[0].is_damaged:
            path.replace(target / path.name)
    sync_path(target)
    if not any(source.iterdir()):
        source.rmdir()
    _logger.info("moved the blobs of %s to %s", source, target)
