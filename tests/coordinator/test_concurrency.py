import asyncio
from collections import Counter

from hearthline.coordinator.concurrency import Waiters
from hearthline.protocol.errors import RefusedError
from hearthline.service.admission import AdmissionQueue


async def record_iterations(coroutines, start=lambda: None):
    """Return the event-loop iteration in which each coroutine finished."""
    tasks, iterations, iteration = list(map(asyncio.create_task, coroutines)), {}, 0
    await asyncio.sleep(0)
    start()
    while len(iterations) < len(tasks):
        for task in filter(asyncio.Task.done, tasks):
            iterations.setdefault(task, iteration)
        iteration += 1
        await asyncio.sleep(0)
    return [iterations[task] for task in tasks]


async def test_admission_is_ordered_and_bounded_per_iteration():
    queue = AdmissionQueue(requests_per_iteration=4)
    for _ in range(2):
        iterations = await record_iterations(queue.wait_for_admission() for _ in range(50))
        assert iterations == sorted(iterations)
        assert max(Counter(iterations).values()) == 4


async def test_full_admission_queue_refuses():
    queue = AdmissionQueue(requests_per_iteration=2, max_length=3)
    requests = [queue.wait_for_admission() for _ in range(7)]
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert [isinstance(result, RefusedError) for result in results] == 5 * [False] + 2 * [True]


async def test_notified_waiters_resume_gradually():
    waiters = Waiters(wakeups_per_iteration=8)
    polls = [waiters.wait_for_topic("status") for _ in range(100)]
    iterations = await record_iterations(polls, waiters.notify_all)
    assert (max(Counter(iterations).values()), waiters.waiter_count) == (8, 0)
