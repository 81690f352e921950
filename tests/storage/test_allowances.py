"""Which uploads may end after the reveal deadline, and for how long the seal waits for them."""

import math

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.windows import MAX_ALLOWANCE_MS
from hearthline.storage.allowances import UploadAllowances, UploadTick

DEADLINE_MS, KEY = 60_000, (1, "worker")
SEND_BY_MS = DEADLINE_MS - Parameters().failover_ms
LINK = {"link_bytes_per_s": 100_000}


def find_expiry_ms(start_ms, bytes_per_s, stall_ms=math.inf, restart_size=2**40, **faults):
    """Return for how long past the deadline an endless upload could still end as timely."""
    allowances, now_ms = UploadAllowances(), start_ms
    while now_ms <= DEADLINE_MS or allowances.list_pending_uploads():
        if now_ms > DEADLINE_MS:
            assert allowances.stamp_reveal(KEY, now_ms) == DEADLINE_MS
        now_ms += 100
        size = int((min(now_ms, stall_ms) - start_ms) * bytes_per_s / 1000) % restart_size
        allowances.record_progress(KEY, size)
        allowances.process_tick(
            UploadTick({KEY: size}, **faults), now_ms, DEADLINE_MS, Parameters()
        )
    assert allowances.stamp_reveal(KEY, now_ms) == now_ms
    return now_ms - 100 - DEADLINE_MS


def test_upload_has_no_allowance_without_a_fault():
    assert find_expiry_ms(SEND_BY_MS, 100_000) == 0


@pytest.mark.parametrize("faults", [LINK, {"grace_ms": 8000}])
@pytest.mark.parametrize("lead_ms", [2000, 0])
def test_upload_that_begins_long_after_send_by_has_no_allowance(faults, lead_ms):
    assert find_expiry_ms(DEADLINE_MS - lead_ms, 100_000, **faults) == 0


def test_grace_covers_an_upload_only_while_it_advances():
    assert find_expiry_ms(SEND_BY_MS, 1000, grace_ms=8000) == 8000
    assert find_expiry_ms(SEND_BY_MS, 1000, SEND_BY_MS + 1000, grace_ms=8000) == 0


def test_upload_that_keeps_pace_with_a_congested_link_has_a_bounded_allowance():
    assert find_expiry_ms(SEND_BY_MS, 20_000, **LINK) == MAX_ALLOWANCE_MS


def test_trickle_on_a_congested_link_does_not_hold_the_seal():
    assert find_expiry_ms(SEND_BY_MS, 100, **LINK) == 0


@pytest.mark.parametrize(("lead_ms", "max_expiry_ms"), [(5000, 8000), (50_000, 16_000)])
def test_withheld_byte_holds_the_seal_for_at_most_one_backoff(lead_ms, max_expiry_ms):
    """It has credit for 3 s, then a timeout of 13 s, and never more than the link's delay."""
    assert find_expiry_ms(DEADLINE_MS - lead_ms, 100_000, DEADLINE_MS, **LINK) <= max_expiry_ms


@pytest.mark.parametrize("stall_ms", [5000, 12_000], ids=["retransmission", "resumption"])
def test_upload_keeps_its_allowance_through_a_retransmission_backoff_at_the_recovery(stall_ms):
    allowances, recovery_ms = UploadAllowances(), DEADLINE_MS + 30_000
    for now_ms in range(DEADLINE_MS - 13_000, recovery_ms + stall_ms, 100):
        is_congested = now_ms < recovery_ms
        allowances.record_bytes(2000 * is_congested)
        tick = UploadTick({KEY: min(now_ms, recovery_ms)}, **(LINK if is_congested else {}))
        allowances.process_tick(tick, now_ms, DEADLINE_MS, Parameters())
    assert allowances.has_allowance(KEY)  # or its client would not resume
    assert allowances.stamp_reveal(KEY, now_ms) == DEADLINE_MS


def test_repeated_bytes_of_an_upload_earn_no_allowance():
    """Its first pass takes 10 s, and ends with credit for at most `storage_timeout_ms`."""
    assert 10_000 <= find_expiry_ms(SEND_BY_MS, 20_000, restart_size=200_000, **LINK) <= 13_000
