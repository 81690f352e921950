"""When the slow link of a single host counts as full without a probe."""

import math
import random

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.storage.link_load import LinkLoad

PARAMETERS = Parameters()


def measure_full_time_ms(shares_and_counts, has_peers=True):
    """Each item is the used share of the declared rate, and the number of uploads, for 100 ms."""
    link, full_ms = LinkLoad(), 0
    for share, count in shares_and_counts:
        link.record_bytes(int(share * PARAMETERS.storage_bytes_per_s / 10))
        full_ms += link.measure_full_time_ms(100, math.inf, count, PARAMETERS, has_peers)
    return full_ms


@pytest.mark.parametrize(
    ("share", "peak_share", "expected_ms"),
    [(0.05, 0, 9500), (0.005, 0, 9500), (0.001, 0, 0), (0.005, 0.1, 0)],
)
def test_node_without_peers_finds_a_far_lower_capacity_unless_it_has_seen_more(
    share, peak_share, expected_ms
):
    ticks = [(peak_share, 1)] * 10 + [(0, 0)] * 40
    ticks += [(share, 4 * 2 ** (index // 10)) for index in range(100)]
    assert measure_full_time_ms(ticks, has_peers=False) == pytest.approx(expected_ms, abs=200)


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("is_saturated", [True, False])
def test_node_without_peers_finds_a_slow_link_whose_rate_varies(seed, is_saturated):
    rng, ticks = random.Random(seed), []
    for count in [4, 4, 8, 8, 16, 16, 32, 32, *[50] * 12]:
        share = 0.05 if is_saturated else 0.001 * count
        ticks += [(share * rng.uniform(0.85, 1.15), count)] * 5
    full_ms = measure_full_time_ms(ticks, has_peers=False)
    assert full_ms >= 9000 if is_saturated else full_ms == 0


@pytest.mark.parametrize("has_peers", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_senders_that_set_their_own_rates_fill_no_link(seed, has_peers):
    rng, uploads, ticks = random.Random(seed), [], []
    for _ in range(1200):
        uploads = [(share, size - share) for share, size in uploads if size > share]
        uploads += [(0.003 * 10 ** rng.random(), 0.2) for _ in range(4) if rng.random() < 0.4]
        ticks.append((sum(share for share, _ in uploads), len(uploads)))
    assert measure_full_time_ms(ticks, has_peers) == 0
