"""The rule for slow transfers, by scripts of bytes and times."""

import pytest

from hearthline.client.transfer_rates import (
    COMPARISON_S,
    RateHistory,
    TransferComparison,
    TransferProgress,
)


def run_transfer(transfer, sizes, start_s=0):
    """Record one of `sizes` per second, and return the lag at the last."""
    for index, size in enumerate(sizes):
        transfer.record_bytes(size, start_s + index)
    return transfer.compute_lag_s(start_s + len(sizes) - 1)


@pytest.mark.parametrize(
    ("sizes", "expected_lag_s"),
    [
        ([100] * 11, 0),
        ([10] * 11, 9),
        ([10**9] + [10] * 10, 9),  # a fast start excuses nothing
        ([10] * 10 + [10**9], 0),  # a transfer can catch up
        ([1] + [0] * 10, 10),  # silence is a rate of zero
    ],
)
def test_lag_is_the_time_behind_the_minimum_rate(sizes, expected_lag_s):
    assert run_transfer(TransferProgress(100), sizes) == pytest.approx(expected_lag_s)


def test_excused_time_is_no_lag():
    transfer = TransferProgress(100)
    transfer.excuse_lag(8)
    assert run_transfer(transfer, [0] * 11) == 2


def test_minimum_rate_follows_the_other_nodes_up_to_the_declared_rate():
    history = RateHistory(8000)
    history.record_rate("slow", 8)
    assert history.compute_min_rate("slow") == 1000
    history.record_rate("fast", 10**9)
    assert history.compute_min_rate("slow") == history.compute_min_rate("new") == 1000
    history.record_rate("fast", 80)  # the client's own link has become slow
    assert history.compute_min_rate("slow") == 10


@pytest.mark.parametrize(
    ("original_size", "original_rate", "hedge_rate", "is_useless"),
    [
        (100, 5, 5, True),  # both share the client's link
        (100, 5, 500, False),
        (100, 0, 1, False),
        (9990, 5, 500, True),  # the original is about to end
    ],
)
def test_hedge_is_useless_if_it_would_end_later(
    original_size, original_rate, hedge_rate, is_useless
):
    original, hedge = TransferProgress(100, 10_000), TransferProgress(100, 10_000)
    original.record_bytes(original_size, 0)
    comparison = TransferComparison(original, hedge, 10)
    assert not comparison.is_hedge_useless(20)  # its latency does not count against it
    hedge.record_bytes(1, 30)
    assert not comparison.is_hedge_useless(30)
    original.record_bytes(original_rate, end_s := 30 + COMPARISON_S)
    hedge.record_bytes(hedge_rate, end_s)
    assert not comparison.is_hedge_useless(end_s - 0.1)
    assert comparison.is_hedge_useless(end_s) == is_useless


def test_equally_slow_transfers_cause_no_further_hedge():
    original, hedge = TransferProgress(1000), TransferProgress(1000)
    assert run_transfer(original, [10] * 11) > 9
    TransferComparison(original, hedge, 10)
    original.accept_rate(10)
    assert run_transfer(original, [5] * 100, 11) == run_transfer(hedge, [5] * 100, 11) == 0
