"""Failed row checks: their repetition, what they cost, and how long a round waits for it."""

import pytest

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.protocol.committees.attempt import REPEAT_WAIT_MS
from hearthline.protocol.committees.row_repeats import RowRepeat
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.scoring.decisions import DeferralReason
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import (
    finish_round,
    get_answered_task,
    get_finality_ms,
    hold_entries,
    predict_draws,
    run_hostile_round,
)
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 30)
LONG_TRAINING = TrainingConfig(shard_sequence_count=8192)  # so that no replay overrides a test


def run_checked_round(
    monkeypatch, failure_count, *, are_repeats_lost=False, reference_workers=WORKERS, **overrides
):
    """Return the record of a round in which update 0 fails the checks of `failure_count` seeds."""
    pool = create_pool(7, reference_workers=tuple(reference_workers), **overrides)
    draws, compute_check = predict_draws(pool, len(WORKERS)), world.compute_true_row_check
    seeds = sorted({draws.derive_check_seed(0, validator) for validator in range(7)})
    counts = {seed: sum(draws.derive_check_seed(0, i) == seed for i in range(7)) for seed in seeds}
    failed_seeds = [seed for seed in seeds if counts[seed] == 1][:failure_count]

    def fail_chosen_checks(rules, update):
        error = 4 * rules.max_row_error * (update.check_seed in failed_seeds)
        return compute_check(rules, update)._replace(error=error)

    monkeypatch.setattr(world, "compute_true_row_check", fail_chosen_checks)
    if are_repeats_lost:
        hold_entries(pool, lambda entry: isinstance(get_answered_task(pool, entry), RowRepeat))
    pool.start_round(WORKERS, {WORKERS[0]: "false-row"})
    record = finish_round(pool)
    monkeypatch.undo()
    assert list_problems(pool.genesis_json, [record]) == []
    assert not any(item.suspension_reason for item in record.body.validators)
    return record


@pytest.mark.parametrize(("failure_count", "repeat_count"), [(1, 1), (3, 1), (4, 0)])
def test_one_failed_check_is_repeated_unless_most_have_failed(
    monkeypatch, failure_count, repeat_count
):
    body = run_checked_round(monkeypatch, failure_count).body
    assert [item.has_false_row for item in body.updates] == [True] + [False] * 29
    assert (body.updates[0].deferral_reason, body.updates[0].reward) == (
        DeferralReason.FALSE_ROW,
        0,
    )
    assert len(body.evidence.confirmations) == repeat_count


def test_repetition_that_follows_the_preparation_of_finality_changes_the_record(monkeypatch):
    apply_batch, prepared_flags = StateMachine.apply_batch, []

    def prepare_and_apply(machine, batch):
        if machine.committees and machine.committees.is_scored:
            settlement = machine._finality_cache.settle_workers(machine.pool, machine._round)
            prepared_flags.append(settlement.body.updates[0].has_false_row)
        return apply_batch(machine, batch)

    monkeypatch.setattr(StateMachine, "apply_batch", prepare_and_apply)
    assert run_checked_round(monkeypatch, 1).body.updates[0].has_false_row
    assert not prepared_flags[0]


@pytest.mark.parametrize(("failure_count", "is_false"), [(1, False), (2, True)])
def test_without_its_repetition_a_false_row_needs_two_accusers(
    monkeypatch, failure_count, is_false
):
    record = run_checked_round(monkeypatch, failure_count, are_repeats_lost=True)
    assert record.body.updates[0].has_false_row == is_false
    control_ms = get_finality_ms(run_checked_round(monkeypatch, 0))
    assert get_finality_ms(record) <= control_ms + REPEAT_WAIT_MS


@pytest.mark.parametrize(
    ("is_vetted", "are_repeats_lost", "expected"),
    [
        (False, True, DeferralReason.ACCUSED_ROW),
        (False, False, DeferralReason.FALSE_ROW),
        (True, True, None),
    ],
)
def test_lone_accusation_defers_the_pay_of_a_newcomer(
    monkeypatch, is_vetted, are_repeats_lost, expected
):
    options = {"are_repeats_lost": are_repeats_lost, "reference_workers": WORKERS[not is_vetted :]}
    record = run_checked_round(monkeypatch, 1, training=LONG_TRAINING, **options)
    update, *others = record.body.updates
    assert (update.deferral_reason, update.has_accused_row) == (expected, are_repeats_lost)
    assert update.reward + update.deferred_reward > 0
    assert not any(item.has_accused_row for item in others)


def test_false_row_takes_the_weight_only_under_open_training(monkeypatch):
    update = run_checked_round(monkeypatch, 1, training=TrainingConfig(mode="open")).body.updates[0]
    assert (update.zero_reason, update.weight, update.reward) == (ZeroReason.NOT_FROM_SHARD, 0, 0)
    weights = [run_checked_round(monkeypatch, count).body.updates[0].weight for count in (0, 1)]
    assert weights[0] == weights[1] > 0


def test_exposed_accusers_defer_no_pay():
    pool = create_pool(40)
    body = run_hostile_round(pool, "accuse_workers", 300, has_workers=False).body
    assert not any(update.has_false_row for update in body.updates)
    assert {item.key for item in body.validators if item.suspension_reason} == (
        pool.coalition.validator_keys
    )
