"""How a validator handles sequences of feed events."""

import asyncio
from types import SimpleNamespace

import numpy as np

from hearthline.protocol.committees import tasks
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.validator.round import ValidatorRound
from tests.support.live_pool import VALIDATOR_NAMES, start_live_pool

UPDATE = tasks.UpdateRevealed(0, "a" * 64, 1, 0, BlobRef("b" * 64, 3))


class ScriptedRound(ValidatorRound):
    """Gets `events` in one response. The round is final once `is_final` is set."""

    def __init__(self, directory, events):
        context = SimpleNamespace(
            pool=SimpleNamespace(genesis=SimpleNamespace(model=None)),
            network=SimpleNamespace(token_count=0),
            key="c" * 64,
            directory=directory,
            coordinator=self,
            storage=self,
            run_model=asyncio.to_thread,
        )
        super().__init__(context, SimpleNamespace(round_number=1, seed_digest="d" * 64), None, None)
        self.events, self.reports, self.is_final = events, {}, asyncio.Event()

    async def get_feed(self, round_number, key, cursor):
        if cursor:
            await self.is_final.wait()
        return tasks.Feed(self.events[cursor:], self.is_final.is_set())

    async def fetch_blob(self, blob, is_popular):
        return bytes(blob.size)

    async def run_scorer(self):
        await self._measurer.run_scorer(self)

    def measure_updates(self, updates):
        return [Measurement(len(data)) for *_, data in updates]

    async def submit_report(self, task_id, rows):
        self.reports[task_id] = rows
        self.is_final.set()


async def test_new_attempt_measures_updates_that_a_closed_task_cancelled(tmp_path):
    events = [UPDATE, tasks.ScoreTask(1, (0,)), tasks.TaskClosed(1), tasks.ScoreTask(2, (0,))]
    round_ = ScriptedRound(tmp_path, events)
    await asyncio.wait_for(round_.run_until_final(), 30)
    assert round_.reports == {2: [Measurement(3)]}


async def test_step_zero_needs_no_mean_and_measures_its_part_of_the_batch(tmp_path):
    async def fetch_batch(purpose):
        assert purpose == "step"
        return np.arange(8).reshape(4, 2)

    round_ = ScriptedRound(tmp_path, [tasks.StepTask(1, None, 0, part_index=1, part_count=2)])
    round_.context.network.compute_loss = lambda adapter, tokens: tokens.tolist()
    round_._fetch_batch = fetch_batch
    await asyncio.wait_for(round_.run_until_final(), 30)
    assert round_.reports == {1: [([[4, 5], [6, 7]],)]}


def test_round_without_commits_is_served_without_restarts(tmp_path):
    with start_live_pool(tmp_path / "pool", commit_window_ms=2000) as live_pool:
        number = asyncio.run(live_pool.open_round()).round_number
        live_pool.wait_for_log(VALIDATOR_NAMES[0], f"served round {number}")
        assert "restarting" not in live_pool.get_log_path(VALIDATOR_NAMES[0]).read_text()
