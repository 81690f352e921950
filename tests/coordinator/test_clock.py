from types import SimpleNamespace

import pytest

from hearthline.coordinator import clock as clock_module
from hearthline.coordinator.clock import PoolClock


@pytest.fixture
def local_time(monkeypatch):
    local_time = SimpleNamespace(now_s=0.0, monotonic=lambda: local_time.now_s)
    monkeypatch.setattr(clock_module, "time", local_time)
    return local_time


def test_clock_that_ran_through_an_outage_adopts_the_time_of_the_writer(local_time):
    clock = PoolClock()
    clock.observe_timestamp(1000)
    local_time.now_s += 60
    clock.is_synchronized = False
    clock.observe_timestamp(3000)
    assert clock.get_time_ms() == 3000


def test_fast_clock_stays_with_the_writer_for_a_day(local_time):
    clock = PoolClock()
    for second in range(86_401):
        local_time.now_s = second * 1.0005
        clock.observe_timestamp(second * 1000)
    assert clock.get_time_ms() == pytest.approx(86_400_000, abs=1)


def test_delayed_batch_only_slews_the_clock(local_time):
    clock = PoolClock()
    clock.observe_timestamp(0)
    local_time.now_s += 2
    clock.observe_timestamp(250)
    assert clock.get_time_ms() == 2000 * (1 - clock_module.SLEW_RATE)


def test_writer_keeps_real_time(local_time):
    clock = PoolClock()
    for _ in range(1000):
        timestamp_ms = clock.create_timestamp()
        local_time.now_s += 1
        clock.observe_timestamp(timestamp_ms)
    assert clock.get_time_ms() == 1_000_000


def test_slew_after_a_long_pause_is_limited(local_time):
    clock = PoolClock()
    clock.observe_timestamp(0)
    local_time.now_s += 60
    clock.observe_timestamp(250)
    assert clock.get_time_ms() == 59_900


@pytest.mark.parametrize(("delay_s", "expected_ms"), [(1, 90_000), (60, 61_000)])
def test_writer_follows_a_storage_node_only_just_after_an_outage(local_time, delay_s, expected_ms):
    clock = PoolClock()
    clock.observe_timestamp(1000)
    clock.record_outage(0, local_time.now_s)
    local_time.now_s += delay_s
    clock.observe_storage_time(90_000)
    assert clock.create_timestamp() == expected_ms
