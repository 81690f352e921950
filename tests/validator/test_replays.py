"""Replays yield to a round's tasks, stay within their budget, and may outlast a round."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.client.assets import link_base_directory
from hearthline.model.network import Network
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.shards import Shard
from hearthline.validator import auditor as auditor_module
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.threads import ModelThreads
from tests.support.pools import create_tiny_pool
from tests.support.simulation import open_machine


async def test_tasks_run_in_the_middle_of_a_replay_without_changing_either_result(tmp_path):
    tiny_pool = await asyncio.to_thread(create_tiny_pool, tmp_path / "pool")
    spec = tiny_pool.genesis.model
    network = Network(spec, link_base_directory(spec, tiny_pool.public_directory))
    rng = np.random.default_rng(0)
    adapters = rng.normal(0, 0.01, (2, spec.value_count)).astype(np.float32)
    tokens = rng.integers(0, 200, (2, spec.sequence_length), np.int32)
    threads, has_started, gradients = ModelThreads(network, 1), threading.Event(), set()
    expected_loss = await threads.run_job(Network.compute_loss, adapters[1], tokens)

    def replay_forever(replay_network):
        assert replay_network.layers[0][0].weight is network.layers[0][0].weight
        while True:
            gradients.add(replay_network.compute_gradient(adapters[0], tokens).tobytes())
            has_started.set()

    def run_long_task(_network):
        start_count = threads.token_count - network.token_count
        losses = {network.compute_loss(adapters[1], tokens) for _ in range(20)}
        return losses, threads.token_count - network.token_count - start_count

    replay = asyncio.create_task(threads.run_replay(replay_forever))
    try:
        for _ in range(3):
            assert await asyncio.to_thread(has_started.wait, 60)
            losses, replayed_count = await threads.run_job(run_long_task)
            assert losses == {expected_loss} and replayed_count <= 3 * tokens.size
            has_started.clear()
        replay.cancel()
        assert await threads.run_replay(lambda _: "idle") == "idle" and len(gradients) == 1
    finally:
        threads.close()


@pytest.fixture
def omit_sketches(monkeypatch):
    monkeypatch.setattr(auditor_module, "_start_sketch", lambda seed, training: training)


class GatedAuditor(AuditRunner):
    """A replay returns its shard's `sequence_count` once `may_finish` is set."""

    def __init__(self):
        super().__init__(None)
        self.started_counts, self.may_finish = [], asyncio.Event()

    async def fetch_sketch_seed(self, round_number):
        return "a" * 64

    async def fetch_inputs(self, round_number, shard):
        return shard

    async def train_shard(self, shard, rank):
        self.started_counts.append(shard.sequence_count)
        await self.may_finish.wait()
        return shard.sequence_count

    async def run_round(self, number, sequence_counts):
        """Return the answers that are ready once nothing is runnable, and end the round."""
        parameters = Parameters(replays_per_validator=2)
        self.start_round(SimpleNamespace(round_number=number, parameters=parameters))
        audits = [AuditTask(0, 1, Shard("a" * 64, "a" * 64, count)) for count in sequence_counts]
        answers = [asyncio.create_task(self.replay_shard(audit)) for audit in audits]
        for _ in range(100):
            await asyncio.sleep(0)
        return [answer.result() for answer in answers if not answer.cancel()]


async def test_a_replay_continues_in_the_next_round_and_the_budget_is_flat(omit_sketches):
    auditor = GatedAuditor()
    assert await auditor.run_round(2, [1, 2, 3, 4]) == []
    auditor.may_finish.set()
    assert await auditor.run_round(3, [1, 2, 3, 4]) == [1, 2, 3]
    assert await auditor.run_round(4, [4]) == [4]
    assert auditor.started_counts == [1, 2, 3, 4]


async def test_replay_that_waits_for_a_budget_blocks_no_in_round_replay(omit_sketches):
    auditor = GatedAuditor()
    auditor.may_finish.set()
    assert await auditor.run_round(2, [1, 2]) == [1, 2]
    earlier, in_round = (
        asyncio.create_task(
            auditor.replay_shard(AuditTask(0, number, Shard("a" * 64, "a" * 64, 3)))
        )
        for number in (1, 2)
    )
    for _ in range(100):
        await asyncio.sleep(0)
    assert earlier.cancel() and in_round.result() == 3


async def test_endless_download_of_a_lost_model_blocks_no_other_audit_and_ends(omit_sketches):
    opening, context, is_requested = open_machine().get_opening(), AsyncMock(), asyncio.Event()
    lost_model = asyncio.get_running_loop().create_future()

    async def fetch_adapter(round_number):
        is_requested.set()
        return await lost_model if round_number == 1 else "adapter"

    context.coordinator.get_worker_opening.side_effect = lambda number: replace(
        opening, model=number
    )
    context.assets.fetch_adapter, context.assets.build_row_reader = fetch_adapter, Mock()
    context.threads.run_replay.return_value, context.job.number = "row", 1
    auditor, shard = AuditRunner(context), Shard("a" * 64, "a" * 64, 1)
    auditor.start_round(replace(opening, round_number=3))
    blocked = asyncio.create_task(auditor.replay_shard(AuditTask(0, 1, shard)))
    await is_requested.wait()
    answer = asyncio.create_task(auditor.replay_shard(AuditTask(1, 2, shard)))
    for _ in range(100):
        await asyncio.sleep(0)
    assert answer.result() == "row" and blocked.cancel()
    auditor.start_round(replace(opening, round_number=4))
    assert not lost_model.done()  # the next round may continue the audit
    auditor.start_round(replace(opening, round_number=5))
    assert lost_model.cancelled()
