"""Which uploads are timely behind a link of which the node knows neither the rate nor the load."""

import math
import random
from dataclasses import dataclass

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.storage.allowances import UploadAllowances, UploadTick

PARAMETERS = Parameters(reveal_window_ms=30_000, storage_bytes_per_s=300_000_000)
DEADLINE_MS, SEND_BY_MS, UPDATE_SIZE = 30_000, 25_000, 4_500_000


@dataclass
class Sender:
    start_ms: int = 0
    bytes_per_s: float = math.inf  # of its own link
    is_local: bool = False  # its bytes bypass the bottleneck
    max_size: int = UPDATE_SIZE  # it withholds the rest until the deadline has passed
    size: int = 0
    is_timely: bool = False


def run_window(senders, capacity=math.inf, noise=0.0, expected_count=0):
    """Share `capacity` in bytes per second fairly, and return the seal's time past the deadline."""
    allowances, rng = UploadAllowances(), random.Random(0)
    tick = UploadTick(expected_count=expected_count or len(senders))
    for now_ms in range(0, 20 * DEADLINE_MS, 100):
        if now_ms % 500 == 0:
            factor = rng.uniform(1 - noise, 1 + noise)
        active = []
        for index, sender in enumerate(senders):
            if now_ms - 100 < sender.start_ms <= now_ms:
                allowances.open_upload((1, index), UPDATE_SIZE, now_ms)
                allowances.confirm_upload((1, index))
            max_size = UPDATE_SIZE if now_ms > DEADLINE_MS + 200 else sender.max_size
            if sender.start_ms <= now_ms and sender.size < max_size:
                active.append((sender.bytes_per_s, (1, index), sender, max_size))
        unused_rate, count = factor * capacity, sum(not item[2].is_local for item in active)
        for rate, key, sender, max_size in sorted(active):
            if not sender.is_local and capacity < math.inf:
                rate = min(rate, unused_rate / count)
                unused_rate, count = unused_rate - rate, count - 1
            sender.size = round(min(max_size, sender.size + rate / 10))
            allowances.record_progress(key, sender.size, now_ms)
            if sender.size == UPDATE_SIZE:
                allowances.finish_upload(key, now_ms)
                sender.is_timely = allowances.get_stamp_ms(key, now_ms) <= DEADLINE_MS
        allowances.process_tick(tick, now_ms, DEADLINE_MS, PARAMETERS)
        if now_ms > DEADLINE_MS and not allowances.list_pending_uploads():
            return now_ms - 100 - DEADLINE_MS
    pytest.fail("the seal has exceeded its bound")


def count_timely(senders):
    return sum(sender.is_timely for sender in senders)


@pytest.mark.parametrize("noise", [0, 0.15, 0.5])
@pytest.mark.parametrize("interval_ms", [0, 100], ids=["proxy", "queue"])
@pytest.mark.parametrize("start_ms", [0, 12_000])
@pytest.mark.parametrize(
    ("count", "capacity"),
    [(5, 500_000), (16, 1_700_000), (50, 5_000_000)],
)
def test_uploads_that_overload_an_undeclared_link_are_timely(
    count, capacity, start_ms, interval_ms, noise
):
    senders = [Sender(start_ms + index * interval_ms) for index in range(count)]
    seal_ms = run_window(senders, capacity, noise)
    assert count_timely(senders) == count
    assert DEADLINE_MS + seal_ms - start_ms < 1.15 * 1000 * count * UPDATE_SIZE / capacity


