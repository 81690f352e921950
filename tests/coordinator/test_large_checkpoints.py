"""A checkpoint may exceed SQLite's limit for one value."""

import random
import sqlite3
from contextlib import closing

import msgspec
import pytest

from hearthline.coordinator.changes import Changes, read_snapshot, write_changes
from hearthline.coordinator.formats import Checkpoint
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.schema import prepare_schema

LENGTH_LIMIT = 10**6  # instead of SQLite's 10**9


@pytest.fixture
def connection(tmp_path):
    with closing(sqlite3.connect(tmp_path / "coordinator.db")) as connection:
        prepare_schema(connection, "0" * 64)
        connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, LENGTH_LIMIT)
        yield connection


def store_checkpoint(connection, size):
    checkpoint = Checkpoint(LOG_START, 0, random.Random(size).randbytes(size), {})
    write_changes(connection, Changes(checkpoint=checkpoint))
    return checkpoint


def test_checkpoint_of_any_size_replaces_its_predecessor(connection):
    for size in (10, 3 * LENGTH_LIMIT, *range(LENGTH_LIMIT - 400, LENGTH_LIMIT + 50, 25), 10):
        checkpoint = store_checkpoint(connection, size)
        assert read_snapshot(connection).checkpoint == checkpoint


def test_checkpoint_within_the_limit_keeps_the_format_of_earlier_releases(connection):
    checkpoint = store_checkpoint(connection, LENGTH_LIMIT - 1000)
    (data,) = connection.execute("SELECT checkpoint FROM pool").fetchone()
    assert msgspec.msgpack.decode(data, type=Checkpoint) == checkpoint
