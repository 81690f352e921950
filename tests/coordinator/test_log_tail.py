"""The records that a replica offers to the log archive, from memory and from its database."""

from contextlib import closing

from hearthline.coordinator import log_archive_formats, log_tail
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Checkpoint
from hearthline.coordinator.log_archive_formats import Progress, read_records
from hearthline.coordinator.log_tail import LogTail, ReplayStart
from hearthline.coordinator.replication.log import LOG_START, LogPosition, chain_record
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    ObjectDirectory,
    ObjectName,
    find_sealed_index,
    format_segment_slot,
    format_version,
    list_segments,
)

LOG_ID = 7


def build_records(count):
    records = []
    for _ in range(count):
        records.append(chain_record(records[-1].position if records else LOG_START, bytes(10)))
    return records


def test_tail_is_bounded_and_follows_a_checkpoint_of_a_peer(monkeypatch):
    monkeypatch.setattr(log_tail, "MAX_TAIL_SIZE", 35)
    tail, records = LogTail(ReplayStart(None, Progress(), 0)), build_records(10)
    for record in records:
        tail.add_record(record)
    assert tail.first_index == 8
    assert [tail.compute_size(index) for index in (6, 7, 9, 10, 11)] == [35, 30, 10, 0, 0]
    assert (tail.list_records(7), tail.list_records(11)) == (records[7:], [])
    tail.set_start(ReplayStart(Checkpoint(records[-1].position, 0, b"", {}), Progress(), 0))
    assert tail.first_index == 8
    tail.set_start(ReplayStart(Checkpoint(LogPosition(20, ""), 0, b"", {}), Progress(), 0))
    assert (tail.first_index, tail.list_records(20)) == (21, [])


async def test_stored_records_are_read_in_pages_and_never_after_a_gap(tmp_path, monkeypatch):
    monkeypatch.setattr(log_archive_formats, "_MAX_PAGE_SIZE", 25)
    records = build_records(10)
    with closing(Database(tmp_path / "database", "0" * 64)) as database:
        for record in records[2:]:
            database.add_record(record, 2)
        database.flush_changes()
        assert await database.run_query(read_records, 2) == records[2:5]
        assert await database.run_query(read_records, 1) == []


def test_checkpoint_deletes_only_the_segments_that_it_includes(tmp_path):
    def write_object(slot, log_index, log_id=LOG_ID):
        version = f"{format_version(1, 1, 0, log_index)}-{log_id}"
        directory.write_object(ObjectName(slot, version), b"")

    def find_index():
        versions = directory.list_versions()
        return find_sealed_index(versions, LOG_ID, list_segments(versions, LOG_ID))

    (directory := ObjectDirectory(tmp_path)).prepare_directory()
    for first, last in ((1, 10), (11, 20), (11, 15), (18, 30), (32, 40)):
        write_object(format_segment_slot(first, last), last)
    write_object(format_segment_slot(31, 50), 50, log_id=LOG_ID + 1)
    assert find_index() is None
    write_object(CHECKPOINT_SLOT, 0)
    assert find_index() == 30
    write_object(CHECKPOINT_SLOT, 20)
    assert find_index() == 30
    slots = sorted(path.stem for path in tmp_path.glob("log-archive/log-*"))
    assert slots == ["log-18-30", "log-31-50", "log-32-40"]
