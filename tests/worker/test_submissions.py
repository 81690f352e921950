"""What a caller's settings and concurrent calls must not change about a submission."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import torch

from hearthline.model.updates import measure_row_gains
from hearthline.protocol.errors import HearthlineError
from hearthline.worker import api
from tests.support.scoring import get_tiny_round


def test_row_gains_do_not_depend_on_the_default_dtype():
    tiny = get_tiny_round()
    values = np.random.default_rng(0).integers(-999, 999, tiny.spec.value_count, np.int16)
    arguments = (tiny.network, tiny.adapter, values, tiny.batch)
    expected = measure_row_gains(*arguments)
    torch.set_default_dtype(torch.bfloat16)
    try:
        assert np.array_equal(measure_row_gains(*arguments), expected)
    finally:
        torch.set_default_dtype(torch.float32)


async def test_concurrent_call_does_not_replace_the_saved_submission(monkeypatch):
    for name in ("get_public_key", "sign_submission", "save_pool"):
        monkeypatch.setattr(api, name, Mock())
    saved = []
    directory = Mock(save_pending=saved.append, load_pending=lambda _: next(iter(saved), None))
    worker = api.Worker(Mock(), directory, Mock(), Mock(**{"spec.value_count": 1}), None)
    monkeypatch.setattr(worker, "_deliver_submission", AsyncMock())
    arguments = (Mock(tokens=range(8)), np.zeros(1, np.int16), 8)
    calls = [worker.submit_update(*arguments) for _ in range(2)]
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert len(saved) == sum(isinstance(result, HearthlineError) for result in results) == 1
