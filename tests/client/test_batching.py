import asyncio

import pytest

from hearthline.client.batching import RequestBatcher


async def test_items_that_wait_for_a_request_share_the_next_ones():
    batches, is_released = [], asyncio.Event()

    async def send_batch(items):
        batches.append(items)
        await is_released.wait()
        return [-item for item in items]

    batcher = RequestBatcher(send_batch, max_concurrent_requests=1, max_batch_size=2)
    calls = []
    for item in range(6):
        calls.append(asyncio.create_task(batcher.submit_item(item)))
        await asyncio.sleep(0.001)
    calls[0].cancel()  # in flight
    calls[2].cancel()  # queued
    is_released.set()
    assert await asyncio.gather(calls[1], *calls[3:]) == [-1, -3, -4, -5]
    assert batches == [[0], [1, 3], [4, 5]]


async def test_error_reaches_only_the_callers_of_its_batch():
    async def send_batch(items):
        return [1 / item for item in items]

    batcher = RequestBatcher(send_batch, max_concurrent_requests=1, max_batch_size=2)
    results = await asyncio.gather(*map(batcher.submit_item, [1, 0, 2]), return_exceptions=True)
    assert list(map(type, results)) == [ZeroDivisionError, ZeroDivisionError, float]
    with pytest.raises(ZeroDivisionError):
        await batcher.submit_item(0)
