"""How a validator handles sequences of feed events."""

import asyncio
import contextlib
import functools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.arithmetic.tensors import encode_sum
from hearthline.protocol.committees import tasks
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.shards import Shard
from hearthline.validator import read_batches
from hearthline.validator.auditor import AuditRunner
from hearthline.validator.round import ValidatorRound
from tests.support.simulation import open_machine

UPDATE = tasks.UpdateRevealed(0, Shard("a" * 64, "a" * 64, 1), BlobRef("b" * 64, 3), "c" * 64)
BATCH_SIZE = 4
SCORE_TASK = tasks.ScoreTask(1, (0,))


def start_scoring(gradient_size):
    return tasks.ScoringStarted(BlobRef(f"{gradient_size:064x}", gradient_size), (0, 0))


class StubbedThreads:
    """Is its own executor. A loss is the sum of the tokens, and a scorer is a function."""

    token_count = 0
    pause_replays = contextlib.nullcontext

    def __init__(self):
        self.executors = [self]

    def reserve_executor(self, priority):
        return contextlib.nullcontext(self)

    async def run_job(self, function, adapter, tokens, priority, rank):
        return tokens.sum() / LOSS_SCALE

    async def call_with_scorer(self, score_updates, function, requests=None):
        return BATCH_SIZE if requests is None else score_updates(requests)


class StubbedRound(ValidatorRound):
    """Gets `events` in one response, and is final after its first report.

    A row is (update size, gradient size).
    """

    def __init__(self, directory, events):
        context = SimpleNamespace(
            job=SimpleNamespace(model=world.SPEC),
            threads=StubbedThreads(),
            signing_key=None,
            directory=directory,
            coordinator=self,
            storage=self,
        )
        super().__init__(context, AuditRunner(context), open_machine().get_opening())
        self.events, self.reports, self.is_final = events, {}, asyncio.Event()
        self.batch_sizes = []

    async def collect_reports(self):
        await asyncio.wait_for(self.run_until_final(), 60)
        return self.reports

    async def get_feed(self, round_number, signing_key, cursor):
        if cursor:
            await self.is_final.wait()
        return tasks.Feed(self.events[cursor:], self.is_final.is_set())

    async def fetch_blob(self, blob, is_relayed):
        return bytes(blob.size)

    def get_pool_time_ms(self):
        return 0

    async def warm_connections(self):
        pass

    async def build_report(self, task, rows):
        self.reports[task.task_id] = rows

    async def submit_report(self, report):
        self.is_final.set()

    def score_updates(self, gradient_size, requests):
        self.batch_sizes.append(len(requests))
        return [((len(request.data),), (gradient_size,)) for request in requests]

    async def _build_scorer(self, event, file):
        scorer = functools.partial(self.score_updates, event.gradient.size)
        await self._measurer.set_scorer(scorer, file)

    async def _fetch_model(self):
        return None, None

    async def _fetch_batch(self, batch_id, score_index):
        return np.arange(8).reshape(4, 2)

    async def _fetch_check_inputs(self):
        return None, compute_rules(world.SPEC, self.opening, 1)


async def test_new_attempt_measures_cancelled_updates_with_its_own_gradient(tmp_path):
    events = [start_scoring(10), UPDATE, SCORE_TASK, tasks.TaskClosed(1)]
    events += [UPDATE, start_scoring(20), tasks.ScoreTask(2, (0,))]
    assert await StubbedRound(tmp_path, events).collect_reports() == {2: [(3, 20)]}


@pytest.mark.parametrize("is_delivered", [True, False])
@pytest.mark.parametrize("is_queued_first", [True, False])
async def test_score_task_waits_for_no_batch_of_reads(
    tmp_path, monkeypatch, is_delivered, is_queued_first
):
    monkeypatch.setattr(read_batches, "MAX_DELAY_S", 3600)
    update = tasks.UpdateRevealed(0, UPDATE.shard, BlobRef("d" * 64, 3, ("a",)), UPDATE.check_seed)
    round_ = StubbedRound(tmp_path, [start_scoring(10), update, SCORE_TASK])
    round_.fetch_blobs = AsyncMock(return_value=[b"batch" if is_delivered else None])
    round_.downloads.batches = read_batches.ReadBatches(round_, round_._group)
    if not is_queued_first:  # the task then starts the update's download
        round_.events.remove(update)
        round_.feed.add_event(update)
    assert await round_.collect_reports() == {1: [(5 if is_delivered else 3, 10)]}


async def test_restart_reuses_only_the_rows_of_the_same_inputs(tmp_path):
    other_update = tasks.UpdateRevealed(0, UPDATE.shard, BlobRef("d" * 64, 4), UPDATE.check_seed)
    for gradient_size, update, expected_count in [
        (10, UPDATE, 1),
        (10, UPDATE, 0),
        (10, other_update, 1),
        (20, UPDATE, 1),
    ]:
        round_ = StubbedRound(tmp_path, [start_scoring(gradient_size), update, SCORE_TASK])
        assert await round_.collect_reports() == {1: [(update.blob.size, gradient_size)]}
        assert sum(round_.batch_sizes) == expected_count


async def test_updates_share_passes_and_a_report_needs_no_full_pass(tmp_path):
    updates = [replace(UPDATE, update_index=index) for index in range(6)]
    round_ = StubbedRound(tmp_path, [start_scoring(10), *updates, tasks.ScoreTask(1, (0, 5))])
    assert await round_.collect_reports() == {1: [(3, 10), (3, 10)]}
    assert round_.batch_sizes == [4, 2]


async def test_step_zero_needs_no_mean_and_measures_its_part_of_the_batch(tmp_path):
    task = tasks.StepTask(1, (0, 1), None, 0, part_index=1, part_count=2)
    assert await StubbedRound(tmp_path, [task]).collect_reports() == {1: [(4 + 5 + 6 + 7,)]}


async def test_sum_that_is_repeated_during_its_upload_keeps_its_inputs(tmp_path):
    blobs = [BlobRef("e" * 64, 0, (holder,)) for holder in ("slow", "new")]
    first, repeated = (tasks.SumTask(1, (tasks.SumInput(b, 0, 2),), 0, 2, 0, 0) for b in blobs)
    fetched = []

    class RepeatingRound(StubbedRound):
        async def fetch_blob(self, blob, is_relayed):
            fetched.append(blob)
            return encode_sum(np.array([1, 2**40]))

        async def submit_upload(self, task, values):
            if task is first:
                self.process_event(repeated)
                await asyncio.Event().wait()
            self.reports[task.task_id] = values.tolist()
            self.is_final.set()

    assert await RepeatingRound(tmp_path, [first]).collect_reports() == {1: [1, 2**40]}
    assert fetched == blobs[:1]
