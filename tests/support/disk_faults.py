"""Storage processes whose disks fail, block or are full while a control file exists."""

import errno
import os
import shutil
import time
from pathlib import Path

from hearthline.local.storage import run_storage_process

SLOW_DISK_DELAY_S = 3  # less than that of a disk that hangs


def start_faulty_storage(processes, name):
    target = f"{__name__}:run_faulty_storage"
    processes.start_node(name, target, {"pool": processes.pool, "name": name})


def inject_fault(cluster, name, fault, pattern="/"):
    """Apply `fault` to the paths that contain `pattern`, until the returned file is deleted."""
    path = cluster.pool.path / f"{name}.{fault}"
    path.with_suffix(".new").write_text(pattern)
    return path.with_suffix(".new").replace(path)


def run_faulty_storage(pool, name):
    fsync, pread, open_path, disk_usage = os.fsync, os.pread, Path.open, shutil.disk_usage

    def has_fault(fault, path):
        try:
            with open_path(pool.path / f"{name}.{fault}") as file:
                return file.read() in os.path.realpath(path)
        except FileNotFoundError:
            return False

    def run_fsync(descriptor):
        path = f"/proc/self/fd/{descriptor}"
        while has_fault("block-fsync", path):
            time.sleep(0.02)
        if has_fault("slow-fsync", path):
            time.sleep(SLOW_DISK_DELAY_S)
        if is_single := has_fault("fail-one-fsync", path):
            (pool.path / f"{name}.fail-one-fsync").unlink()
        if is_single or has_fault("fail-fsync", path):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        fsync(descriptor)

    def run_pread(descriptor, *arguments):
        while has_fault("block-pread", f"/proc/self/fd/{descriptor}"):
            time.sleep(0.02)
        return pread(descriptor, *arguments)

    def open_file(path, mode="r", *arguments, **options):
        if mode == "rb" and has_fault("slow-read", path):
            time.sleep(SLOW_DISK_DELAY_S)
        if mode == "rb" and has_fault("fail-read", path):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        if mode == "rb" and has_fault("deny-read", path):
            raise OSError(errno.EACCES, os.strerror(errno.EACCES))
        return open_path(path, mode, *arguments, **options)

    def get_disk_usage(path):
        return disk_usage(path)._replace(free=0) if has_fault("full", path) else disk_usage(path)

    shutil.disk_usage = get_disk_usage
    os.fsync, os.pread, Path.open = run_fsync, run_pread, open_file
    run_storage_process(pool, name)
