"""The memory of a validator's buffers."""

import gc
import weakref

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
