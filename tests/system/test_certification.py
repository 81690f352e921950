"""Vetting, samples and deferred pay, as users of a running pool see them."""

import asyncio
import contextlib
import dataclasses
import json
import logging
import math
import re
from unittest.mock import patch

import aiohttp
import numpy as np
import pytest

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.protocol.scoring.decisions import ReplayVerdict, Standing
from hearthline.worker import api
from tests.support.live_pool import derive_public_key, run_command, start_live_pool
from tests.system.test_worker import join_as

MAX_ROUND_COUNT = 8


@pytest.fixture(scope="module")
def live_pool(tmp_path_factory):
    """A pool whose replays cover one worker."""
    path = tmp_path_factory.mktemp("pool")
    with start_live_pool(path, commit_window_ms=12_000, replays_per_validator=1) as live_pool:
        yield live_pool


async def run_round(live_pool, workers):
    async def submit_update(worker):
        training_round = await worker.wait_for_round()
        untimed_round = dataclasses.replace(training_round, stop_time_s=math.inf)
        return await worker.submit_update(training_round, *await worker.train_update(untimed_round))

    submissions = asyncio.gather(*map(submit_update, workers))
    await live_pool.open_round()
    return await submissions


def declare_false_gains(worker):
    """Return a context in which the honest updates of `worker` fail their row checks."""
    build_file = worker._job.builder.build_file

    def build_false_file(training_round, update, count, read_rows):
        data = bytes(build_file(training_round, update, count, read_rows))
        gains = np.frombuffer(data[-4 * count :], "<i4") + 10**8
        return data[: -4 * count] + gains.tobytes()

    return patch.object(worker._job.builder, "build_file", build_false_file)


async def read_output(*arguments):
    return " ".join((await asyncio.to_thread(run_command, *arguments)).stdout.split())


async def test_vetted_key_is_sampled_and_a_deferred_update_is_paid(live_pool, caplog):
    caplog.set_level(logging.INFO, "hearthline.worker")
    url, vetted_key = live_pool.urls[0], derive_public_key("vetted")
    await read_output("pool", "vet-workers", live_pool.pool.path, vetted_key)
    async with contextlib.AsyncExitStack() as stack:
        client = await stack.enter_async_context(CoordinatorClient(live_pool.urls))
        names = ("vetted", "first", "second")
        workers = [await stack.enter_async_context(join_as(live_pool, name)) for name in names]
        assert [worker.earnings.is_vetted for worker in workers] == [True, False, False]

        with declare_false_gains(workers[1]), declare_false_gains(workers[2]):
            outcomes = await run_round(live_pool, workers)
        # At most one of the two newcomers gets a vote.
        index = next(index for index in (1, 2) if outcomes[index].deferred_reward)
        newcomer, outcome = workers[index], outcomes[index]
        assert (outcome.reward, outcome.zero_reason, outcome.weight) == (0, None, 0)
        assert (outcome.deferral_reason, outcome.no_weight_reason) == ("false_row", "unvetted")
        assert "Pay is deferred" in outcome.explanation and "Not merged" in outcome.explanation
        account = await newcomer.get_account()
        assert account.deferred == newcomer.earnings.deferred == outcome.deferred_reward
        assert account.balance == 0
        output = await read_output("rewards", url, "--key", newcomer.key)
        assert "not vetted" in output and "another gain than a row declares" in output
        assert "deferred (false_row), not merged (unvetted)" in output
        assert "is paid if its audits pass" in await read_output("status", url)
        async with aiohttp.request("GET", f"{url}/metrics") as response:
            assert re.search(r"^hearthline_deferred_amount [1-9]", await response.text(), re.M)

        for _ in range(MAX_ROUND_COUNT):  # on a busy machine, a reservation or a replay is late
            result = await client.get_update_result(outcomes[0].round_number, vetted_key)
            if result.replay is ReplayVerdict.CONFIRMED:
                break
            outcomes = await run_round(live_pool, workers)
        assert (result.standing, result.replay) == (Standing.ELIGIBLE, ReplayVerdict.CONFIRMED)
        assert result.reward > 0 and result.weight == outcomes[0].weight > 0

        for _ in range(MAX_ROUND_COUNT):
            if not (account := await newcomer.get_account()).deferred:
                break
            await run_round(live_pool, [newcomer])
        transfers = [item for entry in account.entries for item in entry.transfers]
        assert sum(item.released for item in transfers) >= outcome.deferred_reward
        assert (account.deferred, account.forfeited, account.is_vetted) == (0, 0, True)
        assert account.vested > 0 and "of deferred pay, of which" in caplog.text
        names = ("balance", "pending", "vested", "deferred")
        assert all(getattr(newcomer.earnings, name) == getattr(account, name) for name in names)
    assert "released" in await read_output("verify", url, "--first-round=1")


async def test_worker_reserves_while_the_mean_is_still_downloading(live_pool, monkeypatch):
    has_reserved, reserve_slot, wait_for_mean = (
        asyncio.Event(),
        api.reserve_slot,
        HomeClient.wait_for_mean,
    )

    async def download_until_reserved(home, round_number, body_buffer):
        body_buffer.acquire_buffer()
        has_reserved.clear()
        await has_reserved.wait()
        return await wait_for_mean(home, round_number)

    async def record_reservation(*arguments):
        seed = await reserve_slot(*arguments)
        has_reserved.set()
        return seed

    monkeypatch.setattr(HomeClient, "wait_for_mean", download_until_reserved)
    monkeypatch.setattr(api, "reserve_slot", record_reservation)
    async with join_as(live_pool, "slow-downlink") as worker:
        (outcome,) = await run_round(live_pool, [worker])
        assert outcome.header is not None and not has_reserved.is_set()
        await live_pool.open_round()
        assert (await worker.wait_for_round()).number == outcome.round_number + 1


async def test_keys_are_vetted_from_a_file_or_not_at_all(live_pool, tmp_path):
    keys, path = [derive_public_key(f"listed-{index}") for index in range(3)], tmp_path / "keys.csv"
    command = ("pool", "vet-workers", live_pool.pool.path)

    async def list_standings():
        async with CoordinatorClient(live_pool.urls) as client:
            return [(await client.get_account(key)).is_vetted for key in keys]

    assert "at least one KEY" in run_command(*command, exit_code=2).stderr
    path.write_text(f"{keys[0]}\n{keys[1][1:]}\n")
    assert "line 2" in run_command(*command, "--file", path, exit_code=2).stderr
    assert await list_standings() == [False, False, False]
    path.write_bytes(f'\ufeff{keys[0].upper()}\r\n\r\n"{keys[1]}",{keys[0]}\r\n'.encode())
    assert json.loads(run_command(*command, "--file", path, "--json").stdout) == keys[:2]
    assert await list_standings() == [True, True, False]
