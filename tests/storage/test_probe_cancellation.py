"""A node's loops end when it stops, whatever their requests do at that moment."""

import asyncio

import pytest

from hearthline.client.concurrency import run_with_timeout


@pytest.mark.parametrize("iteration_count", range(2))
async def test_cancellation_that_meets_an_answer_ends_the_loop(iteration_count):
    answers = asyncio.Queue()

    async def probe_repeatedly():
        while True:
            await run_with_timeout(answers.get(), 600)

    task = asyncio.create_task(probe_repeatedly())
    for _ in range(5):
        await asyncio.sleep(0)
    answers.put_nowait("answer")
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    for _ in range(10):
        await asyncio.sleep(0)
    assert task.cancelled()
