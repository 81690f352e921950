"""Floating-point values on which honest validators differ by any amount, as workers can arrange."""

import pytest
from msgspec.structs import replace

from devtools.pay_study import PayStudy
from devtools.simulation import world
from devtools.simulation.checks import count_wrong_scores
from devtools.simulation.pool import start_hostile_round
from devtools.simulation.validator import ScriptedValidator
from hearthline.bench.coalition.strategies import HONEST, STRATEGIES, Action
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.scoring.measurements import Measurement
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
    assert record.header.jury_count == 0 and all(update.credit for update in record.body.updates)


@pytest.mark.parametrize("kernels", KERNELS)
def test_six_colluders_in_a_leaf_change_no_exact_value_and_no_credit(monkeypatch, kernels):
    pool, worker_count = create_pool(40, seats_per_validator=1), 100
    draws = predict_draws(pool, worker_count)
    *colluders, honest_member = draws.committees[0]
    destabilize_rows(
        monkeypatch,
        lambda index: KERNELS[kernels]((index - honest_member) % 40),
        DIVERGENCE_COLUMN,
        lambda update: update.update_index % 2,
    )
    keys = frozenset(pool.validator_keys[index] for index in colluders)
    pool.coalition = Coalition("falsify_divergences", keys, frozenset())
    pool.start_round(world.build_keys("worker", worker_count))
    record = finish_verified_round(pool)
    assert count_wrong_scores(select_updates(record, range(0, worker_count, 2)), keys) == 0
    assert all(update.credit for update in record.body.updates)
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
        return world.compute_true_replay(number, task.shard.worker, task.state_seed)

    monkeypatch.setattr(ScriptedValidator, "build_answer", build_unstable_answer)
    monkeypatch.setattr(ScriptedValidator, "_compute_replay", compute_unstable_replay)
    pool.start_round(world.build_keys("worker", 10))
    record = finish_verified_round(pool)
    assert record.header.paid_count and not record.header.failed_audit_count
    assert not any(result.slashed for result in record.body.validators)


@pytest.mark.parametrize("strategy", ["falsify_divergences", "avoid_slashing", "accuse_workers"])
def test_false_floating_point_values_change_no_weight_and_no_final_pay(monkeypatch, strategy):
    monkeypatch.setitem(STRATEGIES, "honest", lambda assignment: HONEST)

    def run_rounds(name):
        study = PayStudy(create_pool(27, full_reward_worker_count=1000))
        record = run_hostile_round(study.pool, name, 200, has_workers=False, paused_share=0)
        study.run_remaining_audits()
        study.vested_amounts.update({item.key: item.vested for item in record.body.transfers})
        return [update.weight for update in record.body.updates], study.vested_amounts

    assert run_rounds(strategy) == run_rounds("honest")
