"""A validator's work does not grow with the number of workers, none of which is refused."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.scoring.rules import compute_newcomer_capacity
from tests.support.committees import run_round
from tests.support.simulation import build_parameters


def measure_work(worker_count, vetted_count=0, batch_size=64):
    """Return the commit count, and 14 validators' most evaluations, replays and total work."""
    spec = replace(world.SPEC, batch_sequence_count=batch_size)
    pool = SimulatedPool(14, build_parameters(scoring=ScoringConfig()), spec=spec)
    pool.vet_workers(world.build_keys("worker", vetted_count))
    header = run_round(pool, worker_count).header
    evaluations, replays = zip(*map(pool.split_work, pool.validator_keys), strict=True)
    total_count = max(map(pool.get_evaluation_count, pool.validator_keys))
    return header.commit_count, max(evaluations), max(replays), total_count


def test_four_times_the_newcomers_cost_at_most_a_quarter_more_evaluations():
    commit_count, evaluation_count, _, total_count = measure_work(920)
    base = measure_work(230)
    assert commit_count == 920
    assert evaluation_count <= 1.25 * base[1] and total_count <= min(64, 1.25 * base[3])


def test_newcomers_beyond_the_capacity_add_no_evaluations():
    loss_vote_count = 4
    commit_count, evaluation_count, _, total_count = measure_work(2000)
    assert 900 < commit_count == compute_newcomer_capacity(world.SPEC, Parameters(), 14)
    base = measure_work(500)
    assert evaluation_count <= 1.25 * base[1] and total_count <= min(64, 1.25 * base[3])
    assert evaluation_count <= ScoringConfig().evaluation_budget + loss_vote_count + 1


@pytest.mark.parametrize("batch_size", [64, 16])
def test_four_times_the_workers_cost_at_most_a_quarter_more_evaluations(batch_size):
    base, larger = (measure_work(count, count - 200, batch_size) for count in (500, 2000))
    assert larger[0] == 2000
    assert larger[1] <= min(64, 1.25 * base[1]) and larger[2] <= base[2] + 1
    assert larger[3] <= 1.25 * base[3]
