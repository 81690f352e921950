"""Limits from the reference updates of the same round."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.scoring.baseline import compute_baseline, compute_recorded_baseline
from hearthline.protocol.scoring.credit import MIN_WEIGHT
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    MALFORMED_NORM,
    ZeroReason,
)
from hearthline.protocol.scoring.rules import compute_rules
from tests.protocol.test_scoring import (
    OPENING,
    REFERENCE,
    RULES,
    SPEC,
    TYPICAL,
    build_opening,
    score_update,
)
from tests.support.committees import run_round
from tests.support.simulation import create_pool

HARM = LOSS_SCALE // 10


def test_poison_below_the_divergence_limit_keeps_its_credit_but_not_its_weight():
    baseline = compute_baseline(SPEC, OPENING, RULES, [(TYPICAL, 64)])
    poisoned = TYPICAL._replace(divergence=TYPICAL.divergence + HARM)
    honest = score_update(TYPICAL, baseline=baseline)
    assert score_update(poisoned) == honest and honest.weight > 100 * MIN_WEIGHT
    assert score_update(poisoned, baseline=baseline) == honest._replace(weight=MIN_WEIGHT)
    assert score_update(poisoned, baseline=baseline, is_audited=True) == honest


def test_poison_that_only_spreads_the_row_gains_loses_its_weight():
    honest = TYPICAL._replace(divergence=RULES.max_divergence // 2)
    baseline = compute_baseline(SPEC, OPENING, RULES, [(honest, 64)])
    diverged = honest._replace(divergence=RULES.max_divergence)
    assert score_update(diverged, baseline=baseline) == (expected := score_update(honest))
    credit = score_update(diverged._replace(spread=3 * honest.spread), baseline=baseline)
    assert credit == expected._replace(weight=MIN_WEIGHT)


@pytest.mark.parametrize(
    ("reference_percent", "percent", "expected_weight", "has_credit"),
    [
        (150, 160, None, True),
        (200, 200, MIN_WEIGHT, True),
        (100, 200, 0, False),
        (50, 101, 0, True),
        (50, 110, 0, False),
        (40, 101, 0, False),
    ],
)
def test_slice_on_which_the_references_diverge_too_zeroes_no_similar_update(
    reference_percent, percent, expected_weight, has_credit
):
    reference, update = (
        TYPICAL._replace(divergence=RULES.max_divergence * item // 100)
        for item in (reference_percent, percent)
    )
    credit = score_update(
        update, baseline=compute_baseline(SPEC, OPENING, RULES, [(reference, 64)])
    )
    typical = score_update(TYPICAL)
    assert credit.weight == (typical.weight if expected_weight is None else expected_weight)
    assert credit.credit == (typical.credit if has_credit else 0)


def test_open_training_pays_no_update_at_the_divergence_ceiling():
    opening = replace(
        OPENING,
        procedure=replace(OPENING.procedure, mode="open"),
    )
    reference = TYPICAL._replace(divergence=RULES.max_divergence * 115 // 100)
    baseline = compute_baseline(SPEC, opening, RULES, [(reference, 64)])
    poisoned = TYPICAL._replace(divergence=RULES.divergence_ceiling)
    assert score_update(poisoned, baseline=baseline).zero_reason is ZeroReason.HARMFUL
    assert score_update(reference, baseline=baseline) == score_update(TYPICAL)


def test_verification_refuses_a_selection_of_the_reference_updates():
    pool = create_pool(20, reference_workers=tuple(world.build_keys("worker", 60)))
    record = run_round(pool, 200)
    evidence, pool_id = record.body.evidence, pool.machine.pool_id
    assert find_evidence_problems(pool_id, world.SPEC, record) == []
    keys = record.body.opening.parameters.reference_workers
    indexes = [index for leaf in evidence.leaves for index in leaf.update_indexes]
    first, *_, last = (index for index in indexes if record.body.updates[index].commit.key in keys)
    assert {first, last} < set(evidence.baseline_indexes) and len(evidence.baseline_indexes) == 60
    for index in (first, last):
        forged = replace(
            evidence, baseline_indexes=tuple(sorted({*evidence.baseline_indexes} ^ {index}))
        )
        body = replace(record.body, evidence=forged)
        (problem,) = find_evidence_problems(pool_id, world.SPEC, replace(record, body=body))
        assert "baseline_indexes" in problem


def test_reference_that_reveals_last_sets_the_baseline():
    keys = world.build_keys("worker", 1)
    pool = create_pool(20, reference_workers=tuple(keys))
    pool.coalition = Coalition("mixed", frozenset(), frozenset(keys))  # so that it reveals last
    body = run_round(pool, 200).body
    assert [body.updates[index].commit.key for index in body.evidence.baseline_indexes] == keys


def test_honest_update_with_twice_the_reference_divergence_keeps_its_weight():
    samples = [(TYPICAL._replace(divergence=TYPICAL.divergence * 3 // 2), 64)] * 2
    baseline = compute_baseline(SPEC, OPENING, RULES, samples)
    honest = TYPICAL._replace(divergence=3 * TYPICAL.divergence)
    assert score_update(honest, baseline=baseline) == score_update(TYPICAL)


@pytest.mark.parametrize(
    ("spread_factor", "expected"), [(1, (ZeroReason.NOT_FROM_SHARD, 0)), (8, (None, MIN_WEIGHT))]
)
def test_copies_lose_their_weight_while_the_rules_have_no_shard_test(spread_factor, expected):
    opening = build_opening(reference=replace(REFERENCE, spread=10 * REFERENCE.spread))
    rules = compute_rules(SPEC, opening, 50)
    honest = TYPICAL._replace(spread=spread_factor * TYPICAL.spread)
    options = {"rules": rules, "baseline": compute_baseline(SPEC, opening, rules, [(honest, 64)])}
    credit = score_update(honest._replace(excess=0), **options)
    assert rules.min_excess is None and (credit.zero_reason, credit.weight) == expected
    assert score_update(honest, **options).weight > 100 * MIN_WEIGHT


@pytest.mark.parametrize("sample", [(TYPICAL, 8), (TYPICAL._replace(norm=MALFORMED_NORM), 64)])
def test_short_or_invalid_reference_update_sets_no_baseline(sample):
    assert compute_baseline(SPEC, OPENING, RULES, [sample]) is None


@pytest.mark.parametrize("is_reference_revealed", [True, False])
def test_all_leaves_use_the_recorded_baseline(monkeypatch, is_reference_revealed):
    workers = world.build_keys("worker", 200)
    poisoned_digests = {world.compute_update_digest(1, worker) for worker in workers[100:]}
    measure_update = world.compute_true_measurement

    def measure_poisoned_update(digest):
        divergence = HARM // 2 + HARM * (digest in poisoned_digests)
        return measure_update(digest)._replace(divergence=divergence)

    monkeypatch.setattr(world, "REFERENCE", replace(world.REFERENCE, divergence=HARM))
    monkeypatch.setattr(world, "compute_true_measurement", measure_poisoned_update)
    pool = create_pool(20, reference_workers=tuple(workers[:10]))
    body = run_round(
        pool, 200, unrevealed=set() if is_reference_revealed else set(workers[:10])
    ).body
    assert (compute_recorded_baseline(world.SPEC, body) is not None) == is_reference_revealed
    replayed_keys = {audit.target.shard.worker for audit in body.audits}
    assert {
        (update.reveal.digest in poisoned_digests, update.weight == MIN_WEIGHT)
        for update in body.updates
        if update.reward and update.commit.key not in replayed_keys
    } == {(False, False), (True, is_reference_revealed)}
