"""The client's estimate of the pool time, from which storage nodes time reveals."""

from types import SimpleNamespace

import pytest

from hearthline.client import pool_time
from hearthline.client.coordinator import CoordinatorClient

VERSION = 7


class ScriptedCoordinator:
    """Answers a client's status polls on a simulated clock, where the pool time is `now_ms`."""

    def __init__(self, monkeypatch):
        self.now_ms = 50_000
        self.client = CoordinatorClient("http://127.0.0.1:1")
        clock = SimpleNamespace(monotonic=lambda: self.now_ms / 1000)
        monkeypatch.setattr(pool_time, "time", clock)

    async def answer_poll(self, *, clock_lag_ms=0, response_delay_ms=1):
        """Let one long poll expire, and return how far the client is then behind `now_ms`."""

        async def send_request(path, response_type, wait_ms):
            self.now_ms += wait_ms
            status = SimpleNamespace(version=VERSION, now_ms=self.now_ms - clock_lag_ms)
            self.now_ms += response_delay_ms
            return status

        self.client.send_request = send_request
        await self.client.get_status(VERSION)
        return self.now_ms - self.client.get_pool_time_ms()


@pytest.mark.parametrize("clock_lag_ms", [0, 5, 13])
async def test_delayed_response_of_a_follower_does_not_set_the_time_back(monkeypatch, clock_lag_ms):
    pool = ScriptedCoordinator(monkeypatch)
    assert 0 <= await pool.answer_poll() <= 2
    error_ms = await pool.answer_poll(clock_lag_ms=clock_lag_ms, response_delay_ms=2000)
    assert 0 <= error_ms <= 40
    assert 0 <= await pool.answer_poll() <= 2


async def test_time_follows_a_pool_that_restarted_at_an_earlier_time(monkeypatch):
    pool = ScriptedCoordinator(monkeypatch)
    await pool.answer_poll()
    assert 9000 <= await pool.answer_poll(clock_lag_ms=9000) <= 9002


def test_upper_bound_is_tight_and_follows_a_writer_whose_clock_is_ahead(monkeypatch):
    pool, estimate = ScriptedCoordinator(monkeypatch), pool_time.PoolTimeEstimate()
    assert estimate.get_max_time_ms() is None
    for delay_ms in (300, 10, *20 * [100]):
        send_ms = pool.now_ms
        pool.now_ms += delay_ms + 500
        estimate.observe_timestamp(send_ms + delay_ms, send_ms)
    estimate.observe_clock(pool.now_ms - 1500, pool.now_ms)  # a lagging coordinator
    assert 0 < estimate.get_max_time_ms() - pool.now_ms <= 30
    estimate.observe_clock(pool.now_ms + 700, pool.now_ms)
    assert estimate.get_max_time_ms() - pool.now_ms > 700


def test_first_heartbeat_after_a_restart_of_the_pool_corrects_the_time(monkeypatch):
    pool, estimate = ScriptedCoordinator(monkeypatch), pool_time.PoolTimeEstimate()
    estimate.observe_clock(stop_ms := pool.now_ms, stop_ms)
    pool.now_ms += 50_000
    estimate.observe_clock(stop_ms + 100, stop_ms)  # a long poll that spans the outage
    estimate.observe_timestamp(stop_ms + 100, pool.now_ms - 10)
    assert abs(estimate.get_time_ms() - (stop_ms + 100)) <= 20
