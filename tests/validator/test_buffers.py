"""The memory of a validator's buffers."""

import asyncio
import gc
import multiprocessing
import weakref
from concurrent.futures import ProcessPoolExecutor

import psutil

from hearthline.model.memory import keep_freed_memory
from hearthline.validator.buffers import BufferStore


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
