"""After finality, a validator starts no work while workers download the mean."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.timing import MAX_PUBLICATION_S
from hearthline.validator import heartbeats
from hearthline.validator.node import wait_for_delivery


@pytest.mark.parametrize(
    ("commit_count", "expected_s"), [(0, 0), (100, 0.4), (20_000, MAX_PUBLICATION_S)]
)
async def test_replays_pause_for_the_duration_of_the_delivery(
    monkeypatch, commit_count, expected_s
):
    context = MagicMock()
    context.job.model.value_count, context.storage.urls = 10**6, range(10)
    pause = context.threads.pause_replays.return_value
    sleep = AsyncMock(side_effect=lambda _: pause.__exit__.assert_not_called())
    monkeypatch.setattr("hearthline.validator.node.asyncio", SimpleNamespace(sleep=sleep))
    await wait_for_delivery(context, SimpleNamespace(parameters=Parameters()), commit_count)
    pause.__enter__.assert_called_once()
    sleep.assert_awaited_once_with(pytest.approx(expected_s))


async def test_final_model_is_evaluated_only_after_the_delivery(monkeypatch):
    context, sender = Mock(round_lock=asyncio.Lock()), SimpleNamespace(loss=None)
    context.coordinator.latest_status = Mock(phase=Phase.FINAL, job_digest=context.job.digest)
    monkeypatch.setattr(heartbeats, "HEARTBEAT_INTERVAL_S", 0)
    monkeypatch.setattr(heartbeats, "_evaluate_model", AsyncMock(return_value=7))

    async def get_later_loss():
        for _ in range(5):
            await asyncio.sleep(0)
        return sender.loss

    task = asyncio.create_task(heartbeats.evaluate_models(context, sender))
    async with context.round_lock:
        assert await get_later_loss() is None
    assert await get_later_loss() == 7
    assert task.cancel()
