"""The standard worker's loop."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.worker import api, node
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


def mock_worker(monkeypatch, **attributes):
    worker = AsyncMock(earnings=ACCOUNT, **attributes)
    monkeypatch.setattr(node, "join_pool", Mock(return_value=nullcontext(worker)))
    for name in ("WorkerMonitor", "keep_freed_memory"):
        monkeypatch.setattr(node, name, Mock())
    return worker


async def test_worker_trains_while_its_address_waits(tmp_path, monkeypatch, caplog):
    worker = mock_worker(monkeypatch, set_payout_address=lambda _: asyncio.Event().wait())
    worker.resume_submission.return_value = None
    worker.train_update.return_value = ("update", 8)
    await asyncio.wait_for(node.run_worker([], tmp_path, round_count=2, payout_address="a"), 60)
    assert worker.submit_update.await_count == 2
    assert "the payout address is not set" in caplog.text


async def test_invalid_address_ends_the_worker_after_its_committed_round(tmp_path, monkeypatch):
    async def resume_submission():
        if not (tmp_path / node.PENDING_FILE).exists():
            await asyncio.Event().wait()
        await asyncio.sleep(0.05)
        (tmp_path / node.PENDING_FILE).unlink()
        return "outcome"

    (tmp_path / node.PENDING_FILE).touch()
    worker = mock_worker(monkeypatch, resume_submission=resume_submission)
    worker.set_payout_address.side_effect = RefusedError(ErrorCode.MALFORMED, "scripted")
    with pytest.raises(RefusedError, match="malformed"):
        await node.run_worker([], tmp_path, payout_address="a")
    assert not (tmp_path / node.PENDING_FILE).exists()


async def test_address_is_repeated_with_a_long_backoff_at_the_limits_of_the_pool(monkeypatch):
    codes = [ErrorCode.OVERLOADED, ErrorCode.POOL_FULL] * 5
    change = AsyncMock(side_effect=[*(RefusedError(code, "scripted") for code in codes), None])
    monkeypatch.setattr(api, "change_payout_address", change)
    monkeypatch.setattr(api, "asyncio", SimpleNamespace(sleep=(sleep := AsyncMock())))
    await api.Worker.set_payout_address(AsyncMock(), "new")
    delays_s = [call.args[0] for call in sleep.await_args_list]
    assert change.await_count == 11 and change.call_args.kwargs == {"is_optional": True}
    assert min(delays_s) > 3 and 300 <= delays_s[-1] <= 600
