"""Announced replays give a worker's exact result, for any prefix, ahead of earlier audits."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.client.assets import link_base_directory
from hearthline.model.network import Network
from hearthline.model.training import Trainer
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.committees.votes import join_sketches
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.pool_state import build_initial_state
from hearthline.protocol.rounds.round import build_opening
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.validator import checkpoints
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.threads import ModelThreads
from tests.support.pools import create_tiny_pool

SKETCH_SEED = "c" * 64
SHARD = Shard("a" * 64, "b" * 64, 64)
ROUND_NUMBER = 2


class World:
    """The model and the data of every round."""

    def __init__(self, pool):
        genesis = pool.genesis
        self.spec = genesis.model
        self.network = Network(self.spec, link_base_directory(self.spec, pool.public_directory))
        state = build_initial_state(genesis, "0" * 64, genesis.configuration)
        self.opening = build_opening(self.spec, state, "d" * 64)
        self.adapter = np.random.default_rng(0).normal(0, 0.01, self.spec.value_count).astype("f4")

    def read_rows(self, indexes):
        shape = self.spec.sequence_length
        return np.stack([np.random.default_rng(i).integers(0, 200, shape, "i4") for i in indexes])

    def train_as_worker(self, shard, state_seed=SKETCH_SEED):
        indexes = compute_shard_indexes(shard, count_training_sequences(self.opening.data))
        trainer = Trainer(self.network, self.opening, self.adapter, self.read_rows)
        update = trainer.train_shard(self.read_rows(indexes))
        return join_sketches(*map(compute_sketch, (SKETCH_SEED, state_seed), update[:2]))

    async def get_worker_opening(self, number):
        return replace(self.opening, round_number=number)

    async def get_challenge(self, number):
        return SimpleNamespace(seed=SKETCH_SEED)

    async def fetch_rows(self, data, indexes):
        return self.read_rows(indexes)

    async def fetch_adapter(self, model):
        return self.adapter

    def build_row_reader(self, data):
        return self.read_rows


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    return World(create_tiny_pool(tmp_path_factory.mktemp("announced") / "pool"))


@pytest.fixture
async def runner(world, tmp_path):
    threads = ModelThreads(world.network, 1)
    context = SimpleNamespace(coordinator=world, assets=world, threads=threads, directory=tmp_path)
    context.job = SimpleNamespace(number=1)
    auditor = AuditRunner(context)
    auditor.start_round(replace(world.opening, round_number=ROUND_NUMBER))
    yield auditor, threads
    await auditor.close()
    threads.close()


async def replay_earlier_shard(auditor, seed_digit="e"):
    return await auditor.replay_shard(AuditTask(0, 1, replace(SHARD, seed=seed_digit * 64)))


async def test_each_audit_of_a_shard_sketches_the_state_under_its_own_seed(world, runner):
    for state_seed in ("1" * 64, "2" * 64):
        row = await runner[0].replay_shard(AuditTask(0, 1, SHARD, state_seed=state_seed))
        assert row == world.train_as_worker(SHARD, state_seed)


@pytest.mark.parametrize("memory_limit", [0, 2**28])
@pytest.mark.parametrize("sequence_count", [3, 8, 37, 63, 64])
async def test_a_committed_prefix_costs_at_most_an_eighth_of_the_shard(
    world, runner, monkeypatch, sequence_count, memory_limit
):
    monkeypatch.setattr(checkpoints, "_MEMORY_LIMIT", memory_limit)
    auditor, threads = runner
    auditor.announce_replay(SHARD)
    await replay_earlier_shard(auditor)  # which ends after the announced replay
    start_count, shard = threads.replay_token_count, replace(SHARD, sequence_count=sequence_count)
    row = await auditor.replay_shard(AuditTask(1, ROUND_NUMBER, shard))
    assert row == world.train_as_worker(shard)
    assert threads.replay_token_count - start_count <= 3 * 8 * world.spec.sequence_length


async def test_an_announced_replay_interrupts_an_earlier_one(world, runner):
    auditor, threads = runner
    with threads.pause_replays():
        earlier = asyncio.create_task(replay_earlier_shard(auditor))
        for _ in range(100):
            await asyncio.sleep(0)
        auditor.announce_replay(SHARD)
        announced = asyncio.create_task(auditor.replay_shard(AuditTask(1, ROUND_NUMBER, SHARD)))
        for _ in range(100):
            await asyncio.sleep(0)
    done, _ = await asyncio.wait([earlier, announced], return_when=asyncio.FIRST_COMPLETED)
    assert announced in done
    assert await earlier == world.train_as_worker(replace(SHARD, seed="e" * 64))
    assert announced.result() == world.train_as_worker(SHARD)


async def test_an_announced_replay_without_a_commitment_is_not_run(world, runner):
    auditor, threads = runner
    await replay_earlier_shard(auditor)
    start_count = threads.replay_token_count
    auditor.announce_replay(SHARD)
    auditor.end_announcements(())
    await replay_earlier_shard(auditor, "f")
    assert threads.replay_token_count - start_count <= 3 * 64 * world.spec.sequence_length


async def test_an_earlier_replay_that_a_whole_round_did_not_finish_goes_first(world, runner):
    auditor, threads = runner
    with threads.pause_replays():
        earlier = asyncio.create_task(replay_earlier_shard(auditor))
        for _ in range(100):
            await asyncio.sleep(0)
        auditor.start_round(replace(world.opening, round_number=ROUND_NUMBER + 1))
        auditor.announce_replay(SHARD)
        announced = asyncio.create_task(auditor.replay_shard(AuditTask(1, ROUND_NUMBER + 1, SHARD)))
        for _ in range(100):
            await asyncio.sleep(0)
    done, _ = await asyncio.wait([earlier, announced], return_when=asyncio.FIRST_COMPLETED)
    assert earlier in done
    assert await announced == world.train_as_worker(SHARD)