@pytest.mark.parametrize("capacity", [2_000_000, 20_000_000, 50_000_000])
def test_overload_that_begins_at_send_by_is_credited(capacity):
    senders = [Sender(1000 * index) for index in range(5)]
    senders += [Sender(SEND_BY_MS) for _ in range(capacity // 200_000)]
    run_window(senders, capacity)
    assert count_timely(senders) == len(senders)


@pytest.mark.parametrize("capacity", [500_000, 5_000_000, 20_000_000, 50_000_000])
def test_uploads_that_arrive_steadily_at_twice_the_capacity_are_timely(capacity):
    interval_ms = 1000 * UPDATE_SIZE // (2 * capacity)
    senders = [Sender(start_ms) for start_ms in range(0, SEND_BY_MS, interval_ms)]
    run_window(senders, capacity)
    assert count_timely(senders) == len(senders)


def test_slow_senders_that_came_earlier_do_not_hide_an_overload():
    senders = [Sender(0, 200_000) for _ in range(5)] + [Sender(23_000) for _ in range(12)]
    run_window(senders, 5_000_000)
    assert count_timely(senders) == len(senders)


def test_workers_on_the_storage_host_do_not_hide_its_full_link():
    senders = [Sender(is_local=index < 3) for index in range(27)]
    run_window(senders, 2_000_000)
    assert count_timely(senders) == 27


def test_overload_credits_neither_a_trickle_nor_a_late_start():
    """The trickle stays pending for about the 45 s of the overload."""
    senders, cheaters = [Sender() for _ in range(50)], [Sender(0, 3000), Sender(DEADLINE_MS + 100)]
    seal_ms = run_window(senders + cheaters, 5_000_000)
    assert (count_timely(senders), count_timely(cheaters)) == (50, 0) and seal_ms < 47_500


@pytest.mark.parametrize("count", [1, 3])
def test_few_slow_senders_alone_are_late(count):
    senders = [Sender(0, 130_000) for _ in range(count)]
    assert (run_window(senders), count_timely(senders)) == (0, 0)


def test_slow_keys_that_pick_an_unused_node_of_a_large_pool_are_late():
    senders = [Sender(0, 130_000) for _ in range(40)]
    assert (run_window(senders, expected_count=190), count_timely(senders)) == (0, 0)


def test_trickles_alone_are_late():
    senders = [Sender(0, 2000) for _ in range(50)]
    assert (run_window(senders), count_timely(senders)) == (0, 0)


@pytest.mark.parametrize("start_ms", [0, 20_000], ids=["before", "after"])
@pytest.mark.parametrize("count", [4, 12, 30])
def test_slow_keys_are_late_whenever_the_others_show_that_the_link_has_room(count, start_ms):
    senders = [Sender(start_ms + 20 * index, 2_000_000) for index in range(50)]
    cheaters = [Sender(0, 130_000) for _ in range(count)]
    assert run_window(senders + cheaters) == 0
    assert (count_timely(senders), count_timely(cheaters)) == (50, 0)


@pytest.mark.parametrize("seed", range(20))
def test_senders_that_set_their_own_rates_earn_no_allowance(seed):
    """A tenth of them start too late for their own links, which need 2-20 s."""
    rng, senders, late_senders = random.Random(seed), [], []
    for index in range(200):
        sending_ms = round(2000 * 10 ** rng.random())
        end_ms = rng.randint(sending_ms, SEND_BY_MS) if index % 10 else rng.randint(30_300, 35_000)
        sender = Sender(end_ms - sending_ms, 1000 * UPDATE_SIZE / sending_ms)
        (senders if index % 10 else late_senders).append(sender)
    assert run_window(senders + late_senders) == 0
    assert (count_timely(senders), count_timely(late_senders)) == (180, 0)


def test_slow_senders_whose_rate_rises_with_each_step_of_the_queue_are_late():
    senders = [Sender(500 * (index // 4).bit_length(), 100_000) for index in range(50)]
    assert (run_window(senders), count_timely(senders)) == (0, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-senders-imitate-overload")
def test_slow_senders_that_start_together_and_have_a_node_to_themselves_are_late():
    senders = [Sender(0, 100_000) for _ in range(8)]
    assert (run_window(senders), count_timely(senders)) == (0, 0)


@pytest.mark.parametrize("bytes_per_s", [1_500_000, 20_000_000])
def test_withheld_last_bytes_in_a_burst_before_the_deadline_add_no_time(bytes_per_s):
    starts_ms = [22_000 + round(7800 * math.sqrt(index / 150)) for index in range(150)]
    senders = [Sender(start_ms, 20_000_000) for start_ms in starts_ms]
    cheaters = [Sender(start_ms, bytes_per_s, max_size=UPDATE_SIZE - 1) for start_ms in starts_ms]
    assert run_window(senders + cheaters[::5]) == 0
    assert count_timely(cheaters) == 0
