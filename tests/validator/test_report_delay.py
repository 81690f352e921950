"""The time of a report must not show that a partial shard is sampled."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from devtools.simulation import world
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.shards import Shard
from hearthline.validator import round as round_module
from tests.support.simulation import open_machine


@pytest.mark.parametrize("replay_s", [0, 20])
async def test_report_follows_its_task_by_min_delay_ms(tmp_path, monkeypatch, replay_s):
    context, auditor = Mock(directory=tmp_path), Mock(replay_shard=AsyncMock(return_value=(7,)))
    context.job.model, context.threads.executors = world.SPEC, []
    round_ = round_module.ValidatorRound(context, auditor, open_machine().get_opening())
    monkeypatch.setattr(round_module, "time", Mock(monotonic=Mock(side_effect=[5, 5 + replay_s])))
    monkeypatch.setattr(round_module, "asyncio", Mock(asyncio, sleep=(sleep := AsyncMock())))
    task = AuditTask(0, 1, Shard("a" * 64, "a" * 64, 63), min_delay_ms=60_000)
    assert await round_.compute_rows(task) == [(7,)]
    sleep.assert_awaited_once_with(60 - replay_s)
