"""Whoever obtains a worker's update and commits it first gains nothing, and takes nothing away."""

import asyncio

from hearthline.worker.connection import connect_pool
from tests.support.live_pool import start_live_pool
from tests.support.scripted_round import ScriptedRound


async def run_front_running_round(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        round_.add_worker("front-runner", round_.train_update("author"))
        round_.add_worker("author")
        await round_.open_round()
        shard_seed = await round_.reserve_slot("author")
        assert shard_seed == round_.derive_shard("author").seed
        public_text = repr(await connection.coordinator.get_opening(round_.number))
        assert round_.round_seed not in public_text
        for name in round_.files:
            await round_.send_commit(name)
        await connection.home.wait_for_commit_close(round_.number)
        await asyncio.gather(*map(round_.send_reveal, round_.files))
        await round_.wait_for_record()
        return round_


def test_front_runner_earns_nothing_and_the_author_is_paid(tmp_path):
    with start_live_pool(tmp_path / "pool") as live_pool:
        round_ = asyncio.run(run_front_running_round(live_pool))
    assert round_.get_result("author").reward > 0
    assert round_.get_result("front-runner").zero_reason == "not_from_shard"
