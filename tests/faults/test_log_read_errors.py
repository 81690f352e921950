"""The log of a single coordinator on a disk whose reads fail."""

import asyncio
from contextlib import closing

import pytest

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import isolate_thread
from hearthline.coordinator.replication.log import LOG_START, LogUnavailableError
from hearthline.coordinator.replication.sqlite_log import SqliteLog
from tests.faults import test_virtual_hosts

pytestmark = test_virtual_hosts.pytestmark


def test_read_error_makes_the_log_unavailable_and_loses_nothing(tmp_path):
    path = tmp_path / "disk/log.db"
    with isolate_thread():
        disk = VirtualDisk(tmp_path / "image", path.parent)
        with closing(SqliteLog(path, "coordinator")) as log:
            record = asyncio.run(log.append_record(LOG_START, bytes(100_000)))
        with closing(SqliteLog(path, "coordinator")) as log:
            disk.drop_unsynced_writes()
            with pytest.raises(LogUnavailableError):
                asyncio.run(log.read_records(LOG_START))
        disk.remount()
        with closing(SqliteLog(path, "coordinator")) as log:
            assert asyncio.run(log.read_records(LOG_START)) == [record]
