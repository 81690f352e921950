"""Admission keeps a validator's evaluations within the budget."""

import pytest

from devtools.simulation import world
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.scoring.rules import compute_capacity, plan_evidence
from tests.support.committees import run_round
from tests.support.simulation import create_pool


def count_commits_and_evaluations(worker_count):
    pool = create_pool(14, scoring=ScoringConfig())
    header = run_round(pool, worker_count).header
    return header.commit_count, max(map(pool.get_evaluation_count, pool.validator_keys))


def test_four_times_the_admitted_workers_cost_at_most_a_quarter_more_evaluations():
    _, base_count = count_commits_and_evaluations(250)
    commit_count, evaluation_count = count_commits_and_evaluations(1000)
    assert commit_count == 1000
    assert evaluation_count <= min(64, 1.25 * base_count)


def test_workers_beyond_the_capacity_add_no_evaluations():
    loss_vote_count = 4
    commit_count, evaluation_count = count_commits_and_evaluations(2000)
    assert 1000 < commit_count == compute_capacity(world.SPEC, Parameters(), 14)
    assert evaluation_count <= 1.25 * count_commits_and_evaluations(500)[1]
    assert evaluation_count <= ScoringConfig().evaluation_budget + loss_vote_count + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K28")
def test_four_times_the_workers_cost_at_most_a_quarter_more_evaluations():
    plans = [plan_evidence(world.SPEC, Parameters(), 14, count) for count in (500, 2000)]
    assert plans[1].tokens_per_validator <= 1.25 * plans[0].tokens_per_validator
