"""Under open training, the round's own reference updates replace limits that do not fit."""

from unittest import mock

import pytest
from msgspec.structs import replace

from devtools.pay_study import PayStudy, Work
from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.bench.coalition.view import build_typical_measurement
from hearthline.operations.credit_checks import list_equality_claims
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.entries import AddData
from hearthline.protocol.scoring.decisions import NoWeightReason
from hearthline.protocol.scoring.explanations import explain_result
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_evidence import change_value
from tests.support.certification import get_results
from tests.support.committees import (
    finish_round,
    get_answered_task,
    hold_entries,
    release_entries,
    run_until,
)
from tests.support.operations import sign_record
from tests.support.simulation import create_pool

REFERENCE_KEY, COPY_KEY, *HONEST_KEYS = KEYS = world.build_keys("worker", 30)
TYPICAL = build_typical_measurement(world.REFERENCE)


def score_reference_last(pool):
    def is_about_reference(entry):
        leaf = get_answered_task(pool, entry)
        return isinstance(leaf, Leaf) and KEYS.index(REFERENCE_KEY) in leaf.update_indexes

    held, attempt = hold_entries(pool, is_about_reference), pool.machine.committees.attempt
    run_until(pool, lambda: len(attempt.updates) > 2 and KEYS.index(COPY_KEY) in attempt.updates)
    assert attempt.updates[KEYS.index(COPY_KEY)].result.weight
    release_entries(pool, held)


def apply_aliases(function, aliases):
    return lambda digest: function(aliases.get(digest, digest))


def run_open_round(
    keys=KEYS,
    *,
    is_shard_test_on=False,
    honest=TYPICAL,
    is_late=False,
    original_key=None,
    **options,
):
    """Return a pool and a round with one copy, which has the values of `original_key`, if any."""
    copy_digest = world.compute_update_digest(1, COPY_KEY, "copy")
    aliases = {copy_digest: world.compute_update_digest(1, original_key)} if original_key else {}
    functions = {
        name: apply_aliases(getattr(world, name), aliases)
        for name in ("get_checksum", "compute_update_sketch")
    }

    def measure_update(digest):
        return honest._replace(excess=0) if digest == copy_digest else honest

    reference = replace(world.REFERENCE, excess=world.REFERENCE.excess * is_shard_test_on)
    with mock.patch.multiple(
        world, REFERENCE=reference, compute_true_measurement=measure_update, **functions
    ):
        training = TrainingConfig(mode="open")
        pool = create_pool(8, training=training, reference_workers=(REFERENCE_KEY,))
        pool.reserve_slots(keys)
        pool.submit_updates(keys, {COPY_KEY: "copy"}, **options)
        if is_late:
            score_reference_last(pool)
        record = finish_round(pool)
    assert list_problems(pool.genesis_json, [record]) == []
    return pool, record


@pytest.mark.parametrize("is_shard_test_on", [True, False])
def test_open_training_pays_no_copy_that_the_reference_update_distinguishes(is_shard_test_on):
    _, record = run_open_round(KEYS[:2], is_shard_test_on=is_shard_test_on)
    results = get_results(record)
    assert [results[key].reward > 0 for key in KEYS[:2]] == [True, False]
    assert (record.header.reference_limits is None) == is_shard_test_on
    text = explain_result(results[COPY_KEY], record.header, record.body.challenge.rules)
    assert "Measured excess gain on the shard: 0 (minimum" in text


def test_late_reference_update_removes_a_copy_from_the_merge():
    results = get_results(run_open_round(is_late=True)[1])
    assert (results[COPY_KEY].zero_reason, results[COPY_KEY].weight) == (
        ZeroReason.NOT_FROM_SHARD,
        0,
    )
    assert all(results[key].weight and results[key].reward for key in HONEST_KEYS)


def test_excess_near_its_standard_error_takes_only_the_weight_of_a_copy():
    _, record = run_open_round(honest=TYPICAL._replace(spread=4 * TYPICAL.excess))
    results = get_results(record)
    assert record.header.reference_limits.min_excess is None
    assert results[COPY_KEY].no_weight_reason is NoWeightReason.LOW_EXCESS
    assert all(results[key].weight and results[key].reward for key in HONEST_KEYS)


@pytest.mark.parametrize(
    "options",
    [
        {"honest": TYPICAL._replace(excess=0)},
        {"unrevealed": [REFERENCE_KEY]},
        {"sequence_counts": {REFERENCE_KEY: 8}},
    ],
    ids=["no excess", "unrevealed", "partial"],
)
def test_equal_copy_is_not_paid_although_no_reference_update_sets_a_limit(options):
    keys = [REFERENCE_KEY, *HONEST_KEYS, COPY_KEY]
    _, record = run_open_round(keys, original_key=HONEST_KEYS[0], **options)
    results = get_results(record)
    assert record.header.reference_limits is None
    assert all(results[key].reward and results[key].weight for key in HONEST_KEYS)
    result = results[COPY_KEY]
    assert (result.zero_reason, result.reward, result.weight) == (ZeroReason.DUPLICATE, 0, 0)


