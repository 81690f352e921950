"""The standard worker's loop."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.worker import node
from tests.worker.test_earnings import ACCOUNT


@pytest.mark.parametrize("code", [ErrorCode.UNAVAILABLE, ErrorCode.NOT_FOUND])
async def test_unavailable_rows_cost_only_their_round(tmp_path, monkeypatch, code):
    worker = AsyncMock(earnings=ACCOUNT)
    worker.resume_submission.return_value = None
    worker.wait_for_round.side_effect = ["round 1", "round 2"]
    worker.train_update.side_effect = [RefusedError(code, "no rows"), ("update", 8)]
    monkeypatch.setattr(node, "join_pool", Mock(return_value=nullcontext(worker)))
    for name in ("WorkerMonitor", "keep_freed_memory"):
        monkeypatch.setattr(node, name, Mock())
    await node.run_worker([], tmp_path, round_count=1)
    worker.submit_update.assert_awaited_once_with("round 2", "update", 8)


@pytest.mark.parametrize("has_committed", [False, True])
async def test_stop_request_waits_for_no_training_and_no_overdue_round(
    tmp_path, monkeypatch, caplog, has_committed
):
    stop_request = asyncio.Event()

    async def wait_forever():
        if has_committed:
            (tmp_path / node.PENDING_FILE).touch()
        stop_request.set()
        await asyncio.Event().wait()

    worker = AsyncMock(
        earnings=ACCOUNT, resume_submission=wait_forever, get_reveal_deadline_s=lambda: 0.0
    )
    monkeypatch.setattr(node, "join_pool", Mock(return_value=nullcontext(worker)))
    monkeypatch.setattr(node, "MAX_FINALITY_WAIT_S", 0.1)
    for name in ("WorkerMonitor", "keep_freed_memory"):
        monkeypatch.setattr(node, name, Mock())
    await node.run_worker([], tmp_path, stop_request=stop_request)
    assert ("stopped in a committed round" in caplog.text) == has_committed
