"""Under open training, contested divergences and row checks go to wider votes."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.checks import count_colluding_scorers, is_false_update
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import finish_round, predict_draws, run_hostile_round
from tests.support.simulation import create_pool

OPEN_TRAINING = TrainingConfig(mode="open")
WORKERS = world.build_keys("worker", 200)


def run_captured_round(strategy, seat_count, content=None):
    """Colluders hold `seat_count` seats of update 0's committee. It is an ally's if `content`."""
    pool = create_pool(40, training=OPEN_TRAINING)
    draws = predict_draws(pool, len(WORKERS))
    members = draws.committees[draws.committee_indexes[0]][:seat_count]
    contents = {WORKERS[0]: content} if content else {}
    keys = frozenset(pool.validator_keys[index] for index in members)
    pool.coalition = Coalition(strategy, keys, frozenset(contents))
    pool.start_round(WORKERS, contents)
    record = finish_round(pool)
    assert count_colluding_scorers(record, record.body.updates[0], keys) == seat_count
    return pool, record


def find_forgery_problems(pool, record, **changes):
    record = replace(record, body=replace(record.body, **changes))
    return "; ".join(find_evidence_problems(pool.machine.pool_id, pool.machine.spec, record))


def replace_first_update(record, **changes):
    first, *others = record.body.updates
    return (replace(first, **changes), *others)


@pytest.mark.parametrize("strategy", ["falsify_divergences", "accuse_workers"])
def test_colluders_zero_no_honest_update_under_open_training(strategy):
    pool = create_pool(40, seed=1, training=TrainingConfig(mode="open"))
    record = run_hostile_round(pool, strategy, 300)
    reasons = {u.zero_reason for u in record.body.updates if not is_false_update(record, u)}
    assert reasons <= {None, ZeroReason.NO_GAIN}


@pytest.mark.parametrize("seat_count", [2, 4, 6])
@pytest.mark.parametrize("strategy", ["falsify_divergences", "accuse_workers"])
def test_one_honest_scorer_prevents_a_false_zero(strategy, seat_count):
    _, record = run_captured_round(strategy, seat_count)
    assert {item.zero_reason for item in record.body.updates} <= {None, ZeroReason.NO_GAIN}
    assert not any(item.is_slashable for item in record.body.validators)


@pytest.mark.parametrize("seat_count", [4, 6])
def test_colluders_do_not_lower_the_divergence_of_an_ally(seat_count):
    _, record = run_captured_round("falsify_divergences", seat_count, "poison")
    update, tolerance = record.body.updates[0], record.body.challenge.rules.tolerance.divergence
    expected = world.compute_true_measurement(update.reveal.digest).divergence
    assert abs(update.measurement.divergence - expected) < tolerance < expected


@pytest.mark.parametrize("seat_count", [2, 4])
def test_colluders_do_not_hide_the_false_row_of_an_ally(monkeypatch, seat_count):
    compute_check = world.compute_true_row_check

    def fail_every_check(rules, update):
        error = 100 * rules.max_row_error * world.has_false_rows(update.blob.digest)
        return compute_check(rules, update)._replace(error=error)

    monkeypatch.setattr(world, "compute_true_row_check", fail_every_check)
    _, record = run_captured_round("accuse_workers", seat_count, "false-row")
    assert record.body.updates[0].has_false_row


def test_vetted_keys_are_screened_too_and_get_no_further_slots():
    pool = create_pool(7, training=OPEN_TRAINING, scoring=ScoringConfig(evaluation_budget=8))
    pool.vet_workers(WORKERS)
    pool.start_round(WORKERS)
    body = finish_round(pool).body
    assert len(body.updates) == body.opening.capacity == body.opening.newcomer_capacity < 200
    assert all(item.standing.is_vetted and item.is_screened for item in body.updates)


def test_false_dissenter_causes_one_vote_and_keeps_its_pay():
    _, record = run_captured_round("falsify_divergences", 1)
    assert len(record.body.evidence.divergence_votes) == 1
    assert all(item.pay_units for item in record.body.validators)


def test_evidence_check_finds_a_false_median_and_a_forged_vote():
    pool, record = run_captured_round("falsify_divergences", 4)
    evidence, rules = record.body.evidence, record.body.challenge.rules
    (vote,) = (item for item in evidence.divergence_votes if item.update_indexes == (0,))
    others = tuple(item for item in evidence.divergence_votes if item is not vote)
    median = record.body.updates[0].measurement._replace(divergence=rules.divergence_ceiling)
    updates = replace_first_update(record, measurement=median)
    assert "signed measurement of update 0" in find_forgery_problems(pool, record, updates=updates)
    minority = replace(vote, answers=replace(vote.answers, reports=vote.answers.reports[:5]))
    for votes, message in (
        (others, "the divergence of update 0 lacks a vote"),
        ((*others, minority), "5 validators signed"),
        ((*others, vote, vote), "update 0 has two votes"),
    ):
        forged = replace(evidence, divergence_votes=votes)
        assert message in find_forgery_problems(pool, record, updates=updates, evidence=forged)


@pytest.mark.parametrize(
    ("seat_count", "content", "is_false"), [(2, None, True), (0, "false-row", False)]
)
def test_evidence_check_finds_a_wrong_verdict_on_a_row(seat_count, content, is_false):
    pool, record = run_captured_round("accuse_workers", seat_count, content)
    updates = replace_first_update(record, has_false_row=is_false)
    assert "has_false_row of update 0" in find_forgery_problems(pool, record, updates=updates)
