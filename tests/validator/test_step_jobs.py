"""The loss of a step yields the model thread to reports, unless that would multiply its work."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.committees import tasks
from hearthline.validator.round import count_step_jobs
from hearthline.validator.threads import JobPriority, ModelThreads
from tests.support.scoring import get_tiny_round
from tests.validator.test_feed import StubbedRound


@pytest.mark.parametrize(("rank", "expected_count"), [(4, 16), (56, 16), (256, 4), (1016, 1)])
def test_job_count_follows_the_rank(rank, expected_count):
    spec = replace(world.SPEC, rank=rank, sequence_length=128)
    assert count_step_jobs(spec, 64) == expected_count


async def test_step_tasks_run_in_the_order_of_their_seats(tmp_path):
    events = [
        tasks.StepTask(index, (0, 1), None, 0, index, 4, seat_index)
        for index, seat_index in enumerate((30, 2, 40, 11))
    ]
    round_, tiny = StubbedRound(tmp_path, events), await asyncio.to_thread(get_tiny_round)
    threads = round_.context.threads = ModelThreads(tiny.network, 1)
    first_tokens = []

    async def call_with_network(_function, _adapter, tokens):
        first_tokens.append(tokens[0, 0])
        return 1.0

    async def submit_report(_report):
        if len(round_.reports) == len(events):
            round_.is_final.set()

    threads.executors[0].call_with_network, round_.submit_report = call_with_network, submit_report
    with contextlib.closing(threads):
        async with threads.reserve_executor(JobPriority.VOTE):
            reports = asyncio.create_task(round_.collect_reports())
            while len(threads._waiters) < len(events):
                await asyncio.sleep(0)
        await reports
    assert first_tokens == [2, 6, 0, 4]
