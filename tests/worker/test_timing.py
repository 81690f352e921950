"""The division of the commit window, on a simulated clock."""

import pytest

from hearthline.worker.timing import StepTimer, TimeBudget, compute_commit_margin_s

WINDOW_S = 120


@pytest.mark.parametrize("window_ms", [20_000, 60_000, 420_000])
def test_commit_is_due_by_the_send_by_time(window_ms):
    assert compute_commit_margin_s(window_ms) >= 5


def test_timer_plans_with_the_longest_step():
    timer = StepTimer(stop_time_s=10.5, clock=iter([0, 1, 5, 6, 7]).__next__)
    assert [timer.finish_step() for _ in range(4)] == [True, True, True, False]


@pytest.mark.parametrize("setup_s", [0, 30, 80])
@pytest.mark.parametrize("file_time_ratio", [0.85, 1.1])
def test_slow_worker_computes_for_most_of_the_window_and_commits_in_time(setup_s, file_time_ratio):
    now_s, available_s = 0, WINDOW_S - compute_commit_margin_s(1000 * WINDOW_S)
    budget = TimeBudget(lambda: now_s)
    for _ in range(2):
        start_s, stop_time_s = now_s, budget.start_round(available_s)
        now_s += setup_s
        timer = budget.start_steps(stop_time_s)
        while timer.finish_step():
            now_s += 1
        file_start_s = now_s
        now_s += file_time_ratio * (now_s - start_s - setup_s)
        budget.finish_file(file_start_s)
        assert 0.8 * WINDOW_S <= now_s - start_s <= available_s


def test_round_with_slow_steps_does_not_make_the_next_commit_late():
    now_s, available_s = 0, WINDOW_S - compute_commit_margin_s(1000 * WINDOW_S)
    budget = TimeBudget(lambda: now_s)
    for file_time_ratio in (0.65, 1.05):
        start_s, file_start_s = now_s, budget.start_round(available_s)
        now_s = file_start_s + file_time_ratio * (file_start_s - start_s)
        budget.finish_file(file_start_s)
        assert now_s - start_s <= available_s


def test_first_file_fits_although_the_steps_share_long_prompts():
    budget = TimeBudget(lambda: 0.0)
    budget.expect_shorter_steps(position_share=0.25)
    assert 80 < (1 + 4) * budget.start_round(100) < 100
    budget.expect_second_training()
    assert 80 < (1 + 4 + 1) * budget.start_round(100) < 100


@pytest.mark.parametrize("ratios", [(0.9, 1.5), (1.5, 1.5, 0.9, 1.5), (1.5, 0.9, 0.9, 0.9, 1.5)])
@pytest.mark.parametrize("has_second_training", [False, True])
def test_passing_slowdown_keeps_the_expected_ratio(ratios, has_second_training):
    now_s = 0
    budget = TimeBudget(lambda: now_s)
    budget.expect_shorter_steps(position_share=1 if has_second_training else 2 / 3)
    if has_second_training:
        budget.expect_second_training()
    for ratio in ratios:
        start_s, file_start_s = now_s, budget.start_round(100)
        now_s = file_start_s + ratio * (file_start_s - start_s)
        budget.finish_file(file_start_s)
        assert now_s - start_s <= 100


def test_one_round_changes_a_measured_ratio_only_upwards_and_only_once():
    now_s, steps_s = 0, []
    budget = TimeBudget(lambda: now_s)
    for ratio in (2, 2, 0.5, 2, 2, 9, 2, 2):
        start_s, file_start_s = now_s, budget.start_round(100)
        now_s = file_start_s + ratio * (file_start_s - start_s)
        budget.finish_file(file_start_s)
        steps_s.append(round(file_start_s - start_s))
    assert steps_s[1:] == [29, 29, 29, 29, 29, 8, 29]
