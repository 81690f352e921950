"""Concurrent callers that share requests."""

import asyncio

import pytest

from hearthline.client.batching import RequestBatcher


async def test_each_caller_gets_its_own_result_from_bounded_batches():
    batches = []

    async def send_items(items):
        batches.append(list(items))
        return [-item for item in items]

    batcher = RequestBatcher(send_items, max_count=3)
    results = await asyncio.gather(*(batcher.send_item(item, 0.01) for item in range(5)))
    assert results == [0, -1, -2, -3, -4] and batches == [[0, 1, 2], [3, 4]]


async def test_request_outlives_all_callers_but_the_last():
    requests = asyncio.Queue()

    async def send_items(items):
        requests.put_nowait(future := asyncio.get_running_loop().create_future())
        return await future

    batcher = RequestBatcher(send_items, max_count=3)
    first, second = (asyncio.create_task(batcher.send_item(item, 0)) for item in "ab")
    request = await requests.get()
    first.cancel()
    await asyncio.wait([first])
    request.set_exception(ValueError("refused"))
    with pytest.raises(ValueError, match="refused"):
        await second
    third = asyncio.create_task(batcher.send_item("c", 0))
    request = await requests.get()
    third.cancel()
    await asyncio.wait([third, request])
    assert request.cancelled()


async def test_request_age_counts_only_unanswered_requests():
    ages_s = []

    async def send_items(items):
        await asyncio.sleep(0.02)
        ages_s.append(batcher.request_age_s)
        return items

    batcher = RequestBatcher(send_items, max_count=3)
    await batcher.send_item("a", 0)
    assert ages_s[0] > 0 and batcher.request_age_s == 0
