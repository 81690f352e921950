"""How a worker's uplink decides what it trains."""

import logging

import pytest

from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.genesis import ModelSpec, TensorSpec
from hearthline.worker import uplink

SPEC = ModelSpec("model", {}, 1, 1, (), (TensorSpec("a", (1, 4096)),), 0, 128, 64, 64, 8, 1e-3)
WINDOW_MS = 1000


def compute_size(sequence_count):
    return build_update_header(SPEC, sequence_count)[1]


@pytest.fixture
def rates(monkeypatch):
    """The results of the next measurements, which remove them from the list."""
    rates = []

    async def measure_uplink(_storage, _sufficient_rate):
        return rates.pop(0)

    monkeypatch.setattr(uplink, "measure_uplink", measure_uplink)
    return rates


@pytest.mark.parametrize(
    ("rate", "expected_count", "expected_text"),
    [
        (2 * compute_size(64), 64, "is sufficient"),
        (0.9 * compute_size(64), 64, "is marginal"),
        (compute_size(10), 10, "limits training to 10 sequences"),
        (compute_size(1) - 1, 0, "is too slow"),
        (None, 64, "cannot measure"),
    ],
)
async def test_sequence_count_follows_the_rate(rates, caplog, rate, expected_count, expected_text):
    caplog.set_level(logging.INFO)
    rates.append(rate)
    assert await uplink.UplinkPlanner(None, SPEC).plan_sequence_count(WINDOW_MS) == expected_count
    assert expected_text in caplog.text


async def test_sufficient_rate_is_kept_until_it_is_forgotten_or_the_window_shrinks(rates):
    planner, fast_rate = uplink.UplinkPlanner(None, SPEC), 2 * compute_size(64)
    rates += [fast_rate, 1, fast_rate, fast_rate]
    assert [await planner.plan_sequence_count(WINDOW_MS) for _ in range(3)] == [64] * 3
    planner.forget_rate()
    assert [await planner.plan_sequence_count(WINDOW_MS) for _ in range(3)] == [0, 64, 64]
    assert await planner.plan_sequence_count(WINDOW_MS // 10) == 0
    assert not rates
