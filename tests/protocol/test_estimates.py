"""Sums under estimated weights, in a round whose leaves wait for a late member."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.committees.entries import CloseWave, SumEntry
from hearthline.protocol.committees.scores import Scores
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import finish_round, run_until
from tests.support.simulation import VettedPool, build_parameters

WORKERS = world.build_keys("worker", 200)


def start_round(late_count, contents=None, **overrides):
    """Return a pool in which `late_count` validators have stopped 2 s before the deadline."""
    parameters = build_parameters(
        min_preview_update_size=1, reveal_window_ms=30_000, grace_ms=5000, **overrides
    )
    training = replace(parameters.training, shard_sequence_count=16)
    pool = VettedPool(20, replace(parameters, training=training))
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave) and entry.wave_index > 0
    pool.start_round(WORKERS, contents)
    stop_ms = pool.machine.get_status().reveal_deadline_ms - 2000
    run_until(pool, lambda: pool.machine.time_ms >= stop_ms)
    pool.offline = set(pool.validator_keys[:late_count])
    return pool


def test_step_is_chosen_within_an_absent_members_grace_period_and_does_not_shorten_it():
    times_ms = finish_round(start_round(1)).diagnostics.timeline_ms
    assert times_ms["step_chosen"] < times_ms["wave_closed"] + 1000
    assert times_ms["final"] == times_ms["scored"] > times_ms["wave_closed"] + 5000


@pytest.mark.parametrize("error", [-1, 1])
def test_mean_of_wrong_estimates_is_replaced_and_voted_on_again(monkeypatch, error):
    """Each estimated weight is off by `error`, so each lock is followed by corrections."""

    def estimate_wrong_weights(scores, results):
        weights = (
            (item.update, scores._score_update(item, {}, ()).result.weight) for item in results
        )
        scores.merge.set_weights(
            (update, weight + error)
            for update, weight in weights
            if scores.merge.has_update(update)
        )

    monkeypatch.setattr(Scores, "_estimate_weights", estimate_wrong_weights)
    pool = start_round(1)
    committees = pool.machine.committees
    run_until(pool, lambda: committees.step_losses)
    first_mean = committees.mean
    assert not committees.is_scored
    assert finish_round(pool).body.evidence.mean != first_mean.digest


def test_late_members_false_rows_replace_the_estimates_and_nobody_is_penalized(monkeypatch):
    training = TrainingConfig(mode="open")  # under which a false row takes the weight
    pool = start_round(1, dict.fromkeys(WORKERS[::2], "false-row"), training=training)
    committees, compute_check = pool.machine.committees, world.compute_true_row_check
    draws, index = committees.attempt.context.draws, committees.registry.indexes[min(pool.offline)]
    late_seeds = {draws.derive_check_seed(update_index, index) for update_index in range(200)}

    def fail_under_late_seeds(rules, update):
        is_false = update.check_seed in late_seeds and world.has_false_rows(update.blob.digest)
        return compute_check(rules, update)._replace(error=4 * rules.max_row_error * is_false)

    monkeypatch.setattr(world, "compute_true_row_check", fail_under_late_seeds)
    run_until(pool, lambda: committees.attempt.has_all_reveals)
    merge = pool.machine.committees.merge
    run_until(pool, lambda: all(item.entry for item in merge.levels[0]))
    summed = {item.blob.digest for task in merge.levels[0] for item in task.task.inputs}
    pool.offline = set()
    body = finish_round(pool).body
    assert any(item.has_false_row and item.reveal.digest in summed for item in body.updates)
    assert not any(result.suspension_reason for result in body.validators)


def test_model_is_exact_with_false_rows_and_late_members():
    assert finish_round(start_round(2, dict.fromkeys(WORKERS[::3], "false-row"))).header.step


def test_last_sum_is_replaced_soon_after_its_peers_although_its_declared_work_is_longer():
    pool = start_round(0, validator_bytes_per_s=1_000_000)
    key = pool.validator_keys[0]
    pool.is_entry_lost = lambda entry: isinstance(entry, SumEntry) and entry.message.key == key
    times_ms = finish_round(pool).diagnostics.timeline_ms
    timeout_ms = pool.machine.parameters.task_timeout_ms
    assert timeout_ms - 500 < times_ms["leaves_summed"] - times_ms["scored"] < 2 * timeout_ms
