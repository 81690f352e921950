import json
import subprocess
import sys

import pytest

from hearthline.bench.simulation import world
from hearthline.bench.simulation.pool import SimulatedPool, start_hostile_round
from hearthline.bench.simulation.timing import STORM_TIMING
from hearthline.operations.plan import Deployment, compute_plan
from hearthline.operations.risk import compute_leaf_risk, compute_vote_risk
from hearthline.protocol.committees.task_registry import TaskRegistry
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import deal_committees
from tests.support.simulation import create_pool


def run_plan(*arguments):
    command = [sys.executable, "-m", "hearthline", "plan", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def test_default_risk_per_task_is_at_most_one_in_100_000():
    plan = json.loads(run_plan("--json").stdout)
    assert 0 < plan["wrong_score_probability_per_task"] <= 1e-5


def test_invalid_hostile_majority():
    result = run_plan("--hostile", "0.6")
    assert result.returncode == 1
    assert "less than 0.5" in result.stderr


@pytest.mark.parametrize(("colluder_count", "round_count"), [(100, 6000), (132, 1500)])
def test_leaf_risk_matches_the_sampling_code(colluder_count, round_count):
    captured_count = sum(
        max(committee) < colluder_count + 20 and sorted(committee)[3] < colluder_count
        for number in range(round_count)
        for committee in deal_committees(hash_tagged("test", number), 400, 457, 7)
    )
    expected_count = compute_leaf_risk(Parameters(), 400, colluder_count, 20) * 457 * round_count
    assert captured_count == pytest.approx(expected_count, abs=3 * expected_count**0.5)


def test_vote_risk_matches_the_sampling_code():
    keys, captured_count = tuple(world.build_keys("validator", 400)), 0
    for number in range(4000):
        registry = TaskRegistry(keys, hash_tagged("test", number))
        captured_count += sum(sorted(registry.draw_validators(41))[20] < 132 for _ in range(9))
    expected_count = compute_vote_risk(Parameters(), 400, 132) * 9 * 4000
    assert captured_count == pytest.approx(expected_count, abs=3 * expected_count**0.5)


def test_planned_evaluations_match_a_simulated_round():
    pool = create_pool(40)
    pool.start_round(world.build_keys("worker", 2000))
    pool.run_until_final()
    deployment = Deployment(
        worker_count=2000,
        validator_count=40,
        storage_count=3,
        update_size=world.UPDATE_SIZE,
        hostile_share=0,
        parameters=pool.genesis.parameters,
    )
    counted = max(map(pool.get_evaluation_count, pool.validator_keys))
    assert compute_plan(deployment).evaluations_per_validator == pytest.approx(counted, rel=0.05)


@pytest.mark.parametrize(("validator_count", "hostile_share"), [(40, 0.15), (120, 0), (120, 0.15)])
def test_planned_time_matches_a_simulated_round(validator_count, hostile_share):
    parameters = Parameters(
        commit_window_ms=1000, evaluation_time_ms=1600, validator_bytes_per_s=250_000_000
    )
    pool = SimulatedPool(validator_count, parameters, timing=STORM_TIMING)
    start_hostile_round(
        pool,
        "mixed",
        worker_count=1500,
        colluding_share=hostile_share,
        paused_share=hostile_share / 3,
        has_workers=False,
    )
    timeline_ms = pool.run_until_final().header.timeline_ms
    deployment = Deployment(
        worker_count=1500,
        validator_count=validator_count,
        storage_count=validator_count,
        update_size=world.UPDATE_SIZE,
        hostile_share=hostile_share,
        silent_share=hostile_share / 3,
        parameters=parameters,
    )
    simulated_s = (timeline_ms["final"] - timeline_ms["reveal_deadline"]) / 1000
    assert 0.9 < compute_plan(deployment).deadline_to_final_s / simulated_s < 1.35
