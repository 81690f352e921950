"""A load generator's keys do not wait for each other."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from hearthline.bench import generator
from hearthline.bench.workers.behavior import BehaviorContext, Submission
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Deadlines
from tests.support.histories import build_plan


async def test_key_that_is_stuck_in_a_round_delays_no_other_in_the_next(monkeypatch):
    is_released, commits = asyncio.Event(), []

    def create_worker(context, watcher, recorder, session, index, behavior):
        async def record_round(opening, statement, fetch):
            if index == 0:
                await is_released.wait()

        async def send_commit(plan, label):
            commits.append((plan.opening.round_number, index))
            if (2, 1) in commits and (2, 2) in commits:
                is_released.set()

        worker = AsyncMock(index=index, key=str(index), behavior=behavior)
        worker.configure_mock(record_round=record_round, send_commit=send_commit)
        return worker

    async def get_opening(number):
        deadlines = Deadlines(0, 0, 0, 0)
        return SimpleNamespace(round_number=number, parameters=Parameters(), deadlines=deadlines)

    def train_keys(context):
        return [Submission(key, "honest", "", 8, b"") for key in context.keys]

    monkeypatch.setattr(generator, "HostedWorker", create_worker)
    monkeypatch.setattr(generator, "load_behavior", lambda name: train_keys)
    monkeypatch.setattr(generator, "fetch_final_round", AsyncMock(return_value=(None, None)))
    monkeypatch.setattr(generator, "record_stages", AsyncMock())
    monkeypatch.setattr(generator, "ModelFollower", lambda *_: AsyncMock())
    for name in ("Recorder", "AssetCache"):
        monkeypatch.setattr(generator, name, Mock())
    watcher = Mock(wait_for_phase=AsyncMock(), coordinator=Mock(get_opening=get_opening))
    watcher.configure_mock(has_reached=lambda *_: False, convert_to_local_s=lambda _: 0)
    context = Mock(plan=build_plan(workers=3, rounds=2))
    keys = generator.LoadGenerator(context, 0, watcher, dict.fromkeys(range(3)), None, None)
    names = ("network", "spec", "opening", "adapter", "read_rows", "keys", "shard_seeds", "rng")
    behavior_context = BehaviorContext(**dict.fromkeys(names), sequence_count=8)
    keys._build_behavior_context = AsyncMock(return_value=behavior_context)
    await asyncio.wait_for(keys.run_rounds(), 60)
    assert commits[3:] == [(2, 1), (2, 2), (2, 0)]
