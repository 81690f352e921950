"""How a worker's uplink decides whether it trains."""

import asyncio
import logging
import time

import pytest

from hearthline.client.upload_limiter import UploadLimiter
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.genesis import ModelSpec, TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.worker import uplink

SPEC = ModelSpec("model", {}, 1, 1, (), (TensorSpec("a", (1, 4096)),), 0, 128, 64)
PARAMETERS = Parameters(reveal_window_ms=2000)  # the send-by time is after 1 s
SIZE = build_update_header(SPEC, 64)[1]


@pytest.fixture
def rates(monkeypatch):
    """The results of the next measurements, which remove them from the list."""
    rates = []

    async def measure_uplink(_storage, _sufficient_rate):
        return rates.pop(0)

    monkeypatch.setattr(uplink, "measure_uplink", measure_uplink)
    return rates


@pytest.mark.parametrize(
    ("rate", "expected", "expected_text"),
    [
        (2 * SIZE, True, "is sufficient"),
        (0.9 * SIZE, True, "is marginal"),
        (0.3 * SIZE, False, "is too slow"),
        (None, True, "cannot measure"),
    ],
)
async def test_decision_follows_the_rate(rates, caplog, rate, expected, expected_text):
    caplog.set_level(logging.INFO)
    rates.append(rate)
    assert await uplink.UplinkMonitor(None, SPEC).can_upload_update(PARAMETERS) == expected
    assert expected_text in caplog.text


async def test_sufficient_rate_is_kept_until_it_is_forgotten_or_the_window_shrinks(rates):
    monitor = uplink.UplinkMonitor(None, SPEC)
    rates += [2 * SIZE, 1, 2 * SIZE, 2 * SIZE]
    assert [await monitor.can_upload_update(PARAMETERS) for _ in range(3)] == [True] * 3
    monitor.forget_rate()
    assert [await monitor.can_upload_update(PARAMETERS) for _ in range(3)] == [False, True, True]
    assert not await monitor.can_upload_update(Parameters(reveal_window_ms=200))
    assert not rates


@pytest.mark.parametrize(
    ("max_rate", "expected", "expected_text"),
    [(1.1 * SIZE, True, "may earn nothing"), (0.49 * SIZE, False, "does not train")],
)
async def test_low_upload_limit_is_named_before_each_round(
    rates, caplog, max_rate, expected, expected_text
):
    rates.append(max_rate)
    monitor = uplink.UplinkMonitor(None, SPEC, max_rate)
    assert [await monitor.can_upload_update(PARAMETERS) for _ in range(2)] == [expected] * 2
    assert caplog.text.count("may miss the send-by time") == caplog.text.count(expected_text) == 2


async def test_concurrent_uploads_share_the_limit():
    limiter, data, start_s = UploadLimiter(100_000), bytes(range(250)) * 40, time.monotonic()

    async def upload_data():
        return b"".join([chunk async for chunk in limiter.pace_buffer(data)])

    assert await asyncio.gather(upload_data(), upload_data()) == [data, data]
    assert time.monotonic() - start_s >= 0.19  # a lower bound, so load cannot break it


async def test_marginal_rate_is_not_measured_again(rates):
    rates.append(0.9 * SIZE)
    monitor = uplink.UplinkMonitor(None, SPEC)
    assert [await monitor.can_upload_update(PARAMETERS) for _ in range(2)] == [True] * 2


async def test_large_update_counts_with_its_packed_size(rates):
    spec = ModelSpec("model", {}, 1, 1, (), (TensorSpec("a", (1, 2**19)),), 0, 128, 64)
    rates.append(rate := 0.45 * (size := build_update_header(spec, 64)[1]))
    monitor = uplink.UplinkMonitor(None, spec, rate)
    assert await monitor.can_upload_update(PARAMETERS)
    monitor.record_update_size(size)
    assert not await monitor.can_upload_update(PARAMETERS)
