"""No other participant can compute a worker's update and commit it first."""

import asyncio

from hearthline.worker.connection import connect_pool
from hearthline.worker.submission import derive_shard_nonce
from tests.support.live_pool import derive_key, start_live_pool
from tests.support.scripted_round import ScriptedRound


def test_shard_nonce_depends_on_the_signing_key_the_pool_and_the_shard_seed():
    inputs = [
        (derive_key(name), pool_id, seed) for name in "ab" for pool_id in "cd" for seed in "ef"
    ]
    nonces = [derive_shard_nonce(*arguments) for arguments in inputs]
    assert len(set(nonces)) == len(inputs)
    assert nonces == [derive_shard_nonce(*arguments) for arguments in inputs]


async def run_front_running_round(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        guessed_nonces = {"private": 0, "disclosed": round_.derive_nonce("disclosed")}
        for name, nonce in guessed_nonces.items():
            values, _ = round_.train_update(name, shard_nonce=nonce)
            round_.add_worker(f"{name}-front-runner", values)
            round_.add_worker(name)
        await round_.open_round()
        for name in round_.files:
            await round_.send_commit(name)
        await connection.wait_for_commit_close(round_.number)
        await asyncio.gather(*map(round_.send_reveal, round_.files))
        await round_.wait_for_record()
        return round_


def test_front_running_requires_the_shard_nonce(tmp_path):
    with start_live_pool(tmp_path / "pool") as live_pool:
        round_ = asyncio.run(run_front_running_round(live_pool))
    result = round_.get_result("private")
    assert result.reward > 0
    assert result.commit.body.shard_nonce == round_.derive_nonce("private")
    assert round_.get_result("disclosed").zero_reason == "duplicate"
