"""The estimates of `worker --check`."""

from types import SimpleNamespace

from hearthline.protocol.parameters import Parameters
from hearthline.worker.check import (
    estimate_first_round_s,
    estimate_full_reward,
    estimate_vesting_rounds,
)

PARAMETERS = Parameters(round_reward=1000, validator_percent=10, full_reward_worker_count=10)


def build_header(reward, count):
    return SimpleNamespace(
        worker_reward=reward, deferred_amount=0, paid_count=count, deferred_count=0
    )


def test_reward_follows_recent_rounds_and_a_newcomer_dilutes_a_full_one():
    assert estimate_full_reward(PARAMETERS, [build_header(0, 0)]) == 90
    assert estimate_full_reward(PARAMETERS, [build_header(120, 2), build_header(160, 2)]) == 70
    assert estimate_full_reward(PARAMETERS, [build_header(900, 29)]) == 30


def test_pay_vests_in_its_own_round_only_while_every_update_is_replayed():
    assert [estimate_vesting_rounds(PARAMETERS, 3, count) for count in (4, 100)] == [0, 9]


def test_first_round_ends_with_the_work_unless_windows_cannot_close_early():
    windows = {"commit_window_ms": 300_000, "reveal_window_ms": 100_000}
    lengths_s = [estimate_first_round_s(Parameters(**windows), item) for item in (1, 60, 900)]
    assert lengths_s == [20, 120, 400]
    assert estimate_first_round_s(Parameters(**windows, early_close_ms=0), 60) == 400
