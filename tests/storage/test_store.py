import asyncio
import errno
import functools
import itertools
import os
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.bodies import VectorParser
from hearthline.storage.disk import MAX_DEFERRED_FILES, WRITE_BUFFER_SIZE
from hearthline.storage.store import PERMANENT, BlobKind, BlobStore, Location
from tests.support.storage_cluster import wait_until

ROUND_1, ROUND_2 = Location(BlobKind.UPDATE, 1), Location(BlobKind.UPDATE, 2)


def open_store(path, reserved_size=0):
    return BlobStore(path, path / "public", reserved_size)


async def add_bytes(store, data, location):
    with store.disk.create_partial_file(len(data)) as file:
        file.append(data)
        return await store.add_file(file, location)


async def test_blob_keeps_its_longest_lifetime_across_restarts(tmp_path):
    store = open_store(tmp_path)
    blob = await add_bytes(store, b"update", ROUND_1)
    assert await store.retain_blob(blob.digest, ROUND_2)
    await add_bytes(store, b"update", ROUND_1)
    for current in (open_store(tmp_path), store):
        await current.remove_location(ROUND_1)
        await current.remove_blob(blob.digest, ROUND_1)
        assert current.list_blobs(ROUND_2) == [blob]
        assert current.get_path(blob.digest).read_bytes() == b"update"


async def test_second_upload_replaces_only_a_corrupt_copy(tmp_path):
    store = open_store(tmp_path)
    path = store.get_path((await add_bytes(store, b"model", PERMANENT)).digest)
    inode = path.stat().st_ino
    await asyncio.gather(*(add_bytes(store, b"model", PERMANENT) for _ in range(8)))
    assert path.stat().st_ino == inode
    path.write_bytes(b"")
    await add_bytes(store, b"model", PERMANENT)
    assert path.read_bytes() == b"model"
    await wait_until(lambda: not list((tmp_path / "partial").iterdir()))


