"""When a link that is slower than declared counts as full without a probe."""

import math
import random

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.storage.link_load import LinkLoad

PARAMETERS = Parameters()


def measure_full_time_ms(shares_and_counts):
    """Each item is the used share of the declared rate, and the number of uploads, for 100 ms."""
    link, full_ms = LinkLoad(), 0
    for share, count in shares_and_counts:
        link.record_bytes(int(share * PARAMETERS.storage_bytes_per_s / 10))
        full_ms += link.measure_full_time_ms(100, math.inf, count, PARAMETERS)
    return full_ms


@pytest.mark.parametrize(("share", "expected_ms"), [(0.5, 9500), (0.2, 9500), (0.1, 0)])
def test_rate_that_further_uploads_do_not_raise_is_the_capacity(share, expected_ms):
    full_ms = measure_full_time_ms((share, 10 + index // 5) for index in range(100))
    assert full_ms == pytest.approx(expected_ms, abs=200)


@pytest.mark.parametrize("seed", range(20))
def test_senders_that_set_their_own_rates_fill_no_link(seed):
    rng, uploads, ticks = random.Random(seed), [], []
    for _ in range(1200):
        uploads = [(share, size - share) for share, size in uploads if size > share]
        uploads += [(0.003 * 10 ** rng.random(), 0.2) for _ in range(4) if rng.random() < 0.4]
        ticks.append((sum(share for share, _ in uploads), len(uploads)))
    assert measure_full_time_ms(ticks) == 0


@pytest.mark.parametrize(("burst_count", "is_kept"), [(3, True), (50, False)])
def test_only_a_lasting_higher_rate_refutes_a_capacity(burst_count, is_kept):
    ticks = [(0.3, 10 + index // 5) for index in range(100)] + [(0.7, 5)] * burst_count
    further_ms = measure_full_time_ms(ticks + [(0.3, 5)] * 300) - measure_full_time_ms(ticks)
    assert further_ms == pytest.approx(30_000 if is_kept else 0, abs=100)
