"""Floating-point values on which honest validators differ by any amount, as workers can arrange."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.checks import count_wrong_scores
from devtools.simulation.pool import start_hostile_round
from devtools.simulation.validator import ScriptedValidator
from hearthline.bench.coalition.strategies import HONEST, STRATEGIES, Action
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.pay import iterate_paid_answers
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.scoring.measurements import Measurement, ScoringConfig
from tests.support.committees import predict_draws, run_hostile_round, run_round, split_results
from tests.support.simulation import create_pool

ERROR = 100  # in tolerances
DIVERGENCE_COLUMN = Measurement._fields.index("divergence")
# The kernel of each validator index. Validators with equal kernels round alike.
KERNELS = {
    "one-differs": lambda index: index == 0,
    "large-minority": lambda index: index % 5 < 2,
    "all-differ": lambda index: index,
}


def destabilize_rows(monkeypatch, get_kernel, column, is_unstable=lambda update: True):
    """Make `column` of the selected updates depend on the validator's kernel."""
    compute_rows = ScriptedValidator._compute_rows

    def compute_unstable_rows(self, task, challenge, action):
        rows = [list(row) for row in compute_rows(self, task, challenge, action)]
        tolerance = (*challenge.rules.tolerance, *challenge.rules.row_tolerance)[column]
        if not isinstance(task, tasks.MeasureTask if column < 0 else tasks.RowTask):
            for update, row in zip(self.feed.list_updates(task), rows, strict=True):
                row[column] += is_unstable(update) * get_kernel(self.index) * ERROR * tolerance
        return rows

    monkeypatch.setattr(ScriptedValidator, "_compute_rows", compute_unstable_rows)


def falsify_divergences(assignment):
    return Action(30.0) if assignment.kind in ("leaf", "repeat") else HONEST


def finish_verified_round(pool):
    record = pool.run_until_final(600_000)
    assert record is not None, pool.machine.get_status().waiting_for
    assert find_evidence_problems(pool.machine.pool_id, pool.machine.spec, record) == []
    return record


def select_updates(record, indexes):
    updates = [record.body.updates[index] for index in indexes]
    return replace(record, body=replace(record.body, updates=updates))


@pytest.mark.parametrize("validator_count", [4, 50])
@pytest.mark.parametrize("kernels", KERNELS)
def test_unstable_divergence_penalizes_nobody(monkeypatch, kernels, validator_count):
    destabilize_rows(monkeypatch, KERNELS[kernels], DIVERGENCE_COLUMN)
    pool = create_pool(validator_count, quorum_size=4)
    pool.start_round(world.build_keys("worker", 30))
    record = finish_verified_round(pool)
    assert not any(result.suspension_reason or result.slashed for result in record.body.validators)
    reviewed = [index for item in record.body.evidence.reviews for index in item.update_indexes]
    assert record.header.jury_count == 0 and len(reviewed) == len(set(reviewed))


@pytest.mark.parametrize("kernels", KERNELS)
def test_unstable_updates_do_not_let_six_colluders_lock_their_leaves(monkeypatch, kernels):
    pool, worker_count = create_pool(40, seats_per_validator=1), 100
    draws = predict_draws(pool, worker_count)
    *colluders, honest_member = draws.committees[0]
    destabilize_rows(
        monkeypatch,
        lambda index: KERNELS[kernels]((index - honest_member) % 40),
        DIVERGENCE_COLUMN,
        lambda update: update.update_index % 2,
    )
    monkeypatch.setitem(STRATEGIES, "lie_always", falsify_divergences)
    keys = frozenset(pool.validator_keys[index] for index in colluders)
    pool.coalition = Coalition("lie_always", keys, frozenset())
    pool.start_round(world.build_keys("worker", worker_count))
    record = finish_verified_round(pool)
    assert count_wrong_scores(select_updates(record, range(0, worker_count, 2))) == 0
    assert not any(result.suspension_reason for result in split_results(pool, record)[1])


def test_exact_lie_about_an_unstable_update_is_slashed(monkeypatch):
    destabilize_rows(monkeypatch, KERNELS["all-differ"], DIVERGENCE_COLUMN)
    pool = create_pool(20)
    start_hostile_round(pool, "lie_once", worker_count=30, colluding_share=0.15, paused_share=0)
    colluders, honest = split_results(pool, finish_verified_round(pool))
    assert all(result.slashed for result in colluders)
    assert not any(result.suspension_reason for result in honest)