@pytest.mark.parametrize(
    ("original_key", "options"),
    [
        (HONEST_KEYS[-1], {"unrevealed": [REFERENCE_KEY]}),
        (REFERENCE_KEY, {"honest": TYPICAL._replace(excess=0)}),
    ],
    ids=["larger excess", "reference"],
)
def test_copy_that_commits_first_takes_no_pay_of_its_original(original_key, options):
    keys = [COPY_KEY, REFERENCE_KEY, *HONEST_KEYS]
    _, record = run_open_round(keys, original_key=original_key, **options)
    results = get_results(record)
    assert record.body.updates[0] == results[COPY_KEY]
    assert results[COPY_KEY].zero_reason is ZeroReason.DUPLICATE
    assert results[original_key].reward == results[HONEST_KEYS[0]].reward > 0


@pytest.mark.parametrize(
    ("groups", "expected"),
    [((), "zero_reason"), (((2, 1),), "in order"), (((1, 2), (2, 3)), "not distinct")],
)
def test_verify_checks_the_groups_of_equal_updates(groups, expected):
    pool, record = run_open_round(original_key=HONEST_KEYS[0], unrevealed=[REFERENCE_KEY])
    pairs, distinct_indexes = list_equality_claims(record.body)
    assert (pairs, distinct_indexes) == ([(2, 1)], list(range(2, len(KEYS))))
    record = change_value(record, "body.evidence.equal_updates", lambda _: groups)
    record = sign_record(record, pool.secret, pool.machine.pool_id)
    assert expected in " ".join(list_problems(pool.genesis_json, [record]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-training-pays-equal-updates")
def test_changed_copy_is_not_paid_without_a_reference_update():
    _, record = run_open_round(unrevealed=[REFERENCE_KEY])
    assert not get_results(record)[COPY_KEY].reward


@pytest.mark.parametrize("min_excess", [None, 1])
def test_verify_recomputes_the_limits(min_excess):
    pool, record = run_open_round()
    limits = min_excess and replace(record.header.reference_limits, min_excess=min_excess)
    record = replace(record, header=replace(record.header, reference_limits=limits))
    record = sign_record(record, pool.secret, pool.machine.pool_id)
    assert "reference_limits" in " ".join(list_problems(pool.genesis_json, [record]))


def test_open_training_pays_updates_that_diverge_as_much_as_the_reference_update():
    pool = create_pool(8, training=TrainingConfig(mode="open"), reference_workers=(REFERENCE_KEY,))
    pool.propose_entry(AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    record = PayStudy(pool).run_round(dict.fromkeys(KEYS, Work(divergence_ratio=6)))
    assert {update.zero_reason for update in record.body.updates} == {None}


def run_changed_round(reference_work, works, *, adds_data=True):
    """Return a pool, and a round in which the reference worker submits `reference_work`."""
    pool = create_pool(8, training=TrainingConfig(mode="open"), reference_workers=(REFERENCE_KEY,))
    if adds_data:
        pool.propose_entry(AddData(replace(pool.genesis.data, held_out_root="1" * 64)))
    works = {REFERENCE_KEY: reference_work} | dict(zip(HONEST_KEYS, works, strict=False))
    return pool, PayStudy(pool).run_round(works)


@pytest.mark.parametrize("adds_data", [True, False])
def test_update_above_the_divergence_limit_is_merged_only_from_a_reference_worker(adds_data):
    works = [Work(divergence_ratio=7), Work(gain_ratio=0.3, divergence_ratio=7), Work()]
    works.append(Work(divergence_ratio=25))
    pool, record = run_changed_round(Work(divergence_ratio=6), works, adds_data=adds_data)
    results = get_results(record)
    diverged, cancelling, ordinary, poison = map(results.get, HONEST_KEYS[:4])
    assert results[REFERENCE_KEY].weight and ordinary.weight
    assert (diverged.reward, diverged.weight) == (ordinary.reward, 0)
    assert diverged.no_weight_reason is NoWeightReason.HIGH_DIVERGENCE
    assert cancelling.zero_reason is poison.zero_reason is ZeroReason.HARMFUL
    assert list_problems(pool.genesis_json, [record]) == []

    forged = change_value(record, "header.reference_limits.pay_limits.gain", lambda gain: gain + 1)
    forged = sign_record(forged, pool.secret, pool.machine.pool_id)
    assert "reference_limits" in " ".join(list_problems(pool.genesis_json, [forged]))


def test_added_data_raises_no_limit_unless_the_reference_update_diverges():
    _, record = run_changed_round(Work(), [Work(divergence_ratio=6)])
    assert get_results(record)[HONEST_KEYS[0]].zero_reason is ZeroReason.HARMFUL


def test_divergence_of_a_new_script_raises_the_next_limit_no_more_than_any_other():
    pool, record = run_changed_round(Work(divergence_ratio=100), [])
    limit = record.body.challenge.rules.max_divergence
    assert record.body.updates[0].weight
    assert pool.machine.pool.reference.divergence == world.REFERENCE.divergence // 2 + limit
