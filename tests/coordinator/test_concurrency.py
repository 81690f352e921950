import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from hearthline.coordinator.concurrency import Pacer, Waiters, WeightedSemaphore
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


async def test_weighted_semaphore_admits_whole_weights_in_order():
    semaphore, admitted, releases = WeightedSemaphore(4), [], [asyncio.Event() for _ in range(5)]

    async def hold_weight(index):
        async with semaphore.hold_weight(3):
            admitted.append(index)
            await releases[index].wait()

    tasks = [asyncio.create_task(hold_weight(index)) for index in range(5)]
    await asyncio.sleep(0)
    assert admitted == [0, 1] and semaphore.is_locked
    tasks[2].cancel()  # while it is queued
    releases[0].set()
    await asyncio.sleep(0)
    tasks[3].cancel()  # after its admission, but before it has resumed
    releases[4].set()
    await tasks[4]
    releases[1].set()
    await tasks[1]
    assert admitted == [0, 1, 4]
    async with semaphore.hold_weight(3):
        assert not semaphore.is_locked


def test_pacer_delays_only_a_burst_and_bounds_the_delay(monkeypatch):
    pacer, times_s = Pacer(rate_per_s=10), iter([0, 0, 0, 0, 0, 1, 2])
    clock = SimpleNamespace(monotonic=lambda: next(times_s))
    monkeypatch.setattr("hearthline.coordinator.concurrency.time", clock)
    delays_s = [pacer.reserve_delay_s(max_delay_s=0.25) for _ in range(7)]
    assert delays_s == pytest.approx([0, 0.1, 0.2, 0.25, 0.25, 0, 0])
