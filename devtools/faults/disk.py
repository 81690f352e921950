"""An ext4 file system in a sparse file, which can fill up, stall and lose power."""

import errno
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from subprocess import PIPE, Popen
from tempfile import TemporaryFile

from devtools.faults.namespaces import run_command
from hearthline.protocol.errors import HearthlineError

_DISK_SIZE = 16 * 2**30
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class VirtualDisk:
    """Mounts a new file system from `image_path` at `directory`, inside `isolate_thread`."""

    def __init__(self, image_path: Path, directory: Path) -> None:
        self._image_path = image_path
        self._directory = directory
        directory.mkdir(parents=True, exist_ok=True)
        with image_path.open("wb") as image:
            image.truncate(_DISK_SIZE)
        options = ("-m", "0", "-N", "65536", "-E", "lazy_itable_init=1,lazy_journal_init=1")
        run_command("mkfs.ext4", "-q", *options, image_path)
        self._mount_image()

    def drop_unsynced_writes(self) -> None:
        """Abort the file system without flushing its journal or data. Call `remount` next."""
        descriptor = os.open(self._get_mount_point(), os.O_RDONLY)
        try:
            flags = struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def remount(self) -> None:
        """Unmount the file system and mount it again, which replays its journal."""
        run_command("umount", self._directory)
        self._mount_image()

    @contextmanager
    def occupy_free_space(self) -> Iterator[None]:
        """Make writes that need a new block fail with ENOSPC while the context is open."""
        with TemporaryFile(dir=self._get_mount_point()) as file:
            try:
                os.posix_fallocate(file.fileno(), 0, _DISK_SIZE)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            yield

    def stall_writes(self, duration_s: float) -> None:
        """Block all writes for `duration_s`."""
        with self.block_writes():
            time.sleep(duration_s)

    @contextmanager
    def block_writes(self) -> Iterator[None]:
        """Block all writes until the context closes, or the caller is killed."""
        script = 'trap "" PIPE; fsfreeze -f "$0" && { echo frozen; read line; fsfreeze -u "$0"; }'
        command = ("sh", "-c", script, self._get_mount_point())
        with Popen(command, stdin=PIPE, stdout=PIPE, start_new_session=True) as process:
            assert process.stdout is not None
            if not process.stdout.readline():
                raise HearthlineError(f"fsfreeze failed for {self._directory}")
            yield

    def _get_mount_point(self) -> Path:
        """Raise if the image is not mounted: a fault would then hit the machine's own disk."""
        if not self._directory.is_mount():
            raise HearthlineError(f"{self._image_path} is not mounted at {self._directory}")
        return self._directory

    def _mount_image(self) -> None:
        run_command("mount", "-o", "loop,noinit_itable", self._image_path, self._directory)
