"""The log of a single coordinator, and a base model, on a disk whose reads fail."""

import asyncio
import shutil
from contextlib import closing

import pytest
from safetensors import safe_open

from devtools.faults.disk import VirtualDisk
from devtools.faults.namespaces import isolate_thread
from hearthline.coordinator.replication.log import LOG_START, LogUnavailableError
from hearthline.coordinator.replication.sqlite_log import SqliteLog
from hearthline.model.network import load_base_model
from hearthline.model.presets import get_preset_directory
from hearthline.protocol.errors import HearthlineError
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


def test_read_error_of_a_model_is_not_reported_as_a_missing_file(tmp_path, monkeypatch):
    def open_on_failed_disk(*arguments, **options):
        disk.drop_unsynced_writes()
        return safe_open(*arguments, **options)

    monkeypatch.setattr("transformers.modeling_utils.safe_open", open_on_failed_disk)
    with isolate_thread():
        disk = VirtualDisk(tmp_path / "image", tmp_path / "disk")
        directory = shutil.copytree(get_preset_directory("tiny"), tmp_path / "disk/model")
        with pytest.raises(HearthlineError, match="Input/output error"):
            load_base_model(directory)
