"""Sums under estimated weights, in a round with previews whose leaves wait for a late member."""

from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol.committees.entries import EstimateWeights, SumEntry
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import finish_round, list_entries, run_until
from tests.support.simulation import VettedPool, build_parameters

WORKERS = world.build_keys("worker", 200)


def start_round(late_count, contents=None, **overrides):
    """Return a pool in which `late_count` validators have stopped 2 s before the deadline."""
    parameters = build_parameters(
        min_preview_update_size=1, reveal_window_ms=30_000, grace_ms=5000, **overrides
    )
    training = replace(parameters.training, shard_sequence_count=16)
    pool = VettedPool(20, replace(parameters, training=training))
    pool.start_round(WORKERS, contents)
    stop_ms = pool.machine.get_status().reveal_deadline_ms - 2000
    run_until(pool, lambda: pool.machine.time_ms >= stop_ms)
    pool.offline = set(pool.validator_keys[:late_count])
    return pool


def test_sums_finish_within_an_absent_members_grace_period_and_do_not_shorten_it():
    pool, other_pool = start_round(1), start_round(1)
    other_pool.is_entry_lost = lambda entry: isinstance(entry, EstimateWeights)
    times_ms, other_ms = (finish_round(item).diagnostics.timeline_ms for item in (pool, other_pool))
    assert times_ms["leaves_summed"] == times_ms["scored"] > times_ms["wave_closed"] + 5000
    assert other_ms["leaves_summed"] > other_ms["scored"]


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
    run_until(pool, lambda: list_entries(pool, EstimateWeights))
    merge = pool.machine.committees.merge
    run_until(pool, lambda: all(item.entry for item in merge.levels[0]))
    summed = {item.blob.digest for task in merge.levels[0] for item in task.task.inputs}
    pool.offline = set()
    body = finish_round(pool).body
    assert any(item.has_false_row and item.reveal.digest in summed for item in body.updates)
    assert not any(result.suspension_reason for result in body.validators)


def test_model_is_exact_with_an_estimate_in_every_batch():
    pool = start_round(2, dict.fromkeys(WORKERS[::3], "false-row"))
    while not pool.machine.committees.mean:
        pool.propose_entry(EstimateWeights(1))
        pool.run_batch()
    assert finish_round(pool).header.step


def test_last_sum_is_split_soon_after_its_peers_although_its_declared_work_is_longer():
    pool = start_round(0, validator_bytes_per_s=1_000_000)
    key = pool.validator_keys[0]
    pool.is_entry_lost = lambda entry: isinstance(entry, SumEntry) and entry.message.key == key
    times_ms = finish_round(pool).diagnostics.timeline_ms
    timeout_ms = pool.machine.parameters.task_timeout_ms
    assert timeout_ms - 500 < times_ms["leaves_summed"] - times_ms["scored"] < 2 * timeout_ms