async def test_sync_covers_the_file_and_every_directory_above_it(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    store = open_store(tmp_path / "node")
    blob = await add_bytes(store, b"update", ROUND_1)
    await store.sync_blob(blob.digest)
    path = store.get_path(blob.digest)
    assert synced_inodes == {item.stat().st_ino for item in [path, *path.parents[:4]]}


async def test_blob_whose_fsync_failed_is_not_counted_as_a_copy(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store = open_store(tmp_path)
    blob = await add_bytes(store, b"update", ROUND_1)
    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(RefusedError, match="unavailable: the node's disk failed"):
        await store.sync_blob(blob.digest)
    assert not await store.retain_blob(blob.digest, ROUND_1)


async def test_file_is_complete_after_short_writes_and_early_writeback(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "writev", lambda file, chunks: os.write(file, chunks[0][:1000]))
    store, data = open_store(tmp_path), os.urandom(9 * 2**20)
    assert store.get_path((await add_bytes(store, data, ROUND_1)).digest).read_bytes() == data
    assert store.get_path((await add_bytes(store, b"", ROUND_1)).digest).read_bytes() == b""


async def test_disk_below_its_reserve_is_full(tmp_path):
    disk = open_store(tmp_path, reserved_size=2**62).disk
    with pytest.raises(RefusedError, match=r"storage_full.* are needed"):
        disk.create_partial_file(2**62)
    monitor = asyncio.create_task(disk.monitor_health())
    await wait_until(lambda: disk.error)
    with pytest.raises(RefusedError, match=r"storage_full.* below the reserve"):
        disk.create_partial_file(1)
    monitor.cancel()


async def test_disk_that_hangs_is_unavailable_until_it_recovers(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.storage.timing.DISK_TIMEOUT_S", 0.05)
    disk = open_store(tmp_path).disk
    os.mkfifo(probe_path := tmp_path / "partial" / "probe")  # a write blocks until it is read
    monitor = asyncio.create_task(disk.monitor_health())
    await wait_until(lambda: disk.error)
    with pytest.raises(RefusedError, match=r"unavailable.* no write in"):
        disk.check_writable()
    await asyncio.to_thread(probe_path.read_bytes)
    await wait_until(lambda: disk.error is None)
    monitor.cancel()


@settings(deadline=None)
@given(
    value_count=st.sampled_from([1, BLOCK_LENGTH - 1, BLOCK_LENGTH, 5 * BLOCK_LENGTH + 1]),
    dtype=st.sampled_from(["<i2", "<i4", "<i8"]),
    cuts=st.lists(st.integers(0, 30) | st.integers(0, 40 * BLOCK_LENGTH)),
)
def test_blocks_do_not_depend_on_chunk_boundaries(value_count, dtype, cuts):
    values = np.arange(value_count).astype(dtype)
    data, blocks = b"header" + values.tobytes() + b"proof", []
    parser = VectorParser(b"header", dtype, value_count, blocks.append)
    for start, end in itertools.pairwise([0, *sorted(cuts), None]):
        parser.parse_chunk(data[start:end])
    assert all(len(block) == BLOCK_LENGTH for block in blocks[:-1])
    assert np.array_equal(np.concatenate(blocks), values)


@pytest.mark.parametrize("content", [b"", b"velo", b"velo\0\0\0\0"])
async def test_restart_deletes_a_cached_blob_that_lost_unsynced_writes(tmp_path, content):
    store, location = open_store(tmp_path), Location(BlobKind.RELAYED, 1)
    intact_blob = await add_bytes(store, b"model", location)
    corrupt_blob = await add_bytes(store, b"velocity", location)
    store.get_path(corrupt_blob.digest).write_bytes(content)
    store = open_store(tmp_path)
    assert store.list_blobs(location) == [intact_blob]
    with pytest.raises(RefusedError, match="does not have blob"):
        store.get_whole_file(corrupt_blob.digest)
    await add_bytes(store, b"velocity", location)
    assert store.get_whole_file(corrupt_blob.digest).read_bytes() == b"velocity"


async def test_directory_that_cannot_be_listed_does_not_count_as_empty(tmp_path, monkeypatch):
    def deny_listing(list_directory, path):
        if str(path).endswith(str(PERMANENT)):
            raise OSError(errno.EACCES, os.strerror(errno.EACCES))
        return list_directory(path)

    await add_bytes(open_store(tmp_path), b"model", PERMANENT)
    for name in ("listdir", "scandir"):
        monkeypatch.setattr(os, name, functools.partial(deny_listing, getattr(os, name)))
    with pytest.raises(HearthlineError, match=r"permanent-0: Permission denied"):
        open_store(tmp_path)


async def test_small_blobs_are_fsynced_with_their_directories(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    store = open_store(tmp_path / "node")
    await add_bytes(store, b"unsynced", ROUND_1)
    blobs = {compute_digest(data): data for data in (b"first", b"second", b"unsynced")}
    await store.add_synced_blobs(blobs, ROUND_1)
    paths = list(map(store.get_path, blobs))
    assert [path.read_bytes() for path in paths] == list(blobs.values())
    assert synced_inodes == {item.stat().st_ino for item in [*paths, *paths[0].parents[:4]]}
    assert all(store.has_durable_copy(digest, ROUND_1) for digest in blobs)
    assert store.get_cached_bytes(compute_digest(b"first")) == b"first"
    await store.remove_location(ROUND_1)
    assert store.get_cached_bytes(compute_digest(b"first")) is None


async def test_small_blobs_whose_fsync_failed_are_not_stored(tmp_path, monkeypatch):
    store = open_store(tmp_path)
    monkeypatch.setattr(os, "fsync", Mock(side_effect=[None, OSError(errno.EIO, "I/O error")]))
    with pytest.raises(RefusedError, match="unavailable: the node's disk failed"):
        await store.add_synced_blobs({compute_digest(data): data for data in (b"a", b"b")}, ROUND_1)
    assert store.blob_count == 0
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_removal_deletes_the_links_of_earlier_locations(tmp_path, is_restarted):
    store = open_store(tmp_path)
    locations = [Location(BlobKind.UPDATE, 1, copyset) for copyset in "abc"]
    for location in locations:
        blob = await add_bytes(store, b"update", location)
    store = open_store(tmp_path) if is_restarted else store
    await store.remove_blob(blob.digest, locations[-1])
    assert not list(tmp_path.glob(f"blobs-v1/*/{blob.digest}"))


async def test_verification_of_an_fsynced_file_reads_the_device(tmp_path, monkeypatch):
    store = open_store(tmp_path)
    blob = await add_bytes(store, b"model", PERMANENT)
    await store.sync_blob(blob.digest)
    path = store.get_path(blob.digest)

    def expose_corrupt_sector(descriptor, offset, length, advice):
        if advice == os.POSIX_FADV_DONTNEED and os.fstat(descriptor).st_ino == path.stat().st_ino:
            path.write_bytes(bytes(blob.size))

    monkeypatch.setattr(os, "posix_fadvise", expose_corrupt_sector)
    assert not await store.verify_blob(blob.digest)


@pytest.mark.parametrize(("chunk_count", "write_count"), [(3, 1), (5, 3)])
async def test_file_that_fits_both_buffers_gets_one_write(tmp_path, chunk_count, write_count):
    store, chunk, writes = open_store(tmp_path), os.urandom(WRITE_BUFFER_SIZE // 2), Mock()
    with store.disk.create_partial_file(chunk_count * len(chunk)) as file:
        file.consume_chunks = writes
        for _ in range(chunk_count):
            file.append(chunk)
            await file.drain()
        blob = await store.add_file(file, ROUND_1)
    assert store.get_path(blob.digest).read_bytes() == chunk * chunk_count
    assert writes.call_count == write_count


async def test_only_a_limited_number_of_files_defer_their_write(tmp_path):
    disk, chunk = open_store(tmp_path).disk, bytes(WRITE_BUFFER_SIZE)

    async def start_file():
        file = disk.create_partial_file(len(chunk) + 1)
        file.append(chunk)
        await file.drain()
        return file

    *deferred_files, last_file = [await start_file() for _ in range(MAX_DEFERRED_FILES + 1)]
    assert all(file.get_unwritten_bytes() for file in deferred_files)
    assert last_file.get_unwritten_bytes() is None
    deferred_files[0].discard()
    await deferred_files[1].flush()
    is_deferred = [bool((await start_file()).get_unwritten_bytes()) for _ in range(3)]
    assert is_deferred == [True, True, False]