@pytest.mark.parametrize("column", [-2, -1], ids=["error", "witness"])
@pytest.mark.parametrize("kernels", KERNELS)
def test_unstable_row_checks_cost_no_stake_and_few_disputes(monkeypatch, kernels, column):
    destabilize_rows(monkeypatch, KERNELS[kernels], column)
    pool = create_pool(10)
    pool.start_round(world.build_keys("worker", 100))
    record = finish_verified_round(pool)
    assert not any(result.slashed for result in record.body.validators)
    assert 1 <= record.header.jury_count <= 10


@pytest.mark.parametrize("kernels", KERNELS)
def test_unstable_model_costs_no_stake_and_stops_no_round(monkeypatch, kernels):
    pool = create_pool(10)
    run_round(pool, 10)  # leaves updates to audit
    build_answer = ScriptedValidator.build_answer

    def build_unstable_answer(self, task, challenge, action=HONEST):
        if isinstance(task, tasks.GradientTask | tasks.StepTask | tasks.EvaluationTask):
            action = Action(ERROR * KERNELS[kernels](self.index))
        return build_answer(self, task, challenge, action)

    def compute_unstable_replay(self, task, action):
        number = task.round_number + 1000 * KERNELS[kernels](self.index)
        return world.compute_true_replay(number, task.shard.worker)

    monkeypatch.setattr(ScriptedValidator, "build_answer", build_unstable_answer)
    monkeypatch.setattr(ScriptedValidator, "_compute_replay", compute_unstable_replay)
    pool.start_round(world.build_keys("worker", 10))
    record = finish_verified_round(pool)
    assert record.header.accepted_count and not record.header.failed_audit_count
    assert not any(result.slashed for result in record.body.validators)


def test_false_divergences_earn_nothing_and_change_no_score(monkeypatch):
    monkeypatch.setitem(STRATEGIES, "lie_always", falsify_divergences)
    pool = create_pool(20)
    body = run_hostile_round(pool, "lie_always").body
    reports = [report for leaf in body.evidence.leaves for report in leaf.answers.reports]
    answers = iterate_paid_answers(world.SPEC, body.opening, body.challenge.rules, body.evidence)
    assert {
        (answer.key in pool.coalition.validator_keys, pay_units > 0)
        for answer, pay_units in answers
        if answer in reports
    } == {(True, False), (False, True)}
    assert len(pool.machine.pool.get_active_validators()) == 20


@pytest.mark.parametrize("report_count", [0, 3])
def test_record_needs_the_signed_review_of_each_conflict(report_count):
    pool = create_pool(20)
    record = run_hostile_round(pool, "avoid_slashing")
    evidence = record.body.evidence
    reviews = tuple(
        replace(item, answers=replace(item.answers, reports=item.answers.reports[:report_count]))
        for item in evidence.reviews
    )
    body = replace(record.body, evidence=replace(evidence, reviews=reviews if report_count else ()))
    problems = find_evidence_problems(
        pool.machine.pool_id, pool.machine.spec, replace(record, body=body)
    )
    assert any("conflict" in problem for problem in problems)


def test_colluders_lose_pay_by_causing_reviews(monkeypatch):
    monkeypatch.setitem(STRATEGIES, "honest", lambda assignment: HONEST)

    def count_pay_units(strategy):
        pool = create_pool(60, seats_per_validator=2, scoring=ScoringConfig(evaluation_budget=12))
        record = run_hostile_round(pool, strategy, 1000, paused_share=0, has_workers=False)
        body = record.body
        evidence = Evidence(
            leaves=body.evidence.leaves,
            reviews=body.evidence.reviews,
            whole_row_indexes=body.evidence.whole_row_indexes,
        )
        answers = iterate_paid_answers(world.SPEC, body.opening, body.challenge.rules, evidence)
        return sum(units for item, units in answers if item.key in pool.coalition.validator_keys)

    assert count_pay_units("avoid_slashing") < count_pay_units("honest")
