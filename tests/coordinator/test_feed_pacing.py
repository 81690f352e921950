"""Which events end the delay with which a feed collects reveals before the seal."""

import asyncio
from types import SimpleNamespace

import pytest

from hearthline.coordinator import pool_api
from hearthline.coordinator.concurrency import Waiters
from hearthline.coordinator.log_reader import LogReader
from hearthline.protocol.committees.tasks import Feed, ScoreTask, SumTask, TaskClosed
from hearthline.protocol.records import Phase

KEY = "0" * 64


@pytest.mark.parametrize("task", [ScoreTask(1, (0,)), SumTask(1, (), 0, 1, 0, 0)])
async def test_task_after_the_deadline_ends_the_delay_of_its_feed(monkeypatch, task):
    monkeypatch.setattr(pool_api, "check_feed_signature", lambda *_: None)
    monkeypatch.setattr(pool_api, "_reserve_feed_delay_s", lambda _: 3600)
    events, waiters = [TaskClosed(0)], Waiters()
    machine = SimpleNamespace(
        phase=Phase.REVEAL,
        is_finalizing=True,
        pool=SimpleNamespace(stakes={KEY}),
        get_feed=lambda *_: Feed(events, is_finished=False),
    )
    replica = SimpleNamespace(
        machine=machine, position=0, waiters=waiters, public_waiters=Waiters()
    )
    reader = LogReader(None, replica, None)
    reader.failure = None
    coordinator = SimpleNamespace(
        replica=replica, reader=reader, pool=SimpleNamespace(pool_id=""), feed_read_times_s={}
    )
    query = SimpleNamespace(round_number=1, key=KEY, cursor=0, wait_ms=3_600_000)
    request = SimpleNamespace(transport=None)
    poll = asyncio.create_task(pool_api.get_feed(coordinator, query, request, "", is_streamed=True))
    for event in (TaskClosed(0), task):
        while not (waiters.count_waiters(KEY) or poll.done()):
            await asyncio.sleep(0)
        assert not poll.done(), poll.result()
        events.append(event)
        waiters.notify_topic(KEY)
    assert (await asyncio.wait_for(poll, 60)).events[-1] == task
