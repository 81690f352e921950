"""The memory of a validator's buffers."""

import asyncio
import gc
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import AsyncMock

import psutil
import pytest

from hearthline.model.memory import keep_freed_memory
from hearthline.protocol.genesis import BlobRef
from hearthline.validator.buffers import BufferStore
from hearthline.validator.downloads import Downloads
from hearthline.validator.threads import ModelThreads
from tests.support.scoring import get_tiny_round


async def test_removed_buffer_makes_room_in_memory(tmp_path):
    store = BufferStore(tmp_path / "missing", 8)
    for key in range(3):
        await store.add_buffer(key, b"values")
        assert await store.get_buffer(key) == b"values"
        store.remove_buffer(key)
        assert await store.get_buffer(key) is None


async def test_only_the_latest_measured_updates_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.validator.downloads.MAX_RETAINED_SIZE", 12)
    store, storage = BufferStore(tmp_path), AsyncMock()
    storage.fetch_blob.return_value = b"values"
    downloads, blobs = Downloads(storage, store), [BlobRef(digit * 64, 6) for digit in "012"]
    for blob in blobs:
        await downloads.fetch_update(blob)
        downloads.retire_update(blob)
    assert [await store.get_buffer(blob.digest) for blob in blobs] == [None, b"values", b"values"]


@pytest.mark.parametrize("fault", ["changed byte", "full disk"])
async def test_update_is_downloaded_again_after_a_disk_fault(tmp_path, monkeypatch, fault):
    monkeypatch.setattr("hearthline.validator.buffers.MEMORY_LIMIT", 0)
    store, storage = BufferStore(tmp_path), AsyncMock()
    storage.fetch_blob.return_value = b"values"
    downloads, blob = Downloads(storage, store), BlobRef("0" * 64, 6)
    if fault == "full disk":
        with open("/dev/full", "r+b") as device:
            os.dup2(device.fileno(), store._file.fileno())
    else:
        assert await downloads.fetch_update(blob) == await downloads.fetch_update(blob)
        assert storage.fetch_blob.call_count == 1
        os.pwrite(store._file.fileno(), b"V", 0)
    assert await downloads.fetch_update(blob) == await downloads.fetch_update(blob) == b"values"
    assert storage.fetch_blob.call_count == 2
    store.close()


@pytest.mark.parametrize("memory_limit", [0, 1024])
async def test_updates_need_no_writable_directory(tmp_path, monkeypatch, memory_limit):
    monkeypatch.setattr("hearthline.validator.buffers.MEMORY_LIMIT", memory_limit)
    store, storage = BufferStore(tmp_path / "missing"), AsyncMock()
    storage.fetch_blob.return_value = b"values"
    assert await Downloads(storage, store).fetch_update(BlobRef("0" * 64, 6)) == b"values"
    store.close()


def measure_retained_sizes(size):
    """Return the growth of the process after a round has freed `size` bytes, and after release."""
    keep_freed_memory()
    threads, process = ModelThreads(get_tiny_round().network, 1), psutil.Process()
    asyncio.run(threads.release_memory())
    initial_size, cycle = process.memory_info().rss, [b"x" * size]
    cycle.append(cycle)
    gc.collect()  # moves `cycle` to the oldest generation, as a round's duration does
    del cycle
    retained_size = process.memory_info().rss - initial_size
    asyncio.run(threads.release_memory())
    threads.close()
    return retained_size, process.memory_info().rss - initial_size


def test_memory_of_a_finished_round_returns_to_the_operating_system():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        sizes = executor.submit(measure_retained_sizes, 2**27).result()
    assert sizes[0] > 2**26 > sizes[1]
