"""The memory of a validator's buffers."""

import asyncio
import gc
import multiprocessing
import os
import weakref
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import AsyncMock

import psutil
import pytest

from hearthline.model.memory import keep_freed_memory
from hearthline.protocol.genesis import BlobRef
from hearthline.validator.buffers import BufferStore
from hearthline.validator.downloads import Downloads


async def test_reservation_frees_an_earlier_one_that_a_reference_cycle_holds(tmp_path):
    previous, store = BufferStore(tmp_path), BufferStore(tmp_path)
    await previous.reserve_memory(1024)
    cycle = [await previous.add_buffer("update", b"values")]
    cycle.append(cycle)
    reservation = weakref.ref(cycle[0].obj)
    gc.collect()  # moves `cycle` to the oldest generation, as a round's duration does
    del cycle
    previous.close()
    await store.reserve_memory(1024)
    store.close()
    assert reservation() is None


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


def measure_retained_size(directory, size):
    keep_freed_memory()
    store, initial_size = BufferStore(directory), psutil.Process().memory_info().rss
    asyncio.run(store.reserve_memory(size))
    reserved_size = psutil.Process().memory_info().rss - initial_size
    store.close()
    return reserved_size, psutil.Process().memory_info().rss - initial_size


def test_closed_reservation_returns_to_the_operating_system(tmp_path):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        sizes = executor.submit(measure_retained_size, tmp_path, 2**27).result()
    assert sizes[0] > 2**26 > sizes[1]
