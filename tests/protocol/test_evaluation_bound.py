"""Admission keeps a validator's evaluations within the budget."""

from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support.committees import run_round
from tests.support.simulation import create_pool


def test_four_times_the_workers_cost_at_most_a_quarter_more_evaluations():
    counts = []
    for worker_count in (500, 2000):
        pool = create_pool(14, scoring=ScoringConfig())
        record = run_round(pool, worker_count)
        assert record.header.commit_count == min(worker_count, record.body.opening.capacity)
        counts.append(max(map(pool.get_evaluation_count, pool.validator_keys)))
    assert record.body.opening.capacity > 1000
    assert counts[1] <= min(64, 1.25 * counts[0])
