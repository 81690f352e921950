"""Equal updates on a real pool with open training, while no reference worker runs."""

import asyncio

from hearthline.protocol.training.procedure import TrainingConfig
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import run_command, start_live_pool
from tests.support.scripted_round import ScriptedRound

ROUND_COUNT = 4  # the last one has no shard test, because the reference is stale


async def run_rounds(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        for _ in range(ROUND_COUNT):
            round_ = await ScriptedRound(live_pool, connection).prepare_training()
            round_.add_worker("copy", round_.add_worker("original"))
            await round_.open_round()
            for name in ("original", "copy"):
                await round_.send_commit(name)
            await connection.home.wait_for_commit_close(round_.number)
            for name in ("copy", "original"):
                await round_.send_reveal(name)
            await round_.wait_for_record()
    return round_


def test_equal_updates_are_paid_and_merged_once(tmp_path):
    training = TrainingConfig(mode="open")
    with start_live_pool(tmp_path, commit_window_ms=5_000, training=training) as live_pool:
        round_ = asyncio.run(run_rounds(live_pool))
        run_command("verify", live_pool.urls[0], "--first-round", "1")
    original, copy = round_.get_result("original"), round_.get_result("copy")
    assert round_.record.body.challenge.rules.min_excess is None
    assert original.reward > 0 and original.weight > 0
    assert (copy.zero_reason, copy.reward, copy.weight) == ("duplicate", 0, 0)
