"""Scoring processes and the order of their jobs."""

import asyncio
import functools
import os
import shutil
import signal
from multiprocessing.connection import Connection

import numpy as np
import pytest

from hearthline.model.network import Network, compute_merged_loss
from hearthline.protocol.errors import HearthlineError
from hearthline.validator.executors import ChildExecutor
from hearthline.validator.threads import JobPriority, ModelThreads
from tests.support.scoring import get_tiny_round


def get_process_id(_network):
    return os.getpid()


def kill_own_process(_network):
    os.kill(os.getpid(), signal.SIGKILL)


def die_inside_first_result(_network, marker_path):
    def send_prefix(connection, _data):
        os.write(connection.fileno(), (1000).to_bytes(4) + b"prefix")
        kill_own_process(None)

    if not marker_path.exists():
        marker_path.touch()
        Connection._send_bytes = send_prefix
    return "result"


def keep_array(array, _network):
    return array


@pytest.fixture
async def executor():
    tiny = await asyncio.to_thread(get_tiny_round)
    child = ChildExecutor(tiny.network, functools.partial(Network, tiny.spec, tiny.base_directory))
    yield child
    child.close()


async def test_child_counts_cancelled_jobs_and_is_replaced_once_per_job(executor):
    tiny, ones = get_tiny_round(), np.ones(100)
    call = functools.partial(executor.call_with_network, compute_merged_loss, tiny.adapter)
    cancelled = asyncio.create_task(call(tiny.batch))
    await asyncio.sleep(0)
    cancelled.cancel()
    expected_loss = compute_merged_loss(tiny.network, tiny.adapter, tiny.batch[:2])
    assert await call(tiny.batch[:2]) == pytest.approx(expected_loss, abs=1e-5)
    assert executor.child_token_count == tiny.batch.size + tiny.batch[:2].size

    create_scorer = functools.partial(keep_array, ones)
    assert await executor.call_with_scorer(create_scorer, np.dot, 2 * ones) == 200
    too_large_to_share = np.ones((100, 2**16))
    assert (await executor.call_with_scorer(create_scorer, np.dot, too_large_to_share) == 100).all()

    os.kill(await executor.call_with_network(get_process_id), signal.SIGKILL)
    assert await executor.call_with_scorer(create_scorer, np.dot, 3 * ones) == 300
    with pytest.raises(HearthlineError, match="its replacement died"):
        await executor.call_with_network(kill_own_process)


async def test_replacement_of_a_child_fetches_the_deleted_base_model(tmp_path):
    tiny, directory = await asyncio.to_thread(get_tiny_round), tmp_path / "base"

    async def fetch_base_files():
        shutil.copytree(tiny.base_directory, directory)

    await fetch_base_files()
    create_network = functools.partial(Network, tiny.spec, directory)
    child = ChildExecutor(tiny.network, create_network, fetch_base_files)
    os.kill(process_id := await child.call_with_network(get_process_id), signal.SIGKILL)
    shutil.rmtree(directory)
    assert await child.call_with_network(get_process_id) != process_id
    child.close()


async def test_child_that_dies_inside_its_result_is_replaced(executor, tmp_path):
    job = executor.call_with_network(die_inside_first_result, tmp_path / "marker")
    assert await asyncio.wait_for(job, 240) == "result"
    with pytest.raises(TypeError, match="has no len"):
        await executor.call_with_network(len)


async def test_waiting_jobs_run_by_priority_and_a_cancelled_one_frees_its_executor():
    threads, order = ModelThreads((await asyncio.to_thread(get_tiny_round)).network, 1), []

    async def run_job(priority):
        async with threads.reserve_executor(priority):
            order.append(priority)

    async with threads.reserve_executor(JobPriority.VOTE):
        priorities = [JobPriority.VOTE, JobPriority.VOTE, *reversed(JobPriority)]
        jobs = [asyncio.create_task(run_job(priority)) for priority in priorities]
        await asyncio.sleep(0)
        jobs[0].cancel()  # while it waits
    jobs[1].cancel()  # after it has been given the executor
    await asyncio.gather(*jobs[2:])
    assert order == list(JobPriority)
    threads.close()
