"""Open bugs of a worker's shutdown."""

import asyncio
import threading
from unittest.mock import Mock

import numpy as np
import pytest

from hearthline.worker import api
from hearthline.worker.computation import UpdateBuilder
from tests.support.scoring import get_tiny_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sigint-waits-for-update-file")
def test_cancelled_submission_starts_no_further_pass(monkeypatch):
    tiny, has_started, is_cancelled = get_tiny_round(), threading.Event(), threading.Event()
    compute_losses, passes = tiny.network.compute_losses, []

    def compute_after_cancellation(factors, rows, **options):
        passes.append(rows)
        has_started.set()
        is_cancelled.wait()
        return compute_losses(factors, rows, **options)

    monkeypatch.setattr(tiny.network, "compute_losses", compute_after_cancellation)
    monkeypatch.setattr(tiny.network, "split_passes", lambda tokens: np.split(tokens, len(tokens)))
    monkeypatch.setattr(api, "get_public_key", Mock())
    job = Mock(builder=UpdateBuilder(tiny.network))
    job.spec = tiny.spec
    worker = api.Worker(Mock(), Mock(load_pending=lambda _: None), Mock(), job, None)
    training_round = Mock(tokens=tiny.batch[:8], adapter=tiny.adapter)

    async def cancel_submission():
        update = np.ones(tiny.spec.value_count, np.int16)
        task = asyncio.create_task(worker.submit_update(training_round, update, 8))
        task.add_done_callback(lambda _: has_started.set())
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        is_cancelled.set()

    asyncio.run(cancel_submission())  # joins the thread, as `run_until_signal` does after SIGINT
    assert len(passes) == 1
